//! Takes the leases that answers ask for, and serves other mounts' recalls.

use std::sync::Arc;
use std::time::Duration;

use plait_client::{Notice, Path, Scope};
use tokio::task::JoinSet;

use super::drops::{Drops, Outdated};
use crate::volume::Volume;

const SWEEP_EVERY: Duration = Duration::from_secs(1);

impl Volume {
    pub async fn keep_leases(self: Arc<Self>) {
        let Some(leases) = &self.leases else { return };
        let mut tasks = JoinSet::new();
        loop {
            // A mount without leases listens for nothing.
            leases.is_wanted.notified().await;
            let (mut listening, mut sweeps) =
                (Box::pin(leases.held.next_recalls()), tokio::time::interval(SWEEP_EVERY));
            loop {
                for scope in std::mem::take(&mut *leases.wanted.lock()) {
                    tasks.spawn(self.clone().take_lease(scope));
                }
                tokio::select! {
                    () = leases.is_wanted.notified() => {}
                    Some(_) = tasks.join_next() => {}
                    _ = sweeps.tick() => if leases.held.sweep() { break },
                    recalls = &mut listening => {
                        let Ok(recalls) = recalls else { break };
                        let (volume, (polls, notices)) = (self.clone(), recalls.into_iter().unzip());
                        tasks.spawn(async move {
                            volume.drop_recalled(notices).await;
                            if let Some(leases) = &volume.leases {
                                _ = leases.held.confirm(polls).await;
                            }
                        });
                        listening = Box::pin(leases.held.next_recalls());
                    }
                }
            }
        }
    }

    async fn take_lease(self: Arc<Self>, scope: Scope) {
        let Some(leases) = &self.leases else { return };
        let catch_up = |cuts: Vec<_>| {
            self.session.expect_cache_at(&cuts);
            self.drop_older()
        };
        _ = leases.held.take(scope, catch_up).await;
        leases.has_asked.notify_waiters();
    }

    async fn drop_recalled(&self, notices: Vec<Notice>) {
        let (mut drops, mut maybe_closed) = (Drops::default(), Vec::new());
        for Notice { scope, path, other, is_moved } in notices {
            let outdated = match (scope, is_moved) {
                // That drops the names in it, and leaves its own.
                _ if scope == Scope::entries(path.as_bytes()) => Outdated::Access,
                (Scope::Place(_), true) => Outdated::Gone,
                (Scope::Entries(_), true) => Outdated::Name,
                (Scope::Place(_), false) if self.checks_modes => {
                    maybe_closed.push(path.clone());
                    Outdated::Attributes
                }
                (_, false) => Outdated::Attributes,
            };
            let state = &mut *self.state.lock();
            for path in other.into_iter().chain([path]) {
                drops.add(state, &path, outdated);
                drops.add_time_above(state, &path);
            }
        }
        drops.run(self).await;
        for dir in maybe_closed {
            self.outwait_kept(&dir).await;
        }
    }

    /// Follows the unmounting. If that `is_lazy`, programs may still be inside.
    pub async fn give_leases_back(&self, is_lazy: bool) {
        if let Some(leases) = &self.leases {
            let dropped = async {
                if is_lazy {
                    self.outwait_kept(&Path::default()).await;
                }
            };
            _ = leases.held.give_back(dropped).await;
        }
    }
}
