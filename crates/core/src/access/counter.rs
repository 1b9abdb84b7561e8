//! Counts what a container holds, for the home nodes that ask, by walking its index at every shard.
//!
//! The nodes ask their cutter, so that a site runs one count of a container at a time. The cutter also counts
//! unasked now and then, and tells every node, since one that has lost its majority can get no count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plait_model::access::{Quota, Usage};
use plait_model::query::{Answer, Ask, Found, Query, SharedBytes};
use plait_model::{Container, Cut, LaneCut, NodeId, Path, ShardId};
use plait_protocol::wire::access::{Count, Notice};
use plait_protocol::wire::peer::{CutRef, Message, RequestId, Scope, Unanswered};
use plait_protocol::{Now, ms};

use super::gossip::tell;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

/// Writes do not wait for a count that takes longer.
const SLOW: Duration = ms(200);
/// The pause after a count, as a multiple of the time that it took.
const REST: u32 = 4;
const LONGEST_QUICK_REST: Duration = ms(200);
const ASK_AGAIN: Duration = ms(150);
/// A container that nobody has asked about for this long is forgotten, along with a count under way.
const FORGET: Duration = ms(600_000);
/// All nodes are told of a container at most this often, and at most one count begins unasked in this time.
const TELL_EVERY: Duration = ms(1000);
/// The pause before an unasked count: at least this long, and this multiple of the time that the last one took.
const IDLE_REST: (Duration, u32) = (ms(10_000), 100);

/// A page of one shard's count.
struct Part {
    shard: ShardId,
    after: Option<Path>,
    attempts: usize,
    asked: Now,
}

struct Walk {
    began: Now,
    /// All pages are read at it, or a rename would show its files twice or never.
    cut: Arc<Cut>,
    /// The cut is only a stored one, since the site gives no views.
    is_unsure: bool,
    shards: u16,
    usage: Usage,
    /// The hard links whose bytes `usage` has.
    linked: BTreeSet<SharedBytes>,
    unsaved: Usage,
    parts: BTreeMap<RequestId, Part>,
    askers: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
struct Tally {
    /// The last result, if it was slow in coming, and its cut.
    slow: Option<(Usage, Arc<Cut>)>,
    /// What the last walk found, if that was at a stored cut.
    stored: Option<(Usage, Arc<Cut>)>,
    walk: Option<Walk>,
    /// Who waits for the next walk, with their tickets.
    askers: BTreeMap<NodeId, u64>,
    not_before: Now,
    wanted: Now,
    /// When all nodes were last told, and when it is to be counted unasked.
    told: Now,
    due: Now,
}

#[derive(Default)]
pub struct Counter {
    tallies: BTreeMap<Container, Tally>,
    refreshing: Every,
}

pub fn has_no_views(cx: &Context, voter: &Voter) -> bool {
    !cx.is_caught_up() || voter.site_is_waiting(cx)
}

/// The stored cut, and the site's own logs that it holds back. Those are all that the site has taken while it waits.
fn all_acknowledged(cx: &Context) -> Arc<Cut> {
    let own = cx.cuts().known.lanes.iter().filter(|(lane, _)| lane.author().site == cx.me().site);
    let mut cut = Cut::clone(&cx.cuts().known);
    cut.join(&Cut { lanes: own.map(|(&lane, it)| (lane, LaneCut::at(it.upto))).collect(), ..Cut::default() });
    cut.into()
}

fn count_for(to: NodeId, cut: &Cut, usage: Usage, slow: bool) -> Count {
    let theirs = cut.lanes.iter().filter(|(lane, _)| lane.author() == to);
    Count { usage, slow, lanes: theirs.map(|(&lane, cut)| (lane, cut.clone())).collect() }
}

fn report(
    cx: &mut Context,
    to: NodeId,
    container: &Container,
    ticket: Option<u64>,
    cut: &Cut,
    (usage, slow): (Usage, bool),
) {
    tell(
        cx,
        to,
        Notice::Counted { container: container.clone(), ticket, count: count_for(to, cut, usage, slow) },
    );
}

fn report_stored(cx: &mut Context, to: NodeId, container: &Container, (usage, cut): &(Usage, Arc<Cut>)) {
    tell(cx, to, Notice::Stored { container: container.clone(), count: count_for(to, cut, *usage, false) });
}

impl Part {
    fn ask(&mut self, cx: &mut Context, id: RequestId, container: &Container, cut: &Arc<Cut>) {
        (self.asked, self.attempts) = (cx.now(), self.attempts + 1);
        let mut replicas = cx.directory().replicas(self.shard).to_vec();
        replicas.sort_by_key(|&(_, ready)| !ready);
        let Some(turn) = (self.attempts - 1).checked_rem(replicas.len()) else { return };
        // A walk that outlasts the retention window can only go on at a later cut.
        let cut = match &cx.cuts().published {
            Some((_, newest)) if !cut.covers(&cx.floor().pledge.prepared_floor) => newest,
            _ => cut,
        };
        let cut = if self.attempts == 1 { cx.cuts().refer(cut) } else { CutRef::Whole(cut.clone()) };
        let scope = Scope { cut, ahead: Vec::new(), since: None };
        let asks =
            vec![Ask { container: container.clone(), query: Query::Usage { after: self.after.clone() } }];
        cx.send(replicas[turn].0, Message::Query { id, shard: self.shard, scope, asks });
    }
}

impl Walk {
    fn add_part(&mut self, cx: &mut Context, container: &Container, shard: ShardId, after: Option<Path>) {
        let (id, mut part) = (cx.next_id(), Part { shard, after, attempts: 0, asked: cx.now() });
        part.ask(cx, id, container, &self.cut);
        self.parts.insert(id, part);
    }
}

impl Tally {
    fn begin_if_due(&mut self, cx: &mut Context, voter: &Voter, container: &Container) {
        if !self.askers.is_empty() {
            self.begin(cx, voter, container);
        }
    }

