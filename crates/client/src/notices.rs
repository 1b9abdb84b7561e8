//! Tells the site's mounts of changes that were made elsewhere than in a mount.
//!
//! A mount asks the voters of a name, of its directory's [entries](entries_of) and of [what lies above](key_above), unless
//! it has a lease. So a writer announces its changes under those, and recalls the leases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use plait_model::path::{ancestors, hash};
use plait_model::{Change, Kind, Path};
use plait_protocol::wire::client::Edit;
use plait_protocol::wire::read_leases::{Notice, Scope, TERM};

use crate::{Reader, Result, Session};

/// No read lease lasts so long. A write stands whether or not the voters answer.
const PATIENCE: Duration = TERM.saturating_add(Duration::from_millis(500));
/// One notice has room for so many names. With more, it is for the whole directory.
const FEW: usize = 2;
const AT_ONCE: usize = 256;

/// Stands for the names in `dir`, and has their voter group unless that path is too long. A file with this path would only
/// make its callers wait for more.
pub fn entries_of(dir: &Path) -> Path {
    let name = format!("entries of {:x}", hash("", dir.as_bytes()));
    dir.join(&name).or_else(|_| Path::file(&name)).expect("it is a short name")
}

/// Where changes of many names at once are announced: under the outermost directory above them, or else for the root.
pub fn key_above(path: &Path) -> Path {
    Path::file(ancestors(path.as_bytes()).last().unwrap_or(b"names at the top")).expect("it is a name")
}

fn parent_of(path: &Path) -> Path {
    Path::dir(ancestors(path.as_bytes()).next().unwrap_or_default()).expect("it is a path")
}

/// The names that have changed.
#[derive(Clone, Default)]
pub struct Changes {
    /// One more than [`FEW`] of each directory, at most.
    by_dir: BTreeMap<Path, BTreeSet<Path>>,
    /// Those among them that may be directories, which have leases of their own.
    dirs: BTreeSet<Path>,
}

impl Changes {
    pub fn add(&mut self, path: &Path, may_be_dir: bool) {
        let names = self.by_dir.entry(parent_of(path)).or_default();
        if names.len() <= FEW || names.contains(path) {
            names.insert(path.clone());
            self.dirs.extend(may_be_dir.then(|| path.clone()));
        }
    }

    fn add_edit(&mut self, Edit { path, change }: &Edit) {
        let is_file = match change {
            Change::Put { attrs, .. } | Change::PutInParts { attrs, .. } => attrs.kind != Kind::Directory,
            Change::Append { .. }
            | Change::WriteAt { .. }
            | Change::Truncate { .. }
            | Change::ToFile { .. } => true,
            _ => false,
        };
        self.add(path, !is_file);
    }

    fn keys(&self) -> BTreeSet<Path> {
        let of_names = self.by_dir.values().flat_map(|names| {
            names.iter().map(|name| if names.len() > FEW { key_above(name) } else { name.clone() })
        });
        of_names.chain(self.by_dir.keys().map(entries_of)).collect()
    }

    fn notices(&self) -> impl Iterator<Item = Notice> {
        let in_dirs = self.by_dir.iter().map(|(dir, names)| {
            let mut few = names.iter().filter(|_| names.len() <= FEW).cloned();
            let (path, other) = (few.next().unwrap_or(dir.clone()), few.next());
            Notice { scope: Scope::entries(dir.as_bytes()), path, other, is_moved: true }
        });
        let crowded = self.by_dir.iter().filter(|(dir, names)| names.len() > FEW && !dir.is_root());
        let places = self.dirs.iter().chain(crowded.map(|(dir, _)| dir));
        in_dirs.chain(places.map(|dir| Notice {
            scope: Scope::place(dir.as_bytes()),
            path: dir.clone(),
            other: None,
            is_moved: false,
        }))
    }
}

/// What a session has changed since it last [published](Session::publish), if it keeps track of that.
#[derive(Default)]
pub(crate) struct Untold {
    changes: Mutex<Option<Changes>>,
    /// A caller whose changes another has taken along waits until that one has told them.
    turn: tokio::sync::Mutex<()>,
}

impl Untold {
    fn changes(&self) -> MutexGuard<'_, Option<Changes>> {
        self.changes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_kept(&self) -> bool {
        self.changes().is_some()
    }

    pub fn note(&self, edits: &[Edit]) {
        self.changes().iter_mut().for_each(|changes| edits.iter().for_each(|edit| changes.add_edit(edit)));
    }

    pub fn note_new_dirs<'a>(&self, dirs: impl IntoIterator<Item = &'a Path>) {
        if let Some(changes) = &mut *self.changes() {
            dirs.into_iter().for_each(|dir| changes.add(dir, false));
        }
    }

    fn take(&self) -> Option<Changes> {
        self.changes().as_mut().map(std::mem::take)
    }
}

impl Reader {
    /// The directories that a write at `path` would bring into being.
    pub async fn missing_dirs_above(&self, path: &Path) -> Result<Vec<Path>> {
        let dirs: Vec<_> = ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok()).collect();
        if dirs.is_empty() || self.stat_many(&dirs[..1]).await?.pop().flatten().is_some() {
            return Ok(Vec::new());
        }
        let found = self.stat_many(&dirs).await?;
        Ok(dirs.into_iter().zip(found).filter(|(_, stat)| stat.is_none()).map(|(dir, _)| dir).collect())
    }
}

impl Session {
    /// From now on [`Self::publish`] also waits until the site's mounts show the session's writes, under a lease too.
    pub fn publish_to_mounts(&self) {
        self.0.untold.changes().get_or_insert_default();
    }

    pub(crate) async fn tell_untold(&self) {
        let _turn = self.0.untold.turn.lock().await;
        let Some(changes) = self.0.untold.take().filter(|it| !it.by_dir.is_empty()) else { return };
        // They may have other callers' writes, which are still under way.
        _ = self.await_own_writes().await;
        self.tell_mounts(&changes).await;
    }

    /// Follows the acknowledgement of `changes`. No look-up waits for an early session, so that tells nothing.
    pub async fn tell_mounts(&self, changes: &Changes) {
        if self.is_early() {
            return;
        }
        let deadline = self.port().now().saturating_add(PATIENCE);
        let impatient = self.with_timeout(PATIENCE.min(self.1.timeout));
        let announcing = changes.keys().into_iter().map(|key| impatient.announce_acknowledged(&key).boxed());
        let recalling = changes.notices().map(|notice| impatient.send_recall(notice).boxed());
        let mut telling = stream::iter(recalling.chain(announcing)).buffer_unordered(AT_ONCE).boxed();
        while let Some(told) = telling.next().await
            && (told.is_ok() || self.port().now() < deadline)
        {}
    }
}
