//! Every node's part: it stores the prepared floor, says how far that could go, and takes in what the site retains.

use std::sync::Arc;

use plait_model::disk::JobId;
use plait_model::status::{FloorHold, HoldCause};
use plait_model::{Cut, LaneId, NodeId, Offset, Retained};
use plait_protocol::Now;
use plait_protocol::wire::floor::{Consent, Count, HistoryProposedFloor, Revision, Survey};
use plait_protocol::wire::round::{Poll, ToCutter};

use super::leases::Leases;
use crate::round::voter::Route;
use crate::state::context::Context;
use crate::state::pace::{Every, backoff};
use crate::state::pledges::{kept_checksum, with_change};

pub struct Member {
    /// Until then, sessions may be on their way from this node's last process, or from one that has been removed.
    leases_arrive: Now,
    removed: usize,
    /// The term of the cutter that the node follows.
    term: u64,
    /// The first survey that this process has answered in the last term that surveyed it.
    first: Option<(u64, u64)>,
    count: Option<Arc<Count>>,
    /// The survey that it has yet to answer, and since when.
    open: Option<(Route, Arc<Survey>, Now)>,
    /// It has been asked again before it could answer. The site may go on without it, but not without its leases.
    is_late: bool,
    asking: Every,
    unanswered: u32,
}

fn removed_nodes(cx: &Context) -> usize {
    cx.site().nodes.len() - cx.members().count()
}

impl Member {
    pub fn new(cx: &Context) -> Self {
        let (leases_arrive, removed) = (cx.now() + cx.floor().lease_term(), removed_nodes(cx));
        let (term, first, count, open, is_late, asking) = Default::default();
        Self { leases_arrive, removed, term, first, count, open, is_late, asking, unanswered: 0 }
    }

    /// Takes a poll of the cutter that the node follows. Another cutter's revisions say nothing of its cuts.
    pub fn polled(&mut self, cx: &mut Context, route: Route, poll: &Poll) {
        let is_caught_up = cx.is_caught_up();
        let has = |name| cx.cuts().published.as_ref().is_some_and(|(_, cut)| cut.covers_name(name));
        let is_recovering =
            poll.is_recovering || (cx.floor().is_recovering && !poll.published.is_some_and(has));
        let floor = cx.floor_mut();
        floor.is_recovering = is_recovering;
        if std::mem::replace(&mut self.term, poll.round.term) != poll.round.term {
            (floor.latest, floor.revision) = (None, None);
            floor.saving.iter_mut().for_each(|(_, revision)| *revision = None);
        }
        let has_it = floor.latest.as_ref().map_or(0, |it| it.id) >= poll.revision;
        (floor.is_current, floor.is_awaited) = (has_it && is_caught_up, poll.awaits_sweeps);
        // Each answer has all snapshots, so a cutter that is slow to give one is asked less often.
        self.unanswered = if has_it { 0 } else { self.unanswered };
        if !has_it && self.asking.due(cx.now(), backoff(cx.pace().heartbeat, self.unanswered)) {
            self.unanswered = (self.unanswered + 1).min(3);
            let lacks = ToCutter::LacksRevision { floor: cx.floor().pledge.retained.floor.clone() };
            Route { via: None, ..route }.send(cx, lacks);
        }
    }

    pub fn pledge_saved(&self, cx: &mut Context, job: JobId) {
        cx.floor_mut().saved(job);
    }

    /// The floor waits for the records up to `ends`.
    pub fn await_ends(&self, cx: &mut Context, ends: Arc<Cut>) {
        cx.floor_mut().awaited_ends = ends;
    }

    /// The revision's kept cuts are left out if their checksum is given.
    pub fn revised(&mut self, cx: &mut Context, mut revision: Arc<Revision>, kept: Option<u32>) {
        let own = cx.floor().pledge.retained.clone();
        let is_later =
            revision.term == self.term && cx.floor().latest.as_ref().is_none_or(|it| it.id < revision.id);
        if !is_later || !revision.retained.floor.covers(&own.floor) {
            return;
        }
        if let Some(checksum) = kept {
            let kept = with_change(&own.kept, &revision.retained.kept);
            let retained = Retained { kept, ..Retained::clone(&revision.retained) };
            if kept_checksum(&retained) != checksum {
                return;
            }
            Arc::make_mut(&mut revision).retained = retained.into();
        }
        cx.revise(revision);
    }

