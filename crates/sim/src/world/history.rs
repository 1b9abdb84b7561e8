//! A cluster with a long past, made up rather than simulated.

use std::sync::Arc;

use plait_model::batch::{Batch, BatchIndex, Chunk, HEADER, Part};
use plait_model::disk::Job;
use plait_model::{Cut, Deps, LaneCut, LaneId, Position, SiteId};
use rand::RngExt;

use super::{Crash, World};

impl World {
    /// Gives the disks what so many restarts leave: two short lanes for each, and the cutters' terms.
    pub fn age(&mut self, restarts: usize) {
        let (nodes, mut cut) = (self.nodes(), Cut::default());
        nodes.iter().for_each(|&node| self.end_process(node, Crash::Kill));
        for (turn, &author) in nodes.iter().cycle().flat_map(|it| [it, it]).take(2 * restarts).enumerate() {
            let lane = LaneId::new(author, self.rng.random());
            let batch = Batch::finish(lane, 0, vec![0; HEADER], &BatchIndex::default());
            cut.lanes.insert(lane, LaneCut::at(batch.header.end()));
            self.sites().into_iter().for_each(|site| self.plant(site, turn / 2, batch.clone()));
        }
        for site in self.sites() {
            cut.terms = (0..restarts / nodes.len()).map(|_| (self.rng.random(), 1000)).collect();
            self.plant_cut(site, &cut);
        }
        nodes.iter().for_each(|&node| self.start(node));
    }

    /// Gives one site so many short logs without records, two at a time over a lane of each node. Each chunk
    /// depends on the one before, in another lane. Returns their positions in that order.
    pub fn plant_chain(&mut self, site: SiteId, logs: usize, chunks_each: usize) -> Vec<Position> {
        let (nodes, mut cut, mut chain) = (self.nodes_of(site), Cut::default(), Vec::<Position>::new());
        nodes.iter().for_each(|&node| self.end_process(node, Crash::Kill));
        let lanes: Vec<_> = nodes.iter().map(|&node| LaneId::new(node, self.rng.random())).collect();
        for link in 0..logs * chunks_each {
            let log = link / (2 * chunks_each) * 2 + link % 2;
            let (turn, log) = (log % lanes.len(), log as u64);
            let chunk = Chunk {
                log,
                session: log,
                container: "",
                principal: plait_model::batch::Opener::Unnamed,
                time: 0,
                part: Part::Whole,
                deps: Deps { positions: chain.last().copied().into_iter().collect(), whole: None },
                records: Vec::new(),
            };
            let (lane, index) = (lanes[turn], BatchIndex { chunks: vec![chunk], ..BatchIndex::default() });
            let batch = Batch::finish(lane, cut.upto(lane), vec![0; HEADER], &index);
            chain.push(Position { lane, log, end: batch.header.end() });
            cut.lanes.insert(lane, LaneCut::at(batch.header.end()));
            self.plant(site, turn, batch);
        }
        self.plant_cut(site, &cut);
        nodes.iter().for_each(|&node| self.start(node));
        chain
    }

    /// Stores the batch on the node whose turn it is, and on the next.
    fn plant(&mut self, site: SiteId, turn: usize, batch: Batch) {
        let (batch, holders) = ([batch], self.nodes_of(site));
        self.oracle.written(&batch);
        for &holder in holders.iter().cycle().skip(turn % holders.len()).take(2) {
            self.host(holder).disk.keep(&batch);
            self.report_kept(holder);
        }
    }

    fn plant_cut(&mut self, site: SiteId, cut: &Cut) {
        let cut = Arc::new(cut.clone());
        for node in self.nodes_of(site) {
            self.host(node)
                .disk
                .run(Job::SaveCut { id: u64::MAX, cut: cut.clone(), seen: Default::default() }, 0);
        }
    }
}
