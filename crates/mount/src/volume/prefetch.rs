//! Fetches in the background what a program is likely to ask for next: the directories of a walk, and the small files
//! beside those that it reads. All of it goes into the caches, under their usual rules.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use plait_client::{Kind, Path, Stat};
use rustc_hash::FxHashMap;

use super::{State, Volume};
use crate::cache::parent_of;
use crate::version::SMALL;

/// What programs have done is forgotten after a pause of this length.
const PAUSE: Duration = Duration::from_secs(1);
const MOST_REMEMBERED: usize = 10_000;

/// How many directories one listing can fetch ahead, how deep, and how long each may be.
const DIRS: usize = 64;
const DEPTH: u8 = 2;
const ENTRIES: usize = 250;
/// How many names after a directory are searched for the next ones.
const SIBLINGS: usize = 32;

/// Each file that is read in a directory pays for so many more. They are fetched in batches of these sizes.
const FILES_PER_READ: usize = 4;
const FEWEST_FILES: usize = 12;
const MOST_FILES: usize = 64;
/// How many names are searched for a batch.
const NAMES: usize = 1024;

#[derive(Default)]
struct Recent {
    used: Option<Instant>,
    /// The directories that have been listed or fetched, each with how many levels below it have been.
    walked: FxHashMap<Path, u8>,
    /// The site has been asked for a directory's mtime.
    wants_times: bool,
    read: FxHashMap<Path, Reading>,
}

/// The reads in one directory.
#[derive(Default)]
struct Reading {
    credit: usize,
    /// Where the next batch begins, unless the last has reached the end.
    after: Option<Path>,
}

#[derive(Default)]
pub struct Prefetch(Mutex<Recent>);

impl Prefetch {
    fn with<T>(&self, then: impl FnOnce(&mut Recent) -> T) -> T {
        let (now, recent) = (Instant::now(), &mut *self.0.lock());
        let is_full = recent.walked.len() + recent.read.len() > MOST_REMEMBERED;
        if is_full || recent.used.is_some_and(|used| used + PAUSE < now) {
            *recent = Recent::default();
        }
        recent.used = Some(now);
        then(recent)
    }

    pub fn note_time_asked(&self) {
        self.with(|recent| recent.wants_times = true);
    }

    /// The first of `stats` that are directories, and have yet to be fetched with so many levels below.
    fn claim_dirs<'a>(
        &self,
        stats: impl IntoIterator<Item = &'a Stat>,
        levels: u8,
        most: usize,
    ) -> Vec<Stat> {
        self.with(|Recent { walked, .. }| {
            let is_new = |it: &&Stat| it.is_dir() && walked.get(&it.path).is_none_or(|&done| done < levels);
            let dirs: Vec<_> = stats.into_iter().filter(is_new).take(most).cloned().collect();
            walked.extend(dirs.iter().map(|dir| (dir.path.clone(), levels)));
            dirs
        })
    }
}

impl Volume {
    /// Follows a program's listing. It is taken for a step of a walk if the directory above has just been listed too.
    pub(super) fn prefetch_dirs(self: &Arc<Self>, dir: &Path, children: &[Stat]) {
        let is_walk = self.prefetch.with(|Recent { walked, .. }| {
            walked.entry(dir.clone()).or_default();
            !dir.is_root() && walked.contains_key(&parent_of(dir))
        });
        let now = self.now();
        let dirs = {
            let cache = &self.state.lock().cache;
            if !is_walk || !cache.would_last(&parent_of(dir), now) {
                return;
            }
            self.prefetch.claim_dirs(children.iter().chain(cache.after(dir, SIBLINGS)), DEPTH - 1, DIRS / 2)
        };
        if !dirs.is_empty() {
            tokio::spawn(self.clone().fetch_dirs(dirs));
        }
    }

    async fn fetch_dirs(self: Arc<Self>, mut dirs: Vec<Stat>) {
        let mut room = DIRS;
        for levels in (0..DEPTH).rev() {
            room -= dirs.len();
            // Their leases are asked for, also where the listing is known.
            dirs.iter().for_each(|dir| _ = self.has_leased_entries(&dir.path));
            let timed = if self.prefetch.with(|recent| recent.wants_times) { &dirs[..] } else { &[] };
            let lists =
                join_all(dirs.iter().map(|dir| self.list_up_to(&dir.path, ENTRIES)).collect::<Vec<_>>());
            let (lists, _) = futures::join!(lists, self.learn_entry_times(timed));
            let Some(levels) = levels.checked_sub(1) else { break };
            dirs = self.prefetch.claim_dirs(
                lists.iter().flatten().flat_map(|(children, _)| children),
                levels,
                room,
            );
        }
    }

    /// Comes when a program opens a file for reading.
    pub fn prefetch_files(self: &Arc<Self>, ino: u64) {
        let (now, State { cache, inodes, .. }) = (self.now(), &mut *self.state.lock());
        let Some(file) = inodes.get(ino).ok().map(|it| &it.stat).filter(|it| (1..=SMALL).contains(&it.size))
        else {
            return;
        };
        let (path, dir, is_cached) = (&file.path, parent_of(&file.path), self.files.blocks.has(file));
        let files = self.prefetch.with(|recent| {
            let Reading { credit, after } = recent.read.entry(dir.clone()).or_default();
            *credit = MOST_FILES.min(*credit + FILES_PER_READ);
            if !is_cached {
                *after = Some(path.clone());
            }
            let first = after.take_if(|_| *credit >= FEWEST_FILES && cache.would_last(&dir, now))?;
            let is_wanted = |it: &&Stat| {
                it.kind == Kind::File
                    && (1..=SMALL).contains(&it.size)
                    && cache.written(&it.path) <= now.acknowledged
                    && !self.files.blocks.has(it)
            };
            let files: Vec<_> = cache
                .after(&first, NAMES)
                .filter(is_wanted)
                .take(*credit)
                .map(|it| it.path.clone())
                .collect();
            (*credit, *after) = (*credit - files.len(), Some(files.last()?.clone()));
            Some(files)
        });
        let Some(files) = files else { return };
        let volume = self.clone();
        tokio::spawn(async move {
            let found = volume.session.latest().read_many(files, 0, Some(SMALL)).await;
            for file in found.into_iter().flatten().flatten().filter(|it| it.stat.kind == Kind::File) {
                volume.files.blocks.insert(&file.stat, 0, &file.data);
                volume.state.lock().cache.complete(file.stat);
            }
        });
    }
}
