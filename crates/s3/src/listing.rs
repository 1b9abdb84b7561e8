//! A page of a bucket's keys, in S3's order.
//!
//! The index sorts the directory `a` before `a-b`, and S3 sorts `a/` after it. So directories wait until their turn.

use std::collections::{BTreeMap, VecDeque};

use plait_client::{Kind, Last, Listing, Path, Reader, Result, Stat};
use plait_model::limits;

use crate::key::{RESERVED, is_marker};
use crate::object::Object;

/// Entries to ask for where most of them may be passed over.
const SHORT_PAGE: usize = 128;

pub struct Query<'a> {
    pub prefix: &'a str,
    /// Empty for none.
    pub delimiter: &'a str,
    /// Only keys and common prefixes above this are listed.
    pub after: &'a str,
    pub most: usize,
}

impl Query<'_> {
    /// The common prefix that stands for a key which starts with the query's prefix.
    pub fn group<'k>(&self, key: &'k str) -> Option<&'k str> {
        let at = key[self.prefix.len()..].find(self.delimiter).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + at + self.delimiter.len()])
    }
}

#[derive(Default)]
pub struct Page {
    pub objects: Vec<(String, Object)>,
    pub prefixes: Vec<String>,
    /// The last of either, if more follow.
    pub next: Option<String>,
}

pub async fn page(reader: &Reader, query: &Query<'_>) -> Result<Page> {
    let mut page = Page::default();
    let dir = query.prefix.rsplit_once('/').map_or(Ok(Path::default()), |(dir, _)| Path::file(dir));
    let (Ok(dir), 1..) = (dir, query.most) else { return Ok(page) };
    let mut keys = Keys::open(reader.fixed().await?, dir, query).await?;
    while let Some((key, stat)) = keys.next().await? {
        let is_reserved = key.starts_with(RESERVED);
        let group = if is_reserved { Some(RESERVED) } else { query.group(&key) };
        if let Some(group) = group {
            keys.skip(group)?;
        }
        if is_reserved || group.is_some_and(|group| group <= query.after) {
            continue;
        } else if page.objects.len() + page.prefixes.len() == query.most {
            page.next = page.objects.last().map(|(key, _)| key).max(page.prefixes.last()).cloned();
            break;
        }
        match group {
            Some(group) => page.prefixes.push(group.into()),
            None => page.objects.push((key, stat.into())),
        }
    }
    Ok(page)
}

/// The keys with a prefix, at one view. If the delimiter is `/`, each subdirectory stands for all that is below it.
struct Keys<'a> {
    view: Reader,
    dir: Path,
    prefix: &'a str,
    is_flat: bool,
    /// No lower key is wanted.
    from: Vec<u8>,
    /// `None` after its last page.
    listing: Option<Listing>,
    entries: VecDeque<Stat>,
    waiting: BTreeMap<String, Stat>,
}

/// A path that is below `bytes`, and so near that few others lie between.
fn path_before(bytes: &[u8]) -> Option<Path> {
    let (last, start) = bytes.split_last()?;
    let lower = last.checked_sub(1).into_iter().flat_map(|lower| [lower, u8::MAX]);
    let nearest: Vec<_> = start.iter().copied().chain(lower).take(limits::PATH).collect();
    (1..=nearest.len()).rev().find_map(|len| Path::file(&nearest[..len]).ok())
}

