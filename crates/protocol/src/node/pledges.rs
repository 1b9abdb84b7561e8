//! What a node has pledged, and what it therefore refuses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::disk::JobId;
use plait_model::retained::{Claim, Evidence, Pledge, Pledged, Roll};
use plait_model::{Cut, LaneId, Ranges, Retained, codec};

use crate::node::refusal::Refusal;
use crate::wire::floor::Certainty;
use crate::{Error, Now, ms};

/// How many of its past cuts a node remembers, spread over the retention window.
const SAMPLES: u32 = 64;

/// What is open about a node's disk.
pub struct Doubt {
    /// The earliest first, and never empty.
    pub(super) evidence: Vec<Evidence>,
    /// What it knew when it last looked through the suspects.
    pub(super) examined: Option<Knowledge>,
}

/// The height of the floor, and at how many starts the disk is known to have been away.
pub(super) type Knowledge = (u64, usize);

impl Doubt {
    /// An unfinished inquest keeps its suspects. The rest has come since, and only this start speaks for it.
    fn new(stored: &Pledged, held: &BTreeMap<LaneId, Ranges>) -> Self {
        let (called, Pledge { bar, retained }) = (stored.roll.called, &stored.pledge);
        let mut evidence = stored.evidence.clone();
        // What has been given up may come again.
        evidence.retain(|it| !stored.disowned.is_empty() || it.suspects.values().any(|it| !it.is_empty()));
        evidence.pop_if(|last| last.called == called && last.bar == *bar);
        let suspects = held.iter().filter_map(|(&lane, ranges)| {
            let earlier = evidence.iter().filter_map(|it| it.suspects.get(&lane));
            let new = earlier.fold(ranges.clone(), |rest, earlier| rest.without(earlier));
            (new.end() > bar.upto(lane).max(retained.horizon.upto(lane))).then_some((lane, new))
        });
        evidence.push(Evidence { called, bar: bar.clone(), suspects: suspects.collect() });
        Self { evidence, examined: None }
    }
}

pub struct Floor {
    pub retention: Duration,
    pub pledge: Pledge,
    pub roll: Roll,
    pub certainty: Certainty,
    /// The bytes below the floor. Of two nodes, the one with more knows a later floor.
    pub height: u64,
    /// `None` once the inquest has ended.
    pub(super) doubt: Option<Doubt>,
    /// The end of the inquest is on the disk.
    pub(super) is_cleared: bool,
    /// The checksums of the pledge's kept cuts, and of all of it.
    pub(super) kept: u32,
    pub(super) checksum: u32,
    pub(super) on_disk: Arc<Retained>,
    pub(super) saving: VecDeque<(JobId, Arc<Retained>)>,
    /// The last bar that the published cut was found to cover.
    reached: Arc<Cut>,
    readable: bool,
    /// The published cut at past moments. Only the first may be older than the window.
    history: VecDeque<(Now, Arc<Cut>)>,
}

pub(super) fn kept_checksum(retained: &Retained) -> u32 {
    codec::checksum(&codec::encode(&retained.kept))
}

pub(super) fn checksum(Pledge { bar, retained }: &Pledge, kept: u32) -> u32 {
    codec::checksum(&codec::encode(&(bar, &retained.floor, &retained.horizon, kept)))
}

pub(super) fn height(pledge: &Pledge) -> u64 {
    pledge.retained.floor.lanes.values().map(|lane| lane.upto).fold(0, u64::saturating_add)
}

fn unsure() -> Error {
    Error::Unavailable("the node has only just started".into())
}

fn alone() -> Error {
    let reason = "all nodes of the site have restarted, and it cannot know what silent nodes and sites have \
                  freed since; bring them back, or remove or retire those that are lost";
    Error::Unavailable(reason.into())
}

