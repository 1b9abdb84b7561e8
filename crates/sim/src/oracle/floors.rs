//! Views that a node has given up must fail, and snapshots must not be given up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_core::ConnId;
use plait_model::{Block, Cut, NodeId, Path, Retained, View};
use plait_protocol::Error;
use plait_protocol::wire::client::{self as wire, At, Call, CallId, Read, Reply, Request};

use super::history::{OpId, OpSet, Record};
use super::story::cut_name;
use super::{Excuse, Oracle};

#[derive(Default)]
pub struct Floors {
    by_node: BTreeMap<NodeId, Arc<Retained>>,
    /// The join of all floors that any node has had.
    pub(super) highest: Cut,
    /// Those that have raised it.
    pub(super) all: Vec<Arc<Cut>>,
    /// The cut and the operation of each snapshot that nobody has begun to delete.
    snapshots: BTreeMap<Path, (Arc<Cut>, OpId)>,
    /// Calls whose views their nodes had already given up.
    doomed: BTreeSet<(ConnId, CallId)>,
    /// The node and the oldest view of each call that names one.
    pinned: BTreeMap<(ConnId, CallId), (NodeId, View)>,
}

impl Oracle {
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

    /// Those, and the partly lost ones that have a record left at `path`.
    pub(super) fn within_at(&self, cut: &Arc<Cut>, path: &Path) -> OpSet {
        let mut ops = self.within(&cut.clone().into());
        let is_left = |record: &Record| record.path == *path && !record.lost && cut.contains(record.at);
        ops.extend(self.history.records().filter(|(_, record)| is_left(record)).map(|(op, _)| op));
        ops
    }

    fn is_writer(&self, path: &Path, op: OpId, among: impl Fn(OpId) -> bool) -> bool {
        self.files
            .places(path, op)
            .any(|path| self.files.state(path, &among).writers().any(|writer| writer == op))
    }

    /// The name and the cut of each snapshot in `cut`.
    pub(super) fn snapshots_in(&self, cut: Option<&Cut>) -> Vec<(&Path, Arc<Cut>)> {
        let is_in = |op: OpId| {
            let op = &self.history.ops[op];
            !op.is_lost() && op.attempts.iter().any(|it| cut.is_some_and(|cut| cut.contains(it.last)))
        };
        let snapshots = self.floors.snapshots.iter().filter(|(_, (_, op))| is_in(*op));
        snapshots.map(|(name, (cut, _))| (name, self.unabridged(&cut.clone().into()).cut)).collect()
    }

    /// The operations that end within `cut`, with those that have been declared lost.
    pub(super) fn passed(&self, cut: &Cut) -> OpSet {
        let mut ops = OpSet::default();
        let is_in = |op: &OpId| self.history.ops[*op].attempts.iter().any(|it| cut.contains(it.last));
        ops.extend((0..self.history.ops.len()).filter(is_in));
        ops
    }

    /// What the node would reclaim by.
    pub fn node_retains(&mut self, node: NodeId, retained: &Arc<Retained>) {
        if self.floors.by_node.get(&node).is_none_or(|old| !Arc::ptr_eq(old, retained)) {
            self.floors.by_node.insert(node, retained.clone());
            if !self.floors.highest.covers(&retained.floor) {
                self.checks.count("floors");
                self.tell(|| format!("{node} has the floor {}", cut_name(&retained.floor)));
                self.check_window(node, &retained.floor);
                self.floors.highest.join(&retained.floor);
                self.floors.all.push(retained.floor.clone());
            }
        }
    }

    pub(super) fn floor_of(&self, node: NodeId) -> &Cut {
        &self.floors.by_node[&node].floor
    }

    /// Whether `view` shows a record with data that the floor supersedes, and that no kept cut shows.
    fn needs_the_dead(&self, view: &View, retained: &Retained) -> bool {
        let view = self.unabridged(view);
        if view.cut.covers(&retained.floor) {
            return false;
        }
        let (shown, floor) = (self.within(&view), self.within(&retained.floor.clone().into()));
        let kept: Vec<_> = retained.kept.iter().map(|kept| self.within(&kept.cut.clone().into())).collect();
        self.history.records().any(|(op, Record { path, pieces, .. })| {
            let is_in = |ops: &OpSet| self.is_writer(path, op, |other| ops.has(other));
            !pieces.is_empty()
                && is_in(&shown)
                && !kept.iter().any(is_in)
                && !self.is_writer(path, op, |other| other == op || floor.has(other))
        })
    }

    /// Whether the file has bytes that an operator has declared lost, and whether it has any that no disk has. No
    /// node may free those, unless what superseded them is declared lost afterwards.
    pub fn has_lost_bytes(&self, view: &View, path: &Path) -> (bool, bool) {
        let shown = self.shown(view);
        let records = self.history.records().filter(|(op, record)| {
            shown.has(*op) && self.files.places(&record.path, *op).any(|it| it == path)
        });
        let blocks: Vec<_> = records.flat_map(|(op, record)| self.live_blocks(op, record, &shown)).collect();
        let is_gone =
            |block: &Block| self.disks.damaged.is_some() && !self.exists(block.lane, &block.range());
        (blocks.iter().any(|block| self.is_declared(block.lane, block.offset)), blocks.iter().any(is_gone))
    }

    pub fn node_was_asked(&mut self, node: NodeId, conn: ConnId, request: &Request) {
        let Request::Call { id, call: Call::Read { at, read }, basis: wire::Basis { as_of: None, .. } } =
            request
        else {
            return;
        };
        let view = match (at, read) {
            (_, Read::Changes { since: Some(since), .. } | Read::Growth { since: Some(since), .. }) => {
                &since.clone().into()
            }
            (At::Pinned(view), _) => view,
            _ => return,
        };
        self.floors.pinned.insert((conn, *id), (node, view.clone()));
        // A watch or follow can go on from any cut.
        let At::Pinned(view) = at else { return };
        let is_leased = self.space.readers_view.as_ref() == Some(view);
        if !is_leased && self.floors.by_node.get(&node).is_some_and(|it| self.needs_the_dead(view, it)) {
            self.checks.count("reads below the floor");
            self.floors.doomed.insert((conn, *id));
        }
    }

    pub fn node_answered(&mut self, conn: ConnId, reply: &Reply) {
        if let Reply::Done { id, result } = reply {
            if let Some((node, view)) = self.floors.pinned.remove(&(conn, *id))
                && let Err(error @ Error::Expired(_)) = result
                && !self.has_held(Excuse::Blind(node.site), self.now)
            {
                self.checks.count("expired views");
                require!(
                    !self.is_recent(&self.unabridged(&view).cut),
                    "lease: {node} says of {view:?}: {error}"
                );
            }
            let doomed = self.floors.doomed.remove(&(conn, *id));
            require!(
                !doomed || result.is_err(),
                "freed: a view that needs dead records was read: {result:?}"
            );
        }
    }
}
