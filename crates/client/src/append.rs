//! A file that is open for appending. It stays that file, wherever it moves and whatever takes its path.

use bytes::Bytes;
use futures::lock::Mutex;
use plait_model::Path;
use plait_model::change::Amendment;
use plait_protocol::Error;

use crate::port::unexpected;
use crate::{Claim, Hold, OpenFile, Place, Purpose, Result, Session, Write};

pub struct Appender {
    session: Session,
    file: Mutex<OpenFile>,
    /// When it was opened.
    pub path: Path,
    pub size: u64,
}

impl Session {
    /// Opens the file that `name` leads to, and makes it if there is none. Writers who do so at once all keep their appends.
    pub async fn appender(&self, name: impl AsRef<[u8]>) -> Result<Appender> {
        let (claim, mut places) = self.claim_places(&[(name.as_ref(), Purpose::Edit, Hold::Shared)]).await?;
        let opening = async {
            let Place { path, stat, .. } = places.pop().ok_or_else(unexpected)?;
            let session = self.keeping_open();
            let (born, size) = match stat {
                Some(found) => (found.lineage.born.ok_or_else(unexpected)?, found.size),
                None => {
                    let made = session.start(&path, Write::Append, Bytes::new()).await?;
                    let born = made.key();
                    made.await.map(|()| (born, 0))?
                }
            };
            let file = OpenFile::new(vec![(path.clone(), born)]).into();
            Ok(Appender { session, file, path, size })
        };
        Claim::during(Some(claim), opening).await
    }
}

impl Appender {
    /// One atomic append. [`Error::Stale`] once the site knows that the file was replaced or deleted.
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<()> {
        let (session, file) = (&self.session, &mut *self.file.lock().await);
        let meet = |path| async move { session.meet_renames_if_prompt(&path).await };
        if file.confirm(session, None, |path, _| meet(path)).await?.names.is_empty() {
            return Err(file.stale());
        }
        file.write(session, Amendment::Append { pieces: Vec::new() }, data.into()).await?;
        // A refusal would tell the caller that nothing was stored, and that it may try again.
        file.sync(session, meet).await.map_err(|error| match error {
            Error::OverQuota(_) | Error::NoSpace(_) => {
                Error::Unavailable(format!("the append is stored, but a name of the file lacks it: {error}"))
            }
            error => error,
        })
    }
}
