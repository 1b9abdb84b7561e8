//! The messages of a round, in which a cutter gathers progress, proposes a cut and publishes it.

pub mod demand;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use plait_model::access::{Bearer, Policy};
use plait_model::cut::Elsewhere;
use plait_model::disk::absences::Recall;
use plait_model::history::seen::Seen;
use plait_model::ranges::LaneRanges;
use plait_model::status::WitnessState;
use plait_model::{
    Container, Cut, CutName, Deps, LaneId, LogId, NodeId, Offset, Position, Ranges, ShardId, SiteId, Time,
};
use serde::{Deserialize, Serialize};

use crate::early::EarlyCut;

use super::TopologyStamp;
use super::read_barrier::DoubtId;
use super::wan::{BandwidthShare, Demands};

use super::floor::{Borrowed, Checked, Consent, Revision, Survey};
use crate::Now;

/// A node's request for a round that begins later. The numbers of one process rise from a random start.
pub type Ticket = u64;

/// Zero, unless a cutter took over from rivals that did not hear each other. It then has a higher one than they.
/// Of two cutters with a majority, the higher prevails, and then the node with the higher number.
pub type Precedence = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToVoter {
    Poll(Arc<Poll>),
    Survey(Arc<Survey>),
    /// The site is full, and its deletes free nothing until it has the records up to here.
    Await(Arc<Cut>),
    /// If the checksum of its kept cuts is given, the revision has only those that have come or gone since the last.
    Revise {
        revision: Arc<Revision>,
        kept: Option<u32>,
    },
    /// `change` applies only on top of `base`; without one it is the whole cut.
    Propose {
        name: CutName,
        base: Option<CutName>,
        change: Arc<Cut>,
        /// What the cutter has heard since `base`, or else all of it.
        elsewhere: Option<Arc<Elsewhere>>,
        /// Given to nodes that are catching up, and while the cut is below it.
        prepared_floor: Option<Arc<Cut>>,
        /// Without a `base`: the stored cuts that the cutter has left out.
        superseded: Option<Arc<Cut>>,
        /// So is the cut of any disk that has yet to take part.
        supersedes_all: bool,
        /// It covers the cut.
        seen: Seen,
        /// As in [`Poll`].
        metadata_only: bool,
    },
    /// A majority has the cut on disk, and its round began after these tickets were drawn.
    Publish {
        name: CutName,
        tickets: Arc<BTreeMap<NodeId, Ticket>>,
        /// Given when a node catches up by this.
        policy: Option<Arc<Policy>>,
    },
    /// The whole directory, for a node that missed a change.
    Directory {
        term: u64,
        news: News,
        /// The nodes to pass it on to.
        onward: Vec<NodeId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToCutter {
    Report(Box<Report>),
    Consent(Box<Consent>),
    Stored {
        name: CutName,
        witness: Witness,
    },
    /// The node has news, or with a ticket, needs a round.
    Nudge(Option<Want>),
    LacksCut,
    /// The node takes none whose floor is below its own.
    LacksRevision {
        floor: Arc<Cut>,
    },
    /// The node has the directory of this term up to this step.
    LacksDirectory {
        term: u64,
        step: u64,
    },
}

/// Opens a round. It is repeated as a heartbeat for as long as the round lasts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub round: CutName,
    /// The cutter hears from a majority.
    pub quorate: bool,
    pub precedence: Precedence,
    /// The site cannot know what it has published, and gives no views.
    pub waiting: bool,
    /// The nodes that the cutter does not hear.
    pub unheard: Vec<NodeId>,
    /// The checksum of its table of absences.
    pub absences: u32,
    pub echo: Echo,
    /// The digest of the cutter's policy, while it or another node is catching up.
    pub policy: Option<u64>,
    /// The round may let a restarted node count again.
    pub admitting: bool,
    /// Another round will follow without a nudge.
    pub busy: bool,
    pub published: Option<CutName>,
    /// That cut has all of the site's past that its own nodes or other sites can give back.
    pub recalled_all: bool,
    /// The site's median clock.
    pub clock: Option<Time>,
    /// It covers all that the site has published. `None` while the site lacks a part of that.
    pub seen: Option<Seen>,
    pub topology: TopologyStamp,
    pub news: News,
    pub contacts: BTreeMap<SiteId, Contact>,
    /// Sealed offsets that too few replicas have been fed.
    pub unindexed: Vec<(LaneId, Offset)>,
    /// The other sites' lanes that reach this one much later than the rest.
    pub late: Vec<LaneId>,
    /// The site's own logs that wait for the rest of a lane that has ended.
    pub stranded: Vec<(LaneId, LogId)>,
    /// Primaries may leave out the logs that have long stood still.
    pub is_brief: bool,
    /// How long entries wait for the index, at the median node.
    pub index_wait: Duration,
    /// Given only while some node wants it.
    pub remote_cut: Option<Arc<RemoteCut>>,
    pub bandwidth_shares: Vec<BandwidthShare>,
    /// The id of the cutter's last revision, or zero.
    pub revision: u64,
    /// A flush or a log waits for the holders to sweep.
    pub awaits_sweeps: bool,
    /// The published cut may lack a record that a superseded one had, until those sweeps. Nodes give no views meanwhile.
    pub is_recovering: bool,
    /// The site may lack bytes that its records name, so its own flushes need its cutter's word too.
    pub metadata_only: bool,
}

/// What other sites have published and this one has not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RemoteCut {
    /// The part that the index has.
    pub ready: EarlyCut,
    /// How far primaries should fetch index records ahead of the data.
    pub goals: BTreeMap<LaneId, Offset>,
    /// Only the last moments are missing from `ready`.
    pub current: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub ticket: Ticket,
    /// The node does not count yet.
    pub admit: bool,
}

