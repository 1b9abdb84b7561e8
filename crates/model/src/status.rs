//! One site's account of itself and of the others, as its cutter sees them.

pub mod inventory;
mod placed;
mod witness;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::inventory::{Holdings, Inventory};
pub use self::placed::{Leftovers, Placed};
pub use self::witness::WitnessState;
use crate::query::Voided;
use crate::topology::MemberState;

/// No list of a status is longer.
pub const MOST_LISTED: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub site: String,
    pub cutter: String,
    pub topology_version: u64,
    /// Whether cuts are being published, which takes a majority of the site's nodes.
    pub publishing: bool,
    /// Why the site gives no views, though a majority of its nodes runs.
    pub waiting: Option<Waiting>,
    /// Every other site was heard lately, each has all that the other has, no range is missing, and
    /// no log is held back for anything that is still on its way.
    pub caught_up: bool,
    pub nodes: Vec<NodeStatus>,
    /// The silent nodes that may have the only copy of an acknowledged write.
    pub hiding: Vec<String>,
    /// The silent nodes that are known to hide none.
    pub excluded: Vec<String>,
    /// The nodes that have been silent since before an operator vouched. They may yet bring an unacknowledged write.
    pub vouched_over: Vec<String>,
    /// The nodes, at any site, that have been silent since another site restarted or was retired. They may have the last
    /// copy of one of its writes.
    pub unheard: Vec<String>,
    pub links: Vec<LinkStatus>,
    /// Those that have stood still longest come first.
    pub held_back: Vec<HeldBack>,
    /// The logs that wait for the rest of a lane that has ended. They are kept, and nothing waits for them.
    pub stranded: Vec<HeldBack>,
    /// The logs that stop at a late record which no batch says was acknowledged. Nothing waits for those either.
    pub dropped: Vec<HeldBack>,
    /// Logs that never show, because their credentials turned out to be revoked.
    pub unshown: Vec<Unshown>,
    /// The files that lost writes in the last week, the latest first. A client adds them, if the index answers.
    pub voided: Option<Vec<Voided>>,
    /// Likewise, the files that a client could not save, and whose bytes it has kept.
    pub unsaved: Option<Vec<Voided>>,
    /// Likewise, how many paths have a conflict between sites: in all, and in each container.
    pub conflicts: Option<u64>,
    pub conflicts_in: BTreeMap<String, u64>,
    /// Bytes written at this site that no other site is known to have.
    pub unflushed_bytes: u64,
    /// Bytes with fewer copies on this site's live, active nodes than it should keep.
    pub short_of_copies_bytes: u64,
    /// Ranges that some site's cut includes and no live node at any site is known to hold.
    pub missing: Vec<Missing>,
    /// Ranges that no live node holds, before batches that no cut needs and that were made while those ranges were
    /// unsealed. A crash leaves those among writes that were never acknowledged.
    pub gaps: Vec<Missing>,
    /// The lanes that have ended, and of which more is known to have been written.
    pub ended: Vec<Ended>,
    /// Bytes that this site's records name, and that it has sought at every holder in vain.
    pub gone_bytes: u64,
    /// Those of them that have been declared lost.
    pub declared_bytes: u64,
    /// Whether every shard of the topology's layout has two ready replicas on active nodes.
    pub index_complete: bool,
    pub floor: FloorStatus,
    /// The site keeps only the containers that are placed there.
    pub placed_only: bool,
    pub placed: Vec<Placed>,
    /// The placed containers whose writes the site took while it did not know that. A client adds them.
    pub misplaced: Vec<String>,
}

impl Status {
    /// All that an operator could declare lost: what is missing, gaps, freed bytes, and the rest of lanes that have ended.
    pub fn absent(&self) -> impl Iterator<Item = &Missing> {
        let freed = self.held_back.iter().chain(&self.stranded).flat_map(|log| &log.lacks);
        self.missing
            .iter()
            .chain(&self.gaps)
            .chain(freed)
            .chain(self.ended.iter().flat_map(|lane| &lane.missing))
    }

    /// The logs that are held back, for whatever reason.
    pub fn logs_mut(&mut self) -> impl Iterator<Item = &mut HeldBack> {
        self.held_back.iter_mut().chain(&mut self.stranded).chain(&mut self.dropped)
    }
}

