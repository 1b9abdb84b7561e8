//! A cluster with a long past, made up rather than simulated.

use plait_model::batch::{Batch, BatchIndex, HEADER};
use plait_model::disk::Job;
use plait_model::{Cut, LaneCut, LaneId};
use rand::RngExt;

use super::{Crash, World};

impl World {
    /// Gives the disks what so many restarts leave: two short lanes for each, and the cutters' terms.
    pub fn age(&mut self, restarts: usize) {
        let (nodes, mut cut) = (self.nodes(), Cut::default());
        nodes.iter().for_each(|&node| self.end_process(node, Crash::Kill));
        for (turn, &author) in nodes.iter().cycle().flat_map(|it| [it, it]).take(2 * restarts).enumerate() {
            let lane = LaneId::new(author, self.rng.random());
            let batch = [Batch::finish(lane, 0, vec![0; HEADER], &BatchIndex::default())];
            let end = batch[0].header.end();
            self.oracle.written(&batch);
            for holders in self.sites().into_iter().map(|site| self.nodes_of(site)).collect::<Vec<_>>() {
                for &holder in holders.iter().cycle().skip(turn / 2 % holders.len()).take(2) {
                    self.host(holder).disk.keep(&batch);
                    self.oracle.synced(holder, lane, 0..end);
                }
            }
            cut.lanes.insert(lane, LaneCut::at(end));
        }
        for site in self.sites() {
            cut.terms = (0..restarts / nodes.len()).map(|_| (self.rng.random(), 1000)).collect();
            let cut = std::sync::Arc::new(cut.clone());
            for node in self.nodes_of(site) {
                self.host(node).disk.run(Job::SaveCut { id: u64::MAX, cut: cut.clone() }, 0);
            }
        }
        nodes.iter().for_each(|&node| self.start(node));
    }
}
