//! Index records on their way from a lane to a shard: encoded entries back to back, in lane order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::batch::{BatchIndex, Opener};
use crate::codec::{self, Damaged, as_bytes};
use crate::{LogId, Offset, OrderKey, deep, path};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Entry<'a> {
    pub container: &'a str,
    #[serde(serialize_with = "as_bytes")]
    pub path: &'a [u8],
    /// The end of the batch that holds it.
    pub end: Offset,
    /// A hint that `path` is a directory with something below it has none, or one with an empty change, which
    /// stands for the write below it that gave the hint.
    #[serde(borrow)]
    pub record: Option<Stamped<'a>>,
}

/// In the place of a path, for the entry that has the name of a log's user in the place of a change.
const AUTHOR: &[u8] = b"/";

impl<'a> Entry<'a> {
    /// The log and its user's name, if that is what it tells.
    pub fn author(&self) -> Option<(LogId, &'a [u8])> {
        self.record.filter(|_| self.path == AUTHOR).map(|record| (record.log, record.change))
    }

    /// Decides its shard.
    pub fn hash(&self) -> u64 {
        if let Some((log, _)) = self.author() {
            return log;
        }
        deep::parse_stand_in(self.path)
            .map_or_else(|| path::hash(self.container, self.path), |(hash, _)| hash)
    }

    /// The hint of a deep directory gets a stand-in for its path.
    pub fn encode_into(&self, entries: &mut Vec<u8>) {
        let is_hint = self.record.is_none_or(|record| record.change.is_empty());
        if is_hint && deep::is_deep(self.path) && deep::parse_stand_in(self.path).is_none() {
            codec::encode_into(&Entry { path: &deep::stand_in(self.container, self.path), ..*self }, entries);
        } else {
            codec::encode_into(self, entries);
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamped<'a> {
    pub log: LogId,
    pub key: OrderKey,
    /// An encoded [`crate::Change`].
    #[serde(serialize_with = "as_bytes")]
    pub change: &'a [u8],
}

/// The entries of the batch that ends at `end`.
pub fn of_batch<'a>(index: &'a BatchIndex<'a>, end: Offset) -> impl Iterator<Item = Entry<'a>> {
    let mut hints: BTreeMap<_, _> =
        index.hints.iter().map(|hint| ((hint.container, hint.dir), None)).collect();
    for hint in index.hints.iter().filter(|hint| deep::is_deep(hint.dir)) {
        for dir in path::ancestors(hint.dir).take_while(|dir| deep::is_deep(dir)) {
            if hints.insert((hint.container, dir), None).is_some() {
                break;
            }
        }
    }
    let mut unstamped = hints.len();
    for entry in records(index, end) {
        if unstamped == 0 {
            break;
        }
        for dir in path::ancestors(entry.path) {
            let Some(first @ None) = hints.get_mut(&(entry.container, dir)) else { break };
            *first = entry.record.map(|record| Stamped { change: &[], ..record });
            unstamped -= 1;
        }
    }
    let hints =
        hints.into_iter().map(move |((container, path), record)| Entry { container, path, end, record });
    hints.chain(authors(index, end)).chain(records(index, end))
}

fn authors<'a>(index: &'a BatchIndex<'a>, end: Offset) -> impl Iterator<Item = Entry<'a>> {
    index.chunks.iter().filter_map(move |chunk| {
        let user = match &chunk.principal {
            Opener::Unnamed => return None,
            Opener::Named(name) => name.as_bytes(),
            Opener::Unchecked(bearer) => bearer.name.as_bytes(),
        };
        let record = Some(Stamped { log: chunk.log, key: OrderKey::default(), change: user });
        Some(Entry { container: chunk.owner()?, path: AUTHOR, end, record })
    })
}

fn records<'a>(index: &'a BatchIndex<'a>, end: Offset) -> impl Iterator<Item = Entry<'a>> {
    index.chunks.iter().flat_map(move |chunk| {
        chunk.records.iter().map(move |record| {
            let key = OrderKey { time: record.time, session: chunk.session };
            let stamped = Stamped { log: chunk.log, key, change: record.change };
            Entry { container: chunk.container, path: record.path, end, record: Some(stamped) }
        })
    })
}

/// Decodes entries that were encoded back to back. It ends after the first error.
pub fn decode_all(mut bytes: &[u8]) -> impl Iterator<Item = Result<Entry<'_>, Damaged>> {
    std::iter::from_fn(move || {
        let rest = std::mem::take(&mut bytes);
        (!rest.is_empty()).then(|| {
            let (entry, rest) = postcard::take_from_bytes(rest).map_err(|_| Damaged("index entry"))?;
            bytes = rest;
            Ok(entry)
        })
    })
}