    fn begin(&mut self, cx: &mut Context, voter: &Voter, container: &Container) {
        if self.walk.is_some() || cx.now() < self.not_before || !cx.cuts().has_any() {
            return;
        }
        let is_unsure = has_no_views(cx, voter);
        let published = cx.cuts().published.as_ref().filter(|_| !is_unsure);
        let cut = published.map_or_else(|| all_acknowledged(cx), |(_, cut)| cut.clone());
        let (shards, askers) = (cx.directory().layout(cx.site().shards), std::mem::take(&mut self.askers));
        let (usage, linked, unsaved, parts) = Default::default();
        let walk = self.walk.insert(Walk {
            began: cx.now(),
            cut,
            is_unsure,
            shards,
            usage,
            linked,
            unsaved,
            parts,
            askers,
        });
        ShardId::all(shards).for_each(|shard| walk.add_part(cx, container, shard, None));
    }
}

impl Counter {
    pub fn request(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        from: NodeId,
        container: Container,
        ticket: u64,
    ) {
        let tally = self.tallies.entry(container.clone()).or_default();
        tally.askers.insert(from, ticket);
        tally.wanted = cx.now();
        if let Some(stored) = tally.stored.as_ref().filter(|_| has_no_views(cx, voter)) {
            report_stored(cx, from, &container, stored);
        } else if let Some((usage, cut)) = &tally.slow {
            report(cx, from, &container, None, cut, (*usage, true));
        }
        tally.begin_if_due(cx, voter, &container);
    }

    pub fn has_asked(&self, id: RequestId) -> bool {
        self.tallies.values().flat_map(|tally| &tally.walk).any(|walk| walk.parts.contains_key(&id))
    }

