//! Pledges of versions 1 to 4.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::history::History;
use plait_model::patched::{HasCuts, Visit};
use plait_model::retained::{Intact, Pledge, Pledged};
use plait_model::{Cut, LaneId, Ranges, Retained, codec};
use serde::{Deserialize, Serialize};

use crate::register::{Stored, parse, split_record};

#[derive(Clone, Serialize, Deserialize)]
struct FirstPledge {
    prepared_floor: Arc<Cut>,
    retained: Arc<Retained>,
}

impl HasCuts for FirstPledge {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.prepared_floor.each_cut(visit);
        self.retained.each_cut(visit)
    }
}

/// Only its pledge still counts. The batches that it disowned are on the disk, and are held like any others.
#[derive(Clone, Serialize, Deserialize)]
struct SecondPledged {
    pledge: FirstPledge,
    roll: (u64, u64),
    disowned: BTreeMap<LaneId, Ranges>,
    evidence: Vec<(u64, Arc<Cut>, BTreeMap<LaneId, Ranges>)>,
}

impl HasCuts for SecondPledged {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.pledge.each_cut(visit);
        self.evidence.iter_mut().for_each(|(_, prepared_floor, _)| prepared_floor.each_cut(visit))
    }
}

impl Stored for SecondPledged {
    const VERSION: u8 = 2;
}

#[derive(Clone, Serialize, Deserialize)]
struct ThirdPledged {
    pledge: FirstPledge,
    intact: Intact,
}

impl HasCuts for ThirdPledged {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.pledge.each_cut(visit);
        self.intact.horizon.each_cut(visit)
    }
}

impl Stored for ThirdPledged {
    const VERSION: u8 = 3;
}

#[derive(Clone, Serialize, Deserialize)]
struct FourthPledged {
    pledge: FirstPledge,
    history: Arc<History>,
    intact: Intact,
}

impl HasCuts for FourthPledged {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.pledge.each_cut(visit);
        self.intact.horizon.each_cut(visit)
    }
}

impl Stored for FourthPledged {
    const VERSION: u8 = 4;
}

/// A slot's sequence number and its value.
pub fn read(slot: &[u8]) -> Option<(u64, Pledged)> {
    let (sequence, FourthPledged { pledge: FirstPledge { prepared_floor, retained }, history, intact }) =
        parse(slot).or_else(|| without_history(slot))?;
    let pledge = Pledge { prepared_floor, retained, history, ..Pledge::default() };
    Some((sequence, Pledged { pledge, intact, filled: None }))
}

fn without_history(slot: &[u8]) -> Option<(u64, FourthPledged)> {
    let third = parse::<ThirdPledged>(slot).map(|(sequence, it)| ((sequence, it.pledge), it.intact));
    let earlier = || {
        let second = parse::<SecondPledged>(slot).map(|(sequence, it)| (sequence, it.pledge));
        second.or_else(|| codec::unwrap(1, split_record(slot)?.0, "slot").ok())
    };
    let ((sequence, pledge), intact) = third.or_else(|| Some((earlier()?, Intact::default())))?;
    // Nothing was kept below the floor.
    let history = History::back_to(pledge.retained.floor.time).into();
    Some((sequence, FourthPledged { pledge, history, intact }))
}