/// Too few of the site's nodes have kept running for it to know what it has published.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiting {
    ForAnotherSite,
    /// No other site can speak for its past.
    ForNodes,
    ForTopology {
        version: u64,
    },
    ForData {
        bytes: u64,
    },
    /// Its disks are copies or unproven, so their topology may lack a site, a placement or a removal.
    ForPlacement,
    /// It was vouched for, but its disks lack a part of what they have published.
    ForLostBatches,
    /// It was vouched for, but its disks have never caught up.
    ForFirstData,
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("it has restarted, and waits ")?;
        match self {
            Self::ForAnotherSite => f.write_str(
                "to hear from another site that its disks are current (if you know that they are, run \
                 `plait admin vouch`)",
            ),
            Self::ForPlacement => f.write_str(
                "to hear the present placement and sites from a node that was not restored, or from all other sites (its \
                 disks are copies, or it has rebooted; if they are the newest that are left, run `plait admin vouch`)",
            ),
            Self::ForLostBatches => f.write_str(
                "for another site, since its disks lack data that they have published and so cannot be vouched for (if \
                 the other sites are gone for good, run `plait admin retire`)",
            ),
            Self::ForFirstData => f.write_str(
                "for a site that has the data, since its own disks are new and cannot be vouched for (in a new \
                 cluster, vouch for the first site)",
            ),
            Self::ForNodes => f.write_str("for more of the nodes that have its data (start them, or if you know that the others' disks are current, \
                 run `plait admin vouch`)"),
            Self::ForTopology { version } => write!(f, "for version {version} of the topology"),
            Self::ForData { bytes } => write!(f, "to catch up with another site, by {bytes} bytes"),
        }
    }
}

/// A log that a node took before it had caught up with the revocations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unshown {
    pub principal: String,
    /// The log's home node.
    pub node: String,
    pub lane: String,
    pub log: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub address: String,
    pub state: MemberState,
    pub up: bool,
    /// It has started, and the site has yet to make sure that no write rests on the disk that it had before.
    /// Or it has yet to learn which locks are held.
    pub in_doubt: bool,
    pub has_room: bool,
    pub held_bytes: u64,
    /// What it has reclaimed of the ranges that it holds, as of its last sweep. `held_bytes` leaves it out.
    pub freed_bytes: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
    pub ready_shards: Vec<String>,
    pub building_shards: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub site: String,
    /// Since that site was last heard; `None` if this cutter never has.
    pub silent_s: Option<f64>,
    /// What it says of each of its nodes that are up is no older than this.
    pub news_age_s: Option<f64>,
    pub reachable: bool,
    /// It is heard, but too few of its nodes run for it to confirm a flush.
    pub lacks_majority: bool,
    /// It is heard, but nothing from this site reaches it, so it confirms no flush.
    pub is_one_way: bool,
    /// The age of the newest cut of that site that is wholly visible here; `None` if there is none.
    pub lag_s: Option<f64>,
    /// Bytes that were visible there and are not here, as of when it was last heard.
    pub lag_bytes: u64,
    /// Bytes that are visible here and were not there.
    pub lead_bytes: u64,
}

/// A log whose next chunk waits for something that the site does not yet show.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldBack {
    /// The log's home node.
    pub node: String,
    pub lane: String,
    pub log: u64,
    /// Absent while the site works that out, and for a client that may not read it.
    pub container: Option<String>,
    pub at: u64,
    /// How long this cutter has seen it stand there.
    pub held_s: f64,
    /// Freed bytes that its next records name and no site has. It waits until a disk brings them back, or they are
    /// declared lost.
    pub lacks: Vec<Missing>,
    /// Empty while the site works that out.
    pub waits_for: Vec<Awaited>,
}

impl HeldBack {
    /// Whether it waits for records or bytes of this lane.
    pub fn awaits(&self, lane: &str) -> bool {
        self.waits_for.iter().any(|it| it.lane == lane) || self.lacks.iter().any(|it| it.lane == lane)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Awaited {
    pub node: String,
    pub lane: String,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    pub lane: String,
    pub from: u64,
    pub to: u64,
    /// Its site is retired, and no site that is left has published it. So its lane can end before it.
    pub unpublished: bool,
}

/// A retired site's lane, whose rest an operator has stopped waiting for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ended {
    pub lane: String,
    /// What would be listed as missing otherwise.
    pub missing: Vec<Missing>,
    /// The batches that this site has beyond that. They are read only once it is declared lost.
    pub unindexed_bytes: u64,
}

/// How far behind the site's cut the floor is, below which space is reclaimed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FloorStatus {
    pub retention_s: f64,
    /// Bytes that became visible within the retention window.
    pub in_window_bytes: u64,
    /// Bytes that are older than the window, and that the floor has yet to pass.
    pub overdue_bytes: u64,
    pub held_by: Vec<FloorHold>,
    /// The length of history, where a container has none of its own.
    pub history_s: f64,
    /// Every container can be read as of this time or later, in RFC 3339. `None` if no history has been given up yet.
    pub history_since: Option<String>,
    /// About what history takes on the site's disks together.
    pub history_bytes: u64,
    /// The site knows what it has published: it is not [`Status::waiting`], and has not just started.
    pub sure: bool,
    /// The site lacks records that come before the floor, as a new one can, and serves no reads until it has them.
    pub unreached: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FloorHold {
    /// A node or a site.
    pub by: String,
    pub cause: HoldCause,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldCause {
    Silent,
    /// It has not run for long enough to know what is in use.
    Starting,
    /// It has yet to show what is older than the window.
    Behind,
    /// Its retention window is longer than the cutter's.
    LongerWindow,
    /// A session of this principal holds an old view, or has staged data.
    Lease(String),
    /// Its index cannot list the snapshots.
    NoIndex,
}
