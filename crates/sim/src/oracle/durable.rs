//! Nothing that was confirmed is given up. An injected fault may take the last copy of something. A node never may.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::topology::Lost;
use plait_model::{Block, Cut, LaneId, NodeId, Offset, Position, Ranges, SiteId};
use plait_protocol::Now;

use super::Oracle;
use super::disks::Contents;
use super::history::{OpId, OpSet, Record};
use super::story::lane_name;
use crate::ms;

/// A site may go by what a disk had this long ago.
pub(super) const LATELY: Duration = ms(3000);

/// The confirmations that no injected fault has undone.
#[derive(Default)]
pub struct Confirmed {
    /// Their records are on two machines, and the bytes that they name on one.
    pub acknowledged: OpSet,
    /// Each with a site that has flushed it. One other site has its records and those bytes.
    pub flushed: BTreeSet<(OpId, SiteId)>,
    /// All that was ever flushed.
    pub ever_flushed: OpSet,
    /// All that a site acknowledged while it may have forgotten its prepared floor.
    blindly: OpSet,
}

/// Whether some bytes of a lane are at hand.
trait Has: Fn(LaneId, &Range<Offset>) -> bool {}
impl<F: Fn(LaneId, &Range<Offset>) -> bool> Has for F {}

impl Oracle {
    /// The blocks of the record that a reader gets bytes from, if `shown` is all else that there is.
    pub(super) fn live_blocks(&self, op: OpId, record: &Record, shown: &OpSet) -> Vec<Block> {
        let left_in = |path| self.files.state(path, |other| other == op || shown.has(other)).left_of(op);
        let left: Vec<_> = self.files.places(&record.path, op).map(left_in).collect();
        let mut at = 0;
        let is_left = |piece: &&plait_model::Piece| {
            at += piece.size();
            left.iter().any(|left| left.bytes_within(at - piece.size()..at) > 0)
        };
        record.pieces.iter().filter(is_left).filter_map(|piece| piece.block()).collect()
    }

    /// Whether all records of one attempt are at hand, and all bytes of theirs that `shown` does not supersede.
    fn is_whole(&self, op: OpId, shown: &OpSet, has_record: impl Has, has_block: impl Has) -> bool {
        let has_block = |block: Block| {
            has_block(block.lane, &block.range()) || self.is_declared(block.lane, block.offset)
        };
        let has = |record: &Record| {
            has_record(record.at.lane, &(record.at.end - 1..record.at.end))
                && (record.blocks().all(has_block)
                    || self.live_blocks(op, record, shown).into_iter().all(has_block))
        };
        self.history.ops[op].attempts.iter().any(|it| it.complete && !it.lost && it.records.iter().all(has))
    }

    /// The same for a site that must outlast the others. A write supersedes nothing there unless the site `has_had`
    /// its bytes too.
    fn outlasts(&self, op: OpId, shown: &OpSet, has: impl Has, has_had: impl Has) -> bool {
        let is_at_hand = |block: &Block| has(block.lane, &block.range());
        let keeps = |record: &Record| {
            let mut solid = shown.clone();
            // A rename that is on no disk keeps no write in a late file.
            solid.retain(|it| {
                self.files.renames_that_missed(op).all(|rename| rename != it) || self.is_on_a_disk(it)
            });
            loop {
                let live = self.live_blocks(op, record, &solid);
                if !live.iter().all(|it| is_at_hand(it) || self.is_declared(it.lane, it.offset)) {
                    return false;
                }
                let is_metadata_only = |&other: &OpId| {
                    let attempts = self.history.ops[other].attempts.iter();
                    let mut copies =
                        attempts.flat_map(|it| &it.records).filter(|it| it.path == record.path).peekable();
                    let lacks = |block: &Block| !has_had(block.lane, &block.range());
                    copies.peek().is_some()
                        && copies.all(|it| self.live_blocks(other, it, &solid).iter().any(lacks))
                };
                let writers = self.files.state(&record.path, |it| it == op || solid.has(it));
                let metadata_only: Vec<_> =
                    writers.writers().filter(|&it| it != op).filter(is_metadata_only).collect();
                if metadata_only.is_empty() {
                    return true;
                }
                solid.retain(|it| !metadata_only.contains(&it));
            }
        };
        let is_kept = |record: &Record| {
            has(record.at.lane, &(record.at.end - 1..record.at.end))
                && (record.blocks().all(|it| is_at_hand(&it)) || keeps(record))
        };
        let mut attempts = self.history.ops[op].attempts.iter();
        attempts.any(|it| it.complete && !it.lost && it.records.iter().all(is_kept))
    }

