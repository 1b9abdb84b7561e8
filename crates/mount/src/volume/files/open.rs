//! Creating and opening files.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{AccessFlags, Errno};
use parking_lot::Mutex;
use plait_client::{Attrs, Hold, Kind, Path};
use rustix::fs::OFlags;

use crate::aliases;
use crate::backlog::{Edit, Witness};
use crate::errors::{Result, ensure};
use crate::inodes::{Inode, Link};
use crate::predict::UNSTAMPED;
use crate::volume::names::ChangeClaim;
use crate::volume::writes::Intent;
use crate::volume::{Node, OpenFile, Volume};
use crate::writes::Rests;

fn access_of(flags: OFlags) -> AccessFlags {
    /// The kernel sets this when it opens a program to run it.
    const EXEC: OFlags = OFlags::from_bits_retain(0x20);
    match flags & OFlags::RWMODE {
        _ if flags.contains(EXEC) => AccessFlags::X_OK,
        OFlags::RDONLY => AccessFlags::R_OK,
        OFlags::WRONLY => AccessFlags::W_OK,
        _ => AccessFlags::R_OK | AccessFlags::W_OK,
    }
}

fn as_writer(flags: OFlags) -> OFlags {
    OFlags::RDWR | flags & (OFlags::TRUNC | OFlags::APPEND)
}

impl Volume {
    fn hold(self: &Arc<Self>, ino: u64, inode: &mut Inode, flags: OFlags) -> OpenFile {
        let writes = access_of(flags).contains(AccessFlags::W_OK);
        if inode.open.writers() == 0 && inode.writes.written() <= self.writes.progress().acknowledged {
            inode.writes.start_afresh();
        }
        if writes {
            self.files.open_writers.lock().insert(ino);
        }
        inode.open.add_handle(writes);
        let (truncates, takeovers) = (flags.contains(OFlags::TRUNC), inode.open.takeovers());
        OpenFile {
            volume: self.clone(),
            ino,
            writes,
            keeper: None,

            truncates,
            emptier: truncates.then(|| inode.open.sizes.empty()).into(),
            appends: flags.contains(OFlags::APPEND),
            takeovers,
            since: inode.writes.file.last_write(),
            has_placed: false.into(),
            placed: 0.into(),
            ahead: Mutex::default(),
            end_asked: Mutex::default(),
            bookmark: Mutex::default(),
            elsewhere: Default::default(),
            rests: Rests::default(),
        }
    }

    /// If another has just made the file, `ESTALE` has the kernel look it up and open it, unless it `is_last_try`.
    pub async fn create(
        self: Arc<Self>,
        parent: u64,
        name: &OsStr,
        mode: u16,
        flags: OFlags,
        is_last_try: bool,
    ) -> Result<(Node, OpenFile)> {
        let _pin = self.pin_name(parent, name).await;
        let path = self.vacancy(parent, name).await?;
        let is_exclusive = flags.contains(OFlags::EXCL);
        let mut put = self.part_of_database(&path, mode);
        let (claim, _parent) = match is_exclusive {
            true => (Some(self.claim(parent, &path).await?), None),
            false => match if put.is_some() {
                self.claim(parent, &path).await.map(Some)
            } else {
                self.claim_loosely(parent, &path).await
            } {
                Err(Errno::EEXIST) if is_last_try => (None, Some(self.hold_parent(parent, &path).await?)),
                Err(Errno::EEXIST) => return Err(Errno::ESTALE),
                claim => (claim?, None),
            },
        };
        put.take_if(|_| claim.is_none());
        let (node, file) = self.begin_file(&path, mode, flags, put)?;
        // Its first operation goes to whatever has the path, so what is put there after this call must sort above it.
        let written = file.written()?;
        if let Some(claim) = claim {
            self.keep_claim(claim, (path, node.ino), written, is_exclusive);
        }
        self.stamped(written).await;
        Ok((node, file))
    }

    fn begin_file(
        self: &Arc<Self>,
        path: &Path,
        mode: u16,
        flags: OFlags,
        put: Option<Attrs>,
    ) -> Result<(Node, OpenFile)> {
        let edits = if put.is_some() || flags.intersects(OFlags::EXCL | OFlags::TRUNC) {
            vec![Edit::Put(put.unwrap_or(Attrs { mode: Some(mode), ..Attrs::default() }), Vec::new())]
        } else {
            // A put would erase what others who create the file at the same time have written.
            let chmod = Edit::SetAttrs { mode: Some(mode), mtime: None, meta: BTreeMap::new() };
            [Edit::Append(Vec::new())]
                .into_iter()
                .chain((mode != Kind::File.default_mode()).then_some(chmod))
                .collect()
        };
        let state = &mut *self.state.lock();
        state.writes.check_open()?;
        let mut stat = state.cache.predict(path, &edits[0]).stat.ok_or(Errno::EIO)?;
        stat.mode = mode;
        let node = Self::adopt(state, stat);
        for (edit, born) in edits.into_iter().zip([None, UNSTAMPED]) {
            self.queue(state, path, born, Witness::File(node.ino), edit)?;
        }
        if access_of(flags) != AccessFlags::W_OK {
            state.files.pages.entry(node.ino).or_default().note_open(access_of(flags));
        }
        state.inodes.get(node.ino)?.is_new = true;
        // Creating is a write, for which `close` waits.
        let file = self.hold(node.ino, state.inodes.get(node.ino)?, as_writer(flags));
        Ok((node, file))
    }

