//! The names of a hard link are files of their own at the site, so others can change or rename each by itself.
//!
//! Each [lists](plait_model::ties) the others. Before a mount changes one, it makes them one inode.

use std::time::Duration;

use fuser::Errno;
use futures::future::try_join_all;
use plait_client::{Path, Reader, Stat};
use plait_model::limits;

use crate::errors::{Result, ensure, errno, warn};
use crate::volume::Volume;

/// How often the names are looked at, while others are changing them.
const ATTEMPTS: usize = 8;
const PAUSE: Duration = Duration::from_millis(20);
/// A change that is older has reached all the names that it ever will.
const RECENT: Duration = Duration::from_secs(2);

/// Concurrent appends can reach two names in different orders. That shows in so many of their last bytes.
const TAIL: u64 = 256 << 10;

/// Compares them from the offset `from`.
async fn have_same_bytes(view: &Reader, one: &Stat, other: &Stat, from: u64) -> plait_client::Result<bool> {
    if one.size != other.size {
        return Ok(false);
    }
    for offset in (from..one.size).step_by(limits::REPLY) {
        let read = |stat: &'_ Stat| view.read(stat.path.clone(), offset, Some(limits::REPLY as u64));
        let (one, other) = futures::try_join!(read(one), read(other))?;
        if one.data != other.data {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Volume {
    /// Comes before a change, which goes to all names that the inode has. Gives it those that are one file with it.
    pub(in crate::volume) async fn check_twins(&self, ino: u64, empties: bool) -> Result<()> {
        self.drop_changed_twins(ino).await?;
        self.gather_twins(ino, empties).await
    }

    /// The file, and the names that it lists and the inode lacks. It gets none in the middle of a writer's work.
    async fn missing_twins(&self, ino: u64) -> Result<(Stat, Vec<Path>)> {
        self.node_or_last(ino).await?;
        let inodes = &mut self.state.lock().inodes;
        let inode = inodes.get(ino)?;
        let (own, is_at_rest) = (inode.stat.clone(), inode.is_named() && inode.open.writers() == 0);
        let is_missing = |name: &&Path| is_at_rest && inodes.at(name) != Some(ino);
        let names = own.ties.names().iter().filter(is_missing).cloned().collect();
        Ok((own, names))
    }

    /// Gives the inode the listed names that are still its links. One that has other bytes is a file of its own.
    async fn gather_twins(&self, ino: u64, empties: bool) -> Result<()> {
        let mut differed = Vec::new();
        for attempt in 1..=ATTEMPTS {
            let (known, names) = self.missing_twins(ino).await?;
            if names.is_empty() {
                return Ok(());
            }
            try_join_all(names.iter().map(|name| self.catch_up(name, async {})).collect::<Vec<_>>()).await?;
            let written =
                names.iter().chain([&known.path]).map(|name| self.state.lock().cache.written(name)).max();
            self.acknowledged(written.unwrap_or(0)).await;
            let view = self.session.view().await.map_err(errno)?;
            let mut found = view.stat_many(names.iter().chain([&known.path])).await.map_err(errno)?;
            let Some(own) = found.pop().flatten().filter(|own| own.ties.names() == known.ties.names()) else {
                self.state.lock().cache.doubt(&known.path);
                continue;
            };
            let (mut same, mut differ) = (Vec::new(), Vec::new());
            for other in found.into_iter().flatten().filter(|other| other.is_akin_to(&own)) {
                let is_same = !differed.contains(&other)
                    && have_same_bytes(&view, &own, &other, 0).await.map_err(errno)?;
                if is_same { same.push(other.path) } else { differ.push(other) }
            }
            if differ == differed || attempt == ATTEMPTS || !self.may_be_changing(&own, &differ).await? {
                return self.add_twins(ino, &own, &same, empties).await;
            }
            tokio::time::sleep(PAUSE).await;
            differed = differ;
        }
        Err(Errno::EBUSY)
    }

    /// Whether another mount's change may have reached one of the names, and not yet the next.
    async fn may_be_changing(&self, own: &Stat, others: &[Stat]) -> Result<bool> {
        let since = self.session.site_time().await.map_err(errno)?.saturating_sub(RECENT.as_nanos() as u64);
        let mut last = others.iter().chain([own]).filter_map(|name| name.last);
        Ok(last.any(|key| key.time > since && key.session != self.session.id()))
    }

    /// `ESTALE` if the file's name has gone to another of its inodes, where the kernel finds it at the next try.
    async fn add_twins(&self, ino: u64, own: &Stat, names: &[Path], empties: bool) -> Result<()> {
        if own.ties.lacks_names && !names.is_empty() {
            warn(format!("{:?} cannot be changed in place, since it has too many hard links", own.path));
            return Err(Errno::EMLINK);
        }
        let mut found = Vec::new();
        for name in names {
            self.state.lock().cache.doubt(name);
            found.extend(self.look(name, |_, found| found).await?.filter(|found| found.is_akin_to(own)));
        }
        if found.is_empty() {
            return Ok(());
        }
        let own = self.node_or_last(ino).await?.stat;
        let inodes = &mut self.state.lock().inodes;
        // Another call may have gathered the names first.
        ensure(inodes.get(ino)?.is_named(), Errno::ESTALE)?;
        found.extend(inodes.get(ino)?.twins.iter().cloned().chain([own]));
        // Programs that have the file open must see the change, so theirs is the inode that stays.
        let mut open: Vec<_> = found.iter().filter_map(|name| inodes.at(&name.path)).collect();
        open.retain(|&ino| inodes.get(ino).is_ok_and(|inode| inode.open.handles() > 0));
        let stays = open.first().copied().unwrap_or(ino);
        if open.iter().any(|&other| other != stays) {
            warn(format!("{:?} cannot be changed while several of its names are open", found[0].path));
            return Err(Errno::EBUSY);
        } else if empties && stays != ino {
            // `cp` has seen two inodes, and is about to read the one that this would empty.
            warn(format!("{:?} cannot be emptied while another of its names is open", found[0].path));
            return Err(Errno::EBUSY);
        }
        for name in found {
            if inodes.at(&name.path) != Some(stays) {
                inodes.add_twin(stays, name);
            }
        }
        ensure(stays == ino, Errno::ESTALE)
    }

    /// Lets go of the inode's other names that someone else has changed.
    async fn drop_changed_twins(&self, ino: u64) -> Result<()> {
        let twins = self.twins_of(ino)?;
        let check = async |path: &Path| {
            self.catch_up(path, async {}).await?;
            self.look(path, |_, _| ()).await
        };
        try_join_all(twins.iter().map(check).collect::<Vec<_>>()).await.map(drop)
    }

    /// Makes the next look at the inode show what other mounts have closed under any of its names.
    pub(in crate::volume) async fn catch_up_names(&self, ino: u64) -> Result<()> {
        self.catch_up_inode(ino).await?;
        self.check_twins(ino, false).await
    }

    /// Whether someone else has renamed one of the names of a linked file, without its last write.
    pub(in crate::volume) async fn has_left_twin(&self, ino: u64) -> Result<bool> {
        let (names, write) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            let Some((.., write)) = inode.writes.last_write() else { return Ok(false) };
            let twins = inode.twins.iter().filter_map(|twin| Some((twin.path.clone(), twin.lineage.born?)));
            (twins.chain(inode.taken.clone()).collect::<Vec<_>>(), write)
        };
        let asks: Vec<_> =
            names.iter().map(|(path, born)| self.session.was_left(path, *born, write)).collect();
        Ok(try_join_all(asks).await.map_err(errno)?.contains(&true))
    }

    pub(in crate::volume) fn twins_of(&self, ino: u64) -> Result<Vec<Path>> {
        Ok(self.state.lock().inodes.get(ino)?.twins.iter().map(|twin| twin.path.clone()).collect())
    }

    /// Whether another writer has changed one of several names, and not all. `now` does not show that if a write of the mount's followed.
    pub(in crate::volume) async fn is_touched(&self, ino: u64, now: Option<&Stat>) -> Result<bool> {
        let since = now.and_then(|now| self.state.lock().inodes.get(ino).ok()?.parts_above(now));
        let Some((now, since)) = now.zip(since) else { return Ok(false) };
        Ok(self.session.last_change_by_others(&now.path).await.map_err(errno)? > since
            && !self.follow_all_names(ino, now).await?)
    }

    /// Whether another writer has made the same change to all of the inode's names as to the one that is `now`. It then takes that in.
    async fn follow_all_names(&self, ino: u64, now: &Stat) -> Result<bool> {
        let (names, written, attempts) = self.state.lock().inodes.get(ino).map(|inode| {
            // To part them costs nothing while nobody writes, since the next change gathers them again.
            (inode.targets(), inode.writes.written(), if inode.open.writers() > 0 { ATTEMPTS } else { 0 })
        })?;
        for _ in 0..attempts {
            self.acknowledged(written).await;
            let paths = names.iter().map(|(path, _)| path);
            let asks: Vec<_> = paths.clone().map(|path| self.session.last_change_by_others(path)).collect();
            let lasts = try_join_all(asks).await.map_err(errno)?;
            let view = self.session.view().await.map_err(errno)?;
            let found = view.stat_many(paths).await.map_err(errno)?;
            let Some(mut found) = found.into_iter().collect::<Option<Vec<_>>>() else { break };
            let mut is_same =
                lasts.iter().all(|last| last.map(|it| it.session) == lasts[0].map(|it| it.session));
            for other in &found[1..] {
                let from = other.size.saturating_sub(TAIL);
                is_same = is_same
                    && (other.mode, &other.meta) == (found[0].mode, &found[0].meta)
                    && have_same_bytes(&view, &found[0], other, from).await.map_err(errno)?;
            }
            if is_same {
                // A change that `now` lacks must count as news at the next look.
                let has_all = found.iter().any(|name| name.path == now.path && name.last == now.last);
                found.iter_mut().filter(|name| name.path == now.path).for_each(|name| name.clone_from(now));
                return Ok(self.state.lock().inodes.observe_all(
                    ino,
                    found,
                    lasts.into_iter().max().flatten().filter(|_| has_all),
                ));
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(false)
    }
}