    /// All that any of these sites has ever taken into a cut.
    pub(super) fn reached(&self, is_asked: impl Fn(SiteId) -> bool) -> OpSet {
        let mut cut = Cut::default();
        self.newest.iter().filter(|(site, _)| is_asked(**site)).for_each(|(_, newest)| cut.join(newest));
        self.passed(&cut)
    }

    pub(crate) fn exists(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.disks.holders(lane, range).next().is_some()
    }

    pub(super) fn is_on_a_disk(&self, op: OpId) -> bool {
        let mut places = self.history.ops[op].attempts.iter().map(|it| it.last);
        places.any(|at| self.exists(at.lane, &(at.end - 1..at.end)))
    }

    /// Tells the operations of which the disks have a whole copy, between them.
    pub(super) fn survivors(&self) -> impl Fn(OpId) -> bool {
        let (shown, exists) = (self.reached(|_| true), |lane, range: &_| self.exists(lane, range));
        move |op| self.is_whole(op, &shown, exists, exists)
    }

    fn safe_ones(&self) -> impl Fn(OpId) -> bool {
        let shown = self.reached(|_| true);
        let is_on_two = |lane, range: &_| {
            let mut machines = self.disks.holders(lane, range).map(|node| self.copies.machine(node));
            machines.next().is_some_and(|first| machines.any(|other| other != first))
        };
        move |op| self.is_whole(op, &shown, is_on_two, |lane, range: &_| self.exists(lane, range))
    }

    /// Tells whether a site other than the given one has an operation whole.
    fn flushed_ones(&self) -> impl Fn(OpId, SiteId) -> bool {
        let sites: Vec<_> = self.sites.iter().map(|&site| (site, self.reached(|it| it == site))).collect();
        move |op, flusher| {
            sites.iter().filter(|(site, _)| *site != flusher).any(|(site, shown)| {
                let has = |lane, range: &_| self.disks.holders(lane, range).any(|node| node.site == *site);
                let has_had = |lane, range: &_| self.disks.seemed_to_have(*site, lane, range, Now::ZERO);
                self.outlasts(op, shown, has, has_had)
            })
        }
    }

    pub(super) fn note_acknowledged(&mut self, op: OpId) {
        let site = self.sessions[self.history.ops[op].session].site;
        if self.has_held(super::Excuse::Blind(site), self.now) {
            self.confirmed.blindly.insert(op);
        }
        if self.safe_ones()(op) {
            self.confirmed.acknowledged.insert(op);
        } else {
            let key = self.history.ops[op].key;
            require!(self.disks.damaged.is_some(), "kept: {key:?} was acknowledged, and names freed bytes");
        }
    }

    /// A flush of `ops` that began at `began` has returned at `flusher`.
    pub(super) fn note_flushed(&mut self, flusher: SiteId, ops: &[OpId], began: Now) {
        let here = self.reached(|site| site == flusher);
        let is_due =
            |&&op: &&OpId| !self.history.orphans.has(op) || (here.has(op) && !self.history.ops[op].is_lost());
        let ops: Vec<_> = ops.iter().filter(is_due).copied().collect();
        let lacking = |site: SiteId| {
            let shown = self.reached(|it| it == site);
            let has = |lane, range: &_| self.disks.seemed_to_have(site, lane, range, began);
            let lacking = ops.iter().find(|&&op| !self.outlasts(op, &shown, has, has));
            lacking.map(|&op| (site, self.history.ops[op].key))
        };
        let others = self.sites.iter().chain(&self.destroyed).filter(|&&site| site != flusher);
        if let Some(lacking) = others.map(|&site| lacking(site)).collect::<Option<Vec<_>>>() {
            require!(ops.is_empty(), "flush: no other site has the records and bytes: {lacking:?}");
        }
        let is_flushed = self.flushed_ones();
        let new = ops.iter().map(|&op| (op, flusher)).filter(|it| !self.confirmed.flushed.contains(it));
        let new: Vec<_> = new.filter(|&(op, _)| is_flushed(op, flusher)).collect();
        drop(is_flushed);
        self.confirmed.flushed.extend(new);
        self.confirmed.ever_flushed.extend(ops.iter().copied());
    }

