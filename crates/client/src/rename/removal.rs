//! A delete that takes only what its writer has seen.

use plait_model::change::MovedData;
use plait_model::query::{File, Stat};
use plait_model::{Moved, OrderKey, Path};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Read;

use super::parts;
use crate::{Pending, Reader, Result, Session};

/// It spares every write that its view lacked, so also another file that has taken the path.
pub struct Removal {
    /// The record that it takes.
    pub stat: Stat,
    drafts: Vec<Draft>,
}

impl Reader {
    /// What a [`plait_model::Change::MovedAway`] has to name to remove the directory at `path`, and nothing that takes its place.
    /// That uncovers no bytes, so it needs no lease.
    pub async fn dir_as_seen(&self, path: &Path) -> Result<Moved> {
        let mut view = self.clone();
        match view.request_file(Read::Layout(path.clone())).await? {
            Some(dir) if dir.stat.is_dir() => Ok(view.whole_layout(dir).await?.moved),
            Some(_) => Err(Error::NotDirectory(path.clone())),
            // One that names no key at all stands for the arrival of a directory.
            None => Ok(Moved { through: Some(OrderKey::default()), seen: Vec::new() }),
        }
    }

    /// `None` if the path has no record.
    pub async fn removal_of(&self, path: &Path) -> Result<Option<Removal>> {
        let mut view = self.clone();
        let Some(file) = view.request_file(Read::Layout(path.clone())).await? else { return Ok(None) };
        let File { stat, moved, .. } = view.whole_layout(file).await?;
        let changes = parts::departures(&stat, moved, &MovedData::default()).into_iter();
        Ok(Some(Removal {
            drafts: changes.map(|change| view.removal(path, change.split_file().0)).collect(),
            stat,
        }))
    }
}

impl Removal {
    /// The session must have seen the view.
    pub async fn start(mut self, session: &Session) -> Result<Pending> {
        let last = self.drafts.pop().expect("a file has a departure");
        for draft in self.drafts {
            session.queue(draft).await?.await?;
        }
        session.queue(last).await
    }
}
