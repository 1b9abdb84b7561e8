//! `plait admin`: changes to a running cluster, made from its deployment directory.

mod access;
mod admit;
mod changes;
mod cluster;
mod everyone;
mod history;
mod keys;
mod last_views;
mod leftovers;
mod losses;
mod moves;
mod nodes;
mod place;
mod proof;
pub mod room;
mod salvage;
mod sites;
mod wan;
mod zone;

use std::io::{Write, stderr, stdin};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use plait_model::topology::MemberState;

use self::cluster::Cluster;
use crate::remote::parse_time;
use crate::show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send the directory's topology.toml to the cluster, after `plait grow` or an edit
    Apply {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        moves: moves::Moves,
        #[command(flatten)]
        confirm: Confirm,
        #[command(flatten)]
        wait: Wait,
    },
    /// Replace the directory's topology.toml with the one that the cluster runs
    Pull {
        #[command(flatten)]
        place: Place,
    },
    /// Give a node no new work, and copy its data and shards to the others
    Drain {
        #[command(flatten)]
        node: Node,
        #[command(flatten)]
        wait: Wait,
    },
    /// Put a draining node back to work
    Undrain {
        #[command(flatten)]
        node: Node,
    },
    /// Remove a node that is drained or dead, for good
    Remove {
        #[command(flatten)]
        node: Node,
        /// Remove it even if it may hold the only copy of something
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Set how many ways a site's index is split
    Shards {
        #[command(flatten)]
        place: Place,
        /// The site's name
        site: String,
        /// From 1 to 1024
        count: u16,
        #[command(flatten)]
        wait: Wait,
    },
    /// Limit what two sites send to each other
    Cap {
        #[command(flatten)]
        place: Place,
        /// One site's name
        from: String,
        /// The other's
        to: String,
        /// Mbit/s each way; 0 lifts the cap
        mbit: u32,
        /// Only limit what FROM sends to TO
        #[arg(long)]
        one_way: bool,
    },
    /// Name the nodes that carry all of a site's traffic with other sites; none, to do without
    Gateways {
        #[command(flatten)]
        place: Place,
        /// The site's name
        site: String,
        /// A node, and where other sites reach it if that is not its usual address
        #[arg(value_name = "NODE[=HOST:PORT]")]
        gateways: Vec<String>,
    },
    /// Keep a container only at some sites
    Place(place::Command),
    /// Retire a site for good; it need not be running
    Retire {
        #[command(flatten)]
        place: Place,
        /// The site's name
        site: String,
        /// Retire it even if it runs and has data that too few other sites have
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Let a site that has restarted give views without hearing another, on your word that its disks are current
    Vouch {
        #[command(flatten)]
        place: Place,
        /// The site's name
        site: String,
    },
    /// Give up the ranges of a lane that `plait status` shows as missing
    DeclareLost(losses::DeclareLost),
    #[command(flatten)]
    Access(access::Command),
    #[command(flatten)]
    History(history::Command),
    #[command(flatten)]
    Keys(keys::Command),
}

#[derive(clap::Args)]
pub struct Place {
    /// The deployment directory, whose SITE.admin.toml files are the credentials
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Node {
    #[command(flatten)]
    place: Place,
    /// The node, such as arden-2
    #[arg(value_name = "NODE")]
    name: String,
}

#[derive(clap::Args)]
pub struct Wait {
    /// Return only when all data has its copies and every shard its replicas
    #[arg(long)]
    wait: bool,
    /// Fail if that takes longer: seconds, or a time such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "wait")]
    timeout: Option<Duration>,
}

#[derive(clap::Args)]
pub struct Confirm {
    /// Do not ask for confirmation
    #[arg(long, short)]
    yes: bool,
}

impl Confirm {
    fn ask(&self, question: &str) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        write!(stderr(), "{question} This cannot be undone. Type yes to go on: ")?;
        let mut answer = String::new();
        stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == "yes", "not confirmed, so nothing was changed; scripts can pass --yes");
        Ok(())
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Apply { place, moves, confirm, wait } => {
                let mut cluster = Cluster::open(&place.dir).await?;
                apply(&mut cluster, &moves, &confirm).await?;
                nodes::settle(cluster, None, &wait).await
            }
            Self::Access(command) => command.run().await,
            Self::History(command) => command.run().await,
            Self::Keys(command) => command.run().await,
            Self::Pull { place } => {
                let cluster = Cluster::open(&place.dir).await?;
                let has_heard_all =
                    cluster.running().live_sites().all(|it| cluster.session(&it.name).is_ok());
                pull(cluster)?;
                access::after_pull(&place.dir, has_heard_all).await
            }
            Self::Drain { node, wait } => {
                nodes::drain(Cluster::resume(&node.place.dir).await?, &node.name, &wait).await
            }
            Self::Undrain { node } => {
                let mut cluster = Cluster::resume(&node.place.dir).await?;
                nodes::set_state(&mut cluster, &node.name, MemberState::Active).await
            }
            Self::Remove { node, force, confirm } => {
                nodes::remove(Cluster::resume(&node.place.dir).await?, &node.name, force, &confirm).await
            }
            Self::Shards { place, site, count, wait } => {
                let mut cluster = Cluster::resume(&place.dir).await?;
                sites::set_shards(&mut cluster, &site, count).await?;
                nodes::settle(cluster, Some(&site), &wait).await
            }
            Self::Cap { place, from, to, mbit, one_way } => {
                wan::set_cap(Cluster::resume(&place.dir).await?, &from, &to, mbit, one_way).await
            }
            Self::Gateways { place, site, gateways } => {
                wan::set_gateways(Cluster::resume(&place.dir).await?, &site, &gateways).await
            }
            Self::Retire { place, site, force, confirm } => {
                sites::retire(Cluster::resume(&place.dir).await?, &site, force, &confirm).await
            }
            Self::Vouch { place, site } => sites::vouch(&place.dir, &site).await,
            Self::Place(command) => command.run().await,
            Self::DeclareLost(command) => command.run().await,
        }
    }
}

