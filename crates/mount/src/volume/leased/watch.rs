//! Finds what has changed in the watched directories, and drops it: first from the kernel, and then from the cache.
//! An answer that shows something newer waits for both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::AccessFlags;
use plait_client::{CacheWatch, Difference, Error, Event, Path, Result, Session, Stat};
use plait_model::OrderKey;

use super::Leases;
use super::drops::{Drops, Outdated};
use super::kept::moved;
use crate::cache::{WATCH_SILENCE, agrees};
use crate::predict::UNSTAMPED;
use crate::volume::{State, Volume};
use crate::watched::Run;

const POLL: Duration = Duration::from_millis(200);
/// A mount that nobody uses stops watching.
const IDLE: Duration = Duration::from_secs(20);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_millis(500);
/// So many writes in one page that are of no interest open gaps, and no more are looked at for that.
const WORTH_A_GAP: usize = 4;

/// What the watch says of a name.
#[derive(Default)]
struct Report {
    /// What the path itself has, if that was written.
    own: Option<Option<Stat>>,
    /// Something below it exists, something that another has begun does, and something has gone.
    is_occupied: bool,
    is_occupied_by_others: bool,
    has_lost: bool,
}

impl Volume {
    /// Comes before an answer. Waits until the kernel and the cache have nothing older than what the session has seen.
    pub async fn drop_older(&self) {
        let Some(leases) = &self.leases else { return };
        let (unchecked, began) = (self.session.horizon().unchecked, Instant::now());
        loop {
            let has_checked = leases.has_checked.notified();
            {
                let State { cache, kept, .. } = &mut *self.state.lock();
                if unchecked <= cache.watched.checked {
                    return;
                }
                // The watch needs every shard, and the answer may not.
                cache.watched.run.take_if(|_| began.elapsed() >= WATCH_SILENCE && !kept.is_dropping);
                if cache.watched.run.is_none() {
                    break;
                }
            }
            leases.is_awaited.notify_one();
            _ = tokio::time::timeout(WATCH_SILENCE, has_checked).await;
        }
        Box::pin(self.drop_unwatched(&self.session)).await;
    }

    pub async fn keep_watch(self: Arc<Self>, watcher: Session) {
        let Some(leases) = &self.leases else { return };
        loop {
            let outcome = self.watch_while_used(leases, &watcher).await;
            self.state.lock().cache.watched.run = None;
            leases.has_checked.notify_waiters();
            if let Err(error) = outcome {
                tracing::debug!("the watch for other writers failed: {error}");
                tokio::time::sleep(AFTER_FAILURE).await;
            }
            self.used.notified().await;
        }
    }

    async fn watch_while_used(&self, leases: &Leases, watcher: &Session) -> Result<()> {
        let unchecked = self.session.horizon().unchecked;
        let mut watch = CacheWatch::begin(self.session.clone(), watcher.clone()).await?;
        // This run knows nothing of what has changed before it.
        self.drop_unwatched(watcher).await;
        let (mut swept, mut wait) = (Instant::now(), Duration::ZERO);
        {
            let watched = &mut self.state.lock().cache.watched;
            // It counts only from its first difference, by which its node knows of it.
            let heard = swept.checked_sub(WATCH_SILENCE).unwrap_or(swept);
            (watched.run, watched.checked) = (Some(Run { since: swept, heard }), unchecked);
        }
        loop {
            let asked = self.now();
            if swept.elapsed() > SWEEP_EVERY {
                swept = asked.at;
                self.sweep_kept();
                self.state.lock().cache.watched.sweep();
            }
            let (gaps, closed_gaps) = {
                let State { cache, last_used, .. } = &mut *self.state.lock();
                if cache.watched.run.is_none() || last_used.elapsed() > IDLE {
                    return Ok(());
                }
                if asked.horizon.unchecked > cache.watched.checked {
                    wait = Duration::ZERO;
                }
                (cache.watched.gaps(), cache.watched.closed_gaps)
            };
            let is_awaited = async {
                while self.session.horizon().unchecked == asked.horizon.unchecked {
                    leases.is_awaited.notified().await;
                }
            };
            let mut difference = tokio::select! {
                difference = watch.first_page(gaps, wait) => difference?,
                () = is_awaited, if !wait.is_zero() => continue,
            };
            // The answer may have lain here while the mount stood still.
            let heard = Instant::now().min(asked.at + wait);
            let reports = self.read_difference(&watch, &mut difference).await?;
            let dropped = {
                let (state, mut drops) = (&mut *self.state.lock(), Drops::default());
                if state.cache.watched.closed_gaps != closed_gaps {
                    wait = Duration::ZERO;
                    continue;
                }
                for (path, report) in &reports {
                    // The kernel is about to move that name itself.
                    let targets =
                        state.kept.moving.iter().filter_map(|rename| reports.get(&moved(path, rename)?));
                    if !targets
                        .filter_map(|it| it.own.as_ref()?.as_ref())
                        .any(|it| self.is_own(it.lineage.born))
                    {
                        self.drop_from_kernel(state, &mut drops, path, report);
                    }
                }
                state.kept.is_dropping = !reports.is_empty();
                drops
            };
            dropped.run(self).await;
            {
                let state = &mut *self.state.lock();
                reports.into_iter().for_each(|(path, report)| self.drop_from_cache(state, &path, report));
                state.cache.watched.run.iter_mut().for_each(|run| run.heard = heard);
                state.kept.is_dropping = false;
            }
            let checked = watch.advance(difference).unwrap_or(asked.horizon.unchecked);
            let state = &mut *self.state.lock();
            (state.cache.watched.checked, wait) = (checked, POLL);
            state.kept.checked_at = state.kept.checked_at.max(Some(asked.at));
            leases.has_checked.notify_waiters();
        }
    }

