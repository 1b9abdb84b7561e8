//! One file made of the stored bytes of others. No data is copied.

use futures::{StreamExt, TryStreamExt, stream};
use plait_model::change::MovedData;
use plait_model::query::File;
use plait_model::{Attrs, Change, Path, limits};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;

use super::parts;
use crate::{Pending, Reader, Result, Session};

/// How many layouts are asked for at once.
const AT_ONCE: usize = 32;

/// Some files' bytes, one after another, as a fixed view shows them.
pub struct Concatenation {
    view: Reader,
    files: Vec<File>,
    /// [`MovedData::losses`], from before the layouts were read.
    losses: u32,
}

impl Reader {
    /// `None` if the files have more pieces than one record holds.
    pub async fn concatenation(&self, paths: &[Path]) -> Result<Option<Concatenation>> {
        let (losses, view) = (self.session().port().inspect(|machine| machine.losses()), self.fixed().await?);
        let (mut files, mut pieces) = (Vec::new(), 0);
        let layouts: Vec<_> = paths.iter().map(|path| view.clone().existing_layout(path)).collect();
        let mut layouts = stream::iter(layouts).buffered(AT_ONCE);
        while let Some(file) = layouts.try_next().await? {
            pieces += file.pieces.len();
            if pieces > limits::PIECES {
                return Ok(None);
            }
            files.push(file);
        }
        Ok(Some(Concatenation { view, files, losses }))
    }

    async fn existing_layout(self, path: &Path) -> Result<File> {
        self.whole_layout(self.layout(path.clone()).await?.ok_or_else(|| Error::NotFound(path.clone()))?)
            .await
    }
}

impl Concatenation {
    /// Queues a put of these bytes. Any session on the container can make it.
    pub async fn copy(self, session: &Session, to: &Path, attrs: Attrs) -> Result<Pending> {
        self.queue(session, to, attrs, Vec::new()).await
    }

    /// Likewise, but the same operation takes the files from their paths, and deletes some `others`.
    pub async fn rename(
        self,
        session: &Session,
        to: &Path,
        attrs: Attrs,
        others: Vec<Path>,
    ) -> Result<Pending> {
        let mut edits = Vec::new();
        for File { stat, pieces, moved, .. } in &self.files {
            let departures = parts::departures(stat, moved.clone(), &MovedData::of(pieces, self.losses));
            edits.extend(departures.into_iter().map(|change| Edit { path: stat.path.clone(), change }));
        }
        edits.extend(others.into_iter().map(|path| Edit { path, change: Change::Delete }));
        self.queue(session, to, attrs, edits).await
    }

    async fn queue(
        self,
        session: &Session,
        to: &Path,
        attrs: Attrs,
        mut edits: Vec<Edit>,
    ) -> Result<Pending> {
        let (mut pieces, mut vouchers) = (Vec::new(), Vec::new());
        for file in self.files {
            pieces.extend(file.pieces);
            vouchers.extend(file.vouchers);
        }
        let change = Change::Put { attrs, pieces };
        change.check().map_err(Error::Invalid)?;
        edits.insert(0, Edit { path: to.clone(), change });
        session.queue(Draft { edits, vouchers, lease: self.view.lease, ..Draft::default() }).await
    }
}
