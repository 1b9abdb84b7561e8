//! Reading directories. Each pass over an open directory shows one view.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{AccessFlags, Errno};
use plait_client::{Kind, Listing, Path, Stat};

use crate::aliases;
use crate::cache::{parent_of, split};
use crate::errors::{Result, ensure, errno, warn};
use crate::inodes::Link;
use crate::volume::Volume;

/// A directory with more entries is streamed, and not cached.
const CACHED: usize = 20_000;
/// The kernel fails a whole listing that has a longer name.
const KERNEL_NAME: usize = 1024;

#[derive(Default)]
pub struct OpenDir {
    /// With `.` and `..` first. Empty until the first read.
    entries: Vec<(u64, Kind, Box<[u8]>)>,
    rest: Option<Listing>,
    /// A path whose name the kernel cannot take. The pass ends with an error.
    omitted: Option<Path>,
    /// The directory, until the pass has those in it that have emptied.
    unfinished: Option<Path>,
    /// How many entries may be shown.
    shown: usize,
    _lister: Arc<()>,
}

impl OpenDir {
    /// The entries from `offset` on: where the next one is, and the inode number, kind and name.
    pub fn entries(&self, offset: u64) -> impl Iterator<Item = (u64, u64, Kind, &OsStr)> {
        let entries =
            self.entries.get(offset as usize..self.shown).unwrap_or_default().iter().zip(offset + 1..);
        entries.map(|((ino, kind, name), next)| (next, *ino, *kind, OsStr::from_bytes(name)))
    }
}

impl Volume {
    /// Where a file and a directory have one path, the directory comes second. It gets the name, and the file an alias.
    async fn next_page(&self, listing: &mut Listing) -> Result<Vec<Stat>> {
        let (mut page, mut hidden) = (listing.next_page().await.map_err(errno)?, Vec::new());
        page.dedup_by(|dir, file| {
            let hides = dir.path == file.path;
            if hides {
                hidden.push(std::mem::replace(file, file.clone().hidden_by_dir()));
            }
            hides
        });
        for file in hidden {
            page.extend(aliases::of(&self.session.latest(), file).await.map_err(errno)?);
        }
        Ok(page)
    }

    /// The first children of `dir`, and the listing that has the rest if there may be more.
    pub(super) async fn list(&self, dir: &Path) -> Result<(Vec<Stat>, Option<Listing>)> {
        self.list_up_to(dir, CACHED).await
    }

    pub(in crate::volume) async fn list_up_to(
        &self,
        dir: &Path,
        most: usize,
    ) -> Result<(Vec<Stat>, Option<Listing>)> {
        let now = self.now();
        let written = {
            let mut state = self.state.lock();
            state.last_used = now.at;
            let written = state.cache.written_in(dir);
            // The site may yet refuse what is queued.
            if written <= now.acknowledged
                && let Some(children) = state.cache.children(dir, now)
            {
                return Ok((children, None));
            }
            written
        };
        // It is watched from here on, and its leases are asked for meanwhile.
        self.has_leased_entries(dir);
        let asked = self.ask_after(written).await;
        let (mut listing, mut children) =
            (self.session.latest().list(dir, false).map_err(errno)?, Vec::new());
        while children.len() <= most {
            let page = self.next_page(&mut listing).await?;
            if page.is_empty() {
                self.state.lock().cache.learn_children(dir, &children, asked);
                return Ok((children, None));
            }
            children.extend(page);
        }
        Ok((children, Some(listing)))
    }

    pub async fn opendir(&self, ino: u64) -> Result<OpenDir> {
        self.access(ino, AccessFlags::R_OK).await?;
        Ok(OpenDir { _lister: self.state.lock().inodes.get(ino)?.dir.lister(), ..OpenDir::default() })
    }

