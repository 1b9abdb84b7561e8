//! The nodes of the zones of placed containers, which run in one process with the node of the main zone.
//!
//! They share its port, threads, key, audit log and space limit, and each has a data directory inside its own. They
//! start and stop as its topology says, and get that and its policy from it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plait_core::Input;
use plait_model::topology::MembershipState::{self, Closed, Left, Wiped};
use plait_model::topology::{Departure, ZoneId};
use plait_model::{NodeId, SiteId, Topology};
use plait_protocol::wire::ZoneRoute;
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::client::{Hello, ZoneChoice};
use plait_protocol::wire::peer::{Message, TopologyUpdate};
use plait_store::{Store, original};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::process::Process;
use crate::shared::Shared;
use crate::upgrade;

/// How long a connection waits for a node that is starting.
const STARTING: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// How long after a start the main node has to fetch the revocations, for a zone that has no other site to ask.
const REVOCATIONS_COME_IN: Duration = Duration::from_secs(3);

/// By their zones and the site's ids there, each with whether the site had left the zone when it started.
type Running = BTreeMap<(ZoneId, SiteId), (Arc<Shared>, bool)>;

/// Only the main node's has any.
#[derive(Default)]
pub struct Zones {
    running: watch::Sender<Running>,
    /// The old copies that its neighbours keep. It takes its part in those, so that they outlast new machines.
    neighbours: Mutex<BTreeMap<(ZoneId, SiteId), Keepers>>,
    /// They have been given a policy with the other sites' revocations.
    have_revocations: AtomicBool,
    /// When they had all started.
    started: OnceLock<Instant>,
    /// Wakes the thread that starts and stops them.
    changes: Mutex<Option<mpsc::SyncSender<()>>>,
}

/// The neighbours that have greeted this node in one of the site's old copies.
#[derive(Default)]
struct Keepers {
    machines: BTreeSet<String>,
    have_caught_up: bool,
}

impl Keepers {
    /// One machine alone acknowledges nothing. But it may have had this one for a partner, on a disk that is gone.
    fn may_have_writes(&self, has_deleted_its_own: bool) -> bool {
        self.have_caught_up || self.machines.len() > 1 || !has_deleted_its_own
    }
}

fn state(topology: &Topology, node: &Shared) -> MembershipState {
    let me = node.router.me;
    let entry = topology.member(me).and(topology.membership(node.zone, node.me.site, me.site));
    entry.map_or(Wiped, |it| it.state)
}

/// A node does not outlast its site's leaving, so the topology on its disk tells whether it was closed by then.
fn goes_on(topology: &Topology, (node, had_left): &(Arc<Shared>, bool)) -> bool {
    state(topology, node) < if *had_left { Wiped } else { Left }
}

impl Zones {
    pub fn all(&self) -> Vec<Arc<Shared>> {
        self.running.borrow().values().map(|(node, _)| node.clone()).collect()
    }

    /// Those of the zones that the site has not left.
    pub fn serving(&self) -> Vec<Arc<Shared>> {
        self.running
            .borrow()
            .values()
            .filter(|(_, had_left)| !had_left)
            .map(|(node, _)| node.clone())
            .collect()
    }

    /// Gives each the main node's present topology and policy.
    pub fn inform(&self, main: &Shared) {
        // First, since they speak for the other two.
        let (is_current, has_revocations) = (!main.is_restored(), main.has_revocations());
        let notice = if has_revocations { Notice::Told } else { Notice::Policy };
        let (topology, policy) = (main.router.topology.borrow().clone(), main.policy());
        let running = self.running.borrow().clone();
        for (node, _) in running.values().filter(|it| goes_on(&topology, it)) {
            let topology_update =
                TopologyUpdate { topology: topology.clone(), is_current, ..TopologyUpdate::default() };
            let news =
                [Message::Topology(topology_update.into()), Message::Access(notice(policy.clone()).into())];
            node.handle(news.map(|message| Input::Peer(node.me, message)));
        }
        self.have_revocations.fetch_or(has_revocations, SeqCst);
        self.wake();
    }

