//! Requests that write to an open file, and that close it.

use std::ffi::OsStr;

use fuser::*;
use plait_client::{LockKind, Span};
use rustix::fs::OFlags;

use super::{Kernel, open_flags};
use crate::volume::OpenFile;
use crate::writes::{self, Meaning, Place};

impl Kernel {
    /// The kernel holds the lock of a file that it removes or renames.
    pub(super) fn end_append_at(&self, parent: INodeNo, name: &OsStr) {
        if let Some(ino) = self.volume.known_child(parent.0, name) {
            self.volume.end_append(ino);
        }
    }

    pub(super) fn write_file(
        &self,
        request: &Request,
        fh: FileHandle,
        (offset, data): (u64, &[u8]),
        origin: WriteFlags,
        flags: OpenFlags,
        reply: ReplyWrite,
    ) {
        let (file, len) = (self.file(fh), data.len() as u32);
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

    pub(super) fn close_file(
        &self,
        request: &Request,
        ino: INodeNo,
        fh: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let (file, syscalls, thread) = (self.file(fh), self.syscalls.clone(), request.pid());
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
}
