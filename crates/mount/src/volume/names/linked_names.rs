//! The names of a hard link are files of their own at the site, and each [lists](plait_model::ties) the others.
//!
//! The mount makes them one inode, and a change is one operation on all its names. A name that has missed one, because
//! the writer did not know of it, is caught up by the next mount that changes the file, saves it or removes a name.

use fuser::Errno;
use futures::future::try_join_all;
use plait_client::{Claim, Handover, Path, Stat, are_all_names};

use super::follow::Seeker;
use crate::backlog::Seq;
use crate::errors::{Result, ensure, errno, warn};
use crate::inodes::{Inodes, is_still_linked};
use crate::volume::{Node, Volume};

/// What the remover of a name keeps until that has gone.
#[derive(Default)]
pub(super) struct Heirs {
    /// It keeps others from copying the name.
    pub links: Option<Claim>,
    handover: Option<Handover>,
}

impl Heirs {
    /// Follows the removal. If it fails, a writer that knows no other name is refused.
    pub async fn finish(self, volume: &Volume) {
        if let Some(handover) = self.handover {
            _ = handover.store(&volume.session).await;
        }
        if let Some(links) = self.links {
            _ = links.release_acknowledged().await;
        }
    }
}

impl Volume {
    /// Comes before a change, which goes to all names that the inode has. Gives it those that are one file with it.
    pub(in crate::volume) async fn check_linked_names(
        &self,
        ino: u64,
        empties: bool,
        links: Option<&Claim>,
    ) -> Result<()> {
        let gathering = self.gather_linked_names(ino, empties, Seeker::Claimant(links), |names| {
            let inodes = &mut self.state.lock().inodes;
            let unlinked = &mut inodes.get(ino)?.unlinked;
            if names.iter().all(|name| name.ties.unlisted == 0) {
                *unlinked = 0;
            }
            if are_all_names(names, *unlinked) {
                return Ok(());
            }
            warn(format!(
                "{:?} has too many hard links to be changed; replace it with a copy",
                names[0].path
            ));
            Err(Errno::EMLINK)
        });
        gathering.await.map(drop)
    }

    /// Follows writes, which have missed the names that others have given the file since it was opened.
    pub(in crate::volume) async fn confirm_names(&self, ino: u64) -> Result<()> {
        self.gather_for_open_file(ino, Seeker::Writer).await.map(drop)
    }

    async fn gather_for_open_file(&self, ino: u64, seeker: Seeker<'_>) -> Result<Vec<Stat>> {
        let gathering = self.gather_linked_names(ino, false, seeker, |names| {
            names.retain(|name| self.open_at(&name.path).is_none_or(|open| open == ino));
            Ok(())
        });
        gathering.await.or_else(|errno| ensure(errno == Errno::ESTALE, errno).map(|()| Vec::new()))
    }

    /// Catches up all of the file's names and gives them. The inode gets those that `choose` leaves.
    async fn gather_linked_names(
        &self,
        ino: u64,
        empties: bool,
        seeker: Seeker<'_>,
        choose: impl Fn(&mut Vec<Stat>) -> Result<()>,
    ) -> Result<Vec<Stat>> {
        let mut _pause = None;
        loop {
            // Each write meanwhile would miss the new name, and have to be sent again.
            let node = self.node_or_last(ino).await?;
            _pause = _pause.or(self.state.lock().inodes.get(ino)?.pause_for_new_names());
            // A write can still merge into one that has not been sent.
            let written = self.writes.progress().sent;
            let all = self.level_linked_names(node, seeker).await?;
            let mut names = all.clone();
            choose(&mut names)?;
            if !self.add_linked_names(ino, names, empties, written).await? {
                return Ok(all);
            }
        }
    }

