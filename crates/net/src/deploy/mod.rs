//! A deployment directory: a cluster's authority, its topology, and the files to hand out.
//!
//! ```text
//! authority.key      signs all credentials; no node needs it
//! authority.register the client credentials that have been issued and revoked, and nodes' former keys
//! topology.toml
//! SITE.toml          a client file
//! SITE.admin.toml    a client file that may also administer
//! SITE-K/            all that node K needs: node.toml, node.pem and a copy of the topology
//! ```

mod hosts;
mod keys;
mod machines;
mod prometheus;
mod register;

use std::collections::HashSet;
use std::fs::{DirBuilder, File};
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use plait_model::access::Terms;
use plait_model::topology::{Member, MemberState, Site};
use plait_model::{NodeId, SiteId, Topology};

use crate::config::{self, ConfigError, NodeFile, Source};
pub use hosts::{DEFAULT_PORT, Host};
use keys::Authorities;
pub use keys::{AuthorityStep, load_as_operator};
pub use machines::check_machines;
pub use register::{Issued, Register, new_revocation, next_time};

const AUTHORITY: &str = "authority.key";
const SAVERS: usize = 32;

/// Choices for the sites and nodes being added.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Index shards at each new site; [`default_shards`] if absent.
    pub shards: Option<u16>,
    /// Copies that each new site keeps of the other sites' lanes; two if absent.
    pub remote_copies: Option<u8>,
    /// How many of each new site's first nodes are its gateways.
    pub gateways: u16,
    /// Each new site keeps only the containers that are placed there.
    pub placed_only: bool,
    /// Each node keeps its data in a folder of its name in here, rather than beside its file.
    pub data: Option<PathBuf>,
    pub threads: Option<std::num::NonZeroU16>,
    pub space_limit: Option<u64>,
    pub repair_after: Option<Duration>,
    pub retention: Option<Duration>,
    pub history: Option<Duration>,
}

impl Settings {
    /// Applies the choices that a node may change between runs.
    fn tune(&self, file: &mut NodeFile) {
        file.threads = self.threads.or(file.threads);
        if let Some(bytes) = self.space_limit {
            file.set_space_limit(bytes);
        }
        if let Some(wait) = self.repair_after {
            file.set_repair_after(wait);
        }
        if let Some(window) = self.retention {
            file.set_retention(window);
        }
        if let Some(length) = self.history {
            file.set_history(length);
        }
    }
}

/// About one shard to six nodes, and at least two. It is a power of two, so that a watch of a share asks
/// few of them. Three nodes get three, so that they share the work evenly.
pub fn default_shards(nodes: usize) -> u16 {
    if nodes == 3 { 3 } else { 1 << (nodes / 4).clamp(2, 1024).ilog2() }
}

/// The file of the node called `name` in the deployment directory `dir`.
pub fn node_file(dir: &Path, name: &str) -> PathBuf {
    dir.join(name).join("node.toml")
}

/// The client file of `site` in the deployment directory `dir`.
pub fn client_file(dir: &Path, site: &str) -> PathBuf {
    dir.join(format!("{site}.toml"))
}

/// Like [`client_file`], with credentials that may also administer.
pub fn admin_file(dir: &Path, site: &str) -> PathBuf {
    dir.join(format!("{site}.admin.toml"))
}

/// The topology of the deployment directory `dir`.
pub fn topology(dir: &Path) -> Result<Topology, ConfigError> {
    let file = dir.join(NodeFile::TOPOLOGY);
    if file.metadata().is_err_and(|error| matches!(error.kind(), NotFound | NotADirectory)) {
        let cause = "this is not a deployment directory, which has topology.toml and is made by `plait init`";
        return Err(ConfigError::new(dir, cause));
    }
    config::load_topology(&file)
}

/// A deployment directory, locked against other changes until this is dropped.
pub struct Deployment {
    dir: PathBuf,
    authorities: Authorities,
    topology: Topology,
    _lock: File,
}

impl Deployment {
    /// Makes a new cluster in `dir`, which must not hold one.
    pub fn create(dir: &Path, hosts: &[Host], settings: &Settings) -> Result<Self, ConfigError> {
        let empty = Topology::default();
        grown(&empty, None, hosts, settings).map_err(|cause| ConfigError::new(dir, cause))?;
        private_folder(dir)?;
        let lock = lock(dir)?;
        if dir.join(NodeFile::TOPOLOGY).exists() {
            return Err(ConfigError::new(dir, "there is a deployment here already"));
        }
        let key = dir.join(AUTHORITY);
        if !key.exists() {
            Authorities::generate(&key)?;
        }
        let mut deployment =
            Self { dir: dir.into(), authorities: Authorities::load(dir)?, topology: empty, _lock: lock };
        deployment.add(hosts, settings)?;
        Ok(deployment)
    }

