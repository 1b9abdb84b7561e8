//! The WAN process: its listeners, and the state that its connections share.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use plait_model::{NodeId, SiteId, Topology, codec};
use plait_net::{deploy, tls};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::relay::{self, Conditions, Link, Way};
use super::{Plan, Report, Traffic};
use crate::daemon::Daemon;

const MOST_THREADS: usize = 4;

/// Runs the WAN of the cluster in `dir` until the process is ended.
pub fn serve(dir: &Path) -> Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(
        async {
            let plan = Plan::load(dir)?;
            let mut wan = Wan::default();
            wan.follow(dir)?;
            let control = listen(plan.control)?;
            loop {
                let mut asker = accept(&control).await;
                let traffic = wan.follow(dir).map_err(|error| format!("{error:#}"));
                let reply = codec::encode(&Report { cluster: plan.cluster, traffic });
                tokio::spawn(async move { asker.write_all(&reply).await });
            }
        },
    )
}

#[derive(Default)]
struct Wan {
    links: BTreeMap<(SiteId, SiteId), Arc<Link>>,
    routes: HashMap<SocketAddr, Route>,
}

struct Route {
    from: NodeId,
    to: NodeId,
    /// From the dialer, and back to it.
    conditions: [watch::Sender<Conditions>; 2],
}

impl Wan {
    /// Applies the stored plan, and reads the counters.
    fn follow(&mut self, dir: &Path) -> Result<Vec<Traffic>> {
        let (plan, topology) = (Plan::load(dir)?, deploy::topology(dir)?);
        for from in topology.member_ids() {
            for (to, address) in plan.routes(from) {
                if let (Some(member), Entry::Vacant(place)) =
                    (topology.member(to), self.routes.entry(address))
                {
                    let ends = [(from, to), (to, from)];
                    let conditions =
                        ends.map(|(a, b)| watch::Sender::new(conditions(&plan, &topology, a, b)));
                    let dials = |node: &NodeId| plan.routes(*node).into_iter().any(|(_, at)| at == address);
                    let senders = [topology.member_ids().filter(dials).collect(), vec![to]];
                    let daemon = |node: &NodeId| Daemon { folder: dir.join(topology.node_name(*node)) };
                    let ways = [0, 1].map(|way| Way {
                        link: self.links.entry((ends[way].0.site, ends[way].1.site)).or_default().clone(),
                        conditions: conditions[way].subscribe(),
                        senders: senders[way].iter().map(daemon).collect(),
                        began_with: Vec::new(),
                    });
                    tokio::spawn(carry(listen(address)?, member.address.clone(), ways));
                    place.insert(Route { from, to, conditions });
                }
            }
        }
        for &Route { from, to, conditions: [ref out, ref back] } in self.routes.values() {
            out.send_replace(conditions(&plan, &topology, from, to));
            back.send_replace(conditions(&plan, &topology, to, from));
        }
        let name = |site| Some(topology.site(site)?.name.clone());
        let traffic = |(&(from, to), link): (_, &Arc<Link>)| {
            Some(Traffic { from: name(from)?, to: name(to)?, bytes: link.delivered() })
        };
        Ok(self.links.iter().filter(|((from, to), _)| from != to).filter_map(traffic).collect())
    }
}

fn conditions(plan: &Plan, topology: &Topology, from: NodeId, to: NodeId) -> Conditions {
    let (rate, shared) = plan.rate(from, to);
    Conditions {
        delay: plan.round_trip(from.site, to.site) / 2,
        rate,
        shared,
        blocked: plan.blocks(topology, from, to),
    }
}

/// Carries connections from `address` to `target` over a link of their own, for as long as the runtime lasts.
pub fn delay(address: SocketAddr, target: SocketAddr, round_trip: Duration) -> Result<()> {
    let conditions =
        watch::Sender::new(Conditions { delay: round_trip / 2, rate: None, shared: false, blocked: false });
    let listener = listen(address)?;
    tokio::spawn(async move {
        let way = || Way {
            link: Arc::default(),
            conditions: conditions.subscribe(),
            senders: Arc::default(),
            began_with: Vec::new(),
        };
        carry(listener, target.to_string(), [way(), way()]).await
    });
    Ok(())
}

async fn carry(listener: TcpListener, target: String, ways: [Way; 2]) {
    loop {
        tokio::spawn(relay::relay(accept(&listener).await, target.clone(), ways.clone()));
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    tls::listen_with_usual_window(address).with_context(|| format!("cannot listen on {address}"))
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => eprintln!("cannot accept a connection: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
