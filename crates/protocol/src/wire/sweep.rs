//! The messages of a sweep, in which a holder asks every shard which of its bytes are still in use.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use plait_model::disk::Lack;
use plait_model::usage::{Listed, Region, Survey, Usage};
use plait_model::{LaneId, Offset, Ranges, ShardId};
use serde::{Deserialize, Serialize};

use crate::Now;

/// The same for every shard, and repeated until each has answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Never used for another question, even after a restart.
    pub id: u64,
    /// The term and the revisions that the answer may go by. The holder's own is the last, and the replica must
    /// have all of its horizon.
    pub term: u64,
    pub revisions: RangeInclusive<u64>,
    /// The answer must go by at least so many of the topology's losses.
    pub losses: usize,
    pub lanes: BTreeSet<LaneId>,
    /// The regions whose blocks should be listed, and not only counted.
    pub listed: BTreeSet<Region>,
    /// The holder lacks bytes, and wants to know too which of them the revision's cut shows.
    pub asks_what_shows: bool,
    pub haste: Haste,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    None,
    /// The holder is running out of room, or may lack bytes.
    Scarce,
    /// A flush or a log waits for the sweep.
    Awaited,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sweep {
    Ask(ShardId, Arc<Question>),
    Answer {
        id: u64,
        shard: ShardId,
        finding: Finding,
    },
    /// Asks another holder for data that this one lacks.
    Seek {
        id: u64,
        asked: Now,
        lack: Lack,
    },
    Refill(Refill),
    /// Asks another holder to prove its copy, so that this one may give up its own.
    Prove {
        id: u64,
        copy: Holding,
    },
    /// Whether the holder has just read and verified all of that, and is not about to give it up.
    Proved {
        id: u64,
        is_whole: bool,
    },
}

/// Consecutive batches, and the data that a disk has of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub lane: LaneId,
    pub batches: Range<Offset>,
    pub data: Ranges,
}

/// Answers [`Sweep::Seek`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refill {
    pub id: u64,
    pub asked: Now,
    pub lane: LaneId,
    /// The batches in which the holder has any of the data, compacted to it, each with its start.
    pub batches: Vec<(Offset, Bytes)>,
    /// It has no more of that.
    pub is_all: bool,
}

impl Refill {
    pub fn bytes(&self) -> usize {
        self.batches.iter().map(|(_, bytes)| bytes.len()).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// The question waits for a pass over the replica.
    Pending,
    /// The replica is behind the holder's horizon, or has moved on from its revisions.
    Unable,
    /// Has every block of the question's lanes that a record of the shard names, unless that is dead.
    /// Unless `exact`, the pass went by an earlier revision, and some of them may be dead too.
    Found { survey: Survey, exact: bool },
}

impl Sweep {
    /// About how many bytes it holds in a queue.
    pub fn weight(&self) -> usize {
        let bytes =
            |usage: &Usage| 16 + usage.ranges.iter().chain(&usage.shown).map(Listed::bytes).sum::<usize>();
        match self {
            Sweep::Ask(_, question) => 16 * (question.lanes.len() + question.listed.len()),
            Sweep::Answer { finding: Finding::Found { survey, .. }, .. } => survey.values().map(bytes).sum(),
            Sweep::Refill(refill) => refill.bytes(),
            Sweep::Prove { copy, .. } => 16 * copy.data.iter().count(),
            Sweep::Answer { .. } | Sweep::Seek { .. } | Sweep::Proved { .. } => 0,
        }
    }
}
