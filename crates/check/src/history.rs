//! What a record holds.
//!
//! Every write has a unique [`Stamp`] that its bytes carry, so a read says exactly which writes it showed.
//! The work is split into rounds, each in a directory of its own, and each round is checked by itself.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Rule;

/// Microseconds on one machine's monotonic clock. Those of different machines are never compared.
pub type Micros = u64;
pub type Round = u32;
/// A session's name in the records, chosen at random.
pub type Writer = u64;

/// A session's `seq`th write, from 1.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub writer: Writer,
    pub seq: u32,
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{}", self.writer, self.seq)
    }
}

/// A directory that only one session writes to. Each rename takes it to its next generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tree {
    pub bucket: u8,
    pub name: Stamp,
    pub generation: u8,
}

impl Tree {
    pub fn next(self) -> Self {
        Self { generation: self.generation + 1, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum File {
    /// Everyone puts to it, and deletes or renames it.
    Register(u8),
    /// Everyone appends to it.
    Log(u8),
    /// Everyone overwrites its fixed-size cells, and truncates it.
    Sheet(u8),
    Leaf(Tree, u16),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Put(File),
    Delete(File),
    Append {
        log: u8,
    },
    WriteAt {
        sheet: u8,
        cells: Range<u8>,
    },
    Truncate {
        sheet: u8,
        cells: u8,
    },
    /// Renames a register to the first leaf of a tree.
    Move {
        register: u8,
        to: Tree,
    },
    /// Renames a tree of so many leaves to its next generation.
    Rename {
        tree: Tree,
        leaves: u16,
    },
    /// A put as programs make it: a new file is written elsewhere, and renamed. Its mtime is that of
    /// the writing, so it says nothing of the order.
    Install(File),
    /// Copies a register to the first leaf of a tree.
    Copy {
        register: u8,
        to: Tree,
    },
}

impl Op {
    /// The register that it reads, to rename or copy it.
    pub fn source(&self) -> Option<File> {
        match *self {
            Self::Move { register, .. } | Self::Copy { register, .. } => Some(File::Register(register)),
            _ => None,
        }
    }

    /// Whether it gives stored bytes another path.
    pub fn relocates(&self) -> bool {
        matches!(self, Self::Move { .. } | Self::Copy { .. } | Self::Rename { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Acked,
    /// It may or may not take effect.
    Raised,
    /// A rename or a copy found no source.
    NoSource,
    NoSpace,
    OverQuota,
}

/// What a read asked about. A file in the scope that the read does not list was absent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    Files(Vec<File>),
    Registers,
    Bucket(u8),
    Round,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shown {
    Value {
        put: Stamp,
        mtime: i64,
    },
    Appends(Vec<Stamp>),
    /// `None` for a hole.
    Cells(Vec<Option<Stamp>>),
}

/// A snapshot, of which only one round is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotName {
    pub round: Round,
    pub id: u64,
    /// Nobody deletes it.
    pub is_kept: bool,
}

impl SnapshotName {
    pub fn parse(text: &str) -> Option<Self> {
        let [kind, round, id] = text.split('-').collect::<Vec<_>>()[..] else { return None };
        Some(Self { round: round.parse().ok()?, id: id.parse().ok()?, is_kept: kind == "kept" })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", if self.is_kept { "kept" } else { "brief" }, self.round, self.id)
    }
}

/// How a read was made. A `cut` is the hash of a cut's string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    Latest,
    /// At a view that the session fixed just now.
    Pin {
        cut: u64,
    },
    /// At a cut string, which may be old or from another site.
    Revisit {
        cut: u64,
    },
    /// All events of a watch so far, applied in order.
    Watch {
        cut: u64,
    },
    /// All that a follow has given so far, once it went quiet.
    Follow,
    /// After the workload and all faults have ended.
    Final,
    /// At a snapshot, which `is_new` if creating it was the session's last call.
    Snapshot {
        name: SnapshotName,
        is_new: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub via: Via,
    pub scope: Scope,
    /// Sorted by file.
    pub files: Vec<(File, Shown)>,
}

/// What a session did in one round, in program order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Logged before the write is sent.
    Write {
        seq: u32,
        op: Op,
    },
    Done {
        seq: u32,
        outcome: Outcome,
    },
    Read(Read),
    /// The session took a token, and logged it under this name before it told anyone.
    Token(u64),
    Waited(u64),
    /// Another thread of the same session logged this token before the next call began.
    Inherited(u64),
    /// The session took a token for all that its site had acknowledged, in a call that began at `since`.
    Gathered {
        since: Micros,
    },
}

/// What a program did that contends with those of other mounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contest {
    /// It is about to open a file with `O_TRUNC` or `O_EXCL`, and to write so many cells.
    Creating { path: String, creator: Writer, cells: u32 },
    /// Not logged after any other failure.
    Created { creator: Writer, ending: Ending },
    /// One read of a whole file, with `None` for a hole.
    Saw { path: String, cells: Vec<Option<Stamp>>, is_final: bool },
    /// It made a name exclusively, in a call that began at `since`.
    Won { name: String, since: Micros },
    /// It was told that the name exists, and then looked.
    Refused { name: String, is_shown: bool },
    /// It has got a lock, and under it read the write of the hold `saw`. Next it overwrites that.
    Locked { lock: String, hold: Writer, asked: Micros, saw: Option<Writer> },
    /// The hold's write was synced, in a call that began at `since`.
    Synced { hold: Writer, since: Micros },
    /// It has appended this cell through an open file, which others may rename, and synced it.
    Appended { cell: Stamp },
    /// It has appended a byte to a file that only grows, and synced it.
    Tallied { path: String },
    /// That file's size, by a `stat` that began at `since`.
    Counted { path: String, size: u64, since: Micros },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Saved,
    /// It was told that another's file is there.
    Beaten,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The first event of a record, which names the clock of all its times.
    Machine(String),
    /// Logged before the session connects.
    Open {
        site: String,
    },
    Step(Round, Step),
    /// A flush returned. `seq` is the last acknowledged write, which was sent at `sent`.
    Flushed {
        seq: u32,
        sent: Micros,
    },
    /// `publish` or `close` returned. `seq` is the last acknowledged write.
    Published {
        seq: u32,
    },
    /// This session has read the final state of every round that exists at its site.
    Finished,
    Failed {
        call: String,
        error: String,
    },
    /// A violation that the recorder can see by itself.
    Broke(Rule, String),
    Fault {
        name: String,
        victim: String,
    },
    /// The site reached no other from `since` until now. If `calm`, it had no other fault.
    Isolated {
        site: String,
        since: Micros,
        calm: bool,
    },
    /// The session has early views. Logged right after [`Event::Open`].
    Early,
    /// The session has created this snapshot.
    Snapshot(SnapshotName),
    /// Revoked credentials were refused.
    ShutOut,
    /// All sites said that they have caught up, with every recorder stopped from `since` until now.
    Level {
        since: Micros,
    },
    /// An operator vouched for the site's old disks at `since`, and it is whole again now.
    Forgot {
        site: String,
        since: Micros,
    },
    /// The container's quota left no room: possibly from `since` until now, and for certain in `certain`.
    Squeezed {
        since: Micros,
        certain: Range<Micros>,
    },
    /// The run waited from `since` until now.
    Took {
        wait: Wait,
        since: Micros,
    },
    /// The nodes' retention window.
    Window(Micros),
    /// The session is about to open this cut's string.
    Revisiting {
        cut: u64,
    },
    /// A flush of all that the site had acknowledged returned, in a call that began at `since`.
    SiteFlushed {
        since: Micros,
    },
    /// From `since` until now, the site was whole and no fault struck its nodes or the links among them.
    Steady {
        site: String,
        since: Micros,
    },
    /// The site started whole at `since`. Until now it has heard no other, and nobody has vouched for it.
    Alone {
        site: String,
        since: Micros,
    },
    /// All of the site's disks are old or empty now, and the sites were level.
    Reverted {
        site: String,
    },
    /// Two or more disks of each of these sites are back at `backup` now, and the sites were not level. What they
    /// had published by `heard`, a site that they wait for knows of. A run has at most one of these.
    Restored {
        sites: Vec<String>,
        backup: Micros,
        heard: Micros,
    },
    /// After that, an operator is about to declare a range lost.
    Declared,
    Contest(Contest),
    /// From `since` until now the site lacked at most one node, had all its data at hand, and no recorder was stopped.
    Sound {
        site: String,
        since: Micros,
    },
    /// The same, but it may also have lacked a node that had been dead for long.
    LackedTwo {
        site: String,
        since: Micros,
    },
    /// From `since` until now one of those two held for every site, and the only fault stopped one node.
    Linked {
        since: Micros,
    },
    /// A call that began at `since` has succeeded, after a second or more.
    Slow {
        call: String,
        since: Micros,
    },
    /// The recording process has waited for a processor from `since` until now.
    Starved {
        since: Micros,
    },
    /// A call that takes longer than this has stalled.
    StallLimit(Micros),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// From the start of a lasting fault until the sites had worked around it.
    HandOff,
    /// From the end of a fault until every site was whole.
    Recovery,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub at: Micros,
    /// Zero for an event of no session.
    pub writer: Writer,
    pub event: Event,
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:x} {:?}", seconds(self.at), self.writer, self.event)
    }
}

pub fn seconds(at: Micros) -> String {
    format!("{:.6}", at as f64 / 1e6)
}
