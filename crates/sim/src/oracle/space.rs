//! Room: a node frees only what has been superseded for a whole window, and in the end all that no file has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::ranges::LaneRanges;
use plait_model::{Block, Cut, LaneId, NodeId, Ranges, SiteId};
use plait_protocol::Now;

use super::Oracle;
use super::history::{OpId, OpSet, Record};

#[derive(Default)]
pub struct Space {
    /// The shortest retention window of any node.
    pub window: Duration,
    pub history: Duration,
    /// A script's reader has it open, so history keeps it below the floor.
    pub readers_view: Option<plait_model::View>,
    /// The sites that the cluster began with and that are not retired. Each comes with the join of its cuts over time.
    pasts: BTreeMap<SiteId, Vec<(Now, Arc<Cut>)>>,
    /// The parts of batches that can be freed.
    data: LaneRanges,
    pub(super) ops_before_the_last_loss: OpId,
}

impl Oracle {
    pub(super) fn note_sites(&mut self, live: impl Iterator<Item = SiteId>) {
        let (mut before, is_first) = (std::mem::take(&mut self.space.pasts), self.now.is_zero());
        let past = |site| Some((site, before.remove(&site).or(is_first.then(Vec::new))?));
        self.space.pasts = live.filter_map(past).collect();
    }

    pub(super) fn note_newest(&mut self, site: SiteId) {
        if let Some(past) = self.space.pasts.get_mut(&site) {
            past.push((self.now, self.newest[&site].clone()));
        }
    }

    pub(super) fn note_data(&mut self, batch: &Batch) {
        self.space.data.insert(batch.header.lane, batch.header.data());
    }

    /// What no floor or prepared floor may have passed: each site's cut of a window ago.
    fn old_cuts(&self) -> impl Iterator<Item = Arc<Cut>> {
        self.cuts_before(self.space.window)
    }

    pub(super) fn cuts_before(&self, age: Duration) -> impl Iterator<Item = Arc<Cut>> {
        self.space.pasts.values().map(move |past| {
            let old = past.iter().rfind(|(at, _)| *at + age <= self.now);
            old.map(|(_, cut)| cut.clone()).unwrap_or_default()
        })
    }

    /// The join of the site's cuts until then.
    pub(super) fn cut_at(&self, site: SiteId, time: Now) -> Option<&Arc<Cut>> {
        self.space.pasts.get(&site)?.iter().rfind(|(at, _)| *at <= time).map(|(_, cut)| cut)
    }

    pub(super) fn check_window(&self, node: NodeId, floor: &Cut) {
        for old in self.old_cuts() {
            require!(old.covers(floor), "freed: {node} has {floor:?}, and a window ago a site had {old:?}");
        }
    }

    /// Whether the cut has all that every site had a window ago.
    pub(super) fn is_recent(&self, cut: &Cut) -> bool {
        let common = self.old_cuts().reduce(|mut all, old| {
            Arc::make_mut(&mut all).meet(&old);
            all
        });
        common.is_some_and(|common| cut.covers(&common))
    }

    /// Any view from the node's floor on can be read. So each copy stays of what a record names that is not
    /// superseded there, unless that borrows and is late, or lies unacknowledged behind such a one.
    pub(super) fn check_superseded(&self, node: NodeId, lane: LaneId, dropped: &Ranges) {
        let is_hit = |block: &Block| block.lane == lane && dropped.bytes_within(block.range()) > 0;
        let floor = self.passed(self.floor_of(node));
        // A rename can uncover a write that it did not see. One that is declared lost uncovers nothing.
        let mut unlost = OpSet::default();
        let ops = &self.history.ops;
        unlost.extend((0..ops.len()).filter(|&op| floor.has(op) && !ops[op].is_lost()));
        for (id, record) in self.history.records().filter(|(_, it)| it.blocks().any(|it| is_hit(&it))) {
            let op = &self.history.ops[id];
            let is_stuck = || op.returned.is_none() && self.is_behind_an_unshown_borrower(id, record);
            // No site has ever taken this attempt, and the floor has another that stands for it.
            let is_spare = unlost.has(id) && !self.newest.values().any(|cut| cut.contains(record.at));
            if !record.lost && !is_spare && (self.is_timely(id) || !(op.leans || is_stuck())) {
                let [live, still] = [&floor, &unlost].map(|shown| self.live_blocks(id, record, shown));
                let needed = live.into_iter().find(|it| is_hit(it) && still.contains(it));
                require_eq!(needed, None, "freed: {node} has freed what its floor leaves of {:?}", op.key);
            }
        }
    }

