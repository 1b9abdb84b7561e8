//! Renaming. The client's [`Rename`] orders it at the site, and the mount makes its inodes follow.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Duration;

use fuser::{AccessFlags, Errno, RenameFlags};

use plait_client::{Error, Path, Rename, RenameRules, Renamed, Stat};
use plait_model::OrderKey;
use tokio::sync::oneshot;

use super::linked_names::Heirs;
use super::pins::Pin;
use crate::aliases;
use crate::cache::split;
use crate::errors::{Result, ensure, errno};
use crate::volume::writes::Intent;
use crate::volume::{NAME, State, Volume};

/// How long a directory's rename first holds up the calls below it, while it waits for its claim.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

/// The source and the target, each with the inode of its directory.
struct Ends {
    from: (u64, Path),
    to: (u64, Path),
    is_dir: bool,
    /// It moves a file that is being written, so all that it moves arrives as unfinished.
    is_unfinished: bool,
}

fn rename_errno(error: Error) -> Errno {
    match error {
        // The kernel has checked the kinds too, but against what it found earlier.
        Error::Stale(_) => Errno::ESTALE,
        Error::NotDirectory(_) => Errno::ENOTDIR,
        error => errno(error),
    }
}

impl Volume {
    pub async fn rename(
        self: Arc<Self>,
        from: (u64, &OsStr),
        to: (u64, &OsStr),
        flags: RenameFlags,
    ) -> Result<()> {
        ensure(RenameFlags::RENAME_NOREPLACE.contains(flags), Errno::EINVAL)?;
        ensure(to.1.len() <= NAME, Errno::ENAMETOOLONG)?;
        // It is not queued with the writes before it, and must not follow one that is refused.
        let claiming = self.claim_rename(from, to, flags.contains(RenameFlags::RENAME_NOREPLACE));
        let (pin, ends, mut rename) = futures::join!(self.drain(), claiming).1?;
        let (from, to, is_dir) = (ends.from.1.clone(), ends.to.1.clone(), ends.is_dir);
        if let Some(claim) = rename.held().filter(|_| !is_dir && split(&from).0 == split(&to).0) {
            self.names.bursts.note(&to, claim);
        }
        let dir = self.check_ends(&ends, rename.is_news()).await?;
        if self.are_one_file(&from, &to).await? {
            return Ok(());
        }
        let heirs = self.prepare_rename(&ends, &dir).await?;

        // Once sent it runs to its end, even if the caller gives up: the inodes must follow their files.
        let (caller, _waiting) = oneshot::channel();
        let renaming = tokio::spawn(async move {
            let mut left_behind = self.state.lock().inodes.files_from(&from);
            let mut arrived = Vec::new();
            let renamed =
                self.commit_rename(&ends, &mut rename, heirs, (&mut left_behind, &mut arrived), caller).await;
            {
                let (_pin, state) = (pin, &mut *self.state.lock());
                if renamed.is_ok() {
                    state.cache.moved(&from, &to);
                }
                if is_dir || renamed.is_err() {
                    state.cache.clear(self.writes.progress().acknowledged);
                }
                if let Some(key) = renamed? {
                    // Someone else has just taken these away, so the rename has none of their writes.
                    for (path, ino) in left_behind {
                        state.inodes.observe(ino, &path, None);
                    }
                    state.inodes.rename(&from, &to, key);
                    self.tell_closed(&mut state.inodes, arrived);
                }
            }
            let is_within = split(&from).0 == split(&to).0;
            let other = async { if is_within { Ok(()) } else { self.announce_to_listings(&to).await } };
            let telling = futures::future::try_join(self.announce_to_listings(&from), other);
            let (finished, told, ()) = futures::join!(rename.finish(), telling, self.free_lost_names());
            finished.map_err(errno).and(told.map(drop))
        });
        renaming.await.unwrap_or(Err(Errno::EIO))
    }

    async fn claim_rename(
        &self,
        from: (u64, &OsStr),
        to: (u64, &OsStr),
        is_exclusive: bool,
    ) -> Result<(Pin, Ends, Rename)> {
        let mut patience = FIRST_PATIENCE;
        loop {
            let pin = self.pin_alone(&[from, to], None).await;
            let from = (from.0, self.child(from.0, from.1, AccessFlags::W_OK).await?.1);
            let to = (to.0, self.child(to.0, to.1, AccessFlags::W_OK).await?.1);
            let source = self.look(&from.1, |_, found| found).await?.ok_or(Errno::ENOENT)?;
            let is_dir = aliases::refuse(&source).map(|()| source.is_dir())?;
            [&from.1, &to.1].into_iter().for_each(|path| self.drop_claims_ahead(path));
            let reads_ahead =
                self.names.is_close_to_open() && self.is_at_rest(&from.1) && self.is_at_rest(&to.1);
            let rules = RenameRules { is_dir, is_exclusive, is_patient: true, reads_ahead };
            let is_unfinished = self.has_unfinished(&from.1);
            let session = self.session_for(is_unfinished);
            tokio::select! {
                rename = Rename::claim(&session, from.1.clone(), to.1.clone(), rules) => {
                    return Ok((pin, Ends { from, to, is_dir, is_unfinished }, rename.map_err(errno)?));
                }
                () = tokio::time::sleep(patience), if is_dir => {}
            }
            // It may be waiting for an absent node, which the calls below it need not do.
            drop(pin);
            self.session.await_site().await.map_err(errno)?;
            patience *= 2;
        }
    }

