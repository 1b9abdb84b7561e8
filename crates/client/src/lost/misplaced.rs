//! The files of a placed container that a node took while it did not know of the placement.
//!
//! They are ordinary files of the default zone, or of one that the site has left. No other session on the container looks there,
//! and no other site has them.

use std::collections::BTreeSet;
use std::time::Duration;

use plait_model::access::ANY_CONTAINER;
use plait_model::cut::Elsewhere;
use plait_model::lost::{Form, Group, Id};
use plait_model::status::{Placed, Status};
use plait_model::topology::{Departure, ZoneId};
use plait_model::{Kind, LaneId, OrderKey, Path, Position, Time};
use plait_protocol::wire::client::{Call, Value, ZoneChoice};

use super::{LostWrite, LostWrites, unexpected};
use crate::{ClientConfig, Error, Options, Reader, Result, Session, Stat};

const WHY: &str =
    "a node with an old disk took it before it knew of the container's placement; only this site has it";

/// The writes in old copies that the other sites are sure to have.
pub struct Shipped {
    /// When the site left. A later write can have an earlier time, if its clocks are behind.
    left_at: Time,
    published: Elsewhere,
    /// `None` in the default zone, whose batches leave the site without these writes.
    departure: Option<Departure>,
}

impl Shipped {
    async fn has(&self, reader: &Reader, path: &Path, write: OrderKey) -> Result<bool> {
        if write.time > self.left_at {
            return Ok(false);
        }
        let step = reader.steps_from(path, write, 1).await?.steps.pop().filter(|step| step.key == write);
        Ok(step.is_some_and(|step| self.contains(step.position)))
    }

    /// Whether the write came from another site, or one has published it.
    fn contains(&self, write: Position) -> bool {
        self.departure.is_some_and(|it| {
            write.lane.author().site != it.id || self.published.0.values().any(|cut| cut.contains(write))
        })
    }
}

/// A directory that exists only through its children is no write.
pub async fn describe(reader: &Reader, stat: Stat, shipped: &Shipped) -> Result<Option<LostWrite>> {
    let Some(last) = stat.last else { return Ok(None) };
    if shipped.has(reader, &stat.path, last).await? {
        return Ok(None);
    }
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
        source: reader.session().source(),
        is_misplaced_file: true,
    }))
}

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

    /// For a session outside its container's zone: the lost writes there, and the files that no other site is known to have
    /// had when this one left.
    pub async fn lost_with_files(&self, left_at: Time) -> Result<LostWrites> {
        let Value::Elsewhere(published) = self.call(Call::Elsewhere).await?.value else {
            return Err(unexpected());
        };
        let lost = self.lost_in_its_zone().await?;
        let shipped = Shipped { left_at, published, departure: self.source().1 };
        Ok(LostWrites { files: Some((lost.reader.list("", true)?, shipped)), ..lost })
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

    /// Those of the placed containers that have such files.
    pub(crate) async fn misplaced(&self, placed: &[Placed]) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for container in self.containers_in_its_zone(false).await? {
            let container = container.to_string();
            if placed.iter().any(|it| it.containers.contains(&container))
                && let Some(session) = self.visit(ZoneId::DEFAULT, &container, self.1.timeout).await?
                && session.latest().list("", false)?.next().await?.is_some()
            {
                found.push(container);
            }
        }
        Ok(found)
    }
}
