//! What disks, processes and cutters know, and what has really happened.

use crate::Spec;

pub const MOST_NODES: usize = 5;
pub const MOST_SITES: usize = 3;

/// Some nodes, by their numbers.
pub type Nodes = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// The block has been freed here, or was never copied.
    pub freed: bool,
    /// The copy came compacted, or lacks bytes that a record names.
    pub unchecked: bool,
    pub rename: bool,
    /// Its cut has the rename.
    pub shown: bool,
    /// Whether its prepared floor and its floor have passed the delete.
    pub prepared_floor: bool,
    pub floor: bool,
}

/// What a site retains once the floor has passed the delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Retained {
    /// The horizon has the rename.
    pub rename: bool,
    /// The processes that may free by it.
    pub permit: Nodes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub consented: bool,
    /// It has taken part in a survey of the whole site.
    pub counted: bool,
    /// A sweep whose answers are on their way, and whether that is of the cutter's present term.
    pub sweep: Option<(Retained, bool)>,
    /// What its last sweep of this term went by.
    pub swept: Option<Retained>,
    /// Only for the guessing design: the disk seems to have been away, and is yet to be judged.
    pub seems_old: bool,
}

/// A cutter's memory, which ends with its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cutter {
    /// The processes that its promise counted.
    pub surveyed: Option<Nodes>,
    pub floor: bool,
    pub retained: Option<Retained>,
    /// It has taken the rename from another site's cut, after it knew of the floor.
    pub adopted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Site {
    pub cutter: Cutter,
    /// Its cut reaches the rename's batch, so its index has that, even if the log is held back.
    pub indexed: bool,
    /// Its last promise, which other sites remember, and whether that counted the rename.
    pub promise: Option<bool>,
    pub is_destroyed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Facts {
    pub faults: u8,
    /// The node that took the rename, while that process lasts.
    pub author: Option<u8>,
    pub taken: bool,
    pub acknowledged: bool,
    /// The disks of its site that had the bytes then, unless they were being freed already.
    pub guarded: Nodes,
    /// The site that has confirmed a flush, until a fault takes one of its disks.
    pub flushed_to: Option<u8>,
    pub dropped_acknowledged: bool,
    pub shown_without_bytes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub disks: [Disk; MOST_NODES],
    /// One disk's backup may be from any moment. The others' are from the start.
    pub backup: Option<(u8, Disk)>,
    pub processes: [Process; MOST_NODES],
    pub sites: [Site; MOST_SITES],
    pub facts: Facts,
}

impl State {
    pub fn new(spec: &Spec) -> Self {
        assert!(spec.sites.len() <= MOST_NODES && spec.sites.iter().all(|&site| site < MOST_SITES));
        let mut state = Self::default();
        state.processes.iter_mut().for_each(|process| process.counted = true);
        state
    }
}

impl Spec {
    pub fn nodes_of(&self, site: usize) -> impl Iterator<Item = usize> + Clone {
        (0..self.sites.len()).filter(move |&node| self.sites[node] == site)
    }

    pub fn site_count(&self) -> usize {
        self.sites.iter().max().map_or(0, |last| last + 1)
    }

    pub fn has_usable_copy(&self, state: &State, site: usize) -> bool {
        let mut disks = self.nodes_of(site).map(|node| state.disks[node]);
        disks.clone().any(|disk| disk.rename) && disks.any(|disk| !disk.freed)
    }
}
