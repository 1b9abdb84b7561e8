//! The mount's writes that the session has not taken yet, in the order in which programs made them.
//!
//! A write merges only into the one just before it, so the log keeps that order across all files and
//! processes: a marker cannot pass the data that was written before it.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use plait_client::{Attrs, Kind, Path};
use plait_model::byte_mask::ByteMask;
use plait_model::{Change, Moved, OrderKey, limits};
use tokio::sync::oneshot;

use crate::errors::Result;
use crate::predict::UNSTAMPED;

/// How long the last write waits for another to merge with, unless someone waits for it.
const LINGER: Duration = Duration::from_millis(5);
/// Writers wait while this much is queued.
const ROOM: usize = 8 << 20;
/// What an operation counts for, beyond its bytes.
const OVERHEAD: usize = 512;

/// Numbers the mount's operations, from one.
pub type Seq = u64;

#[derive(Clone, Debug, PartialEq)]
pub enum Edit {
    Put(Attrs, Vec<u8>),
    Append(Vec<u8>),
    WriteAt(u64, Vec<u8>),
    /// A write at an offset, of which only some bytes count.
    Patch(u64, Vec<u8>, Box<ByteMask>),
    Truncate(u64),
    /// Opening with `O_TRUNC`.
    Rewrite,
    SetAttrs {
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    },
    Delete,
    /// Of the directory that these operations made, and of no file that has taken its place.
    RemoveDir(Moved),
}

impl Edit {
    pub fn len(&self) -> usize {
        match self {
            Edit::Put(_, data) | Edit::Append(data) | Edit::WriteAt(_, data) | Edit::Patch(_, data, _) => {
                data.len()
            }
            _ => 0,
        }
    }

    /// Whether the file has bytes from it.
    pub fn fills(&self) -> bool {
        matches!(self, Edit::Truncate(1..)) || self.len() > 0
    }

    /// The change, if all that it does is to make an empty file.
    pub fn as_creation(&self) -> Option<Change> {
        match self {
            _ if self.fills() => None,
            Edit::Put(attrs, _) => Some(Change::Put { attrs: attrs.clone(), pieces: Vec::new() }),
            Edit::Append(_) => Some(Change::Append { pieces: Vec::new() }),
            _ => None,
        }
    }

    /// Takes in `next` if one operation can have the effect of both, and gives it back if not.
    fn absorb(&mut self, next: Edit) -> Option<Edit> {
        let fits = self.len() + next.len() <= limits::BLOCK;
        match (self, next) {
            (Edit::Put(attrs, data), Edit::WriteAt(offset, more))
                if fits && attrs.kind == Kind::File && offset == data.len() as u64 =>
            {
                attrs.mtime = None;
                data.extend(more);
            }
            (Edit::WriteAt(start, data), Edit::WriteAt(offset, more))
                if fits && offset == *start + data.len() as u64 =>
            {
                data.extend(more);
            }
            (Edit::Append(data), Edit::Append(more)) if fits => data.extend(more),
            (Edit::Put(attrs, _), Edit::SetAttrs { mode, mtime, meta }) if meta.is_empty() => {
                (attrs.mode, attrs.mtime) = (mode.or(attrs.mode), mtime.or(attrs.mtime));
            }
            (_, next) => return Some(next),
        }
        None
    }
}

/// Who hears of it if the site refuses an operation.
#[derive(Default)]
pub enum Witness {
    /// The call that made it, which waits.
    Caller(oneshot::Sender<Result<()>>),
    /// The next write, `fsync` and `close` of this open inode, and the end of the mount.
    File(u64),
    /// It only prepares a change, whose caller hears if that is refused.
    #[default]
    Nobody,
}

impl Witness {
    pub fn ino(&self) -> Option<u64> {
        if let Witness::File(ino) = self { Some(*ino) } else { None }
    }
}

/// Where an operation goes. See [`Op`].
#[derive(Clone)]
pub struct Target {
    pub path: Path,
    pub born: Option<OrderKey>,
    pub linked_names: Vec<(Path, OrderKey)>,
}

impl Target {
    pub fn only(path: &Path, born: Option<OrderKey>) -> Self {
        Self { path: path.clone(), born, linked_names: Vec::new() }
    }

    pub fn names(&self) -> impl Iterator<Item = (&Path, Option<OrderKey>)> + Clone {
        [(&self.path, self.born)]
            .into_iter()
            .chain(self.linked_names.iter().map(|(path, born)| (path, Some(*born))))
    }
}

pub struct Op {
    pub seq: Seq,
    pub path: Path,
    pub witness: Witness,
    pub edit: Edit,
    /// Where the only file that it may change began. Without that, it goes to whatever has the path.
    pub born: Option<OrderKey>,
    /// The other names of a hard link, each with its `born`.
    pub linked_names: Vec<(Path, OrderKey)>,
    queued: Instant,
}

