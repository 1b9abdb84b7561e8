//! Calls about the cluster and its limits, rather than about files.

use std::time::Duration;

use futures::future::join_all;
use plait_model::access::{ANY_CONTAINER, Policy};
use plait_model::lost::UNSAVED;
use plait_model::status::{Inventory, Leftovers, Placed, Status};
use plait_model::topology::ZoneId;
use plait_model::{LaneId, Offset, SiteId, Topology};
use plait_protocol::wire::client::{At, Call, Read, Value};

use crate::port::{Machine, unexpected};
use crate::{Quota, Result, Session, Usage};

const PATIENCE: Duration = Duration::from_secs(1);
/// Other sites confirm a status within a round trip and a few of their polls.
const CONFIRMS_IN: Duration = Duration::from_secs(3);

impl Session {
    /// What it says of other sites may be some seconds old.
    pub async fn status(&self) -> Result<Status> {
        self.ask_status(Call::Status).await
    }

    /// It says "caught up" only by what the nodes of every site have reported since this call began.
    pub async fn confirmed_status(&self) -> Result<Status> {
        let began = self.port().now();
        loop {
            let waited = self.port().now() - began;
            let status = self.status().await?;
            let is_news = |age: f64| age <= waited.as_secs_f64();
            if !status.caught_up || status.links.iter().all(|link| link.news_age_s.is_some_and(is_news)) {
                return Ok(status);
            } else if waited > CONFIRMS_IN {
                return Ok(Status { caught_up: false, ..status });
            }
        }
    }

    /// The status of any site that this one hears. It takes administrative credentials.
    pub async fn status_of(&self, site: SiteId) -> Result<Status> {
        self.ask_status(Call::StatusOf(site)).await
    }

    async fn ask_status(&self, call: Call) -> Result<Status> {
        match self.call(call).await?.value {
            Value::Status(status) => Ok(*status),
            _ => Err(unexpected()),
        }
    }

    /// The status with the void writes, unsaved files and conflicts, which only the index knows.
    /// It does not wait for a site that is in trouble. On a container that is not placed, it covers the placed ones too.
    pub async fn full_status(&self) -> Result<Status> {
        let mut status = self.status_with_index().await?;
        let ask = |placed: &Placed| self.status_in(placed.is_here.then_some(placed.placement));
        let zones = join_all(Vec::from_iter(status.placed.iter().map(ask))).await;
        if status.placed_only {
            status.unflushed_bytes = 0;
        } else if status.publishing && !status.placed.is_empty() {
            let misplaced = tokio::time::timeout(PATIENCE, self.misplaced(&status.placed)).await;
            status.misplaced = misplaced.into_iter().flatten().flatten().collect();
        }
        self.find_old_copies(&mut status).await;
        for (at, zone) in zones.into_iter().enumerate() {
            status.caught_up &= zone.is_some() || !status.placed[at].is_here;
            status.placed[at].status.clone_from(&zone);
            zone.into_iter().for_each(|zone| status.absorb(zone));
        }
        Ok(status)
    }

    async fn status_in(&self, zone: Option<ZoneId>) -> Option<Status> {
        let session = self.visit(zone?, ANY_CONTAINER, self.1.timeout.min(10 * PATIENCE)).await.ok()??;
        session.status_with_index().await.ok()
    }

    async fn status_with_index(&self) -> Result<Status> {
        let mut status = self.confirmed_status().await?;
        if status.publishing && status.waiting.is_none() {
            let ask = |read| self.port().call(Call::Read { at: At::Latest, read }, PATIENCE);
            let (answer, counts) = futures::join!(ask(Read::Voided), ask(Read::ConflictCounts));
            if let Ok(Value::ConflictCounts(counts, is_whole)) = counts.map(|response| response.value) {
                status.conflicts = is_whole.then(|| counts.iter().map(|(_, count)| count).sum());
                for (container, count) in counts {
                    *status.conflicts_in.entry(container.to_string()).or_default() += count;
                }
            }
            if let Ok(Value::Voided(files)) = answer.map(|response| response.value) {
                let (mut unsaved, voided): (Vec<_>, _) =
                    files.into_iter().partition(|file| file.container.starts_with(UNSAVED));
                unsaved.iter_mut().for_each(|file| file.container.replace_range(..UNSAVED.len(), ""));
                (status.voided, status.unsaved) = (Some(voided), Some(unsaved));
            }
        }
        Ok(status)
    }