/// A node's report and its word that it has stored the cut count together only if this is the same in
/// both. Otherwise it has restarted, or has helped to readmit a node whose earlier word may be void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub incarnation: u64,
    pub admissions: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskOrigin {
    /// It is proven to be current, or its node has caught up since it started.
    Original,
    /// It is not known to be a copy, but may have gone back to a snapshot while its machine was off.
    Unproven,
    /// A copy whose node has yet to hear the present topology.
    Restored,
    /// A copy whose node has heard that.
    Informed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// When the poll that it answers was sent.
    pub polled: Now,
    pub round: CutName,
    pub witness: Witness,
    /// The node has caught up: a round that began after this process did has been published.
    pub counts: bool,
    pub has_data: bool,
    /// The members that were added while it ran, and that it has never known to have data, each with the first process that it heard of.
    pub novices: Vec<(NodeId, Option<u64>)>,
    /// Another site says that no other process of this node can have gone on with half of the site.
    pub is_certified: bool,
    /// An operator is telling the node that the site's disks are current.
    pub is_vouched: bool,
    pub disk: DiskOrigin,
    /// Its policy, if the poll gave the digest of another.
    pub policy: Option<Arc<Policy>>,
    pub want: Option<Want>,
    /// The node has had early reads lately.
    pub wants_remote_cut: bool,
    /// The join of all cuts that the node has, unless that is one of this cutter's.
    pub known: Option<Arc<Cut>>,
    /// Given along with `known`.
    pub elsewhere: Option<Arc<Elsewhere>>,
    pub seen: Option<Seen>,
    /// So are its prepared floor and its floor.
    pub pledged: Option<(Arc<Cut>, Arc<Cut>)>,
    pub offers: Vec<Offer>,
    /// Where all of its ready replicas are beyond that cut, in the lanes that it reports; `None` if it has none.
    pub indexed: Option<Vec<(LaneId, Offset)>>,
    /// How long entries wait at the slowest of those.
    pub index_wait: Option<Duration>,
    /// Given when the cutter may not have it.
    pub node_report: Option<Arc<NodeReport>>,
    /// Where the node report's open ranges end now.
    pub tails: Vec<(LaneId, Offset)>,
    pub checked: Checked,
    pub space: Space,
    pub demands: Demands,
    /// How much of its machine's processor time is taken, by anyone, in percent.
    pub busy: Option<u8>,
    /// How long it has lately had to wait for its disk or its processor.
    pub delay: Duration,
    /// It has been waiting for most of the last second.
    pub is_swamped: bool,
    /// How long its batches have lately taken to seal, if it has steady writers.
    pub seal: Option<Duration>,
    pub clock: Time,
    pub topology: TopologyStamp,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Space {
    pub free: u64,
    pub total: u64,
    /// How much less the disk's ranges take than they did when they were written.
    pub freed: u64,
}

/// A lane is sealed to `upto`, and these are all the needs below it that the primary's cut leaves open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub lane: LaneId,
    pub upto: Offset,
    pub time: Time,
    /// The latest times of the chunks that follow no need. A cut may have one once it takes the lane to that offset.
    pub times: Vec<(Offset, Time)>,
    /// In order within each log.
    pub needs: Vec<(LogId, Need)>,
    /// If given, no other log that the cut holds back may move. Their needs are left out, and lie within that cut's `upto`.
    pub only: Option<Vec<LogId>>,
    /// How far a log's later needs go into the lanes that its first waits for.
    pub furthest: Vec<(LogId, Position)>,
}

