//! Finds out whether someone else has moved, linked or ended a file under the mount's writes.

use std::sync::Arc;

use fuser::Errno;
use futures::future::try_join_all;
use plait_client::{Error, OpenFile, Path};

use crate::errors::{Result, errno, warn};
use crate::inodes::{Inode, Link, Trace};
use crate::volume::{State, Volume};

impl State {
    /// Fails if someone else has emptied the file since it had had so many `takeovers`.
    pub(in crate::volume) fn check_not_taken(&mut self, ino: u64, takeovers: u64) -> Result<()> {
        let inode = self.inodes.get(ino)?;
        if inode.open.takeovers() != takeovers {
            let path = inode.stat.path.clone();
            self.note_stale(path);
            return Err(Errno::ESTALE);
        }
        Ok(())
    }

    pub(in crate::volume) fn refuse_as_stale(&mut self, ino: u64) -> Result<()> {
        let inode = self.inodes.get(ino)?;
        if inode.writes.refused().is_none() {
            inode.writes.refuse(Errno::ESTALE);
            let path = inode.stat.path.clone();
            self.note_stale(path);
        }
        Ok(())
    }

    fn note_stale(&mut self, path: Path) {
        let refusal = Error::Stale(path).to_string();
        warn(format!("a write may not have been saved: {refusal}"));
        self.writes.refusal.get_or_insert(refusal);
    }
}

impl Volume {
    /// Gets the writes up to `written` to all of the file's names and announces them, so that others may do with it as they
    /// like. It fails if one was lost, or if `check` does.
    pub(in crate::volume) async fn hand_over(
        &self,
        ino: u64,
        written: u64,
        check: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let announced = self.meet_renames(ino, written, self.confirm(ino)).await;
        let is_due = |it: &mut Inode| it.writes.is_amended() && it.writes.refused().is_none();
        if announced != Ok(true) && self.state.lock().inodes.get(ino).map(is_due)? {
            self.confirm(ino).await?;
        }
        self.state.lock().inodes.get(ino)?.writes.refused().map_or(Ok(()), Err)?;
        check.await.and(announced)?;
        self.state.lock().inodes.get(ino).map(|inode| inode.writes.hand_over(written))
    }

    /// Gets the file's writes to the names that it has now. It refuses further writes if someone else has ended the file,
    /// unless that has cost none of those so far.
    pub(in crate::volume) async fn confirm(&self, ino: u64) -> Result<()> {
        let is = |test: fn(&Inode) -> bool| self.state.lock().inodes.get(ino).map(|inode| test(inode));
        loop {
            self.follow_file(ino, Inode::may_live_on).await?;
            let _pin = self.pin(ino).await;
            self.confirm_names(ino).await?;
            if !is(|it| it.may_live_on() && it.trace == Trace::Unknown)? {
                break;
            }
        }
        let has_ended =
            |it: &Inode| matches!(it.link, Link::Stale) && !it.may_live_on() && it.writes.refused().is_none();
        if !is(has_ended)? {
            return Ok(());
        }
        // One that was given no bytes, as a lock file, loses nothing unless it lives on under another name.
        let may_end = is(|Inode { writes, has_had_linked_names, .. }| {
            writes.is_handed_over() && (!has_had_linked_names || writes.written() <= writes.handed_over())
        })?;
        let file = self.acknowledged_writes(ino).await?;
        match file.has_ended_whole(&self.session, may_end).await.map_err(errno)? {
            true => Ok(()),
            false => self.state.lock().refuse_as_stale(ino),
        }
    }

    /// The inode's names, with at least its writes so far.
    pub(in crate::volume) async fn acknowledged_writes(&self, ino: u64) -> Result<OpenFile> {
        let written = self.state.lock().inodes.get(ino)?.writes.written();
        self.stamped(written).await;
        let (file, sent) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            (inode.writes.file.clone().with_names(inode.file_names()), inode.writes.written())
        };
        self.acknowledged(sent).await;
        Ok(file)
    }

    /// Announces the file's writes, and makes the next look at it show the renames that they came too late for. Any
    /// other rename finds them. True if `look` has worked, at a view with all of the former.
    pub(in crate::volume) async fn meet_renames<T>(
        &self,
        ino: u64,
        written: u64,
        look: impl Future<Output = Result<T>>,
    ) -> Result<bool> {
        // The look may end long before the meeting begins, so only what was seen before both vouches for it.
        let seen = self.session.marks();
        let meeting = async {
            self.stamped(written).await;
            self.settle_claim(ino).await;
            let unmet =
                |it: &mut Inode| (it.writes.may_miss_a_rename() && it.takes_writes()).then(|| it.targets());
            let Some(names) = self.state.lock().inodes.get(ino).map(unmet)? else {
                return self.announce_file(ino).await.map(|()| Vec::new());
            };
            let meetings: Vec<_> = names.iter().map(|(path, _)| self.meet_renames_at(path)).collect();
            let (renames, ()) = futures::try_join!(try_join_all(meetings), self.announce_new(ino))?;
            Ok(names.into_iter().zip(renames.iter().map(|cuts| !seen.cover(cuts))).collect())
        };
        // This look is nearly always late enough.
        let looking = async {
            self.acknowledged(written).await;
            let is_due = |it: &mut Inode| it.writes.is_amended() && it.writes.refused().is_none();
            if !self.state.lock().inodes.get(ino).map(is_due)? {
                return Ok(false);
            }
            // Once the site has been asked about these writes, the cache hears of whatever else it comes to know.
            if self.state.lock().inodes.get(ino)?.writes.looked_at() < written {
                self.path_of(ino)?.inspect(|path| self.state.lock().cache.doubt(path));
            }
            look.await?;
            self.state.lock().inodes.get(ino).map(|it| it.writes.note_look(written)).map(|()| true)
        };
        let (met, is_confirmed) = futures::join!(meeting, looking);
        let met = met?;
        for ((path, _), _) in met.iter().filter(|(_, is_behind)| *is_behind) {
            self.state.lock().cache.doubt(path);
            self.doubt_above(path);
        }
        if !met.is_empty() {
            self.state.lock().inodes.get(ino)?.writes.meet(written);
        }
        Ok(is_confirmed == Ok(true) && met.iter().all(|(_, is_behind)| !is_behind))
    }

    /// No write waits for this. If it fails, `fsync` and `close` ask again.
    pub(in crate::volume) async fn check(self: Arc<Self>, ino: u64) {
        _ = self.confirm(ino).await;
        _ = self.lock_successor(ino).await;
        if let Ok(inode) = self.state.lock().inodes.get(ino) {
            inode.writes.end_check();
        }
    }
}
