//! Sending to other sites, within the links' bandwidth shares.

use std::time::Duration;

use plait_model::{LaneId, NodeId, Offset, Position, SiteId, codec};
use plait_protocol::ms;
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::{Channel, CutterCall, Message};
use plait_protocol::wire::round::Contact;
use plait_protocol::wire::wan::{BandwidthShare, Class, Demands};

use super::context::Context;
use super::io::Output;
use super::stages::Unpublished;
use super::{export, link_sharing};

/// Without fresh bandwidth shares, a node keeps to an even share of each cap.
const BANDWIDTH_SHARES_LAST: Duration = ms(2000);
/// A message's length prefix and TLS record.
const FRAMING: usize = 26;

impl Context {
    /// Whom to address at another site: its cutter while the way there works, and otherwise any node.
    pub fn way_to(&mut self, site: SiteId, contact: Option<Contact>) -> Option<NodeId> {
        contact.filter(|contact| contact.straight).map(|contact| contact.cutter).or_else(|| {
            let members: Vec<_> = self.cluster.topology.site(site)?.member_ids().collect();
            self.pick(&members)
        })
    }

    /// That for each other site, as far as the directory knows.
    pub fn ways_abroad(&mut self) -> Vec<NodeId> {
        let sites: Vec<_> = self.other_sites().map(|site| site.id).collect();
        let way = |site| self.way_to(site, self.cluster.directory.contacts().get(&site).copied());
        sites.into_iter().filter_map(way).collect()
    }

    /// The cutter's word to another site. While that does not get through, the fault may lie with this node's own way
    /// out, so it goes through any node of this site.
    pub fn send_abroad(&mut self, to: NodeId, contact: Option<Contact>, cutter_call: CutterCall) {
        let is_straight = contact.is_some_and(|contact| contact.straight);
        let ways: Vec<_> =
            self.members().filter(|&node| !is_straight && self.cluster.directory.is_up(node)).collect();
        match self.pick(&ways).filter(|&via| via != self.me) {
            Some(via) => self.send(via, Message::PassOnCutterCall(to, cutter_call)),
            None => self.send_cutter_call(to, cutter_call),
        }
    }

    /// For the cutter of `to`'s site, whatever wire version that has.
    pub fn send_lasting(&mut self, to: NodeId, message: Lasting) {
        self.send_on(to, Channel::Lasting, Message::Lasting(message));
    }

    /// Sends a message to another site, and counts it against the link's bandwidth share. Only the urgent channel
    /// waits here: the shipper asks before it sends, and the rest is too small and too vital to wait.
    pub fn send_far(&mut self, to: NodeId, channel: Channel, class: Class, message: Message) {
        let Some(message) = export::fit_for(self, to, message) else { return };
        let size = match &message {
            Message::CutterCall { .. } => {
                self.wan.cutter_calls.entry(to.site).or_default().size(message.clone())
            }
            _ => codec::size(&message),
        };
        let (link, bytes) = (self.wan.link(to.site), (size + FRAMING) as u64);
        if channel == Channel::Urgent {
            link.enqueue(self.io.now, to, message, bytes);
            self.release_urgent();
        } else {
            link.charge(self.io.now, class, bytes);
            self.io.outputs.push(Output::Send(to, channel, message));
        }
    }

    pub fn release_urgent(&mut self) {
        for link in self.wan.links.values_mut() {
            while let Some((to, message)) = link.dequeue(self.io.now) {
                self.io.outputs.push(Output::Send(to, Channel::Urgent, message));
            }
            self.io.wake = link.next_release(self.io.now).map_or(self.io.wake, |at| at.min(self.io.wake));
        }
    }

    /// Takes the bandwidth shares in a poll.
    pub fn set_bandwidth_shares(&mut self, bandwidth_shares: &[BandwidthShare]) {
        self.wan.throttled_at = Some(self.io.now);
        let nodes = self.members().count() as u64;
        for site in self.cluster.topology.clone().sites.iter().filter(|site| site.id != self.me.site) {
            let even_share = self.cluster.topology.cap(self.me.site, site.id).map(|cap| cap / nodes.max(1));
            let (link, bandwidth_shares) = (
                self.wan.link(site.id),
                bandwidth_shares.iter().filter(|bandwidth_share| bandwidth_share.to == site.id),
            );
            let is_alone =
                bandwidth_shares.clone().all(|bandwidth_share| bandwidth_share.from == Class::Urgent);
            let own = link_sharing::making_way(site.id, 1, [link.reported()].iter()).filter(|_| is_alone);
            link.set_bandwidth_shares(self.io.now, bandwidth_shares.chain(&own), even_share);
        }
    }

    /// Takes what the nodes of this machine's other zones want of the links, by the cluster's ids of the sites.
    pub fn share_links(&mut self, others: &[&Demands]) {
        for (&id, link) in &mut self.wan.links {
            let site = self.cluster.whole.site_behind(self.cluster.zone, id);
            link.shared_with = others.iter().filter_map(|demands| demands.get(&site?).copied()).collect();
        }
    }

    pub fn tend_links(&mut self) {
        self.wan.awaited.expire(self.io.now);
        if self.wan.throttled_at.is_none_or(|at| self.io.now > at + BANDWIDTH_SHARES_LAST) {
            let even = self.other_sites().filter_map(|site| {
                let cap = self.cluster.topology.cap(self.me.site, site.id)?;
                Some(link_sharing::even(site.id, cap, self.members().count()))
            });
            self.set_bandwidth_shares(&even.collect::<Vec<_>>());
        }
    }

    /// A stream to another site has sent up to `at`, and could go as far as `head`.
    pub fn note_shipped(&mut self, unsent: &mut Unpublished, at: Offset, head: Offset) {
        let now = self.io.now;
        unsent.advance(&mut self.stages_mut().ship_wait, now, head, at);
    }

    /// Another site has confirmed a run, this long after it was sent.
    pub fn note_confirmed(&mut self, after: Duration) {
        self.stages_mut().ship_confirm.record(after);
    }

    /// A reader at that site has waited too long for so many bytes.
    pub fn note_late_reads(&mut self, site: SiteId, bytes: u64) {
        if bytes > 0 {
            self.wan.link(site).note_late_reads(self.io.now, bytes);
        }
    }

    /// Something that this node sends or pulls is waiting for the lane.
    pub fn note_awaited(&mut self, lane: LaneId) {
        self.wan.awaited.note(self.io.now, lane);
    }

    /// A reader at this node wants more from where these came.
    pub fn await_lanes(&mut self, positions: &[Position]) {
        for &Position { lane, .. } in positions {
            if lane.is_bulk()
                && lane.author().site != self.me.site
                && self.wan.awaited.may_tell(lane)
                && let Some(primary) = self.primary_of(lane)
            {
                self.wan.awaited.tell(lane);
                self.send(primary, Message::Awaited(lane));
            }
        }
    }
}
