//! Gathers what the node's roles have to tell the cutter in a round.

use plait_model::LaneId;
use plait_protocol::wire::round::{NodeReport, OPEN, Poll};

use crate::Node;
use crate::round::voter::Progress;

impl Node {
    pub(super) fn progress(&mut self, poll: &Poll) -> Progress {
        let cx = &mut self.cx;
        let offers = self.primaries.offers(cx, poll.is_brief);
        let (mut holdings, mut tails) = self.holder.advertised(cx, &self.primaries);
        // Early sessions end by how far the survivors have a retired site's lanes. So those have an open end only while
        // batches wait for the disk.
        let is_over = |&mut (lane, _): &mut (LaneId, _)| {
            cx.topology().is_retired(lane.author().site) && self.primaries.waiting().all(|it| it.0 != lane)
        };
        for (lane, tail) in tails.extract_if(.., is_over) {
            holdings.entry(lane).and_modify(|held| held.remove(tail..OPEN));
        }
        let (incarnation, lanes) = (self.voter.witness.incarnation, self.home.lanes().to_vec());
        let node_report = NodeReport {
            incarnation,
            lanes,
            standing: cx.disk().standing(cx.now()),
            room: cx.disk().room(),
            retention: Some(cx.floor().retention),
            history: Some(cx.floor().history),
            doubt: cx.doubt(),
            is_excused: cx.doubt().is_some() && self.voter.is_witness(cx),
            recall: cx.attendance().recall,
            excluded: if self.cutter.is_some() { cx.excluded() } else { Vec::new() },
            unheard: if self.cutter.is_some() { self.unheard.nodes() } else { Vec::new() },
            has_votes: self.home.locks.has_votes(cx),
            has_data: self.voter.has_data(),
            topology: cx.saved_topology(),
            seals: cx.seals(),
            replicas: self.shards.advertised(),
            stuck: self.shards.stuck(),
            holdings,
            in_doubt: cx.disk().uncounted(),
            excused: cx.disk().compaction.excused.clone(),
            gone: cx.disk().compaction.gone.clone(),
            metadata_only: cx.disk().compaction.metadata_only.clone(),
            archived_sought: cx
                .disk()
                .compaction
                .archived_sought
                .iter()
                .map(|(_, it)| it.end - it.start)
                .sum(),
        };
        let checked = self.reclaimer.sweeper.checked(cx, poll.round.term);
        Progress { offers, indexed: self.shards.indexed(cx), node_report, tails, checked }
    }
}