    /// Whether an earlier record of its log borrows, and is in no site's cut.
    fn is_behind_an_unshown_borrower(&self, op: OpId, record: &Record) -> bool {
        self.history.records().any(|(other, it)| {
            other < op
                && self.history.ops[other].leans
                && !self.is_timely(other)
                && it.at.same_log(&record.at)
                && !self.newest.values().any(|cut| cut.contains(it.at))
        })
    }

    fn is_timely(&self, op: OpId) -> bool {
        let op = &self.history.ops[op];
        self.disks.damaged.is_none() && op.returned.is_some() && op.attempts.len() == 1
    }

    /// Whether a declared loss may have left it in no file, so that nobody has deleted its path since.
    fn is_orphaned(&self, op: OpId, record: &Record) -> bool {
        let is_since = |(other, it): (OpId, &Record)| {
            other >= self.space.ops_before_the_last_loss && it.path == record.path
        };
        !self.lost.is_empty()
            && self.history.causal_past([op]).into_iter().any(|op| self.history.ops[op].is_lost())
            && !self.history.records().any(is_since)
    }

    /// Whether it is declared lost, or injected faults have taken every copy of it.
    fn is_gone(&self, &Record { at, lost, .. }: &Record) -> bool {
        lost || (self.disks.damaged.is_some() && !self.exists(at.lane, &(at.end - 1..at.end)))
    }

    /// Whether it has a record in a late file that is gone, as a part of the rename that made it.
    fn has_a_lost_late_record(&self, op: OpId, record: &Record) -> bool {
        let attempts = self.files.renames_that_missed(op).flat_map(|it| &self.history.ops[it].attempts);
        attempts.flat_map(|it| &it.records).any(|it| it.path == record.path && self.is_gone(it))
    }

    /// Data that a disk still has, once every file and snapshot is deleted. Records may keep theirs if
    /// they are withheld from view, or if injected faults have taken every copy of them or of their file.
    pub fn leftover(&self) -> Option<String> {
        let withheld = self.may_be_withheld();
        let kept = self.history.records().filter(|&(op, record @ Record { at, .. })| {
            let is_unshown = self.sites.iter().any(|&site| !self.newest_cut(site).contains(*at));
            let is_lost = self.history.ops[op].is_lost();
            (is_unshown && (withheld.has(op) || is_lost))
                || self.is_gone(record)
                || self.has_a_lost_late_record(op, record)
                || self.is_orphaned(op, record)
        });
        let blocks: Vec<_> = kept.flat_map(|(_, it)| it.blocks()).map(|it| (it.lane, it.range())).collect();
        let dead = self.space.data.clone().without(&blocks.iter().cloned().collect());
        // A holder goes by how much of a region is in use, so a thirty-second of that may stay beside it.
        let may_stay =
            |lane| blocks.iter().filter(|it| it.0 == lane).map(|(_, it)| it.end - it.start).sum::<u64>() / 32;
        self.disks.present.iter().find_map(|(node, disk)| {
            let sound = |lane| {
                dead.of(lane)
                    .iter()
                    .flat_map(move |it| disk.within(lane, it))
                    .filter(move |it| disk.has(lane, it))
            };
            let is_over =
                |&lane: &LaneId| sound(lane).map(|it| it.end - it.start).sum::<u64>() > may_stay(lane);
            let lane =
                dead.iter().map(|(lane, _)| lane).collect::<BTreeSet<_>>().into_iter().find(is_over)?;
            let left = sound(lane).next()?;
            let names = |block: Block| block.lane == lane && left.contains(&block.offset);
            let named = self.history.records().filter(|(_, it)| it.blocks().any(names));
            let cut = self.newest_cut(node.site);
            let named: Vec<_> = named.map(|(_, it)| (&it.path, it.at, cut.contains(it.at))).collect();
            let upto = cut.upto(lane);
            Some(format!("{node} has {left:?} of {lane}, whose cut is at {upto}; named and shown: {named:?}"))
        })
    }
}
