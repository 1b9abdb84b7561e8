//! A late append lands before later ones, and moves them. Whoever has read those would go on in the wrong place.

use std::ops::Range;

use bytes::Bytes;
use fuser::Errno;
use plait_client::Stat;

use super::OpenFile;
use crate::errors::{Result, ensure, errno, warn};
use crate::predict::is_same_file;
use crate::version::Version;

/// How many of the bytes before a reader's place are compared.
const COMPARED: usize = 4096;

/// Where a handle's last read ended, in which state of the file, and the bytes before that.
#[derive(Clone)]
pub struct Bookmark {
    stat: Stat,
    end: u64,
    before: Vec<u8>,
}

impl OpenFile {
    /// Notes a read of `parts` from `start`.
    pub(super) fn mark(&self, stat: &Stat, start: u64, parts: &[Bytes]) {
        let len: usize = parts.iter().map(Bytes::len).sum();
        if len == 0 {
            return;
        }
        let mut bookmark = self.bookmark.lock();
        let mut before = bookmark.take().filter(|last| last.end == start).map_or(Vec::new(), |it| it.before);
        for part in parts {
            before.extend_from_slice(&part[part.len().saturating_sub(COMPARED)..]);
        }
        before.drain(..before.len().saturating_sub(COMPARED));
        *bookmark = Some(Bookmark { stat: stat.clone(), end: start + len as u64, before });
    }

    /// Fails a read that goes on from the last, if what that gave has moved. One from anywhere else starts afresh.
    pub(super) async fn check_place(
        &self,
        version: &std::sync::Arc<Version>,
        range: &Range<u64>,
    ) -> Result<()> {
        let now = &version.stat;
        let goes_on = |last: &&Bookmark| {
            last.end == range.start
                && last.stat.size < now.size
                && is_same_file(last.stat.lineage.born, now)
                && last.stat.lineage.rewritten == now.lineage.rewritten
        };
        let Some(Bookmark { stat, end, before }) = self.bookmark.lock().as_ref().filter(goes_on).cloned()
        else {
            return Ok(());
        };
        if version.clone().read(end - before.len() as u64..end, None).await? == before {
            return Ok(());
        }
        // They may have been overwritten, as they can be on any disk.
        let Some(last) = stat.last else { return Ok(()) };
        let has_moved = self.volume.session.size_after(&now.path, last).await.map_err(errno)? > stat.size;
        if has_moved {
            warn(format!(
                "a late append has moved what a program had read of {:?}; use plait tail -f",
                now.path
            ));
        }
        ensure(!has_moved, Errno::ESTALE)
    }
}
