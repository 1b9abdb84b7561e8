//! Translates between the kernel's requests and the volume's operations.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use fuser::*;
use futures::future::BoxFuture;
use plait_client::{Kind, LockKind, Span};
use rustix::fs::OFlags;

use crate::caller::Syscalls;
use crate::calls::Calls;
use crate::errors::ensure;
use crate::handles::Handles;
use crate::interrupts::Interrupts;
use crate::lease::Lease;
use crate::owners;
use crate::replies::{Answer, Attributes};
use crate::retries::Retries;
use crate::volume::{Changes, Keep, Node, OpenDir, OpenFile, Target, User, Volume, awaited_by};
use crate::writes::{self, Meaning, Place};

/// How many write-backs of pages the kernel sends at a time.
const IN_BACKGROUND: u16 = 64;

pub struct Kernel {
    volume: Arc<Volume>,
    calls: Calls,
    interrupts: Arc<Interrupts>,
    lease: Arc<Lease>,
    retries: Arc<Retries>,
    syscalls: Arc<Syscalls>,
    can_revoke: bool,
    attrs: Attributes,
    files: Arc<Handles<OpenFile>>,
    dirs: Arc<Handles<tokio::sync::Mutex<OpenDir>>>,
}

/// Runs `$work` with the volume as `$volume` and owned copies of the listed names, and answers with it.
macro_rules! serve_now {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {{
        let ($volume, lease, attrs) = ($kernel.volume.clone(), $kernel.lease.clone(), $kernel.attrs.clone());
        $(let $name = $name.to_owned();)*
        let (retries, thread) = ($kernel.retries.clone(), $request.pid());
        let (shower, work) = ($volume.clone(), async move { $work });
        let work = async move {
            let result = work.await;
            shower.drop_older().await;
            result
        };
        $kernel.calls.run($request, work, move |result| {
            if matches!(result, Err(Errno::ESTALE)) {
                retries.expect(thread);
            }
            lease.pass_on(None);
            $reply.answer(result, &attrs)
        })
    }};
}

/// Like `serve_now`, once every write that was answered before is queued. A request that holds a file's lock in the
/// kernel calls [`Volume::end_append`] first, or this would wait for that lock.
macro_rules! serve {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {{
        let thread = $request.pid();
        serve_now!($kernel, $request, $reply, |$volume $(, $name)*| {
            $volume.await_append(thread).await;
            $work
        })
    }};
}

/// Like `serve`, for a change. Any may be a marker, so it also follows what was written through mappings.
macro_rules! change {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {
        serve!($kernel, $request, $reply, |$volume $(, $name)*| {
            $volume.write_back_mappings(None).await;
            $work
        })
    };
}

/// Like `serve`, for an answer that shows a program the state of the container.
macro_rules! show {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {
        serve!($kernel, $request, $reply, |$volume $(, $name)*| $volume.showing(async { $work }).await)
    };
}

fn open_flags(flags: OpenFlags) -> OFlags {
    OFlags::from_bits_retain(flags.0 as u32)
}

fn lock_owner(owner: LockOwner, pid: u32, fh: FileHandle) -> owners::Owner {
    owners::Owner { id: owner.0, pid, handle: fh.0 }
}

impl Kernel {
    pub fn new(volume: Arc<Volume>, lease: Arc<Lease>, syscalls: Syscalls, timeout: Duration) -> Self {
        let (calls, attrs) = (Calls::new(volume.session.clone(), timeout), Attributes::new(volume.clone()));
        Self {
            volume,
            calls,
            interrupts: Arc::default(),
            lease,
            retries: Arc::default(),
            syscalls: syscalls.into(),
            can_revoke: false,
            attrs,
            files: Arc::default(),
            dirs: Arc::default(),
        }
    }

