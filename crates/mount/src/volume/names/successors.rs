//! A directory that someone else has renamed or removed is not the one that takes its name.
//!
//! Where a directory began does not tell: two sites can make one side by side, and an implicit one has no beginning.
//! So the mount asks for renames and removals, and for records which show that the directory was there throughout.

use std::cmp::Reverse;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{Path, Session, Stat};
use plait_model::OrderKey;
use plait_model::late::Fate;
use plait_model::lifespan::NEVER;

use crate::errors::{Result, errno};
use crate::inodes::{Anchor, Inode, Link};
use crate::predict::UNSTAMPED;
use crate::volume::{State, Volume};

pub(super) const CHECKS_AT_ONCE: usize = 64;
const STATS_AT_ONCE: usize = 1000;
/// Each emptied directory costs questions at every check, so only those that were found last are kept for good.
const MOST_EMPTIED: usize = 1000;

pub(in crate::volume) fn is_implicit(inode: &Inode) -> bool {
    inode.stat.is_dir() && inode.stat.last.is_none() && !inode.stat.path.is_root()
}

impl Volume {
    /// Notes from when the inode stands for an implicit directory that has just been found. True if that is from now.
    /// Nothing in a snapshot has a successor.
    pub(super) fn anchor(&self, inode: &mut Inode) -> bool {
        let is_new = is_implicit(inode) && inode.dir.anchor.is_none() && !self.session.is_snapshot();
        if is_new {
            inode.dir.anchor = Some(Anchor {
                since: self.session.highest_key(),
                checked: Some(self.now()),
                tenant: None,
                seen: Instant::now(),
            });
        }
        is_new
    }

    /// Completes a new anchor.
    pub(super) async fn find_tenant(&self, ino: u64, dir: &Path) -> Result<()> {
        let tenant = self.session.tenant_of(dir).await.map_err(errno)?;
        if let Some(anchor) = &mut self.state.lock().inodes.get(ino)?.dir.anchor {
            anchor.tenant = anchor.tenant.take().or(tenant);
        }
        Ok(())
    }

    /// Whether the inode at `path` may have ended, though the site shows the same there.
    pub(in crate::volume) fn may_have_double(&self, state: &mut State, path: &Path) -> bool {
        let inode = state.inodes.at(path).and_then(|ino| state.inodes.get(ino).ok());
        let Some(dir) = inode.filter(|inode| is_implicit(inode)).map(|inode| &inode.dir) else {
            return false;
        };
        dir.anchor.as_ref().is_some_and(|anchor| match dir.is_emptied {
            // A rename above it writes nothing at its path, so no watch vouches for it.
            true => !state.cache.trust.allows(anchor.checked, self.now()),
            false => !state.cache.holds(path, anchor.checked, self.now()),
        })
    }

    /// Takes the name from a directory's inode if `found`, which is there now, is another directory.
    pub(in crate::volume) async fn yield_to_successor(&self, ino: u64, found: &Stat) -> Result<()> {
        let (since, anchor, was_missing) = {
            let inodes = &mut self.state.lock().inodes;
            let Ok(inode) = inodes.get(ino) else { return Ok(()) };
            let (born, anchor) =
                (inode.stat.lineage.born, inode.dir.anchor.clone().filter(|_| is_implicit(inode)));
            let since = match inode.stat.is_dir() && found.is_dir() {
                true if is_implicit(inode) => anchor.as_ref().map(|anchor| anchor.since),
                true => born.filter(|_| born != UNSTAMPED && born != found.lineage.born),
                false => None,
            };
            (since, anchor, inode.dir.was_missing)
        };
        let Some(since) = since else { return Ok(()) };
        let asked = self.now();
        let fate = async { self.session.fate_of_dir(&found.path, since).await.map_err(errno) };
        let lasted = async {
            match &anchor {
                Some(anchor) => self.has_stayed_in_use(found, anchor).await,
                None => self.has_kept_record(&found.path, since).await.map(|has| (has, None)),
            }
        };
        let (fate, (has_lasted, tenant)) = futures::try_join!(fate, lasted)?;
        let stays = fate == Fate::Stays && has_lasted && !was_missing;
        let has_gone = match fate {
            Fate::Renamed | Fate::Carried => true,
            _ if stays => false,
            // A removal does not end a directory in which this mount has made names meanwhile.
            Fate::Deleted | Fate::Stays => found.last.is_some() || !self.has_own_below(&found.path).await?,
        };
        let inodes = &mut self.state.lock().inodes;
        if has_gone && inodes.at(&found.path) == Some(ino) {
            inodes.detach(&found.path, |_| Link::Stale);
        } else if let Ok(inode) = inodes.get(ino) {
            // What it has outlasted must not end it later.
            let since = if anchor.is_some() && stays { since } else { self.session.highest_key() };
            let seen = Instant::now();
            inode.dir.is_emptied = false;
            inode.dir.anchor =
                found.last.is_none().then_some(Anchor { since, checked: Some(asked), tenant, seen });
        }
        Ok(())
    }

    /// For an explicit directory. It also tells of a removal that the site has forgotten, along with the old record.
    async fn has_kept_record(&self, dir: &Path, born: OrderKey) -> Result<bool> {
        self.drain().await;
        Ok(self.session.occupied_until(dir, born).await.map_err(errno)? == NEVER)
    }

