//! `plait init`, `grow`, `credential` and `prometheus`: the deployment directory.

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::{Args, value_parser};
use plait_client::Session;
use plait_model::NodeId;
use plait_net::config::{ClientConfig, NodeFile, check_folder, parse_retention, parse_size, parse_wait};
use plait_net::deploy::{self, Deployment, Host, Settings};

use super::admin::room;
use super::credential::Credential;
use crate::remote::{ANY_CONTAINER, block_on};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the topology, keys and files of a new cluster
    Init(Growth),
    /// Add nodes or sites to a deployment directory
    Grow {
        #[command(flatten)]
        growth: Growth,
        /// First fetch the running cluster's topology from this site
        #[arg(long, value_name = "SITE")]
        from: Option<String>,
    },
    /// Write a client file with credentials of its own
    Credential(Credential),
    /// Write a Prometheus configuration for a deployment, with credentials that allow no container
    Prometheus {
        /// The deployment directory
        dir: PathBuf,
        /// Scrape only these sites
        #[arg(long, value_name = "SITE,...", value_delimiter = ',')]
        site: Vec<String>,
        /// Where to write the files [default: DIR/prometheus]
        #[arg(long, short, value_name = "FOLDER")]
        output: Option<PathBuf>,
    },
}

#[derive(Args)]
pub struct Growth {
    /// The deployment directory
    dir: PathBuf,
    /// A site's nodes, such as arden=10.0.0.1,10.0.0.2:7401; repeat for each site
    #[arg(long, value_name = "SITE=HOST,...", required_unless_present = "hosts")]
    site: Vec<String>,
    /// A file with a line of SITE HOST[:PORT] [MACHINE] for each node
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// The port for hosts that name none
    #[arg(long, default_value_t = deploy::DEFAULT_PORT)]
    port: u16,
    /// Keep each node's data under this folder of its machine [default: in the node's folder]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    #[command(flatten)]
    tuning: Tuning,
}

/// Options for new sites and nodes.
#[derive(Args)]
pub struct Tuning {
    /// Index shards at each new site [default: a power of two near one for every six nodes, at least 2, and 3 for three nodes]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1024))]
    shards: Option<u16>,
    /// Copies that each new site keeps of other sites' data [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=2))]
    remote_copies: Option<u8>,
    /// Make the first N nodes of each new site its gateways, which carry all its traffic with other sites
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    gateways: u16,
    /// Let each new site keep only the containers that `plait admin place` gives it
    #[arg(long)]
    placed_only: bool,
    /// The most that each node stores, such as 2GiB
    #[arg(long, value_name = "SIZE", value_parser = parse_space_limit)]
    space_limit: Option<u64>,
    /// How long a node may be silent before its data is copied again, such as 10m
    #[arg(long, value_name = "TIME", value_parser = parse_wait)]
    repair_after: Option<Duration>,
    /// How long old views stay readable and deleted data stays stored [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = parse_retention)]
    retention: Option<Duration>,
    /// Worker threads in each node
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroU16>,
}

/// A limit that leaves no room is nearly always a forgotten unit.
fn parse_space_limit(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        bytes if bytes < 1 << 20 => Err(format!("that is only {bytes} bytes; give a size such as 2GiB")),
        bytes => Ok(bytes),
    }
}

impl From<Tuning> for Settings {
    fn from(tuning: Tuning) -> Self {
        let Tuning {
            shards,
            remote_copies,
            gateways,
            placed_only,
            space_limit,
            repair_after,
            retention,
            threads,
        } = tuning;
        Self {
            shards,
            remote_copies,
            gateways,
            placed_only,
            space_limit,
            repair_after,
            retention,
            history: None,
            threads,
            data: None,
        }
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init(growth) => {
                let (dir, hosts, settings) = growth.resolve()?;
                let deployment = Deployment::create(&dir, &hosts, &settings)?;
                describe(&dir, &deployment, &deployment.topology().member_ids().collect::<Vec<_>>())
            }
            Self::Grow { growth, from } => {
                let (dir, hosts, settings) = growth.resolve()?;
                let mut deployment = Deployment::open(&dir)?;
                if let Some(site) = from {
                    let client = ClientConfig::load(&deploy::client_file(&dir, &site))?;
                    let fetch =
                        async { Ok(Session::connect(&client, ANY_CONTAINER).await?.topology().await?) };
                    deployment.adopt(block_on(fetch)?)?;
                }
                for site in BTreeSet::from_iter(hosts.iter().map(|host| &host.site)) {
                    room::check_planned(
                        &dir,
                        site,
                        hosts.iter().filter(|it| it.site == *site).count(),
                        &settings,
                    )?;
                }
                let added = deployment.add(&hosts, &settings)?;
                if settings.data.is_none()
                    && let Some(usual) = data_elsewhere(&dir, &deployment)
                {
                    eprintln!(
                        "plait: without --data the new nodes keep their data in their own folders, unlike those with \
                         {usual:?}; to change that, edit `data` in their node.toml"
                    );
                }
                describe(&dir, &deployment, &added)?;
                eprintln!("Then tell the running cluster: plait admin apply {}", dir.display());
                Ok(())
            }
            Self::Credential(credential) => credential.issue(),
            Self::Prometheus { dir, site, output } => {
                let folder = output.unwrap_or_else(|| dir.join("prometheus"));
                crate::show::line(Deployment::open(&dir)?.write_prometheus(&site, &folder)?.display())
            }
        }
    }
}

impl Growth {
    fn resolve(self) -> Result<(PathBuf, Vec<Host>, Settings)> {
        let mut hosts = self.hosts.map_or(Ok(Vec::new()), |file| Host::load_list(&file, self.port))?;
        for site in &self.site {
            hosts.extend(Host::parse_site(site, self.port).map_err(anyhow::Error::msg)?);
        }
        if let Some(Err(cause)) = self.data.as_deref().map(check_folder) {
            anyhow::bail!("--data {cause}");
        }
        let data = self.data.map(std::path::absolute).transpose()?;
        Ok((self.dir, hosts, Settings { data, ..self.tuning.into() }))
    }
}

/// The data directory of some node that was given `--data`.
fn data_elsewhere(dir: &Path, deployment: &Deployment) -> Option<PathBuf> {
    let topology = deployment.topology();
    let nodes = topology.sites.iter().flat_map(|site| site.members());
    let files = nodes.map(|(node, _)| deploy::node_file(dir, &topology.node_name(node)));
    files.filter_map(|file| NodeFile::load(&file).ok()).map(|file| file.data).find(|data| data.is_absolute())
}

/// Lists the new nodes on standard output, for scripts, and says what to do next on standard error.
fn describe(dir: &Path, deployment: &Deployment, added: &[NodeId]) -> Result<()> {
    let topology = deployment.topology();
    for (node, member) in added.iter().filter_map(|&node| Some((node, topology.member(node)?))) {
        writeln!(stdout(), "{}\t{}", topology.node_name(node), member.address)?;
    }
    eprintln!(
        "Wrote version {} of the topology. Copy each folder {} to its machine, and run there:\n  \
         plait node --config NAME/node.toml\nClients use {}.",
        topology.version,
        dir.join("NAME").display(),
        deploy::client_file(dir, "SITE").display(),
    );
    Ok(())
}