    /// Serves a request that may wait for longer than the time-out, and that a signal ends.
    fn wait<T: Send, F: Future<Output = crate::errors::Result<T>> + Send + 'static>(
        &self,
        request: &Request,
        reply: impl Answer<T> + Send + 'static,
        work: impl FnOnce(Arc<Volume>, BoxFuture<'static, ()>) -> F,
    ) {
        let (volume, lease, attrs) = (self.volume.clone(), self.lease.clone(), self.attrs.clone());
        let thread = request.pid();
        let work = work(self.volume.clone(), Box::pin(self.interrupts.listen(request.request_id())));
        self.calls.runtime.spawn(async move {
            volume.await_append(thread).await;
            let result = work.await;
            volume.drop_older().await;
            lease.pass_on(None);
            reply.answer(result, &attrs);
        });
    }

    /// The kernel holds the lock of a file that it removes or renames.
    fn end_append_at(&self, parent: INodeNo, name: &OsStr) {
        if let Some(ino) = self.volume.known_child(parent.0, name) {
            self.volume.end_append(ino);
        }
    }

    /// Answers one of the mount's own calls with attributes that the kernel then drops.
    fn answer_internal(&self, ino: Option<u64>, is_found: bool, reply: impl Answer<Node>) {
        let node = ino.filter(|_| self.can_revoke).and_then(|ino| self.volume.known_node(ino, is_found));
        node.iter().for_each(|node| self.lease.revoke(INodeNo(node.ino)));
        // Most other errors make the kernel forget the name.
        reply.answer(node.ok_or(Errno::ENOMEM), &self.attrs);
    }

    fn set_lock(
        &self,
        request: &Request,
        (target, owner, span): (Target, owners::Owner, Span),
        kind: LockType,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        if kind == LockType::Unlock {
            return serve!(self, request, reply, |volume| volume
                .unlock(target, move |it| it.id == owner.id, span)
                .await);
        }
        let timeout = self.calls.timeout;
        let want = (target, owner, Span { exclusive: kind == LockType::Write, ..span });
        self.wait(request, reply, move |volume, interrupted| async move {
            volume.lock(want, waits, timeout, interrupted).await?;
            let _ = tokio::time::timeout(timeout, volume.show_end(target.1)).await;
            Ok(())
        });
    }
}

impl Filesystem for Kernel {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // With the last, a `read` of the kernel's pages first asks for attributes that have no lease.
        let mut needed = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_AUTO_INVAL_DATA;
        // Nobody can change a snapshot, so its locks stay with the kernel.
        needed.set(
            InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS,
            !self.volume.session.is_snapshot(),
        );
        let mut wanted = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
            | InitFlags::FUSE_HANDLE_KILLPRIV_V2
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_READDIRPLUS_AUTO;
        wanted.set(InitFlags::FUSE_CACHE_SYMLINKS, self.volume.session.is_snapshot());
        self.volume.state.lock().kept.is_possible =
            config.capabilities().contains(InitFlags::FUSE_HAS_EXPIRE_ONLY);
        _ = config.set_max_background(IN_BACKGROUND);
        if !self.volume.session.is_snapshot() {
            // See `volume::files::page_reads`.
            config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
        }
        // Kernels with this (5.11) also drop attributes that are on their way when a lease is revoked.
        self.can_revoke = config.capabilities().contains(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
        (config.add_capabilities(needed | (wanted & config.capabilities())))
            .map_err(|lacking| io::Error::other(format!("this kernel's FUSE lacks {lacking:?}")))
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.interrupts.interrupt(id);
        Ok(())
    }

    fn getlk(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let (owner, want) = (lock_owner(owner, 0, fh), Span::new(first, last, kind == LockType::Write));
        serve!(self, request, reply, |volume| volume.test_lock((LockKind::Bytes, ino.0), owner, want).await);
    }

    fn setlk(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = ((LockKind::Bytes, ino.0), lock_owner(owner, pid, fh), Span::new(first, last, false));
        self.set_lock(request, lock, kind, waits, reply);
    }