impl Floor {
    pub fn new(retention: Duration, stored: Pledged, held: &BTreeMap<LaneId, Ranges>) -> Self {
        let doubt = Some(Doubt::new(&stored, held));
        let Pledged { pledge, roll, .. } = stored;
        let (saving, history) = (VecDeque::new(), VecDeque::new());
        let (kept, on_disk) = (kept_checksum(&pledge.retained), pledge.retained.clone());
        Self {
            retention,
            checksum: checksum(&pledge, kept),
            height: height(&pledge),
            pledge,
            roll,
            certainty: Certainty::None,
            doubt,
            is_cleared: false,
            kept,
            on_disk,
            saving,
            reached: Arc::default(),
            readable: true,
            history,
        }
    }

    /// How often a session renews its leases.
    pub fn renewal(&self) -> Duration {
        (self.retention / 4).min(ms(5000))
    }

    /// How long a lease outlasts its last renewal.
    pub(super) fn lease_term(&self) -> Duration {
        (self.retention * 4).clamp(ms(2000), ms(60_000))
    }

    pub(super) fn is_saved(&self) -> bool {
        self.saving.is_empty()
    }

    pub fn saved(&mut self, job: JobId) {
        while let Some((_, retained)) = self.saving.pop_front_if(|&mut (id, _)| id <= job) {
            self.on_disk = retained;
        }
        self.is_cleared |= self.doubt.is_none() && self.is_saved();
    }

    /// False while the site's cut is below the bar, as that of a new or emptied site is until it catches up.
    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// The bar, if `cut` does not cover it.
    pub fn bar_above(&self, cut: &Cut) -> Option<Arc<Cut>> {
        (!cut.covers(&self.pledge.bar)).then(|| self.pledge.bar.clone())
    }

    pub fn note_published(&mut self, published: Option<&Arc<Cut>>) {
        if !Arc::ptr_eq(&self.reached, &self.pledge.bar) {
            self.readable = published.is_some_and(|cut| cut.covers(&self.pledge.bar));
            if self.readable {
                self.reached = self.pledge.bar.clone();
            }
        }
    }

    pub(super) fn remember(&mut self, now: Now, published: &Arc<Cut>) {
        if self.history.back().is_none_or(|&(at, _)| now >= at + self.retention / SAMPLES) {
            self.history.push_back((now, published.clone()));
        }
        while self.history.get(1).is_some_and(|&(at, _)| at + self.retention <= now) {
            self.history.pop_front();
        }
    }

    /// The published cut of a window ago, if the node has run that long.
    pub(super) fn goal(&self, now: Now) -> Option<&Arc<Cut>> {
        self.history.front().filter(|&&(at, _)| at + self.retention <= now).map(|(_, cut)| cut)
    }

    /// Whether the node can take a record with this claim.
    pub fn check(&self, claim: &Claim, own_lanes: &[LaneId]) -> Result<(), Refusal> {
        if !claim.allows(&self.pledge.bar) {
            let what = if claim.cut.is_some() { "the view that the write read" } else { "the write's data" };
            Err(Refusal::anywhere(self.expired(what)))
        } else {
            // No earlier process can have pledged anything about what this one staged.
            let is_fresh = claim.cut.is_none() && claim.staged.keys().all(|lane| own_lanes.contains(lane));
            match self.certainty {
                _ if is_fresh => Ok(()),
                Certainty::None | Certainty::OfSite => Err(Refusal::here(unsure())),
                Certainty::Alone => Err(Refusal::anywhere(alone())),
                Certainty::Sure => Ok(()),
            }
        }
    }

    /// Whether the node is about to know more of its pledge.
    pub fn is_starting(&self) -> bool {
        self.certainty < Certainty::Alone
    }

    /// Puts back the lanes that a session's cut leaves out.
    pub fn restore(&self, cut: &mut Arc<Cut>) -> Result<(), Error> {
        if cut.retired != 0 {
            let failure = || if self.is_starting() { unsure() } else { self.expired("the view") };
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