    /// Comes before the removal of a name that is claimed and looked at. It may be the only one that has all of the file's
    /// writes, or that a writer knows.
    pub(super) async fn hand_to_linked_names(&self, path: &Path) -> Result<Heirs> {
        let (ino, own) = {
            let inodes = &self.state.lock().inodes;
            let own = inodes.stat_at(path).filter(|own| !own.ties.names().is_empty());
            let Some(found) = inodes.at(path).zip(own.cloned()) else { return Ok(Heirs::default()) };
            found
        };
        let paths: Vec<_> = [path].into_iter().chain(own.ties.names()).cloned().collect();
        self.await_writes_to(&paths).await;
        let found = self.session.latest().stat_many(&paths).await.map_err(errno)?;
        let names: Vec<_> = found.into_iter().flatten().filter(|name| name.is_link_of(&own)).collect();
        let is_relisted = names.first().is_none_or(|now| now.ties.names() != own.ties.names());
        let lives_on = names.len() > 1 || is_relisted;
        self.state.lock().inodes.get(ino)?.lives_on = lives_on;
        if !lives_on {
            return Ok(Heirs::default());
        }
        self.raise_link_count(ino, path).await;
        let links = self.session.claim_links(&own).await.map_err(errno)?;
        let leaving = self.session.leaving(&own).await.map_err(errno)?;
        let seeker = Seeker::Claimant(links.as_ref());
        let handed = match self.open_at(path) {
            Some(_) => self.gather_for_open_file(ino, seeker).await,
            None => self.level_linked_names(self.node_or_last(ino).await?, seeker).await,
        };
        let handover = match handed {
            Ok(names) => leaving.and_then(|leaving| leaving.to(&names)),
            // A full site must let files go.
            Err(Errno::ENOSPC | Errno::EDQUOT) => None,
            Err(errno) => return Err(errno),
        };
        Ok(Heirs { links, handover })
    }

    /// Finds all the names of a linked file, and catches up those that lack writes. Nothing for any other file.
    async fn level_linked_names(&self, node: Node, seeker: Seeker<'_>) -> Result<Vec<Stat>> {
        let ino = node.ino;
        let is_alone = match seeker {
            Seeker::Writer => self.state.lock().inodes.get(ino)?.writes.file.is_only_at(&node.stat),
            Seeker::Claimant(_) => node.stat.ties.names().is_empty(),
        };
        if node.links == 0 || (node.links == 1 && is_alone) {
            return Ok(Vec::new());
        }
        let known = [vec![node.stat.path], self.linked_names_of(ino)?].concat();
        try_join_all(known.iter().map(|name| self.catch_up(name, async {})).collect::<Vec<_>>()).await?;
        self.await_writes_to(&[&known, node.stat.ties.names()].concat()).await;
        let found = self.find_names(ino, seeker).await?;
        if !found.names.iter().any(|name| known.contains(&name.path)) {
            // It has just lost them, and a writer goes on as after any rename.
            self.look_at_all_names(ino).await?;
            return Ok(Vec::new());
        }
        Ok(found.names)
    }

    async fn await_writes_to(&self, names: &[Path]) {
        let written = names.iter().map(|name| self.state.lock().cache.written(name)).max();
        self.acknowledged(written.unwrap_or(0)).await;
    }

    /// Brings all of the inode's names up to date by one view, and gives what is at each.
    pub(in crate::volume) async fn look_at_all_names(&self, ino: u64) -> Result<Vec<(Path, Option<Stat>)>> {
        // The mount makes no name this long, so the turn is the inode's own.
        let all_names = Path::file(format!("{ino:0>256}")).expect("it is a path");
        let _turn = self.turns.take(&all_names).await;
        let paths: Vec<_> =
            self.state.lock().inodes.get(ino)?.names().map(|name| name.path.clone()).collect();
        self.await_writes_to(&paths).await;
        let mut found = self.session.latest().stat_many(&paths).await.map_err(errno)?;
        // The inode shows one name for all, so that must not lack what another has.
        let names = Vec::from_iter(found.iter().flatten().cloned());
        let may_differ = self.state.lock().inodes.get(ino)?.may_have_forked(&names);
        if may_differ && let Ok(changed @ [_, ..]) = self.session.unite_links(&names).await.as_deref() {
            changed.iter().for_each(|name| self.state.lock().cache.doubt(name));
            found = self.session.latest().stat_many(&paths).await.map_err(errno)?;
        }
        let found: Vec<_> = paths.into_iter().zip(found).collect();
        self.state.lock().inodes.observe_all(ino, &found);
        Ok(found)
    }