    pub fn open(dir: &Path) -> Result<Self, ConfigError> {
        let lock = lock(dir)?;
        let topology = topology(dir)?;
        Ok(Self { dir: dir.into(), authorities: Authorities::load(dir)?, topology, _lock: lock })
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Adds nodes, and any sites that are new, as the next version of the topology.
    ///
    /// A node's folder gets that version only if no site which the folder lists has grown. Nodes count the members in
    /// their file at once, so a restart would set machines that are not installed yet against a site's majority.
    pub fn add(&mut self, hosts: &[Host], settings: &Settings) -> Result<Vec<NodeId>, ConfigError> {
        let dropped = self.register()?.last_dropped_site;
        let (topology, added) =
            grown(&self.topology, dropped, hosts, settings).map_err(|cause| self.error(cause))?;
        let new_sites = &topology.sites[self.topology.sites.len()..];
        if let Some(path) =
            new_sites.iter().map(|site| client_file(&self.dir, &site.name)).find(|p| p.exists())
        {
            return Err(ConfigError::new(&path, "a new site's client file would replace this file"));
        }
        let write = |&(&node, host): &(&NodeId, &Host)| {
            self.write_node(node, topology.node_name(node), host, settings)
        };
        in_parallel(&added.iter().zip(hosts).collect::<Vec<_>>(), write)?;
        for site in new_sites {
            if !self.topology.sites.is_empty() {
                self.note_unapplied(site, &topology)?;
            }
            self.write_client(
                site,
                &site.name,
                false,
                Terms::default(),
                &client_file(&self.dir, &site.name),
            )?;
            let admin = admin_file(&self.dir, &site.name);
            self.write_client(site, "admin", true, Terms::default(), &admin)?;
        }
        let stays = |file: &Path, new: &Topology| {
            config::load_topology(file).is_ok_and(|old| old.joined_in(new).next().is_some())
        };
        self.store(topology, stays)?;
        Ok(added)
    }

    /// Takes on the running cluster's topology, if that is newer.
    pub fn adopt(&mut self, topology: Topology) -> Result<(), ConfigError> {
        if topology.version > self.topology.version { self.set_topology(topology) } else { Ok(()) }
    }

    /// Stores `topology` here and in the folder of every node that is still here.
    pub fn set_topology(&mut self, topology: Topology) -> Result<(), ConfigError> {
        self.store(topology, |_, _| false)
    }

    /// Like [`Self::set_topology`], but for each node's file that `stays`.
    fn store(
        &mut self,
        topology: Topology,
        stays: impl Fn(&Path, &Topology) -> bool + Sync,
    ) -> Result<(), ConfigError> {
        topology.check().map_err(|cause| self.error(cause))?;
        let dropped = self.topology.sites.iter().filter(|site| topology.site(site.id).is_none());
        if let last @ Some(_) = dropped.map(|site| site.id.0).max() {
            let mut register = self.register()?;
            register.last_dropped_site = last.max(register.last_dropped_site);
            register.save()?;
        }
        let path = self.dir.join(NodeFile::TOPOLOGY);
        config::save_topology(&path, &topology)?;
        let text = Source::read(&path)?.text;
        self.topology = topology;
        let folders = self.topology.member_ids().map(|node| self.dir.join(self.topology.node_name(node)));
        let copy = |folder: &PathBuf| match folder.join(NodeFile::TOPOLOGY) {
            file if stays(&file, &self.topology) => Ok(()),
            file => config::save(&file, &text),
        };
        in_parallel(&folders.filter(|folder| folder.is_dir()).collect::<Vec<_>>(), copy)
    }

    /// Writes the given thread count, space limit, repair delay, retention window and history into every node's file.
    pub fn tune_nodes(&self, settings: &Settings) -> Result<(), ConfigError> {
        let Settings { threads, space_limit, repair_after, retention, history, .. } = *settings;
        if (threads, space_limit, repair_after, retention, history) == (None, None, None, None, None) {
            return Ok(());
        }
        for node in self.topology.member_ids() {
            let path = node_file(&self.dir, &self.topology.node_name(node));
            let mut file = NodeFile::load(&path)?;
            settings.tune(&mut file);
            file.save(&path)?;
        }
        Ok(())
    }

    fn write_node(
        &self,
        id: NodeId,
        name: String,
        host: &Host,
        settings: &Settings,
    ) -> Result<(), ConfigError> {
        let (folder, path) = (self.dir.join(&name), node_file(&self.dir, &name));
        self.write_node_key(id, &host.site, &folder.join(NodeFile::CREDENTIALS))?;
        let data = settings.data.as_ref().map(|data| data.join(&name));
        let mut file = NodeFile::new(name, &host.address);
        file.data = data.unwrap_or(file.data);
        settings.tune(&mut file);
        file.save(&path)
    }

    fn error(&self, cause: impl std::fmt::Display) -> ConfigError {
        ConfigError::new(&self.dir, cause)
    }
}

/// Waits until no other process has `dir` locked, and locks it until the result is dropped.
pub fn lock(dir: &Path) -> Result<File, ConfigError> {
    File::open(dir).and_then(|file| file.lock().map(|()| file)).map_err(|error| ConfigError::new(dir, error))
}

/// Every saved file waits for the disk, and waits that overlap share one sync.
fn in_parallel<T: Sync>(
    items: &[T],
    save: impl Fn(&T) -> Result<(), ConfigError> + Sync,
) -> Result<(), ConfigError> {
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len() / SAVERS + 1);
        let savers: Vec<_> = shares.map(|share| scope.spawn(|| share.iter().try_for_each(&save))).collect();
        savers.into_iter().try_for_each(|saver| saver.join().expect("saving does not panic"))
    })
}

