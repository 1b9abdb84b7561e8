//! Who does what. Each node works these out alone from its directory; when two disagree, work is done
//! twice or late, and no answer changes.

use plait_model::topology::{Member, MemberState};
use plait_model::{Cut, LaneId, NodeId, Offset, ShardId, SiteId};
use plait_protocol::wire::round::{Duty, OPEN, Presence, Standing};

use super::context::Context;

impl Context {
    /// The site's active nodes, going round from the `start`th of all that it has ever had.
    pub fn ring(&self, start: usize) -> impl Iterator<Item = (NodeId, &Member)> + Clone {
        let (site, nodes) = (self.me.site, &self.site().nodes);
        let (before, after) = nodes.split_at(start % nodes.len());
        let active = after.iter().chain(before).filter(|member| member.state == MemberState::Active);
        active.map(move |member| (NodeId { site, number: member.number }, member))
    }

    /// Where the ring starts for a node's lanes. Each other site's spread evenly over this one's nodes.
    pub fn ring_of(&self, author: NodeId) -> impl Iterator<Item = (NodeId, &Member)> + Clone {
        let shift = if author.site == self.me.site { 0 } else { author.site.0 };
        self.ring(usize::from(author.number) + usize::from(shift))
    }

    /// The active nodes in the order in which a duty falls to them.
    fn candidates(&self, duty: Duty) -> impl Iterator<Item = NodeId> + Clone {
        let taker = self.cluster.directory.taker(duty).filter(|&node| self.is_active(node));
        let others = self.ring_of(duty.author).map(|(node, _)| node).filter(move |&node| Some(node) != taker);
        taker.into_iter().chain(others)
    }

    /// The first of `nodes` that is up and fit, or else the one that is up and least unfit. An avoided node keeps its
    /// own duties until the cutter moves them, but takes over no others. The first node's are its own, unless `is_vacant`.
    fn best(&self, nodes: impl Iterator<Item = NodeId> + Clone, is_vacant: bool) -> Option<NodeId> {
        let (directory, holder) = (&self.cluster.directory, nodes.clone().next().filter(|_| !is_vacant));
        let rank =
            |&node: &NodeId| (directory.standing(node), Some(node) != holder && directory.is_avoided(node));
        let up = nodes.filter(|&node| directory.is_up(node));
        up.clone().find(|node| rank(node) == (Standing::Fit, false)).or_else(|| up.min_by_key(rank))
    }

    pub fn machine(&self, node: NodeId) -> Option<&str> {
        self.cluster.topology.member(node).map(|member| member.machine.as_str())
    }

    /// On how many of this site's machines the lane should be.
    pub fn copies_due(&self, lane: LaneId) -> usize {
        self.topology().copies_due(self.site(), lane.author().site)
    }

    /// Whether this site keeps two copies of a node's lanes.
    pub fn is_doubled(&self, author: NodeId) -> bool {
        self.topology().copies_due(self.site(), author.site) > 1
    }

    pub fn primary_of(&self, lane: LaneId) -> Option<NodeId> {
        if lane.author().site == self.me.site && self.cluster.directory.is_authored(lane) {
            return Some(lane.author());
        }
        self.primary_for(lane.author())
    }

    /// Who keeps the lanes of a node that does not keep them here itself.
    pub fn primary_for(&self, author: NodeId) -> Option<NodeId> {
        let duty = Duty { author, second: false };
        self.best(self.candidates(duty), self.cluster.directory.is_vacant(duty))
    }

    /// Who would keep them if `primary` failed.
    pub fn successor(&self, author: NodeId, primary: NodeId) -> Option<NodeId> {
        self.best(self.candidates(Duty { author, second: false }).filter(move |&node| node != primary), true)
    }

    fn apart_from(&self, author: NodeId, primary: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let machine = self.machine(primary);
        self.candidates(Duty { author, second: true }).filter(move |&node| self.machine(node) != machine)
    }

    pub fn best_partner(&self, author: NodeId, primary: NodeId) -> Option<NodeId> {
        self.best(
            self.apart_from(author, primary),
            self.cluster.directory.is_vacant(Duty { author, second: true }),
        )
    }

    /// The nodes on other machines that could hold the second copy of a lane, the best first.
    pub fn partners(&self, lane: LaneId) -> Vec<NodeId> {
        let mut partners: Vec<_> = self.apart_from(lane.author(), self.me).collect();
        let (directory, best) = (&self.cluster.directory, self.best_partner(lane.author(), self.me));
        partners.sort_by_cached_key(|&node| {
            (Some(node) != best, !directory.is_up(node), directory.standing(node), directory.is_avoided(node))
        });
        partners
    }

    /// A node that hears no majority cannot tell, since the rest may well have room. It says so only if it hears another
    /// machine, and no node with room: its sessions would otherwise go round them until their time is up.
    pub fn site_is_full(&self) -> bool {
        let up = || self.members().filter(|&node| self.cluster.directory.is_up(node));
        let are_all_full = || {
            up().all(|node| self.cluster.directory.standing(node) == Standing::Full)
                && up().any(|node| self.machine(node) != self.machine(self.me))
        };
        self.is_full(self.me.site) && (up().count() >= self.majority() || are_all_full())
    }

    /// Whether new data would find no room on two of the site's machines, as far as the directory knows.
    pub fn is_full(&self, site: SiteId) -> bool {
        let members = self.cluster.topology.site(site).into_iter().flat_map(|site| site.members());
        let up = members
            .filter(|&(node, it)| it.state == MemberState::Active && self.cluster.directory.is_up(node));
        let full = |node| {
            if node == self.me {
                self.disk.is_full()
            } else {
                self.cluster.directory.standing(node) == Standing::Full
            }
        };
        let mut roomy = up.clone().filter(|&(node, _)| !full(node)).map(|(_, member)| &member.machine);
        let first = roomy.next();
        roomy.all(|machine| Some(machine) == first) && up.clone().any(|(node, _)| full(node))
    }

