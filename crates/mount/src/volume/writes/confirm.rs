//! Finds out whether someone else has ended a file under the mount's writes.

use std::sync::Arc;

use fuser::Errno;
use futures::future::try_join_all;
use plait_client::{Error, Path};
use plait_model::OrderKey;
use plait_model::late::Fate;

use crate::errors::{Result, errno, warn};
use crate::inodes::{Inode, Link};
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

    pub(in crate::volume) fn note_stale(&mut self, path: Path) {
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

    /// Refuses the file's further writes if someone else has ended it, unless that has cost none of those so far.
    pub(in crate::volume) async fn confirm(&self, ino: u64) -> Result<()> {
        let _pin = self.pin(ino).await;
        self.reach_new_linked_names(ino).await?;
        let is_parted = self.has_left_linked_name(ino).await?;
        if is_parted {
            self.state.lock().inodes.detach_all(ino);
        }
        self.level_parted_names(ino).await?;
        let has_ended =
            |inode: &mut Inode| matches!(inode.link, Link::Stale) && inode.writes.refused().is_none();
        if !self.state.lock().inodes.get(ino).map(has_ended)?
            || (!is_parted && self.has_ended_whole(ino).await?)
        {
            return Ok(());
        }
        let state = &mut *self.state.lock();
        let inode = state.inodes.get(ino)?;
        if inode.writes.refused().is_none() {
            inode.writes.refuse(Errno::ESTALE);
            let path = inode.stat.path.clone();
            state.note_stale(path);
        }
        Ok(())
    }

    /// Whether no write of bytes to the file is void, and all that is left of it has its last change, or its bytes had been
    /// handed over. One that was given no bytes, as a lock file, loses nothing unless it lives on under another name.
    async fn has_ended_whole(&self, ino: u64) -> Result<bool> {
        let (last_write, may_end, is_confirmed, is_filled_late) = {
            let inodes = &mut self.state.lock().inodes;
            let Inode { writes, has_had_linked_names, .. } = &*inodes.get(ino)?;
            let may_end = writes.is_handed_over() && !has_had_linked_names;
            (writes.last_write(), may_end, writes.written() <= writes.handed_over(), writes.is_filled_late())
        };
        let Some((path, born, key)) = last_write else { return Ok(false) };
        // Nothing if it had no other name.
        let have_other_names_all = async || {
            let names = self.session.last_names(&path, born, key).await.map_err(errno)?;
            Result::Ok(
                (names.len() > 1).then(|| names.iter().all(|name| name.history() == names[0].history())),
            )
        };
        let is_whole = match self.session.fate(&path, born, Some(key)).await.map_err(errno)? {
            Fate::Carried => is_confirmed || have_other_names_all().await? != Some(false),
            Fate::Stays => may_end || (!is_filled_late && have_other_names_all().await? == Some(true)),
            Fate::Renamed | Fate::Deleted => false,
        };
        Ok(is_whole && !self.has_void_fill(ino, None).await?)
    }

    /// Whether a write of bytes after `since` is void. What became of the file after that write makes no difference.
    pub(in crate::volume) async fn has_void_fill(&self, ino: u64, since: Option<OrderKey>) -> Result<bool> {
        let (fills, written) = self
            .state
            .lock()
            .inodes
            .get(ino)
            .map(|it| (it.writes.fills_after(since), it.writes.written()))?;
        self.acknowledged(written).await;
        let asks: Vec<_> = fills.iter().map(|(path, fills)| self.session.is_any_void(path, *fills)).collect();
        Ok(try_join_all(asks).await.map_err(errno)?.contains(&true))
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
                |it: &mut Inode| (it.writes.may_miss_a_rename() && it.is_named()).then(|| it.targets());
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
