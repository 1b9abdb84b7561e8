//! What a role may do to a part of [`Context`] that another folder owns.

use std::ops::Range;
use std::time::Duration;

use plait_model::{Container, LaneId, NodeId, Offset, SiteId};
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::client::{At, CallId, Read, Response};
use plait_protocol::wire::peer::RequestId;
use plait_protocol::wire::wan::{Class, Demands};
use plait_protocol::{Error, Now};

use super::caller::Purpose;
use super::context::Context;
use super::io::{ConnId, Output};

/// Clocks and outputs.
impl Context {
    /// Puts off all that is due earlier, for a node that stands still.
    pub fn sleep_until(&mut self, at: Now) {
        self.io.wake = at;
    }

    /// Takes the outputs so far, to be checked and given to [`Self::release_outputs`].
    pub fn withhold_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.io.outputs)
    }

    /// These go ahead of any that have been made meanwhile.
    pub fn release_outputs(&mut self, mut outputs: Vec<Output>) {
        outputs.append(&mut self.io.outputs);
        self.io.outputs = outputs;
    }

    /// Asks the home role for a read, in the place of the last for that purpose.
    pub fn read_own(&mut self, purpose: Purpose, id: CallId, container: Container, at: At, read: Read) {
        self.io.own_reads[purpose as usize].ask(id, container, at, read);
    }

    pub fn take_own_reads(&mut self) -> impl Iterator<Item = (CallId, Container, At, Read)> + use<> {
        self.io.own_reads.each_mut().map(|reads| reads.asked.take()).into_iter().flatten()
    }

    pub fn take_other_answers(&mut self) -> Vec<(CallId, Result<Response, Error>)> {
        std::mem::take(&mut self.io.other_answers)
    }

    pub fn take_own_answer(&mut self, purpose: Purpose) -> Option<(CallId, Result<Response, Error>)> {
        self.io.own_reads[purpose as usize].answered.take()
    }
}

/// The cluster and its cuts.
impl Context {
    pub fn doubts_will_end(&mut self, read_barrier: RequestId) {
        self.cluster.directory.doubts_will_end(read_barrier);
    }

    /// An early read has come, from a session that has `seen` this much.
    pub fn want_remote_cut(&mut self, conn: ConnId, seen: &EarlyCut) {
        self.early_demand.want(self.io.now);
        self.early_demand.note_seen(conn, seen);
    }

    pub fn forget_early_views(&mut self, conn: ConnId) {
        self.early_demand.seen.remove(&conn);
    }
}

/// The disk.
impl Context {
    /// The disk may lack something that the site has acknowledged.
    pub fn begin_doubt(&mut self) {
        self.doubt = Some(self.next_id());
    }

    /// The disk has dropped the end of a lane that was never acknowledged.
    pub fn note_discarded(&mut self, lane: LaneId, range: Range<Offset>) {
        self.disk.forget(lane, range);
    }

    /// No partner takes this node's copies in time.
    pub fn note_stall(&mut self) {
        self.disk.note_stall(self.io.now);
    }

    /// A batch of the node's shared lane has been sealed.
    pub fn note_seal(&mut self, took: Duration) {
        self.disk.delays.note_seal(took);
    }

    /// The node has stood still until then.
    pub fn note_pause(&mut self, until: Now) {
        self.disk.note_pause(until);
    }

    pub fn note_tick(&mut self, due: Now) {
        self.disk.tick(self.io.now, due);
    }
}

/// The floor.
impl Context {
    /// A cutter with a majority has polled this node.
    pub fn note_quorate_cutter(&mut self, cutter: NodeId) {
        self.floor.cutters.insert(cutter, self.io.now);
    }

    /// Works out whether reads may use the published cut, which is recent until then.
    pub fn review_readability(&mut self, recent_until: Now) {
        self.floor.is_recent = self.io.now < recent_until;
        self.floor.note_published(self.cuts.published.as_ref().map(|(_, cut)| cut));
    }
}

/// The links to other sites.
impl Context {
    pub fn round_trip(&mut self, to: SiteId) -> Duration {
        self.wan.link(to).round_trip()
    }

    pub fn may_send_bulk(&mut self, to: SiteId) -> bool {
        self.wan.link(to).blocked_until(self.io.now, Class::Bulk).is_none()
    }

    /// For a report. The next bandwidth shares apply to these.
    pub fn demands(&mut self) -> Demands {
        self.wan.demands(self.io.now)
    }
}

/// The load.
impl Context {
    pub fn hurry_for_own_writer(&mut self) {
        self.load.hurry.for_own_writer(self.io.now);
    }

    pub fn hurry_for_partner(&mut self) {
        self.load.hurry.for_partner(self.io.now);
        self.wake_now();
    }

    /// The cutter says how long the site's replicas take over new entries.
    pub fn hear_of_index_wait(&mut self, wait: Duration) {
        self.load.pressure.hear(self.io.now, wait);
    }
}
