//! The messages that move the floor: a cutter surveys its site, and the sites exchange accounts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use plait_model::history::{History, Leased, Lengths, Reach};
use plait_model::ranges::LaneRanges;
use plait_model::retained::{Claim, Unfinished};
use plait_model::status::FloorHold;
use plait_model::{Cut, LaneId, NodeId, Offset, Retained, Time};
use serde::{Deserialize, Serialize};

use super::TopologyStamp;

/// Some nodes, each with the incarnation of its process.
pub type Processes = BTreeMap<NodeId, u64>;

/// Gives every node the prepared floor to store, and asks how much further that could go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub term: u64,
    /// It rises within a term.
    pub id: u64,
    /// The site's cut as it was `retention` ago.
    pub goal: Arc<Cut>,
    pub retention: Duration,
    pub prepared_floor: Arc<Cut>,
    /// The last survey after which the site's cut has taken in all that its answerers held, and what follows for them.
    pub counted: Option<(u64, Arc<Count>)>,
}

/// A process has on its disk all that it has helped to acknowledge and that the site's cut may lack. Its disk may have
/// been replaced, though, so what an earlier one acknowledged with a silent node may be only there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub silent: BTreeSet<NodeId>,
    /// All data that such a record can name lies below this, or on a silent node's disk.
    pub spared: Arc<Cut>,
}

impl Count {
    /// Whether it speaks for a survey that these nodes do not answer.
    pub fn allows(&self, silent: &BTreeSet<NodeId>) -> bool {
        self.silent.is_empty() || (!silent.is_empty() && silent.is_subset(&self.silent))
    }
}

/// The node has the survey's prepared floor on its disk, and refuses what that does not allow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Consent {
    pub id: u64,
    pub incarnation: u64,
    pub topology: TopologyStamp,
    /// The node's own lanes. Every record there that the prepared floor does not allow is sealed, and lies below these.
    /// A node that is late gives none, and so no consent: it only tells of its leases.
    pub ends: Option<[(LaneId, Offset); 2]>,
    /// How far the node would have the prepared floor go and why, if that is short of the goal.
    pub short: Option<(Arc<Cut>, FloorHold)>,
    /// Its prepared floor, if that goes beyond the survey's.
    pub prepared_floor: Option<Arc<Cut>>,
    pub count: Option<Arc<Count>>,
    pub history: HistoryProposedFloor,
}

/// What a node wants of its site's history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryProposedFloor {
    pub length: Duration,
    /// What it takes on the node's disk.
    pub bytes: u64,
    /// Its disk has no room for more.
    pub reach: Reach,
    pub leased: Leased,
}

/// No node of a site will acknowledge a record that `prepared_floor` does not allow, and those acknowledged lie below `ends`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promise {
    pub prepared_floor: Arc<Cut>,
    pub ends: Arc<Cut>,
    /// Apart from any that only a silent node has, which name no data beyond this.
    pub spared: Arc<Cut>,
}

/// What one site's cutter tells another's. The proposed floor and the promise are of the nodes in that topology.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub topology: TopologyStamp,
    /// The site's nodes have stored it.
    pub prepared_floor: Arc<Cut>,
    pub floor: Arc<Cut>,
    /// The site has no use for what is superseded in this cut.
    pub proposed_floor: Option<Arc<Cut>>,
    pub promise: Option<Promise>,
    pub holds: Vec<FloorHold>,
    /// For a [`Count`] after this survey, it asks how far the others have published. Early views may have read that.
    pub asks: Option<u64>,
    pub answers: BTreeMap<u64, Arc<Cut>>,
}

/// What a cutter has its site retain. Holders sweep by it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revision {
    pub term: u64,
    /// It rises within a term.
    pub id: u64,
    /// It follows the revisions from this one on.
    pub oldest: u64,
    pub retained: Arc<Retained>,
    pub history: Arc<History>,
    pub lengths: Arc<Lengths>,
    pub unfinished: Arc<Unfinished>,
    pub permit: Arc<Permit>,
    /// It covers the parts of the site's cut of which it has no copy with its bytes. What the records
    /// that name those would replace stays: it may be all that is left if another site is lost.
    pub lacked: Arc<LaneRanges>,
    /// That leaves out so many of the topology's lost ranges, which a replica must therefore know.
    pub losses: usize,
    /// If there are any: what the site would retain for its cut and that cut's snapshots alone. No flush needs more.
    pub shown: Option<Arc<Retained>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    /// Those that took part in the survey behind a floor. Only they may free.
    pub processes: Processes,
    /// They free nothing below this.
    pub spared: Arc<Cut>,
}

/// By which revision of the polling cutter a node's copies have all the blocks that records name, and will keep
/// them. The ranges that its node report lists are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Checked {
    No,
    Swept(u64),
    /// Nothing has been freed from them, and nothing will be by an earlier revision.
    Whole(u64),
}

/// The stored data that some chunks name, or may uncover.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Borrowed {
    pub claim: Claim,
    /// They cover the blocks.
    pub ranges: LaneRanges,
    /// No later batch has [cleared](plait_model::batch::BatchIndex::cleared) them, so they are not acknowledged.
    pub is_uncleared: bool,
    /// Its primary has yet to read a stretch that may clear it.
    pub is_undecided: bool,
    /// The first place that its primary has not read, where a batch may clear them. `None` if there is none.
    pub may_clear_at: Option<Offset>,
    /// Their earliest stamp, if they take something from a path. That uncovers the writes there which they had not seen.
    pub departs: Option<Time>,
}

impl Borrowed {
    /// A lane's ranges become one when they are more.
    pub const MOST_RANGES: usize = 64;

    /// Whether `floor` may have passed what they need. A claim that states only the places of their own blocks says
    /// nothing of the writes that they missed, so the stamp counts too.
    pub fn is_passed_by(&self, floor: &Cut) -> bool {
        !self.claim.allows(floor) || self.departs.is_some_and(|time| time <= floor.time)
    }

    pub fn merge(&mut self, other: &Borrowed) {
        self.claim.merge(&other.claim);
        self.is_uncleared |= other.is_uncleared;
        self.departs = self.departs.or(other.departs);
        self.ranges.extend(other.ranges.iter());
        self.ranges.coarsen(Self::MOST_RANGES);
    }
}