impl<'a> Keys<'a> {
    async fn open(view: Reader, dir: Path, query: &Query<'a>) -> Result<Self> {
        let Query { prefix, delimiter, after, most } = *query;
        let (from, is_flat) = ([after.as_bytes(), &[0]].concat().max(prefix.into()), delimiter == "/");
        // These directories sort before `from`, and their keys do not.
        let passed = (1..from.len()).filter(|&len| from[len..] <= b"/"[..]);
        let passed: Vec<_> = passed.filter_map(|len| Path::file(&from[..len]).ok()).collect();
        let passed = passed.into_iter().filter(|path| path.as_bytes().len() + 1 >= prefix.len());
        let passed: Vec<_> = passed.collect();

        let (listing, entries, waiting) = Default::default();
        let mut keys = Self { view: view.clone(), dir, prefix, is_flat, from, listing, entries, waiting };
        let is_whole_dir = prefix.is_empty() || prefix.ends_with('/');
        keys.seek(1 + if is_whole_dir { most } else { most.min(SHORT_PAGE) })?;
        let (passed, ()) = futures::try_join!(view.stat_many(passed), keys.fill())?;
        passed.into_iter().flatten().filter(Stat::is_dir).for_each(|dir| keys.hold_back(dir));
        Ok(keys)
    }

    fn seek(&mut self, entries: usize) -> Result<()> {
        let listing = self.view.list(&self.dir, !self.is_flat)?;
        self.listing = Some(listing.resume(path_before(&self.from), entries));
        self.entries.clear();
        Ok(())
    }

    /// Passes over all keys that start with `group`.
    fn skip(&mut self, group: &str) -> Result<()> {
        // No text has this byte.
        self.from = [group.as_bytes(), &[u8::MAX]].concat();
        let is_beyond_page = self.entries.back().is_none_or(|last| last.path.as_bytes() < &self.from[..]);
        if is_beyond_page && !self.is_flat && self.listing.is_some() { self.seek(SHORT_PAGE) } else { Ok(()) }
    }

    /// A path that is not UTF-8 has none.
    fn key_of(&self, stat: &Stat) -> Option<String> {
        let key = [str::from_utf8(stat.path.as_bytes()).ok()?, if stat.is_dir() { "/" } else { "" }].concat();
        (key.starts_with(self.prefix) && key.as_bytes() >= &self.from[..]).then_some(key)
    }

    fn hold_back(&mut self, dir: Stat) {
        if is_marker(&dir) || (self.is_flat && dir.path != self.dir) {
            self.waiting.extend(self.key_of(&dir).map(|key| (key, dir)));
        }
    }

    /// Fetches entries if there are none. A link to a regular file gets that file's attributes.
    async fn fill(&mut self) -> Result<()> {
        let Some(listing) = self.listing.as_mut().filter(|_| self.entries.is_empty()) else { return Ok(()) };
        let (mut entries, prefix) = (listing.next_page().await?, self.prefix.as_bytes());
        let is_beyond = |it: &Stat| it.path.as_bytes() > prefix && !it.path.as_bytes().starts_with(prefix);
        if entries.last().is_none_or(is_beyond) {
            entries.retain(|entry| !is_beyond(entry));
            self.listing = None;
        }
        let links: Vec<_> = entries.iter_mut().filter(|entry| entry.kind == Kind::Symlink).collect();
        if !links.is_empty() {
            let paths: Vec<_> = links.iter().map(|link| link.path.clone()).collect();
            let targets = self.view.find_many(paths, Last::Follow).await?;
            for (link, target) in links.into_iter().zip(targets) {
                if let Ok(file @ Stat { kind: Kind::File, .. }) = target {
                    *link = Stat { path: link.path.clone(), ..file };
                }
            }
        }
        self.entries = entries.into();
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<(String, Stat)>> {
        loop {
            self.fill().await?;
            let ahead = self.entries.front().map(|entry| entry.path.as_bytes());
            if let Some(dir) = self.waiting.first_entry()
                && ahead.is_none_or(|ahead| dir.key().as_bytes() < ahead)
            {
                match dir.remove_entry() {
                    (key, _) if key.as_bytes() < &self.from[..] => continue,
                    found => return Ok(Some(found)),
                }
            }
            match self.entries.pop_front() {
                None => return Ok(None),
                Some(dir) if dir.is_dir() => self.hold_back(dir),
                Some(file) => {
                    if let Some(key) = self.key_of(&file).filter(|_| file.kind == Kind::File) {
                        return Ok(Some((key, file)));
                    }
                }
            }
        }
    }
}
