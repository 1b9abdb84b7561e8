//! What a node has pledged, and what it therefore refuses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::disk::JobId;
use plait_model::retained::{Claim, Kept, KeptSet, Pledge};
use plait_model::{Cut, NodeId, Retained, codec};
use plait_protocol::wire::client::lease_term;
use plait_protocol::wire::floor::Revision;
use plait_protocol::{Error, Now, ms};

use super::refusal::Refusal;
use super::windows::Windows;

pub struct Floor {
    pub retention: Duration,
    /// The length of history that the node is configured with.
    pub history: Duration,
    pub pledge: Pledge,
    /// When the ages in its history were right, or `None` if they are from before the start.
    pub revised: Option<Now>,
    pub prepared_floor_checksum: u32,
    /// The last revision from the cutter that the node follows, and the last of them that is on its disk.
    pub latest: Option<Arc<Revision>>,
    pub revision: Option<Arc<Revision>>,
    /// That cutter has no later one, so the prepared floor covers every floor that the site knows.
    pub is_current: bool,
    /// The site cannot have gone on far without the node.
    pub is_recent: bool,
    /// A flush or a log waits for the site's holders to sweep.
    pub is_awaited: bool,
    /// So do views.
    pub is_recovering: bool,
    /// The floor waits for the records up to here, even at a site that has no room for their data.
    pub awaited_ends: Arc<Cut>,
    pub saving: VecDeque<(JobId, Option<Arc<Revision>>)>,
    /// When each node last polled this one as a cutter with a majority.
    pub cutters: BTreeMap<NodeId, Now>,
    /// The last prepared floor that the published cut was found to cover.
    reached: Arc<Cut>,
    readable: bool,
    pub windows: Windows,
}

pub fn kept_checksum(retained: &Retained) -> u32 {
    codec::checksum(&codec::encode(&retained.kept))
}

/// The snapshots that only one of the two has. So it gives the change between two lists, and also applies that to the first.
pub fn symmetric_difference(one: &[Kept], other: &[Kept]) -> Vec<Kept> {
    let (in_one, in_other) = (KeptSet::of(one), KeptSet::of(other));
    let left = one.iter().filter(|it| !in_other.contains(it));
    left.chain(other.iter().filter(|it| !in_one.contains(it))).cloned().collect()
}

pub fn with_change(kept: &Arc<Vec<Kept>>, change: &[Kept]) -> Arc<Vec<Kept>> {
    if change.is_empty() { kept.clone() } else { symmetric_difference(kept, change).into() }
}

pub fn prepared_floor_checksum(prepared_floor: &Cut) -> u32 {
    codec::checksum(&codec::encode(&prepared_floor.lanes))
}

fn behind() -> Error {
    Error::Unavailable("the node has yet to catch up with its site".into())
}

impl Floor {
    pub fn new(retention: Duration, history: Duration, pledge: Pledge) -> Self {
        Self {
            retention,
            prepared_floor_checksum: prepared_floor_checksum(&pledge.prepared_floor),
            pledge,
            revised: None,
            history,
            latest: None,
            revision: None,
            is_current: false,
            is_recent: false,
            is_awaited: false,
            is_recovering: false,
            awaited_ends: Arc::default(),
            saving: VecDeque::new(),
            cutters: BTreeMap::new(),
            reached: Arc::default(),
            readable: true,
            windows: Windows::new(retention),
        }
    }

    /// How often a session renews its leases.
    pub fn renewal(&self) -> Duration {
        (self.retention / 4).min(ms(5000))
    }

    /// How long a lease outlasts its last renewal.
    pub fn lease_term(&self) -> Duration {
        lease_term(self.renewal())
    }

    /// Another cutter that has had a majority `since` then.
    pub fn rival_of(&self, cutter: NodeId, since: Now) -> Option<NodeId> {
        self.cutters.iter().find(|&(&node, &at)| node != cutter && at > since).map(|(&node, _)| node)
    }

    pub fn is_saved(&self) -> bool {
        self.saving.is_empty()
    }

    pub fn saved(&mut self, job: JobId) {
        while let Some((_, revision)) = self.saving.pop_front_if(|&mut (id, _)| id <= job) {
            self.revision = revision;
        }
    }

    /// False while the site's cut is below the prepared floor, as that of a new or emptied site is until it catches up.
    pub fn is_readable(&self) -> bool {
        self.readable && !self.is_recovering
    }

    pub fn note_published(&mut self, published: Option<&Arc<Cut>>) {
        if !Arc::ptr_eq(&self.reached, &self.pledge.prepared_floor) {
            self.readable = published.is_some_and(|cut| cut.covers(&self.pledge.prepared_floor));
            if self.readable {
                self.reached = self.pledge.prepared_floor.clone();
            }
        }
    }

    /// The published cut of a window ago, if the node has run that long.
    pub fn goal(&self, now: Now) -> Option<&Arc<Cut>> {
        self.windows.own.goal(now)
    }

    /// Whether the node can take a record with this claim. It `knows_the_prepared_floor` if it has caught up, or the claim is too young
    /// for its earlier processes to have pledged anything about it.
    pub fn check(&self, claim: &Claim, knows_the_prepared_floor: bool) -> Result<(), Refusal> {
        if !claim.allows(&self.pledge.prepared_floor) {
            let what = if claim.cut.is_some() { "the view that the write read" } else { "the write's data" };
            Err(Refusal::anywhere(self.expired(what)))
        } else if knows_the_prepared_floor {
            Ok(())
        } else {
            Err(Refusal::here(behind()))
        }
    }

    /// Puts back the lanes that a session's cut leaves out.
    pub fn restore(&self, cut: &mut Arc<Cut>) -> Result<(), Error> {
        if cut.retired != 0 {
            let failure = || {
                if self.is_current && self.is_recent { self.expired("the view") } else { behind() }
            };
            *cut = self.pledge.restore(cut).ok_or_else(failure)?.into();
        }
        Ok(())
    }

    pub fn expired(&self, what: &str) -> Error {
        Error::Expired(format!(
            "{what} is older than the retention window ({:?}), and no lease or snapshot has kept it",
            self.retention
        ))
    }
}
