//! Creating, starting, harming and stopping a dev cluster.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use plait_model::{NodeId, Topology};
use plait_net::config::{ClientConfig, NodeFile};
use plait_net::deploy::{self, Deployment, Host, Settings};
use rustix::process::Signal;

use crate::daemon::Daemon;
use crate::ready::{self, retry, supervise};
use crate::wan::{self, Partition, Plan, Traffic};
use crate::{Options, Program, ports, s3};

/// A dev cluster's directory. All state is in there, so any number of processes may have it open.
///
/// Nodes are named like `arden-0`. Calls block, and work inside an async runtime too.
#[derive(Debug)]
pub struct Cluster {
    dir: PathBuf,
    program: Program,
    down_on_drop: bool,
}

impl Cluster {
    pub fn exists(dir: &Path) -> bool {
        Plan::file(dir).exists()
    }

    /// Writes a new cluster's files, and starts nothing.
    pub fn create(dir: &Path, options: &Options, program: Program) -> Result<Self> {
        let mut plan = Plan::new(options)?;
        let fresh = !dir.exists();
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let cluster = Self { dir: dir.canonicalize()?, program, down_on_drop: false };
        plan.control = ports::claim(&cluster.dir, 1)?[0];
        let sites = options.sites.iter().flat_map(|site| vec![site.as_str(); options.nodes.into()]);
        let deployment =
            Deployment::create(&cluster.dir, &cluster.hosts(sites.collect())?, &completed(&options.settings));
        if deployment.is_err() && fresh {
            // This fails, as it should, if anything was written there meanwhile.
            let _ = fs::remove_dir(dir);
        }
        let deployment = deployment?;
        cluster.equip(&deployment, &plan, &deployment.topology().member_ids().collect::<Vec<_>>())?;
        fs::create_dir_all(Plan::folder(&cluster.dir))?;
        plan.save(&cluster.dir)?;
        Ok(cluster)
    }

    pub fn open(dir: &Path, program: Program) -> Result<Self> {
        ensure!(Self::exists(dir), "{} holds no dev cluster; `plait dev up` makes one", dir.display());
        Ok(Self { dir: dir.canonicalize()?, program, down_on_drop: false })
    }

