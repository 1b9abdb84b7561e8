//! `plait admin history` and `clear-history`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use plait_model::access::Policy;
use plait_model::history::{LengthSetting, Settings, times};
use plait_model::{Container, Time};
use plait_net::config::parse_history;
use plait_net::deploy::next_time;

use super::cluster::Cluster;
use super::everyone::Everyone;
use super::zone::Zone;
use super::{Confirm, Place};
use crate::remote::{Remote, parse_container};
use crate::show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set how long a container's history is, or without a container, list such settings
    History {
        #[command(flatten)]
        place: Place,
        #[arg(value_parser = parse_container, requires = "length")]
        container: Option<Container>,
        /// A time such as 7days, 0 for none, or default for what the nodes are configured with
        #[arg(value_parser = length)]
        length: Option<Length>,
    },
    /// Give up the earlier versions of a file, or of all in a directory or a container, at every site
    ClearHistory {
        #[command(flatten)]
        place: Place,
        /// CONTAINER or CONTAINER/PATH
        remote: Remote,
        /// Only those that had been replaced or deleted by this time: RFC 3339, or such as "2h ago"
        #[arg(long, value_name = "TIME", default_value = "now", value_parser = time)]
        until: String,
        #[command(flatten)]
        confirm: Confirm,
    },
}

#[derive(Clone, Copy)]
pub struct Length(Option<Duration>);

fn length(text: &str) -> Result<Length, String> {
    (text != "default").then(|| parse_history(text)).transpose().map(Length)
}

fn time(text: &str) -> Result<String, String> {
    times::parse(text, 0).map(|_| text.into())
}

/// What `until` means by the times of the sites' writes. This machine's clock has no part in it, and nothing that is still
/// to be written lies before it.
async fn resolve(zone: &Zone, container: &str, until: &str) -> Result<Time> {
    let sites = zone.topology.live_sites().filter(|site| zone.sessions.contains_key(&site.id));
    let times = join_all(sites.map(async |site| {
        let session = zone.session_in(site, container).await?;
        session.refresh().await?;
        anyhow::Ok((session.site_time().await?, session.highest_key().time))
    }));
    // A site that cannot tell learns of the clearing later, as one that is down does.
    let times = Vec::from_iter(times.await.into_iter().flatten());
    let slowest =
        times.iter().map(|&(now, _)| now).min().context("none of the container's sites answered")?;
    let now = times.iter().map(|&(_, written)| written).fold(slowest, Time::max);
    let time = times::parse(until, now).map_err(anyhow::Error::msg)?;
    ensure!(time <= now, "that time is in the future: at the sites it is {}", times::format(now));
    Ok(time)
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (Self::History { place, .. } | Self::ClearHistory { place, .. }) = &self;
        let (dir, mut history) = (place.dir.clone(), Box::<Settings>::default());
        let everyone = match self {
            Self::History { container, length, .. } => {
                let everyone = Everyone::open(&dir)?;
                let known = everyone.policy().await?.0.in_force().history;
                let Some((container, Length(length))) = container.zip(length) else { return list(&known) };
                let set = next_time(known.lengths.get(&container).map_or(0, |last| last.set));
                history.lengths.insert(container, LengthSetting { set, length });
                everyone
            }
            Self::ClearHistory { remote: Remote { container, path, .. }, until, confirm, .. } => {
                ensure!(container.snapshot.is_none(), "a snapshot has no history; name its container");
                let (cluster, name) = (Cluster::open(&dir).await?, container.container.as_str());
                let zone = cluster.zone(cluster.written().zone_of(name)).await;
                let until = resolve(&zone, name, &until).await?;
                confirm.ask(&format!("The earlier versions at {path:?} in {container} will be freed."))?;
                history.cleared.insert(container.container.clone(), [(path.clone(), until)].into());
                if !path.is_root() {
                    if zone.id.is_placed() {
                        return amend_zone(zone, Policy { history, ..Policy::default() }).await;
                    }
                    ensure!(
                        cluster.topologies().all(|it| !it.zone_of(name).is_placed()),
                        "{name} is placed, and the directory does not know that: run `plait admin pull` first"
                    );
                }
                // Each locks the directory.
                drop(cluster);
                Everyone::open(&dir)?
            }
        };
        everyone.amend(Policy { history, ..Policy::default() }).await.map(drop)
    }
}

/// The cluster's policy goes to every site, and the paths of a placed container must not.
async fn amend_zone(zone: Zone, amendment: Policy) -> Result<()> {
    let outcomes = join_all(zone.sessions.values().map(|session| session.amend(amendment.clone()))).await;
    let (confirmed, all) = (outcomes.iter().flatten().count(), zone.topology.live_sites().count());
    ensure!(confirmed > 0, "none of the container's sites has confirmed the change: run the command again");
    show::line(format_args!("in force at {confirmed} of its {all} sites, whose nodes pass it on"))
}

fn list(settings: &Settings) -> Result<()> {
    let mut own = settings.lengths.iter().filter_map(|(container, it)| Some((container, it.length?)));
    own.try_for_each(|(container, length)| {
        show::line(format_args!("{container}\t{}", humantime::format_duration(length)))
    })
}
