//! `plait admin history` and `clear-history`.

use std::time::Duration;

use anyhow::{Result, ensure};
use plait_client::Moment;
use plait_model::access::Policy;
use plait_model::history::{LengthSetting, Settings};
use plait_model::{Container, Time};
use plait_net::config::parse_history;
use plait_net::deploy::next_time;

use super::everyone::Everyone;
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
        #[arg(long, value_name = "TIME", default_value = "now")]
        until: Moment,
        #[command(flatten)]
        confirm: Confirm,
    },
}

#[derive(Clone, Copy)]
pub struct Length(Option<Duration>);

fn length(text: &str) -> Result<Length, String> {
    (text != "default").then(|| parse_history(text)).transpose().map(Length)
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (Self::History { place, .. } | Self::ClearHistory { place, .. }) = &self;
        let (everyone, mut history) = (Everyone::open(&place.dir)?, Box::<Settings>::default());
        match self {
            Self::History { container, length, .. } => {
                let known = everyone.policy().await?.0.in_force().history;
                let Some((container, Length(length))) = container.zip(length) else { return list(&known) };
                let set = next_time(known.lengths.get(&container).map_or(0, |last| last.set));
                history.lengths.insert(container, LengthSetting { set, length });
            }
            Self::ClearHistory { remote: Remote { container, path, .. }, until, confirm, .. } => {
                ensure!(container.snapshot.is_none(), "a snapshot has no history; name its container");
                ensure!(until.time <= next_time(Time::MIN), "that time is in the future");
                confirm.ask(&format!("The earlier versions at {path:?} in {container} will be freed."))?;
                history.cleared.insert(container.container, [(path, until.time)].into());
            }
        }
        everyone.amend(Policy { history, ..Policy::default() }).await.map(drop)
    }
}

fn list(settings: &Settings) -> Result<()> {
    let mut own = settings.lengths.iter().filter_map(|(container, it)| Some((container, it.length?)));
    own.try_for_each(|(container, length)| {
        show::line(format_args!("{container}\t{}", humantime::format_duration(length)))
    })
}