    /// The node has synced this form of a batch, on a disk that has `cut`.
    pub fn kept(&mut self, node: NodeId, batch: &Batch, cut: Option<&Cut>) {
        let lane = batch.header.lane;
        self.copies.synced(node, lane, batch.header.start..batch.header.end());
        self.note_data(batch);
        // A removed node can run on for a while.
        if !self.sites.contains(&node.site) || !self.members[&node.site].contains(&node) {
            return;
        }
        let dropped = self.disks.present.entry(node).or_default().keep(batch);
        if !dropped.is_empty() {
            self.tell(|| format!("{node} frees {dropped:?} of {}", lane_name(lane)));
            self.disks.freed.extend(dropped.iter().map(|range| (lane, range)));
            self.check_superseded(node, lane, &dropped);
            self.check_freeing(node, lane, &dropped, cut);
        }
    }

    pub(super) fn check_freeing(&mut self, node: NodeId, lane: LaneId, dropped: &Ranges, cut: Option<&Cut>) {
        let is_hit = |block: &Block| {
            block.lane == lane
                && dropped.bytes_within(block.range()) > 0
                && self.disks.holders(lane, &block.range()).all(|holder| holder.site != node.site)
        };
        let hit: Vec<_> =
            self.history.records().filter(|(_, it)| it.blocks().any(|it| is_hit(&it))).collect();
        if hit.is_empty() {
            return;
        }
        let (is_safe, is_flushed) = (self.safe_ones(), self.flushed_ones());
        let (shown, snapshots) = (self.reached(|site| site == node.site), self.snapshots_in(cut));
        let (own, mut is_undone) = (Arc::new(cut.cloned().unwrap_or_default()), false);
        for (op, record) in hit {
            let needs = |shown: &OpSet| self.live_blocks(op, record, shown).iter().any(is_hit);
            let what = format_args!("{node} has freed {dropped:?} of {lane}, of {:?}", record.path);
            let key = self.history.ops[op].key;
            // A lost record may have superseded it, and a lost rename keeps no write in a late file.
            let shows =
                |cut: &Arc<Cut>| needs(&self.passed(cut)) && needs(&self.within_at(cut, &record.path));
            // All that a site has ever shown is no view once disks have gone back or ranges are declared lost.
            let is_live = needs(&shown) && (self.disks.damaged.is_none() || shows(&own));
            let is_shown = !record.lost && cut.is_some_and(|cut| cut.contains(record.at));
            require!(!is_shown || !is_live, "freed: {what}, which its cut shows from {key:?}");
            for (name, cut) in snapshots.iter().filter(|(_, cut)| !record.lost && cut.contains(record.at)) {
                require!(!shows(cut), "freed: {what}, which the snapshot {name:?} shows");
            }
            if !is_live && needs(&shown) {
                is_undone = true;
                continue;
            }
            let is_dismissed = !is_shown && self.is_dismissed(&record.path, key);
            let was_safe = is_live && !is_dismissed && self.confirmed.acknowledged.has(op);
            require!(!was_safe || is_safe(op), "kept: {what}, the last copy for the acknowledged {key:?}");
            for &(_, flusher) in self.confirmed.flushed.range((op, SiteId(0))..=(op, SiteId(u8::MAX))) {
                require!(is_flushed(op, flusher), "flush: {what}, and no other site has the flushed {key:?}");
            }
        }
        drop((is_safe, is_flushed));
        if is_undone {
            self.review_confirmed();
        }
        self.checks.count("a site's last copies freed");
    }