    /// Whether an implicit directory has not been removed on its way to `found`, and its tenant from now on. Where the
    /// site may have forgotten a removal, that takes proof that it has never been empty.
    async fn has_stayed_in_use(
        &self,
        found: &Stat,
        anchor: &Anchor,
    ) -> Result<(bool, Option<(Path, OrderKey)>)> {
        let (session, dir) = (&self.session, &found.path);
        if let Some((path, born)) = &anchor.tenant {
            let now = session.latest().stat_many([path]).await.map_err(errno)?.pop().flatten();
            if now.is_some_and(|now| now.lineage.born == Some(*born)) {
                return Ok((true, anchor.tenant.clone()));
            }
        }
        self.drain().await;
        let tenant = async { session.tenant_of(dir).await.map_err(errno) };
        let (has_stayed, tenant) = futures::try_join!(self.has_stayed_in_place(dir, anchor), tenant)?;
        if has_stayed {
            return Ok((true, tenant.or(anchor.tenant.clone())));
        }
        let trace = async {
            let since = match &anchor.tenant {
                Some((path, born)) => session.occupied_until(path, *born).await?,
                None => anchor.since,
            };
            // A record of its own keeps it as well.
            let record = match found.last {
                Some(_) => session.latest().stat_many([dir]).await?.pop().flatten(),
                None => None,
            };
            let kept_from = record.filter(|it| it.last.is_some()).and_then(|it| it.lineage.born);
            let has_lasted = match kept_from.into_iter().chain(tenant.as_ref().map(|&(_, born)| born)).min() {
                Some(until) => session.was_never_empty(dir, since, until).await?,
                None => false,
            };
            Ok((has_lasted, tenant))
        };
        trace.await.map_err(errno)
    }

    async fn has_own_below(&self, dir: &Path) -> Result<bool> {
        let is_own = |stat: &Stat| stat.lineage.born.is_some_and(|born| born.session == self.session.id());
        let last = self.state.lock().writes.last();
        self.acknowledged(last).await;
        let mut listing = self.session.latest().list(dir, true).map_err(errno)?;
        loop {
            let page = listing.next_page().await.map_err(errno)?;
            if page.is_empty() || page.iter().any(is_own) {
                return Ok(!page.is_empty());
            }
        }
    }

    /// Comes before a rename of `top`, after which the site cannot tell what had become of the directories and the
    /// open or linked files at and below it.
    pub(super) async fn check_in_use(&self, top: &Path) -> Result<()> {
        let paths = {
            let inodes = &mut self.state.lock().inodes;
            let is_in_use = |it: &Inode| it.stat.is_dir() || it.open.handles() > 0;
            let own = inodes.at(top).and_then(|ino| inodes.get(ino).ok()).is_some_and(|it| is_in_use(it));
            let below = inodes.below(top).filter(|(_, it)| is_in_use(it)).map(|(path, _)| path);
            below.chain(own.then_some(top)).cloned().collect()
        };
        self.check_paths(paths, true).await
    }

    async fn check_paths(&self, paths: Vec<Path>, are_pinned: bool) -> Result<()> {
        let check = async |path: Path| {
            let _pin = if are_pinned { None } else { Some(self.pin_path(&path).await) };
            self.state.lock().cache.doubt(&path);
            self.look(&path, |_, _| ()).await
        };
        let checks: Vec<_> = paths.into_iter().map(check).collect();
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }

    /// The site forgets a removal after the retention window, and a program may sit in the directory for longer.
    /// `session` shows nothing to any program.
    pub async fn notice_ends(&self, session: &Session) -> Result<()> {
        // Each with the record by which it is known.
        let (mut dirs, mut emptied) = (Vec::new(), Vec::new());
        for (path, dir) in self.state.lock().inodes.below(&Path::default()) {
            let record = match is_implicit(dir) {
                _ if dir.dir.was_missing || !dir.stat.is_dir() => continue,
                true => {
                    dir.dir.anchor.as_ref().and_then(|it| it.tenant.clone()).filter(|_| !dir.dir.is_emptied)
                }
                false => dir.stat.lineage.born.map(|born| (path.clone(), born)),
            };
            match record {
                Some((record, born)) => dirs.push((path.clone(), record, born)),
                None if dir.dir.anchor.is_some() => emptied.push((Reverse(dir.dir.found_at()), path.clone())),
                None => {}
            }
        }
        emptied.sort_unstable();
        self.check_paths(emptied.into_iter().take(MOST_EMPTIED).map(|(_, path)| path).collect(), false)
            .await?;
        for dirs in dirs.chunks(STATS_AT_ONCE) {
            let found =
                session.latest().stat_many(dirs.iter().map(|(_, record, _)| record)).await.map_err(errno)?;
            let mut changed = Vec::new();
            for ((path, _, born), now) in dirs.iter().zip(found) {
                let inodes = &mut self.state.lock().inodes;
                if now.and_then(|now| now.lineage.born) != Some(*born) {
                    changed.push(path.clone());
                } else if let Some(inode) = inodes.at(path).and_then(|ino| inodes.get(ino).ok()) {
                    inode.dir.anchor.iter_mut().for_each(|anchor| anchor.seen = Instant::now());
                }
            }
            self.check_paths(changed, false).await?;
        }
        Ok(())
    }
}