impl Op {
    /// Whether its key becomes part of the file's lineage.
    pub fn begins_file(&self) -> bool {
        self.edit == Edit::Rewrite
            || (self.born.is_none()
                && !matches!(self.edit, Edit::SetAttrs { .. } | Edit::Delete | Edit::RemoveDir(_)))
    }

    pub fn changes_names(&self) -> bool {
        self.born.is_none() && !matches!(self.edit, Edit::SetAttrs { .. } | Edit::Rewrite)
    }
}

pub enum Next {
    Send(Op),
    LingerUntil(Instant),
    Idle,
}

#[derive(Default)]
pub struct Backlog {
    ops: VecDeque<Op>,
    bytes: usize,
    last: Seq,
    hurried: Seq,
}

impl Backlog {
    pub fn last(&self) -> Seq {
        self.last
    }

    pub fn has_room(&self) -> bool {
        self.bytes < ROOM
    }

    pub fn push(&mut self, Target { path, born, linked_names }: Target, witness: Witness, edit: Edit) -> Seq {
        self.bytes += edit.len();
        let apart = match self.ops.back_mut() {
            Some(tail)
                if tail.path == path
                    && tail.linked_names == linked_names
                    && witness.ino().is_some_and(|ino| tail.witness.ino() == Some(ino)) =>
            {
                tail.edit.absorb(edit)
            }
            _ => Some(edit),
        };
        if let Some(edit) = apart {
            (self.last, self.bytes) = (self.last + 1, self.bytes + OVERHEAD);
            self.ops.push_back(Op {
                seq: self.last,
                path,
                witness,
                edit,
                born,
                linked_names,
                queued: Instant::now(),
            });
        }
        self.last
    }

    /// Tells the operations on a file that was just begun at `path` the key that it got.
    pub fn stamp(&mut self, path: &Path, key: OrderKey) {
        let on_it = self.ops.iter_mut().filter(|op| op.path == *path);
        for op in on_it.take_while(|op| !op.begins_file()).filter(|op| op.born == UNSTAMPED) {
            op.born = Some(key);
        }
    }

    /// Ends the lingering of the operations up to `seq`.
    pub fn hurry(&mut self, seq: Seq) {
        self.hurried = self.hurried.max(seq);
    }

    /// Whether someone waits for the operations up to this one, and for no later one.
    pub fn is_awaited(&self, seq: Seq) -> bool {
        seq == self.hurried
    }

    pub fn next(&mut self, now: Instant) -> Next {
        let Some(op) = self.ops.front() else { return Next::Idle };
        let may_grow = op.seq == self.last && op.seq > self.hurried && op.edit.len() < limits::BLOCK;
        if may_grow && now < op.queued + LINGER {
            return Next::LingerUntil(op.queued + LINGER);
        }
        self.bytes -= OVERHEAD + op.edit.len();
        self.ops.pop_front().map_or(Next::Idle, Next::Send)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(writes: impl IntoIterator<Item = (&'static str, Edit)>) -> Vec<Edit> {
        let mut backlog = Backlog::default();
        for (path, edit) in writes {
            let seq = backlog.push(Target::only(&Path::file(path).unwrap(), None), Witness::File(2), edit);
            backlog.hurry(seq);
        }
        let next = || if let Next::Send(op) = backlog.next(Instant::now()) { Some(op.edit) } else { None };
        let edits = std::iter::from_fn(next).collect();
        assert_eq!(backlog.bytes, 0);
        edits
    }

    fn at(offset: u64, data: &str) -> Edit {
        Edit::WriteAt(offset, data.into())
    }

    #[test]
    fn a_small_file_and_its_attributes_become_one_put() {
        let touch = Edit::SetAttrs { mode: Some(0o600), mtime: Some(7), meta: BTreeMap::new() };
        let writes = [Edit::Put(Attrs::default(), Vec::new()), at(0, "ab"), at(2, "c"), touch];
        let attrs = Attrs { mode: Some(0o600), mtime: Some(7), ..Attrs::default() };
        assert_eq!(sent(writes.map(|edit| ("f", edit))), [Edit::Put(attrs, "abc".into())]);
    }

    #[test]
    fn no_write_passes_one_to_another_file() {
        let edits = sent([("marker", at(0, "a")), ("data", at(0, "b")), ("marker", at(1, "c"))]);
        assert_eq!(edits, [at(0, "a"), at(0, "b"), at(1, "c")]);
    }

    #[test]
    fn writes_that_do_not_touch_stay_apart() {
        assert_eq!(sent([("f", at(0, "a")), ("f", at(2, "b"))]), [at(0, "a"), at(2, "b")]);
    }
}
