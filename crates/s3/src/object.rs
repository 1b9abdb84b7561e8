//! A file as an object: its ETag, checksum and parts.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use plait_client::{Attrs, Kind, Meta, Stat};
use plait_model::{OrderKey, Time, path};
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{ETag, Timestamp};
use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;

/// An object whose parts change in size more often than this cannot be read by a part's number.
const MOST_RUNS: usize = 32;

/// The user metadata in which rclone keeps a file's mtime, and rclone and s3cmd its MD5. They trust those, since in S3
/// no bytes change under an object's metadata.
const CLIENTS_MTIME: &str = "mtime";
pub const CLIENTS_CHECKSUMS: [&str; 2] = ["md5chksum", "s3cmd-attrs"];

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
    /// For a part that was copied, the mode of its source.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_mode: Option<u16>,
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
    /// The last change to a link on the key's way, if there is one.
    linked: Option<OrderKey>,
}

impl From<Stat> for Object {
    /// Bytes that S3 did not write are named by their path and the operations that made them, since one operation can put
    /// many files. The `-1` tells clients that this is no MD5.
    fn from(stat: Stat) -> Self {
        let stored = stat.digests.as_deref().and_then(|text| serde_json::from_str(text).ok());
        let etag = || {
            format!("{:016x}{:016x}-1", stat.lineage.digest ^ path::hash("", stat.path.as_bytes()), stat.size)
        };
        Self {
            digests: stored.unwrap_or_else(|| Digests { etag: etag(), ..Digests::default() }),
            stat,
            linked: None,
        }
    }
}

impl Object {
    /// As a key shows it that leads through links which last changed at `linked`. That has an ETag and a time of its own: a client that took it for a
    /// copy of the file would move the file there by deleting it.
    pub fn through_links(mut self, linked: Option<OrderKey>) -> Self {
        if linked.is_some() {
            let (etag, mut md5) = (&self.digests.etag, Md5::new());
            md5.update(etag.as_bytes());
            let parts = etag.split_once('-').map_or("1", |(_, parts)| parts);
            self.digests.etag = format!("{}-{parts}", hex::encode(md5.finalize()));
        }
        Self { linked, ..self }
    }

    pub fn is_linked(&self) -> bool {
        self.linked.is_some()
    }

    /// When its key last changed. Unlike an mtime, that never goes back when other bytes take the key.
    fn changed(&self) -> Time {
        self.stat
            .last
            .max(self.linked)
            .unwrap_or_default()
            .time
            .max(self.stat.writers.unordered_until.unwrap_or_default())
    }

    pub fn modified(&self) -> Timestamp {
        timestamp(self.changed())
    }

    /// Its own date is no proof if a late write may have changed it under that date. Behind a link no date is, since a
    /// late write may have pointed that at an older file.
    pub fn is_unmodified_since(&self, date: &Timestamp) -> bool {
        let is_ordered = self.stat.writers.unordered_until.is_none();
        !self.is_linked() && (self.modified() < *date || (self.modified() == *date && is_ordered))
    }

    /// Its metadata, less what a client has stored about other bytes.
    pub fn into_meta(self) -> Meta {
        let mtime = match self.linked {
            // No file has this time.
            Some(_) => Some(self.changed() + 1),
            None if self.stat.digests.is_some() => return self.stat.meta,
            None => self
                .stat
                .meta
                .get(CLIENTS_MTIME)
                .and_then(|it| it.parse::<f64>().ok())
                .map(|_| self.stat.mtime.max(0) as u64),
        };
        let mut meta = self.stat.meta;
        meta.retain(|name, _| !CLIENTS_CHECKSUMS.contains(&name.as_str()));
        let seconds = |time: Duration| format!("{}.{:09}", time.as_secs(), time.subsec_nanos());
        meta.extend(mtime.map(|time| (CLIENTS_MTIME.into(), seconds(Duration::from_nanos(time)))));
        meta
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