    pub fn surveyed(&mut self, cx: &mut Context, route: Route, survey: Arc<Survey>) {
        cx.raise_prepared_floor(Some(survey.prepared_floor.clone()));
        let window = |node| cx.directory().listings().get(&node)?.node_report.retention;
        let windows: Vec<_> = cx.members().map(|node| (node, window(node))).collect();
        cx.floor_mut().windows.review(windows.into_iter());
        if std::mem::replace(&mut self.removed, removed_nodes(cx)) < self.removed {
            self.leases_arrive = cx.now() + cx.floor().lease_term();
        }
        if let Some((counted, count)) = &survey.counted
            && self.first.is_some_and(|(term, id)| term == survey.term && id <= *counted)
            && !count.silent.contains(&cx.me())
            && self.count.as_ref().is_none_or(|own| !own.allows(&count.silent))
        {
            self.count = Some(count.clone());
        }
        self.is_late = self.open.is_some();
        let since = self.open.as_ref().filter(|(_, open, _)| open.id == survey.id).map(|&(.., since)| since);
        self.open = Some((route, survey, since.unwrap_or(cx.now())));
    }

    /// `ends` says where the records of the node's own lanes end that a prepared floor does not allow.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        leases: &mut Leases,
        ends: impl FnOnce(&Cut) -> Option<[(LaneId, Offset); 2]>,
    ) {
        leases.expire(cx.now());
        if let Some((_, published)) = cx.cuts().published.clone() {
            let now = cx.now();
            cx.floor_mut().windows.remember(now, &published);
        }
        let Some((route, survey, since)) = self.open.clone() else { return };
        // The cutter counts what the disk holds of other nodes' lanes, so nothing older may be on its way there.
        let is_settled = cx.is_caught_up() && cx.floor().is_saved() && !cx.disk().has_writes_from(since);
        let (ends, is_late) =
            (is_settled.then(|| ends(&survey.prepared_floor)).flatten(), std::mem::take(&mut self.is_late));
        if ends.is_none() && !is_late {
            return;
        }
        let consent = Consent {
            id: survey.id,
            incarnation: cx.incarnation(),
            topology: cx.topology_stamp(),
            ends,
            short: self.short_of(cx, leases, (route.cutter, &survey), ends.is_some()),
            prepared_floor: Some(cx.floor().pledge.prepared_floor.clone())
                .filter(|own| !survey.prepared_floor.covers(own)),
            count: self.count.clone(),
            history: HistoryProposedFloor {
                length: cx.floor().history,
                bytes: cx.disk().compaction.archive.bytes(),
                reach: cx.disk().compaction.archive.reach(cx.now()),
                leased: leases.of_readers(&survey.goal),
            },
        };
        if ends.is_some() {
            self.first =
                self.first.filter(|&(term, _)| term == survey.term).or(Some((survey.term, survey.id)));
            self.open = None;
        }
        route.send(cx, ToCutter::Consent(Box::new(consent)));
    }

    fn short_of(
        &self,
        cx: &Context,
        leases: &Leases,
        (cutter, survey): (NodeId, &Survey),
        consents: bool,
    ) -> Option<(Arc<Cut>, FloorHold)> {
        // Each of two cutters goes on without the nodes that only the other hears, whose sessions have no cause to move.
        if let Some(rival) = cx.floor().rival_of(cutter, cx.now().saturating_sub(cx.pace().suspicion)) {
            return Some((
                Arc::default(),
                FloorHold { by: cx.topology().node_name(rival), cause: HoldCause::Silent },
            ));
        }
        let (mut proposed_floor, mut cause, nothing) = (survey.goal.clone(), None, Arc::<Cut>::default());
        let mut lower_to = |cut: Option<&Arc<Cut>>, why| {
            let cut = cut.unwrap_or(&nothing);
            if consents && !cut.covers(&proposed_floor) {
                Arc::make_mut(&mut proposed_floor).meet(cut);
                cause.get_or_insert(why);
            }
        };
        if cx.now() < self.leases_arrive {
            lower_to(None, HoldCause::Starting);
        }
        lower_to(cx.cuts().published.as_ref().map(|(_, cut)| cut), HoldCause::Behind);
        let (owner, longest) = cx.floor().windows.longest();
        if longest.length > survey.retention {
            lower_to(longest.goal(cx.now()), HoldCause::LongerWindow);
        }
        let leased = leases.lower(&mut proposed_floor).map(|holder| HoldCause::Lease(holder.into()));
        let cause = leased.or(cause)?;
        let by = owner.filter(|_| cause == HoldCause::LongerWindow).unwrap_or(cx.me());
        Some((proposed_floor, FloorHold { by: cx.topology().node_name(by), cause }))
    }
}
