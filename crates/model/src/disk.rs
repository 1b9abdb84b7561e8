//! What a node asks of its disk, and what the disk reports. Jobs may finish in any order.

pub mod absences;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::absences::Attendance;
use crate::access::{Counts, Policy};
use crate::archived::{self, Archived};
use crate::batch::{Batch, Outline};
use crate::cut::Elsewhere;
use crate::history::Amount;
use crate::history::seen::Seen;
use crate::ranges::LaneRanges;
use crate::retained::Pledged;
use crate::terms::Terms;
use crate::usage::{Judged, Region};
use crate::{Cut, LaneId, Offset, Ranges, Topology};

/// Pairs a job with its outcome.
pub type JobId = u64;

/// What a disk holds when its node starts. All of it is synced.
#[derive(Debug, Default)]
pub struct Recovered {
    /// Runs of whole batches.
    pub held: BTreeMap<LaneId, Ranges>,
    /// Those of them from which data may have been freed.
    pub compacted: LaneRanges,
    /// `None` on a disk that has never stored a cut.
    pub cut: Option<Cut>,
    /// It covers that cut.
    pub seen: Seen,
    pub topology: Option<Topology>,
    pub pledge: Option<Pledged>,
    pub policy: Policy,
    pub elsewhere: Elsewhere,
    pub counts: Counts,
    pub terms: Terms,
    /// `None` on a disk that has never stored it.
    pub attendance: Option<Attendance>,
    /// The machine's memory shows that this and the cut are the last that the node has stored. A reboot ends that.
    pub is_proven: bool,
}

/// Bytes of a lane in which no block is needed any more, and the rest. Headers and indexes always stay.
#[derive(Debug)]
pub struct Unnamed {
    pub lane: LaneId,
    pub ranges: Judged,
    /// Blocks that stay although they are unused there.
    pub archived: BTreeMap<Region, Vec<Archived>>,
    /// Data before this stays, even if it is unnamed.
    pub spared: Offset,
    /// Data from here on is too young to have been judged.
    pub young: Offset,
    /// More may be about to die, so a file made less than this long ago waits unless nearly all of it is dead.
    pub patience: Duration,
    /// The disk should have all data here that is not unnamed.
    pub checked: Ranges,
    /// Compacted batches with bytes that it lacked, to store first.
    pub refills: Vec<Batch>,
}

impl Unnamed {
    /// What may go of the `unused` bytes in [`Self::ranges`]. With a damaged list, nothing.
    pub fn dead_of(&self, mut unused: Ranges) -> Ranges {
        unused.remove(0..self.spared);
        archived::union(self.archived.values().flatten())
            .map(|kept| unused.without(&kept))
            .unwrap_or_default()
    }
}

/// What a disk has of the archived blocks, and what it lacks of them.
#[derive(Debug, Default)]
pub struct Stock {
    /// The room that history takes in each region that was judged.
    pub amounts: BTreeMap<Region, Vec<Amount>>,
    pub lacking: Vec<Lack>,
}

impl Stock {
    /// Adds a lane, of which the batches in `held` are on the disk. `lacks` finds what those lack of some ranges.
    pub fn add(
        &mut self,
        unnamed: &Unnamed,
        unused: &Ranges,
        held: &Ranges,
        lacks: impl Fn(&Ranges) -> Vec<Lack>,
    ) {
        for (&region, lists) in &unnamed.archived {
            let all = archived::union(lists).unwrap_or_default();
            let due: Ranges =
                all.iter().flat_map(|it| unused.within(it)).flat_map(|it| held.within(it)).collect();
            let lacking = if due.is_empty() { Vec::new() } else { lacks(&due) };
            let mut freeable =
                due.without(&Ranges::union(lacking.iter().flat_map(|it| it.bytes.iter()).collect()));
            freeable.remove(0..unnamed.spared);
            self.amounts.insert(region, archived::weigh(lists, |range| freeable.bytes_within(range)));
            let lasting = archived::union(lists.iter().filter(|it| it.expiry.is_none())).unwrap_or_default();
            self.lacking.extend(lacking.into_iter().map(|lack| {
                let is_history = lack.bytes.iter().all(|range| lasting.bytes_within(range) == 0);
                Lack { is_archived: true, is_history, ..lack }
            }));
        }
    }
}

/// Consecutive batches that the disk holds, and the data that they should have and do not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lack {
    pub lane: LaneId,
    pub batches: Range<Offset>,
    pub bytes: Ranges,
    /// Those bytes, each widened up to the next data that the disk has. Adjacent batches without any make one range.
    pub bare: Ranges,
    /// No view needs them, so no flush waits for them.
    pub is_archived: bool,
    /// Only history keeps them, and not `plait lost`. So they are sought only within the site.
    pub is_history: bool,
}