    pub fn answered(&mut self, cx: &mut Context, id: RequestId, answers: Result<Vec<Answer>, Unanswered>) {
        let Some(Answer { found: Found::Usage { usage, linked, unsaved, until }, .. }) =
            answers.ok().and_then(|mut it| it.pop())
        else {
            return;
        };
        for (container, tally) in &mut self.tallies {
            let Some(walk) = &mut tally.walk else { continue };
            let Some(part) = walk.parts.remove(&id) else { continue };
            let new = linked.iter().filter(|&&bytes| walk.linked.insert(bytes));
            let usage = new.fold(usage, |sum, it| sum + Usage { bytes: it.size, files: 0 });
            (walk.usage, walk.unsaved) = (walk.usage + usage, walk.unsaved + unsaved);
            if until.is_some() {
                walk.add_part(cx, container, part.shard, until.clone());
            }
            let Some(Walk { began, cut, is_unsure, usage, unsaved, askers, .. }) =
                tally.walk.take_if(|walk| walk.parts.is_empty())
            else {
                continue;
            };
            // Unsaved files have as much room again, so that a job which has failed can run a second time.
            let Quota { bytes, files } = cx.policy().quota(container).unwrap_or_default();
            let usage = usage
                + (unsaved - Usage { bytes: bytes.unwrap_or(u64::MAX), files: files.unwrap_or(u64::MAX) });
            // A small container whose count met a stalled node is still a small one.
            let slow = cx.now() > began + SLOW && usage.files > plait_model::limits::PAGE as u64;
            let rest = (cx.now() - began) * REST;
            tally.not_before = cx.now() + if slow { rest } else { rest.min(LONGEST_QUICK_REST) };
            if is_unsure {
                let stored = tally.stored.insert((usage, cut));
                askers.into_keys().for_each(|to| report_stored(cx, to, container, stored));
            } else {
                if cx.now() < tally.told + TELL_EVERY {
                    tally.due = tally.told + TELL_EVERY;
                } else {
                    (tally.told, tally.due) =
                        (cx.now(), cx.now() + IDLE_REST.0.max((cx.now() - began) * IDLE_REST.1));
                    for to in cx.members().filter(|it| !askers.contains_key(it)).collect::<Vec<_>>() {
                        tell(cx, to, Notice::LastCount { container: container.clone(), usage });
                    }
                }
                askers
                    .into_iter()
                    .for_each(|(to, ticket)| report(cx, to, container, Some(ticket), &cut, (usage, slow)));
                tally.slow = slow.then_some((usage, cut));
            }
        }
    }

    /// Counts the container that is longest overdue, of those with a quota.
    fn refresh(&mut self, cx: &mut Context, voter: &Voter) {
        let policy = cx.policy().in_force();
        for container in policy.quotas.keys().filter(|it| policy.quota(it).is_some()) {
            self.tallies.entry(container.clone()).or_default().wanted = cx.now();
        }
        if self.tallies.values().flat_map(|tally| &tally.walk).any(|walk| walk.askers.is_empty()) {
            return;
        }
        let overdue = self.tallies.iter_mut().filter(|(container, tally)| {
            tally.walk.is_none()
                && tally.due.max(tally.not_before) <= cx.now()
                && policy.quota(container).is_some()
        });
        if let Some((container, tally)) = overdue.min_by_key(|(_, tally)| tally.due) {
            tally.begin(cx, voter, container);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let leads = voter.cutter() == Some(cx.me()) && voter.is_quorate(cx) && !has_no_views(cx, voter);
        if leads && self.refreshing.due(cx.now(), TELL_EVERY) {
            self.refresh(cx, voter);
        }
        self.tallies.retain(|_, tally| cx.now() < tally.wanted + FORGET);
        for (container, tally) in &mut self.tallies {
            tally.stored.take_if(|_| !has_no_views(cx, voter));
            let is_outdated = |walk: &mut Walk| {
                walk.shards != cx.directory().layout(cx.site().shards)
                    || (walk.is_unsure && !has_no_views(cx, voter))
            };
            if let Some(walk) = tally.walk.take_if(is_outdated) {
                walk.askers
                    .into_iter()
                    .for_each(|(node, ticket)| _ = tally.askers.entry(node).or_insert(ticket));
            }
            if let Some(Walk { parts, cut, .. }) = &mut tally.walk {
                for (&id, part) in parts {
                    if cx.now() > part.asked + ASK_AGAIN * part.attempts.min(20) as u32 {
                        part.ask(cx, id, container, cut);
                    }
                }
            }
            tally.begin_if_due(cx, voter, container);
        }
    }
}
