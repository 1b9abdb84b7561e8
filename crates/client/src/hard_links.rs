//! The other names of a hard link, for writes by name. Each name is a file of its own at the site.

use plait_model::query::Stat;
use plait_protocol::Error;

use crate::{Reader, Result};

impl Reader {
    /// The names that `file` lists and that are still its links. It costs nothing for a file that was never linked.
    pub(crate) async fn other_names(&self, file: &Stat) -> Result<Vec<Stat>> {
        if file.ties.names().is_empty() {
            return Ok(Vec::new());
        }
        let found = self.stat_many(file.ties.names()).await?.into_iter().flatten();
        let names: Vec<_> = found.filter(|other| other.is_akin_to(file)).collect();
        if file.ties.lacks_names && !names.is_empty() {
            let path = &file.path;
            return Err(Error::Invalid(format!("{path:?} has too many hard links to be changed in place")));
        }
        Ok(names)
    }

    /// Comes before a change of a file's bytes, which would reach only this name.
    pub async fn refuse_hard_link(&self, file: &Stat) -> Result<()> {
        match self.other_names(file).await?.first() {
            None => Ok(()),
            Some(Stat { path: other, .. }) => Err(Error::Invalid(format!(
                "{:?} is a hard link to {other:?}; change it through a mount, or replace it with a copy",
                file.path
            ))),
        }
    }
}
