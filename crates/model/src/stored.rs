//! A [`Change`] as lanes and the index store it: encoded, and after a mark if it gives bytes to an open file,
//! or is a put that expects a [vacant] path.
//!
//! Releases before 0.9.0 wrote no marks, and freed the bytes of void writes. A site that sought those would fail its flushes.

use crate::change::Amendment;
use crate::codec::{self, Damaged};
use crate::history::seen::Seen;
use crate::lost::vacant;
use crate::ties::Relisting;
use crate::{Change, SiteId, Time};

/// No encoded change starts with it.
const MARK: u8 = 0x7f;
/// Nor with this, which comes first. A length follows it, and then so many bytes of [`Seen::lags`].
const LAGS: u8 = 0x7e;

/// Starts a change that can be in conflict with another site's.
pub fn begin_with_lags(change: &Change, seen: &Seen, (site, time): (SiteId, Time), out: &mut Vec<u8>) {
    let is_harmless = matches!(
        change,
        Change::Append { .. }
            | Change::Delete
            | Change::SetAttrs { .. }
            | Change::EnsureDir { .. }
            | Change::Unsaved(_)
            | Change::Dismiss(_)
            | Change::ToFile { amendment: Amendment::SetAttrs { .. }, .. }
    ) && Relisting::of(change).is_none();
    if !is_harmless && change.departure().is_none() && !seen.is_empty() {
        out.extend([LAGS, 0]);
        let start = out.len();
        out.extend(seen.lags(site, time));
        out[start - 1] = (out.len() - start) as u8;
    }
}

/// The lags, which may be empty, and the rest.
pub fn split_lags(stored: &[u8]) -> (&[u8], &[u8]) {
    let split = if let [LAGS, len, rest @ ..] = stored { rest.split_at_checked((*len).into()) } else { None };
    split.unwrap_or((&[], stored))
}

pub fn encode_into(change: &Change, out: &mut Vec<u8>) {
    let is_marked = match change {
        Change::ToFile { .. } => !change.pieces().is_empty(),
        Change::Put { attrs, .. } | Change::PutInParts { attrs, .. } => vacant::find(&attrs.meta).is_some(),
        _ => false,
    };
    out.extend(is_marked.then_some(MARK));
    codec::encode_into(change, out);
}

/// The lags with the mark, which may be empty, and the encoded change.
pub fn split(stored: &[u8]) -> (&[u8], &[u8]) {
    stored.split_at(stored.len() - split_lags(stored).1.len() + usize::from(is_marked(stored)))
}

pub fn is_marked(stored: &[u8]) -> bool {
    split_lags(stored).1.first() == Some(&MARK)
}

pub fn decode(stored: &[u8]) -> Result<Change, Damaged> {
    codec::decode(split(stored).1, "change")
}
