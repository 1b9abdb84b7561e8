//! Writes by name: they look first, follow symbolic links as a mount does, and refuse the wrong kind.
//!
//! Unless the look is [claimed](Session::claim_places), a concurrent writer can come between it and the write. While the
//! site gives no views there is nothing to look at, so they wait for it.

mod checked;
mod claimed;
mod dirs;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::future::try_join_all;
use plait_model::change::meta_bytes;
use plait_model::path::ancestors;
use plait_model::query::Stat;
use plait_model::{Change, Kind, Path, limits};
use plait_protocol::Error;

use self::checked::is_linked;
pub use self::checked::is_refusal;
pub use self::claimed::Wanted;
use crate::port::unexpected;
use crate::rename::{Relocation, Rename, RenameRules, Renamed};
use crate::walk::{Last, Name, Place};
use crate::{Claim, Hold, Reader, Result, Session};

/// What a write is going to do at a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Create or change a regular file. A link stands for its target, also a missing one.
    File,
    /// Like `File`, to change its bytes in place. It refuses a hard link.
    Edit,
    /// Make a link or a FIFO, in place of anything but a directory.
    Link,
    /// Make anything, where nothing is.
    New,
    /// Make a directory, unless one is there.
    Directory,
    /// Delete or move away what has the name, which is never the whole container.
    Removal,
}

impl Purpose {
    fn last(self) -> Last {
        match self {
            Self::File | Self::Edit | Self::Directory => Last::Follow,
            Self::Link | Self::New | Self::Removal => Last::Keep,
        }
    }

    fn check(self, name: &Name, place: &Place) -> Result<()> {
        let (path, kind) = (name.path.clone(), place.stat.as_ref().map(|stat| stat.kind));
        match (self, kind) {
            (Self::File | Self::Edit | Self::Link, _) if place.is_dir() || name.slash || path.is_root() => {
                Err(Error::IsDirectory(path))
            }
            (Self::File | Self::Edit, Some(Kind::Fifo)) => Err(Error::Invalid(format!("{path:?} is a FIFO"))),
            (Self::File | Self::Edit, Some(Kind::Socket)) => {
                Err(Error::Invalid(format!("{path:?} is a socket")))
            }
            (Self::New, Some(_)) => Err(Error::Exists(path)),
            (Self::Directory, Some(_)) if !place.is_dir() => Err(Error::Exists(path)),
            (Self::Removal, _) if path.is_root() => {
                Err(Error::Invalid("this names the whole container, and not a path in it".into()))
            }
            _ => Ok(()),
        }
    }
}

/// Refuses files of which one would lie below another.
fn check_apart<'a>(places: impl Iterator<Item = &'a Place>) -> Result<()> {
    let files: HashSet<_> = places.map(|place| place.path.as_bytes()).collect();
    match files.iter().flat_map(|path| ancestors(path)).find(|above| files.contains(above)) {
        Some(file) => Err(Error::NotDirectory(Path::file(file)?)),
        None => Ok(()),
    }
}

impl Reader {
    async fn places(&self, names: &[Name], purposes: &[Purpose]) -> Result<Vec<Place>> {
        let places: Vec<_> = self.locate_many(names).await?.into_iter().collect::<Result<_>>()?;
        let (mut files, mut kept) = (Vec::new(), Vec::new());
        for ((name, purpose), place) in names.iter().zip(purposes).zip(&places) {
            purpose.check(name, place)?;
            match purpose {
                Purpose::File | Purpose::Edit | Purpose::Link | Purpose::New => files.push(place),
                Purpose::Directory if place.stat.is_none() && place.path != name.path => {
                    kept.push(Name { last: Last::Keep, ..name.clone() })
                }
                Purpose::Directory | Purpose::Removal => {}
            }
        }
        check_apart(files.into_iter())?;
        for (purpose, place) in purposes.iter().zip(&places) {
            if let (Purpose::Edit, Some(file)) = (purpose, &place.stat) {
                self.refuse_hard_link(file).await?;
            }
        }
        // As `mkdir` does, it refuses a link to nothing.
        let own = if kept.is_empty() { Vec::new() } else { self.locate_many(&kept).await? };
        for (name, place) in kept.iter().zip(own) {
            if place?.stat.is_some() {
                return Err(Error::Exists(name.path.clone()));
            }
        }
        Ok(places)
    }
}

impl Session {
    /// Where a write to `name` belongs. The caller makes it at [`Place::path`].
    pub async fn place(&self, name: impl AsRef<[u8]>, purpose: Purpose) -> Result<Place> {
        self.places([name.as_ref()], purpose).await?.pop().ok_or_else(unexpected)
    }

    /// [`Self::place`] for each name, in two round trips unless there are links. It fails if any is refused.
    pub async fn places<N: AsRef<[u8]>>(
        &self,
        names: impl IntoIterator<Item = N>,
        purpose: Purpose,
    ) -> Result<Vec<Place>> {
        self.check_writable()?;
        let parse = |name: N| Name::parse(name.as_ref(), purpose.last());
        let names: Vec<_> = names.into_iter().map(parse).collect::<Result<_>>()?;
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let (names, purposes) = (&names, &vec![purpose; names.len()]);
        self.look_checked(|view| async move { view.places(names, purposes).await }, is_linked).await
    }

