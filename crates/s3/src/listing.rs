//! A page of a bucket's keys, in S3's order.
//!
//! The index sorts the directory `a` before `a-b`, and S3 sorts `a/` after it. So directories wait until their turn.
//!
//! A link to a directory is listed as that directory. As in `find -L`, one that leads back to where the walk came from is left out.

use std::collections::{BTreeMap, VecDeque};

use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{Error, Kind, Last, Listing, Path, Reader, Result, Stat};
use plait_model::path::ancestors;
use plait_model::{OrderKey, limits};

use crate::bucket::has_content;
use crate::key::{RESERVED, is_marker};
use crate::object::Object;

/// Entries to ask for where most of them may be passed over.
const SHORT_PAGE: usize = 128;
/// How many directories are looked into at once.
const AT_ONCE: usize = 64;
/// A few links can lead to one empty directory in billions of ways.
const MOST_LINKS_BETWEEN_KEYS: usize = 10_000;

pub struct Query<'a> {
    pub prefix: &'a str,
    /// Empty for none.
    pub delimiter: &'a str,
    /// Only keys and common prefixes above this are listed.
    pub after: &'a str,
    pub most: usize,
}

impl Query<'_> {
    /// The directory that has all keys with the prefix, if there can be any.
    pub fn dir(&self) -> Option<Path> {
        self.prefix.rsplit_once('/').map_or(Some(Path::default()), |(dir, _)| Path::file(dir).ok())
    }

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
    let (Some(dir), 1..) = (query.dir(), query.most) else { return Ok(page) };
    let mut keys = Walk::open(reader.fixed().await?, dir, query).await?;
    loop {
        let is_full = page.objects.len() + page.prefixes.len() == query.most;
        let (key, object) = match keys.next().await {
            Ok(Some(found)) => found,
            Ok(None) => return Ok(page),
            // That is the next page's error.
            Err(Error::Invalid(_)) if is_full => break,
            Err(error) => return Err(error),
        };
        let is_reserved = key.starts_with(RESERVED);
        let group = if is_reserved { Some(RESERVED) } else { query.group(&key) };
        if let Some(group) = group {
            keys.skip(group)?;
        }
        if is_reserved || group.is_some_and(|group| group <= query.after) {
            continue;
        } else if is_full {
            break;
        }
        match group {
            Some(group) => page.prefixes.push(group.into()),
            None => page.objects.push((key, object)),
        }
    }
    page.next = page.objects.last().map(|(key, _)| key).max(page.prefixes.last()).cloned();
    Ok(page)
}

/// The keys with a prefix, at one view.
struct Walk {
    /// Each but the first is below a link that the one before has found.
    levels: Vec<Keys>,
    most: usize,
}

impl Walk {
    async fn open(view: Reader, dir: Path, query: &Query<'_>) -> Result<Self> {
        let Query { prefix, delimiter, after, most } = *query;
        let from = [after.as_bytes(), &[0]].concat().max(prefix.into());
        let open = |real, trail, linked| {
            let (prefix, is_flat) = (prefix.into(), delimiter == "/");
            let scope = Scope { dir: dir.clone(), real, trail, linked, prefix, is_flat };
            Keys::open(view.clone(), scope, from.clone(), most)
        };
        let found = view.find_many((!dir.is_root()).then_some(&dir), Last::Follow);
        let (mut keys, found) = futures::try_join!(open(dir.clone(), Vec::new(), None), found)?;
        if let Some(target) = found.into_iter().flatten().find(|it| it.is_dir() && it.path != dir) {
            let above = view.find_many(Vec::from_iter(ancestors(dir.as_bytes())), Last::Follow).await?;
            let linked = view.locate(&dir, Last::Follow).await?.linked;
            keys = open(target.path, above.into_iter().flatten().map(|it| it.path).collect(), linked).await?;
        }
        Ok(Self { levels: vec![keys], most })
    }

    /// Passes over all keys that start with `group`.
    fn skip(&mut self, group: &str) -> Result<()> {
        self.levels.retain(|keys| !keys.scope.prefix.starts_with(group));
        self.levels.last_mut().map_or(Ok(()), |keys| keys.skip(group))
    }

    async fn next(&mut self) -> Result<Option<(String, Object)>> {
        let mut links = 0;
        while let Some(keys) = self.levels.last_mut() {
            match keys.next().await? {
                None => drop(self.levels.pop()),
                Some((key, Entry { path, stat, link: Some(link), linked })) if !keys.scope.is_flat => {
                    links += 1;
                    if links > MOST_LINKS_BETWEEN_KEYS {
                        return Err(Error::Invalid(format!(
                            "{links} links in a row lead to no key, up to {key:?}"
                        )));
                    }
                    let from = keys.from.clone().max(key.clone().into());
                    keys.skip(&key)?;
                    let trail = keys.scope.trail.iter().cloned().chain([link]).collect();
                    let scope =
                        Scope { dir: path, real: stat.path, trail, linked, prefix: key, is_flat: false };
                    let below = Keys::open(keys.view.clone(), scope, from, self.most.min(SHORT_PAGE)).await?;
                    self.levels.push(below);
                }
                Some((key, entry)) => {
                    return Ok(Some((key, Object::from(entry.stat).through_links(entry.linked))));
                }
            }
        }
        Ok(None)
    }
}

