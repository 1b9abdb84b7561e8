//! The commands that look at a site: `plait status`, `health`, `metrics` and `cut`.

mod console;
mod floor;
mod health;
mod live;
mod metrics;
mod placed;
mod view;

use anyhow::{Context as _, Result};
use plait_model::status::Status;
use plait_model::{Cut, Topology};
use plait_net::config::ClientConfig;

pub use self::view::held_back;
use crate::remote::{ANY_CONTAINER, Opening};
use crate::show::{self, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the site's present cut, for --cut at any site
    Cut {
        /// Show it as the position of every writer's log
        #[arg(long)]
        writers: bool,
        #[command(flatten)]
        opening: Opening,
    },
    /// Show the site's nodes, its lag behind the others, and what is held back or at risk
    Status {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        /// Show it again every second
        #[arg(long)]
        watch: bool,
        /// List every node and held-back log, however many there are
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        opening: Opening,
    },
    /// Exit with 0 only if the site takes writes and serves reads
    Health(health::Health),
    /// Print a node's Prometheus metrics
    Metrics(metrics::Metrics),
    /// Serve a read-only page with the site's state and its files, for a browser on this machine
    Console(console::Console),
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::Cut { writers, opening } => {
                let session = opening.open(config, ANY_CONTAINER).await?;
                let reader = session.view().await?;
                let view = reader.view().context("an early view has no cut to print; leave out --early")?;
                if writers {
                    show::line(positions(&view.cut, &session.topology().await?))
                } else {
                    let mut cut = session.cut_of(view);
                    for zone in session.placed_zones().await? {
                        cut.0.extend(zone.view().await?.cut().unwrap_or_default().0);
                    }
                    show::line(cut)
                }
            }
            Self::Status { json, watch, all, opening } => {
                let describe = (!json).then_some(|status: &Status| view::describe(status, all));
                if watch {
                    return live::watch(config, describe).await;
                }
                let status = opening.open(config, ANY_CONTAINER).await?.full_status().await?;
                show::line(describe.map_or_else(|| serde_json::to_string(&status), |it| Ok(it(&status)))?)
            }
            Self::Console(console) => console.run(config).await,
            Self::Health(health) => health.run(config).await,
            Self::Metrics(metrics) => metrics.run(config).await,
        }
    }
}

/// One row for all the writers of a lane that are at its end, and one for each that is held back.
fn positions(cut: &Cut, topology: &Topology) -> String {
    let rows = cut.lanes.iter().flat_map(|(lane, reach)| {
        let rest = if reach.held.is_empty() { "all" } else { "others" };
        let held = reach.held.iter().map(|(log, &position)| (log.to_string(), position));
        held.chain([(rest.into(), reach.upto)]).map(|(writers, position)| {
            [topology.node_name(lane.author()), lane.to_string(), writers, position.to_string()]
        })
    });
    table(["HOME", "LANE", "WRITERS", "POSITION"], rows)
}

#[cfg(test)]
mod tests {
    use plait_model::status::{LinkStatus, NodeStatus};
    use plait_model::{LaneCut, LaneId};

    use super::*;

    pub fn words(table: &str) -> Vec<String> {
        table.lines().skip(1).map(|row| row.split_whitespace().collect::<Vec<_>>().join(" ")).collect()
    }

    pub fn healthy(nodes: u16) -> Status {
        let node = |number| NodeStatus {
            name: format!("arden-{number}"),
            up: true,
            has_room: true,
            ready_shards: vec!["0-of-1".into()],
            ..NodeStatus::default()
        };
        let link = LinkStatus { site: "brisk".into(), reachable: true, ..LinkStatus::default() };
        Status {
            publishing: true,
            nodes: (0..nodes).map(node).collect(),
            links: vec![link],
            ..Status::default()
        }
    }

    #[test]
    fn a_log_that_is_held_back_has_a_position_of_its_own() {
        let lanes = [(LaneId(1), LaneCut { upto: 900, held: [(7, 300)].into() })].into();
        let topology = Topology { version: 1, ..Topology::default() };
        assert_eq!(
            words(&positions(&Cut { lanes, ..Cut::default() }, &topology)),
            ["0.0 0000000000000001 7 300", "0.0 0000000000000001 others 900"]
        );
    }
}
