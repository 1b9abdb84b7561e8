//! Moves open files that have not changed on to newer views, and looks for directories that have gone.
//!
//! A large open file is read at a fixed view, whose lease holds back reclaiming in the whole cluster. So only
//! a file that has since been changed or removed should keep an old one.

use std::sync::Arc;
use std::time::Duration;

use plait_client::{Result, Session};

use crate::volume::Volume;

const PERIOD: Duration = Duration::from_secs(3);
/// 15 s by default. It is always less than the retention window, which lasts four renewals or more.
const RENEWALS_PER_LOOK: u32 = 3;

/// `session` shows nothing to any program, so no write comes to depend on what it sees.
pub async fn keep(volume: Arc<Volume>, session: Session) {
    let files = async {
        loop {
            tokio::time::sleep(PERIOD).await;
            if let Err(error) = renew(&volume, &session).await {
                tracing::debug!("open files stay at their views for now: {error}");
            }
        }
    };
    let dirs = async {
        loop {
            tokio::time::sleep(session.lease_renewal() * RENEWALS_PER_LOOK).await;
            if let Err(errno) = volume.notice_ends(&session).await {
                tracing::debug!("directories stay unchecked for now: {errno:?}");
            }
        }
    };
    futures::join!(files, dirs);
}

async fn renew(volume: &Volume, session: &Session) -> Result<()> {
    let pinned = volume.state.lock().inodes.pinned();
    if !pinned.is_empty() {
        let view = session.view().await?;
        let stats = view.stat_many(pinned.iter().map(|version| &version.stat.path)).await?;
        for (version, stat) in pinned.iter().zip(stats) {
            if stat.is_some_and(|stat| version.matches(&stat)) {
                version.move_to(view.through(volume.session.clone()));
            }
        }
    }
    Ok(())
}
