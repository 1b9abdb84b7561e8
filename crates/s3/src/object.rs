//! A file as an object: its ETag, checksum and parts.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use plait_client::{Attrs, Kind, Meta, Stat};
use s3s::dto::{ETag, Timestamp};
use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;

/// An object whose parts change in size more often than this cannot be read by a part's number.
const MOST_RUNS: usize = 32;

/// What was computed from an object's bytes as they came. It is stored, as JSON, in the file's [`Stat::digests`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digests {
    pub etag: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<Checksum>,
    /// The multipart upload that made it, so that a repeated completion succeeds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload: Option<String>,
    /// The sizes of its parts, each with how many in a row have it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<(u64, u16)>,
}

impl Digests {
    pub fn etag(&self) -> Option<ETag> {
        Some(ETag::Strong(self.etag.clone()))
    }

    pub fn runs(sizes: &[u64]) -> Vec<(u64, u16)> {
        let runs: Vec<_> = sizes.chunk_by(u64::eq).map(|run| (run[0], run.len() as u16)).collect();
        if runs.len() > MOST_RUNS { Vec::new() } else { runs }
    }

    /// For the put of these bytes. It keeps the mode of what it replaces, so a private file stays private in mounts.
    pub fn attrs(&self, kind: Kind, mut meta: Meta, replaced: Option<&Stat>) -> Attrs {
        plait_model::digests::insert(&mut meta, &serde_json::to_string(self).expect("it has no map"));
        let mode = replaced.filter(|old| old.kind == kind).map(|old| old.mode);
        Attrs { kind, mode, mtime: None, meta }
    }
}

pub struct Object {
    pub stat: Stat,
    pub digests: Digests,
}

impl From<Stat> for Object {
    /// Bytes that S3 did not write are named by the operations that made them. The `-1` tells clients that this is no MD5.
    fn from(stat: Stat) -> Self {
        let stored = stat.digests.as_deref().and_then(|text| serde_json::from_str(text).ok());
        let etag = || format!("{:016x}{:016x}-1", stat.lineage.digest, stat.size);
        Self { digests: stored.unwrap_or_else(|| Digests { etag: etag(), ..Digests::default() }), stat }
    }
}

impl Object {
    pub fn modified(&self) -> Timestamp {
        timestamp(self.stat.mtime.max(0) as u64)
    }

    /// Where each of its parts lies, unless that was not kept. An object that was put whole has one.
    pub fn parts(&self) -> Option<Vec<Range<u64>>> {
        let Digests { etag, parts, .. } = &self.digests;
        if parts.is_empty() {
            let is_whole = etag.split_once('-').is_none_or(|(_, count)| count == "1");
            return is_whole.then(|| std::iter::once(0..self.stat.size).collect());
        }
        let sizes =
            parts.iter().take(MOST_RUNS).flat_map(|&(size, count)| std::iter::repeat_n(size, count.into()));
        let place = |end: &mut u64, size: u64| {
            let start = std::mem::replace(end, end.saturating_add(size).min(self.stat.size));
            Some(start..*end)
        };
        Some(sizes.scan(0, place).collect())
    }
}

/// In whole seconds, so that listings and headers agree.
pub fn timestamp(nanoseconds: u64) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(Duration::from_nanos(nanoseconds).as_secs())).into()
}
