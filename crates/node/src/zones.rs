//! The nodes of the zones of placed containers, which run in one process with the node of the main zone.
//!
//! They share its port, threads, key, audit log and space limit, and each has a data directory inside its own. They
//! start and stop as its topology says, and get that and its policy from it.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use plait_core::Input;
use plait_model::topology::{MembershipState, ZoneId};
use plait_model::{NodeId, SiteId, Topology};
use plait_protocol::wire::ZoneRoute;
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::client::{Hello, ZoneChoice};
use plait_protocol::wire::peer::{Message, Tidings};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::process::Process;
use crate::shared::Shared;

/// How long a connection waits for a node that is starting.
const STARTING: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// How long after a start the main node has to fetch the revocations, for a zone that has no other site to ask.
const REVOCATIONS_COME_IN: Duration = Duration::from_secs(3);

/// Only the main node's has any.
#[derive(Default)]
pub struct Zones {
    running: watch::Sender<BTreeMap<ZoneId, Arc<Shared>>>,
    /// Wakes the thread that starts and stops them.
    changes: Mutex<Option<mpsc::SyncSender<()>>>,
}

fn takes_part(topology: &Topology, node: &Shared) -> bool {
    let me = node.router.me;
    topology.member(me).is_some() && topology.id_in(node.zone, me.site) == Some(node.me.site)
}

impl Zones {
    pub fn all(&self) -> Vec<Arc<Shared>> {
        self.running.borrow().values().cloned().collect()
    }

    /// Gives each the main node's present topology and policy.
    pub fn inform(&self, main: &Shared) {
        let (topology, policy) = (main.router.topology.borrow().clone(), main.policy());
        for node in self.all().into_iter().filter(|node| takes_part(&topology, node)) {
            let tidings = Tidings { topology: topology.clone(), ..Tidings::default() };
            let news =
                [Message::Topology(tidings.into()), Message::Access(Notice::Policy(policy.clone()).into())];
            node.handle(news.map(|message| Input::Peer(node.me, message)));
        }
        self.changes.lock().iter().for_each(|changes| _ = changes.try_send(()));
    }

    /// The node for a session, unless that is the main one. Each sends away the sessions that are not its own.
    pub fn for_session(&self, main: &Shared, hello: &Hello) -> Option<Arc<Shared>> {
        let topology = main.router.topology.borrow().clone();
        let zone = match hello.zone {
            ZoneChoice::Named(zone) => zone,
            _ => topology.zone_of(hello.container.as_str()),
        };
        let node = self.running.borrow().get(&zone).cloned()?;
        let is_early = main.epoch.elapsed() < REVOCATIONS_COME_IN && !main.is_caught_up();
        (!is_early || topology.sites_of(zone).count() > 1).then_some(node)
    }

    /// The node for a connection that `from` has opened, if both are who the route says.
    pub async fn for_peer(&self, main: &Shared, from: NodeId, route: ZoneRoute) -> Option<Arc<Shared>> {
        let topology = main.router.topology.borrow().clone();
        let ids = [from.site, main.me.site].map(|site| topology.id_in(route.zone, site));
        if ids != [Some(route.from), Some(route.to)] {
            return None;
        }
        let find = |all: &BTreeMap<_, Arc<Shared>>| {
            all.get(&route.zone).filter(|it| it.me.site == route.to).cloned()
        };
        let mut running = self.running.subscribe();
        find(&*timeout(STARTING, running.wait_for(|all| find(all).is_some())).await.ok()?.ok()?)
    }

    /// Tells every node of the process what the others want of the links between sites.
    pub fn share_links(&self, main: &Arc<Shared>) {
        let nodes = [vec![main.clone()], self.all()].concat();
        let demands: Vec<_> = nodes.iter().map(|node| node.link_demands()).collect();
        for (at, node) in nodes.iter().enumerate() {
            node.share_links(&Vec::from_iter(demands[..at].iter().chain(&demands[at + 1..])));
        }
    }
}

/// Starts the nodes that the topology calls for, and follows its changes from then on.
pub fn follow(process: Process, main: Arc<Shared>) -> anyhow::Result<()> {
    let (changes, changed) = mpsc::sync_channel(1);
    *main.zones.changes.lock() = Some(changes);
    adjust(&process, &main)?;
    let follow = move || {
        loop {
            _ = changed.recv_timeout(RETRY_AFTER);
            if let Err(error) = adjust(&process, &main) {
                return drop(process.halt.send(error.to_string()));
            }
        }
    };
    Ok(std::thread::Builder::new().name("plait-zones".into()).spawn(follow).map(drop)?)
}

/// A site that returns to a zone has another id there, and so never opens what it had before.
fn directory(process: &Process, zone: ZoneId, id: SiteId) -> PathBuf {
    process.config.data.join("placed").join(format!("{zone}-{}", id.0))
}

/// It fails only for a disk that is out of service. Other trouble must not stop the containers that work.
fn adjust(process: &Process, main: &Arc<Shared>) -> Result<(), plait_store::Error> {
    let (zones, here, topology) = (&main.zones, main.me.site, main.router.topology.borrow().clone());
    if main.has_stopped() {
        return Ok(());
    }
    for node in zones.all().into_iter().filter(|node| !takes_part(&topology, node)) {
        zones.running.send_modify(|all| drop(all.remove(&node.zone)));
        node.close();
    }
    for (zone, placed) in topology.zones() {
        let left =
            placed.memberships().filter(|(_, it)| it.site == here && it.state == MembershipState::Left);
        for dir in left.map(|(id, _)| directory(process, zone, id)) {
            match std::fs::remove_dir_all(&dir) {
                Ok(()) => tracing::info!(?dir, "deleted the containers that are no longer placed here"),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => tracing::warn!(?dir, %error, "cannot delete what is no longer placed here"),
            }
        }
        let is_running = zones.running.borrow().contains_key(&zone);
        let Some(id) = topology.id_in(zone, here).filter(|_| !is_running) else { continue };
        match process.start_placed(main, (zone, id), &directory(process, zone, id), &topology) {
            Ok(node) => {
                zones.running.send_modify(|all| drop(all.insert(zone, node)));
                zones.inform(main);
            }
            Err(error @ plait_store::Error::Broken { .. }) => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot serve {}", placed.names()),
        }
    }
    Ok(())
}
