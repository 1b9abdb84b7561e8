//! Topologies of versions 1 to 5.

use std::ops::Range;

use plait_model::topology::{Lost, Site};
use plait_model::{LaneId, Offset, Topology, codec};

/// A slot's record: its sequence number and its value.
pub fn read(record: &[u8]) -> Option<(u64, Topology)> {
    type First = (u64, u64, Vec<Site>, Vec<(LaneId, Range<Offset>)>);
    if let Ok((sequence, version, sites, lost, wan, closed, ended)) = codec::unwrap(5, record, "slot") {
        return Some((
            sequence,
            Topology { version, sites, lost, wan, closed, ended, ..Topology::default() },
        ));
    }
    if let Ok((sequence, version, sites, lost, wan, closed)) = codec::unwrap(4, record, "slot") {
        return Some((sequence, Topology { version, sites, lost, wan, closed, ..Topology::default() }));
    }
    let first = || Some((codec::unwrap::<First>(1, record, "slot").ok()?, Default::default()));
    let second = || Some((codec::unwrap(2, record, "slot").ok().or_else(first)?, Default::default()));
    let (((sequence, version, sites, lost), wan), closed) =
        codec::unwrap(3, record, "slot").ok().or_else(second)?;
    let lost = lost.into_iter().map(|(lane, range)| Lost { lane, range, time: 0 }).collect();
    Some((sequence, Topology { version, sites, lost, wan, closed, ..Topology::default() }))
}
