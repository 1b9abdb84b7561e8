//! How a site's nodes share its links to other sites: each reports its demand, and the cutter divides the link.

use std::collections::BTreeMap;

use plait_model::SiteId;
use serde::{Deserialize, Serialize};

/// Kinds of traffic between sites, the most favoured first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// All that is not a lane: digests, flushes, and blocks that a reader is waiting for.
    Urgent,
    /// The lanes that light writers share.
    Light,
    /// Bulk lanes that a flush or a reader is waiting for.
    Awaited,
    Bulk,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Urgent, Self::Light, Self::Awaited, Self::Bulk];

    /// On a full link, those who want more than they get have shares in these proportions.
    pub fn weight(self) -> u64 {
        match self {
            Self::Urgent | Self::Light => 64,
            Self::Awaited => 8,
            Self::Bulk => 1,
        }
    }
}

/// One node's use of one link for one class, in bytes a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Demand {
    pub used: u64,
    pub wanted: u64,
    /// The link is not taking it as fast as it is offered.
    pub late: bool,
}

/// By the site at the far end, in the order of [`Class::ALL`].
pub type Demands = BTreeMap<SiteId, [Demand; 4]>;

/// A limit on every node's traffic to a site, in bytes a second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BandwidthShare {
    pub to: SiteId,
    /// It binds this class and all below.
    pub from: Class,
    /// A class gets what it wanted, up to this for each unit of its weight.
    pub level: u64,
    /// Its part of what nobody wanted comes on top.
    pub spare: u64,
}
