//! Which nodes vote on a lock. That follows from the topology alone, so all nodes that agree on it agree on this.

use plait_model::{NodeId, codec};
use plait_protocol::wire::locks::{Former, LockId, VOTER_GROUP_BIT};

use crate::state::context::Context;

/// One voter group starts at each node of the site.
#[derive(Default)]
pub struct VoterGroups {
    pub checksum: u32,
    pub all: Vec<Vec<NodeId>>,
}

impl VoterGroups {
    pub fn new(cx: &Context) -> Self {
        let members: Vec<_> = cx.site().members().map(|(node, it)| (node, it.machine.as_str())).collect();
        // Of four, any two that keep their memory meet every majority. So one may restart while another is dead.
        let size = members.len().min(5);
        let voter_group = |start| {
            // The next nodes round the ring, on as many machines as it has.
            let mut chosen = Vec::<(NodeId, &str)>::new();
            for sharing in 0..size {
                for member in members[start..].iter().chain(&members[..start]) {
                    if chosen.len() == size {
                        break;
                    }
                    let beside = chosen.iter().filter(|other| other.1 == member.1).count();
                    if beside <= sharing && !chosen.contains(member) {
                        chosen.push(*member);
                    }
                }
            }
            chosen.into_iter().map(|(node, _)| node).collect()
        };
        Self {
            checksum: codec::checksum(&codec::encode(&members)),
            all: (0..members.len()).map(voter_group).collect(),
        }
    }

    pub fn size(&self) -> usize {
        self.all.first().map_or(0, Vec::len)
    }

    pub fn as_former(&self) -> Former {
        Former {
            checksum: self.checksum,
            nodes: self.all.len(),
            majority: self.all.first().map_or(1, |it| majority(it)),
        }
    }

    pub fn of(&self, (_, hash): LockId) -> &[NodeId] {
        (hash >> VOTER_GROUP_BIT)
            .checked_rem(self.all.len() as u64)
            .map_or(&[], |start| &self.all[start as usize])
    }
}

pub fn majority(voter_group: &[NodeId]) -> usize {
    voter_group.len() / 2 + 1
}
