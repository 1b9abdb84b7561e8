//! Whose word counts on what a site has acknowledged.
//!
//! Such a write is on two machines, so all machines but one know of it, provided that they still have the disks on
//! which they stored it. A node that has started cannot know that. It is in doubt until every other has been heard
//! since, and the site has published all that they held.

use std::collections::BTreeSet;

use crate::NodeId;
use crate::topology::Site;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessState {
    Silent,
    /// It answers, but may be on an empty or older disk.
    InDoubt,
    /// Each write that it has helped to acknowledge is on its disk, or published.
    Witness,
}

impl WitnessState {
    pub fn of_one_that_answers(is_in_doubt: bool) -> Self {
        if is_in_doubt { Self::InDoubt } else { Self::Witness }
    }
}

impl Site {
    /// The silent nodes that may have the only copy of an acknowledged write. If there are none, each such write that
    /// still exists is published, or on the disk of a node that answers.
    pub fn hiding(&self, witness_state: impl Fn(NodeId) -> WitnessState) -> Vec<NodeId> {
        let unsure = self.members().filter(|&(node, _)| witness_state(node) != WitnessState::Witness);
        let mut machines = unsure.clone().map(|(_, member)| &member.machine);
        let first = machines.next();
        if machines.all(|machine| Some(machine) == first) {
            return Vec::new();
        }
        unsure.map(|(node, _)| node).filter(|&node| witness_state(node) == WitnessState::Silent).collect()
    }

    /// The same, given nodes that have no part in any acknowledged write which is not published.
    pub fn hiding_but_for(
        &self,
        is_excluded: impl Fn(NodeId) -> bool,
        witness_state: impl Fn(NodeId) -> WitnessState,
    ) -> Vec<NodeId> {
        self.hiding(|node| if is_excluded(node) { WitnessState::Witness } else { witness_state(node) })
    }

    /// What an operator can do about nodes that are [hiding](Self::hiding).
    pub fn cure(&self, hiding: &[NodeId]) -> String {
        let silent = self.members().filter(|(node, _)| hiding.contains(node));
        let machines: BTreeSet<_> = silent.map(|(_, member)| &member.machine).collect();
        match hiding {
            [first, ..] if machines.len() > 1 => format!(
                "start one, or give up such writes with `plait admin remove DIR {}-{} --force`",
                self.name, first.number
            ),
            _ => format!(
                "start it, or if the other disks are current, run `plait admin vouch DIR {}`",
                self.name
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::WitnessState::*;
    use crate::SiteId;
    use crate::topology::{Member, MemberState, Site};

    #[test]
    fn one_silent_machine_hides_nothing_only_if_all_others_are_witnesses() {
        let member = |(number, machine): (u16, &str)| Member {
            number,
            address: String::new(),
            machine: machine.into(),
            state: MemberState::Active,
        };
        let nodes = (0..).zip(["a", "a", "b", "c"]).map(member).collect();
        let site =
            Site { id: SiteId(0), name: "s".into(), shards: 1, remote_copies: 2, retired: false, nodes };
        for (heard, hiding) in [
            ([InDoubt, InDoubt, InDoubt, InDoubt], &[][..]),
            ([Silent, Silent, Witness, Witness], &[]),
            ([Silent, InDoubt, Witness, Witness], &[]),
            ([Silent, Witness, InDoubt, Witness], &[0]),
            ([Witness, Witness, Silent, Silent], &[2, 3]),
        ] {
            let found = site.hiding(|node| heard[usize::from(node.number)]);
            assert_eq!(found.iter().map(|node| node.number).collect::<Vec<_>>(), hiding, "{heard:?}");
        }
    }
}