/// What a cut must have before it takes a log's chunks between two batch boundaries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need {
    pub from: Offset,
    pub end: Offset,
    pub deps: Deps,
    pub kind: NeedKind,
    /// The latest time in the log before its next need. Zero if the primary has not read that.
    pub time: Time,
    /// Credentials that must not be revoked.
    pub unchecked: Option<Box<Bearer>>,
    pub borrowed: Option<Box<Borrowed>>,
    /// The log's container, if the chunk shows it.
    pub container: Option<Container>,
    /// See [`plait_model::batch::BatchIndex::unproven`].
    pub is_unproven: bool,
    /// Enough of the id of the log's session to tell it from others, if the chunk shows it.
    pub session: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NeedKind {
    /// One chunk.
    Plain,
    /// An atomic change whose last chunk has not come.
    Unfinished,
    /// An atomic change in several chunks, which a cut takes whole.
    Finished,
    /// The primary has not looked at these chunks, or leaves them out to keep its offer short.
    Unknown,
}

/// The end of a range that is still growing.
pub const OPEN: Offset = Offset::MAX;

/// What a node's last batch of a lane says of how far that was sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    Unread,
    /// It is from before 0.5.0.
    Unstated,
    Upto(Offset),
}

/// What a node says of itself. It changes rarely, and only guides others: each answers from what it
/// really has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub incarnation: u64,
    /// The lanes that it is the author of.
    pub lanes: Vec<LaneId>,
    pub standing: Standing,
    pub room: Room,
    /// Its retention window.
    pub retention: Option<Duration>,
    /// Its length of history.
    pub history: Option<Duration>,
    /// It may be on an empty or older disk.
    pub doubt: Option<DoubtId>,
    /// It counts as a witness all the same, since the only silent nodes were excluded.
    pub is_excused: bool,
    pub recall: Recall,
    /// From a cutter's node: the nodes that hide no write, though they are silent.
    pub excluded: Vec<NodeId>,
    /// From a cutter's node: the silent nodes that may have the last copy of a write which its site, or a retired one, made.
    pub unheard: Vec<NodeId>,
    /// It has recovered the votes on locks, since it started and since the site's nodes last changed.
    pub has_votes: bool,
    /// As in its [`Report`].
    pub has_data: bool,
    /// The last topology that is synced on its disk.
    pub topology: TopologyStamp,
    /// For the site's lanes in which it has batches beyond a gap.
    pub seals: BTreeMap<LaneId, Seal>,
    /// Its replicas, and whether each is caught up.
    pub replicas: Vec<(ShardId, bool)>,
    /// The shards whose replicas here do not catch up.
    pub stuck: Vec<ShardId>,
    /// A lane's last range may end at [`OPEN`].
    pub holdings: BTreeMap<LaneId, Ranges>,
    /// The compacted copies that may lack bytes which records name.
    pub in_doubt: LaneRanges,
    /// Named bytes that it lacks, and has found at no holder.
    pub gone: LaneRanges,
    /// The parts of those two in which it has all that the cut showed at the revision of its last sweep.
    pub excused: LaneRanges,
    /// The whole batches in which its last sweep missed bytes that another holder may have.
    pub metadata_only: LaneRanges,
    /// How many archived bytes it lacks that another node of the site may have.
    pub archived_sought: u64,
}

