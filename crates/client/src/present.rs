//! A site has one present: a call that asks for it sees every write that had returned there, through any session.
//!
//! The question goes beside the call's first look, which is made again only if the answer brings a later cut.

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::path::ancestors;
use plait_model::{CutName, Kind, Path};
use plait_protocol::wire::client::Call;
use plait_protocol::wire::unpublished::MOST_PATHS;

use crate::port::unexpected;
use crate::read::ViewName;
use crate::{Reader, Result, Session, Siblings};

impl Reader {
    async fn meets_a_link(&self, names: &[Path]) -> Result<bool> {
        let mut found = self.stat_many(names).await?;
        // Where something is, all above it are directories.
        let missing = names.iter().zip(&found).filter(|(_, stat)| stat.is_none());
        let above: BTreeSet<_> = missing.flat_map(|(name, _)| ancestors(name.as_bytes())).collect();
        if !above.is_empty() {
            found.extend(self.stat_many(above).await?);
        }
        Ok(found.iter().flatten().any(|stat| stat.kind == Kind::Symlink))
    }
}

impl Session {
    /// From now on it is never behind the other sessions that have joined: its views have what they have written or seen.
    pub fn join(&self, siblings: Arc<Siblings>) {
        self.port().step(|machine, _| machine.join(siblings));
    }

    /// Makes later views have all that the site has published, and every write at, above or below these paths that has
    /// returned there. It waits for a cut only if there is such a write, and never for another site. Gives a cut that will do.
    pub async fn await_returned(&self, paths: &[Path]) -> Result<CutName> {
        let paths = if paths.len() > MOST_PATHS { vec![Path::default()] } else { paths.to_vec() };
        self.call(Call::Returned(paths)).await?.mark.ok_or_else(unexpected)
    }

    /// Likewise for names that may lead through symbolic links. A link's target may be anywhere.
    pub async fn await_present(&self, names: &[Path]) -> Result<()> {
        if self.is_snapshot() {
            return Ok(());
        } else if names.len() <= MOST_PATHS && !names.iter().any(Path::is_root) {
            let look = |view: Reader| async move { view.meets_a_link(names).await };
            if !self.look_at_present(names, look).await?.0? {
                return Ok(());
            }
        }
        self.await_returned(&[Path::default()]).await.map(drop)
    }

    /// Makes later views have the session's writes that are under way, whichever caller has made them.
    pub async fn await_own_writes(&self) -> Result<()> {
        self.port().drain(self.1.timeout).await
    }

    /// A `read` that shows the present state of `path`, whoever has written it.
    pub async fn at_present<F: Future>(&self, path: &Path, read: impl Fn() -> F) -> Result<F::Output> {
        let asking = async {
            let refreshing = async { if self.is_early() { self.refresh().await } else { Ok(()) } };
            futures::try_join!(self.await_returned(std::slice::from_ref(path)), refreshing).map(drop)
        };
        self.read_beside(asking, read).await
    }

    /// Likewise for a `look` that reads only through its reader. Also gives the view that each response came from.
    pub(crate) async fn look_at_present<F: Future>(
        &self,
        paths: &[Path],
        look: impl Fn(Reader) -> F,
    ) -> Result<(F::Output, Vec<ViewName>)> {
        let looking = async { Ok(self.latest().noting_views(&look).await) };
        let (cut, (found, views)) = futures::try_join!(self.await_returned(paths), looking)?;
        let covers =
            |(mark, _): &ViewName| mark.is_some_and(|it| it.term == cut.term && it.round >= cut.round);
        match !views.is_empty() && views.iter().all(covers) {
            true => Ok((found, views)),
            false => Ok(self.latest().noting_views(&look).await),
        }
    }
}
