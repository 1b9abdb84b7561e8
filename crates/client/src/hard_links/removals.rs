//! A writer may know only the name of a hard link that is about to be removed. So the removal is followed by a departure
//! that leads to a name which stays, and the writes that it has not seen are forwarded as after a rename.

use plait_model::change::MovedData;
use plait_model::late::Target;
use plait_model::query::{File, Stat};
use plait_protocol::session::Draft;

use crate::rename::parts::departures;
use crate::{Reader, Result, Session};

/// A name of a hard link, as it was before the others were caught up with it.
pub struct Leaving {
    view: Reader,
    file: File,
}

/// Says where the file lives on.
pub struct Handover(Vec<Draft>);

impl Session {
    /// `None` if the name is no longer that of `file`.
    pub async fn leaving(&self, file: &Stat) -> Result<Option<Leaving>> {
        let mut view = self.latest();
        let found = view.request_file(plait_protocol::wire::client::Read::Layout(file.path.clone())).await?;
        let Some(found) = found.filter(|now| now.stat.is_link_of(file)) else { return Ok(None) };
        Ok(Some(Leaving { file: view.whole_layout(found).await?, view }))
    }
}

impl Leaving {
    /// `names` have been caught up since. `None` if it is the last.
    pub fn to(self, names: &[Stat]) -> Option<Handover> {
        let Self { view, file: File { stat, moved, .. } } = self;
        let heir = names.iter().find(|name| name.path != stat.path && name.is_link_of(&stat))?;
        let target =
            Target { path: heir.path.clone(), born: heir.lineage.opening(), unlisted: Default::default() };
        let changes = departures(&stat, moved, &MovedData::default()).into_iter();
        Some(Handover(changes.map(|it| view.removal(&stat.path, it.leading_to(target.clone()))).collect()))
    }
}

impl Handover {
    /// Follows the delete or the replacement of the name, while that is still claimed.
    pub async fn store(self, session: &Session) -> Result<()> {
        for draft in self.0 {
            session.queue(draft).await?.await?;
        }
        Ok(())
    }
}
