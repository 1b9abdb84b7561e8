//! The words that every other crate speaks, and their stored forms. Nothing here does I/O.

pub mod access;
pub mod batch;
pub mod bounded;
pub mod change;
pub mod codec;
pub mod compression;
pub mod cut;
pub mod disk;
pub mod entry;
pub mod ids;
pub mod layered;
pub mod limits;
pub mod mode;
pub mod page;
pub mod patched;
pub mod path;
pub mod query;
pub mod ranges;
pub mod retained;
pub mod snapshot;
pub mod status;
pub mod stencil;
pub mod text;
pub mod thinned;
pub mod topology;
pub mod usage;
mod verb;
pub mod wan;
pub mod xattr;

pub use change::{Attrs, Block, Change, Kind, Meta, Moved, Piece};
pub use cut::{Cut, CutName, Deps, LaneCut, View};
pub use ids::{LaneId, LogId, NodeId, Offset, OrderKey, Position, SessionId, ShardId, SiteId, Time};
pub use path::{Container, Path};
pub use ranges::Ranges;
pub use retained::Retained;
pub use topology::Topology;
