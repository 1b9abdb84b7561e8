//! Reclaiming's side of the promises: nothing that a node calls dead is ever needed again.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use plait_model::batch::Batch;
use plait_model::{
    Block, Change, Cut, NodeId, Offset, OrderKey, Path, Piece, Position, Retained, SiteId, View, codec,
};
use plait_protocol::node::ConnId;
use plait_protocol::wire::client::{self as wire, At, Call, CallId, Read, Reply, Request};

use super::Oracle;
use super::history::{OpId, OpSet};

/// One stored copy of a record.
struct Stored {
    path: Path,
    op: OpId,
    position: Position,
    /// Where its batch starts.
    start: Offset,
    blocks: Vec<Block>,
}

impl Stored {
    /// A horizon may end inside a batch, at staged data, and an index takes batches whole.
    fn is_within(&self, horizon: &Cut) -> bool {
        self.start < horizon.upto(self.position.lane)
    }
}

/// What a [`Retained`] means, worked out from the calls that were made.
struct Verdict {
    retained: Arc<Retained>,
    dead_records: BTreeSet<(Path, OpId)>,
    live_blocks: BTreeSet<Block>,
    /// The operations that had been declared lost by then.
    lost: OpSet,
}

impl Verdict {
    fn is_dead(&self, block: &Block) -> bool {
        block.range().end <= self.retained.floor.upto(block.lane) && !self.live_blocks.contains(block)
    }
}

#[derive(Default)]
pub struct Floors {
    records: Vec<Stored>,
    /// Those that no other follows.
    verdicts: Vec<Rc<Verdict>>,
    by_node: BTreeMap<NodeId, Rc<Verdict>>,
    /// The cut and the operation of each snapshot that nobody has begun to delete.
    snapshots: BTreeMap<Path, (Arc<Cut>, OpId)>,
    /// Calls whose views their nodes had already given up.
    doomed: BTreeSet<(ConnId, CallId)>,
    /// See [`Oracle::relapses`].
    relapsed: Option<SiteId>,
}

impl Oracle {
    pub(super) fn note_records(&mut self, batch: &Batch) {
        let (outline, lane, end) = (batch.outline(), batch.header.lane, batch.header.end());
        for chunk in outline.decode().expect("a batch decodes").chunks {
            for record in &chunk.records {
                let mut change: Change = codec::decode(record.change, "change").expect("a change decodes");
                let Some(pieces) = change.pieces_mut() else { continue };
                self.floors.records.push(Stored {
                    path: Path::file(record.path).expect("a stored path is valid"),
                    op: self.history.by_key[&OrderKey { time: record.time, session: chunk.session }],
                    position: Position { lane, log: chunk.log, end },
                    start: batch.header.start,
                    blocks: pieces.iter().filter_map(Piece::block).collect(),
                });
            }
        }
    }

    pub(super) fn snapshot_sent(&mut self, op: &wire::Op, id: OpId) {
        for path in op.edits.iter().map(|edit| edit.path.clone()) {
            match &op.source {
                Some(cut) => self.floors.snapshots.insert(path, (cut.clone(), id)),
                None => self.floors.snapshots.remove(&path),
            };
        }
    }

    /// Unlike a view, a floor need not be closed.
    pub(super) fn within(&self, view: &View) -> OpSet {
        let mut ops = OpSet::default();
        let has =
            |op: &OpId| self.history.ops[*op].attempts.iter().any(|it| !it.lost && view.contains(it.last));
        ops.extend((0..self.history.ops.len()).filter(has));
        ops
    }

    fn is_writer(&self, path: &Path, op: OpId, among: impl Fn(OpId) -> bool) -> bool {
        self.files.state(path, among).writers().any(|writer| writer == op)
    }

    fn judge(&self, retained: &Arc<Retained>) -> Verdict {
        let floor = self.within(&retained.floor.clone().into());
        let kept: Vec<_> = retained.kept.iter().map(|kept| self.within(&kept.cut.clone().into())).collect();
        let (mut dead_records, mut live_blocks) = (BTreeSet::new(), BTreeSet::new());
        for stored @ Stored { path, op, blocks, .. } in &self.floors.records {
            let survives = self.is_writer(path, *op, |other| other == *op || floor.has(other))
                || kept.iter().any(|kept| self.is_writer(path, *op, |other| kept.has(other)));
            if !survives {
                dead_records.insert((path.clone(), *op));
            } else if stored.is_within(&retained.horizon) {
                live_blocks.extend(blocks);
            }
        }
        let mut lost = OpSet::default();
        lost.extend((0..self.history.ops.len()).filter(|&op| self.history.ops[op].is_lost()));
        Verdict { retained: retained.clone(), dead_records, live_blocks, lost }
    }

    /// A script gives the site back a cut that it had lost, so its own cuts may name freed data from now on.
    pub fn relapses(&mut self, site: SiteId) {
        self.floors.relapsed = Some(site);
    }

