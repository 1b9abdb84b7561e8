//! Each kind of request, and the volume's operation for it.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use fuser::*;
use plait_client::{Kind, LockKind, Span};

use super::{Kernel, open_flags};
use crate::errors::ensure;
use crate::owners;
use crate::volume::{Asker, Changes, User, awaited_by};

fn lock_owner(owner: LockOwner, pid: u32, fh: FileHandle) -> owners::Owner {
    owners::Owner { id: owner.0, pid, handle: fh.0 }
}

impl Filesystem for Kernel {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.configure(config)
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
        self.look_up(request, parent, name, reply);
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.volume.forget(ino.0, lookups);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, fh: Option<FileHandle>, reply: ReplyAttr) {
        self.describe(request, ino, fh, reply);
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
        let truncated = fh.filter(|_| set.size.is_some()).map(|fh| self.file(fh));
        self.volume.end_append(ino.0);
        if set.size.is_some() {
            self.volume.begin_resizing(ino.0);
        }
        let volume = self.volume.clone();
        self.change(request, reply, [ino], async move {
            volume.chown(ino.0, uid, gid, &mut changes).await?;
            volume.write_back_mappings(changes.size.map(|_| ino.0)).await;
            if let Some(file) = truncated.transpose()? {
                (changes.is_write, changes.takeovers) = (true, file.check_truncation().await?);
            }
            let node = volume.setattr(ino.0, changes).await?;
            volume.outwait_access(&node.stat).await;
            volume.drop_older_holding(|dir| dir == ino.0).await;
            set.size.inspect(|&size| volume.note_truncation(ino.0, size));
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
        change!(self, request, reply, [parent], |volume, name| {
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
        change!(self, request, reply, [parent], |volume, name| {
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
        change!(self, request, reply, [parent], |volume, name, target| {
            let node =
                volume.make(parent.0, &name, Kind::Symlink, Kind::Symlink.default_mode(), target).await?;
            volume.note_replaced(parent.0, &name);
            volume.give_to(User { uid, gid }, node, false).await
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.end_append_at(parent, name);
        change!(self, request, reply, [parent], |volume, name| {
            let removing = volume.removing((parent.0, &name), volume.unlink(parent.0, &name));
            removing.await.map(|()| volume.note_replaced(parent.0, &name))
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        change!(self, request, reply, [parent, self.child_of(parent, name)], |volume, name| {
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
        self.sources.end(request.pid());
        self.end_append_at(parent, name);
        self.end_append_at(new_parent, new_name);
        let locked = [parent, new_parent, self.child_of(parent, name), self.child_of(new_parent, new_name)];
        change!(self, request, reply, locked, |volume, name, new_name| {
            let (from, to) = ((parent.0, &*name), (new_parent.0, &*new_name));
            volume.removing(to, volume.moving(from, to, volume.clone().rename(from, to, flags))).await
        });
    }

    fn link(&self, request: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.volume.end_append(ino.0);
        change!(self, request, reply, [parent], |volume, name| volume.link(ino.0, parent.0, &name).await);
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
        change!(self, request, reply, [parent], |volume, name| {
            let (node, file) =
                volume.clone().create(parent.0, &name, mode.bits(), open_flags(flags), is_last_try).await?;
            volume.note_replaced(parent.0, &name);
            let node = volume.give_to(User { uid, gid }, node, true).await?;
            Ok((node, FopenFlags::FOPEN_DIRECT_IO, files.add(file)))
        });
    }

    fn open(&self, request: &Request, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.open_file(request, ino, flags, reply);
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
        let (file, range) = (self.file(fh), offset..offset.saturating_add(size.into()));
        // Only a read into the kernel's pages has no owner.
        match owner {
            Some(_) => show!(self, request, reply, |volume| file?.read(range).await),
            None => {
                let splices = !self.volume.session.is_snapshot() && self.syscalls.splices(request.pid());
                serve_now!(self, request, reply, |_volume| file?.read_pages(range, splices).await)
            }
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
        self.write_file(request, fh, (offset, data), origin, flags, reply);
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
        let (file, keeps_size) = (self.file(fh), mode == FallocateFlags::FALLOC_FL_KEEP_SIZE);
        self.volume.end_append(ino.0);
        change!(self, request, reply, [], |volume| {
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
        self.close_file(request, ino, fh, owner, reply);
    }

    fn fsync(&self, request: &Request, ino: INodeNo, fh: FileHandle, _: bool, reply: ReplyEmpty) {
        let file = self.file(fh);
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
        self.list(request, (ino, fh, offset), reply, move |dir| (dir, offset));
    }

    fn readdirplus(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let asker = Asker { thread: request.pid(), is_listing: true };
        self.list(request, (ino, fh, offset), reply, move |dir| (asker, ino.0, dir, offset));
    }

    fn releasedir(&self, _: &Request, _: INodeNo, fh: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.dirs.remove(fh);
        reply.ok();
    }

    fn fsyncdir(&self, request: &Request, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let volume = self.volume.clone();
        self.change(request, reply, [ino], async move {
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
        change!(self, request, reply, [ino], |volume, name, value| volume
            .set_xattr(ino.0, &name, Some(&value), flags)
            .await);
    }

    fn removexattr(&self, request: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.volume.end_append(ino.0);
        if self.volume.is_internal(request.pid()) {
            return reply.error(Errno::ENODATA);
        }
        change!(self, request, reply, [ino], |volume, name| volume
            .set_xattr(ino.0, &name, None, XattrFlags::XATTR_REPLACE)
            .await);
    }
}
