//! Who is up and who holds what, at every site. It may be stale, so it only ever says whom to ask.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use plait_model::{LaneId, NodeId, Offset, Ranges, ShardId, SiteId, Topology};
use plait_protocol::wire::peer::RequestId;
use plait_protocol::wire::round::{Contact, Duty, Listing, Presence, Room, Standing};

pub struct Directory {
    site: SiteId,
    listings: BTreeMap<NodeId, Listing>,
    contacts: BTreeMap<SiteId, Contact>,
    holders: BTreeMap<LaneId, Vec<NodeId>>,
    /// The replicas on this site's live nodes, and whether each is ready.
    replicas: BTreeMap<ShardId, Vec<(NodeId, bool)>>,
    /// The duties that have been moved at this site.
    moved: BTreeMap<Duty, NodeId>,
    /// Those that were moved to a node which is down.
    vacant: BTreeSet<Duty>,
    /// The homes that the cutter has given to this site's shards.
    pinned: BTreeMap<ShardId, Vec<NodeId>>,
    /// Rises with every change of whom to ask.
    pub revision: u64,
    /// Rises with each word that a node of this site is in doubt anew. What it confirmed before may be gone.
    /// So all unsealed batches are then copied again, as they are when a partner asks for that.
    pub restarts: u32,
    last_read_barrier: RequestId,
}

impl Directory {
    pub fn new(site: SiteId) -> Self {
        let (listings, contacts, holders, replicas, moved, pinned) = Default::default();
        Self {
            site,
            listings,
            contacts,
            holders,
            replicas,
            moved,
            vacant: BTreeSet::new(),
            pinned,
            revision: 1,
            restarts: 0,
            last_read_barrier: 0,
        }
    }

    /// This read barrier may end doubts of which the listings say nothing yet.
    pub fn doubts_will_end(&mut self, read_barrier: RequestId) {
        self.restarts +=
            u32::from(std::mem::replace(&mut self.last_read_barrier, read_barrier) != read_barrier);
    }

    /// Goes by a new topology.
    pub fn reconfigure(&mut self, topology: &Topology) {
        self.holders.clear();
        let listings = std::mem::take(&mut self.listings);
        self.update(topology, listings);
        self.review_site(topology);
    }

    /// Costs what has changed, since every node takes in every change.
    pub fn update(&mut self, topology: &Topology, listings: impl IntoIterator<Item = (NodeId, Listing)>) {
        let mut is_local = false;
        // Word of a new node may come before the topology that adds it, and is not sent again.
        for (node, listing) in listings.into_iter().filter(|&(node, _)| !topology.is_removed(node)) {
            let node_report = listing.node_report.clone();
            let old = self.listings.insert(node, listing);
            let is_new_doubt = node_report.doubt.is_some()
                && old.as_ref().is_some_and(|old| old.node_report.doubt != node_report.doubt);
            self.restarts += u32::from(node.site == self.site && is_new_doubt);
            for lane in old.iter().flat_map(|old| old.node_report.holdings.keys()) {
                if let Entry::Occupied(mut holders) = self.holders.entry(*lane) {
                    holders.get_mut().retain(|&holder| holder != node);
                    if holders.get().is_empty() {
                        holders.remove();
                    }
                }
            }
            for &lane in node_report.holdings.keys().filter(|_| topology.member(node).is_some()) {
                let holders = self.holders.entry(lane).or_default();
                holders.insert(holders.partition_point(|&holder| holder < node), node);
            }
            is_local |= node.site == self.site;
        }
        if is_local {
            self.review_site(topology);
        }
        self.revision += 1;
    }

    fn review_site(&mut self, topology: &Topology) {
        (self.replicas, self.moved, self.vacant, self.pinned) = Default::default();
        for node in topology.site(self.site).into_iter().flat_map(|site| site.member_ids()) {
            let Some(Listing { node_report, presence, duties, pinned, .. }) = self.listings.get(&node) else {
                continue;
            };
            pinned.iter().for_each(|&shard| self.pinned.entry(shard).or_default().push(node));
            if *presence != Presence::Up {
                self.vacant.extend(duties);
            } else {
                self.moved.extend(duties.iter().map(|&duty| (duty, node)));
                node_report
                    .replicas
                    .iter()
                    .for_each(|&(shard, ready)| self.replicas.entry(shard).or_default().push((node, ready)));
            }
        }
    }

