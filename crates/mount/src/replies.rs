//! The volume's results as the kernel wants them, with what it may cache.

use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::*;
use plait_client::{Kind, Span, Stat};

use tokio::sync::OwnedMutexGuard;

use crate::errors::Result;
use crate::times::system_time;
use crate::volume::{Asker, Keep, NAME, Node, Obstacle, OpenDir, SAFE_COUNT, Space, User, Volume};

/// Programs size their buffers by this.
const BUFFER: u32 = 256 << 10;
/// The unit of `df`, and the least that it counts for a file.
const UNIT: u64 = 4096;
/// The size of a listing's entry with attributes, without its name.
const ENTRY_PLUS: usize = 152;

/// Gives the kernel files' attributes.
#[derive(Clone)]
pub struct Attributes {
    volume: Arc<Volume>,
}

impl Attributes {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self { volume }
    }

    /// Those that go with a name, and how long they last. No program sees the ones that do not.
    fn of_entry(&self, node: &Node, keep: Keep) -> (FileAttr, Duration) {
        match self.volume.is_unsafe_count(node.ino, node.links) {
            true => (FileAttr { nlink: SAFE_COUNT, ..self.of(node) }, Duration::ZERO),
            false => (self.of(node), keep.attributes),
        }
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
                .map(|time| if stat.is_dir() { time } else { stat.writers.ctime(time) })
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
    reply: ReplyEntry, node => Node, attrs => reply.answer(Ok((Some(node), Keep::default())), attrs);
    reply: ReplyEntry, (node, keep) => (Option<Node>, Keep), attrs => match node {
        Some(node) => {
            let (attributes, lasting) = attrs.of_entry(&node, keep);
            reply.entry_with_ttls(&lasting, &keep.name, &attributes, Generation(0))
        }
        None if keep.name.is_zero() => reply.error(Errno::ENOENT),
        None => {
            // The inode zero is a miss that the kernel may keep.
            let nothing = Node { ino: 0, stat: Stat::implicit_dir(Default::default()), links: 0, linked_at: None };
            reply.entry(&keep.name, &attrs.of(&nothing), Generation(0))
        }
    };
    reply: ReplyDirectoryPlus, (asker, parent, dir, offset) => (Asker, u64, OwnedMutexGuard<OpenDir>, u64), attrs => {
        for (next, ino, kind, name) in dir.entries(offset) {
            // One with attributes counts as a look-up, so it must be sure to fit.
            if reply.remaining_capacity() < ENTRY_PLUS + name.len().next_multiple_of(8) {
                break;
            }
            match Some(name).filter(|&name| name != "." && name != "..").and_then(|it| attrs.volume.lookup_leased(asker, parent, it)) {
                Some((Some(node), keep)) => {
                    let (attributes, lasting) = attrs.of_entry(&node, keep);
                    reply.add_with_ttls(next, name, &lasting, &keep.name, &attributes, Generation(0))
                }
                _ => reply.add_without_attr(INodeNo(ino), next, file_type(kind), name),
            };
        }
        reply.ok();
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
