//! A directory that someone else has renamed or removed is not the one that takes its name.
//!
//! Where a directory began does not tell: two sites can make one side by side, and an implicit one has no beginning.

use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{Path, Session, Stat};
use plait_model::late::Fate;

use super::{State, Volume};
use crate::errors::{Result, errno};
use crate::inodes::{Inode, Link};
use crate::predict::UNSTAMPED;

const CHECKS_AT_ONCE: usize = 64;
const STATS_AT_ONCE: usize = 1000;

pub(super) fn is_implicit(inode: &Inode) -> bool {
    inode.stat.is_dir() && inode.stat.last.is_none() && !inode.stat.path.is_root()
}

impl Volume {
    /// Notes from when the inode stands for an implicit directory that has just been found.
    pub(super) fn anchor(&self, inode: &mut Inode) {
        if is_implicit(inode) && inode.anchor.is_none() {
            inode.anchor = Some((self.session.highest_key(), Some(self.now())));
        }
    }

    /// Whether the inode at `path` may have a successor that looks the same.
    pub(super) fn may_have_double(&self, state: &mut State, path: &Path) -> bool {
        let inode = state.inodes.at(path).and_then(|ino| state.inodes.get(ino).ok());
        let anchor = inode.filter(|inode| is_implicit(inode)).and_then(|inode| inode.anchor);
        anchor.is_some_and(|(_, checked)| !state.cache.trust.allows(checked, self.now()))
    }

    /// Takes the name from a directory's inode if `found`, which is there now, is another directory.
    pub(super) async fn yield_to_successor(&self, ino: u64, found: &Stat) -> Result<()> {
        let (since, was_missing) = {
            let inodes = &mut self.state.lock().inodes;
            let Ok(inode) = inodes.get(ino) else { return Ok(()) };
            let born = inode.stat.lineage.born;
            let since = match inode.stat.is_dir() && found.is_dir() {
                true if is_implicit(inode) => inode.anchor.map(|(since, _)| since),
                true => born.filter(|_| born != UNSTAMPED && born != found.lineage.born),
                false => None,
            };
            (since, inode.has_lost_record)
        };
        let Some(since) = since else { return Ok(()) };
        let asked = self.now();
        let fate = self.session.fate_of_dir(&found.path, since).await.map_err(errno)?;
        let has_gone = match fate {
            Fate::Renamed | Fate::Carried => true,
            Fate::Stays if !was_missing => false,
            // A removal does not end a directory in which this mount has made names meanwhile.
            Fate::Deleted | Fate::Stays => found.last.is_some() || !self.has_own_below(&found.path).await?,
        };
        let inodes = &mut self.state.lock().inodes;
        if has_gone && inodes.at(&found.path) == Some(ino) {
            inodes.detach(&found.path, |_| Link::Stale);
        } else if let Ok(inode) = inodes.get(ino) {
            // What it has outlasted must not end it later.
            let since =
                if is_implicit(inode) && fate == Fate::Stays { since } else { self.session.highest_key() };
            inode.anchor = found.last.is_none().then_some((since, Some(asked)));
        }
        Ok(())
    }

    async fn has_own_below(&self, dir: &Path) -> Result<bool> {
        let is_own = |stat: &Stat| stat.lineage.born.is_some_and(|born| born.session == self.session.id());
        let last = self.state.lock().backlog.last();
        self.acknowledged(last).await;
        let mut listing = self.session.latest().list(dir, true).map_err(errno)?;
        loop {
            let page = listing.next_page().await.map_err(errno)?;
            if page.is_empty() || page.iter().any(is_own) {
                return Ok(!page.is_empty());
            }
        }
    }

    /// Comes before a rename of `top`, after which the site cannot tell what had become of the directories and open
    /// files below it.
    pub(super) async fn check_dirs_below(&self, top: &Path) -> Result<()> {
        let in_use = |(path, it): (&Path, &Inode)| (it.stat.is_dir() || it.handles > 0).then(|| path.clone());
        let paths = self.state.lock().inodes.below(top).filter_map(in_use).collect();
        self.check_paths(paths).await
    }

    async fn check_paths(&self, paths: Vec<Path>) -> Result<()> {
        let check = async |path: Path| {
            self.state.lock().cache.doubt(&path);
            self.look(&path, |_, _| ()).await
        };
        let checks: Vec<_> = paths.into_iter().map(check).collect();
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }

    /// The site forgets a removal after the retention window, and a program may sit in the directory for longer.
    /// `session` shows nothing to any program.
    pub async fn notice_ends(&self, session: &Session) -> Result<()> {
        let explicit = |(_, dir): (&Path, &Inode)| {
            let born = dir.stat.lineage.born.filter(|_| dir.stat.is_dir() && !dir.has_lost_record)?;
            Some((dir.stat.path.clone(), born))
        };
        let dirs: Vec<_> = self.state.lock().inodes.below(&Path::default()).filter_map(explicit).collect();
        for dirs in dirs.chunks(STATS_AT_ONCE) {
            let found = session.latest().stat_many(dirs.iter().map(|(path, _)| path)).await.map_err(errno)?;
            let changed = dirs
                .iter()
                .zip(found)
                .filter(|((_, born), now)| Some(*born) != now.as_ref().and_then(|now| now.lineage.born));
            let changed = changed.map(|((path, _), _)| path.clone()).collect();
            let _paths = self.paths.read().await;
            self.check_paths(changed).await?;
        }
        Ok(())
    }
}