    /// Makes dropping this value kill the cluster's processes, which otherwise outlive the caller.
    pub fn down_on_drop(mut self) -> Self {
        self.down_on_drop = true;
        self
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn topology(&self) -> Result<Topology> {
        Ok(deploy::topology(&self.dir)?)
    }

    pub fn plan(&self) -> Result<Plan> {
        Plan::load(&self.dir)
    }

    /// The sites that take part.
    pub fn sites(&self) -> Result<Vec<String>> {
        Ok(self.topology()?.sites.into_iter().filter(|site| !site.retired).map(|site| site.name).collect())
    }

    /// The nodes that take part.
    pub fn nodes(&self) -> Result<Vec<String>> {
        let topology = self.topology()?;
        Ok(topology.member_ids().map(|node| topology.node_name(node)).collect())
    }

    /// The site's client file, which may administer.
    pub fn client_file(&self, site: &str) -> PathBuf {
        deploy::client_file(&self.dir, site)
    }

    pub fn client_config(&self, site: &str) -> Result<ClientConfig> {
        Ok(ClientConfig::load(&self.client_file(site))?)
    }

    /// The same, as the directory's commands use it.
    pub fn operator_config(&self, site: &str) -> Result<ClientConfig> {
        Ok(deploy::load_as_operator(&self.dir, &self.client_file(site))?)
    }

    pub fn data_dir(&self, node: &str) -> PathBuf {
        self.dir.join(node).join("data")
    }

    pub fn log_file(&self, node: &str) -> PathBuf {
        self.daemon(node).log()
    }

    /// The node's process, if it is running or paused.
    pub fn pid(&self, node: &str) -> Result<Option<u32>> {
        self.known(node)?.pid()
    }

    /// The nodes that are running or paused, with their processes.
    pub fn pids(&self) -> Result<Vec<(String, u32)>> {
        let running = |node: String| self.daemon(&node).pid().map(|pid| Some((node, pid?))).transpose();
        self.nodes()?.into_iter().filter_map(running).collect()
    }

    pub fn wan_pid(&self) -> Result<Option<u32>> {
        self.wan().pid()
    }

    /// Starts or resumes whatever is down, and returns when the cluster serves. Partitions stay.
    pub fn up(&self) -> Result<()> {
        let nodes = self.nodes()?;
        self.start_all(&nodes)?;
        self.start_s3()?;
        let (sites, partitions) = (self.sites()?, self.plan()?.partitions);
        // A site that is split inside may never serve.
        if partitions.iter().any(|cut| cut.sides().any(|name| !sites.contains(name))) {
            return Ok(());
        }
        for site in sites {
            let client = self.client_config(&site)?;
            let attempt = || {
                for (name, daemon) in nodes.iter().map(|name| (name, self.daemon(name))) {
                    ensure!(daemon.pid()?.is_some(), "{name} exited; {}", daemon.last_words());
                }
                Ok(ready::serves(&client, partitions.is_empty()))
            };
            retry(attempt).with_context(|| format!("{site} does not serve"))?;
        }
        Ok(())
    }

    /// Starts or resumes one node, and returns when it accepts connections.
    pub fn start(&self, node: &str) -> Result<()> {
        self.start_all(&[node])
    }

    /// Like [`Self::start`], for several nodes at once.
    pub fn start_all(&self, nodes: &[impl AsRef<str>]) -> Result<()> {
        let topology = self.topology()?;
        let mut launches = Vec::new();
        for name in nodes.iter().map(AsRef::as_ref) {
            let id = find(&topology, name)?;
            let member = topology.member(id).with_context(|| format!("{name} has left the cluster"))?;
            let client = self.client_config(site_of(name))?;
            let command = move || self.command(&["node", "--config"], &deploy::node_file(&self.dir, name));
            launches.push((name, command, move || ready::greet(&client, id, &member.address)));
        }
        let wan = || self.command(&["dev", "wan"], &self.dir);
        supervise("the WAN", &self.wan(), false, wan, || wan::refresh(&self.dir).map(drop))?;
        let started = launches.iter().map(|(name, command, _)| self.daemon(name).start(command()));
        let started = started.collect::<Result<Vec<_>>>()?;
        for ((name, command, greet), started) in launches.into_iter().zip(started) {
            supervise(name, &self.daemon(name), started, command, greet)?;
        }
        Ok(())
    }

    /// Asks a node to exit, and waits until it has.
    pub fn stop(&self, node: &str) -> Result<()> {
        Daemon::stop(&[self.known(node)?])
    }

    /// Ends a node as a crash would, and waits until it is gone.
    pub fn kill(&self, node: &str) -> Result<()> {
        self.kill_all(&[node])
    }

    /// Like [`Self::kill`], for several nodes at once.
    pub fn kill_all(&self, nodes: &[impl AsRef<str>]) -> Result<()> {
        Daemon::kill(&nodes.iter().map(|node| self.known(node.as_ref())).collect::<Result<Vec<_>>>()?)
    }

    /// Freezes a node. Its connections stay open.
    pub fn pause(&self, node: &str) -> Result<()> {
        self.known(node)?.signal(Signal::STOP)
    }

    pub fn resume(&self, node: &str) -> Result<()> {
        self.known(node)?.signal(Signal::CONT)
    }

    /// Kills a node and deletes its data, as if its disk were lost.
    pub fn wipe(&self, node: &str) -> Result<()> {
        self.kill(node)?;
        let data = self.data_dir(node);
        if data.exists() {
            fs::remove_dir_all(&data).with_context(|| format!("cannot delete {}", data.display()))?;
        }
        Ok(())
    }

    /// Stops every process. The data stays.
    pub fn down(&self) -> Result<()> {
        Daemon::stop(&self.daemons()?)
    }

    /// Cuts `side` off from `other`, or from everyone. Each is a site or, with
    /// [`Options::node_links`], a node. Partitions add up.
    pub fn partition(&self, side: &str, other: Option<&str>) -> Result<()> {
        self.add_partition(side, other, false)
    }

    /// Like [`Self::partition`], but `side` still hears the others.
    pub fn partition_one_way(&self, side: &str, other: Option<&str>) -> Result<()> {
        self.add_partition(side, other, true)
    }

    /// Ends all partitions.
    pub fn heal(&self) -> Result<()> {
        self.change_plan(|plan| {
            plan.partitions.clear();
            Ok(())
        })
    }

    /// See [`Options::rtt_ms`].
    pub fn set_round_trips(&self, rtt_ms: &[f64]) -> Result<()> {
        self.change_plan(|plan| plan.set_round_trips(self.topology()?.sites.len(), rtt_ms))
    }

    /// See [`Options::mbit`].
    pub fn set_cap(&self, mbit: Option<f64>) -> Result<()> {
        self.change_plan(|plan| {
            plan.mbit = mbit;
            Ok(())
        })
    }

    /// Needs [`Options::node_links`].
    pub fn set_throttle(&self, throttle: Option<wan::Throttle>) -> Result<()> {
        self.change_plan(|plan| {
            plan.throttle = throttle;
            Ok(())
        })
    }

    /// The bytes that have crossed the WAN, for each pair of sites and each way.
    pub fn traffic(&self) -> Result<Vec<Traffic>> {
        wan::refresh(&self.dir).context("cannot ask the WAN process")
    }

    /// Whether a node can be added to the site. The WAN has routes for a few, and numbers are never reused.
    pub fn has_room(&self, site: &str) -> Result<bool> {
        let topology = self.topology()?;
        let site = topology.site_named(site).context("no such site")?;
        Ok(self.plan()?.check_room(site.id.0.into(), site.nodes.len() + 1).is_ok())
    }

    /// Writes the files of `count` more nodes at `site`, which may be new, and returns their names.
    /// Starting one of them tells the cluster.
    pub fn add_nodes(&self, site: &str, count: u16, settings: &Settings) -> Result<Vec<String>> {
        let (mut deployment, plan) = (Deployment::open(&self.dir)?, self.plan()?);
        // Operators may have changed the running cluster since its files were written.
        let running = self.pids()?;
        let is_running = |site: &&String| running.iter().any(|(node, _)| site_of(node) == *site);
        for site in self.sites()?.iter().filter(is_running) {
            if let Ok(topology) = ready::topology(&self.client_config(site)?) {
                deployment.adopt(topology)?;
            }
        }
        let (place, present) = match deployment.topology().site_named(site) {
            Some(site) => (site.id.0.into(), site.nodes.len()),
            None => (deployment.topology().sites.len(), 0),
        };
        plan.check_room(place, present + usize::from(count))?;
        let added = deployment.add(&self.hosts(vec![site; count.into()])?, &completed(settings))?;
        // No `apply` follows here, since the new nodes start with the others.
        deployment.set_topology(deployment.topology().clone())?;
        self.equip(&deployment, &plan, &added)?;
        Ok(added.into_iter().map(|node| deployment.topology().node_name(node)).collect())
    }

    /// Writes the given settings into every node's file. Each node reads them when it next starts.
    pub fn tune_nodes(&self, settings: &Settings) -> Result<()> {
        Ok(Deployment::open(&self.dir)?.tune_nodes(&completed(settings))?)
    }

    /// A node for each item of `sites`, each with a port and a machine label of its own.
    fn hosts(&self, sites: Vec<&str>) -> Result<Vec<Host>> {
        let host = |(address, site): (SocketAddr, &str)| Host {
            site: site.into(),
            address: address.into(),
            machine: Some(format!("dev-{}", address.port())),
        };
        Ok(ports::claim(&self.dir, sites.len())?.into_iter().zip(sites).map(host).collect())
    }

    /// Routes new nodes through the WAN, and gives their sites client files that may administer.
    fn equip(&self, deployment: &Deployment, plan: &Plan, nodes: &[NodeId]) -> Result<()> {
        let topology = deployment.topology();
        for &node in nodes {
            let path = deploy::node_file(&self.dir, &topology.node_name(node));
            let mut file = NodeFile::load(&path)?;
            file.set_routes(plan.routes(node).map(|(to, address)| (to.to_string(), address.into())));
            file.save(&path)?;
        }
        for site in topology.sites.iter().filter(|site| nodes.iter().any(|node| node.site == site.id)) {
            deployment.issue(&site.name, "dev", true, Default::default(), &self.client_file(&site.name))?;
        }
        Ok(())
    }

    fn add_partition(&self, side: &str, other: Option<&str>, one_way: bool) -> Result<()> {
        let partition = Partition { side: side.into(), other: other.map(Into::into), one_way };
        self.change_plan(|plan| plan.add_partition(&self.topology()?, partition))
    }

    /// Stores a change, and returns once it is in force.
    fn change_plan(&self, change: impl FnOnce(&mut Plan) -> Result<()>) -> Result<()> {
        let _alone = deploy::lock(&self.dir)?;
        let mut plan = self.plan()?;
        change(&mut plan)?;
        plan.save(&self.dir)?;
        // A WAN process that is down reads the plan when it starts.
        retry(|| Ok(self.wan_pid()?.map_or(Ok(()), |_| self.traffic().map(drop))))
    }

    pub(crate) fn command(&self, words: &[&str], path: &Path) -> Command {
        let mut command = self.program.command();
        command.args(words).arg(path);
        command
    }

    fn wan(&self) -> Daemon {
        Daemon { folder: Plan::folder(&self.dir) }
    }

    fn daemon(&self, node: &str) -> Daemon {
        Daemon { folder: self.dir.join(node) }
    }

    fn known(&self, node: &str) -> Result<Daemon> {
        find(&self.topology()?, node).map(|_| self.daemon(node))
    }

    /// Found by their folders, so that a damaged topology cannot keep a cluster from stopping.
    fn daemons(&self) -> Result<Vec<Daemon>> {
        let folders: Vec<_> = fs::read_dir(&self.dir)?.flatten().map(|entry| entry.path()).collect();
        let endpoints = folders.iter().flat_map(|folder| s3::daemons_in(folder));
        let ours = |folder: &PathBuf| *folder == Plan::folder(&self.dir) || folder.join("node.pem").exists();
        Ok(folders
            .iter()
            .filter(|it| ours(it))
            .cloned()
            .map(|folder| Daemon { folder })
            .chain(endpoints)
            .collect())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.down_on_drop
            && let Err(error) = self.daemons().and_then(|daemons| Daemon::kill(&daemons))
        {
            eprintln!("cannot stop the cluster in {}: {error:#}", self.dir.display());
        }
    }
}

fn site_of(node: &str) -> &str {
    node.rsplit_once('-').map_or(node, |(site, _)| site)
}

fn find(topology: &Topology, name: &str) -> Result<NodeId> {
    let node = topology.node_named(name).filter(|&node| topology.node_name(node) == name);
    node.with_context(|| format!("there is no node {name:?}; nodes are named SITE-K"))
}

/// A retention window alone is the length of history too, since whoever shortens it wants to see space come back.
fn completed(settings: &Settings) -> Settings {
    Settings { history: settings.history.or(settings.retention), ..settings.clone() }
}