impl NodeReport {
    /// The parts of its holdings that are no copies, because bytes that records name there may be absent.
    pub fn lacks(&self, lane: LaneId) -> Ranges {
        self.in_doubt.of(lane).iter().chain(self.gone.of(lane).iter()).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Fit,
    /// Its disk, or its way to its partners, takes seconds, or it has only just ended a pause.
    Slow,
    Full,
}

/// How much of a disk is free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    /// Over half.
    Ample,
    #[default]
    Enough,
    /// Under a third.
    Scarce,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    #[default]
    Up,
    Down,
    /// Down for so long that its copies and replicas are being replaced.
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub node_report: Arc<NodeReport>,
    pub presence: Presence,
    /// The copies that its site's cutter has moved to it from strained nodes.
    pub duties: Vec<Duty>,
    /// The shards that the cutter has made it a home of, ahead of the ring.
    pub pinned: Vec<ShardId>,
    /// It has long been much slower than the rest of its site, and sends its writers away.
    pub avoided: bool,
    /// Its last process ended soon after a restart, and this one has yet to last.
    pub unsteady: bool,
}

impl Listing {
    /// A node that keeps restarting finishes nothing, so it ranks with the slow, whatever its node report says.
    pub fn standing(&self) -> Standing {
        self.node_report.standing.max(if self.unsteady { Standing::Slow } else { Standing::Fit })
    }

    /// As the node's own site last knew it.
    pub fn witness_state(&self) -> WitnessState {
        match self.presence == Presence::Up && !self.node_report.lanes.is_empty() {
            true => WitnessState::of_one_that_answers(
                self.node_report.doubt.is_some() && !self.node_report.is_excused,
            ),
            false => WitnessState::Silent,
        }
    }
}

/// Keeping one of a site's two copies of the lanes that a node writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Duty {
    pub author: NodeId,
    /// The partner's copy rather than the primary's.
    pub second: bool,
}

/// The listings that changed between two steps of one cutter's directory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    pub since: u64,
    pub upto: u64,
    pub listings: Vec<(NodeId, Listing)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub cutter: NodeId,
    pub reachable: bool,
    /// The two cutters hear each other. If only one does, it may be through a third node.
    pub straight: bool,
    /// Each node that is listed as up there has answered since the last restart of a node at any site.
    pub is_current: bool,
}

/// What one site's cutter tells another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    pub term: u64,
    pub quorate: bool,
    pub precedence: Precedence,
    pub cut: Arc<Cut>,
    /// False while the cutter has only proposed cuts.
    pub is_published: bool,
    /// The site is publishing, and the cut has all that its disks are known to hold.
    pub complete: bool,
    /// It covers the parts of the cut of which no live node has a copy with its bytes.
    pub lacks: LaneRanges,
    /// Earlier cuts of the receiver's site, if it has forgotten their names. The sender's site has all they hold.
    pub forgotten: Option<Arc<Cut>>,
    /// The listings of its own site.
    pub news: News,
    /// Comes with the first listings, so that a new or emptied site has it before it fetches anything.
    pub prepared_floor: Option<Arc<Cut>>,
    /// The receiver is as old as the sender, or such a site has told the sender its prepared floor.
    pub knows_prepared_floor: bool,
    /// The term and step up to which it has the receiver's listings.
    pub received: (u64, u64),
    pub roll_call: RollCall,
    /// The receiver's digests reach it.
    pub hears: bool,
    /// By its sender's own clock.
    pub sent: Duration,
    /// The term and that time of the last digest that came the other way.
    pub answers: Option<(u64, Duration)>,
    pub topology: TopologyStamp,
}

/// Each node that the sender lists as up at its `step` has answered since it had `received` that much.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RollCall {
    pub received: (u64, u64),
    /// Like [`Digest::answers`], as of then.
    pub answers: Option<(u64, Duration)>,
    pub step: u64,
}

/// Lets a node tell a poll that is new from one that was long on its way. The times are the cutter's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub sent: Duration,
    /// The cutter has each node's answer to a poll from this time on, but for those that are unheard or `behind`.
    pub since: Now,
    pub behind: Vec<NodeId>,
}