    /// `ESTALE` if the file's name has gone to another of its inodes, where the kernel finds it at the next try.
    /// True if a new name may lack writes, because more have followed those up to `written`.
    async fn add_linked_names(
        &self,
        ino: u64,
        names: Vec<Stat>,
        empties: bool,
        written: Seq,
    ) -> Result<bool> {
        let Some(Stat { path, .. }) = names.first() else { return Ok(false) };
        let mut is_uneven = false;
        let (stays, is_current) = {
            let inodes = &mut self.state.lock().inodes;
            // Another call may have gathered the names first.
            ensure(inodes.get(ino)?.is_named(), Errno::ESTALE)?;
            // Programs that have the file open must see the change, so theirs is the inode that stays.
            let is_known =
                |name: &&Stat| inodes.stat_at(&name.path).is_some_and(|known| is_still_linked(known, name));
            let mut open: Vec<_> =
                names.iter().filter(is_known).filter_map(|name| inodes.at(&name.path)).collect();
            open.retain(|&ino| inodes.get(ino).is_ok_and(|inode| inode.open.is_used_by_a_program()));
            let stays = open.first().copied().unwrap_or(ino);
            if open.iter().any(|&other| other != stays) {
                warn(format!("{path:?} cannot be changed while several of its names are open"));
                return Err(Errno::EBUSY);
            } else if empties && stays != ino {
                // `cp` has seen two inodes, and is about to read the one that this would empty.
                warn(format!("{path:?} cannot be emptied while another of its names is open"));
                return Err(Errno::EBUSY);
            }
            for name in &names {
                // It may have been removed and linked again.
                let is_known = inodes.stat_at(&name.path).is_some_and(|known| is_still_linked(known, name));
                if inodes.at(&name.path) != Some(stays) || !is_known {
                    inodes.add_linked_name(stays, name.clone());
                    is_uneven |= stays == ino && inodes.get(ino)?.writes.written() > written;
                }
            }
            let is_current = inodes.get(stays)?.links() as usize == names.len()
                && names.iter().all(|name| inodes.stat_at(&name.path) == Some(name));
            (stays, is_current)
        };
        if !is_current {
            self.look_at_all_names(stays).await?;
        }
        ensure(stays == ino, Errno::ESTALE).map(|()| is_uneven)
    }

    /// Gives a name that is looked up to the inode of one that it lists. Programs such as `cp` must see that they are one file.
    pub(super) async fn join_known_linked_name(&self, path: &Path) -> Result<bool> {
        let is_free = |inodes: &mut Inodes| {
            let own = inodes.at(path).and_then(|ino| inodes.get(ino).ok());
            own.is_none_or(|inode| inode.open.handles() == 0 && inode.linked_names.is_empty())
        };
        let likely = |inodes: &mut Inodes, found: Option<Stat>| {
            let Some(own) = found.filter(|own| !own.ties.names().is_empty() && is_free(inodes)) else {
                return Vec::new();
            };
            let known = own.ties.names().iter().filter_map(|name| inodes.stat_at(name));
            known
                .filter(|it| it.is_akin_to(&own) && it.ties.branch == own.ties.branch)
                .map(|it| it.path.clone())
                .collect()
        };
        for other in self.look(path, likely).await? {
            let both = [path.clone(), other];
            self.await_writes_to(&both).await;
            let acknowledged = self.writes.progress().acknowledged;
            let found = self.session.latest().stat_many(&both).await.map_err(errno)?;
            let inodes = &mut self.state.lock().inodes;
            if let [Some(own), Some(linked_name)] = &found[..]
                && own.is_link_of(linked_name)
                && own.history() == linked_name.history()
                && inodes.stat_at(&linked_name.path).is_some_and(|known| is_still_linked(known, linked_name))
                && let Some(ino) = inodes.at(&linked_name.path).filter(|_| is_free(inodes))
            {
                inodes.add_linked_name(ino, own.clone());
                inodes.get(ino)?.writes.note_shared(acknowledged);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes the next look at the inode show what other mounts have closed under any of its names.
    pub(in crate::volume) async fn catch_up_names(&self, ino: u64) -> Result<()> {
        self.catch_up_inode(ino).await?;
        self.check_linked_names(ino, false, None).await
    }

    pub(in crate::volume) fn linked_names_of(&self, ino: u64) -> Result<Vec<Path>> {
        Ok(self
            .state
            .lock()
            .inodes
            .get(ino)?
            .linked_names
            .iter()
            .map(|linked_name| linked_name.path.clone())
            .collect())
    }
}