    /// No site may be the first to show a record that names bytes which were dead, and are freed everywhere.
    pub(super) fn check_nothing_freed_comes_back(&self, cut: &Cut) {
        let since = self.now.saturating_sub(LATELY);
        let is_freed = |block: &Block| {
            let was_at = |&site: &SiteId| self.disks.seemed_to_have(site, block.lane, &block.range(), since);
            let end = self.copies.ends_before(block.lane, block.offset).last().unwrap_or(1);
            // A full site takes batches without their data, which no node has then freed.
            self.disks.freed.of(block.lane).bytes_within(block.range()) > 0
                && self.exists(block.lane, &(end - 1..end))
                && !self.is_declared(block.lane, block.offset)
                && !self.members.keys().any(was_at)
        };
        let is_new = |record: &Record| {
            cut.contains(record.at) && !record.lost && !self.newest.values().any(|it| it.contains(record.at))
        };
        let leaning =
            self.history.records().filter(|(op, record)| self.history.ops[*op].leans && is_new(record));
        for (op, record) in leaning.filter(|(_, record)| record.blocks().any(|block| is_freed(&block))) {
            let shown = self.reached(|_| true);
            let is_live = |block: &Block| {
                let mut named = self
                    .history
                    .records()
                    .filter(|(op, it)| shown.has(*op) && it.blocks().any(|it| it == *block));
                named.any(|(op, it)| self.live_blocks(op, it, &shown).contains(block))
            };
            let back =
                self.live_blocks(op, record, &shown).into_iter().find(|it| is_freed(it) && !is_live(it));
            require_eq!(
                back,
                None,
                "freed: a cut takes {:?}, whose bytes are gone",
                self.history.ops[op].key
            );
        }
    }

    /// The simulator has flipped bits in this batch.
    pub fn rotted(&mut self, node: NodeId, lane: LaneId, range: Range<Offset>) {
        self.disks.present.entry(node).or_default().rot(lane, range);
        self.disks.damaged = Some(self.now);
        self.review_confirmed();
    }

    /// The simulator has taken the node's disk away, and given it `other` or none.
    pub(super) fn swap_disk(&mut self, node: NodeId, other: Option<Contents>) {
        let former = self.disks.present.remove(&node).unwrap_or_default();
        self.disks.present.extend(other.map(|other| (node, other)));
        self.disks.former.push((node, former, self.now));
        for session in 0..self.sessions.len() {
            self.sessions[session].has_lost_its_past = self.follows_a_loss(session);
        }
        self.disks.damaged = Some(self.now);
        self.review_confirmed();
    }

    /// Tells the model of the files which records name bytes that are declared lost.
    pub(super) fn note_lost_bytes(&mut self) {
        let hits = |it: &Lost, block: Block| {
            it.lane == block.lane && it.range.start < block.range().end && block.offset < it.range.end
        };
        let is_lost = |block| self.lost.iter().any(|it| hits(it, block));
        let mut moved_data = BTreeMap::new();
        for ((_, put), (op, removal)) in self.history.records().zip(self.history.records().skip(1)) {
            let mut later = removal.departs_after.iter().flat_map(|&known| self.lost.iter().skip(known));
            let loss = later.find(|it| put.blocks().any(|block| hits(it, block)));
            moved_data.extend(loss.map(|it| ((op, removal.path.clone()), it.time)));
        }
        let paths = |test: &dyn Fn(&Record) -> bool| {
            let mut paths = BTreeMap::<_, Vec<_>>::new();
            let records = self.history.records().filter(|(_, it)| !it.lost && test(it));
            records.for_each(|(op, it)| paths.entry(op).or_default().push(it.path.clone()));
            paths
        };
        let mut metadata_only = paths(&|record| record.blocks().any(is_lost));
        // Another attempt may still have them, once a cut has taken it, unless a restore has taken it back.
        let is_taken = |at: Position| {
            self.sites.iter().any(|&site| self.newest_cut(site).contains(at))
                && self.exists(at.lane, &(at.end - 1..at.end))
        };
        for (op, sound) in paths(&|record| is_taken(record.at) && !record.blocks().any(is_lost)) {
            metadata_only.entry(op).and_modify(|paths| paths.retain(|path| !sound.contains(path)));
        }
        metadata_only.retain(|_, paths| !paths.is_empty());
        let sparse = paths(&|record| record.pieces.iter().any(|it| it.size() > 0 && it.block().is_none()));
        (self.files.metadata_only, self.files.sparse) = (metadata_only, sparse);
        let orphans = self.history.orphans.iter().map(|op| self.history.ops[op].key).collect();
        (self.files.lost_moved_data, self.files.orphans) = (moved_data, orphans);
    }