/// Makes a folder that only its owner may enter, unless it exists.
fn private_folder(path: &Path) -> Result<(), ConfigError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(|error| ConfigError::new(path, error))
}

/// The next version of `old`, with a node for each of `hosts`, and those nodes in order. New sites get ids above
/// the `dropped` one.
fn grown(
    old: &Topology,
    dropped: Option<u8>,
    hosts: &[Host],
    settings: &Settings,
) -> Result<(Topology, Vec<NodeId>), String> {
    if hosts.is_empty() {
        return Err("no hosts were given".into());
    }
    let mut topology = Topology { version: old.version + 1, ..old.clone() };
    let members = old.sites.iter().flat_map(Site::members);
    let mut taken: HashSet<String> = members.map(|(_, member)| member.address.clone()).collect();
    let mut added = Vec::new();
    for host in hosts {
        let address = String::from(host.address.clone());
        if !taken.insert(address.clone()) {
            return Err(format!("two nodes would have the address {address}"));
        }
        let sites = &mut topology.sites;
        let at = sites.iter().position(|site| site.name == host.site).unwrap_or(sites.len());
        if at == sites.len() {
            let size = hosts.iter().filter(|other| other.site == host.site).count();
            sites.push(Site {
                id: SiteId(
                    sites
                        .iter()
                        .map(|site| site.id.0)
                        .chain(dropped)
                        .max()
                        .map_or(0, |id| id.saturating_add(1)),
                ),
                name: host.site.clone(),
                shards: settings.shards.unwrap_or(default_shards(size)),
                remote_copies: settings.remote_copies.unwrap_or(2),
                retired: false,
                nodes: Vec::new(),
            });
        }
        let site = &mut sites[at];
        if site.retired || site.name == "topology" {
            return Err(format!("the site name {:?} is retired or reserved", site.name));
        }
        if settings.placed_only && topology.placement.small_sites.insert(site.id) && at < old.sites.len() {
            return Err(format!(
                "{} keeps every container, and only a new site can be --placed-only",
                site.name
            ));
        }
        let number = site.nodes.last().map_or(0, |last| last.number.saturating_add(1));
        let machine = host.machine.clone().unwrap_or_else(|| host.address.machine());
        let spelled =
            site.nodes.iter().map(|node| &node.machine).find(|it| it.eq_ignore_ascii_case(&machine));
        let machine = spelled.cloned().unwrap_or(machine);
        if at >= old.sites.len() && number < settings.gateways {
            topology.wan.gateways.insert(NodeId { site: site.id, number }, address.clone());
        }
        site.nodes.push(Member { number, address, machine, state: MemberState::Active });
        added.push(NodeId { site: site.id, number });
    }
    check_machines(old, &topology)?;
    machines::check_labels(&topology, &added)?;
    topology.check()?;
    Ok((topology, added))
}
