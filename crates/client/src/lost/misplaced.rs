//! The files of a placed container that a node took while it did not know of the placement.
//!
//! They are ordinary files of the default zone, where no session on that container looks, and only at the node's site.

use plait_model::lost::{Form, Group, Id};
use plait_model::status::Placed;
use plait_model::topology::ZoneId;
use plait_model::{Kind, LaneId};

use super::{LostWrite, LostWrites};
use crate::{Reader, Result, Session, Stat};

const WHY: &str =
    "a node with an old disk took it before it knew of the container's placement; only this site has it";

/// A directory that exists only through its children is no write.
pub async fn describe(reader: &Reader, stat: Stat) -> Result<Option<LostWrite>> {
    let Some(last) = stat.last else { return Ok(None) };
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
        zone: ZoneId::DEFAULT,
        is_misplaced_file: true,
    }))
}

impl Session {
    /// For a session on a placed container that was [opened in](Self::connect_in) the default zone: all that is there.
    pub async fn lost_by_placement(&self) -> Result<LostWrites> {
        let lost = self.lost_in_its_zone().await?;
        Ok(LostWrites { files: Some(lost.reader.list("", true)?), ..lost })
    }

    /// A session on its container in the default zone, if it is placed and the site has that zone.
    pub(super) async fn in_default_zone(&self) -> Result<Option<Session>> {
        match self.zone().is_placed() {
            true => self.visit(ZoneId::DEFAULT, self.container().as_str(), self.0.timeout).await,
            false => Ok(None),
        }
    }

    /// Those of the placed containers that have such files.
    pub(crate) async fn misplaced(&self, placed: &[Placed]) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for container in self.containers_in_its_zone().await? {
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
