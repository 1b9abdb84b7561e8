//! What sites tell each other of their pasts. A site that has restarted needs this before it can serve, and an
//! upgrade is a restart, so it has connections of its own and is the same in every wire version.
//!
//! Nothing here may change, nor may [`super::Opening`], but for new variants at the end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::access::{KeyId, Subject};
use plait_model::{Cut, Time};
use serde::{Deserialize, Serialize};

/// Such a connection sends this in place of [`super::VERSION`].
pub const VERSION: u32 = u32::MAX;

/// Each is for the cutter of the receiver's site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lasting {
    /// What has the sender's site published? The number is drawn at random.
    Ask(u64),
    Tell(u64, Box<Past>),
    /// The sender's site has published this. It stands in for digests where those do not get through.
    Published(Arc<Cut>),
}

/// What a majority of the telling site knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    /// The asking site has published at least this.
    pub published: Arc<Cut>,
    /// The telling site's own cut.
    pub cut: Arc<Cut>,
    pub topology_version: u64,
    pub revoked: BTreeSet<KeyId>,
    pub revoked_before: BTreeMap<Subject, Time>,
}

#[cfg(test)]
mod tests {
    use plait_model::{LaneCut, LaneId, NodeId, SiteId, codec};

    use super::*;
    use crate::wire::{Opening, Route};

    #[test]
    fn the_bytes_are_those_that_every_release_reads() {
        let lanes = [(LaneId(1), LaneCut { upto: 9, held: [(2, 3)].into() })].into();
        let cut = Arc::new(Cut { lanes, terms: [(4, 5)].into(), time: 6, retired: 0 });
        let node = NodeId { site: SiteId(1), number: 2 };
        let past = Past {
            published: Arc::default(),
            cut: cut.clone(),
            topology_version: 7,
            revoked: [KeyId(8)].into(),
            revoked_before: [(Subject::Node(node), 10), (Subject::Client("k".into()), 11)].into(),
        };
        let cut_bytes = [1, 1, 0, 0, 0, 0, 0, 0, 0, 9, 1, 2, 3, 1, 4, 5, 6, 0];
        let rest = [7, 1, 8, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1, 2, 10, 1, 1, b'k', 11];
        assert_eq!(codec::encode(&Lasting::Ask(12)), [0, 12]);
        assert_eq!(
            codec::encode(&Lasting::Tell(12, past.into())),
            [&[1, 12, 0, 0, 0, 0][..], &cut_bytes, &rest].concat()
        );
        assert_eq!(codec::encode(&Lasting::Published(cut)), [&[2][..], &cut_bytes].concat());
        let routed = Opening::Routed(Route { from: node, to: node, hops_left: 3 });
        assert_eq!(codec::encode(&(Opening::Direct, routed, Opening::Spare)), [0, 1, 1, 2, 1, 2, 3, 2]);
    }
}
