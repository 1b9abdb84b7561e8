//! Promise 1, at the disks: what has been synced where, at the instant that a node speaks of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::batch::Batch;
use plait_model::{Cut, LaneId, NodeId, Offset, Ranges, SiteId, Topology};

use plait_protocol::wire::client::{Reply, Response};
use plait_protocol::wire::peer::Message;

use plait_protocol::wire::round::ToVoter;

use super::Oracle;

#[derive(Default)]
pub struct Copies {
    machines: BTreeMap<NodeId, String>,
    remote_copies: BTreeMap<SiteId, usize>,
    /// Where each batch that was ever written starts and ends.
    batches: BTreeMap<(LaneId, Offset), Offset>,
    /// What each node has ever synced.
    synced: BTreeMap<(SiteId, LaneId), BTreeMap<NodeId, Ranges>>,
    /// How far each lane has been found sealed at each site.
    sealed: BTreeMap<(SiteId, LaneId), Offset>,
}

impl Copies {
    pub fn configured(&mut self, topology: &Topology) {
        for site in &topology.sites {
            self.remote_copies.insert(site.id, site.remote_copies.into());
            self.machines.extend(site.members().map(|(node, member)| (node, member.machine.clone())));
        }
    }

    pub fn machine(&self, node: NodeId) -> &str {
        &self.machines[&node]
    }

    pub fn synced(&mut self, node: NodeId, lane: LaneId, range: Range<Offset>) {
        self.synced.entry((node.site, lane)).or_default().entry(node).or_default().insert(range);
    }

    pub fn ends_before(&self, lane: LaneId, offset: Offset) -> impl Iterator<Item = Offset> {
        self.batches.range((lane, 0)..(lane, offset)).map(|(_, &end)| end)
    }

    /// Where the batches end that any node of the site has ever synced.
    pub fn ever_at(&self, site: SiteId) -> impl Iterator<Item = (LaneId, Offset)> {
        let is_there = move |&(lane, end): &(LaneId, Offset)| {
            let mut holders = self.synced.get(&(site, lane)).into_iter().flatten();
            holders.any(|(_, ranges)| ranges.covers(&(end - 1..end)))
        };
        self.batches.iter().map(|(&(lane, _), &end)| (lane, end)).filter(is_there)
    }
}

impl Oracle {
    pub fn written(&mut self, batches: &[Batch]) {
        for batch @ Batch { header, .. } in batches {
            match self.copies.batches.insert((header.lane, header.start), header.end()) {
                None => {
                    self.history.stored(batch, |id| {
                        let session = self.sessions.iter().rfind(|session| session.id == id);
                        session.map(|session| session.causes.clone()).unwrap_or_default()
                    });
                }
                Some(end) => require_eq!(end, header.end(), "one author: two batches at {header:?}"),
            }
        }
        if !self.lost.is_empty() {
            self.note_lost_bytes();
        }
    }

    pub fn copies_due(&self, site: SiteId, lane: LaneId) -> usize {
        if lane.author().site == site { 2 } else { self.copies.remote_copies[&site] }
    }

    /// The nodes of the site that have ever synced the byte at `offset`.
    pub fn ever_held(&self, site: SiteId, lane: LaneId, offset: Offset) -> impl Iterator<Item = NodeId> {
        let holders = self.copies.synced.get(&(site, lane)).into_iter().flatten();
        holders.filter(move |(_, ranges)| ranges.run_from(offset) > offset).map(|(&node, _)| node)
    }

    /// Whether the batch at `start` has been synced on as many of the site's machines as is due.
    pub fn is_stored(&self, site: SiteId, lane: LaneId, start: Offset) -> bool {
        let machines: BTreeSet<_> =
            self.ever_held(site, lane, start).map(|node| &self.copies.machines[&node]).collect();
        machines.len() >= self.copies_due(site, lane)
    }

    fn lost_until(&self, lane: LaneId, at: Offset) -> Option<Offset> {
        self.lost.iter().find(|lost| lost.lane == lane && lost.range.contains(&at)).map(|lost| lost.range.end)
    }

    pub fn is_declared(&self, lane: LaneId, at: Offset) -> bool {
        self.lost_until(lane, at).is_some()
    }

    /// Whether all batches before `upto` are stored at the site, or declared lost.
    pub(super) fn is_sealed(&mut self, site: SiteId, lane: LaneId, upto: Offset) -> bool {
        let mut at = self.copies.sealed.get(&(site, lane)).copied().unwrap_or(0);
        while at < upto {
            let stored = self.copies.batches.get(&(lane, at)).filter(|_| self.is_stored(site, lane, at));
            let Some(end) = stored.copied().or_else(|| self.lost_until(lane, at)) else { return false };
            at = end;
            self.copies.sealed.insert((site, lane), at);
        }
        true
    }

    /// Where the batches of `cut` start, but for those declared lost.
    pub fn batches_of(&self, cut: &Cut) -> impl Iterator<Item = (LaneId, Offset)> {
        let places = self.copies.batches.keys().copied();
        places.filter(|&(lane, start)| start < cut.upto(lane) && self.lost_until(lane, start).is_none())
    }

    pub fn replied(&mut self, node: NodeId, reply: &Reply) {
        if let Reply::Done { result: Ok(Response { mark: Some(name), .. }), .. } = *reply {
            self.note_published(node.site, name);
        } else if let Reply::Acked { position, .. } = *reply {
            self.checks.count("acknowledgements");
            let sealed = self.is_sealed(node.site, position.lane, position.end);
            require!(sealed, "two machines: {node} acknowledged {position:?} before it was synced on two");
        }
    }

    pub fn sent(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::ToVoter(message) | Message::Spread { message, .. } => {
                self.check_proposal(from, message);
                if let ToVoter::Poll(poll) = message {
                    self.freshness.terms.entry(poll.round.term).or_insert(self.now);
                }
            }
            Message::Shipped { run, .. } if from.site != to.site => {
                let end = run.verify().last().map_or(run.start, |batch| batch.header.end());
                let sealed = self.is_sealed(run.lane.author().site, run.lane, end);
                require!(
                    sealed,
                    "two machines: {from} shipped lane {} to {end}, which is not sealed",
                    run.lane
                );
            }
            _ => {}
        }
    }
}
