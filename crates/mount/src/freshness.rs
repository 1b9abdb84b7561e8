//! Watches the container for other writers, so that the cache may keep its answers while there are none.
//!
//! The watch has its own session: what it sees is shown to no program, so no write depends on it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use plait_client::{Result, Session};

use crate::volume::Volume;

const POLL: Duration = Duration::from_millis(250);
/// A mount that nobody uses stops watching.
const IDLE: Duration = Duration::from_secs(10);
/// The pause after another's write doubles between these, so a busy container is hardly watched.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

pub async fn keep(volume: Arc<Volume>, watcher: Session) {
    if watcher.is_snapshot() {
        const FOR_EVER: Duration = Duration::from_secs(1 << 32);
        let now = Instant::now();
        volume.state.lock().cache.trust.quiet = Some((now, now + FOR_EVER));
        return;
    }
    let mut pause = SHORTEST_PAUSE;
    loop {
        volume.used.notified().await;
        let began = Instant::now();
        if let Err(error) = watch_while_quiet(&volume, &watcher).await {
            tracing::debug!("the watch for other writers failed: {error}");
        }
        volume.state.lock().cache.trust.quiet = None;
        pause = if began.elapsed() > POLL { SHORTEST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
        tokio::time::sleep(pause).await;
    }
}

async fn watch_while_quiet(volume: &Volume, watcher: &Session) -> Result<()> {
    let view = watcher.view().await?.view().cloned().unwrap_or_default();
    let mut watch = watcher.watch("")?.roughly_since(&view);
    // The two sessions may have different homes, and the mount's must not be behind.
    volume.session.view_at(view, IDLE).await?;
    let since = Instant::now();
    let mut wait = Duration::ZERO;
    loop {
        // The answer may lie here while the mount stands still.
        let due = Instant::now() + wait;
        let events = watch.next_batch(Some(std::mem::replace(&mut wait, POLL))).await?;
        {
            let (mut state, now) = (volume.state.lock(), Instant::now());
            if now > state.last_used + IDLE || !events.iter().all(|event| state.cache.expects(event)) {
                return Ok(());
            }
            if watch.reached().is_some() {
                state.cache.trust.quiet = Some((since, now.min(due)));
            }
        }
    }
}
