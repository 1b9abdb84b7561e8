//! The inodes that the kernel knows. Each stands for a path until its file is removed or replaced.
//!
//! The site has no hard links. One is a copy there, and a further name of the inode here, which gets every change that is
//! made through the mount. It is a file of its own once it is replaced.

mod directory;
mod linked_names;
mod open;
mod table;
mod unconfirmed;

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use fuser::Errno;
use plait_client::{FileName, Kind, Path, Stat};
use plait_model::{OrderKey, SessionId, Time, incarnation, origin};
use tokio::sync::RwLock;

pub use self::directory::Anchor;
use self::directory::Directory;
pub use self::open::Open;
pub use self::table::{Inodes, is_still_linked};
use self::unconfirmed::Unconfirmed;
use crate::backlog::{Edit, Target};
use crate::errors::{Result, ensure};
use crate::numbers::Slot;
use crate::predict::{UNSTAMPED, is_same_file, predict};
use crate::scratch::{Scratch, ScratchDir};
use crate::times;
use crate::version::Version;

pub const ROOT: u64 = 1;

pub enum Link {
    Named,
    /// This mount removed or replaced its file's last name.
    Unlinked(Scratch),
    /// It has lost its names otherwise. It may live on under another name, so writes to it must follow or fail, not vanish.
    Stale,
}

/// What its writers have found out about a [stale](Link::Stale) inode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trace {
    Unknown,
    /// It is at the path of its `stat`, but programs have that open as another inode.
    Shared,
    /// It was deleted or replaced.
    Ended,
}

/// Its names change only through [`Inodes`]. Each other part changes only through its own methods.
pub struct Inode {
    /// As last seen.
    pub stat: Stat,
    /// Its other names, each as last seen.
    pub linked_names: Vec<Stat>,
    /// The kernel may have found it under another name than the one that is left.
    pub has_had_linked_names: bool,
    /// The names that its file listed when its writes were last held up.
    listed: Vec<Path>,
    /// Its writes wait for this.
    pub pause: Weak<RwLock<()>>,
    /// The site had other names of its file, when this mount was last about to remove one.
    pub lives_on: bool,
    /// Each request that is removing one of its names has a clone.
    pub removals: Arc<()>,
    /// By then the kernel has counted the last such removal, if that left the file a name.
    pub counted_down_by: Option<Instant>,
    /// Where its file was, when this mount renamed another onto it. A site that had not seen that may have moved it away.
    pub replaced: Option<Target>,
    /// When this mount last linked it.
    pub linked_at: Option<Time>,
    /// How many of its names this mount has removed since there were too many to list.
    pub unlinked: u32,
    /// The name that a linked name has stood in for, until the file changes. Its version may be of that name.
    former: Option<Stat>,
    pub link: Link,
    pub trace: Trace,
    /// This mount has created it, and others' listings do not wait for that yet.
    pub is_new: bool,
    /// Where it got its number.
    slot: Slot,
    lookups: u64,
    pub open: Open,
    pub writes: Unconfirmed,
    pub dir: Directory,
}

impl Inode {
    fn new(stat: Stat, slot: Slot) -> Self {
        Self {
            open: Open::new(stat.size),
            stat,
            linked_names: Vec::new(),
            has_had_linked_names: false,
            listed: Vec::new(),
            pause: Weak::new(),
            lives_on: false,
            removals: Arc::default(),
            counted_down_by: None,
            replaced: None,
            linked_at: None,
            unlinked: 0,
            former: None,
            link: Link::Named,
            trace: Trace::Unknown,
            is_new: false,
            slot,
            lookups: 0,
            writes: Unconfirmed::default(),
            dir: Directory::default(),
        }
    }

    /// How many names it has.
    pub fn links(&self) -> u32 {
        u32::from(self.is_named()) + self.linked_names.len() as u32
    }

    /// Whether the kernel may be about to count one link less, though the file lives on.
    pub fn is_losing_a_link(&self) -> bool {
        self.counted_down_by.is_some_and(|by| Arc::strong_count(&self.removals) > 1 || Instant::now() < by)
    }

    /// How many references the kernel has.
    pub fn lookups(&self) -> u64 {
        self.lookups
    }

    /// Whether this mount has written it, and the kernel has since looked it up once at most.
    pub fn is_just_made(&self) -> bool {
        self.writes.written() > 0 && self.lookups <= 2
    }

    /// Where a change to it must go, and where the file there began. A directory is one with any other that has its path.
    pub fn targets(&self) -> Vec<(Path, Option<OrderKey>)> {
        self.names()
            .map(|name| (name.path.clone(), name.lineage.opening().filter(|_| !name.is_dir())))
            .collect()
    }

    /// Those, as the target of one operation.
    pub fn target(&self) -> Target {
        let linked_names = self
            .linked_names
            .iter()
            .filter_map(|linked_name| Some((linked_name.path.clone(), linked_name.lineage.opening()?)));
        let born = self.stat.lineage.opening().filter(|_| !self.stat.is_dir());
        Target { path: self.stat.path.clone(), born, linked_names: linked_names.collect() }
    }