    /// On the kernel's last try, a file that someone else has just removed opens, and writes to it fail.
    pub async fn open(self: Arc<Self>, ino: u64, flags: OFlags, is_last_try: bool) -> Result<OpenFile> {
        let moved =
            self.state.lock().inodes.get(ino).map(|it| it.stat.lineage.origin.map(|_| it.stat.clone()))?;
        if let Some(writer) = moved.filter(|_| !is_last_try).and_then(|found| self.writer_of(&found)) {
            self.find_writer(writer).await?;
        }
        loop {
            let (file, is_done) = self.try_to_open(ino, flags, is_last_try).await?;
            if is_done {
                return Ok(file);
            }
            self.follow_file(ino, Inode::is_astray).await?;
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            if !inode.is_named() {
                if inode.writes.refused().is_none() {
                    inode.writes.refuse(Errno::ESTALE);
                }
                return Ok(file);
            }
        }
    }

    /// False if it has yet to truncate the file, which has just lost its name and may have another.
    async fn try_to_open(
        self: &Arc<Self>,
        ino: u64,
        flags: OFlags,
        is_last_try: bool,
    ) -> Result<(OpenFile, bool)> {
        let _pin = self.pin(ino).await;
        let (access, truncates) = (access_of(flags), flags.contains(OFlags::TRUNC));
        let path = self.path_of(ino)?.filter(|_| self.names.is_close_to_open() && !is_last_try);
        let claim = match truncates {
            true => self.claim_to_change(ino, Hold::Shared, true).await?,
            false => ChangeClaim::default(),
        };
        if let Some(path) = path {
            let fetch = async {
                self.node(ino).await?;
                if access == AccessFlags::W_OK { Ok(()) } else { self.with_version(ino, |_, _| ()).await }
            };
            match access.contains(AccessFlags::W_OK) {
                _ if truncates => {}
                true => self.catch_up_to_change(&path).await?,
                false => self.catch_up_unless_leased(&path, fetch).await?,
            }
            // The kernel may have found a file that was replaced before this call began.
            ensure(self.node_or_last(ino).await?.links > 0, Errno::ESTALE)?;
        }
        let node = self.node(ino).await?;
        self.permit(&node.stat, if truncates { access | AccessFlags::W_OK } else { access })?;
        if access.contains(AccessFlags::W_OK) || truncates {
            aliases::refuse(&node.stat)?;
        }
        if access.contains(AccessFlags::W_OK) && !truncates {
            self.recount_links(ino).await?;
            self.check_linked_names(ino, false, None).await?;
        }
        if truncates && node.links > 0 {
            self.admit(Intent::Discard(&node.stat.path)).await?;
        }
        let mut file = if truncates || access == AccessFlags::W_OK {
            self.hold(ino, self.state.lock().inodes.get(ino)?, as_writer(flags))
        } else if is_last_try {
            // The look-up has kept its bytes.
            self.hold(ino, self.state.lock().inodes.get(ino)?, flags)
        } else {
            // It must stay readable if someone else removes it.
            self.with_version(ino, |inode, _| self.hold(ino, inode, flags)).await?
        };
        if access != AccessFlags::W_OK {
            self.state.lock().files.pages.entry(ino).or_default().note_open(access);
        }
        if file.writes {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            if matches!(inode.link, Link::Stale) {
                ensure(is_last_try, Errno::ESTALE)?;
                return Ok((file, !truncates));
            }
        }
        if truncates {
            self.room().await;
            let state = &mut *self.state.lock();
            let inode = state.inodes.get(ino)?;
            (inode.open.kernel_size, file.takeovers) = (0, inode.open.takeovers());
            if inode.is_named() {
                self.queue_for(state, ino, Edit::Rewrite)?;
            } else {
                inode.edit_nameless(Edit::Rewrite, self.files.scratch())?;
            }
        }
        if truncates {
            // It goes to whatever has the path, so what is put there after this call must sort above it.
            futures::try_join!(self.release_changed(ino, claim), self.announce_file(ino))?;
            self.note_truncation(ino, 0);
        }
        Ok((file, true))
    }

    /// Looks a name up and, if it has bytes, keeps them readable whatever becomes of the name.
    pub async fn lookup_and_keep(
        self: &Arc<Self>,
        parent: u64,
        name: &OsStr,
    ) -> Result<(Node, Option<OpenFile>)> {
        {
            // The `open` that follows does not ask.
            let _pin = self.pin_name(parent, name).await;
            let (_, path) = self.child(parent, name, AccessFlags::X_OK).await?;
            self.catch_up(&path, async {}).await?;
        }
        loop {
            let (node, _) = self.lookup(parent, name, || None).await?;
            if node.stat.is_dir() {
                return Ok((node, None));
            }
            let _pin = self.pin(node.ino).await;
            let keep = |inode: &mut Inode, _| {
                let mut file = self.hold(node.ino, inode, OFlags::RDONLY);
                file.keeper.get_or_insert_with(|| inode.open.keepers.clone());
                file
            };
            match self.with_version(node.ino, keep).await {
                Ok(kept) => return Ok((node, Some(kept))),
                Err(errno) => {
                    self.state.lock().inodes.forget(node.ino, 1);
                    ensure(errno == Errno::ESTALE, errno)?;
                }
            }
        }
    }

    /// The path of a file that a program may still write to.
    pub fn open_for_writing(&self) -> Option<Path> {
        self.state.lock().inodes.open_for_writing().cloned()
    }
}
