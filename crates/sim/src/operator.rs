//! What an operator does to a running cluster, through sessions, as `plait admin` does.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{ready, try_join_all};
use plait_client::Error;
use plait_core::Principal;
use plait_model::access::{Policy, SessionKey};
use plait_model::ranges::LaneRanges;
use plait_model::status::{Missing, Status, inventory};
use plait_model::topology::{MemberState, Site};
use plait_model::{LaneId, NodeId, SiteId, Topology};
use plait_protocol::wire::client::{Basis, Call, Hello, Reply, Request};

use crate::{Shape, Sim, ms, shape, users};

/// How long the cluster may take to get something done, once the last fault has ended.
const PATIENCE: Duration = ms(20_000);

fn site_mut(topology: &mut Topology, site: SiteId) -> &mut Site {
    &mut topology.sites[usize::from(site.0)]
}

fn lane_of(gap: &Missing) -> LaneId {
    gap.lane.parse().expect("the status names a lane")
}

impl Sim {
    /// Repeats `attempt` until it gives a value. Its last error explains a failure.
    pub async fn insist<T>(&self, goal: &str, attempt: impl AsyncFn() -> Result<T, String>) -> T {
        let began = self.now();
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(reason) => {
                    let deadline = began.max(self.world().faults_until) + PATIENCE;
                    assert!(self.now() < deadline, "progress: {goal}: {reason}");
                }
            }
            self.sleep(ms(250)).await;
        }
    }

    pub fn any_node_of(&self, site: SiteId) -> NodeId {
        let nodes = self.world().nodes_of(site);
        self.pick(&nodes)
    }

    pub async fn status_of(&self, site: SiteId) -> Result<Status, String> {
        let status = async { self.open(self.any_node_of(site)).await?.status().await };
        status.await.map_err(|error| error.to_string())
    }

    /// Installs the next version of the topology, and waits until every site has it.
    pub async fn reconfigure(&self, change: impl FnOnce(&mut Topology)) {
        let mut topology = self.world().topology.clone();
        change(&mut topology);
        topology.version += 1;
        self.world().note(format_args!("the operator installs {topology:?}"));
        self.world().configure(topology.clone());
        let sites = self.world().sites();
        for site in sites {
            let install = async || {
                let nodes = self.world().nodes_of(site);
                // Nodes that are down start with it.
                if nodes.iter().any(|&node| self.world().is_running(node)) {
                    self.open(self.pick(&nodes)).await?.session.reconfigure(topology.clone()).await?;
                }
                Ok::<_, Error>(())
            };
            self.insist("a change of topology", async || install().await.map_err(|error| error.to_string()))
                .await;
        }
    }

    pub async fn add_node(&self, site: SiteId) {
        self.reconfigure(|topology| {
            let nodes = &mut site_mut(topology, site).nodes;
            let number = nodes.len() as u16;
            nodes.push(shape::member(NodeId { site, number }, number));
        })
        .await;
    }

    pub async fn set_state(&self, node: NodeId, state: MemberState) {
        self.reconfigure(|topology| {
            site_mut(topology, node.site).nodes[usize::from(node.number)].state = state
        })
        .await;
    }

    /// Drains a node until its site's status says that it is no longer needed. `false` if the status lists missing
    /// ranges instead, or the site waits for another that is gone.
    pub async fn drain(&self, node: NodeId) -> bool {
        self.set_state(node, MemberState::Draining).await;
        let version = self.world().topology.version;
        let began = self.now();
        let drained = async || match self.status_of(node.site).await? {
            status if status.topology_version < version => Err(format!("{status:?}")),
            status if !status.missing.is_empty() && self.world().oracle.has_lost_data() => Ok(false),
            status if status.waiting.is_some() && self.world().sites().len() == 1 => Ok(false),
            status if status.short_of_copies_bytes > 0 || !status.index_complete => {
                self.retire_if_awaited(node.site, began).await;
                Err(format!("{status:?}"))
            }
            _ => Ok(true),
        };
        self.insist("a drain", drained).await
    }

    /// For a site that has been short of copies `since` then. Bytes that only a destroyed site had are listed as missing
    /// once that is retired.
    pub(crate) async fn retire_if_awaited(&self, site: SiteId, since: Duration) -> bool {
        let is_due = self.now() > since + PATIENCE / 2 && self.world().oracle.needs_a_destroyed_site(site);
        if is_due {
            self.retire_destroyed().await;
        }
        is_due
    }

    pub(crate) async fn retire_destroyed(&self) {
        let sites = self.world().sites();
        let listed = self.world().topology.sites.clone();
        for site in listed.iter().filter(|site| !site.retired && !sites.contains(&site.id)) {
            self.retire(site.id).await;
        }
    }

    pub async fn reshard(&self, site: SiteId, shards: u16) {
        self.reconfigure(|topology| site_mut(topology, site).shards = shards).await;
    }

    pub async fn add_site(&self, shape: Shape) {
        self.reconfigure(|topology| topology.sites.push(shape.site(SiteId(topology.sites.len() as u8))))
            .await;
    }

    /// Tells the site that its disks are current, whether or not they are. Whether it took that within a second.
    pub async fn vouch(&self, site: SiteId) -> bool {
        self.world().oracle.vouched(site);
        let Some(Ok(client)) = self.within(ms(1000), self.open(self.any_node_of(site))).await else {
            return false;
        };
        let result = self.within(ms(1000), client.session.vouch()).await;
        client.kill();
        result == Some(Ok(()))
    }

    pub async fn retire(&self, site: SiteId) {
        self.reconfigure(|topology| site_mut(topology, site).retired = true).await;
    }

    /// Sends revocations or quotas to one node. Whether it confirmed them in time.
    pub async fn amend(&self, node: NodeId, amendment: &Policy) -> bool {
        self.call_as(users::admin(), node, Call::Amend(amendment.clone())).await
    }

    /// Whether the node confirmed an administrative call in time.
    pub async fn call_as(&self, admin: Principal, node: NodeId, call: Call) -> bool {
        let Ok((conn, replies)) = self.world().dial(node, node, admin) else { return false };
        let (key, container) = (SessionKey(self.random(0..=u64::MAX)), users::container());
        let hello = Request::Hello(Hello {
            zone: Default::default(),
            key,
            container,
            machine: String::new(),
            opening: false,
        });
        let call = Request::Call { id: 0, basis: Basis::default(), call };
        [hello, call].into_iter().for_each(|request| self.world().request(conn, request));
        let confirmed = replies.any(|reply| ready(matches!(reply, Reply::Done { result: Ok(_), .. })));
        let confirmed = self.within(ms(2000), confirmed).await;
        self.world().hang_up(conn);
        confirmed == Some(true)
    }

    /// Ends the retired sites' lanes that the status lists as missing and unpublished. Whether there were any.
    pub async fn end_lanes(&self, status: &Status) -> bool {
        let lanes: Vec<_> = status.missing.iter().filter(|gap| gap.unpublished).map(lane_of).collect();
        if !lanes.is_empty() {
            self.world().faults.count("lane ended");
            self.reconfigure(|topology| topology.ended.extend(&lanes)).await;
        }
        !lanes.is_empty()
    }

    /// Declares lost all that the status lists as absent, as `--let-in` does, as far as no node says that it has it.
    /// While one is silent that takes `--force`, and an operator who has looked at its disk.
    pub async fn declare_lost(&self, status: &Status) {
        let listed: LaneRanges = status.absent().map(|gap| (lane_of(gap), gap.from..gap.to)).collect();
        if listed.is_empty() {
            return;
        }
        let sites = self.world().sites();
        let take_stock = async |&site| self.open(self.any_node_of(site)).await?.session.inventory(site).await;
        let Ok(inventories) = try_join_all(sites.iter().map(take_stock)).await else { return };
        let topology = self.world().topology.clone();
        let mut lost = inventory::held_nowhere(listed, &inventories);
        for holdings in inventories.iter().flat_map(|site| site.nodes.values()) {
            lost = lost.clone().without(&holdings.may_have(&lost));
        }
        if inventories.iter().any(|site| !site.silent(&topology).is_empty()) {
            let gone = |(lane, range)| {
                self.world().nowhere(lane, range).iter().map(move |it| (lane, it)).collect::<Vec<_>>()
            };
            lost = lost.iter().flat_map(gone).collect();
        }
        for (lane, range) in lost.iter() {
            let gone = self.world().nowhere(lane, range.clone());
            assert!(
                gone.covers(&range),
                "status: {range:?} of {lane} would be declared lost, yet only {gone:?} is"
            );
        }
        if !lost.is_empty() {
            self.world().faults.count("range declared lost");
            let lost = inventory::declaration(&lost, &inventories);
            self.reconfigure(|topology| {
                topology.ended.retain(|&lane| lost.iter().all(|it| it.lane != lane));
                topology.lost.extend(lost)
            })
            .await;
        }
    }
}