    /// Whether the write has blocks that were all freed as superseded, and a site that could not know has put it in a late
    /// file. Its records must still be at another site than `flusher`.
    fn is_revived_blindly(&self, write: OpId, flusher: SiteId) -> bool {
        let is_only_freed = |record: &Record| {
            let Position { lane, end, .. } = record.at;
            !record.lost
                && self.disks.holders(lane, &(end - 1..end)).any(|node| node.site != flusher)
                && record.blocks().next().is_some()
                && record.blocks().all(|it| self.disks.freed.of(it.lane).covers(&it.range()))
        };
        self.files.renames_that_missed(write).any(|rename| self.confirmed.blindly.has(rename))
            && self.history.ops[write].attempts.iter().any(|it| it.records.iter().all(is_only_freed))
    }

    /// An operator has declared ranges lost, which excuses nothing that a flush still covers.
    pub(super) fn check_declaration(&mut self) {
        let is_flushed = self.flushed_ones();
        let lost = self
            .confirmed
            .flushed
            .iter()
            .find(|&&(op, flusher)| !is_flushed(op, flusher) && !self.is_revived_blindly(op, flusher));
        require_eq!(lost.map(|&(op, _)| self.history.ops[op].key), None, "flush: it was declared lost");
        drop(is_flushed);
        // Only now do the earlier writes count again that a lost one had replaced. The site may rightly have freed
        // them while it had that one's bytes, before a fault took those.
        self.note_lost_bytes();
        self.review_confirmed();
    }

    /// The acknowledged writes that are safe.
    pub(super) fn safe_writes(&self) -> OpSet {
        let mut safe = self.confirmed.acknowledged.clone();
        safe.retain(self.safe_ones());
        safe
    }

    /// One of the writes that were safe `before` a node discarded the end of `lane`, and should still be. A resent one
    /// need not if a fault has left it one of the copies with which another lane had sealed it.
    pub(super) fn endangered(&mut self, before: &OpSet, lane: LaneId) -> Option<OpId> {
        let safe = self.safe_writes();
        self.confirmed.acknowledged.retain(|op| safe.has(op) || !before.has(op));
        before.iter().filter(|&op| !safe.has(op)).find(|&op| {
            let attempts =
                self.history.ops[op].attempts.iter().filter(|it| it.complete && it.last.lane != lane);
            let places: Vec<_> = attempts.map(|it| it.last).collect();
            let is_sealed_elsewhere = places.into_iter().any(|Position { lane, end, .. }| {
                self.is_sealed(lane.author().site, lane, end) && self.exists(lane, &(end - 1..end))
            });
            !(self.disks.damaged.is_some() && is_sealed_elsewhere && self.survivors()(op))
        })
    }

    /// Takes off the product what an injected fault or an operator has just undone.
    fn review_confirmed(&mut self) {
        let mut confirmed = std::mem::take(&mut self.confirmed);
        confirmed.acknowledged.retain(self.safe_ones());
        let is_flushed = self.flushed_ones();
        confirmed.flushed.retain(|&(op, flusher)| is_flushed(op, flusher));
        drop(is_flushed);
        self.confirmed = confirmed;
    }

    pub(crate) fn is_at(&self, site: SiteId, lane: LaneId, offset: Offset) -> bool {
        self.disks.holders(lane, &(offset..offset + 1)).any(|node| node.site == site)
    }