    /// What the node would reclaim by.
    pub fn node_retains(&mut self, node: NodeId, retained: &Arc<Retained>) {
        let is_it = |verdict: &&Rc<Verdict>| verdict.retained == *retained;
        if self.floors.by_node.get(&node).is_some_and(|verdict| verdict.retained == *retained) {
            return;
        }
        let known = self.floors.by_node.values().find(is_it).cloned();
        let verdict = known.unwrap_or_else(|| Rc::new(self.judge(retained)));
        self.floors.by_node.insert(node, verdict.clone());
        if !self.floors.verdicts.iter().any(|other| other.retained.follows(retained)) {
            self.checks.count("floors");
            self.floors.verdicts.retain(|other| !retained.follows(&other.retained));
            self.floors.verdicts.push(verdict);
            let sites = self.newest.iter().filter(|(site, _)| !self.destroyed.contains(site));
            sites.for_each(|(&site, cut)| self.check_nothing_dead_is_named(site, cut));
        }
    }

    /// No record or snapshot in `cut` may need what any node calls dead.
    pub(super) fn check_nothing_dead_is_named(&self, site: SiteId, cut: &Arc<Cut>) {
        if self.floors.relapsed == Some(site) {
            return;
        }
        let is_lost =
            |at: Position| self.lost.iter().any(|it| it.lane == at.lane && it.range.contains(&(at.end - 1)));
        for verdict in &self.floors.verdicts {
            let is_late = |it: &&Stored| {
                cut.contains(it.position) && !is_lost(it.position) && !it.is_within(&verdict.retained.horizon)
            };
            for Stored { path, op, blocks, .. } in self.floors.records.iter().filter(is_late) {
                let dead = blocks.iter().find(|block| verdict.is_dead(block));
                let key = self.history.ops[*op].key;
                assert!(
                    dead.is_none(),
                    "freed: {key:?} at {path:?} names {dead:?}, below {:?}",
                    verdict.retained
                );
            }
            for (path, (snapshot, op)) in &self.floors.snapshots {
                let op = &self.history.ops[*op];
                if op.attempts.iter().any(|it| cut.contains(it.last)) && !op.is_lost() {
                    let view = self.unabridged(&snapshot.clone().into());
                    let mut needed = self.needed_by(&view, verdict);
                    let needed = needed.find(|dead| !self.is_bared_by_a_loss(dead, &view, verdict));
                    assert!(needed.is_none(), "freed: the snapshot {path:?} shows {needed:?}");
                }
            }
        }
    }

    /// The dead records that `view` shows.
    fn needed_by<'a>(&'a self, view: &View, verdict: &'a Verdict) -> impl Iterator<Item = &'a (Path, OpId)> {
        let view = &self.unabridged(view);
        let is_below = !view.cut.covers(&verdict.retained.floor);
        let shown = if is_below { self.within(view) } else { OpSet::default() };
        let dead = verdict.dead_records.iter();
        dead.filter(move |(path, op)| shown.has(*op) && self.is_writer(path, *op, |other| shown.has(other)))
    }

    /// Whether `view` hid the record until, after the verdict, an operator declared lost what superseded it.
    fn is_bared_by_a_loss(&self, (path, op): &(Path, OpId), view: &View, verdict: &Verdict) -> bool {
        let was_shown = |other: OpId| {
            let mut attempts = self.history.ops[other].attempts.iter();
            attempts.any(|it| view.contains(it.last) && !(it.lost && verdict.lost.has(other)))
        };
        !self.is_writer(path, *op, was_shown)
    }

    /// Whether `view` shows a record of `path` only because what superseded it below a floor is declared lost.
    pub fn may_have_freed(&self, view: &View, path: &Path) -> bool {
        let shown = self.shown(view);
        let is_passed = |at| self.floors.verdicts.iter().any(|verdict| verdict.retained.floor.contains(at));
        let was_shown = |op: OpId| {
            shown.has(op) || self.history.ops[op].attempts.iter().any(|it| it.lost && is_passed(it.last))
        };
        self.files.state_at(path, &shown).writers().any(|op| !self.is_writer(path, op, was_shown))
    }

    pub fn node_was_asked(&mut self, node: NodeId, conn: ConnId, request: &Request) {
        let Request::Call { id, call: Call::Read { at, read }, .. } = request else { return };
        let view = match (at, read) {
            (_, Read::Changes { since: Some(since), .. } | Read::Growth { since: Some(since), .. }) => {
                &since.clone().into()
            }
            (At::Pinned(view), _) => view,
            _ => return,
        };
        if self.floors.by_node.get(&node).is_some_and(|it| self.needed_by(view, it).next().is_some()) {
            self.checks.count("reads below the floor");
            self.floors.doomed.insert((conn, *id));
        }
    }

    pub fn node_answered(&mut self, conn: ConnId, reply: &Reply) {
        if let Reply::Done { id, result } = reply {
            let doomed = self.floors.doomed.remove(&(conn, *id));
            assert!(!doomed || result.is_err(), "freed: a view that needs dead records was read: {result:?}");
        }
    }
}
