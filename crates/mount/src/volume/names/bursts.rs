//! While changes of name follow each other closely, the mount keeps its shares of the directories above from one to the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_client::{Claim, Path};

use crate::cache::parent_of;

/// The longest pause between two claims in a burst. A directory's rename may wait up to twice as long for its end.
const PAUSE: Duration = Duration::from_millis(10);

/// For each directory, when a name in it was last claimed, and the shares from the second time on.
#[derive(Clone, Default)]
pub struct Bursts(Arc<Mutex<BTreeMap<Path, Burst>>>);

struct Burst {
    last: Instant,
    shares: Option<Claim>,
}

impl Bursts {
    /// Follows a claim of `path`.
    pub fn note(&self, path: &Path, claim: &Claim) {
        let (dir, mut bursts) = (parent_of(path), self.0.lock());
        if bursts.is_empty() {
            tokio::spawn(self.clone().expire());
        }
        let shares = bursts.contains_key(&dir).then(|| claim.shares());
        bursts.insert(dir, Burst { last: Instant::now(), shares });
    }

    /// Gives up the shares that would keep `top` in place.
    pub fn end_within(&self, top: &Path) {
        let mut bursts = self.0.lock();
        let within = bursts.iter_mut().filter(|(dir, _)| *dir == top || dir.below(top).is_some());
        within.for_each(|(_, burst)| burst.shares = None);
    }

    async fn expire(self) {
        loop {
            tokio::time::sleep(PAUSE).await;
            let mut bursts = self.0.lock();
            bursts.retain(|_, burst| burst.last.elapsed() < PAUSE);
            if bursts.is_empty() {
                return;
            }
        }
    }
}