    /// A rewrite goes to whatever has the path in the end. That of a hard link must spare a file that has taken one of its names.
    pub fn target_of_rewrite(&self) -> Target {
        let random = RandomState::new().hash_one(());
        let alias = |Stat { lineage, .. }: &Stat| {
            let born = if lineage.readmitted.is_some() { lineage.born } else { lineage.opening() };
            Some(incarnation::alias(born.filter(|_| born != UNSTAMPED).or(lineage.born)?, random))
        };
        let linked_names: Vec<_> =
            self.linked_names.iter().filter_map(|it| Some((it.path.clone(), alias(it)?))).collect();
        Target {
            path: self.stat.path.clone(),
            born: alias(&self.stat).filter(|_| !linked_names.is_empty()),
            linked_names,
        }
    }

    /// Its later changes follow a rewrite that has just been queued.
    pub fn rewrite(&mut self, target: &Target) {
        for (name, (_, born)) in
            [&mut self.stat].into_iter().chain(&mut self.linked_names).zip(target.names())
        {
            (name.lineage.rewritten, name.lineage.readmitted) = (UNSTAMPED, born);
        }
    }

    pub fn names(&self) -> impl Iterator<Item = &Stat> {
        [&self.stat].into_iter().chain(&self.linked_names)
    }

    fn name_mut(&mut self, path: &Path) -> Option<&mut Stat> {
        [&mut self.stat].into_iter().chain(&mut self.linked_names).find(|name| name.path == *path)
    }

    /// Whether `now` shows a change of bytes under one of several names. Only a look at all of them tells what that means.
    pub fn needs_all_names(&self, now: &Stat) -> bool {
        let has_changed = |old: &Stat| old.path == now.path && old.lineage != now.lineage;
        // Without a digest it is the mount's own prediction.
        !self.linked_names.is_empty() && now.lineage.digest != 0 && self.names().any(has_changed)
    }

    pub fn is_named(&self) -> bool {
        matches!(self.link, Link::Named)
    }

    /// Whether it has lost its names, and its file may yet have others.
    pub fn may_live_on(&self) -> bool {
        matches!(self.link, Link::Stale)
            && self.trace != Trace::Ended
            && self.stat.kind == Kind::File
            && self.writes.refused().is_none()
    }

    /// Whether a program may write to it, and the mount has yet to find out where it has gone.
    pub fn is_astray(&self) -> bool {
        self.may_live_on() && self.trace == Trace::Unknown && self.open.writers() > 0
    }

    /// Whether its changes go to the site. One that misses a rename is forwarded.
    pub fn takes_writes(&self) -> bool {
        self.is_named() || (self.may_live_on() && self.open.writers() > 0)
    }

    /// Its names, as far as the session has stamped what they name.
    pub fn file_names(&self) -> Vec<FileName> {
        let name = |Stat { path, lineage, .. }: &Stat| {
            let born = [lineage.opening(), lineage.born].into_iter().find(|&born| born != UNSTAMPED)?;
            Some((path.clone(), born?))
        };
        self.names().filter_map(name).collect()
    }

    /// The version to read, unless one must be taken. None can be once the file has lost its name.
    pub fn readable(&self) -> Result<Option<Arc<Version>>> {
        let is_unlinked = matches!(self.link, Link::Unlinked(_));
        let version = self.open.version.clone().filter(|version| is_unlinked || version.matches(&self.stat));
        ensure(version.is_some() || self.is_named(), Errno::ESTALE).map(|()| version)
    }

    /// Whether someone else removed it, and no program here has it open.
    pub fn is_gone(&self) -> bool {
        matches!(self.link, Link::Stale) && self.open.handles() == 0 && self.open.version.is_none()
    }

    /// Changes a file that has no name, which nobody else will see. A new one has none if the site refused it.
    pub fn edit_nameless(&mut self, edit: Edit, dir: Option<&ScratchDir>) -> Result<()> {
        let Link::Unlinked(scratch) = &mut self.link else {
            self.writes.note_late(&edit);
            return Err(self.writes.refused().unwrap_or(Errno::ESTALE));
        };
        match &edit {
            Edit::Append(data) => scratch.write(dir, self.stat.size, data)?,
            Edit::WriteAt(offset, data) => scratch.write(dir, *offset, data)?,
            Edit::Patch(offset, data, byte_mask) => (byte_mask.changed(0..data.len() as u64))
                .try_for_each(|at| scratch.write(dir, offset + at, &data[at as usize..][..1]))?,
            Edit::Truncate(size) => scratch.truncate(*size),
            Edit::Rewrite => scratch.truncate(0),
            _ => {}
        }
        let prediction = predict(&self.stat.path, Some(self.stat.clone()), &edit);
        if let Some(stat) = prediction.stat {
            self.stat = stat;
        }
        if prediction.stamps_mtime == Some(true) {
            self.stat.mtime = times::nanoseconds(SystemTime::now());
        }
        Ok(())
    }

    /// Whether it can stand for the file that is now at its path. An open or linked file keeps its identity.
    fn can_be(&self, now: &Stat, own: SessionId) -> bool {
        let (old, new) = (self.stat.lineage.opening(), now.lineage.born);
        let is_own = new.is_some_and(|born| born.session == own);
        let same = is_same_file(self.stat.lineage.born, now)
            || is_same_file(old, now)
            || new == UNSTAMPED
            || (old == UNSTAMPED && is_own)
            || origin::renews(now, &self.stat);
        self.stat.kind == now.kind
            && (same || (!self.has_had_linked_names && (self.open.handles() == 0 || now.kind != Kind::File)))
    }
}
