//! Reading ahead in a large open file.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};

use crate::blocks::{BLOCK, Blocks};
use crate::errors::Result;
use crate::streams::Streams;
use crate::version::{SMALL, Version};

/// The longest request, and how far a sequential reader's requests run ahead of it.
const CHUNK: u64 = 1 << 20;
const AHEAD: u64 = 32 << 20;

/// So much of a run of sequential reads goes into the cache of blocks.
const KEPT: u64 = 128 << 20;

type Chunk = (Range<u64>, Shared<BoxFuture<'static, Result<Bytes>>>);

/// The requests made for one open file. They run further ahead the longer it is read in order.
#[derive(Default)]
pub struct ReadAhead {
    of: Option<Arc<Version>>,
    chunks: VecDeque<Chunk>,
    /// The present run of sequential reads.
    run: Range<u64>,
}

impl ReadAhead {
    pub fn read(
        &mut self,
        streams: &Arc<Streams>,
        blocks: &Arc<Blocks>,
        version: Arc<Version>,
        range: Range<u64>,
    ) -> BoxFuture<'static, Result<Vec<Bytes>>> {
        let size = version.stat.size;
        let Range { start, end } = range.start..range.end.min(size);
        if start >= end || !version.is_pinned() {
            return version.read(range, None).map(|data| Ok(vec![data?])).boxed();
        }
        let same = self.of.replace(version.clone()).is_some_and(|old| Arc::ptr_eq(&old, &version));
        let failed = self.chunks.iter().any(|(_, chunk)| matches!(chunk.peek(), Some(Err(_))));
        let covered = self.chunks.iter().any(|(range, _)| range.contains(&start));
        if !same || failed || !(covered || start == self.run.end) {
            self.run.start = start;
            self.chunks.clear();
        }
        // The kernel's reads of pages overtake each other.
        self.chunks.retain(|(range, _)| covered && range.end + SMALL > start);
        self.run.end = end;

        if self.chunks.is_empty()
            && let Some(parts) = blocks.get(&version.stat, start..end)
        {
            return std::future::ready(Ok(parts)).boxed();
        }

        let ahead = (2 * start.saturating_sub(self.run.start)).min(AHEAD);
        let step = (ahead / 2).max(end - start).next_multiple_of(BLOCK).min(CHUNK);
        let mut next = self.chunks.back().map_or(start / BLOCK * BLOCK, |(range, _)| range.end);
        while next < size.min(end + ahead) {
            let range = next..size.min((next / step + 1) * step);
            next = range.end;
            let through = (ahead == AHEAD).then(|| streams.pick(range.start / step)).flatten();
            let (blocks, file, offset) = (blocks.clone(), version.clone(), range.start);
            // A long pass through a file would only push out what is used again.
            let is_worth_keeping = offset.saturating_sub(self.run.start) < KEPT;
            let keep = move |data: &Bytes| {
                if is_worth_keeping {
                    blocks.insert(&file.stat, offset, data)
                }
            };
            let chunk = version.clone().read(range.clone(), through).inspect_ok(keep).boxed().shared();
            // The first poll sends the request.
            chunk.clone().now_or_never();
            self.chunks.push_back((range, chunk));
        }
        let wanted: Vec<_> =
            self.chunks.iter().filter(|(range, _)| range.start < end && start < range.end).cloned().collect();
        let gather = async move {
            let mut parts = Vec::new();
            for (range, chunk) in wanted {
                let (from, to) = (start.max(range.start) - range.start, end.min(range.end) - range.start);
                parts.push(chunk.await?.slice(from as usize..to as usize));
            }
            Ok(parts)
        };
        gather.boxed()
    }
}
