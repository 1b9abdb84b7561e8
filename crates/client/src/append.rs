//! A file that is open for appending. It stays that file, whatever takes its path later.

use bytes::Bytes;
use plait_model::query::Stat;
use plait_model::{OrderKey, Path};
use plait_protocol::Error;

use crate::port::unexpected;
use crate::{Claim, Hold, Place, Purpose, Result, Session, Write};

pub struct Appender {
    session: Session,
    pub path: Path,
    born: OrderKey,
    /// When it was opened.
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
            Ok(Appender { session, path, born, size })
        };
        Claim::during(Some(claim), opening).await
    }
}

impl Appender {
    /// One atomic append. [`Error::Stale`] once the site knows that the file was replaced, deleted or renamed,
    /// unless the rename took this append along, and the file's other names have it too.
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<()> {
        let write = Write::ToFile { born: self.born, offset: None };
        if self.file().await?.is_some() {
            let pending = self.session.start(&self.path, write, data).await?;
            let key = pending.key();
            pending.await?;
            self.session.meet_renames_if_prompt(&self.path).await?;
            if let Some(file) = self.file().await? {
                // A refusal would tell the caller that nothing was stored, and that it may try again.
                return self.reach_links(&file).await.map_err(|error| match error {
                    Error::OverQuota(_) | Error::NoSpace(_) => Error::Unavailable(format!(
                        "the append is stored, but the file's other names lack it: {error}"
                    )),
                    error => error,
                });
            } else if self.session.was_carried(&self.path, self.born, key).await? {
                // The rename of a busy hard link can go ahead before its other names have the append.
                let names = self.session.last_names(&self.path, self.born, key).await?;
                if names.iter().all(|name| name.history() == names[0].history()) {
                    return Ok(());
                }
            }
        }
        Err(Error::Stale(self.path.clone()))
    }

    /// Gives the appends to the names that the file has got since it was opened.
    async fn reach_links(&self, file: &Stat) -> Result<()> {
        let Some(links) = self.session.claim_links(file).await? else { return Ok(()) };
        let levelling = async {
            let view = self.session.view().await?;
            let mut names = view.hard_links(&self.path, file.ties.names()).await?;
            self.session.level(&view, &mut names).await
        };
        for name in Claim::during(Some(links), levelling).await? {
            self.session.meet_renames_if_prompt(&name).await?;
        }
        Ok(())
    }

    async fn file(&self) -> Result<Option<Stat>> {
        let found = self.session.latest().stat_many([&self.path]).await?.pop().flatten();
        Ok(found.filter(|found| found.lineage.continues(self.born)))
    }
}
