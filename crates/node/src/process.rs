//! What the nodes of one process have in common, and how each starts.

use std::path::Path;
use std::sync::{Arc, LazyLock, Weak, mpsc};
use std::time::Duration;

use plait_core::Setup;
use plait_model::topology::ZoneId;
use plait_model::{NodeId, SiteId, Topology};
use plait_net::config::NodeConfig;
use plait_store::{Earlier, Error, Options, Store, original};
use tokio::runtime::Handle;
use tokio::sync::mpsc::UnboundedSender;

use crate::audit::AuditLog;
use crate::router::Router;
use crate::shared::Shared;
use crate::threads::Threads;
use crate::{metrics, replicas, timer, upgrade, zones};

/// Its files last until the machine reboots.
const MEMORY: &str = "/dev/shm";
const RETENTION: Duration = Duration::from_secs(600);
const REPAIR_AFTER: Duration = Duration::from_secs(30);

pub struct Process {
    pub config: NodeConfig,
    pub router: Arc<Router>,
    pub threads: Arc<Threads>,
    pub main_runtime: Handle,
    /// The runtime for index look-ups, and its number of threads.
    pub lookups: (Handle, usize),
    pub audit: AuditLog,
    pub store: Options,
    /// Its data directory was a copy when it started.
    pub is_restored: bool,
    /// Gets the reason if a node cannot go on, which ends them all.
    pub halt: UnboundedSender<String>,
}

impl Process {
    pub fn start_main(&self) -> Result<Arc<Shared>, Error> {
        let NodeConfig { id, data, topology, .. } = &self.config;
        if let Ok(Some(earlier)) = Earlier::open(data, &upgrade::owner(&self.config)) {
            earlier.stored.topology.iter().for_each(|stored| zones::note_departures(self, stored));
        }
        self.start(None, *id, data, self.store.clone(), topology)
    }

    /// `site` is this site's id within the zone.
    pub fn start_placed(
        &self,
        main: &Shared,
        (zone, site): (ZoneId, SiteId),
        dir: &Path,
        topology: &Topology,
    ) -> Result<Arc<Shared>, Error> {
        let options = Options { open_files: self.store.open_files.div_ceil(4), ..self.store.clone() };
        self.start(Some(zone), NodeId { site, ..main.me }, dir, options, topology)
    }

    fn start(
        &self,
        placed: Option<ZoneId>,
        me: NodeId,
        dir: &Path,
        options: Options,
        topology: &Topology,
    ) -> Result<Arc<Shared>, Error> {
        let config = &self.config;
        // The store reports from its own threads, which wait here until the node exists.
        let (introduce, introduction) = mpsc::sync_channel::<Weak<Shared>>(1);
        let introduction = parking_lot::Mutex::new(introduction);
        let node = LazyLock::new(move || introduction.lock().recv().unwrap_or_default());
        let report = move |outcome| {
            metrics::COUNTERS.count_disk(&outcome);
            if let Some(node) = node.upgrade() {
                node.take_outcome(outcome);
            }
        };
        let owner = upgrade::owner(config);
        let zone = placed.map_or(String::new(), |zone| format!("-{}", zone.0));
        let name = format!("plait-{}-{}-{}{zone}", owner.cluster, me.site.0, me.number);
        let options = Options { proof: Some(Path::new(MEMORY).join(name)), ..options };
        let (store, mut disk) = Store::open(dir, &owner, options, report)?;
        if placed.is_some() {
            disk.policy.join(&config.identity.policy());
        } else {
            original::sync_if_copied(dir)?;
        }
        if let Err(error) = plait_store::mark_index(dir) {
            tracing::warn!(%error, "cannot mark the index as this cluster's");
        }
        let index_dir = dir.join("index");
        let setup = Setup {
            forwards_late_writes: true,
            me,
            topology: topology.clone(),
            disk,
            replicas: replicas::found_in(&index_dir),
            seed: rand::random(),
            repair_after: config.repair_after.unwrap_or(REPAIR_AFTER),
            retention: config.retention.unwrap_or(RETENTION),
            history: config.history,
        };
        let shared = Shared::new(self, placed, setup, store, index_dir);
        drop(introduce.send(Arc::downgrade(&shared)));
        // This carries out its first outputs, among which are its stored topology and policy.
        shared.handle([]);
        self.main_runtime.spawn(shared.clone().until_closed(timer::keep_time(shared.clone())));
        if config.space_limit.is_some() {
            self.main_runtime.spawn(shared.clone().until_closed(replicas::count_space(shared.clone())));
        }
        Ok(shared)
    }
}