    /// Whether the mount has no write under way at the pinned path, and no file there that is open or linked.
    fn is_at_rest(&self, path: &Path) -> bool {
        let acknowledged = self.writes.progress().acknowledged;
        let State { cache, inodes, .. } = &mut *self.state.lock();
        let inode = inodes.at(path).and_then(|ino| inodes.get(ino).ok());
        cache.written(path) <= acknowledged
            && inode.is_none_or(|it| {
                !it.stat.is_dir()
                    && it.open.handles() == 0
                    && it.linked_names.is_empty()
                    && it.stat.ties.names().is_empty()
            })
    }

    /// A rename between two names of one file does nothing. The kernel sees to that, unless it took them for two files.
    async fn are_one_file(&self, from: &Path, to: &Path) -> Result<bool> {
        let is_linked = |name: &Stat| !name.ties.names().is_empty();
        let is_likely = {
            let State { cache, inodes, .. } = &*self.state.lock();
            [from, to]
                .into_iter()
                .flat_map(|it| [cache.known(it).flatten(), inodes.stat_at(it)])
                .flatten()
                .any(is_linked)
        };
        if !is_likely {
            return Ok(false);
        }
        let found = self.session.latest().stat_many([from, to]).await.map_err(errno)?;
        Ok(matches!(&found[..], [Some(source), Some(target)] if source.is_link_of(target)))
    }

    /// Follows a rename's claim. Gives the directory that [`Self::prepare_rename`] needs.
    async fn check_ends(&self, ends: &Ends, is_news: bool) -> Result<Stat> {
        let Ends { from: (source, from), to: (target, to), is_dir, .. } = ends;
        match is_dir {
            true => self.state.lock().cache.clear(self.writes.progress().acknowledged),
            false => self.catch_up_unless_told().await?,
        }
        let (dir, ..) = futures::try_join!(
            self.check_parent(*source, from, is_news),
            self.check_parent(*target, to, is_news),
            self.check_in_use(from)
        )?;
        self.state.lock().cache.doubt(to);
        if is_news && self.state.lock().inodes.stat_at(to).is_none_or(|old| !old.is_dir()) {
            // Another mount may have linked it.
            self.look(to, |_, _| ()).await?;
        }
        Ok(dir)
    }

    /// Comes before a rename's commit, and counts on the target to go.
    async fn prepare_rename(&self, ends: &Ends, dir: &Stat) -> Result<Heirs> {
        let Ends { from: (_, from), to: (_, to), is_dir, .. } = ends;
        // A linked source's links are claimed next, and their holder may wait for no others.
        let is_plain = self.state.lock().inodes.stat_at(from).is_some_and(|it| it.ties.names().is_empty());
        let mut heirs = self.preserve(to).await?;
        heirs.links.take_if(|_| !is_plain);
        self.state.lock().writes.check_open()?;
        self.make_explicit(&mut self.state.lock(), dir)?;
        if *is_dir && self.stat(from).await?.is_none() {
            // It has emptied, so the site has nothing to move yet.
            let emptied = self.look(from, |_, found| found).await?.ok_or(Errno::ENOENT)?;
            self.make_explicit(&mut self.state.lock(), &emptied)?;
        }
        if (dir.last.is_none() && !dir.path.is_root())
            || *is_dir
            || !self.is_at_rest(from)
            || !self.is_at_rest(to)
        {
            self.drain().await;
        }
        self.admit(Intent::Change).await.map(|()| heirs)
    }

    /// Takes the files that it moves out of `left_behind`, and adds those that arrive as unfinished to `arrived`.
    /// After an interruption it goes on while `caller` waits.
    async fn commit_rename(
        &self,
        ends: &Ends,
        rename: &mut Rename,
        mut heirs: Heirs,
        (left_behind, arrived): (&mut BTreeMap<Path, u64>, &mut Vec<Path>),
        mut caller: oneshot::Sender<()>,
    ) -> Result<Option<OrderKey>> {
        let mut each = |moved: &Stat| {
            left_behind.remove(&moved.path);
            if ends.is_unfinished && !moved.is_dir() {
                let (from, to) = (&ends.from.1, &ends.to.1);
                arrived.extend(moved.path.below(from).map_or(Some(to.clone()), |rest| to.join(rest).ok()));
            }
            // An open file that someone else has replaced must not follow the replacement.
            let inodes = &mut self.state.lock().inodes;
            if let Some(ino) =
                inodes.at(&moved.path).filter(|&ino| inodes.get(ino).is_ok_and(|it| !it.stat.is_dir()))
            {
                inodes.observe(ino, &moved.path, Some(moved));
            }
            Ok(())
        };
        loop {
            if let Renamed::Done(key) = rename.commit(&mut each).await.map_err(rename_errno)? {
                heirs.finish(self).await;
                return Ok(key);
            }
            heirs = Heirs::default();
            let recovering = async {
                let renamed = rename.recover().await.map_err(errno)?;
                if let Renamed::Interrupted = renamed {
                    let dir = self.check_ends(ends, true).await.map_err(|_| Errno::EIO)?;
                    heirs = self.prepare_rename(ends, &dir).await.map_err(|_| Errno::EIO)?;
                }
                Ok::<_, Errno>(renamed)
            };
            tokio::select! {
                renamed = recovering => if let Renamed::Done(key) = renamed? { return Ok(key) },
                () = caller.closed() => return Err(Errno::EIO),
            }
        }
    }
}
