//! Within a site, a rename fetches the appends that it missed from their [late files](plait_model::late).
//!
//! A writer and a renamer each announce what they did, and only then look for the other. So either the writer
//! learns of the rename before it confirms, or the renamer finds the write. If neither can ask, the late file stays.
//!
//! Writes at an offset always stay there. The rename may have missed a truncation too, of which a late file knows
//! nothing, and without it they would mix two versions of the file.

use std::time::Duration;

use plait_model::late::{self, Writes};
use plait_model::query::{File, Stat};
use plait_model::{Change, Kind, OrderKey, Path, limits, path};
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;

use super::{Relocation, parts};
use crate::{Result, Session};

/// How long a call waits for a word that decides only in which file a write ends up.
const PATIENCE: Duration = Duration::from_secs(2);

/// The regular files that a rename takes.
#[derive(Default)]
pub struct Taken(Vec<Path>);

impl Taken {
    pub fn note(&mut self, stat: &Stat) {
        // What is late at a file that an earlier rename left behind may be meant for the one that it took.
        self.0.extend((stat.kind == Kind::File && stat.lineage.taken.is_none()).then(|| stat.path.clone()));
    }
}

/// A directory's rename is announced under the outermost directory above it.
fn outermost(path: &Path) -> Path {
    path::ancestors(path.as_bytes()).last().and_then(|top| Path::file(top).ok()).unwrap_or(path.clone())
}

async fn if_prompt<T>(call: impl Future<Output = Result<T>>) -> Option<T> {
    tokio::time::timeout(PATIENCE, call).await.ok()?.ok()
}

impl Session {
    /// For a writer of `path`: tells renamers of its writes, and makes later views have the renames that missed them.
    pub(crate) async fn meet_renames(&self, path: &Path) {
        if_prompt(async {
            self.announce(path).await?;
            futures::try_join!(self.await_announced(path), self.await_announced(&outermost(path)))
        })
        .await;
    }

    /// Makes later views have the writes that were confirmed at or below `path`. Says whether a read that began with
    /// this call may lack some, unless the site was silent.
    async fn meet_writers(&self, path: &Path, is_dir: bool) -> Option<bool> {
        match is_dir {
            true => if_prompt(self.await_site()).await.map(|()| true),
            false => if_prompt(self.await_announced(path)).await,
        }
    }

    /// A rename that takes along all that the site's writers have had confirmed through open files.
    pub(crate) async fn rename_with_writers(
        &self,
        [from, to]: [&[u8]; 2],
        kind: Relocation,
        is_dir: bool,
        mut each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        self.check_writable()?;
        let (from, to, mut taken) = (Path::dir(from)?, Path::dir(to)?, Taken::default());
        // Of two directories that move to one name, the second must find the first there.
        let claim = if is_dir { Some(self.reserve(&to).await?) } else { None };
        let news = async { self.meet_writers(&from, is_dir).await == Some(true) };
        let each = |stat: &Stat| each(stat).map(|()| taken.note(stat));
        let key = self.relocate_after(news, [from.as_bytes(), to.as_bytes()], kind, each).await?;
        if let Some(claim) = claim {
            claim.release().await?;
        }
        if let Some(key) = key {
            if_prompt(self.announce(&if is_dir { outermost(&from) } else { from.clone() })).await;
            if self.meet_writers(&from, is_dir).await.is_some() {
                self.fetch_late([&from, &to], key, taken).await;
            }
        }
        Ok(key)
    }

    /// Moves the late appends that the view shows to the files that the rename with this key made, and gives those
    /// files and the late ones. The rename has succeeded whatever happens here, and the writes are in one or the other.
    pub async fn fetch_late(&self, ends: [&Path; 2], key: OrderKey, taken: Taken) -> Vec<Path> {
        let mut changed = Vec::new();
        if let Err(error) = self.fetch_each(ends, key, taken, &mut changed).await {
            tracing::warn!("writes that the rename of {:?} missed may stay in late files: {error}", ends[0]);
        }
        changed
    }

    async fn fetch_each(
        &self,
        [from, to]: [&Path; 2],
        key: OrderKey,
        Taken(files): Taken,
        changed: &mut Vec<Path>,
    ) -> Result<()> {
        let container = self.0.container.as_str().as_bytes();
        let late_of = |old: &Path| Writes::Appended.path(container, old.as_bytes(), key.time);
        let mut found = match &files[..] {
            [] => Vec::new(),
            [file] => Vec::from_iter(self.latest().stat_many([late_of(file)]).await?.into_iter().flatten()),
            _ => self.latest().list(from, true)?.collect().await?,
        };
        found.retain(|stat| late::hash_in(stat.path.as_bytes()).is_some());
        for file in files.iter().take_while(|_| !found.is_empty()) {
            let late = late_of(file);
            if found.iter().any(|stat| stat.path == late) {
                let target = file.below(from).map_or(Ok(to.clone()), |rest| to.join(rest))?;
                changed.extend([late.clone(), target.clone()]);
                self.fetch(late, target, key).await?;
            }
        }
        Ok(())
    }

    /// One atomic change, or none if the target has gone or the writes are too many for that.
    async fn fetch(&self, late: Path, target: Path, born: OrderKey) -> Result<()> {
        let view = self.view().await?;
        let (Some(file), Some(now)) =
            (view.layout(late.clone()).await?, view.stat_many([&target]).await?.pop().flatten())
        else {
            return Ok(());
        };
        let File { stat, pieces, moved, vouchers } = view.whole_layout(file).await?;
        let Ok([departure]) = <[_; 1]>::try_from(parts::departures(&stat, moved)) else { return Ok(()) };
        if now.lineage.born != Some(born) || pieces.len() > limits::PIECES {
            return Ok(());
        }
        let edits = vec![
            Edit { path: target, change: Change::Append { pieces }.to_file(born) },
            Edit { path: late, change: departure },
        ];
        let draft = Draft { vouchers, edits, lease: view.lease.clone(), ..Draft::default() };
        self.queue_whole(vec![draft], self.0.timeout).await?.await
    }
}
