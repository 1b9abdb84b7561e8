//! What a node can say of itself at once, without asking another.

use std::sync::Arc;

use plait_model::status::Status;
use plait_model::{Time, Topology};
use plait_protocol::wire::round::Space;

use crate::{Clocks, Node, Stages};

#[derive(Clone, Debug)]
pub struct Vitals {
    pub topology: Arc<Topology>,
    /// The site's time, as far as this node knows it.
    pub clock: Time,
    /// It follows a cutter that hears a majority of the site.
    pub quorate: bool,
    /// `None` until the disk has reported.
    pub space: Option<Space>,
    pub full: bool,
    /// Since the node started.
    pub reclaimed_bytes: u64,
    /// That of the newest write below the floor; `None` if there is none.
    pub floor_time: Option<Time>,
    pub stages: Stages,
    /// Only at the site's cutter.
    pub site: Option<Status>,
}

impl Node {
    pub fn vitals(&mut self, clocks: Clocks) -> Vitals {
        self.set_clocks(clocks);
        let cx = &mut self.cx;
        Vitals {
            topology: cx.cluster_topology().clone(),
            clock: self.voter.clock(cx),
            quorate: self.voter.is_quorate(cx),
            space: Some(cx.disk().space()).filter(|space| space.total > 0),
            full: cx.disk().is_full(),
            reclaimed_bytes: cx.disk().freed,
            floor_time: Some(cx.floor().pledge.retained.floor.time).filter(|&time| time > 0),
            stages: cx.stages().clone(),
            site: self.cutter.as_mut().map(|cutter| cutter.status(cx)),
        }
    }
}
