//! Moves the copying of lanes. Five of the six copies that a node writes are of others' lanes.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::wire::round::Duty;

use super::most_relieved;
use super::strain::Strain;
use crate::cutter::roster::Roster;
use crate::state::context::Context;

/// Which of its duties a node gives up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shed {
    /// The one that is best given up, if another node is much less strained.
    One,
    /// The same, if another node's disk has room for it.
    ForSpace,
    /// That for this author's lanes.
    For(NodeId),
    Several(usize),
}

impl Shed {
    fn is_urgent(self) -> bool {
        matches!(self, Self::For(_) | Self::Several(_))
    }
}

pub struct Duties {
    /// Each node's, with who holds the other copy. Those that are best given up come first: a second
    /// copy moves without a pause in its lane, and one of a local lane is what writers wait for.
    held: BTreeMap<NodeId, Vec<(Duty, Option<NodeId>)>>,
    total: usize,
    /// How many can take work.
    pub nodes: usize,
}

impl Duties {
    pub fn new(cx: &Context, nodes: usize) -> Self {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for author in cx.topology().member_ids() {
            let local = author.site == cx.me().site;
            let Some(primary) = (if local { Some(author) } else { cx.primary_for(author) }) else { continue };
            let partner = cx.best_partner(author, primary).filter(|_| cx.is_doubled(author));
            if !local {
                held.entry(primary).or_default().push((Duty { author, second: false }, partner));
            }
            if let Some(partner) = partner {
                held.entry(partner).or_default().push((Duty { author, second: true }, Some(primary)));
            }
        }
        for duties in held.values_mut() {
            duties.sort_by_key(|(duty, _)| (!duty.second, duty.author.site != cx.me().site));
        }
        Self { total: held.values().map(Vec::len).sum(), held, nodes }
    }

    fn of(&self, node: NodeId) -> &[(Duty, Option<NodeId>)] {
        self.held.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn count(&self, node: NodeId) -> usize {
        self.of(node).len()
    }

    pub fn mean(&self) -> usize {
        self.total.div_ceil(self.nodes.max(1))
    }

    /// An idle processor says nothing of a disk or a network. So no node takes more than its share
    /// would be if as many were emptied as may be: seven, where the mean is five.
    fn most(&self) -> usize {
        self.total.div_ceil((self.nodes - most_relieved(self.nodes)).max(1))
    }

    /// How many a node takes without urgent need. It is fewer, the fuller its disk is than others'.
    fn room(&self, strain: &Strain) -> usize {
        self.most().saturating_sub(strain.overfull)
    }

    /// Whether a full node has too many. It may keep one more than it would take, so that none goes back and forth.
    pub fn overfill(&self, strain: &Strain) -> bool {
        strain.overfull > 0 && self.count(strain.node) > (self.most() + 1).saturating_sub(strain.overfull)
    }

    /// Moves each duty that a node sheds to another of those that `may_take` it. Returns whence each left, and why.
    pub fn shed(
        &self,
        cx: &Context,
        roster: &mut Roster,
        nodes: &[Strain],
        sheds: &[(&Strain, Shed)],
        may_take: impl Fn(&Strain) -> bool,
    ) -> Vec<(NodeId, Shed)> {
        // Each takes one at a time, the least strained first.
        let mut takers: Vec<_> =
            nodes.iter().filter(|it| may_take(it) && self.count(it.node) < self.most()).collect();
        let is_sound = |node| nodes.iter().any(|it| it.node == node && may_take(it) && !it.stands_out(nodes));
        // Only one copy of a lane moves at a time, or both might land on one machine.
        let (mut moving, mut moved) = (Vec::new(), Vec::new());
        for &(from, shed) in sheds {
            let before = moved.len();
            for &(mut duty, other) in self.of(from.node) {
                let is_shed = match shed {
                    Shed::One => moved.len() == before && (duty.second || from.is_overloaded()),
                    Shed::ForSpace => moved.len() == before,
                    Shed::For(author) => duty.author == author,
                    Shed::Several(count) => moved.len() - before < count,
                };
                if !is_shed || moving.contains(&duty.author) {
                    continue;
                }
                let fits = |to: &&Strain| {
                    let is_better = match shed {
                        Shed::One => from.is_well_above(to),
                        Shed::ForSpace => !to.stands_out(nodes),
                        Shed::For(_) | Shed::Several(_) => true,
                    };
                    is_better
                        && to.node != from.node
                        && other.is_none_or(|it| cx.machine(it) != cx.machine(to.node))
                };
                let roomy = takers.iter().rposition(|to| fits(to) && self.count(to.node) < self.room(to));
                let any = || takers.iter().rposition(fits).filter(|_| shed.is_urgent());
                let Some(mut taker) = roomy.or_else(any) else { continue };
                // Only the successor has its connections to the author open. A lane that is late cannot wait for others'.
                match cx
                    .successor(duty.author, from.node)
                    .filter(|&it| !duty.second && shed.is_urgent() && is_sound(it))
                {
                    Some(partner) if Some(partner) == other => {
                        roster.assign(cx, duty, partner);
                        duty.second = true;
                    }
                    Some(node) => {
                        taker = takers.iter().position(|to| to.node == node && fits(to)).unwrap_or(taker)
                    }
                    None => {}
                }
                roster.assign(cx, duty, takers.remove(taker).node);
                moving.push(duty.author);
                moved.push((from.node, shed));
            }
        }
        moved
    }
}