    /// The container's quota and what it holds at this site, or `None` if it has no quota.
    pub async fn quota(&self) -> Result<Option<(Quota, Usage)>> {
        match self.call(Call::Usage).await?.value {
            Value::Usage(usage) => Ok(usage),
            _ => Err(unexpected()),
        }
    }

    /// How often leases are renewed, which is a small part of the retention window.
    pub fn lease_renewal(&self) -> Duration {
        self.port().inspect(Machine::lease_renewal)
    }

    /// False if nothing was ever written to the container, as far as this site has heard. Deleted files count.
    pub async fn was_written(&self) -> Result<bool> {
        match self.call(Call::Read { at: At::Latest, read: Read::Written }).await?.value {
            Value::Written(written) => Ok(written),
            _ => Err(unexpected()),
        }
    }

    /// Whether the site has restarted, and gives no views until it has caught up with another.
    ///
    /// Puts, appends and deletes are acknowledged meanwhile. Look-ups, [`Self::publish`] and [`Self::close`]
    /// wait, and fail at the time-out.
    pub async fn site_is_waiting(&self) -> Result<bool> {
        match self.call(Call::Time { is_first: false }).await?.value {
            Value::Time { site_is_waiting, .. } => Ok(site_is_waiting),
            _ => Err(unexpected()),
        }
    }

    /// Gives the operator's word that the site's disks are current, so that it need not hear another site. It
    /// takes administrative credentials, and holds only for the processes that run now.
    pub async fn vouch(&self) -> Result<()> {
        self.vouch_with(Policy::default()).await
    }

    /// Like [`Self::vouch`], after revocations that the site may have missed.
    pub async fn vouch_with(&self, revocations: Policy) -> Result<()> {
        self.call(Call::Vouch(revocations)).await.map(drop)
    }

    /// Like [`Self::vouch_with`], for another site than the session's.
    pub async fn vouch_for(&self, site: SiteId, revocations: Policy) -> Result<()> {
        self.call(Call::VouchFor(site, revocations)).await.map(drop)
    }

    /// What the nodes of any site say that they hold. It takes administrative credentials.
    pub async fn inventory(&self, site: SiteId) -> Result<Inventory> {
        self.inventory_with(site, None).await
    }

    /// Like [`Self::inventory`], with the containers that a lane writes from an offset on. A node that is still reading that
    /// is left out, and goes on for the next call.
    pub async fn inventory_with(&self, site: SiteId, survey: Option<(LaneId, Offset)>) -> Result<Inventory> {
        match self.call(Call::Inventory { site, survey }).await?.value {
            Value::Inventory(inventory) => Ok(*inventory),
            _ => Err(unexpected()),
        }
    }

    /// What any site has outside its zones. It takes administrative credentials, and a container that is not placed.
    pub async fn leftovers(&self, site: SiteId) -> Result<Leftovers> {
        self.ask_leftovers(Call::Leftovers(site)).await
    }

    pub(crate) async fn ask_leftovers(&self, call: Call) -> Result<Leftovers> {
        match self.call(call).await?.value {
            Value::Leftovers(leftovers) => Ok(*leftovers),
            _ => Err(unexpected()),
        }
    }

    /// Adds to the home node's policy. From a placed container's, that spreads only to the sites which keep it.
    pub async fn amend(&self, amendment: Policy) -> Result<()> {
        self.call(Call::Amend(amendment)).await.map(drop)
    }

    /// The topology that the home node holds. For a placed container, it has only the sites which keep that.
    pub async fn topology(&self) -> Result<Topology> {
        match self.call(Call::Topology).await?.value {
            Value::Topology(topology) => Ok(*topology),
            _ => Err(unexpected()),
        }
    }

    /// Installs a topology of a higher version, which then spreads to every node. It takes
    /// administrative credentials.
    pub async fn reconfigure(&self, topology: Topology) -> Result<()> {
        self.call(Call::Reconfigure(topology)).await.map(drop)
    }
}