    fn flock(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        kind: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = ((LockKind::File, ino.0), lock_owner(owner, pid, fh), Span::whole(false));
        self.set_lock(request, lock, kind, waits, reply);
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if self.volume.is_internal(request.pid()) {
            return self.answer_internal(self.volume.known_child(parent.0, name), true, reply);
        }
        let (volume, lease, attrs) = (self.volume.clone(), self.lease.clone(), self.attrs.clone());
        let (name, since, can_revoke) = (name.to_owned(), lease.answers(), self.can_revoke);
        let (retry, syscalls, thread) =
            (self.retries.of(request.pid()), self.syscalls.clone(), request.pid());
        let find = async move {
            volume.await_append(thread).await;
            let leased = if retry.is_none() { volume.lookup_leased(parent.0, &name) } else { None };
            let (node, keep, is_at_rest) = match leased {
                Some((node, keep)) => {
                    let is_at_rest = node.as_ref().is_some_and(|node| volume.is_closed_file(node));
                    volume.showing(async { (node, keep, is_at_rest) }).await
                }
                None => {
                    let find = async {
                        let Some(retry) = retry else {
                            return volume.lookup(parent.0, &name, || syscalls.creates(thread)).await;
                        };
                        let (node, kept) = volume.lookup_and_keep(parent.0, &name).await?;
                        *retry.lock() = kept;
                        Ok((node, false))
                    };
                    let found = volume.showing(Box::pin(find)).await;
                    volume.drop_older().await;
                    let (node, is_at_rest) =
                        if matches!(found, Err(Errno::ENOENT)) { None } else { Some(found?) }.unzip();
                    let keep = volume.keep_found(parent.0, &name, node.as_ref());
                    (node, keep, is_at_rest == Some(true))
                }
            };
            if node.is_none() {
                volume.note_missing(parent.0, &name, || syscalls.unlinks(thread));
            }
            Ok((node, keep, is_at_rest && can_revoke && keep.attributes.is_zero()))
        };
        self.calls.run(request, find, move |found| {
            let at_rest =
                found.as_ref().ok().and_then(|(node, _, is_at_rest)| node.as_ref().filter(|_| *is_at_rest));
            let briefly = lease.pass_on(at_rest.map(|node| (INodeNo(node.ino), since)));
            let found = found
                .map(|(node, keep, _)| (node, Keep { attributes: keep.attributes.max(briefly), ..keep }));
            reply.answer(found, &attrs);
        });
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.volume.state.lock().inodes.forget(ino.0, lookups);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, fh: Option<FileHandle>, reply: ReplyAttr) {
        if self.volume.is_internal(request.pid()) {
            return self.answer_internal(Some(ino.0), false, reply);
        } else if fh.is_some() {
            // It comes from `lseek`, which holds the file's lock.
            self.volume.end_append(ino.0);
        }
        let (volume, lease, attrs) = (self.volume.clone(), self.lease.clone(), self.attrs.clone());

        let (retries, thread) = (self.retries.clone(), request.pid());
        self.calls.run(
            request,
            async move {
                volume.await_append(thread).await;
                let describe = async {
                    let node = volume.attributes(ino.0).await?;
                    volume.count_holes(&node).await;
                    Ok(node)
                };
                let found = volume.showing(describe).await;
                volume.drop_older().await;
                found.map(|node| {
                    let keep = volume.keep_attributes(&node).unwrap_or_default();
                    (node, keep)
                })
            },
            move |found| {
                if matches!(found, Err(Errno::ESTALE)) {
                    retries.expect(thread);
                }
                lease.pass_on(None);
                reply.answer(found, &attrs);
            },
        );
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        set: SetAttr,
        fh: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (mode, uid, gid) = (set.mode.map(|mode| mode.bits()), set.uid, set.gid);
        let mut changes = Changes { size: set.size, mode, mtime: set.mtime, ..Changes::default() };
        let truncated = fh.filter(|_| set.size.is_some()).map(|fh| self.files.get(fh));
        self.volume.end_append(ino.0);
        self.volume.note_used(ino.0);
        if set.size.is_some() {
            self.volume.begin_resizing(ino.0);
        }
        serve!(self, request, reply, |volume| {
            volume.chown(ino.0, uid, gid, &mut changes).await?;
            volume.write_back_mappings(changes.size.map(|_| ino.0)).await;
            if let Some(file) = truncated.transpose()? {
                (changes.is_write, changes.takeovers) = (true, file.check_truncation().await?);
            }
            let node = volume.setattr(ino.0, changes).await?;
            volume.outwait_access(&node.stat).await;
            Ok(node)
        });
    }

