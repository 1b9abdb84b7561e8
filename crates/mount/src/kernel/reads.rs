//! The requests whose answers the kernel may keep.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::*;
use rustix::fs::OFlags;
use tokio::sync::OwnedMutexGuard;

use super::{Kernel, open_flags};
use crate::caller::Creation;
use crate::replies::Answer;
use crate::volume::{Keep, Node, OpenDir, SAFE_COUNT};

impl Kernel {
    /// Answers one of the mount's own calls with attributes that the kernel then drops, unless they are due.
    fn answer_internal(&self, ino: Option<u64>, is_found: bool, reply: impl Answer<Node>) {
        let node = ino.filter(|_| self.can_revoke).and_then(|ino| self.volume.known_node(ino, is_found));
        if let Some((node, false)) = &node {
            self.lease.revoke(INodeNo(node.ino));
        }
        // Most other errors make the kernel forget the name.
        reply.answer(node.map(|(node, _)| node).ok_or(Errno::ENOMEM), &self.attrs);
    }

    pub(super) fn look_up(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if self.volume.is_internal(request.pid()) {
            return match self.volume.denies(parent.0, name) {
                // Linux 7.3 keeps the name after any other error.
                true => reply.error(Errno::ENOENT),
                false => self.answer_internal(self.volume.known_child(parent.0, name), true, reply),
            };
        }
        self.volume.note_request(request.pid());
        let (volume, lease, attrs) = (self.volume.clone(), self.lease.clone(), self.attrs.clone());
        let (name, since, can_revoke) = (name.to_owned(), lease.answers(), self.can_revoke);
        let (retry, syscalls, thread) =
            (self.retries.of(request.pid()), self.syscalls.clone(), request.pid());
        let sources = self.sources.clone();
        let find = async move {
            volume.await_append(thread).await;
            let leased = if retry.is_none() && !sources.has(thread) {
                volume.lookup_leased(thread.into(), parent.0, &name)
            } else {
                None
            };
            // No plain write recalls a lease, and one may have made the file that is to be opened.
            let leased = leased
                .filter(|(node, _)| node.is_some() || syscalls.creates(thread) != Some(Creation::Never));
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
                    let find = async {
                        let (node, is_at_rest) = find.await.inspect_err(|_| sources.end(thread))?;
                        let node = sources.check(&volume, thread, node, || syscalls.renames(thread)).await;
                        node.map(|node| (node, is_at_rest))
                    };
                    let found = volume.showing(Box::pin(find)).await;
                    let is_newer = !volume.drop_older_holding(|dir| dir == parent.0).await;
                    let found = if is_newer { volume.give_way(found) } else { found };
                    let (node, is_at_rest) =
                        if matches!(found, Err(Errno::ENOENT)) { None } else { Some(found?) }.unzip();
                    let keep = volume.keep_found(thread, parent.0, &name, node.as_ref());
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

    pub(super) fn describe(&self, request: &Request, ino: INodeNo, fh: Option<FileHandle>, reply: ReplyAttr) {
        if self.volume.is_internal(request.pid()) {
            return self.answer_internal(Some(ino.0), false, reply);
        } else if fh.is_some_and(|fh| self.file(fh).is_ok()) {
            // It comes from `lseek`, which holds the file's lock.
            self.volume.end_append(ino.0);
        }
        let (volume, thread, lease) = (self.volume.clone(), request.pid(), self.lease.clone());
        volume.note_request(thread);
        self.answer_with(request, reply, async move {
            volume.await_append(thread).await;
            let describe = async {
                let node = volume.attributes(ino.0).await?;
                volume.count_holes(&node).await;
                Ok(node)
            };
            let found = volume.showing(describe).await;
            volume.drop_older().await;
            found.map(|mut node| {
                if volume.is_unsafe_count(node.ino, node.links) {
                    // A `stat` has no handle, and gets the answer even if the kernel does not take it.
                    if fh.is_some() {
                        node.links = SAFE_COUNT
                    } else {
                        lease.revoke(ino)
                    }
                    return (node, Duration::ZERO);
                }
                let keep = volume.keep_attributes(thread, &node).unwrap_or_default();
                (node, keep)
            })
        });
    }

    /// `answer` gets the directory with its entry at `offset`.
    pub(super) fn list<T: Send + 'static>(
        &self,
        request: &Request,
        (ino, fh, offset): (INodeNo, FileHandle, u64),
        reply: impl Answer<T> + Send + 'static,
        answer: impl FnOnce(OwnedMutexGuard<OpenDir>) -> T + Send + 'static,
    ) {
        let (volume, thread, dir) = (self.volume.clone(), request.pid(), self.dirs.get(fh));
        volume.note_request(thread);
        self.answer_with(request, reply, async move {
            volume.await_append(thread).await;
            let mut dir = dir?.lock_owned().await;
            volume.show_entries(ino.0, &mut dir, offset).await?;
            Ok(answer(dir))
        });
    }

    pub(super) fn open_file(&self, request: &Request, ino: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        if let Some(handle) = self.volume.root.get().and_then(|root| root.calls.open(request.pid(), ino.0)) {
            let flags =
                FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            return reply.opened(handle, flags);
        }
        if !self.volume.keeps_attributes(ino.0)
            || open_flags(flags).intersects(OFlags::RWMODE | OFlags::TRUNC)
        {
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
            } else if !open_flags(flags).intersects(OFlags::RWMODE) {
                volume.prefetch_files(ino.0);
            }
            let file = volume.open(ino.0, open_flags(flags), kept.is_some()).await?;
            let reads = !open_flags(flags).intersects(OFlags::WRONLY | OFlags::TRUNC);
            file.await_rest_to_open(reads).await?;
            file.tell_end().await;
            let cached = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            Ok((if may_cache { cached } else { FopenFlags::FOPEN_DIRECT_IO }, files.add(file)))
        });
    }
}