async fn apply(cluster: &mut Cluster, moves: &moves::Moves, confirm: &Confirm) -> Result<()> {
    cluster.check_not_behind()?;
    let mut topology = cluster.written().clone();
    // A `retire` or a `place` that was killed has left a site or a container closed.
    topology.closed.clear();
    topology.placement.pending.clear();
    topology.placement.zones.iter_mut().for_each(|zone| zone.reopen());
    if topology != *cluster.written() {
        topology.version += 1;
    }
    changes::check_placed_by_command(cluster.topologies(), &topology)?;
    plait_net::deploy::check_machines(cluster.running(), &topology).map_err(anyhow::Error::msg)?;
    let changes = changes::between(cluster.running(), &topology)
        .context("the directory undoes what the cluster has; if it is stale, run `plait admin pull` first")?;
    changes.iter().try_for_each(|change| show::line(&change.text))?;
    cluster.check_growth(&topology).await?;
    // A stale directory gives a new machine the number of an old one, which looks like a move.
    let moves_the_needed = cluster.running().moved_in(&topology).next().is_some()
        && cluster.statuses().await?.iter().any(|it| !it.missing.is_empty() || !it.hiding.is_empty());
    if moves_the_needed || changes.iter().any(|change| change.risky) {
        confirm.ask("Nothing has checked that these changes lose no data.")?;
    }
    moves.install(cluster, topology).await?;
    show::line(format_args!("the cluster runs version {}", cluster.written().version))
}

fn pull(mut cluster: Cluster) -> Result<()> {
    let (running, file) = (cluster.running().clone(), cluster.file());
    let placed = cluster.topologies().flat_map(|it| it.zones()).flat_map(|(_, zone)| &zone.containers);
    if let Some(container) = { placed }.find(|it| !running.zone_of(it.as_str()).is_placed()) {
        anyhow::bail!(
            "a site runs version {}, which lacks the placement of {container}: give a topology.toml that has it a higher \
             version, and run `plait admin apply`",
            running.version
        );
    }
    if running != *cluster.written() {
        // The next change spreads them to any site that has refused them.
        for change in changes::between(cluster.written(), &running).unwrap_or_default() {
            eprintln!("plait: taking over from the cluster: {}", change.text);
        }
        let kept = file.with_extension("toml.old");
        std::fs::copy(&file, &kept)?;
        show::line(format_args!("the earlier file is now {}", kept.display()))?;
    }
    cluster.save(running)?;
    show::line(format_args!("{} has version {}", file.display(), cluster.written().version))
}
