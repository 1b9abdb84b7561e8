//! Messages between a session and its home node. One connection carries one log.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use plait_model::access::{Allowance, KeyId, Policy, Quota, SessionKey, Shown, Usage, Voucher};
use plait_model::change::Payload;
use plait_model::condition::Condition;
use plait_model::cut::EVERY_LOG;
use plait_model::history::{AsOf, HistoryQuery, Steps};
use plait_model::late::{Fate, Fills};
use plait_model::lost::{Hidden, LostQuery, salvaged};
use plait_model::page::Pages;
use plait_model::query::{Detail, Entries, Event, File, GrowthCursor, Share, Stat, Voided};
use plait_model::resend::{Unforwarded, Whereabouts, Writes};
use plait_model::retained::Claim;
use plait_model::search::{Search, Searched};
use plait_model::status::{Inventory, Leftovers, Status};
use plait_model::topology::{Departure, Lost, ZoneId};
use plait_model::{
    Change, Container, Cut, CutName, Deps, LaneCut, LaneId, NodeId, Offset, Path, Piece, Position, ShardId,
    SiteId, Time, Topology, View,
};
use serde::{Deserialize, Serialize};

use super::catch_up::{CatchUp, Lag};
use super::locks::{Grant, LockCall, LockResult};
use crate::Error;
use crate::early::{Early, EarlyCut};

pub type CallId = u64;
/// Numbers a session's operations. They rise, and a resent operation keeps its number.
pub type Seq = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Hello(Hello),
    Write(Op),
    /// After a refusal the node discards writes until it gets this.
    Resume,
    Call {
        id: CallId,
        basis: Basis,
        call: Call,
    },
    Cancel(CallId),
    /// What the session's open views and staged data need, in place of what it last said, and for
    /// how long it has held leases without a break.
    Lease(Claim, Duration),
    Ping,
    /// The latest that the session has been given.
    Allowance(Allowance),
    /// What the session's next operations depend on in other containers, as earlier nodes have signed it.
    Shown(Vec<Shown>),
    /// Answers [`Reply::Challenge`].
    Present,
}

/// How many proofs a [`Request::Shown`] may have.
pub const MOST_SHOWN: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub key: SessionKey,
    pub container: Container,
    /// The client's host name, to find it a home on its own machine.
    pub machine: String,
    /// The session is new, and has yet to learn the site's time.
    pub opening: bool,
    pub zone: ZoneChoice,
}

/// Which zone a session is for. Clients keep no table of placements, since a stale one would send data astray.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ZoneChoice {
    /// That of its container.
    #[default]
    Any,
    /// Likewise, and it must be this one, where the session has been.
    Since(ZoneId),
    /// This one. If the container belongs in another, the session can only read and delete.
    Named(ZoneId),
    /// The old copies of a zone that the site has left. It too can only read and delete.
    Left(Departure),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    pub path: Path,
    pub change: Change,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Op {
    pub seq: Seq,
    pub time: Time,
    /// See [`plait_model::history::seen::Outlook::lead`].
    pub lead: Time,
    pub deps: Deps,
    /// Its session has early views, so its earlier operations may follow what its site does not show.
    pub is_early: bool,
    /// It was sent before, perhaps to another node.
    pub is_resent: bool,
    pub edits: Vec<Edit>,
    /// Becomes the last piece of every edit. Without an edit it is staged, and the
    /// acknowledgement says where.
    pub payload: Option<Payload>,
    /// The next operation belongs to the same atomic change.
    pub more: bool,
    /// Added to the session's id in its order key. So one atomic change can have several records of a path, and no
    /// other writer's sorts between them.
    pub part: u8,
    /// The cut at which it read the pieces that it names. Without one, they are staged.
    pub source: Option<Arc<Cut>>,
    /// The edits are to the records of the container's snapshots: they name `source`, or else are deleted.
    pub snapshot: bool,
    /// The session has writes that a node took before it had caught up, and that may not show yet.
    pub follows_unchecked: bool,
    /// For the blocks that the edits name, in order, if the node gave any.
    pub vouchers: Vec<Voucher>,
    /// It is refused unless the session still has these.
    pub locks: Vec<Grant>,
    /// The bytes that the same write has staged before this block. Its commit is held to the quota whatever this says.
    pub staged_before: u64,
    /// A program waits for its acknowledgement, so its batch should not wait for other writes.
    pub is_awaited: bool,
    /// Its edits are made through a file that stays [open](plait_model::unfinished).
    pub is_unfinished: bool,
}

impl Op {
    /// It only gives a record to a directory that exists through its files, so that a delete or a change of attributes
    /// can follow. That takes no more room than they do.
    pub fn only_keeps_dir(&self) -> bool {
        matches!(self.edits[..], [Edit { change: Change::EnsureDir { .. }, .. }]) && self.payload.is_none()
    }

