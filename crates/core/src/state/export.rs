//! What may leave the site. Every message to another one passes here.
//!
//! A node that has missed a placement may take the container's writes into the default zone. But every connection
//! [begins with its sender's topology](crate::Node::new_greeting), and lanes go only to those who ask. So by the time that a
//! node ships, it has the placement of the asker, and leaves those writes out.

use std::collections::BTreeSet;

use bytes::Bytes;
use plait_model::batch::{Batch, owner};
use plait_model::entry;
use plait_model::{Container, LaneId, NodeId, Offset, SiteId, Topology};
use plait_protocol::wire::peer::{Feed, Message};
use plait_protocol::wire::sweep::Sweep;

use super::context::Context;

impl Context {
    pub fn heard_as_placed(&self) -> &BTreeSet<Container> {
        &self.wan.heard_as_placed
    }

    pub fn note_uploads<'a>(&mut self, containers: impl Iterator<Item = &'a Container>) {
        let pending = &self.cluster.whole.placement.pending;
        self.wan.uploading = containers.filter(|&it| pending.contains(it)).cloned().collect();
    }

    /// Other sites have this one's batches without its misplaced writes. No disk or index here takes those back while a
    /// node of the site, however silent, may have them whole.
    pub fn would_displace_a_whole_copy(&self, from: NodeId, message: &Message) -> bool {
        let is_own = |lane: LaneId| from.site != self.me().site && lane.author().site == self.me().site;
        let is_emptied = |batch: &Batch| batch.outline().is_emptied();
        let extent = |batch: &Batch| (batch.header.lane, batch.header.start..batch.header.end());
        let emptied = match message {
            Message::ScannedEntries(feed) if feed.is_emptied => vec![(feed.lane, feed.range.clone())],
            Message::Shipped { run, .. } if is_own(run.lane) => {
                run.verify().iter().filter(|it| is_emptied(it)).map(extent).collect()
            }
            Message::Sweep(Sweep::Refill(refill)) if is_own(refill.lane) => (refill.batches.iter())
                .filter_map(|(start, bytes)| Batch::parse_shipped(bytes, refill.lane, *start).ok())
                .filter_map(|it| is_emptied(&it).then(|| extent(&it)))
                .collect(),
            _ => return false,
        };
        let is_other = |node| node != self.me() && self.members().any(|it| it == node);
        emptied.into_iter().any(|(lane, range)| {
            let mut holders = self.directory().holders(lane);
            holders.any(|(node, held)| is_other(node) && held.bytes_within(range.clone()) > 0)
                || self.members().any(|node| node != self.me() && !self.directory().has_node_report(node))
        })
    }

    pub fn hear_of_placement(&mut self, topology: &Topology) {
        self.wan.heard_as_placed.extend(topology.zones().flat_map(|(_, zone)| &zone.containers).cloned());
    }
}

/// The message as `to` may have it, if at all.
pub fn fit_for(cx: &Context, to: NodeId, mut message: Message) -> Option<Message> {
    if cx.is_restored() {
        let has_no_data =
            matches!(message, Message::Topology(_) | Message::Introduction(_) | Message::Access(_));
        return has_no_data.then_some(message);
    } else if cx.cluster_topology().placement.zones.is_empty() && cx.heard_as_placed().is_empty() {
        return Some(message);
    } else if cx.zone().is_placed() {
        let is_topology = matches!(message, Message::Topology(_) | Message::Introduction(_));
        return (is_topology || cx.topology().member(to).is_some()).then_some(message);
    }
    let is_placed = |container: &str| {
        cx.cluster_topology().zone_of(container).is_placed() || cx.heard_as_placed().contains(container)
    };
    let redact = |bytes: &mut Bytes, lane: LaneId, start: Offset| {
        let batch = Batch::reopen(bytes, lane, start).and_then(|batch| batch.without(is_placed)).ok()?;
        *bytes = batch.bytes;
        Some(batch.header.end())
    };
    match &mut message {
        Message::Shipped { run, .. } => {
            run.batches.iter_mut().try_fold(run.start, |start, bytes| redact(bytes, run.lane, start))?;
        }
        Message::Sweep(Sweep::Refill(refill)) => {
            for (start, bytes) in &mut refill.batches {
                redact(bytes, refill.lane, *start)?;
            }
        }
        Message::ScannedEntries(feed) => strip(feed, to.site, is_placed)?,
        // Blocks are asked for by their records, which no other site gets.
        _ => {}
    }
    Some(message)
}

/// Leaves out the records of placed containers.
fn strip(feed: &mut Feed, to: SiteId, is_placed: impl Fn(&str) -> bool) -> Option<()> {
    let mut kept = Vec::new();
    for entry in entry::decode_all(&feed.entries) {
        let entry = entry.ok()?;
        if entry.author().is_some() || !owner(entry.container, entry.path).is_some_and(&is_placed) {
            entry.encode_into(&mut kept);
        } else {
            feed.is_emptied |= to == feed.lane.author().site;
        }
    }
    feed.entries = kept.into();
    Some(())
}

#[cfg(test)]
mod tests {
    use plait_model::ShardId;
    use plait_model::entry::Entry;

    use super::*;

    #[test]
    fn a_site_is_told_when_its_own_entries_come_back_stripped() {
        let lane = LaneId::new(NodeId { site: SiteId(0), number: 0 }, 1);
        let is_marked = |container, to| {
            let mut entries = Vec::new();
            Entry { container, path: b"dir", end: 9, record: None }.encode_into(&mut entries);
            let shard = ShardId { of: 1, number: 0 };
            let mut feed = Feed { shard, lane, range: 0..9, entries: entries.into(), is_emptied: false };
            strip(&mut feed, SiteId(to), |it| it == "placed").unwrap();
            assert_eq!(feed.entries.is_empty(), container == "placed");
            feed.is_emptied
        };
        assert!(is_marked("placed", 0));
        assert!(!is_marked("placed", 1) && !is_marked("other", 0));
    }
}