/// The part of a walk that is in one directory's tree.
struct Scope {
    /// The directory, as keys name it.
    dir: Path,
    /// Where that leads.
    real: Path,
    /// The real paths from which the walk came here.
    trail: Vec<Path>,
    /// The last change to a link on the way here.
    linked: Option<OrderKey>,
    prefix: String,
    /// Each subdirectory stands for all that is below it.
    is_flat: bool,
}

struct Entry {
    /// As keys name it.
    path: Path,
    /// For a link, that of its target.
    stat: Stat,
    /// Its real path, if it is a link to a directory.
    link: Option<Path>,
    linked: Option<OrderKey>,
}

/// The keys and the links to directories in a scope.
struct Keys {
    view: Reader,
    scope: Scope,
    /// No lower key is wanted.
    from: Vec<u8>,
    /// `None` after its last page.
    listing: Option<Listing>,
    entries: VecDeque<Entry>,
    waiting: BTreeMap<String, Entry>,
}

/// `path` with `new` in place of `old`, if it is at or below that.
fn rebased(path: &[u8], old: &Path, new: &Path) -> Option<Vec<u8>> {
    let rest = path.strip_prefix(old.as_bytes())?;
    if rest.is_empty() {
        return Some(new.as_bytes().into());
    }
    let rest = if old.is_root() { rest } else { rest.strip_prefix(b"/")? };
    Some(if new.is_root() { rest.into() } else { [new.as_bytes(), rest].join(&b'/') })
}

/// A path that is below `bytes`, and so near that few others lie between.
fn path_before(bytes: &[u8]) -> Option<Path> {
    let (last, start) = bytes.split_last()?;
    let lower = last.checked_sub(1).into_iter().flat_map(|lower| [lower, u8::MAX]);
    let nearest: Vec<_> = start.iter().copied().chain(lower).take(limits::PATH).collect();
    (1..=nearest.len()).rev().find_map(|len| Path::file(&nearest[..len]).ok())
}

impl Keys {
    async fn open(view: Reader, scope: Scope, from: Vec<u8>, most: usize) -> Result<Self> {
        // These directories sort before `from`, and their keys need not.
        let passed = (1..from.len()).filter(|&len| from[len] <= b'/' && len + 1 >= scope.prefix.len());
        let real = |len| Path::file(rebased(&from[..len], &scope.dir, &scope.real)?).ok();
        let passed: Vec<_> = passed.filter_map(real).collect();

        let is_whole_dir = scope.prefix.is_empty() || scope.prefix.ends_with('/');
        let (listing, entries, waiting) = Default::default();
        let mut keys = Self { view: view.clone(), scope, from, listing, entries, waiting };
        keys.seek(1 + if is_whole_dir { most } else { most.min(SHORT_PAGE) })?;
        let (passed, ()) = futures::try_join!(view.stat_many(passed), keys.fill())?;
        let passed = keys.scope.resolve(&view, passed.into_iter().flatten().collect()).await?;
        passed.into_iter().filter(|it| it.stat.is_dir()).for_each(|dir| keys.hold_back(dir));
        Ok(keys)
    }

    fn seek(&mut self, entries: usize) -> Result<()> {
        let Scope { dir, real, is_flat, .. } = &self.scope;
        let listing = self.view.list(real, !is_flat)?;
        self.listing = rebased(&self.from, dir, real).map(|from| listing.resume(path_before(&from), entries));
        self.entries.clear();
        Ok(())
    }

    fn skip(&mut self, group: &str) -> Result<()> {
        // No text has this byte.
        self.from = [group.as_bytes(), &[u8::MAX]].concat();
        let is_beyond_page = self.entries.back().is_none_or(|last| last.path.as_bytes() < &self.from[..]);
        let saves_pages = is_beyond_page && !self.scope.is_flat && self.listing.is_some();
        if saves_pages { self.seek(SHORT_PAGE) } else { Ok(()) }
    }

    /// A path that is not UTF-8 has none.
    fn key_of(&self, Entry { path, stat, .. }: &Entry) -> Option<String> {
        let key = [str::from_utf8(path.as_bytes()).ok()?, if stat.is_dir() { "/" } else { "" }].concat();
        key.starts_with(&self.scope.prefix).then_some(key)
    }

    /// Whether the listing would be incomplete without it, and cannot name it.
    fn lacks_key(&self, Entry { path, stat, link, .. }: &Entry) -> bool {
        let path = path.as_bytes();
        str::from_utf8(path).is_err()
            && path.starts_with(self.scope.prefix.as_bytes())
            && path >= &self.from[..]
            && (!stat.is_dir() || link.is_some() || self.scope.is_flat)
    }

