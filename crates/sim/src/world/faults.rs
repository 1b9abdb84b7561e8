//! What can befall a node and its disk.

use plait_core::{Cpu, IndexOutcome, Input};
use plait_model::disk::Outcome;
use plait_model::{LaneId, NodeId, Offset, SiteId};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::index::Indexes;
use super::{Conditions, Disk, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Crash {
    /// The process ends: its connections close, and most unsynced writes survive.
    Kill,
    /// Nobody is told, unsynced writes are lost, and the machine reboots.
    PowerLoss,
    /// A power loss that leaves some of the unsynced writes.
    TornWrites,
}

impl World {
    pub fn end_process(&mut self, node: NodeId, crash: Crash) {
        self.note(format_args!("{node} ends: {crash:?}"));
        let host = self.host(node);
        (host.process, host.life) = (None, host.life + 1);
        host.powered &= crash == Crash::Kill;
        host.disk.is_proven &= crash == Crash::Kill;
        for batches in std::mem::take(&mut host.disk.unsynced) {
            let kept = match crash {
                Crash::Kill if self.rng.random_ratio(3, 4) => batches.len(),
                Crash::Kill | Crash::TornWrites => self.rng.random_range(0..=batches.len()),
                Crash::PowerLoss => 0,
            };
            if kept > 0 {
                self.host(node).disk.add(&batches[..kept]);
                self.report_kept(node);
            }
        }
        if crash == Crash::Kill {
            self.close_connections_of(node);
        }
        self.review_faults();
    }

    pub fn set_paused(&mut self, node: NodeId, paused: bool) {
        self.note(format_args!("{node} is paused: {paused}"));
        self.host(node).process.iter_mut().for_each(|process| process.paused = paused);
        self.review_faults();
        self.step(node, true);
    }

    pub fn change(&mut self, node: NodeId, change: impl FnOnce(&mut Conditions)) {
        change(&mut self.host(node).conditions);
        let conditions = self.host(node).conditions;
        self.note(format_args!("{node} has {conditions:?}"));
        self.review_faults();
    }

    /// Like [`Self::change`], to end a fault. The jobs that it has slowed end with it, or it would last seconds more.
    pub fn relieve(&mut self, node: NodeId, change: impl FnOnce(&mut Conditions)) {
        let was_slow = self.host(node).conditions.is_slow();
        self.change(node, change);
        if was_slow && !self.host(node).conditions.is_slow() {
            self.agenda.finish_jobs(node);
        }
    }

    /// Tells the node of its disk's space now, rather than within a second.
    pub fn report_space(&mut self, node: NodeId) {
        let host = self.host(node);
        let report = host.disk.space(host.conditions);
        self.deliver(node, Input::Disk(report));
    }

    /// Tells the node what share of its machine's processors is in use.
    pub fn report_strain(&mut self, node: NodeId, machine: f64) {
        let cpu = Cpu { node: self.host(node).load, machine: Some(machine), cores: 4 };
        self.deliver(node, Input::Cpu(cpu));
    }

    /// Tells the node, now and at each start, what share of those processors it uses itself.
    pub fn report_load(&mut self, node: NodeId, load: f64) {
        self.host(node).load = load;
        self.deliver(node, Input::Cpu(Cpu { node: load, machine: None, cores: 4 }));
    }

    pub fn fail_sync(&mut self, node: NodeId) {
        self.host(node).disk.unsynced.clear();
        self.set_paused(node, false);
        self.deliver(node, Input::Disk(Outcome::Broken("a sync failed".into())));
        // A busy process may not have heard yet, but it gets no further.
        self.end_process(node, Crash::Kill);
    }

    pub fn damage_index(&mut self, node: NodeId) {
        if let Some(shard) = self.host(node).indexes.damage() {
            self.oracle.struck(node);
            self.review_faults();
            self.deliver(node, Input::Index(shard, IndexOutcome::Failed));
        }
    }

    /// A copy of the synced files of a node's disk.
    pub fn back_up(&self, node: NodeId) -> Disk {
        self.image(node).copied()
    }

    /// A snapshot of its file system, which no node can tell from the disk itself after a reboot.
    pub fn image(&self, node: NodeId) -> Disk {
        self.oracle.tell(|| format!("{node} is backed up"));
        let mut disk = self.hosts[&node].disk.clone();
        disk.unsynced.clear();
        disk.is_proven = false;
        disk
    }

    /// Stops the node and gives it an older disk, or an empty one, unless it is gone for good.
    pub fn replace_disk(&mut self, node: NodeId, older: Option<Disk>) {
        if !self.nodes().contains(&node) {
            return;
        }
        self.end_process(node, Crash::PowerLoss);
        self.note(format_args!("{node} gets another disk, an older one: {}", older.is_some()));
        self.faults.count(if older.is_some() { "disks rolled back" } else { "disks emptied" });
        let (host, other) = (self.host(node), older.unwrap_or_default());
        let contents = other.contents();
        let former = std::mem::replace(&mut host.disk, other);
        host.indexes = Indexes::default();
        self.oracle.disk_replaced(node, former.cut(), contents);
        self.oracle.policy_goes(node, &former.policy);
        self.review_policies();
        self.review_faults();
    }

    pub(super) fn review_policies(&mut self) {
        let policies = self.nodes().into_iter().map(|node| (node, &self.hosts[&node].disk.policy)).collect();
        self.oracle.policies_changed(&policies);
    }

    pub fn destroy_site(&mut self, site: SiteId) {
        self.nodes_of(site).into_iter().for_each(|node| self.end_process(node, Crash::PowerLoss));
        self.oracle.site_destroyed(site, &self.topology);
        self.review_policies();
        self.review_faults();
    }

    /// Flips bits in a batch that some other node has a sound copy of. Whether there was one.
    pub fn damage_a_batch(&mut self, node: NodeId) -> bool {
        let others: Vec<_> = self.nodes().into_iter().filter(|&other| other != node).collect();
        let place = self.hosts[&node].disk.sound().choose(&mut self.rng);
        let Some(place) = place.filter(|&place| self.holders(&others, place).next().is_some()) else {
            return false;
        };
        self.damage_the_batch(node, place);
        true
    }

    pub fn damage_the_batch(&mut self, node: NodeId, place: (LaneId, Offset)) {
        self.note(format_args!("{node} has flipped bits at {place:?}"));
        let now = self.now();
        let range = self.host(node).disk.rot(place, now);
        self.oracle.rotted(node, place.0, range);
    }
}