    /// Where each name leads, for a writer that has rules of its own.
    pub async fn look_up<N: AsRef<[u8]>>(
        &self,
        names: impl IntoIterator<Item = N>,
        last: Last,
    ) -> Result<Vec<Result<Place>>> {
        let names: Vec<_> =
            names.into_iter().map(|name| Name::parse(name.as_ref(), last)).collect::<Result<_>>()?;
        self.look(&names).await
    }

    async fn look(&self, names: &[Name]) -> Result<Vec<Result<Place>>> {
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let look = |view: Reader| async move { view.locate_many(names).await };
        self.look_checked(look, |found| found.as_ref().map_or_else(is_refusal, is_linked)).await
    }

    /// Deletes a file, a link or an empty directory. A missing one is no error.
    pub async fn rm(&self, name: impl AsRef<[u8]>) -> Result<()> {
        let place = match self.place(name, Purpose::Removal).await {
            Err(Error::NotFound(_)) => return Ok(()),
            place => place?,
        };
        if !place.is_dir() {
            return if place.stat.is_some() {
                self.delete(place.path).await
            } else {
                self.delete_unseen(place.path).await
            };
        }
        // A file that a directory hides can go.
        if place.stat.as_ref().is_some_and(Stat::hides_file) {
            return self.delete(place.path).await;
        }
        self.remove_dir(&place.path).await
    }

    /// Deletes what others may have written and the view lacks. It leaves a container that was never written
    /// to as it is, since a mistyped one would pass for a real one from then on.
    pub async fn delete_unseen(&self, path: Path) -> Result<()> {
        if self.was_written().await? { self.delete(path).await } else { Ok(()) }
    }

    /// [`Self::set_attrs`] for what a name leads to, and its hard links. It has its effect or fails, unless nothing is there.
    pub async fn change_attrs(
        &self,
        name: impl AsRef<[u8]>,
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    ) -> Result<()> {
        self.check_writable()?;
        Change::SetAttrs { mode, mtime, meta: meta.clone() }.check().map_err(Error::Invalid)?;
        loop {
            let path = match self.look_up([&name], Last::Follow).await?.pop().ok_or_else(unexpected)? {
                Err(Error::NotFound(_)) => return Ok(()),
                place => Path::file(place?.path)?,
            };
            // Behind the session's rename there, which would wait for this claim.
            drop(self.0.gate.take_turn([path.clone(), path.clone()]).await);
            let names = &[(path, Hold::Loose)];
            let look = |view: Reader| async move { Ok(view.stat_many([&names[0].0]).await?.pop().flatten()) };
            match self.claim_and_look(names, look).await? {
                (claim, Some(found)) if found.kind == Kind::Symlink => drop(claim),
                (claim, found) => {
                    let changing = async {
                        let Some(found) = found else { return Ok(()) };
                        self.change_claimed_attrs(found, mode, mtime, meta).await
                    };
                    return Claim::during(Some(claim), changing).await;
                }
            }
        }
    }

    async fn change_claimed_attrs(
        &self,
        mut stat: Stat,
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    ) -> Result<()> {
        let path = Path::file(&stat.path)?;
        if stat.hides_file() {
            return Err(dirs::hides_file(&path));
        }
        for (key, value) in meta.clone() {
            match value {
                Some(value) => stat.meta.insert(key, value),
                None => stat.meta.remove(&key),
            };
        }
        if meta_bytes(&stat.meta) > limits::FILE_META {
            return Err(Error::Invalid(format!("a file may have {} bytes of metadata", limits::FILE_META)));
        } else if stat.last.is_none() {
            self.latest().add_entry_times(std::slice::from_mut(&mut stat)).await?;
            self.start_keeping_dir(&path, stat.mtime).await?.await?;
        }
        self.change_all_names(&stat, Change::SetAttrs { mode, mtime, meta }).await
    }