    fn access(&self, request: &Request, ino: INodeNo, access: AccessFlags, reply: ReplyEmpty) {
        show!(self, request, reply, |volume| volume.access(ino.0, access).await);
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        show!(self, request, reply, |volume| Ok(vec![volume.readlink(ino.0).await?]));
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        Owner { uid, gid, .. }: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let kind = match kind {
            FileType::RegularFile => Kind::File,
            FileType::NamedPipe => Kind::Fifo,
            FileType::Socket => Kind::Socket,
            _ => return reply.error(Errno::EPERM),
        };
        change!(self, request, reply, |volume, name| {
            let node = volume.make(parent.0, &name, kind, mode.bits(), Vec::new()).await?;
            volume.note_replaced(parent.0, &name);
            volume.give_to(User { uid, gid }, node, false).await
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        Owner { uid, gid, .. }: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        change!(self, request, reply, |volume, name| {
            let node = volume.make(parent.0, &name, Kind::Directory, mode.bits(), Vec::new()).await?;
            volume.note_replaced(parent.0, &name);
            volume.give_to(User { uid, gid }, node, false).await
        });
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &std::path::Path,
        Owner { uid, gid, .. }: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let target = target.as_os_str().as_bytes();
        change!(self, request, reply, |volume, name, target| {
            let node =
                volume.make(parent.0, &name, Kind::Symlink, Kind::Symlink.default_mode(), target).await?;
            volume.note_replaced(parent.0, &name);
            volume.give_to(User { uid, gid }, node, false).await
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.end_append_at(parent, name);
        change!(self, request, reply, |volume, name| {
            volume.unlink(parent.0, &name).await.map(|()| volume.note_replaced(parent.0, &name))
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        change!(self, request, reply, |volume, name| {
            volume.rmdir(parent.0, &name).await.map(|()| volume.note_replaced(parent.0, &name))
        });
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        self.end_append_at(parent, name);
        self.end_append_at(new_parent, new_name);
        change!(self, request, reply, |volume, name, new_name| {
            let (from, to) = ((parent.0, &*name), (new_parent.0, &*new_name));
            volume.moving(from, to, volume.clone().rename(from, to, flags)).await
        });
    }

    fn link(&self, request: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.volume.end_append(ino.0);
        change!(self, request, reply, |volume, name| volume.link(ino.0, parent.0, &name).await);
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        Owner { uid, gid, .. }: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (files, is_last_try) = (self.files.clone(), self.retries.end(request.pid()).is_some());
        change!(self, request, reply, |volume, name| {
            let (node, file) =
                volume.clone().create(parent.0, &name, mode.bits(), open_flags(flags), is_last_try).await?;
            volume.note_replaced(parent.0, &name);
            let node = volume.give_to(User { uid, gid }, node, true).await?;
            Ok((node, FopenFlags::FOPEN_DIRECT_IO, files.add(file)))
        });
    }

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if let Some(handle) = self.volume.root.get().and_then(|root| root.calls.open(request.pid(), ino.0)) {
            let flags =
                FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            return reply.opened(handle, flags);
        }
        if !self.volume.note_used(ino.0) || open_flags(flags).intersects(OFlags::RWMODE | OFlags::TRUNC) {
            self.lease.revoke(ino);
        }
        let (files, retry) = (self.files.clone(), self.retries.end(request.pid()));
        let kept = retry.and_then(|retry| retry.lock().take()).filter(|kept| kept.ino == ino.0);
        // The kernel does not say where a `read` of its pages ends, so only a snapshot's are sure to be of one view.
        let may_cache = self.volume.session.is_snapshot()
            && self.can_revoke
            && !open_flags(flags).contains(OFlags::DIRECT);
        serve!(self, request, reply, |volume| {
            if open_flags(flags).contains(OFlags::TRUNC) {
                volume.write_back_mappings(None).await;
            }
            let file = volume.open(ino.0, open_flags(flags), kept.is_some()).await?;
            file.tell_end().await;
            let cached = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            Ok((if may_cache { cached } else { FopenFlags::FOPEN_DIRECT_IO }, files.add(file)))
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        fh: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (file, range) = (self.files.get(fh), offset..offset.saturating_add(size.into()));
        // Only a read into the kernel's pages has no owner.
        match owner {
            Some(_) => show!(self, request, reply, |volume| file?.read(range).await),
            None => serve_now!(self, request, reply, |_volume| file?.read_pages(range).await),
        }
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        fh: FileHandle,
        offset: u64,
        data: &[u8],
        origin: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (file, len) = (self.files.get(fh), data.len() as u32);
        if origin.contains(WriteFlags::FUSE_WRITE_CACHE) {
            let id = request.request_id();
            return serve_now!(self, request, reply, |_volume, data| file?
                .write_pages(id, offset, data)
                .await
                .map(|()| len));
        }
        let (thread, flags, end) = (request.pid(), open_flags(flags), offset + u64::from(len));
        if let Some(file) = file.as_ref().ok().filter(|file| file.rests.take(thread, offset, len)) {
            file.note_written(end);
            return serve_now!(self, request, reply, |_volume| Ok(len));
        }
        let (call, data) = (self.syscalls.of(thread), data.to_vec());
        // The kernel sends no `fsync` of its own for files that it does not cache.
        let (file_appends, is_synchronous) = (flags.contains(OFlags::APPEND), flags.intersects(OFlags::SYNC));
        serve_now!(self, request, reply, |volume| {
            let file = file?;
            let write =
                writes::Request { thread, offset, data, file_appends, may_be_end: file.may_end_at(offset) };
            let Meaning { place, data } = write.meaning(call).await?;
            let (rest, may_hold) =
                (end..offset + data.len() as u64, place == Place::EndUnseen && !is_synchronous);
            if !may_hold {
                volume.end_append(file.ino);
                volume.await_append(thread).await;
            }
            volume.write_back_mappings(None).await;
            file.admit().await?;
            if place == Place::OffsetUnseen {
                file.check_end(offset..end).await?;
            }
            if let Some(data) = if may_hold { file.hold_append(thread, data).await } else { Some(data) } {
                let at = matches!(place, Place::Offset | Place::OffsetUnseen).then_some(offset);
                file.write(OpenFile::edits(at, &data)?)
                    .await
                    .inspect_err(|&errno| file.note_if_stale(errno))?;
            }
            file.drop_written(offset..end).await;
            if is_synchronous {
                file.telling(file.sync().await)?;
            }
            file.rests.expect(thread, rest);
            file.note_written(end);
            Ok(len)
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (file, keeps_size) = (self.files.get(fh), mode == FallocateFlags::FALLOC_FL_KEEP_SIZE);
        self.volume.end_append(ino.0);
        change!(self, request, reply, |volume| {
            ensure(mode.is_empty() || keeps_size, Errno::EOPNOTSUPP)?;
            file?.allocate(offset.saturating_add(length), keeps_size).await
        });
    }

    fn lseek(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        self.volume.end_append(ino.0);
        show!(self, request, reply, |volume| volume.seek(ino.0, offset, whence).await);
    }

    fn flush(&self, request: &Request, ino: INodeNo, fh: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        let (file, syscalls, thread) = (self.files.get(fh), self.syscalls.clone(), request.pid());
        serve!(self, request, reply, |volume| {
            let unlocked =
                volume.unlock((LockKind::Bytes, ino.0), move |it| it.id == owner.0, Span::whole(false));
            let file = file?;
            file.note_close();
            // A reader has nothing to save, but this is the kernel's only word that its `fcntl` locks end.
            let saving = async {
                tokio::select! {
                    biased;
                    synced = file.sync() => synced,
                    () = crate::caller::sheds_descriptors(thread) => Ok(()),
                }
            };
            let synced = if file.writes { saving.await } else { Ok(()) }.and(unlocked.await);
            volume.announce_close(ino.0, fh.0).await;
            if !file.writes {
                return synced;
            }
            // An exit or a `dup2` closes a file too, and drops the error.
            if synced.is_err() && syscalls.closes(thread) { file.telling(synced) } else { synced }
        });
    }

    fn fsync(&self, request: &Request, ino: INodeNo, fh: FileHandle, _: bool, reply: ReplyEmpty) {
        let file = self.files.get(fh);
        self.volume.end_append(ino.0);
        serve!(self, request, reply, |volume| {
            let file = file?;
            file.telling(file.fsync().await)
        });
    }

    fn release(
        &self,
        _: &Request,
        ino: INodeNo,
        fh: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if self.volume.root.get().is_some_and(|root| root.calls.release(fh)) {
            return reply.ok();
        }
        let _runtime = self.calls.runtime.enter();
        for kind in [LockKind::File, LockKind::Bytes] {
            drop(self.volume.unlock((kind, ino.0), move |it| it.handle == fh.0, Span::whole(false)));
        }

        self.files.remove(fh);
        reply.ok();
    }

    fn opendir(&self, request: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.retries.end(request.pid());
        let (dirs, mut flags) = (self.dirs.clone(), FopenFlags::empty());
        flags.set(
            FopenFlags::FOPEN_CACHE_DIR | FopenFlags::FOPEN_KEEP_CACHE,
            self.volume.session.is_snapshot(),
        );
        serve!(self, request, reply, |volume| Ok((flags, dirs.add(volume.opendir(ino.0).await?.into()))));
    }

    fn readdir(&self, request: &Request, ino: INodeNo, fh: FileHandle, offset: u64, reply: ReplyDirectory) {
        let dir = self.dirs.get(fh);
        show!(self, request, reply, |volume| {
            let mut dir = dir?.lock_owned().await;
            volume.readdir(ino.0, &mut dir, offset).await?;
            Ok((dir, offset))
        });
    }

    fn readdirplus(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let dir = self.dirs.get(fh);
        show!(self, request, reply, |volume| {
            let mut dir = dir?.lock_owned().await;
            volume.readdir(ino.0, &mut dir, offset).await?;
            Ok((ino.0, dir, offset))
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, fh: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.dirs.remove(fh);
        reply.ok();
    }

    fn fsyncdir(&self, request: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        serve!(self, request, reply, |volume| {
            volume.drain().await;
            Ok(())
        });
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        serve!(self, request, reply, |volume| volume.space().await);
    }

    fn getxattr(&self, request: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        // The kernel asks for one of its own with the file's lock held.
        if plait_model::xattr::key_of(name).is_none() {
            return reply.error(Errno::ENOTSUP);
        }
        if let Some(token) = awaited_by(ino.0, name).map(str::to_owned) {
            let timeout = self.calls.timeout;
            return self.wait(request, reply, move |volume, interrupted| async move {
                tokio::select! {
                    shown = volume.show_token(&token, timeout) => shown.map(|()| (Vec::new(), room)),
                    () = interrupted => Err(Errno::EINTR),
                }
            });
        }
        show!(self, request, reply, |volume, name| Ok((volume.get_xattr(ino.0, &name).await?, room)));
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        show!(self, request, reply, |volume| Ok((volume.list_xattrs(ino.0).await?, room)));
    }

    fn setxattr(
        &self,
        request: &Request,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.volume.end_append(ino.0);
        change!(self, request, reply, |volume, name, value| volume
            .set_xattr(ino.0, &name, Some(&value), flags)
            .await);
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.volume.end_append(ino.0);
        if self.volume.is_internal(request.pid()) {
            return reply.error(Errno::ENODATA);
        }
        change!(self, request, reply, |volume, name| volume
            .set_xattr(ino.0, &name, None, XattrFlags::XATTR_REPLACE)
            .await);
    }
}
