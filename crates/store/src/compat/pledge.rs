//! Pledges of versions 1 and 2.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::patched::{HasCuts, Visit};
use plait_model::retained::{Pledge, Pledged};
use plait_model::{Cut, LaneId, Ranges, codec};
use serde::{Deserialize, Serialize};

use crate::register::{Stored, parse, split_record};

/// Only its pledge still counts. The batches that it disowned are on the disk, and are held like any others.
#[derive(Clone, Serialize, Deserialize)]
struct SecondPledged {
    pledge: Pledge,
    roll: (u64, u64),
    disowned: BTreeMap<LaneId, Ranges>,
    evidence: Vec<(u64, Arc<Cut>, BTreeMap<LaneId, Ranges>)>,
}

impl HasCuts for SecondPledged {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.pledge.each_cut(visit);
        self.evidence.iter_mut().for_each(|(_, bar, _)| bar.each_cut(visit))
    }
}

impl Stored for SecondPledged {
    const VERSION: u8 = 2;
}

/// A slot's sequence number and its value.
pub fn read(slot: &[u8]) -> Option<(u64, Pledged)> {
    let second = parse::<SecondPledged>(slot).map(|(sequence, it)| (sequence, it.pledge));
    let (sequence, pledge) = second.or_else(|| codec::unwrap(1, split_record(slot)?.0, "slot").ok())?;
    Some((sequence, Pledged { pledge, ..Pledged::default() }))
}
