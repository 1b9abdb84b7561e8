//! A late append lands before later ones, and moves them. Whoever has read those would go on in the wrong place.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use memchr::memmem;
use plait_client::Stat;
use xxhash_rust::xxh3::Xxh3Default;

use super::OpenFile;
use crate::errors::{Result, errno, warn};
use crate::predict::is_same_file;
use crate::version::Version;

/// How many of the bytes before a reader's place are kept. They settle most doubts.
const KEPT: usize = 4096;
/// The most that a check reads at a time.
const AT_ONCE: u64 = 1 << 20;

/// How the bytes of a read get to the program.
#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    Direct,
    /// Through the kernel's pages, which it reads ahead of the program's place.
    Spliced,
    /// A mapping has no place, and an error would kill its program.
    Mapped,
}

/// The bytes that a handle has last read without a gap, and the state of the file that gave the last of them.
#[derive(Clone)]
pub struct Bookmark {
    stat: Stat,
    run: Range<u64>,
    hash: Xxh3Default,
    /// The end of the run.
    tail: Vec<u8>,
    /// Where the last read began.
    last: u64,
}

impl Bookmark {
    /// A program may give back a part of its last read, as a shell does after each line.
    fn goes_on_at(&self, start: u64, delivery: Delivery) -> bool {
        let least = if delivery == Delivery::Direct { self.last + 1 } else { self.run.start };
        (least..=self.run.end).contains(&start)
    }

    /// Whether the tail is in its place, and nowhere else that the file's growth can have moved it to.
    async fn is_plainly_in_place(&self, now: &Arc<Version>) -> Result<bool> {
        let (end, growth) = (self.run.end, now.stat.size - self.stat.size);
        if growth > AT_ONCE {
            return Ok(false);
        }
        let around = now.clone().read(end - self.tail.len() as u64..end + growth, None).await?;
        Ok(memmem::rfind(&around, &self.tail) == Some(0))
    }

    async fn is_all_in_place(&self, now: &Arc<Version>) -> Result<bool> {
        let (end, mut hash) = (self.run.end, Xxh3Default::new());
        if now.clone().read(end - self.tail.len() as u64..end, None).await? != self.tail {
            return Ok(false);
        }
        for start in self.run.clone().step_by(AT_ONCE as usize) {
            hash.update(&now.clone().read(start..end.min(start + AT_ONCE), None).await?);
        }
        Ok(hash.digest128() == self.hash.digest128())
    }
}

impl OpenFile {
    /// Notes a read of `parts` from `start`.
    pub(super) fn mark(&self, stat: &Stat, start: u64, parts: &[Bytes], delivery: Delivery) {
        if parts.iter().all(Bytes::is_empty) {
            return;
        }
        let mut bookmark = self.bookmark.lock();
        let (mut run, mut hash, mut tail) = match bookmark.take().filter(|it| it.goes_on_at(start, delivery))
        {
            Some(Bookmark { run, hash, tail, .. }) => (run, hash, tail),
            None => (start..start, Xxh3Default::new(), Vec::new()),
        };
        let mut known = (run.end - start) as usize;
        for part in parts {
            let new = &part[known.min(part.len())..];
            known -= part.len() - new.len();
            run.end += new.len() as u64;
            hash.update(new);
            tail.extend_from_slice(&new[new.len().saturating_sub(KEPT)..]);
        }
        tail.drain(..tail.len().saturating_sub(KEPT));
        *bookmark = Some(Bookmark { stat: stat.clone(), run, hash, tail, last: start });
    }

    /// Fails a read that goes on from earlier ones, if what those gave has moved. One from anywhere else starts afresh.
    pub(super) async fn check_place(
        &self,
        version: &Arc<Version>,
        start: u64,
        delivery: Delivery,
    ) -> Result<()> {
        let now = &version.stat;
        let may_have_moved = |last: &&Bookmark| {
            last.goes_on_at(start, delivery)
                && last.stat.size < now.size
                && is_same_file(last.stat.lineage.born, now)
                && last.stat.lineage.rewritten == now.lineage.rewritten
        };
        let Some(read) = self.bookmark.lock().as_ref().filter(may_have_moved).cloned() else { return Ok(()) };
        let Some(last) = read.stat.last else { return Ok(()) };
        // If nothing has come late, they may have been overwritten, as they can be on any disk.
        if read.is_plainly_in_place(version).await?
            || self.volume.session.size_after(&now.path, last).await.map_err(errno)? <= read.stat.size
            || read.is_all_in_place(version).await?
        {
            return Ok(());
        }
        warn(format!("a late append has moved what a program had read of {:?}; use plait tail -f", now.path));
        Err(Errno::ESTALE)
    }
}