    /// Makes `dir` hold the entry at `offset`, if there is one, and drops what is older. Offset zero starts a new pass.
    pub async fn show_entries(self: &Arc<Self>, ino: u64, dir: &mut OpenDir, offset: u64) -> Result<()> {
        const DOTS: u64 = 2;
        let outcome = self.showing(self.readdir(ino, dir, offset)).await;
        let is_old =
            outcome.is_ok() && offset > 0 && dir.shown == dir.entries.len() && dir.shown as u64 > DOTS;
        if is_old || self.drop_older_holding(|locked| locked == ino).await {
            dir.shown = dir.entries.len();
            return outcome;
        }
        // The kernel frees the lock after each answer, and repeats no listing that fails.
        dir.shown = offset as usize + 1;
        ensure(outcome.is_ok() && offset < DOTS, Errno::ESTALE)
    }

    async fn readdir(self: &Arc<Self>, ino: u64, dir: &mut OpenDir, offset: u64) -> Result<()> {
        if offset == 0 || dir.entries.is_empty() {
            let _pin = self.pin(ino).await;
            let path = self.path_to_list(ino)?;
            let mut listed = Err(Errno::EIO);
            let listing = self.catch_up_entries(&path, async { listed = self.list(&path).await });
            let own = async {
                if path.is_root() { Ok(()) } else { self.catch_up_unless_leased(&path, async {}).await }
            };
            if futures::try_join!(listing, own)?.0 {
                listed = self.list(&path).await;
            }
            let (children, rest) = listed?;
            self.check_in_place(ino).await?;
            self.prefetch_dirs(&path, &children);
            let above = self.state.lock().inodes.number(&parent_of(&path));
            let dots =
                [(ino, "."), (above, "..")].map(|(ino, name)| (ino, Kind::Directory, name.as_bytes().into()));
            (dir.entries, dir.rest, dir.omitted) = (dots.into(), rest, None);
            dir.unfinished = Some(path);
            self.add_entries(dir, children);
        }
        while dir.entries.len() as u64 <= offset
            && let Some(rest) = &mut dir.rest
        {
            let page = self.next_page(rest).await?;
            dir.rest.take_if(|_| page.is_empty());
            self.add_entries(dir, page);
        }
        if let Some(path) = dir.unfinished.as_ref().filter(|_| dir.rest.is_none()) {
            let names: Vec<_> = dir.entries.iter().map(|(.., name)| &name[..]).collect();
            let emptied = self.emptied_in(path, &names).await?;
            dir.unfinished = None;
            self.add_entries(dir, emptied);
        }
        if let Some(path) = dir.omitted.as_ref().filter(|_| dir.entries.len() as u64 <= offset) {
            warn(format!("a listing cannot show a name of over {KERNEL_NAME} bytes: {path:?}"));
            return Err(Errno::ENAMETOOLONG);
        }
        Ok(())
    }

    /// libc takes `ENOENT` for the end of a listing, which is right only for a directory that was removed.
    fn path_to_list(&self, ino: u64) -> Result<Path> {
        let inodes = &mut self.state.lock().inodes;
        let inode = inodes.get(ino)?;
        match inode.link {
            Link::Stale => Err(Errno::ESTALE),
            Link::Unlinked(_) => Err(Errno::ENOENT),
            Link::Named => Ok(inode.stat.path.clone()),
        }
    }

    /// Follows a listing by path, which may have been of the directory's successor or of nothing.
    async fn check_in_place(&self, ino: u64) -> Result<()> {
        match self.node(ino).await {
            Err(Errno::ESTALE) => Err(self.missing_from(ino).await),
            found => found.map(drop),
        }
    }

    fn add_entries(&self, dir: &mut OpenDir, children: Vec<Stat>) {
        let inodes = &mut self.state.lock().inodes;
        for stat in children {
            let name = split(&stat.path).1;
            if name.len() <= KERNEL_NAME {
                dir.entries.push((inodes.number_of(&stat), stat.kind, name.into()));
            } else {
                dir.omitted = Some(stat.path);
            }
        }
    }
}
