//! Waiting until this site shows what others had acknowledged, with no token.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::Path;
use plait_model::unfinished::Sites;
use plait_protocol::Error;
use plait_protocol::wire::catch_up::{CatchUp, Lag, SILENT_AFTER, Subject, Whom};
use plait_protocol::wire::client::{Call, Value};
use tokio::sync::Semaphore;

use crate::port::unexpected;
use crate::{Result, Session};

/// What one call may take at the node: enough for a round trip, and little enough to notice a site that is down.
const SHORTEST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A node stops reading a connection that has too many of these calls.
pub(crate) struct Turns(Semaphore);

impl Default for Turns {
    fn default() -> Self {
        Self(Semaphore::new(512))
    }
}

fn failure(stalled: &[&Lag], timeout: Duration) -> Error {
    let describe = |Lag { name, goal, is_silent, excuse, .. }: &&Lag| match (excuse, goal) {
        (Some(excuse), _) => format!("the site {name} cannot tell what it has acknowledged ({excuse})"),
        (None, None) => format!("the site {name} did not answer within {timeout:?}"),
        (None, Some(_)) if *is_silent => format!("the site {name} fell silent before its writes had arrived"),
        (None, Some(_)) => format!("none of the writes of the site {name} arrived within {timeout:?}"),
    };
    Error::Timeout(stalled.iter().map(describe).collect::<Vec<_>>().join("; "))
}

impl Session {
    /// Waits until this site, with its mounts, shows all that the other sites had acknowledged in the container when it
    /// was called, or all that the site `from` had. It needs only the right to read.
    ///
    /// [`Error::Timeout`] names each site that has not answered, or sent any of that, for `timeout`.
    pub async fn catch_up(&self, from: Option<&str>, timeout: Duration) -> Result<()> {
        self.catch_up_reporting(from, timeout, |_, _| ()).await
    }

    /// Likewise. While writes arrive, `report` is told for how long it has waited, and how many bytes are known to be missing.
    pub async fn catch_up_reporting(
        &self,
        from: Option<&str>,
        timeout: Duration,
        report: impl Fn(Duration, u64),
    ) -> Result<()> {
        if self.is_snapshot() {
            return Err(Error::Invalid("a snapshot or a past state cannot catch up".into()));
        }
        let whom = from.map_or(Whom::All, |name| Whom::Named(name.into()));
        // The answers would otherwise stand in for a new session's first view.
        futures::try_join!(self.await_sites(Subject::Container, whom, timeout, report), self.refresh())
            .map(drop)
    }

    /// Makes later views have all that `sites` have acknowledged of these files, or of all if there are none. It waits for
    /// as long as a site is heard and its writes arrive, and gives the names of those that are silent.
    pub async fn await_rest(&self, paths: Vec<Path>, sites: Sites) -> Result<Vec<String>> {
        let whom = Whom::Listed(sites.iter().map(|site| (site, None)).collect());
        self.await_sites(Subject::Files(paths), whom, self.1.timeout.max(2 * SILENT_AFTER), |_, _| ()).await
    }

    async fn await_sites(
        &self,
        subject: Subject,
        mut from: Whom,
        timeout: Duration,
        report: impl Fn(Duration, u64),
    ) -> Result<Vec<String>> {
        let (began, mut silent) = (self.port().now(), Vec::new());
        // For each site, what it had sent, and since when that is so.
        let (mut moved, mut excuses) = (BTreeMap::new(), BTreeMap::new());
        loop {
            let oldest = moved.values().map(|&(_, at)| at).min().unwrap_or(began);
            let wait = timeout.saturating_sub(self.port().now() - oldest).clamp(SHORTEST_WAIT, LONGEST_WAIT);
            let call = Call::CatchUp(Box::new(CatchUp { subject: subject.clone(), from, wait }));
            let turn = self.0.catch_ups.0.acquire().await;
            let Value::Lags(mut lags) =
                self.port().call(call, wait.saturating_add(self.1.timeout)).await?.value
            else {
                return Err(unexpected());
            };
            drop(turn);
            let now = self.port().now();
            moved.retain(|site, _| lags.iter().any(|lag| lag.site == *site));
            for lag in &mut lags {
                // The last call may have been too short to hear it again.
                excuses.extend(lag.excuse.take().map(|excuse| (lag.site, excuse)));
                lag.excuse = excuses.get(&lag.site).filter(|_| lag.goal.is_none()).cloned();
                let progress = lag.goal.as_ref().map(|_| lag.progress);
                let last = moved.entry(lag.site).or_insert((None, began));
                if last.0 != progress {
                    *last = (progress, now);
                }
            }
            let idle = |lag: &Lag| now - moved[&lag.site].1;
            if subject != Subject::Container {
                // A third site may still be passing its writes on.
                let is_lost =
                    |lag: &mut Lag| lag.is_silent && (lag.goal.is_none() || idle(lag) >= SILENT_AFTER);
                silent.extend(lags.extract_if(.., is_lost).map(|lag| lag.name));
            }
            let stalled: Vec<_> = lags.iter().filter(|lag| idle(lag) >= timeout).collect();
            if lags.is_empty() {
                return Ok(silent);
            } else if !stalled.is_empty() {
                return Err(failure(&stalled, timeout));
            } else if lags.iter().any(|lag| lag.goal.is_some() && idle(lag).is_zero()) {
                report(now - began, lags.iter().map(|lag| lag.missing).sum());
            }
            from = Whom::Listed(lags.into_iter().map(|lag| (lag.site, lag.goal)).collect());
        }
    }
}