impl Lack {
    /// `kept` is the data that the disk has.
    pub fn new(lane: LaneId, batches: Range<Offset>, bytes: Ranges, kept: &Ranges) -> Self {
        let bare =
            kept.gaps(batches.clone()).iter().filter(|gap| bytes.bytes_within(gap.clone()) > 0).collect();
        Self { lane, batches, bytes, bare, is_archived: false, is_history: false }
    }
}

#[derive(Debug)]
pub enum Job {
    /// Stores and syncs consecutive batches of one lane. They may overlap what the disk holds, or leave
    /// a gap, and they replace damaged bytes. A compacted one adds to the data that the disk has of it.
    Write {
        batches: Vec<Batch>,
    },
    /// Reads byte ranges as they are: the caller has their checksums.
    ReadBlocks {
        id: JobId,
        blocks: Vec<(LaneId, Range<Offset>)>,
    },
    /// Reads and verifies whole batches from the start of `range`, at least one and about `budget`
    /// bytes at most. Both ends of `range` are batch boundaries.
    ReadBatches {
        id: JobId,
        lane: LaneId,
        range: Range<Offset>,
        budget: usize,
    },
    /// Like `ReadBatches`, but reads only headers and indexes.
    ReadOutlines {
        id: JobId,
        lane: LaneId,
        range: Range<Offset>,
        budget: usize,
    },
    /// Verifies stored batches around `offset`, which need not be a boundary, and reports any damage.
    Verify {
        lane: LaneId,
        offset: Offset,
    },
    /// Finds what the disk lacks and, if `permitted`, frees as much unnamed data as is worth the work. Its
    /// batches are still held, compacted.
    Free {
        id: JobId,
        lanes: Vec<Unnamed>,
        permitted: bool,
    },
    /// Deletes the files that hold nothing outside `range`, of which other machines have proved their copies.
    Release {
        lane: LaneId,
        range: Range<Offset>,
    },
    /// Discards the lane's batches from the boundary `from` on, but for compacted ones.
    Truncate {
        lane: LaneId,
        from: Offset,
    },
    /// Replaces the stored cut, atomically. Each covers the last, so one may stand in for earlier ones.
    SaveCut {
        id: JobId,
        cut: Arc<Cut>,
        seen: Seen,
    },
    SaveTopology(Arc<Topology>),
    SaveElsewhere(Arc<Elsewhere>),
    SaveCounts(Arc<Counts>),
    /// Like `SaveCut`. The disk can be proven from the first of these on.
    SaveAttendance {
        id: JobId,
        attendance: Arc<Attendance>,
    },
    /// Like `SaveCut`.
    SavePledge {
        id: JobId,
        pledge: Arc<Pledged>,
    },
    /// Like `SaveCut`.
    SavePolicy {
        id: JobId,
        policy: Arc<Policy>,
    },
    /// Like `SaveCut`.
    SaveTerms {
        id: JobId,
        terms: Arc<Terms>,
    },
}

#[derive(Debug)]
pub enum Outcome {
    /// This range is on disk and survives a power loss. One report may answer several writes.
    Synced {
        lane: LaneId,
        range: Range<Offset>,
    },
    /// A write found no room, and may be partly stored. What was held before still is.
    NoRoom {
        lane: LaneId,
    },
    /// `None` for a range that is not held, has been freed or cannot be read.
    Blocks {
        id: JobId,
        blocks: Vec<Option<Bytes>>,
    },
    /// Empty if the first batch is not held or is damaged.
    Batches {
        id: JobId,
        batches: Vec<Batch>,
    },
    Outlines {
        id: JobId,
        outlines: Vec<Outline>,
    },
    /// The cut of this job, and of all earlier ones, is synced.
    CutSaved {
        id: JobId,
    },
    TopologySaved(Arc<Topology>),
    PolicySaved {
        id: JobId,
    },
    TermsSaved {
        id: JobId,
    },
    PledgeSaved {
        id: JobId,
    },
    AttendanceSaved {
        id: JobId,
    },
    /// These batches failed their checksums, on a read or in the background scrub, and are no longer held.
    Damaged {
        lane: LaneId,
        range: Range<Offset>,
    },
    /// `put_off` is worth another try. `total` is how much smaller freeing has made all that the disk holds.
    Freed {
        id: JobId,
        put_off: Vec<(LaneId, Range<Offset>)>,
        total: u64,
        lacking: Vec<Lack>,
        stock: Stock,
    },
    /// Answers each [`Job::Release`] with the batches that are no longer held.
    Released {
        lane: LaneId,
        ranges: Ranges,
    },
    /// Answers each [`Job::Truncate`] likewise.
    Truncated {
        lane: LaneId,
        ranges: Ranges,
    },
    /// One of several compacted copies of these batches was damaged. The others may lack some of its data.
    Thinner {
        lane: LaneId,
        range: Range<Offset>,
    },
    /// What damaged files may still serve: batches of a cut that are not held, and the bytes saved from such.
    Scraps(LaneRanges),
    /// Sent about once a second.
    Space {
        free: u64,
        total: u64,
    },
    /// A sync or a write failed for a reason other than space. The disk is out of service.
    Broken(String),
}
