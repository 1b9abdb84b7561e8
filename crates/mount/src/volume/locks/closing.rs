//! A lock that belongs to an open file ends with its last close. The kernel reports each close before the call returns,
//! but only afterwards that it was the last. So the mount tells the site of each, and a rival that does not wait for
//! locks still waits to hear what came of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use plait_client::{Busy, LockKey, LockKind};
use plait_model::SessionId;

use super::{ON_FILES, Target, turn_of};
use crate::volume::Volume;

/// If the kernel has not released the file by then, the close was not the last.
const RELEASED_WITHIN: Duration = Duration::from_millis(250);
/// A close does not wait longer for a voter group, which then grants nothing either.
const TOLD_WITHIN: Duration = Duration::from_secs(1);
/// The end of a mapping can release a file with no close, so `flock` tries for this long in any case.
const UNANNOUNCED: Duration = Duration::from_millis(30);

/// How long a call that does not wait for a lock goes on trying.
pub struct Patience {
    began: Instant,
    least: Duration,
    most: Duration,
    /// The first close that it has met of each holder, under each key. A later one had not returned when the call began.
    met: BTreeMap<(SessionId, Option<LockKey>), u64>,
}

impl Patience {
    pub fn new(kind: LockKind, most: Duration) -> Self {
        let least = if kind == LockKind::File { UNANNOUNCED } else { Duration::ZERO };
        Self { began: Instant::now(), least, most, met: BTreeMap::new() }
    }

    pub fn lasts(&mut self, key: Option<LockKey>, busy: Busy) -> bool {
        let is_open = busy
            .closing
            .is_some_and(|(holder, close)| *self.met.entry((holder, key)).or_insert(close) == close);
        self.began.elapsed() < if is_open { self.most } else { self.least }
    }
}

impl Volume {
    /// Comes before a close of the handle returns.
    pub async fn announce_close(self: &Arc<Self>, ino: u64, handle: u64) {
        let told =
            ON_FILES.into_iter().flat_map(|kind| self.begin_closing((kind, ino), handle)).collect::<Vec<_>>();
        if !told.is_empty() {
            _ = tokio::time::timeout(TOLD_WITHIN, join_all(told)).await;
        }
    }

    fn begin_closing(
        self: &Arc<Self>,
        target: Target,
        handle: u64,
    ) -> Vec<impl Future<Output = plait_client::Result<()>> + use<>> {
        let mut all = self.locks.held.lock();
        let Some(held) = all.get_mut(&target).filter(|it| it.owners.any(|owner, _| owner.handle == handle))
        else {
            return Vec::new();
        };
        let keys = held.keys();
        let (versions, told): (Vec<_>, Vec<_>) =
            keys.iter().map(|&key| self.session.begin_closing(key)).unzip();
        let number = versions.iter().copied().max();
        held.closing = number;
        let volume = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(RELEASED_WITHIN).await;
            let file = turn_of(target);
            let _turn = volume.locks.files.take(&file).await;
            if let Some(held) = volume.locks.held.lock().get_mut(&target) {
                held.closing.take_if(|close| Some(*close) == number);
            }
            keys.into_iter()
                .zip(versions)
                .for_each(|(key, version)| volume.session.end_closing(key, version));
        });
        told
    }
}
