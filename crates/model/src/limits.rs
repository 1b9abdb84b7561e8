//! Stated limits. Input past one is refused before anything is stored.

/// Bytes in a path.
pub const PATH: usize = 4096;
/// Bytes in a container's name.
pub const CONTAINER: usize = 128;
/// Bytes of keys and values in the metadata that one operation carries.
pub const META: usize = 64 << 10;
/// And in all that a file gathers.
pub const FILE_META: usize = 16 * META;
/// Bytes in the string of a snapshot's cut, which is about 60,000 lanes.
pub const SNAPSHOT: usize = 1 << 20;
/// Bytes under one checksum. Larger writes are staged block by block.
pub const BLOCK: usize = 256 << 10;
/// Pieces in one record, which makes 256 GiB in one write.
pub const PIECES: usize = 1 << 20;
/// Pieces, and sessions that wrote, in the start of a file's layout, and in each answer with more of it.
pub const LAYOUT: usize = 16 << 10;
pub const MORE_LAYOUT: usize = 256 << 10;
/// The largest size or offset that an operation may name.
pub const FILE: u64 = 1 << 60;
/// Files in one directory rename.
pub const RENAME: usize = 2_000_000;
/// File bytes in one reply. Longer reads continue at the same view.
pub const REPLY: usize = 4 << 20;
/// File bytes that one call returns in memory. A stream has no limit.
pub const IN_MEMORY: u64 = 16 << 30;
/// Paths in one request.
pub const PATHS: usize = 512;
/// Entries in one page.
pub const PAGE: usize = 4096;
/// Bytes in one message.
pub const FRAME: usize = 64 << 20;
/// Bytes that the items of a client's request take in memory once it is decoded.
pub const DECODED: usize = 80 << 20;
/// Containers that one client's credentials name.
pub const GRANTS: usize = 256;
/// Bytes of revocations and quotas.
pub const POLICY: usize = 4 << 20;
/// Directories whose times one request asks for.
pub const DIRS: usize = 32;