    /// The nodes that should hold replicas of a shard: two, and a stand-in while both are down or one
    /// is stuck. There is never a second stand-in, since what stops one replica may stop them all.
    pub fn homes_of(&self, shard: ShardId) -> Vec<NodeId> {
        let (ring, pinned) = (self.ring(2 * usize::from(shard.number)), self.cluster.directory.pinned(shard));
        let chosen = pinned.iter().filter(|&&node| self.is_active(node));
        let chosen = chosen.filter_map(|&node| Some((node, self.cluster.topology.member(node)?)));
        let candidates = chosen.chain(ring.filter(|(node, _)| !pinned.contains(node)));
        let mut present =
            candidates.filter(|&(node, _)| self.cluster.directory.presence(node) != Presence::Gone);
        let Some((first, member)) = present.next() else { return Vec::new() };
        let second = present.clone().find(|(_, other)| other.machine != member.machine);
        let mut homes: Vec<_> = [first].into_iter().chain(second.map(|(node, _)| node)).collect();
        let mut spare =
            present.filter(|&(node, _)| self.cluster.directory.is_up(node) && !homes.contains(&node));
        let working = homes.iter().filter(|&&node| !self.cluster.directory.is_stuck(node, shard));
        let stand_in = if !homes.iter().any(|&node| self.cluster.directory.is_up(node)) {
            spare.next()
        } else if working.clone().count() < homes.len() {
            spare.find(|(_, member)| working.clone().all(|&node| self.machine(node) != Some(&member.machine)))
        } else {
            None
        };
        homes.extend(stand_in.map(|(node, _)| node));
        homes
    }

    /// Whether a shard has ready replicas on two machines that should hold it.
    pub fn is_settled(&self, shard: ShardId) -> bool {
        self.is_ready_twice(shard, self.homes_of(shard).into_iter())
    }

    /// The same, but a replica that the cutter is moving counts until the new one is ready.
    pub fn is_safe(&self, shard: ShardId) -> bool {
        let is_moved = !self.cluster.directory.pinned(shard).is_empty();
        self.is_settled(shard) || (is_moved && self.is_ready_twice(shard, self.ring(0).map(|(node, _)| node)))
    }

    fn is_ready_twice(&self, shard: ShardId, among: impl Iterator<Item = NodeId>) -> bool {
        let ready = |node: &NodeId| self.cluster.directory.replicas(shard).contains(&(*node, true));
        let mut machines = among.filter(ready).map(|node| self.machine(node));
        machines.next().is_some_and(|first| machines.any(|machine| machine != first))
    }

    /// Whether the lane's own site may not account for its bytes up to `end`, because the author has left
    /// the cluster or that site has lost them.
    pub fn is_orphan(&self, lane: LaneId, end: Offset) -> bool {
        let author = lane.author();
        let is_open = self
            .cluster
            .directory
            .listings()
            .get(&author)
            .is_some_and(|it| it.node_report.lanes.contains(&lane));
        let mut at_home = self.cluster.directory.holders(lane).filter(|(node, _)| node.site == author.site);
        self.cluster.topology.member(author).is_none()
            || (author.site != self.me.site
                && !is_open
                && !at_home.any(|(_, ranges)| (end..OPEN).contains(&ranges.end())))
    }

    /// Whom to ask for the byte at `offset`: this node, then the site, then other sites, then the silent.
    pub fn sources(&self, lane: LaneId, offset: Offset) -> Vec<NodeId> {
        let holders =
            self.cluster.directory.holders(lane).filter(|(_, ranges)| ranges.run_from(offset) > offset);
        let mut nodes: Vec<_> = holders.map(|(node, _)| node).collect();
        if !nodes.contains(&lane.author()) && self.cluster.topology.member(lane.author()).is_some() {
            nodes.push(lane.author());
        }
        nodes.retain(|&node| node != self.me);
        nodes.sort_by_key(|&node| {
            let (far, author) = (node.site != self.me.site, node == lane.author());
            let is_slow = self.cluster.directory.is_slow(node);
            let node_report =
                self.cluster.directory.listings().get(&node).map(|listing| &listing.node_report);
            let is_metadata_only =
                node_report.is_some_and(|it| it.metadata_only.of(lane).run_from(offset) > offset);
            // Readers on different nodes start with different holders.
            let turn = (node.number ^ self.me.number) & 1;
            (!self.cluster.directory.is_up(node), is_metadata_only, far, far && !author, is_slow, turn)
        });
        if self.disk.run_from(lane, offset) > offset {
            nodes.insert(0, self.me);
        }
        nodes
    }

    /// Whether neither `cut` nor any disk has the lane up to `end`.
    pub fn is_gone(&self, cut: &Cut, (lane, end): (LaneId, Offset)) -> bool {
        cut.upto(lane) < end && self.is_on_no_disk((lane, end))
    }

    /// Whether no disk has the lane up to `end`, and its author will write no more.
    pub fn is_on_no_disk(&self, (lane, end): (LaneId, Offset)) -> bool {
        let last = end.saturating_sub(1);
        !self.cluster.directory.is_authored(lane)
            && self.cluster.directory.holders(lane).all(|(_, ranges)| ranges.run_from(last) <= last)
    }
}

/// Whether any majority of the site has one of so many nodes.
pub fn meet_every_majority(cx: &Context, nodes: usize) -> bool {
    nodes + cx.majority() > cx.members().count()
}