    fn wake(&self) {
        self.changes.lock().iter().for_each(|changes| _ = changes.try_send(()));
    }

    /// A node of a zone has sent its topology.
    pub fn note_greeting(
        &self,
        here: SiteId,
        (from, route): (NodeId, ZoneRoute),
        theirs: &Topology,
        has_caught_up: bool,
    ) {
        let has_left = theirs.membership(route.zone, route.from, here).is_some_and(|it| it.state == Left);
        if let Some(sender) = theirs.member(from).filter(|_| has_left) {
            let mut neighbours = self.neighbours.lock();
            let keepers = neighbours.entry((route.zone, route.from)).or_default();
            let has_news = has_caught_up && !std::mem::replace(&mut keepers.have_caught_up, true);
            if keepers.machines.insert(sender.machine.clone()) || has_news {
                self.wake();
            }
        }
    }

    /// The node for a session, unless that is the main one. Each sends away the sessions that are not its own.
    pub fn for_session(&self, main: &Shared, hello: &Hello) -> Option<Arc<Shared>> {
        let topology = main.router.topology.borrow().clone();
        let own = |zone| Some((zone, topology.id_in(zone, main.me.site)?));
        let key @ (zone, _) = match hello.zone {
            ZoneChoice::Left(Departure { zone, id }) => (zone, id),
            ZoneChoice::Named(zone) => own(zone)?,
            _ => own(topology.zone_of(hello.container.as_str()))?,
        };
        let node = self.running.borrow().get(&key)?.0.clone();
        let is_early = !self.have_revocations.load(SeqCst)
            && self.started.get().is_none_or(|at| at.elapsed() < REVOCATIONS_COME_IN);
        let asks_another_site = topology.sites_of(zone).count() > 1 && own(zone) == Some(key);
        (asks_another_site || !(is_early || main.was_away())).then_some(node)
    }

    /// The node for a connection that `from` has opened, if both are who the route says.
    pub async fn for_peer(&self, main: &Shared, from: NodeId, route: ZoneRoute) -> Option<Arc<Shared>> {
        let topology = main.router.topology.borrow().clone();
        let ends = [(route.from, from.site), (route.to, main.me.site)];
        let [sender, own] = ends.map(|(id, site)| topology.membership(route.zone, id, site));
        if (sender?.has_left() || own?.has_left()) && route.from != route.to {
            return None;
        }
        let find = |all: &Running| all.get(&(route.zone, route.to)).map(|(node, _)| node.clone());
        let mut running = self.running.subscribe();
        find(&*timeout(STARTING, running.wait_for(|all| find(all).is_some())).await.ok()?.ok()?)
    }

    /// Tells every node of the process what the others want of the links between sites, and of the disk.
    pub fn share(&self, main: &Arc<Shared>) {
        let nodes = [vec![main.clone()], self.all()].concat();
        let demands: Vec<_> = nodes.iter().map(|node| node.link_demands()).collect();
        let footprints: Vec<_> = nodes.iter().map(|node| node.footprint()).collect();
        for (at, node) in nodes.iter().enumerate() {
            node.share_disk([&footprints[..at], &footprints[at + 1..]].concat());
            node.share_links(&Vec::from_iter(demands[..at].iter().chain(&demands[at + 1..])));
        }
    }
}

