//! The files of a placed container that a node took while it did not know of the placement.
//!
//! They are ordinary files of the default zone, or of one that the site has left. No other session on the container looks there,
//! and no other site has them.

use std::time::Duration;

use plait_model::access::ANY_CONTAINER;
use plait_model::lost::{Form, Group, Id};
use plait_model::status::{Placed, Status};
use plait_model::topology::{MembershipState, ZoneId};
use plait_model::{Kind, LaneId, Time};
use plait_protocol::wire::client::ZoneChoice;

use super::{LostWrite, LostWrites};
use crate::{ClientConfig, Options, Reader, Result, Session, Stat};

const REFUSES_IN: Duration = Duration::from_secs(3);
const WHY: &str =
    "a node with an old disk took it before it knew of the container's placement; only this site has it";

/// A directory that exists only through its children is no write.
pub async fn describe(reader: &Reader, stat: Stat, after: Time) -> Result<Option<LostWrite>> {
    let Some(last) = stat.last.filter(|it| it.time > after) else { return Ok(None) };
    let (user, group) = (reader.last_change(&stat).await?.and_then(|it| it.user), Group::Displaced(last));
    let form = match stat.kind {
        Kind::Directory => Form::Directory,
        Kind::Symlink => Form::Symlink,
        _ => Form::File,
    };
    Ok(Some(LostWrite {
        id: Id::of(&stat.path, group, last.time),
        path: stat.path.clone(),
        user,
        time: last.time,
        why: WHY.into(),
        form,
        size: stat.size,
        log: (LaneId(0), 0),
        record: stat.path,
        group,
        zone: reader.session().zone(),
        is_misplaced_file: true,
    }))
}

/// A session on the container in each place where the site may have such files.
pub async fn sessions(config: &ClientConfig, container: &str, timeout: Duration) -> Result<Vec<Session>> {
    let mut sessions = Vec::new();
    for choice in [ZoneChoice::Named(ZoneId::DEFAULT), ZoneChoice::Left] {
        sessions.extend(Session::open_if_here(config, choice, container, timeout).await?);
    }
    Ok(sessions)
}

impl LostWrites {
    /// Only what the site has taken of a placed container by mistake, which it need not keep. `None` if that is nothing.
    pub async fn misplaced(
        config: &ClientConfig,
        container: &str,
        timeout: Duration,
    ) -> Result<Option<Self>> {
        let mut all = None;
        for session in sessions(config, container, timeout).await? {
            // A placed container waits for no other site, as the default zone may.
            let is_waiting = session.zone() == ZoneId::DEFAULT && session.site_is_waiting().await?;
            if !is_waiting && session.was_written().await? {
                let lost = session.lost_in_its_zone().await?;
                let after =
                    if session.zone() == ZoneId::DEFAULT { 0 } else { left_at(config, container).await? };
                all = Some(Self {
                    files: Some((lost.reader.list("", true)?, after)),
                    rest: all.map(Box::new),
                    ..lost
                });
            }
        }
        Ok(all)
    }
}

async fn left_at(config: &ClientConfig, container: &str) -> Result<Time> {
    let topology = Session::open(config, ANY_CONTAINER, Options::default()).await?.topology().await?;
    let (zone, here) =
        (topology.zone(topology.zone_of(container)), topology.site_named(&config.site).map(|it| it.id));
    let left = zone
        .into_iter()
        .flat_map(|it| &it.sites)
        .find(|it| Some(it.site) == here && it.state == MembershipState::Left);
    Ok(left.map_or(0, |it| it.left_at))
}

impl Session {
    /// Clears [`Placed::has_old_copies`] where no running node has any. It asks each, since one that was down keeps its own.
    pub async fn find_old_copies(&self, status: &mut Status) {
        for placed in status.placed.iter_mut().filter(|it| it.has_old_copies) {
            let running = status.nodes.iter().filter(|node| node.up);
            let asks = Vec::from_iter(running.map(|node| self.has_old_copies(placed, &node.address)));
            placed.has_old_copies = futures::future::join_all(asks).await.contains(&true);
        }
    }

    async fn has_old_copies(&self, placed: &Placed, address: &str) -> bool {
        let Some((config, container)) = self.0.config.get().zip(placed.containers.first()) else {
            return false;
        };
        let config = ClientConfig { nodes: vec![address.into()], ..ClientConfig::clone(config) };
        // A node without any says so at once. One that has them alone may not answer.
        !matches!(Self::open_if_here(&config, ZoneChoice::Left, container, REFUSES_IN).await, Ok(None))
    }

    /// Those of the placed containers that have such files.
    pub(crate) async fn misplaced(&self, placed: &[Placed]) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for container in self.containers_in_its_zone(false).await? {
            let container = container.to_string();
            if placed.iter().any(|it| it.containers.contains(&container))
                && let Some(session) = self.visit(ZoneId::DEFAULT, &container, self.0.timeout).await?
                && session.latest().list("", false)?.next().await?.is_some()
            {
                found.push(container);
            }
        }
        Ok(found)
    }
}
