//! The volume's results as the kernel wants them, with what it may cache.
//!
//! It may keep no misses or names of files: it cannot drop those in step with the session's
//! views. It may keep a directory's name, because every use of that reaches the volume, and attributes
//! under the [`Lease`](crate::lease::Lease).

use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::*;
use plait_client::Kind;
use plait_client::Span;

use tokio::sync::OwnedMutexGuard;

use crate::errors::Result;
use crate::times::system_time;
use crate::volume::{Caching, NAME, Node, Obstacle, OpenDir, OpenFile, Space, User, Volume};

/// Programs size their buffers by this.
const BUFFER: u32 = 256 << 10;
/// The unit of `df`, and the least that it counts for a file.
const UNIT: u64 = 4096;

/// Gives the kernel files' attributes.
#[derive(Clone)]
pub struct Attributes {
    volume: Arc<Volume>,
}

impl Attributes {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self { volume }
    }

    fn of(&self, Node { ino, stat, links, linked_at }: &Node) -> FileAttr {
        self.volume.note_size(*ino, stat.size);
        let (mtime, User { uid, gid }) = (system_time(stat.mtime), self.volume.ownership.of(stat));
        FileAttr {
            ino: INodeNo(*ino),
            size: stat.size,
            blocks: (stat.size - self.volume.holes_in(*ino, stat)).div_ceil(512),
            atime: mtime,
            mtime,
            ctime: stat
                .last
                .map(|last| last.time)
                .max(*linked_at)
                .map_or(mtime, |time| system_time(time as i64)),
            crtime: mtime,
            kind: file_type(stat.kind),
            perm: stat.mode & 0o7777,
            nlink: *links,
            uid,
            gid,
            rdev: 0,
            blksize: BUFFER,
            flags: 0,
        }
    }
}

fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
    }
}

pub fn file_flags(file: &OpenFile) -> FopenFlags {
    let mut flags = FopenFlags::empty();
    flags.set(FopenFlags::FOPEN_DIRECT_IO, file.caching == Caching::None);
    flags.set(FopenFlags::FOPEN_KEEP_CACHE, file.caching == Caching::Kept);
    flags
}

pub trait Answer<T> {
    fn answer(self, result: Result<T>, attrs: &Attributes);
}

/// Says how each kind of reply gives a value. All give an error alike.
macro_rules! answers {
    ($($reply:ident: $Reply:ty, $value:pat => $Value:ty, $attrs:pat => $give:expr;)*) => {$(
        impl Answer<$Value> for $Reply {
            fn answer(self, result: Result<$Value>, $attrs: &Attributes) {
                #[allow(unused_mut, reason = "only a listing is filled in")]
                let mut $reply = self;
                match result {
                    Ok($value) => $give,
                    Err(errno) => $reply.error(errno),
                }
            }
        }
    )*};
}

answers! {
    reply: ReplyEmpty, () => (), _ => reply.ok();
    reply: ReplyLseek, offset => u64, _ => reply.offset(offset);
    reply: ReplyWrite, len => u32, _ => reply.written(len);
    reply: ReplyAttr, node => Node, attrs => reply.attr(&Duration::ZERO, &attrs.of(&node));
    reply: ReplyAttr, (node, lease) => (Node, Duration), attrs => reply.attr(&lease, &attrs.of(&node));
    reply: ReplyOpen, (flags, handle) => (FopenFlags, FileHandle), _ => reply.opened(handle, flags);
    reply: ReplyEntry, node => Node, attrs => reply.answer(Ok((node, Duration::ZERO)), attrs);
    reply: ReplyEntry, (node, attributes) => (Node, Duration), attrs => {
        // The kernel keeps no name, since another mount may give it to something else.
        reply.entry_with_ttls(&attributes, &Duration::ZERO, &attrs.of(&node), Generation(0));
    };
    reply: ReplyCreate, (node, flags, handle) => (Node, FopenFlags, FileHandle), attrs => {
        reply.created(&Duration::ZERO, &attrs.of(&node), Generation(0), handle, flags);
    };
    reply: ReplyData, parts => Vec<Bytes>, _ => {
        reply.data_vectored(&parts.iter().map(|part| IoSlice::new(part)).collect::<Vec<_>>());
    };
    reply: ReplyDirectory, (dir, offset) => (OwnedMutexGuard<OpenDir>, u64), _ => {
        dir.entries(offset).any(|(next, ino, kind, name)| reply.add(INodeNo(ino), next, file_type(kind), name));
        reply.ok();
    };
    reply: ReplyXattr, (data, room) => (Vec<u8>, u32), _ => match room as usize {
        0 => reply.size(data.len() as u32),
        room if room < data.len() => reply.error(Errno::ERANGE),
        _ => reply.data(&data),
    };
    reply: ReplyLock, obstacle => Option<Obstacle>, _ => match obstacle {
        Some((owner, Span { first, last, exclusive, .. })) => {
            let kind = if exclusive { LockType::Write } else { LockType::Read };
            reply.locked(first, last, kind, owner.map_or(0, |owner| owner.pid))
        }
        None => reply.locked(0, 0, LockType::Unlock, 0),
    };
    reply: ReplyStatfs, space => Space, _ => {
        let [total, free, available] = [space.total, space.free, space.available].map(|bytes| bytes / UNIT);
        let (files, more_files) = space.files.unwrap_or((total, available));
        reply.statfs(total, free, available, files, more_files, UNIT as u32, NAME as u32, UNIT as u32);
    };
}
