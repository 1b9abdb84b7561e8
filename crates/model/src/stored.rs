//! A [`Change`] as lanes and the index store it: encoded, and after a mark if it gives bytes to an open file,
//! is a put that expects a [vacant] path or has a [`Condition`], or is a write by path that leaves a hard link whole.
//!
//! Releases before 0.9.0 wrote no marks, and freed the bytes of void writes. A site that sought those would fail its flushes.
//! Before 0.14.0 a write by path made its name a file of its own.

use crate::change::{Amendment, Verb};
use crate::codec::{self, Damaged};
use crate::condition::Condition;
use crate::history::seen::Outlook;
use crate::lost::vacant;
use crate::{Change, Meta, OrderKey};

/// No encoded change starts with it.
const MARK: u8 = 0x7f;
/// Nor with these, which come first. A length follows, and then so many bytes of an [`Outlook`].
const OUTLOOK: u8 = 0x7d;
const ROUNDED_LAGS: u8 = 0x7e;

/// Follows the outlook, if the change was made through a file that is still [open](crate::unfinished).
const UNFINISHED: u8 = 0x7c;

/// Starts a change with its outlook.
pub fn begin(outlook: &Outlook, out: &mut Vec<u8>) {
    codec::encode_into(&(OUTLOOK, codec::size(outlook), outlook), out);
}

/// The encoded outlook, which may be empty, and the rest.
fn split_outlook(stored: &[u8]) -> (&[u8], &[u8]) {
    let split = match stored {
        [OUTLOOK, rest @ ..] => postcard::take_from_bytes(rest).ok(),
        [ROUNDED_LAGS, len, rest @ ..] => rest.split_at_checked((*len).into()),
        _ => None,
    };
    split.unwrap_or((&[], stored))
}

/// Comes between the outlook and the change.
pub fn mark_unfinished(out: &mut Vec<u8>) {
    out.push(UNFINISHED);
}

pub fn is_unfinished(stored: &[u8]) -> bool {
    split_outlook(stored).1.first() == Some(&UNFINISHED)
}

/// What follows the outlook and that mark.
fn rest(stored: &[u8]) -> &[u8] {
    let rest = split_outlook(stored).1;
    rest.strip_prefix(&[UNFINISHED]).unwrap_or(rest)
}

pub fn outlook(stored: &[u8]) -> Option<Outlook> {
    match *stored.first()? {
        OUTLOOK => codec::decode(split_outlook(stored).0, "outlook").ok(),
        ROUNDED_LAGS => Some(Outlook::from_rounded(split_outlook(stored).0)),
        _ => None,
    }
}

pub fn encode_into(change: &Change, out: &mut Vec<u8>) {
    let is_marked = match change {
        Change::ToFile { .. } => !change.pieces().is_empty(),
        Change::Put { attrs, .. } | Change::PutInParts { attrs, .. } | Change::PutAndResend { attrs, .. } => {
            vacant::find(&attrs.meta).is_some() || Condition::of(&attrs.meta).is_some()
        }
        Change::Append { .. } | Change::WriteAt { .. } | Change::Truncate { .. } => true,
        _ => false,
    };
    out.extend(is_marked.then_some(MARK));
    codec::encode_into(change, out);
}

/// The two records as which the index stores a [`Change::PutAndResend`] with this key.
pub fn put_and_resend(stored: &[u8], born: OrderKey) -> Option<[Vec<u8>; 2]> {
    if Verb::as_stored(stored)? != Verb::PutAndResend {
        return None;
    }
    let Change::PutAndResend { attrs, mut writes } = decode(stored).ok()? else { return None };
    // Only the put is unfinished. The other is under another session's key, which no closing would name.
    let starts = [rest(stored), split_outlook(stored).1].map(|rest| &stored[..stored.len() - rest.len()]);
    let put = Change::PutInParts { attrs, pieces: writes.take_base(), last: 1 };
    let resend = Change::ToFile { born, amendment: Amendment::Resend(writes) };
    Some([(starts[0], put), (starts[1], resend)].map(|(start, change)| {
        let mut record = start.to_vec();
        encode_into(&change, &mut record);
        record
    }))
}

/// The lags with the mark, which may be empty, and the encoded change.
pub fn split(stored: &[u8]) -> (&[u8], &[u8]) {
    stored.split_at(stored.len() - rest(stored).len() + usize::from(is_marked(stored)))
}

pub fn is_marked(stored: &[u8]) -> bool {
    rest(stored).first() == Some(&MARK)
}

/// The hidden metadata of a put with a mark. No other record is decoded.
pub fn meta_of_marked_put(stored: &[u8]) -> Option<Meta> {
    match (is_marked(stored) && Verb::of(stored)? == Verb::Put).then(|| decode(stored).ok())??.split_file().0
    {
        Change::Put { attrs, .. } => Some(attrs.meta),
        _ => None,
    }
}

pub fn decode(stored: &[u8]) -> Result<Change, Damaged> {
    codec::decode(split(stored).1, "change")
}