    /// [`Self::rename`] by the rules of `rename(2)`: a directory replaces only an empty directory, and nothing
    /// else replaces one. It is a [`Rename`] of what the two names lead to.
    ///
    /// From its first poll, the session's later writes at or below either name wait for it.
    pub async fn mv(&self, from: impl AsRef<[u8]>, to: impl AsRef<[u8]>) -> Result<()> {
        let (from, to) = (from.as_ref(), to.as_ref());
        let given = [Path::dir(from)?, Path::dir(to)?];
        let mut turn = self.0.gate.take_turn(given.clone()).await;
        // Where a file is, all above it are directories, so a new name beside it needs no look.
        let slash = |name: &[u8]| name.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1);
        let is_beside =
            from[..slash(from)] == to[..slash(to)] && slash(from) < from.len() && slash(to) < to.len();
        if is_beside {
            let [from, to] = given;
            let mut rename =
                Rename::claim(self, from, to, RenameRules { reads_ahead: true, ..RenameRules::default() })
                    .await?;
            // A link may lead to `to`.
            let mut is_link = false;
            let unless_link = |stat: &Stat| {
                is_link = stat.kind == Kind::Symlink;
                (!is_link).then(|| turn.open()).ok_or_else(unexpected)
            };
            match rename.write(Relocation::RenameIfFile, unless_link).await {
                Ok(Some(renamed)) => {
                    let may_repeat = matches!(renamed, Renamed::Interrupted) && turn.close();
                    return rename.complete(renamed, may_repeat).await;
                }
                Err(error) if !is_link => return Err(error),
                _ => {}
            }
        }
        let mut tries_left = 3;
        loop {
            let (from, to) = self.present_ends(from, to).await?;
            turn.extend([from.path.clone(), to.path.clone()]);
            let rules = RenameRules { is_dir: from.is_dir(), reads_ahead: true, ..RenameRules::default() };
            let mut rename = Rename::claim(self, from.path, to.path, rules).await?;
            match rename.commit(|_| Ok(())).await {
                // The source has become a directory, or is none any more.
                Err(Error::Stale(_)) if tries_left > 0 => tries_left -= 1,
                renamed => return rename.complete(renamed?, true).await,
            }
        }
    }

    /// [`Self::copy`] by the rules of [`Self::mv`], except that a link at `to` stands for its target unless
    /// `from` is a link too. The copy is no more open to others than what it replaces.
    pub async fn cp(&self, from: impl AsRef<[u8]>, to: impl AsRef<[u8]>) -> Result<()> {
        let (from, to) = self.ends(from.as_ref(), to.as_ref(), Last::Follow).await?;
        let old = to.stat.filter(|old| old.last.is_some());
        let kind = old.map_or(Relocation::Copy, |old| Relocation::CopyOver(old.kind, old.mode));
        self.relocate(from.path.as_bytes(), to.path.as_bytes(), kind, |_| Ok(())).await.map(drop)
    }

    /// The path of what [`crate::Reader::find_source`] finds.
    pub async fn source_of(&self, name: &[u8]) -> Result<Path> {
        self.check_writable()?;
        self.await_abandoned().await?;
        Ok(self.latest().find_source(name).await?.path)
    }

    /// What a rename's names lead to after the changes of name that have returned. Its claim can only follow that look.
    async fn present_ends(&self, from: &[u8], to: &[u8]) -> Result<(Stat, Place)> {
        let given = [Path::dir(from)?, Path::dir(to)?];
        let names = given.iter().flat_map(|end| ancestors(end.as_bytes()).chain([end.as_bytes()]));
        let names: BTreeSet<_> = names.filter_map(|name| Path::file(name).ok()).collect();
        let asking =
            try_join_all(names.iter().map(|name| self.await_announced_promptly(name)).collect::<Vec<_>>());
        let (news, mut ends) = futures::join!(asking, self.ends(from, to, Last::Keep));
        if news?.contains(&true) {
            ends = self.ends(from, to, Last::Keep).await;
        }
        match ends {
            Ok((source, target)) if source.path == given[0] && target.linked.is_none() => {
                Ok((source, target))
            }
            Err(error @ Error::Unavailable(_)) => Err(error),
            // A link may lead through any name.
            _ => {
                self.await_tree(&Path::default()).await?;
                self.ends(from, to, Last::Keep).await
            }
        }
    }

    async fn ends(&self, from: &[u8], to: &[u8], last: Last) -> Result<(Stat, Place)> {
        self.check_writable()?;
        let names = [Name::parse(from, Last::Keep)?, Name::parse(to, Last::Keep)?, Name::parse(to, last)?];
        let places: [_; 3] = self.look(&names).await?.try_into().map_err(|_| unexpected())?;
        let ([from, to, _], [source, kept, followed]) = (names, places);
        let source = source?.stat.ok_or(Error::NotFound(from.path))?;
        let target = match source.kind {
            Kind::File => followed?,
            Kind::Directory if followed.as_ref().is_ok_and(Place::is_dir) => followed?,
            _ => kept?,
        };
        if source.kind == Kind::Symlink && target.stat.is_some() {
            match self.latest().locate(&source.path, Last::Follow).await {
                Ok(end) if end.path == target.path && !end.is_dir() => {
                    let (link, file) = (source.path, target.path);
                    return Err(Error::Invalid(format!(
                        "{link:?} is a link to {file:?}, which it would destroy"
                    )));
                }
                Err(error) if !error.leads_nowhere() => return Err(error),
                _ => {}
            }
        }
        if target.stat.is_none() && self.0.untold.is_kept() {
            self.0.untold.note_new_dirs(&self.latest().missing_dirs_above(&target.path).await?);
        }
        match (source.is_dir(), target.is_dir()) {
            (false, true) => Err(Error::IsDirectory(to.path)),
            (true, false) if target.stat.is_some() => Err(Error::NotDirectory(to.path)),
            (false, false) if to.slash => Err(Error::NotDirectory(to.path)),
            _ => Ok((source, target)),
        }
    }
}
