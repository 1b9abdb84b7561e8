//! A file that is open for writing follows the renames that others make, of its name or of a directory above.
//!
//! The inode first loses its name, as after a removal. The next call that needs it asks the site where the file has gone.
//! That call holds no pin meanwhile, since it has to take one on the new name.

use fuser::Errno;
use plait_client::{Claim, Error, News, Path, Stat, Whereabouts};

use crate::errors::{Result, errno};
use crate::inodes::{Inode, Trace};
use crate::volume::Volume;

/// On whose behalf the mount looks for a file's names.
#[derive(Clone, Copy)]
pub(super) enum Seeker<'a> {
    /// It waits for the links, renames and removals that are under way.
    Writer,
    /// It may hold claims, such as that of the links, for which those wait.
    Claimant(Option<&'a Claim>),
}

impl Volume {
    /// Finds the inode's names at the site, and gives each the writes that it lacks.
    pub(super) async fn find_names(&self, ino: u64, seeker: Seeker<'_>) -> Result<Whereabouts> {
        let mut file = self.acknowledged_writes(ino).await?;
        let links = if let Seeker::Claimant(links) = seeker { links } else { None };
        let tell = |path: Path, news| async move {
            self.state.lock().cache.doubt(&path);
            let told = match (news, seeker) {
                (News::Change, _) => self.announce(&path).await,
                (News::Name, Seeker::Writer) => self.meet_renames_at(&path).await.map(drop),
                (News::Name, _) => {
                    futures::try_join!(self.announce(&path), self.catch_up(&path, async {})).map(drop)
                }
            };
            self.state.lock().cache.doubt(&path);
            told.map_err(|_| Error::Unavailable(format!("the site does not answer about {path:?}")))
        };
        let found = Box::pin(file.confirm(&self.session, links, tell)).await.map_err(errno)?;
        let (acknowledged, state) = (self.writes.progress().acknowledged, &mut *self.state.lock());
        if found.has_moved {
            // It may have emptied late files.
            state.cache.clear(acknowledged);
        }
        if found.lacks_a_write {
            state.refuse_as_stale(ino)?;
        } else if !found.names.is_empty() {
            state.inodes.get(ino)?.writes.file.note_confirmed(file.last_write());
        }
        Ok(found)
    }

    /// Gives the inode the name that its file has now, or finds that it has none, for as long as that `is_due`.
    pub(in crate::volume) async fn follow_file(&self, ino: u64, is_due: fn(&Inode) -> bool) -> Result<()> {
        if self.state.lock().inodes.get(ino).is_ok_and(|inode| is_due(inode)) {
            Box::pin(self.find_again(ino, is_due)).await?;
        }
        Ok(())
    }

    async fn find_again(&self, ino: u64, is_due: fn(&Inode) -> bool) -> Result<()> {
        // The mount makes no name this long, so the turn is the inode's own.
        let search = Path::file(format!("{ino:0>257}")).expect("it is a path");
        let _turn = self.turns.take(&search).await;
        let due = || self.state.lock().inodes.get(ino).map(|it| is_due(it).then(|| it.writes.written()));
        while let Some(written) = due()? {
            let found = self.find_names(ino, Seeker::Writer).await?;
            let Some(name) = found.names.first() else {
                self.state.lock().inodes.get(ino)?.trace = Trace::Ended;
                break;
            };
            let _pin = self.pin_path(&name.path).await;
            self.state.lock().cache.doubt(&name.path);
            let following = self.look(&name.path, |inodes, now| {
                let inode = inodes.get(ino)?;
                // A write that has been queued meanwhile must arrive before those that go to the new name.
                let is_ready = inode.may_live_on() && inode.writes.written() == written;
                let Some(now) = now.filter(|now| is_ready && now.lineage.born == name.lineage.born) else {
                    return Result::Ok(false);
                };
                let is_back =
                    now.path == inode.stat.path && now.lineage.opening() == inode.stat.lineage.opening();
                if found.is_rewritten || (!is_back && now.lineage.opening() != name.lineage.opening()) {
                    inode.open.note_takeover();
                }
                inodes.follow(ino, &now);
                Ok(true)
            });
            if following.await?? {
                self.free_lost_names().await;
                break;
            }
        }
        Ok(())
    }

    /// Repeats `work`, which changes nothing, if that finds that the inode has lost its name under a writer.
    pub(in crate::volume) async fn following<T, F>(&self, ino: u64, work: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        loop {
            self.follow_file(ino, Inode::is_astray).await?;
            let outcome = work().await;
            if !self.state.lock().inodes.get(ino).is_ok_and(|inode| inode.is_astray()) {
                return outcome;
            }
        }
    }

    /// An inode that is open for writing under another name, though someone else may have moved its file to `found`.
    pub(in crate::volume) fn writer_of(&self, found: &Stat) -> Option<u64> {
        found.lineage.origin?;
        let writers = self.open_writers();
        let inodes = &mut self.state.lock().inodes;
        let own = inodes.at(&found.path);
        if own.is_some_and(|ino| inodes.get(ino).is_ok_and(|inode| inode.open.is_used_by_a_program())) {
            return None;
        }
        let may_be =
            |it: &mut Inode| it.takes_writes() && it.stat.path != found.path && it.stat.is_akin_to(found);
        writers.into_iter().find(|&ino| inodes.get(ino).is_ok_and(may_be))
    }

    /// Lets that inode take its new name before the kernel gets another one for it. The caller holds no pin.
    pub(in crate::volume) async fn find_writer(&self, ino: u64) -> Result<()> {
        let look = || async {
            let _pin = self.pin(ino).await;
            self.path_of(ino)?.inspect(|path| self.state.lock().cache.doubt(path));
            self.node_or_last(ino).await.map(drop)
        };
        self.following(ino, look)
            .await
            .or_else(|errno| if errno == Errno::ESTALE { Ok(()) } else { Err(errno) })
    }
}
