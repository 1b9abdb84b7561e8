//! `plait admin admit`: lets in writes that a revocation withholds.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, str::FromStr};

use anyhow::{Context, Result};
use plait_model::access::Policy;
use plait_model::status::Status;
use plait_model::{LaneId, LogId};

use super::cluster::Cluster;
use super::everyone::Everyone;
use crate::show;

/// How long the command waits for the logs to show.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Log(LaneId, LogId);

impl FromStr for Log {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts =
            text.split_once(':').and_then(|(lane, log)| Some(Self(lane.parse().ok()?, log.parse().ok()?)));
        parts.ok_or("a log is LANE:NUMBER, as `plait status` and `plait lost` show it")
    }
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.0, self.1)
    }
}

impl Log {
    fn is(self, lane: &str, log: LogId) -> bool {
        (lane, log) == (&self.0.to_string(), self.1)
    }

    fn waits_at(self, status: &Status) -> bool {
        status.waiting.is_some()
            || status.unshown.iter().any(|it| self.is(&it.lane, it.log))
            || status.held_back.iter().any(|it| self.is(&it.lane, it.log))
    }
}

pub async fn admit(dir: &Path, logs: &[Log]) -> Result<()> {
    let statuses = Cluster::open(dir).await?.statuses().await?;
    let (mut amendment, mut users) = (Policy::default(), BTreeSet::new());
    for &log in logs {
        let mut listed = statuses.iter().flat_map(|status| &status.unshown);
        let listed = listed.find(|it| log.is(&it.lane, it.log)).with_context(|| {
            format!("no site that answered withholds {log}, so nothing was admitted; see `plait status`")
        })?;
        amendment.admitted.insert((log.0, log.1));
        users.insert(listed.principal.as_str());
    }
    Everyone::open(dir)?.amend(amendment).await?;
    let (cluster, began) = (Cluster::open(dir).await?, Instant::now());
    let behind = loop {
        let mut behind = cluster.statuses().await?;
        behind.retain(|status| logs.iter().any(|log| log.waits_at(status)));
        if behind.is_empty() || began.elapsed() > PATIENCE {
            break behind;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    for Status { site, .. } in behind {
        eprintln!("plait: {site} does not show all of it yet; `plait status` there says what it waits for");
    }
    show::line(format_args!(
        "admitted the writes of {}, who stays revoked",
        Vec::from_iter(users).join(" and of ")
    ))
}