    /// It gives a path to stored bytes that a loss has left in no file. From an administrator it needs no room or quota.
    pub fn salvages(&self) -> bool {
        self.source.is_some()
            && self.payload.is_none()
            && matches!(&self.edits[..], [edit] if salvaged::is_path(&edit.path))
    }

    /// Whether it may add bytes or a file to its container.
    pub fn adds(&self) -> bool {
        let moves = self.part > 0 || self.edits.iter().any(|edit| edit.change.moved().is_some());
        let adds = |edit: &Edit| {
            use Change::*;
            matches!(
                edit.change,
                Put { .. }
                    | PutInParts { .. }
                    | PutAndResend { .. }
                    | Append { .. }
                    | WriteAt { .. }
                    | Truncate { .. }
                    | EnsureDir { .. }
                    | SetDir { .. }
                    | Unsaved(_)
            )
        };
        self.payload.is_some() || (!moves && !self.only_keeps_dir() && self.edits.iter().any(adds))
    }

    /// The bytes of data that it carries, as they are stored.
    pub fn stored_len(&self) -> usize {
        self.payload.as_ref().map_or(0, |payload| payload.stored.len())
    }
}

/// What a session's next view must cover, captured once for each call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// The session has had no view yet, and needs one with all that the site had published, or
    /// acknowledged in the container, when it opened.
    pub fresh: bool,
    /// The cuts that it has read at.
    pub marks: Vec<CutName>,
    /// Its acknowledged positions that those may lack.
    pub own: Vec<Position>,
    /// The view is to be a dependency, so its cut may leave nothing out.
    pub whole: bool,
    /// The session reads the past.
    pub as_of: Option<AsOf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum At {
    /// The newest published cut, joined with the session's own positions.
    Latest,
    /// The first published cut that has the session's own positions and satisfies these.
    Published(Deps),
    /// A view that an earlier response gave.
    Pinned(View),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Read {
    /// Only the view itself.
    View,
    /// Nothing: the point is to wait for the view or, if it is pinned, to learn that a lease can keep it.
    Nothing,
    Stat(Vec<Path>),
    Get {
        paths: Vec<Path>,
        offset: u64,
        len: u64,
    },
    Layout(Path),
    /// See [`Detail::MoreLayout`].
    MoreLayout {
        path: Path,
        offset: u64,
        after: Option<plait_model::SessionId>,
    },
    /// The first pieces of a range, as a layout without vouchers.
    Pieces {
        path: Path,
        offset: u64,
        len: u64,
    },
    List {
        dir: Path,
        recursive: bool,
        after: Option<Path>,
        limit: u32,
        detail: Detail,
    },
    /// Lists the records of the container's snapshots: all of them, or those that were given `name`.
    Snapshots {
        name: Option<String>,
        after: Option<Path>,
    },
    /// With a `wait`, this and `Growth` move on to later cuts for that long while nothing changes.
    Changes {
        dir: Path,
        share: Option<Share>,
        /// For a cache: every path that was written outside these, even if it has ended as it began.
        gaps: Option<Vec<plait_model::gaps::Gap>>,
        since: Option<Arc<Cut>>,
        after: Option<Path>,
        wait: Duration,
    },
    Growth {
        path: Path,
        since: Option<Arc<Cut>>,
        from: Option<GrowthCursor>,
        wait: Duration,
    },
    /// Whether the site has any record of the container, even of a file that is gone.
    Written,
    /// Like `Written`, but only the records in the view count.
    Exists,
    /// When the entries of each directory last changed.
    EntryTimes(Vec<Path>),
    /// The files that lost writes lately, in all containers that the credentials can read.
    Voided,
    /// What became of what began at `born`, and of a write to it.
    Fate {
        path: Path,
        born: plait_model::OrderKey,
        write: Option<plait_model::OrderKey>,
    },
    /// How long the file is after its operations up to `key`.
    SizeAfter {
        path: Path,
        key: plait_model::OrderKey,
    },
    /// The layout of `from`, unless either path may be a directory's. That is all that a file's rename needs.
    PlainLayout {
        from: Path,
        to: Path,
    },
    /// A key up to which there has been something at the path or, with `below`, strictly below it, ever since `since`.
    /// If it is above `since`, that may have lasted longer.
    Lifespan {
        path: Path,
        below: bool,
        since: plait_model::OrderKey,
    },
    /// Whether any of these writes is void.
    AnyVoid {
        path: Path,
        fills: Fills,
    },
    /// About the container's writes that do not show.
    Lost(LostQuery),
    History(HistoryQuery),
    /// For all containers that the credentials can read.
    ConflictCounts,
    /// Those that the credentials can read.
    Containers {
        only_shown: bool,
    },
    /// If the index is split some other way, the answer is [`Value::Shards`].
    Search(ShardId, Box<Search>),
    /// The `most` latest writes of a regular file and, `with_base`, what lies under them.
    Writes {
        path: Path,
        most: u32,
        with_base: bool,
    },
    /// Some files of any container whose late writes wait to be forwarded.
    Unforwarded,
    /// The record at the path, and the condition of a put that is to replace only that.
    Seen(Path),
    /// Of the file that began at `born`.
    Whereabouts {
        path: Path,
        born: plait_model::OrderKey,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Read {
        at: At,
        read: Read,
    },
    /// A read at an early view, which may have writes whose data is still at other sites.
    ReadEarly {
        at: At,
        read: Read,
        early: Early,
    },
    /// Answered once another site holds the position and its causal past.
    /// `losses` is how many ranges were lost when the session, or the first that it carries on from, opened.
    Flush {
        position: Position,
        losses: u32,
    },
    /// Answered at a published cut with all that the site has acknowledged in the container. The session
    /// then depends on the whole of it.
    Gather,
    Lock(LockCall),
    /// Asks for the highest time that is published. The first must be of this very moment; later ones may be
    /// half a second old.
    Time {
        is_first: bool,
    },
    /// The site's disks are current. Answered once it gives views, with these revocations in force.
    Vouch(Policy),
    /// The same for another site, which the operator does not reach.
    VouchFor(SiteId, Policy),
    Status,
    Topology,
    CatchUp(Box<CatchUp>),
    /// What the node knows each other site to have published.
    Elsewhere,
    /// Replaces the topology with its next version.
    Reconfigure(Topology),
    /// Stops the node, and lets its data directory start again only at this address.
    MoveTo(String),
    /// The node's revocations and quotas.
    Policy,
    /// Adds to those. Answered once the node has the result on disk.
    Amend(Policy),
    /// The container's quota and what it holds, if it has a quota.
    Usage,
    /// Like [`Self::Gather`], but for the logs that are held back. So it never waits for another site.
    GatherUnheld,
    /// Answered at a published cut with all that the site has shown, and with every write at, above or below these paths
    /// that it has acknowledged to another session, as far as the nodes that are up know. It does not wait for a log that
    /// is held back for another site. Without paths, it is about all containers.
    Returned(Vec<Path>),
    /// What each node of a site holds.
    Inventory {
        site: SiteId,
        /// Each also tells the containers that this lane writes from here on, and is silent until it has read that.
        survey: Option<(LaneId, Offset)>,
    },
    /// What any site has outside its zones.
    Leftovers(SiteId),
    /// The same for this site, but only the old copies, and it waits for no node that is down.
    OldCopies,
    /// The status of any site.
    StatusOf(SiteId),
    /// Passes the node's policy to all members of the cluster but these, and takes in theirs.
    PolicySync {
        except: BTreeSet<NodeId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Welcome(Welcome),
    /// All operations up to `seq` are on disk on two machines, the last of them at `position`.
    Acked {
        seq: Seq,
        position: Position,
        staged: Vec<(Seq, Piece)>,
        /// One for each staged piece, if the session needs them to name those pieces.
        vouchers: Vec<Voucher>,
        clock: Time,
        /// The highest time in the site's cut, once the node has caught up.
        time: Option<Time>,
        /// The node may have missed later cuts.
        is_guess: bool,
    },
    /// This operation and those after it were not stored. If `elsewhere`, another node may take them.
    Refused {
        seq: Seq,
        error: Error,
        elsewhere: bool,
    },
    Done {
        id: CallId,
        result: Result<Response, Error>,
    },
    Pong,
    /// The node is making progress, but has stopped reading requests for now.
    Busy,
    /// The session should move to another node.
    Leave,
    /// The session can never work.
    Rejected(Error),
    /// The addresses of nodes to try next: some that have joined the site, or a better home.
    Joined(Vec<String>),
    /// For a session with limited credentials, to show to its later nodes.
    Allowance(Allowance),
    /// As in [`Welcome`], once there are more. It comes before any answer that goes by them.
    Lost(Vec<Lost>),
    /// The node has stood still, and takes the next write only once the session has answered.
    Challenge,
}

/// How long a session that has never heard the time waits for a majority's.
pub const GUESS_AFTER: Duration = Duration::from_secs(4);

/// How long a lease outlasts its last renewal, given [`Welcome::renewal`].
pub fn lease_term(renewal: Duration) -> Duration {
    renewal.saturating_mul(16).clamp(Duration::from_secs(2), Duration::from_secs(60))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Welcome {
    /// The site's median clock.
    pub clock: Time,
    /// The highest time in the site's published cut.
    pub time: Time,
    /// The node could not find that out.
    pub is_guess: bool,
    /// Some other live nodes of the site.
    pub nodes: Vec<String>,
    /// The first of them is on the client's machine, and this node is not.
    pub nearer: bool,
    /// This node is on the client's machine, and the first of them is not.
    pub is_beside: bool,
    /// The ranges that have been declared lost.
    pub lost: Vec<Lost>,
    /// The credentials allow no write.
    pub is_reader: bool,
    /// How often to renew leases.
    pub renewal: Duration,
    pub zone: ZoneId,
    /// A site that leaves a zone and returns has another id there.
    pub site: SiteId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub value: Value,
    /// The published cut that the call ran at, unless its view was pinned.
    pub mark: Option<CutName>,
    /// The own positions of the basis that this cut lacks.
    pub ahead: Vec<Position>,
    pub time: Time,
    pub decided_by: Vec<Position>,
    /// The whole view, if the caller asked for it or needs it to go on.
    pub view: Option<View>,
    /// The cut of an early read. `mark`, `ahead` and `view` then give only its published part.
    pub early: Option<EarlyCut>,
    /// For a session with limited credentials, that the site has shown [`Self::beyond_its_container`].
    pub proof: Option<Voucher>,
}

impl Response {
    /// What it can make its session depend on in other containers: awaited writes, whole lanes or a whole cut.
    pub fn beyond_its_container(&self) -> Deps {
        let (lanes, logs) = (self.decided_by.iter().filter(|it| it.log == EVERY_LOG), self.decided_by.iter());
        let lanes = Cut { lanes: lanes.map(|it| (it.lane, LaneCut::at(it.end))).collect(), ..Cut::default() };
        let mut deps = Deps { positions: Vec::new(), whole: (!lanes.lanes.is_empty()).then(|| lanes.into()) };
        if let Value::Nothing = self.value {
            let positions = logs.filter(|it| it.log != EVERY_LOG).copied().collect();
            deps.merge(Deps { positions, whole: self.view.as_ref().map(|view| view.cut.clone()) });
        }
        deps
    }
}

impl From<Value> for Response {
    fn from(value: Value) -> Self {
        Self {
            value,
            mark: None,
            ahead: Vec::new(),
            time: 0,
            decided_by: Vec::new(),
            view: None,
            early: None,
            proof: None,
        }
    }
}

/// A file and some of its bytes, from the offset that was asked for. They stop early when a reply is full.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub stat: Stat,
    pub data: Bytes,
}

impl Content {
    /// How many bytes of the range that was asked for are still to come.
    pub fn lacking(&self, offset: u64, len: u64) -> u64 {
        len.min(self.stat.size.saturating_sub(offset)).saturating_sub(self.data.len() as u64)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Nothing,
    Stats(Vec<Option<Stat>>),
    Contents(Vec<Option<Content>>),
    Layout(Option<Box<File>>),
    List(Pages<File>),
    Changes(Pages<Event>),
    Replaced,
    Grew {
        data: Bytes,
        next: Option<GrowthCursor>,
    },
    Time {
        site_is_waiting: bool,
        /// The site's median clock.
        clock: Time,
    },
    Lags(Vec<Lag>),
    Status(Box<Status>),
    Inventory(Box<Inventory>),
    Leftovers(Box<Leftovers>),
    Topology(Box<Topology>),
    Elsewhere(plait_model::cut::Elsewhere),
    Policy(Box<Policy>),
    Usage(Option<(Quota, Usage)>),
    Lock(LockResult),
    Written(bool),
    EntryTimes(Vec<Entries>),
    Voided(Vec<Voided>),
    Fate(Fate),
    Size(u64),
    Lifespan(plait_model::OrderKey),

    /// The files have too much metadata for one reply. About so many would fit.
    AskFewer(u32),
    /// The members that were canvassed, each with its key if it has the policy on disk.
    Keys(BTreeMap<NodeId, Option<KeyId>>),
    AnyVoid(bool),
    Lost(Pages<Hidden>),
    History(Pages<Steps>),
    Searched(Box<Searched>),
    Shards(u16),
    /// Each shard names its own.
    Containers(Vec<Container>),
    /// With whether every shard has finished counting.
    ConflictCounts(Vec<(Container, u64)>, bool),
    Authors(Vec<Option<String>>),
    Writes(Option<Box<Writes>>),
    Whereabouts(Whereabouts),
    Seen(Option<Box<Stat>>, Condition),
    Unforwarded(Vec<Unforwarded>),
}
