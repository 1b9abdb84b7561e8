//! Identifiers, positions and order keys.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Damaged;

/// Hybrid logical time, in nanoseconds since the Unix epoch.
pub type Time = u64;
/// A byte offset in a lane. A batch is numbered by the offset at which it ends.
pub type Offset = u64;
/// A writer's log within one lane.
pub type LogId = u64;
/// Chosen at random by each session.
pub type SessionId = u64;

pub const SECOND: Time = 1_000_000_000;
pub const DAY: Time = 86_400 * SECOND;

/// What a clock that read `time` reads after `elapsed`.
pub fn later(time: Time, elapsed: Duration) -> Time {
    time.saturating_add(elapsed.as_nanos() as Time)
}

/// A site's number, below [`SiteId::LIMIT`]. It is never used again for another site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u8);

impl SiteId {
    pub const LIMIT: u8 = 64;
}

/// A node: its site, and its number there (below [`NodeId::LIMIT`]).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub site: SiteId,
    pub number: u16,
}

impl NodeId {
    pub const LIMIT: u16 = 4096;
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.site.0, self.number)
    }
}

/// A lane: 6 bits of site, 12 of node and 46 random ones. Only the process that drew it extends it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId(#[serde(with = "postcard::fixint::le")] pub u64);

impl LaneId {
    pub fn new(author: NodeId, random: u64) -> Self {
        Self(u64::from(author.site.0) << 58 | u64::from(author.number) << 46 | random >> 18)
    }

    /// The lowest bit marks a lane of heavy writers, which never queues ahead of other lanes.
    pub fn with_bulk(self, bulk: bool) -> Self {
        Self(self.0 & !1 | u64::from(bulk))
    }

    pub fn is_bulk(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn author(self) -> NodeId {
        NodeId { site: SiteId((self.0 >> 58) as u8), number: (self.0 >> 46) as u16 % NodeId::LIMIT }
    }
}

impl fmt::Display for LaneId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for LaneId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::str::FromStr for LaneId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// One chunk of a log, and with it all earlier ones: the chunk in the batch that ends at `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub lane: LaneId,
    pub log: LogId,
    pub end: Offset,
}

impl Position {
    pub fn same_log(&self, other: &Position) -> bool {
        (self.lane, self.log) == (other.lane, other.log)
    }
}

/// The one order in which a file's operations apply. A resent operation keeps its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OrderKey {
    pub time: Time,
    pub session: SessionId,
}

/// Shard `number` of an index that is split `of` ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub of: u16,
    pub number: u16,
}

impl ShardId {
    /// The shard for a path with this [`crate::path::hash`].
    pub fn owning(hash: u64, of: u16) -> Self {
        Self { of, number: hash.checked_rem(u64::from(of)).unwrap_or(0) as u16 }
    }

    pub fn all(of: u16) -> impl Iterator<Item = Self> {
        (0..of).map(move |number| Self { of, number })
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-of-{}", self.number, self.of)
    }
}

impl std::str::FromStr for ShardId {
    type Err = Damaged;

    fn from_str(text: &str) -> Result<Self, Damaged> {
        let parse =
            |(number, of): (&str, &str)| Some(Self { of: of.parse().ok()?, number: number.parse().ok()? });
        text.split_once("-of-")
            .and_then(parse)
            .filter(|shard| shard.number < shard.of)
            .ok_or(Damaged("shard name"))
    }
}
