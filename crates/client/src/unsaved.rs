//! Keeping the bytes of a file that was not saved.

use plait_model::lost::{self, Unsaved};
use plait_model::{Change, Path};
use tokio::io::AsyncRead;

use crate::{Pending, Result, Session, Upload};

impl Upload {
    /// In the place of [`Self::commit`], stores the bytes where only `plait lost` finds them. `path` stays as it is.
    /// If a part of the upload has failed, it stores those before.
    pub async fn keep(mut self, path: impl AsRef<[u8]>, why: &str) -> Result<Pending> {
        let (session, path) = (self.session().clone(), Path::file(path)?);
        let why = why[..why.floor_char_boundary(lost::WHY)].to_owned();
        let time = session.site_time().await?;
        let record =
            Unsaved::record(time, session.port().act(|machine, _| machine.unique_number()), session.id());
        self.mend();
        self.store(record, |pieces| Change::Unsaved(Unsaved { path, why, pieces }.into())).await
    }
}

impl Session {
    /// [`Upload::keep`] for all that `source` gives. It returns once that is acknowledged.
    pub async fn keep(&self, path: impl AsRef<[u8]>, why: &str, source: impl AsyncRead) -> Result<()> {
        let (path, mut upload) = (Path::file(path)?, self.upload());
        upload.write_from(source).await?;
        upload.keep(path, why).await?.await
    }
}