    fn is_own(&self, key: Option<OrderKey>) -> bool {
        // A rename's later records count up from the session's id.
        key == UNSTAMPED
            || key.is_some_and(|key| key.session.wrapping_sub(self.session.id()) <= u8::MAX.into())
    }

    async fn read_difference(
        &self,
        watch: &CacheWatch,
        difference: &mut Difference,
    ) -> Result<BTreeMap<Path, Report>> {
        let (mut reports, began) = (BTreeMap::<Path, Report>::new(), Instant::now());
        loop {
            let gaps = {
                let (watched, mut unwanted) = (&mut self.state.lock().cache.watched, Vec::new());
                for Event { path, stat } in std::mem::take(&mut difference.events) {
                    for name in watched.names_at(path.as_bytes()).filter_map(|name| Path::file(name).ok()) {
                        let (is_itself, report) = (name == path, reports.entry(name).or_default());
                        match &stat {
                            _ if is_itself => report.own = Some(stat.clone()),
                            Some(stat) => {
                                report.is_occupied = true;
                                report.is_occupied_by_others |= !self.is_own(stat.lineage.born);
                            }
                            None => report.has_lost = true,
                        }
                    }
                    unwanted.extend(reports.get(&path).is_none_or(|it| it.own.is_none()).then_some(path));
                }
                if unwanted.len() >= WORTH_A_GAP {
                    unwanted
                        .iter()
                        .step_by(unwanted.len() / WORTH_A_GAP)
                        .for_each(|it| watched.open_gap(it.as_bytes()));
                }
                watched.gaps()
            };
            if !watch.next_page(gaps, difference).await? {
                break;
            } else if began.elapsed() > WATCH_SILENCE {
                return Err(Error::Unavailable("it has fallen behind".into()));
            }
        }
        let mut tops = self.state.lock().cache.watched.above_gaps();
        tops.retain(|top| {
            reports.get(top).is_some_and(|it| it.own.is_some())
                || !self.state.lock().cache.has_explicit_dir(top)
        });
        for (found, top) in watch.stat_many(&tops, difference).await?.into_iter().zip(tops) {
            let (report, is_dir) = (reports.entry(top).or_default(), found.is_some_and(|it| it.is_dir()));
            (report.is_occupied, report.is_occupied_by_others, report.has_lost) = (is_dir, is_dir, !is_dir);
        }
        Ok(reports)
    }

    fn drop_from_kernel(&self, state: &mut State, drops: &mut Drops, path: &Path, report: &Report) {
        if !self.is_expected(state, path, report)
            || report.own.iter().flatten().any(|new| !self.is_own(new.last))
        {
            drops.add_time_above(state, path);
        }
        // The kernel may keep names below a directory, and not that itself.
        let dir = state.inodes.stat_at(path).filter(|it| it.is_dir() && !state.kept.has(path));
        let shown = state.kept.at(path).map(|name| &name.shown).chain(dir);
        let outdated = shown.filter_map(|old| match &report.own {
            _ if report.is_occupied_by_others && !old.is_dir() => Some(Outdated::Name),
            new => self.outdated(old, new.as_ref()?.as_ref()),
        });
        if let Some(outdated) = outdated.max() {
            drops.add(state, path, outdated);
        }
    }

    pub(super) fn outdated(&self, old: &Stat, new: Option<&Stat>) -> Option<Outdated> {
        Some(match new {
            Some(new) if agrees(old, new) => return None,
            // The kernel has followed the call that gave it this name.
            Some(new) if self.is_own(new.lineage.born) && self.is_own(new.last) => Outdated::Attributes,
            Some(new) if (old.kind, old.lineage.born) == (new.kind, new.lineage.born) => {
                match new.is_dir() && self.permit(new, AccessFlags::X_OK).is_err() {
                    true => Outdated::Access,
                    false => Outdated::Attributes,
                }
            }
            // The mount's own removal of an earlier one may be reported only now.
            None if !self.is_own(old.lineage.born) && old.last.is_some() && !old.is_dir() => Outdated::Gone,
            _ => Outdated::Name,
        })
    }

    /// Whether the cache has the name as the watch found it.
    fn is_expected(&self, state: &State, path: &Path, report: &Report) -> bool {
        match (state.cache.known(path), &report.own) {
            (Some(Some(old)), Some(Some(new))) => agrees(old, new) && (old.is_dir() || !report.is_occupied),
            (Some(Some(old)), None) if old.is_dir() => old.last.is_some() || !report.has_lost,
            (Some(None), None | Some(None)) | (Some(Some(_)), None) => !report.is_occupied,
            _ => false,
        }
    }

    fn drop_from_cache(&self, state: &mut State, path: &Path, report: Report) {
        let is_expected = self.is_expected(state, path, &report);
        let is_others = match &report.own {
            Some(Some(stat)) => !self.is_own(stat.last),
            Some(None) => state.cache.known(path).flatten().is_some_and(|old| !self.is_own(old.lineage.born)),
            None => false,
        };
        state.cache.watched.note_write(path.as_bytes(), is_others);
        if !is_expected {
            state.cache.outdate(path);
        }
        if !is_expected || is_others {
            state.cache.outdate_time_above(path);
        }
    }
}