/// Starts the nodes that the topology calls for, and follows its changes from then on.
pub fn follow(process: Process, main: Arc<Shared>) -> anyhow::Result<()> {
    let (changes, changed) = mpsc::sync_channel(1);
    *main.zones.changes.lock() = Some(changes);
    adjust(&process, &main)?;
    main.zones.started.get_or_init(Instant::now);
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

/// Says that this disk has had the site's copies in `dir`, and is not a new one.
fn departure_note(dir: &Path) -> PathBuf {
    dir.with_extension("left")
}

/// For a disk of a release that left no such notes.
pub fn note_departures(process: &Process, stored: &Topology) {
    for (departure, _) in stored.departures(process.config.id.site) {
        _ = std::fs::File::create(departure_note(&directory(process, departure.zone, departure.id)));
    }
}

/// It fails only for a disk that is out of service. Other trouble must not stop the containers that work.
fn adjust(process: &Process, main: &Arc<Shared>) -> Result<(), plait_store::Error> {
    let (zones, here, topology) = (&main.zones, main.me.site, main.router.topology.borrow().clone());
    if main.has_stopped() {
        return Ok(());
    }
    if !main.is_restored()
        && let Err(error) = original::mark(&process.config.data, topology.version)
    {
        tracing::debug!(%error, "cannot mark the data directory as the original");
    }
    let running = zones.running.borrow().clone();
    for (key, (node, _)) in running.into_iter().filter(|(_, it)| !goes_on(&topology, it)) {
        zones.running.send_modify(|all| drop(all.remove(&key)));
        node.close();
    }
    for (zone, placed) in topology.zones() {
        for (id, entry) in placed.memberships().filter(|(_, it)| it.site == here) {
            let dir = directory(process, zone, id);
            let left = departure_note(&dir);
            let is_kept = || match dir.exists() {
                true => !was_closed(process, &dir, (zone, id)),
                false => zones
                    .neighbours
                    .lock()
                    .get(&(zone, id))
                    .is_some_and(|it| it.may_have_writes(left.exists())),
            };
            let started = match entry.state {
                _ if zones.running.borrow().contains_key(&(zone, id)) => continue,
                Wiped => Ok(None),
                Left if entry.left_with_proof() && !is_kept() => {
                    // Without the note, the node only takes part in old copies needlessly.
                    _ = dir.exists().then(|| std::fs::File::create(&left));
                    Ok(None)
                }
                _ => process.start_placed(main, (zone, id), &dir, &topology).map(Some),
            };
            match started {
                Ok(Some(node)) => {
                    if entry.has_left() {
                        tracing::warn!(
                            ?dir,
                            "keeping old copies of {} until `plait admin place --delete-old-copies`",
                            placed.names()
                        );
                    }
                    zones.running.send_modify(|all| drop(all.insert((zone, id), (node, entry.has_left()))));
                    zones.inform(main);
                }
                Ok(None) => delete(&dir),
                Err(error @ plait_store::Error::Broken { .. }) => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot serve {}", placed.names()),
            }
        }
    }
    let all = topology.zones().flat_map(|(zone, it)| it.memberships().map(move |(id, _)| (zone, id)));
    main.note_stored_zones(all.filter(|&(zone, id)| directory(process, zone, id).exists()).collect());
    Ok(())
}

/// Whether the topology on that disk has closed the site. It has then taken no write since.
fn was_closed(process: &Process, dir: &Path, (zone, id): (ZoneId, SiteId)) -> bool {
    let opened = Store::open(dir, &upgrade::owner(&process.config), process.store.clone(), drop);
    let entry = opened.ok().and_then(|(_, disk)| disk.topology?.membership(zone, id, process.config.id.site));
    entry.is_some_and(|it| it.state == Closed)
}

/// A crash leaves no part of it under its name.
fn delete(dir: &Path) {
    let doomed = dir.with_extension("deleted");
    let outcomes = [std::fs::rename(dir, &doomed), std::fs::remove_dir_all(&doomed)];
    match outcomes {
        [_, Ok(())] => tracing::info!(?dir, "deleted the containers that are no longer placed here"),
        [Err(error), _] | [_, Err(error)] if error.kind() != ErrorKind::NotFound => {
            tracing::warn!(?dir, %error, "cannot delete what is no longer placed here")
        }
        _ => {}
    }
}
