//! The task that advances the node whenever it is due. Being a task of its own, it runs after the connections
//! that are ready, so that one batch serves them all.

use std::sync::Arc;

use plait_core::next_batch;
use plait_protocol::Now;

use crate::gathering::LEAST_GAP;
use crate::shared::{Shared, TimerState};
use crate::threads::let_others_run;

pub async fn keep_time(shared: Arc<Shared>) {
    let sleep = tokio::time::sleep(Now::ZERO);
    tokio::pin!(sleep);
    let (gathering, mut next_look) = (&shared.gathering, Now::ZERO);
    loop {
        let now = shared.epoch.elapsed();
        if now >= next_look && gathering.has_writers() {
            gathering.look();
            let_others_run().await;
        }
        let TimerState { alarm, hurried_until, batch_gap } = shared.advance();
        gathering.set_gap(batch_gap);
        next_look = next_batch(now, batch_gap.max(LEAST_GAP));
        // The next look is soon enough for every other timer, and saves each its own wake-up.
        let mut deadline = if gathering.has_writers() { next_look } else { alarm };
        let beat = next_batch(now, batch_gap);
        let watches = beat > now && shared.threads.is_spread();
        if shared.inbox.set_watched(watches) || watches {
            deadline = deadline.min(beat);
        }
        let deadline = (shared.epoch + deadline).into();
        if sleep.deadline() != deadline {
            sleep.as_mut().reset(deadline);
        }
        // A runtime with a task that yields polls its sockets without sleeping.
        let stay_awake = async {
            while shared.threads.has_spare() && shared.epoch.elapsed() < hurried_until {
                tokio::task::yield_now().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = shared.due.notified() => {}
            () = &mut sleep => {}
            () = stay_awake => {}
        }
    }
}
