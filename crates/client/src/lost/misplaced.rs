//! The files of a placed container that a node took while it did not know of the placement.
//!
//! They are ordinary files of the default zone, or of one that the site has left. No other session on the container looks there,
//! and no other site has them.

mod entries;

use std::collections::BTreeSet;
use std::time::Duration;

use plait_model::Time;
use plait_model::access::ANY_CONTAINER;
use plait_model::status::{Placed, Status};
use plait_model::topology::ZoneId;
use plait_protocol::wire::client::{Call, ZoneChoice};

pub use self::entries::{Entries, Misplaced};
use super::LostWrites;
use crate::{ClientConfig, Error, Options, Result, Session};

/// A session on the container in each place where the site may have such files. The other sites have what is there up to
/// the time beside it.
pub async fn sessions(
    config: &ClientConfig,
    container: &str,
    timeout: Duration,
) -> Result<Vec<(Session, Time)>> {
    let mut sessions = Vec::new();
    let misplaced = (ZoneChoice::Named(ZoneId::DEFAULT), 0);
    for (choice, after) in [misplaced].into_iter().chain(old_copies(config, container, timeout).await?) {
        sessions
            .extend(Session::open_if_here(config, choice, container, timeout).await?.map(|it| (it, after)));
    }
    Ok(sessions)
}

/// The container's old copies that may have acknowledged writes of their own, and when the site left each.
async fn old_copies(
    config: &ClientConfig,
    container: &str,
    timeout: Duration,
) -> Result<Vec<(ZoneChoice, Time)>> {
    let main = Session::open(config, ANY_CONTAINER, Options { timeout, ..Options::default() }).await?;
    let (topology, mut found) = (main.topology().await?, Vec::new());
    let Some(site) = topology.site_named(&config.site) else { return Ok(found) };
    for (departure, entry) in Vec::from_iter(topology.departures(site.id)) {
        if departure.zone != topology.zone_of(container) {
            continue;
        } else if entry.left_with_proof() {
            let leftovers = main.ask_leftovers(Call::OldCopies).await?;
            let may_keep = |node| leftovers.old_copies.get(&node).is_none_or(|it| it.contains(&departure));
            let machines =
                BTreeSet::from_iter(site.members().filter(|it| may_keep(it.0)).map(|it| &it.1.machine));
            // One machine, such as one that was down when the site left, acknowledges nothing.
            if machines.len() < 2 {
                continue;
            } else if !leftovers.is_kept(departure) {
                return Err(Error::Unavailable(format!(
                    "nodes that are down may have old copies of {container}"
                )));
            }
        }
        found.push((ZoneChoice::Left(departure), entry.left_at));
    }
    Ok(found)
}

impl LostWrites {
    /// Only what the site has taken of a placed container by mistake, which it need not keep. `None` if that is nothing.
    pub async fn misplaced(
        config: &ClientConfig,
        container: &str,
        timeout: Duration,
    ) -> Result<Option<Self>> {
        let (mut all, mut unlisted) = (None, None);
        for (session, after) in sessions(config, container, timeout).await? {
            // A placed container waits for no other site, as the default zone may.
            if session.zone() == ZoneId::DEFAULT && session.site_is_waiting().await? {
                unlisted = Some(Error::Unavailable(format!(
                    "the site cannot tell whether it has misplaced files of {container} until it hears another"
                )));
            } else if session.was_written().await? || session.has_unsaved_files().await? {
                all = Some(Self { rest: all.map(Box::new), ..session.lost_with_files(after).await? });
            }
        }
        match all {
            Some(all) => Ok(Some(Self { unlisted, ..all })),
            None => unlisted.map_or(Ok(None), Err),
        }
    }
}

impl Session {
    /// Their records lie outside the container.
    async fn has_unsaved_files(&self) -> Result<bool> {
        Ok(!self.lost_in_its_zone().await?.next_page().await?.is_empty())
    }

    /// For a session outside its container's zone: the lost writes there, and the changes that no other site is known to have
    /// had when this one left.
    pub async fn lost_with_files(&self, left_at: Time) -> Result<LostWrites> {
        let lost = self.lost_in_its_zone().await?;
        Ok(LostWrites { misplaced: Some(Entries::new(lost.reader.clone(), left_at).await?), ..lost })
    }

    /// Clears [`Placed::has_old_copies`] where no running node has any.
    pub async fn find_old_copies(&self, status: &mut Status) {
        if status.placed.iter().any(|it| it.has_old_copies)
            && let Ok(leftovers) = self.ask_leftovers(Call::OldCopies).await
        {
            for placed in &mut status.placed {
                placed.has_old_copies =
                    leftovers.old_copies.values().flatten().any(|it| it.zone == placed.placement);
            }
        }
    }

    /// Those of the placed containers that have such changes.
    pub(crate) async fn misplaced(&self, placed: &[Placed]) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for container in self.containers_in_its_zone(false).await? {
            let container = container.to_string();
            if placed.iter().any(|it| it.containers.contains(&container))
                && let Some(session) = self.visit(ZoneId::DEFAULT, &container, self.1.timeout).await?
                && !Entries::new(session.latest(), 0).await?.next_page().await?.is_empty()
            {
                found.push(container);
            }
        }
        Ok(found)
    }
}
