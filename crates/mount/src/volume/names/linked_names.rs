//! The names of a hard link are files of their own at the site, and each [lists](plait_model::ties) the others.
//!
//! The mount makes them one inode, and a change is one operation on all its names. A name that has missed one, because
//! the writer did not know of it, is caught up by the next mount that changes the file, saves it or removes a name.
//! That takes the [claim of its links](plait_client::Session::claim_links), which a caller that has it passes as `links`.

use fuser::Errno;
use futures::future::try_join_all;
use plait_client::{Claim, Error, Path, Stat, are_all_names, are_level};

use crate::backlog::Seq;
use crate::errors::{Result, ensure, errno, warn};
use crate::inodes::{Inodes, is_still_linked};
use crate::volume::Volume;

/// How often the names are looked at, while others' writes pass some by. The last of those writers catches them up.
const ATTEMPTS: usize = 4;

/// Whether a caller has the claim of the file's links.
#[derive(Clone, Copy)]
enum Links<'a> {
    Unclaimed,
    Claimed,
    /// It keeps that until it has removed this name.
    Leaving(&'a Path),
}

impl Volume {
    /// Comes before a change, which goes to all names that the inode has. Gives it those that are one file with it.
    pub(in crate::volume) async fn check_linked_names(
        &self,
        ino: u64,
        empties: bool,
        links: Option<&Claim>,
    ) -> Result<()> {
        let links = links.map_or(Links::Unclaimed, |_| Links::Claimed);
        self.gather_linked_names(ino, empties, links, |names| {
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
        })
        .await
    }

    /// Follows writes, which have missed the names that others have given the file since it was opened.
    pub(in crate::volume) async fn reach_new_linked_names(&self, ino: u64) -> Result<()> {
        self.gather_for_open_file(ino, Links::Unclaimed).await
    }

    async fn gather_for_open_file(&self, ino: u64, links: Links<'_>) -> Result<()> {
        let gathering = self.gather_linked_names(ino, false, links, |names| {
            names.retain(|name| self.open_at(&name.path).is_none_or(|open| open == ino));
            Ok(())
        });
        gathering.await.or_else(|errno| ensure(errno == Errno::ESTALE, errno))
    }

    /// Comes before a write. A rename has made one name the youngest, and `level` counts on its writers to know the others.
    pub(in crate::volume) async fn learn_names_after_rename(&self, ino: u64) -> Result<()> {
        if self.state.lock().inodes.get(ino)?.may_lack_older_names {
            self.reach_new_linked_names(ino).await?;
            self.state.lock().inodes.get(ino)?.may_lack_older_names = false;
        }
        Ok(())
    }

    /// Catches up all of the file's names, and gives the inode those that `choose` leaves.
    async fn gather_linked_names(
        &self,
        ino: u64,
        empties: bool,
        links: Links<'_>,
        choose: impl Fn(&mut Vec<Stat>) -> Result<()>,
    ) -> Result<()> {
        loop {
            // A write can still merge into one that has not been sent.
            let written = self.writes.progress().sent;
            let mut names = self.level_linked_names(ino, links).await?;
            choose(&mut names)?;
            if !self.add_linked_names(ino, names, empties, written).await? {
                return Ok(());
            }
        }
    }

    /// Comes before the removal of a name that is claimed and looked at. It may be the only one that has all of the file's
    /// writes, or that its inode knows. Gives the claim of its links, which keeps others from copying it until it has gone.
    pub(super) async fn hand_to_linked_names(&self, path: &Path) -> Result<Option<Claim>> {
        let (ino, own) = {
            let inodes = &self.state.lock().inodes;
            let own = inodes.stat_at(path).filter(|own| !own.ties.names().is_empty());
            let Some(found) = inodes.at(path).zip(own.cloned()) else { return Ok(None) };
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
            return Ok(None);
        }
        self.raise_link_count(ino, path).await;
        let mut is_first = true;
        loop {
            let links = self.session.claim_links(&own).await.map_err(errno)?;
            let is_news = !is_first || is_relisted || links.as_ref().is_some_and(Claim::is_news);
            let handed = if self.open_at(path).is_some() {
                self.gather_for_open_file(ino, Links::Leaving(path)).await
            } else if is_news || !are_level(&names) {
                self.level_linked_names(ino, Links::Leaving(path)).await.map(drop)
            } else {
                Ok(())
            };
            // A full site must let files go.
            let Some(failure) = handed.err().filter(|it| ![Errno::ENOSPC, Errno::EDQUOT].contains(it)) else {
                return Ok(links);
            };
            let Some(links) = links.filter(|_| is_first) else { return Err(failure) };
            // Someone else may have caught the names up while the claim was lost, so it looks again.
            ensure(links.release_unbroken().await == Err(Error::LockLost), failure)?;
            is_first = false;
        }
    }