    pub fn set_contacts(&mut self, contacts: &BTreeMap<SiteId, Contact>) {
        if self.contacts != *contacts {
            let way = |(&site, it): (&SiteId, &Contact)| (site, it.cutter, it.reachable, it.straight);
            self.revision += u64::from(self.contacts.iter().map(way).ne(contacts.iter().map(way)));
            self.contacts.clone_from(contacts);
        }
    }

    pub fn contacts(&self) -> &BTreeMap<SiteId, Contact> {
        &self.contacts
    }

    pub fn listings(&self) -> &BTreeMap<NodeId, Listing> {
        &self.listings
    }

    /// A node of this site is up until the cutter says otherwise.
    pub fn presence(&self, node: NodeId) -> Presence {
        let cut_off =
            node.site != self.site && self.contacts.get(&node.site).is_none_or(|contact| !contact.reachable);
        if cut_off {
            Presence::Down
        } else {
            self.listings.get(&node).map_or(Presence::Up, |listing| listing.presence)
        }
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.presence(node) == Presence::Up
    }

    /// Whether the node's listing says what it holds.
    pub fn has_node_report(&self, node: NodeId) -> bool {
        self.listings.get(&node).is_some_and(|listing| !listing.node_report.lanes.is_empty())
    }

    pub fn standing(&self, node: NodeId) -> Standing {
        self.listings.get(&node).map_or(Standing::Fit, Listing::standing)
    }

    pub fn room(&self, node: NodeId) -> Room {
        self.listings.get(&node).map_or(Room::Enough, |listing| listing.node_report.room)
    }

    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.listings.get(&node).is_some_and(|listing| listing.avoided)
    }

    /// Whether another node with the same data would probably answer sooner.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.standing(node) == Standing::Slow || self.is_avoided(node)
    }

    pub fn welcomes_writers(&self, node: NodeId) -> bool {
        self.is_up(node) && self.standing(node) == Standing::Fit && !self.is_avoided(node)
    }

    pub fn pinned(&self, shard: ShardId) -> &[NodeId] {
        self.pinned.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The live node that the duty has been moved to, if any.
    pub fn taker(&self, duty: Duty) -> Option<NodeId> {
        self.moved.get(&duty).copied()
    }

    pub fn is_vacant(&self, duty: Duty) -> bool {
        self.vacant.contains(&duty)
    }

    /// Whether the lane's author is up and may extend it.
    pub fn is_authored(&self, lane: LaneId) -> bool {
        let author = lane.author();
        self.is_up(author)
            && self.listings.get(&author).is_some_and(|listing| listing.node_report.lanes.contains(&lane))
    }

    pub fn lanes(&self) -> impl Iterator<Item = LaneId> {
        self.holders.keys().copied()
    }

    pub fn holders(&self, lane: LaneId) -> impl Iterator<Item = (NodeId, &Ranges)> {
        let nodes = self.holders.get(&lane).into_iter().flatten();
        nodes.filter_map(move |node| Some((*node, self.listings.get(node)?.node_report.holdings.get(&lane)?)))
    }

    /// Whether a live node claims the byte at `offset`, or expects to have it.
    pub fn is_on_offer(&self, lane: LaneId, offset: Offset) -> bool {
        self.holders(lane).any(|(node, ranges)| ranges.run_from(offset) > offset && self.is_up(node))
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.replicas.keys().copied()
    }

    pub fn replicas(&self, shard: ShardId) -> &[(NodeId, bool)] {
        self.replicas.get(&shard).map_or(&[], Vec::as_slice)
    }

    pub fn is_stuck(&self, node: NodeId, shard: ShardId) -> bool {
        self.listings.get(&node).is_some_and(|listing| listing.node_report.stuck.contains(&shard))
    }

    /// How many ways to split queries: `wanted`, unless only another layout can answer them.
    pub fn layout(&self, wanted: u16) -> u16 {
        let works =
            |&of: &u16| ShardId::all(of).all(|shard| self.replicas(shard).iter().any(|&(_, ready)| ready));
        let others = self.shards().filter(|shard| shard.number == 0).map(|shard| shard.of);
        std::iter::once(wanted).chain(others).find(works).unwrap_or(wanted)
    }
}
