//! The final reader: once the faults have ended, a site must write, flush, catch up and show everything.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use plait_client::Error;
use plait_model::status::Status;

use super::actor::{Actor, PATIENCE, connect};
use super::reads::{fetch, fetch_what_is_left};
use super::{Process, Target, side_container};
use crate::history::{Contest, Event, Round, Scope, SnapshotName, Via};
use crate::{Rule, layout};

const RETRY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Final {
    /// A site that is gone for good; repeat for more
    #[arg(long, value_name = "SITE")]
    pub destroyed: Vec<String>,
    /// Seconds that each site gets to recover, and again to be read
    #[arg(long, default_value_t = Self::PATIENCE)]
    pub patience: u32,
}

impl Final {
    pub const PATIENCE: u32 = 120;
    /// How long a site must say that it has caught up. It covers the age of what it last heard.
    pub const STEADY: Duration = Duration::from_secs(2);

    /// Whether a site has all that it can get without an operator. A paused node can store a rename that was never
    /// acknowledged after its bytes are freed, and that log then stays held back.
    pub fn is_settled(status: &Status, destroyed: &[String]) -> bool {
        let mut living = status.links.iter().filter(|link| !destroyed.contains(&link.site));
        let is_level = living.all(|link| link.reachable && link.lag_bytes == 0 && link.lead_bytes == 0);
        let only_lacks = !status.held_back.is_empty()
            && status.held_back.iter().all(|log| !log.lacks.is_empty())
            && status.missing.is_empty();
        status.caught_up || ((!destroyed.is_empty() || only_lacks) && status.publishing && is_level)
    }

    fn deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.patience.into())
    }
}

/// Records the final state at each of the target's sites. Start it once all workloads have ended.
pub async fn read_final(target: &Target, options: &Final) -> Result<()> {
    let process = Process::start(target)?;
    let sites = (0..process.clients.len()).map(|client| finish(&process, client, options));
    futures::future::try_join_all(sites).await?;
    process.log.finish()
}

async fn finish(process: &Arc<Process>, client: usize, options: &Final) -> Result<()> {
    let (site, deadline) = (&process.clients[client].site, options.deadline());
    let stuck = |what: String| {
        let text = format!("{site} did not {what} in {} s without faults", options.patience);
        process.log.add(0, [Event::Broke(Rule::Progress, text)])
    };
    let mut actor = loop {
        match Actor::open(process, client, false, rand::make_rng()).await? {
            Some(actor) => break actor,
            None if Instant::now() < deadline => tokio::time::sleep(RETRY).await,
            None => return stuck("open a session".into()),
        }
    };
    if !actor.probe(client, deadline).await? {
        stuck("acknowledge, flush and publish a write".into())?;
    }
    if let Err(status) = actor.settle(options, deadline).await? {
        stuck(format!("catch up (its last status: {status})"))?;
    }
    let (mut unread, deadline) = (None, options.deadline());
    while !actor.read_rounds(&mut unread).await? {
        if Instant::now() >= deadline {
            return stuck("give its final state".into());
        }
        tokio::time::sleep(RETRY).await;
    }
    if !actor.read_kept_snapshots(options.deadline()).await? {
        return stuck("give its snapshots".into());
    }
    let deadline = options.deadline();
    while !actor.read_contests().await? {
        if Instant::now() >= deadline {
            return stuck("give the files that mounts contended for".into());
        }
        tokio::time::sleep(RETRY).await;
    }
    actor.log(Event::Finished)
}

impl Actor {
    /// Writes outside the history, since another site may be reading its final state already.
    async fn probe(&mut self, client: usize, deadline: Instant) -> Result<bool> {
        let process = self.process.clone();
        while Instant::now() < deadline {
            let probe = async {
                let session = connect(&process, client, &side_container(&process.container), false).await?;
                session.put("probe", "probe").await?;
                session.flush(PATIENCE).await?;
                session.close().await
            };
            if self.call("probe", probe).await?.is_ok() {
                return Ok(true);
            }
            tokio::time::sleep(RETRY).await;
        }
        Ok(false)
    }

    /// Takes the site at its word, so a false "caught up" shows as missing data.
    async fn settle(&mut self, options: &Final, deadline: Instant) -> Result<Result<(), String>> {
        let (session, mut since) = (self.session.clone(), None);
        loop {
            let status = self.call("status", session.status()).await?;
            if !status.as_ref().is_ok_and(|status| Final::is_settled(status, &options.destroyed)) {
                since = None;
                if Instant::now() >= deadline {
                    return Ok(Err(serde_json::to_string(&status)?));
                }
            } else if since.get_or_insert_with(Instant::now).elapsed() >= Final::STEADY {
                return Ok(Ok(()));
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Returns whether it has read them all.
    async fn read_contests(&mut self) -> Result<bool> {
        let reader = self.session.latest();
        // The only files at the top are late ones.
        for dir in [layout::DUELS, layout::JOBS, layout::ROTATED, ""] {
            let Ok(stats) = self.call("read", reader.list(dir, !dir.is_empty())?.collect()).await? else {
                return Ok(false);
            };
            for stat in stats.iter().filter(|stat| !stat.is_dir()) {
                let path = String::from_utf8_lossy(stat.path.as_bytes()).into_owned();
                match self
                    .call("read", self.session.clone().get(&path))
                    .await?
                    .map(|data| layout::cells(&data))
                {
                    Ok(Ok(cells)) => {
                        self.log(Event::Contest(Contest::Saw { path, cells, is_final: true }))?
                    }
                    Ok(Err(reason)) => self.log(Event::Broke(Rule::Intact, format!("{path}: {reason}")))?,
                    Err(Error::Lost(_)) => {}
                    Err(_) => return Ok(false),
                }
            }
        }
        Ok(true)
    }

    async fn read_kept_snapshots(&mut self, deadline: Instant) -> Result<bool> {
        let mut unread = None::<Vec<SnapshotName>>;
        while Instant::now() < deadline {
            match unread.as_deref() {
                None => unread = self.snapshots().await?,
                Some([]) => return Ok(true),
                Some(&[.., name]) if !name.is_kept || self.read_snapshot(name, false).await? => {
                    unread.as_mut().and_then(Vec::pop);
                    continue;
                }
                Some(_) => {}
            }
            tokio::time::sleep(RETRY).await;
        }
        Ok(false)
    }

    /// Reads the `unread` rounds, at first all, and returns whether none is left.
    async fn read_rounds(&mut self, unread: &mut Option<Vec<Round>>) -> Result<bool> {
        let session = self.session.clone();
        if unread.is_none() {
            let Ok(dirs) = self.call("read", session.latest().list("", false)?.collect()).await? else {
                return Ok(false);
            };
            *unread = Some(dirs.iter().filter_map(|dir| layout::parse_round(dir.path.as_bytes())).collect());
        }
        let unread = unread.get_or_insert_default();
        while let Some(&round) = unread.last() {
            self.round = round;
            let Ok(reader) = self.call("view", session.view()).await? else { return Ok(false) };
            let answer = match self.call("read", fetch(&reader, round, &Scope::Round)).await? {
                Err(Error::Lost(_)) => self.call("read", fetch_what_is_left(&reader, round)).await?,
                answer => answer,
            };
            let Ok(answer) = answer else { return Ok(false) };
            self.log_answer(Via::Final, Scope::Round, answer)?;
            unread.pop();
        }
        Ok(true)
    }
}