    /// Where the batches end that the site has synced and that no disk at hand has.
    pub(super) fn batches_beyond(
        &self,
        site: SiteId,
        is_at_hand: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = (LaneId, Offset)> {
        self.copies.ever_at(site).filter(move |&(lane, end)| {
            !self.is_declared(lane, end - 1) && !self.disks.holders(lane, &(end - 1..end)).any(&is_at_hand)
        })
    }

    /// Whether one of those was sealed there.
    pub(super) fn lacks_a_batch(&self, site: SiteId, is_at_hand: impl Fn(NodeId) -> bool) -> bool {
        self.batches_beyond(site, is_at_hand).any(|(lane, end)| self.is_stored(site, lane, end - 1))
    }

    /// Whether the disks at hand lack a batch that the site has sealed, or bytes that it has shown and not
    /// superseded. Only an injected fault can bring that about.
    pub(super) fn is_beyond(&self, site: SiteId, is_at_hand: impl Fn(NodeId) -> bool) -> bool {
        let has = |lane, range: &_| self.disks.holders(lane, range).any(&is_at_hand);
        let shown = self.reached(|it| it == site);
        let is_bare = |op: OpId| !self.history.ops[op].is_lost() && !self.is_whole(op, &shown, has, has);
        self.lacks_a_batch(site, &is_at_hand) || shown.iter().any(is_bare)
    }

    /// Whether one of the site's snapshots shows bytes that no disk has.
    fn has_a_bare_snapshot(&self, site: SiteId) -> bool {
        let exists = |lane, range: &_| self.exists(lane, range);
        self.snapshots_in(Some(&self.newest_cut(site))).into_iter().any(|(_, cut)| {
            let shown = self.within(&cut.into());
            shown.iter().any(|op| !self.is_whole(op, &shown, exists, exists))
        })
    }

    /// Whether injected faults have taken the last copy of something that a remaining site once had.
    pub(super) fn has_lost_current_data(&self) -> bool {
        let has_lost = |&site: &SiteId| {
            self.batches_beyond(site, |_| true).next().is_some() || self.is_beyond(site, |_| true)
        };
        self.disks.damaged.is_some() && self.sites.iter().any(has_lost)
    }

    /// The same, or of what only a snapshot or one attempt of a resent write names.
    pub fn has_lost_data(&self) -> bool {
        self.has_lost_current_data()
            || (self.disks.damaged.is_some()
                && self
                    .sites
                    .iter()
                    .any(|&it| self.has_a_bare_snapshot(it) || self.needs_a_destroyed_site(it)))
    }

    /// Whether the site must keep bytes that no disk has, and that a destroyed site had.
    pub fn needs_a_destroyed_site(&self, site: SiteId) -> bool {
        let shown = self.reached(|it| it == site);
        let went_with_one = |block: &Block| {
            let had = |&site: &SiteId| self.disks.seemed_to_have(site, block.lane, &block.range(), Now::ZERO);
            !self.exists(block.lane, &block.range()) && self.destroyed.iter().any(had)
        };
        // No floor passes what has superseded them since, while that site is silent.
        let floor = self.passed(&self.floors.highest);
        let mut records = self.history.records().filter(|(op, it)| shown.has(*op) && !it.lost);
        records.any(|(op, it)| {
            [&shown, &floor].iter().any(|view| self.live_blocks(op, it, view).iter().any(went_with_one))
        })
    }

    /// Whether that was more than a batch that was never sealed.
    pub fn has_lost_sealed_data(&self) -> bool {
        self.disks.damaged.is_some() && self.sites.iter().any(|&site| self.is_beyond(site, |_| true))
    }

    /// Whether a site that had forgotten its prepared floor has acknowledged a record whose bytes were freed everywhere, and that no
    /// site has shown. Nothing tells it from one that was never acknowledged, so only an operator can let it in.
    pub fn has_acknowledged_freed_bytes(&self) -> bool {
        let is_freed = |block: Block| {
            self.disks.freed.of(block.lane).bytes_within(block.range()) > 0
                && !self.exists(block.lane, &block.range())
                && !self.is_declared(block.lane, block.offset)
        };
        self.history.records().any(|(op, record)| {
            self.confirmed.blindly.has(op)
                && !self.newest.values().any(|cut| cut.contains(record.at))
                && record.blocks().any(is_freed)
        })
    }

    pub fn has_been_damaged_since(&self, time: Now) -> bool {
        self.disks.damaged >= Some(time)
    }

    /// Whether any flush still binds the product.
    pub fn has_flushed_data(&self) -> bool {
        !self.confirmed.flushed.is_empty()
    }
}
