//! Pages of listings and watches. Each shard encodes its own and the client merges them, so the home node
//! passes them on without touching their items.

use std::cmp::Ordering;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Path;
use crate::codec::{self, Damaged};

pub trait Item: Serialize + DeserializeOwned {
    fn path(&self) -> &Path;

    /// Orders items with one path.
    fn rank(&self) -> u8 {
        0
    }

    /// Whether it makes a later item with its path needless.
    fn suffices(&self) -> bool {
        false
    }
}

/// Items sorted by path. A file and a directory with one path are in the same page, the file first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The page is complete up to and including this path, and more may follow. `None` at the end.
    pub until: Option<Path>,
}

impl<T: Item> Page<T> {
    pub fn pack(self) -> Packed<T> {
        let mut items = Vec::with_capacity(96 * self.items.len());
        self.items.iter().for_each(|item| codec::encode_into(item, &mut items));
        Packed { items: items.into(), until: self.until, of: PhantomData }
    }
}

/// One shard's page, with its items encoded back to back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Packed<T> {
    items: Bytes,
    until: Option<Path>,
    of: PhantomData<T>,
}

impl<T: Item> Packed<T> {
    pub fn unpack(self) -> Result<Page<T>, Damaged> {
        Pages(vec![self]).merge()
    }
}

/// The shards' answers to one request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Pages<T>(pub Vec<Packed<T>>);

impl<T: Item> Pages<T> {
    /// The path that all of them have reached; `None` at the end.
    pub fn until(&self) -> Option<&Path> {
        self.0.iter().filter_map(|page| page.until.as_ref()).min()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|page| page.items.is_empty())
    }

    pub fn encoded_len(&self) -> usize {
        self.0.iter().map(|page| page.items.len()).sum()
    }

    /// The items up to [`Self::until`].
    pub fn merge(&self) -> Result<Page<T>, Damaged> {
        let until = self.until();
        let mut found = Vec::with_capacity(self.encoded_len() / 64);
        for page in &self.0 {
            let mut rest = &page.items[..];
            while !rest.is_empty() {
                let item: T;
                (item, rest) = postcard::take_from_bytes(rest).or(Err(Damaged("page")))?;
                if until.is_some_and(|until| item.path() > until) {
                    break;
                }
                found.push(Some(item));
            }
        }
        // Items are large, so their places are sorted, and each moves once.
        let mut order: Vec<(&T, usize)> = found.iter().flatten().zip(0..).collect();
        order.sort_by(|(a, _), (b, _)| compare(*a, *b));
        order.dedup_by(|(later, _), (first, _)| first.suffices() && later.path() == first.path());
        let order: Vec<usize> = order.into_iter().map(|(_, at)| at).collect();
        let mut items = Vec::with_capacity(order.len());
        items.extend(order.into_iter().filter_map(|at| found[at].take()));
        Ok(Page { items, until: until.cloned() })
    }
}

fn compare<T: Item>(a: &T, b: &T) -> Ordering {
    a.path().cmp(b.path()).then_with(|| a.rank().cmp(&b.rank()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::{File, Stat};
    use crate::{Kind, OrderKey};

    fn item(path: &str, kind: Kind, made: bool) -> File {
        let stat = Stat::implicit_dir(Path::file(path).unwrap());
        let stat = Stat { kind, last: made.then(OrderKey::default), ..stat };
        File { stat, pieces: Vec::new(), moved: Default::default(), vouchers: Vec::new() }
    }

    #[test]
    fn a_merge_ends_with_the_shortest_page_and_lists_a_directory_once() {
        let file = |path| item(path, Kind::File, true);
        let dir = |path, made| item(path, Kind::Directory, made);
        let page =
            |items, until: Option<&str>| Page { items, until: until.map(|it| Path::file(it).unwrap()) };
        let pages = Pages(vec![
            page(vec![dir("a", false), dir("b", false), file("e")], Some("e")).pack(),
            page(vec![file("a"), dir("a", false), file("c")], Some("d")).pack(),
            page(vec![dir("b", true), file("d"), file("z")], None).pack(),
        ]);
        let merged = vec![file("a"), dir("a", false), dir("b", true), file("c"), file("d")];
        assert_eq!(pages.merge().unwrap(), page(merged, Some("d")));
    }
}