    /// Whether its key is wanted, or one that the walk would find through it.
    fn is_wanted(&self, (key, entry): &(String, Entry)) -> bool {
        let is_entered = entry.link.is_some() && !self.scope.is_flat;
        key.as_bytes() >= &self.from[..] || (is_entered && self.from.starts_with(key.as_bytes()))
    }

    fn hold_back(&mut self, dir: Entry) {
        if dir.link.is_some() || is_marker(&dir.stat) || (self.scope.is_flat && dir.path != self.scope.dir) {
            self.waiting.extend(self.key_of(&dir).map(|key| (key, dir)));
        }
    }

    /// Fetches entries if there are none.
    async fn fill(&mut self) -> Result<()> {
        while let Some(listing) = self.listing.as_mut().filter(|_| self.entries.is_empty()) {
            let Scope { dir, real, prefix, .. } = &self.scope;
            let prefix = &rebased(prefix.as_bytes(), dir, real).expect("it begins with its directory")[..];
            let is_beyond =
                |it: &Stat| it.path.as_bytes() > prefix && !it.path.as_bytes().starts_with(prefix);
            let mut stats = listing.next_page().await?;
            if stats.last().is_none_or(is_beyond) {
                stats.retain(|stat| !is_beyond(stat));
                self.listing = None;
            }
            self.entries = self.scope.resolve(&self.view, stats).await?.into();
        }
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<(String, Entry)>> {
        loop {
            self.fill().await?;
            let ahead = self.entries.front().map(|entry| entry.path.as_bytes());
            let found = match self.waiting.first_entry() {
                Some(dir) if ahead.is_none_or(|ahead| dir.key().as_bytes() < ahead) => {
                    Some(dir.remove_entry())
                }
                _ => match self.entries.pop_front() {
                    None => return Ok(None),
                    Some(entry) if self.lacks_key(&entry) => {
                        let path = entry.path;
                        return Err(Error::Invalid(format!(
                            "{path:?} is not UTF-8, so it has no key; rename it with `plait mv`, or list another prefix"
                        )));
                    }
                    Some(dir) if dir.stat.is_dir() => {
                        self.hold_back(dir);
                        None
                    }
                    Some(file) => self.key_of(&file).map(|key| (key, file)),
                },
            };
            if let Some(found) = found.filter(|found| self.is_wanted(found)) {
                return Ok(Some(found));
            }
        }
    }
}

/// As in S3, a common prefix goes with its last key. Clients could otherwise never delete a tree that a mount has made.
/// A directory that has never had an entry is listed.
async fn is_listed(view: &Reader, stat: &Stat) -> Result<bool> {
    if !stat.is_dir() || is_marker(stat) || has_content(view, &stat.path).await? {
        return Ok(true);
    }
    let made = stat.lineage.born.unwrap_or_default().time;
    Ok(view.entry_times(vec![stat.path.clone()]).await?.iter().all(|entries| entries.changed < made))
}

impl Scope {
    /// The regular files and directories among `stats`, and those that its links lead to.
    async fn resolve(&self, view: &Reader, stats: Vec<Stat>) -> Result<Vec<Entry>> {
        let links = stats.iter().filter(|stat| stat.kind == Kind::Symlink);
        let links: Vec<_> = links.map(|link| link.path.clone()).collect();
        let targets = if links.is_empty() { Vec::new() } else { view.follow_each(&links).await? };
        let mut targets = targets.into_iter();
        let entry = |stat: Stat| {
            let own = stat.path.clone();
            let (stat, linked) = match stat.kind {
                Kind::Symlink => targets
                    .next()?
                    .ok()
                    .and_then(|place| Some((place.stat?, place.linked.max(self.linked))))?,
                _ => (stat, self.linked),
            };
            let link = (stat.is_dir() && stat.path != own).then(|| own.clone());
            let leads_back = |to: &Path| *to == stat.path || to.below(&stat.path).is_some();
            let is_loop = link.is_some() && self.trail.iter().chain(&link).any(leads_back);
            let path = match self.real == self.dir {
                true => own,
                false => Path::file(rebased(own.as_bytes(), &self.real, &self.dir)?).ok()?,
            };
            (stat.kind == Kind::File || (stat.is_dir() && !is_loop)).then_some(Entry {
                path,
                stat,
                link,
                linked,
            })
        };
        let entries: Vec<_> = stats.into_iter().filter_map(entry).collect();
        if !self.is_flat {
            return Ok(entries);
        }
        let asking: Vec<_> = entries.iter().map(|entry| is_listed(view, &entry.stat)).collect();
        let are_listed: Vec<_> = stream::iter(asking).buffered(AT_ONCE).try_collect().await?;
        Ok(entries
            .into_iter()
            .zip(are_listed)
            .filter_map(|(entry, is_listed)| is_listed.then_some(entry))
            .collect())
    }
}