    /// Finds all the names of a linked file, and catches up those that lack writes. Nothing for any other file.
    async fn level_linked_names(&self, ino: u64, links: Links<'_>) -> Result<Vec<Stat>> {
        let (mut names, mut asked) = (Vec::<Stat>::new(), Vec::new());
        let (mut attempts, mut tried) = (0, None);
        loop {
            let node = self.node_or_last(ino).await?;
            if node.links == 0 || (node.links == 1 && node.stat.ties.names().is_empty()) {
                return Ok(Vec::new());
            }
            // Those from a name that has gone since do not count.
            let is_same_name = tried.replace(node.stat.path.clone()).is_some_and(|it| it == node.stat.path);
            attempts = if is_same_name { attempts + 1 } else { 0 };
            if attempts == ATTEMPTS {
                break;
            }
            asked.extend(self.linked_names_of(ino)?);
            if self.try_to_level(&node.stat, &mut asked, &mut names, links).await? {
                break;
            }
        }
        Ok(names)
    }

    /// Likewise for an inode that has just lost all its names. Its last writes may have reached only some of them.
    pub(in crate::volume) async fn level_parted_names(&self, ino: u64) -> Result<()> {
        let parted = self.state.lock().inodes.get(ino)?.parted.clone();
        let (mut names, mut asked) = (Vec::new(), parted.iter().map(|name| name.path.clone()).collect());
        'names: for own in &parted {
            for _ in 0..ATTEMPTS {
                if self.try_to_level(own, &mut asked, &mut names, Links::Unclaimed).await? {
                    break 'names;
                } else if names.is_empty() {
                    break;
                }
            }
        }
        if !parted.is_empty() {
            self.state.lock().inodes.get(ino)?.parted.clear();
        }
        Ok(())
    }

    /// Makes `names` those of the file `own`, or none if that has left its path. True if they needed no catching up, and
    /// all were among those `asked` about, to which it adds.
    async fn try_to_level(
        &self,
        own: &Stat,
        asked: &mut Vec<Path>,
        names: &mut Vec<Stat>,
        links: Links<'_>,
    ) -> Result<bool> {
        asked.extend(own.ties.names().iter().chain([&own.path]).cloned());
        asked.extend(names.iter().map(|name| name.path.clone()));
        asked.sort_unstable();
        asked.dedup();
        try_join_all(asked.iter().map(|name| self.catch_up(name, async {})).collect::<Vec<_>>()).await?;
        self.await_writes_to(asked).await;
        let view = self.session.view().await.map_err(errno)?;
        *names = view.hard_links(&own.path, asked).await.map_err(errno)?;
        if !names.first().is_some_and(|now| is_still_linked(own, now)) {
            self.state.lock().cache.doubt(&own.path);
            names.clear();
        } else if names.iter().all(|name| asked.binary_search(&name.path).is_ok()) {
            if are_level(names) {
                return Ok(true);
            }
            let claim = match links {
                Links::Claimed | Links::Leaving(_) => None,
                Links::Unclaimed => self.session.claim_links(&names[0]).await.map_err(errno)?,
            };
            let levelling = async {
                let view = self.session.view().await?;
                let now = view.hard_links(&own.path, asked).await?;
                if !now.first().is_some_and(|now| is_still_linked(own, now)) {
                    self.state.lock().cache.doubt(&own.path);
                    names.clear();
                    return Ok(Vec::new());
                }
                *names = now;
                match links {
                    Links::Leaving(path) => self.session.level_for_removal(&view, names, path).await,
                    _ => self.session.level(&view, names).await,
                }
            };
            let changed = Claim::during(claim, levelling).await.map_err(errno)?;
            changed.iter().for_each(|name| self.state.lock().cache.doubt(name));
            try_join_all(changed.iter().map(|name| self.announce(name)).collect::<Vec<_>>()).await?;
        }
        Ok(false)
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
        let found = self.session.latest().stat_many(&paths).await.map_err(errno)?;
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
                    is_uneven = stays == ino && inodes.get(ino)?.writes.written() > written;
                }
            }
            inodes.get(stays)?.is_uneven = is_uneven;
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
            let found = self.session.latest().stat_many(&both).await.map_err(errno)?;
            let inodes = &mut self.state.lock().inodes;
            if let [Some(own), Some(linked_name)] = &found[..]
                && own.is_link_of(linked_name)
                && own.history() == linked_name.history()
                && inodes.stat_at(&linked_name.path).is_some_and(|known| is_still_linked(known, linked_name))
                && let Some(ino) = inodes.at(&linked_name.path).filter(|_| is_free(inodes))
            {
                inodes.add_linked_name(ino, own.clone());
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

    /// Whether someone else has renamed one of the names of a linked file, without its last write.
    pub(in crate::volume) async fn has_left_linked_name(&self, ino: u64) -> Result<bool> {
        let (names, write) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            let Some((.., write)) = inode.writes.last_write() else { return Ok(false) };
            let linked_names = inode
                .linked_names
                .iter()
                .filter_map(|linked_name| Some((linked_name.path.clone(), linked_name.lineage.born?)));
            (linked_names.chain(inode.taken.clone()).collect::<Vec<_>>(), write)
        };
        let asks: Vec<_> =
            names.iter().map(|(path, born)| self.session.was_left(path, *born, write)).collect();
        Ok(try_join_all(asks).await.map_err(errno)?.contains(&true))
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
