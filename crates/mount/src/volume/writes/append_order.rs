//! An appender reads nothing first, so only its stamp puts it after a truncation that another mount has finished. Clocks
//! cannot see to that: each node's idea of the site's is behind by the delay of a message.

use std::time::Duration;

use plait_client::{Error, Path};
use rustc_hash::FxHashSet;

use crate::backlog::Seq;
use crate::volume::Volume;

/// While the site waits for an operator.
const ASK_EVERY: Duration = Duration::from_millis(200);

/// What the session has heard since the operations up to `complete` were made.
#[derive(Default)]
pub struct AppendOrder {
    complete: Seq,
    asked: FxHashSet<Path>,
}

impl Volume {
    /// Comes before the append `seq` is stamped. Like any queued write, it waits for as long as the site is silent.
    pub(super) async fn follow_truncations(&self, seq: Seq, path: &Path) {
        {
            let writes = &mut self.state.lock().writes;
            if seq > writes.order.complete {
                // The last one can still take more writes.
                writes.order = AppendOrder { complete: writes.last() - 1, ..AppendOrder::default() };
            }
            if !writes.order.asked.insert(path.clone()) {
                return;
            }
        }
        if !self.names.is_close_to_open() {
            // The append fails if this does.
            _ = self.session.catch_up_with_clock().await;
        } else if !self.has_leased(path) {
            // Any other error ends the session, and so the append.
            while let Err(Error::Unavailable(_)) = self.session.await_closed(path).await {
                tokio::time::sleep(ASK_EVERY).await;
            }
        }
    }
}
