//! Renaming.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{AccessFlags, Errno, RenameFlags};
use plait_client::Claim;

use crate::errors::{Result, ensure, errno};
use crate::volume::writes::Intent;
use crate::volume::{NAME, Volume};

impl Volume {
    pub async fn rename(
        self: Arc<Self>,
        from: (u64, &OsStr),
        to: (u64, &OsStr),
        flags: RenameFlags,
    ) -> Result<()> {
        ensure(RenameFlags::RENAME_NOREPLACE.contains(flags), Errno::EINVAL)?;
        ensure(to.1.len() <= NAME, Errno::ENAMETOOLONG)?;
        let is_exclusive = flags.contains(RenameFlags::RENAME_NOREPLACE);
        match is_exclusive {
            true => {
                futures::try_join!(self.outwait_early(from.0, from.1), self.outwait_creators(to.0, to.1))?
            }
            false => futures::try_join!(self.outwait_early(from.0, from.1), self.outwait_early(to.0, to.1))?,
        };
        let alone = self.names.paths.clone().write_owned().await;
        let ends = async move |volume: &Self| {
            let (dir, from) = volume.child(from.0, from.1, AccessFlags::W_OK).await?;
            Ok::<_, Errno>((dir, from, volume.child(to.0, to.1, AccessFlags::W_OK).await?.1))
        };
        let (_, from, to) = ends(&self).await?;
        futures::try_join!(self.catch_up(&from, async {}), self.catch_up(&to, async {}))?;
        let is_dir = self.stat(&from).await?.ok_or(Errno::ENOENT)?.is_dir();
        // Of two that move one name, the second must find it gone, and whoever makes the target next must find
        // it taken. All take their claims in one order.
        let (mut claims, mut is_taken) = (Vec::new(), false);
        for name in BTreeSet::from([&from, &to]) {
            if !is_exclusive || *name != to {
                claims.push(self.reserve(name).await?.0);
                continue;
            }
            match self.claim(name).await {
                // A source that has gone is the better reason.
                Err(Errno::EEXIST) => is_taken = true,
                claim => claims.push(claim?),
            }
        }
        // Only what the view has is moved. From here on, a writer's `close` waits for the claim.
        self.catch_up_unless_told().await?;
        if is_dir {
            self.catch_up_everywhere().await?;
            self.check_dirs_below(&from).await?;
        } else {
            self.catch_up(&from, async {}).await?;
        }
        ensure(self.stat(&from).await?.ok_or(Errno::ENOENT)?.is_dir() == is_dir, Errno::ESTALE)?;
        ensure(!is_taken, Errno::EEXIST)?;
        // Either directory may have turned out to be gone.
        let (dir, ..) = ends(&self).await?;
        // The kernel has checked this too, but against what it found earlier.
        if let Some(old) = self.stat(&to).await? {
            ensure(!is_exclusive, Errno::EEXIST)?;
            ensure(old.is_dir() == is_dir, if is_dir { Errno::ENOTDIR } else { Errno::EISDIR })?;
        }
        self.preserve(&to).await?;
        self.state.lock().writes.check_open()?;
        self.make_explicit(&mut self.state.lock(), &dir)?;
        let last = self.drain().await;
        self.admit(Intent::Change).await?;
        // Once begun it runs to its end, even if the caller gives up: the inodes must follow their files.
        let renaming = tokio::spawn(async move {
            let mut left_behind = self.state.lock().inodes.files_from(&from);
            let renamed = self.session.rename_each(&from, &to, |moved| {
                left_behind.remove(&moved.path);
                // An open file that someone else has replaced must not follow the replacement.
                let inodes = &mut self.state.lock().inodes;
                if let Some(ino) =
                    inodes.at(&moved.path).filter(|&ino| inodes.get(ino).is_ok_and(|it| !it.stat.is_dir()))
                {
                    inodes.observe(ino, &moved.path, Some(moved));
                }
            });
            let mut renamed = renamed.await;
            // A writer below who has waited for the claim looks there next.
            let left = if is_dir && renamed.is_ok() { self.announce_dir(&from).await } else { Ok(()) };
            renamed =
                futures::future::try_join_all(claims.into_iter().map(Claim::release)).await.and(renamed);
            {
                let (_alone, mut state) = (alone, self.state.lock());
                state.cache.moved(&from, &to);
                if is_dir || renamed.is_err() {
                    state.cache.clear(last);
                }
                if let Some(key) = renamed.map_err(errno)? {
                    // Someone else has just taken these away, so the rename has none of their writes.
                    for (path, ino) in left_behind {
                        state.inodes.observe(ino, &path, None);
                    }
                    state.inodes.rename(&from, &to, key);
                }
            }
            self.free_lost_names().await;
            let announced = if is_dir { self.announce_dir(&to).await } else { Ok(()) };
            let listed = futures::try_join!(self.announce_entry(&from), self.announce_entry(&to));
            listed.and(announced).and(left)
        });
        renaming.await.unwrap_or(Err(Errno::EIO))
    }
}
