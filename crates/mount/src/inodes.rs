//! The inodes that the kernel knows. Each stands for a path until its file is removed or replaced.
//!
//! The site has no hard links. One that this mount makes is a copy there, and a further name of the inode here,
//! which gets every change that is made through the mount. It becomes a file of its own when someone else changes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;
use std::time::{Duration, Instant};

use fuser::Errno;
use plait_client::{Kind, Path, Stat};
use plait_model::late::Fills;
use plait_model::query::Lineage;
use plait_model::{OrderKey, SessionId, Time};
use rustc_hash::FxHashMap;

use crate::backlog::Edit;
use crate::cache::{Asked, parent_of, split};
use crate::errors::{Result, ensure};
use crate::numbers::{Numbers, Slot};
use crate::predict::{UNSTAMPED, is_same_file, predict, stamp};
use crate::scratch::{Scratch, ScratchDir};
use crate::times;
use crate::version::Version;

pub const ROOT: u64 = 1;
/// How often a file that is being written is checked for having been replaced, removed or renamed by someone else.
pub const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A program that has found a directory may take this long to list it, or to make another in it.
const RELIED_ON_FOR: Duration = Duration::from_secs(5);

pub enum Link {
    Named,
    /// This mount removed or replaced it.
    Unlinked(Scratch),
    /// Someone else did. It may live on under another name, so writes to it must fail, not vanish.
    Stale,
}

/// What tells an implicit directory from a later one with its path.
#[derive(Clone)]
pub struct Anchor {
    /// It is the one that was there at this key,
    pub since: OrderKey,
    /// and it still was at this answer.
    pub checked: Option<Asked>,
    /// Something that was in it then, and where that began. While that stays, the directory has never been empty.
    pub tenant: Option<(Path, OrderKey)>,
    /// Where the youngest thing began that a program has found in it. Deletes below that which arrive late end nothing.
    pub shown: Option<OrderKey>,
}

pub struct Inode {
    /// As last seen.
    pub stat: Stat,
    /// Its other names, each as last seen.
    pub twins: Vec<Stat>,
    /// When it last got a twin. The kernel may have found it under another name than the one that is left.
    pub linked_at: Option<Time>,
    /// The last operation on it when it got the first of its twins, and the mount's last by then.
    shared_since: (Option<OrderKey>, u64),
    /// The names that someone else has taken from it while it was open for writing, if it has had twins. Each is with
    /// where it began. A renamed one lives on, and gets no more of its writes.
    pub taken: Vec<(Path, OrderKey)>,
    /// The name that a twin has stood in for, until the file changes. Its version may be of that name.
    former: Option<Stat>,
    pub link: Link,
    /// Where it got its number.
    slot: Slot,
    /// The size that the kernel has.
    pub kernel_size: u64,
    /// While it is closed, the state of the file that all the kernel's pages are from.
    pub paged: Option<(Lineage, u64)>,
    lookups: u64,
    pub handles: u32,
    pub writers: u32,
    /// Each handle of a directory has a clone.
    pub listers: Arc<()>,
    /// How often someone else has been seen to start it over.
    pub takeovers: u64,
    pub version: Option<Arc<Version>>,
    /// Its last queued operation.
    pub written: u64,
    /// Other mounts' opens wait for the operations up to here.
    pub announced: u64,
    /// Those up to here were followed by an `fsync`, a `close` or an unlock, so others may do with it as they like.
    pub handed_over: u64,
    /// The last one that a full site would refuse, and so take back what `stat` showed.
    pub filled: u64,
    /// A write was refused. All later ones fail too, until it is closed.
    pub refused: Option<Errno>,
    /// The operation by which this mount began it, if it did.
    pub begun: u64,
    /// Since it was opened for writing or renamed, it has had a write that is void if someone else has ended it.
    pub is_amended: bool,
    /// When a write may next ask the site whether someone has. `None` while one does.
    pub check_at: Option<Instant>,
    /// For its last write that the session has stamped: the path, where the file there began, and the key. It is the
    /// one to the first name, so a twin's comes next.
    pub last_write: Option<(Path, OrderKey, OrderKey)>,
    /// Those of them that gave it bytes, for each path that it had.
    pub fills: Vec<(Path, Fills)>,
    /// Likewise, with those that started it over. A file that is removed or replaced loses nothing by these.
    pub fills_and_starts: Vec<(Path, Fills)>,
    /// It was offered bytes after someone else had ended it.
    pub is_filled_late: bool,
    /// Whether all its writes at an offset, if it has had any, were those of a lock file's holder.
    pub is_shared: Option<bool>,
    pub anchor: Option<Anchor>,
    /// It is a directory that was missing at the last look.
    pub was_missing: bool,
    /// It is an implicit directory that has ended with its last file.
    pub was_emptied: bool,
    /// This mount has created it, and others' listings do not wait for that yet.
    pub is_new: bool,
    /// When a look-up last found it.
    pub found_at: Option<Instant>,
}

impl Inode {
    fn new(stat: Stat, slot: Slot) -> Self {
        Self {
            slot,
            kernel_size: stat.size,
            stat,
            twins: Vec::new(),
            linked_at: None,
            shared_since: (None, 0),
            taken: Vec::new(),
            former: None,
            link: Link::Named,
            paged: None,
            lookups: 0,
            handles: 0,
            listers: Arc::default(),
            writers: 0,
            takeovers: 0,
            version: None,
            written: 0,
            announced: 0,
            handed_over: 0,
            filled: 0,
            refused: None,
            begun: 0,
            is_amended: false,
            check_at: Some(Instant::now() + CHECK_EVERY),
            last_write: None,
            fills: Vec::new(),
            fills_and_starts: Vec::new(),
            is_filled_late: false,
            is_shared: None,
            anchor: None,
            was_missing: false,
            was_emptied: false,
            is_new: false,
            found_at: None,
        }
    }

    pub fn announce(&mut self, written: u64) {
        self.announced = written.max(self.announced);
    }

    pub fn hand_over(&mut self, written: u64) {
        self.handed_over = written.max(self.handed_over);
    }

    pub fn note_fill(
        &mut self,
        path: &Path,
        born: OrderKey,
        has_offset: bool,
        key: OrderKey,
        starts_over: bool,
    ) {
        let new = Fills { first: key, last: key, born, has_offset, is_shared: false };
        for list in (!starts_over).then_some(&mut self.fills).into_iter().chain([&mut self.fills_and_starts])
        {
            match list.last_mut() {
                Some((same, fills)) if same == path => *fills = Fills { first: fills.first, ..new },
                _ => list.push((path.clone(), new)),
            }
        }
    }

    /// Its fills after the write with the key `since`, or all.
    pub fn fills_after(&self, since: Option<OrderKey>, with_starts: bool) -> Vec<(Path, Fills)> {
        let list = if with_starts { &self.fills_and_starts } else { &self.fills };
        let first = since.map(|key| OrderKey { time: key.time + 1, ..key }).unwrap_or_default();
        let is_shared = self.is_shared == Some(true);
        (list.iter().filter(|(_, fills)| first <= fills.last))
            .map(|(path, fills)| (path.clone(), Fills { first: first.max(fills.first), is_shared, ..*fills }))
            .collect()
    }

    /// How many names it has.
    pub fn links(&self) -> u32 {
        u32::from(self.is_named()) + self.twins.len() as u32
    }

    /// Where a change to it must go, and where the file there began. A directory is one with any other that has its path.
    pub fn targets(&self) -> Vec<(Path, Option<OrderKey>)> {
        self.names()
            .map(|name| (name.path.clone(), name.lineage.opening().filter(|_| !name.is_dir())))
            .collect()
    }

    /// Its later changes wait for the key of a rewrite that has just been queued.
    pub fn rewrite(&mut self) {
        [&mut self.stat]
            .into_iter()
            .chain(&mut self.twins)
            .for_each(|name| name.lineage.rewritten = UNSTAMPED);
    }

    fn names(&self) -> impl Iterator<Item = &Stat> {
        [&self.stat].into_iter().chain(&self.twins)
    }

    fn name_mut(&mut self, path: &Path) -> Option<&mut Stat> {
        [&mut self.stat].into_iter().chain(&mut self.twins).find(|name| name.path == *path)
    }

    /// Whether the mount has written to several of its names, and so may have covered another writer's change to one.
    pub fn has_shared_writes(&self) -> bool {
        !self.twins.is_empty() && self.written > self.shared_since.1
    }

    /// If `now` is news of one of several names, the key above which another writer's change makes that a file of its own.
    pub fn parts_above(&self, now: &Stat) -> Option<Option<OrderKey>> {
        let name = self.names().find(|name| name.path == now.path)?;
        (!self.twins.is_empty() && name != now).then(|| name.lineage.born.max(self.shared_since.0))
    }

    /// Whether a program that came by its path may be listing it, and it has been emptied since. The kernel tries no
    /// listing again, so that goes on by the path.
    pub fn is_listed_by_path(&self) -> bool {
        self.was_emptied && self.is_just_found() && self.is_listed()
    }

    pub fn is_listed(&self) -> bool {
        Arc::strong_count(&self.listers) > 1
    }

    pub fn is_just_found(&self) -> bool {
        self.found_at.is_some_and(|at| Instant::now() < at + RELIED_ON_FOR)
    }

    pub fn is_named(&self) -> bool {
        matches!(self.link, Link::Named)
    }

    /// The version to read, unless one must be taken. None can be once the file has lost its name.
    pub fn readable(&self) -> Result<Option<Arc<Version>>> {
        let is_unlinked = matches!(self.link, Link::Unlinked(_));
        let version = self.version.clone().filter(|version| is_unlinked || version.matches(&self.stat));
        ensure(version.is_some() || self.is_named(), Errno::ESTALE).map(|()| version)
    }

    /// Whether someone else removed it, and no program here has it open.
    pub fn is_gone(&self) -> bool {
        matches!(self.link, Link::Stale) && self.handles == 0 && self.version.is_none()
    }

    /// Changes a file that has no name, which nobody else will see. A new one has none if the site refused it.
    pub fn edit_nameless(&mut self, edit: Edit, dir: Option<&ScratchDir>) -> Result<()> {
        let Link::Unlinked(scratch) = &mut self.link else {
            self.is_filled_late |= edit.fills();
            return Err(self.refused.unwrap_or(Errno::ESTALE));
        };
        match &edit {
            Edit::Append(data) => scratch.write(dir, self.stat.size, data)?,
            Edit::WriteAt(offset, data) => scratch.write(dir, *offset, data)?,
            Edit::Patch(offset, data, stencil) => (stencil.changed(0..data.len() as u64))
                .try_for_each(|at| scratch.write(dir, offset + at, &data[at as usize..][..1]))?,
            Edit::Truncate(size) => scratch.truncate(*size),
            Edit::Rewrite | Edit::StartOver => scratch.truncate(0),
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
            || (old == UNSTAMPED && is_own);
        self.stat.kind == now.kind
            && (same || (self.linked_at.is_none() && (self.handles == 0 || now.kind != Kind::File)))
    }
}

/// `now` may have been found before an operation of this mount was stamped or, if it is being written, queued.
fn update(name: &mut Stat, now: &Stat, is_being_written: bool) {
    let (old, new) = (name.lineage, now.lineage);
    name.clone_from(now);
    if new.born == UNSTAMPED {
        name.lineage.born = old.born;
    }
    if new.rewritten == UNSTAMPED || (is_being_written && new.rewritten < old.rewritten) {
        name.lineage.rewritten = old.rewritten;
    }
}

/// Whether only this mount has changed a name since it was `old`, as far as its last change tells.
fn is_untouched(old: &Stat, now: &Stat, own: SessionId) -> bool {
    // An operation that is still queued has no session.
    let is_own = |key: Option<OrderKey>| key.is_some_and(|key| [own, 0].contains(&key.session));
    (now.last == old.last || is_own(now.last))
        && (now.lineage.born == old.lineage.born || is_own(now.lineage.born))
}

pub struct Inodes {
    by_number: FxHashMap<u64, Inode>,
    by_path: BTreeMap<Path, u64>,
    numbers: Numbers,
    own: SessionId,
}

impl Inodes {
    pub fn new(own: SessionId) -> Self {
        let by_number =
            [(ROOT, Inode::new(Stat::implicit_dir(Path::default()), Slot::default()))].into_iter().collect();
        Self { by_number, by_path: [(Path::default(), ROOT)].into(), numbers: Numbers::default(), own }
    }

    pub fn get(&mut self, ino: u64) -> Result<&mut Inode> {
        self.by_number.get_mut(&ino).ok_or(Errno::ESTALE)
    }

    /// The versions that hold a view for an open file. Those of closed files are let go.
    pub fn pinned(&mut self) -> Vec<Arc<Version>> {
        let held = |inode: &mut Inode| {
            let is_closed = inode.handles == 0 && !matches!(inode.link, Link::Unlinked(_));
            inode.version.take_if(|version| is_closed && version.is_pinned());
            inode.version.clone().filter(|version| version.is_pinned())
        };
        self.by_number.values_mut().filter_map(held).collect()
    }

    pub fn at(&self, path: &Path) -> Option<u64> {
        self.by_path.get(path).copied()
    }

    /// The name by which the inode at `path` is read.
    pub fn first_name(&self, path: &Path) -> Option<&Path> {
        Some(&self.by_number.get(&self.at(path)?)?.stat.path)
    }

    pub fn stat_at(&self, path: &Path) -> Option<&Stat> {
        self.by_number.get(&self.at(path)?)?.names().find(|name| name.path == *path)
    }

    /// The number that the path has or would get.
    pub fn number(&mut self, path: &Path) -> u64 {
        self.at(path).unwrap_or_else(|| {
            let slot = self.slot(path);
            self.free_number(slot)
        })
    }

    fn slot(&mut self, path: &Path) -> Slot {
        let (mut dir, mut unknown) = (parent_of(path), Vec::new());
        let mut number = loop {
            if let Some(number) = self.at(&dir).or(dir.is_root().then_some(ROOT)) {
                break number;
            }
            unknown.push(split(&dir).1.to_vec());
            dir = parent_of(&dir);
        };
        for name in unknown.iter().rev() {
            number = self.free_number(Slot::of(number, name));
        }
        Slot::of(number, split(path).1)
    }

    /// For a file that the kernel does not know. It may still know one that has left the slot.
    fn free_number(&mut self, slot: Slot) -> u64 {
        while self.by_number.contains_key(&self.numbers.at(slot)) {
            self.numbers.renew(slot);
        }
        self.numbers.at(slot)
    }

    /// Counts one reference by the kernel to the inode at the path, which is made if there is none.
    pub fn remember(&mut self, stat: &Stat) -> (u64, &mut Inode) {
        let ino = self.at(&stat.path).unwrap_or_else(|| {
            let slot = self.slot(&stat.path);
            let ino = self.free_number(slot);
            self.by_path.insert(stat.path.clone(), ino);
            self.by_number.insert(ino, Inode::new(stat.clone(), slot));
            ino
        });
        let inode = self.by_number.get_mut(&ino).expect("every path has its inode");
        inode.lookups += 1;
        (ino, inode)
    }

    /// Gives an inode the name of a copy that was just made of it.
    pub fn add_twin(&mut self, ino: u64, copy: Stat) {
        self.detach(&copy.path, |_| Link::Stale);
        if let Some(inode) = self.by_number.get_mut(&ino).filter(|inode| inode.is_named()) {
            self.by_path.insert(copy.path.clone(), ino);
            inode.linked_at = Some(copy.last.unwrap_or_default().time);
            if inode.twins.is_empty() {
                inode.shared_since = (inode.stat.last, inode.written);
            }
            inode.twins.push(copy);
        }
    }

    pub fn below(&self, top: &Path) -> impl Iterator<Item = (&Path, &Inode)> {
        let nearby =
            self.by_path.range(top..).take_while(|(path, _)| path.as_bytes().starts_with(top.as_bytes()));
        let below = nearby.filter(|(path, _)| path.below(top).is_some());
        below.filter_map(|(path, ino)| Some((path, self.by_number.get(ino)?)))
    }

    /// The inodes at and below `top`, other than directories.
    pub fn files_from(&self, top: &Path) -> BTreeMap<Path, u64> {
        let is_file = |ino: &u64| self.by_number.get(ino).is_some_and(|inode| !inode.stat.is_dir());
        let paths = self.below(top).map(|(path, _)| path).chain([top]);
        paths.filter_map(|path| Some((path.clone(), self.at(path).filter(is_file)?))).collect()
    }

    /// A file that a program may still write to.
    pub fn open_for_writing(&self) -> Option<&Path> {
        self.by_number
            .values()
            .find(|inode| inode.writers > 0 && inode.is_named())
            .map(|inode| &inode.stat.path)
    }

    pub fn forget(&mut self, ino: u64, lookups: u64) {
        let Some(inode) = self.by_number.get_mut(&ino).filter(|_| ino != ROOT) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0 && inode.handles == 0 && inode.twins.is_empty() {
            let Some(inode) = self.by_number.remove(&ino).filter(Inode::is_named) else { return };
            self.by_path.remove(&inode.stat.path);
            let slot = self.slot(&inode.stat.path);
            self.numbers.moved(ino, inode.slot, slot);
        }
    }

    /// Takes in what is now at `path`, from a question that was asked in the path's turn, while `ino` stood for it.
    pub fn observe(&mut self, ino: u64, path: &Path, now: Option<&Stat>) {
        self.observe_with(ino, path, now, false);
    }

    /// `is_touched` if another writer is known to have changed that one of several names.
    pub fn observe_with(&mut self, ino: u64, path: &Path, now: Option<&Stat>, is_touched: bool) {
        let Some(inode) = self.by_number.get_mut(&ino).filter(|inode| inode.is_named()) else { return };
        let (is_linked, is_first) = (!inode.twins.is_empty(), inode.stat.path == *path);
        let is_being_written = inode.writers > 0;
        let Some(old) = inode.name_mut(path) else { return };
        let born = old.lineage.born;
        let is_changed = is_first && now != Some(old);
        let is_same = now.is_some_and(|now| is_same_file(born, now));
        match now {
            Some(now) if is_linked && !is_touched && is_untouched(old, now, self.own) => {
                update(old, now, is_being_written)
            }
            // The names are now two files, and nothing tells by which a writer has opened it.
            Some(_) if is_linked && is_same && is_being_written => return self.detach_all(ino),
            Some(now)
                if is_first
                    && inode.can_be(now, self.own)
                    // A call that is under way may have come by another name, and must not undo this change.
                    && (!is_linked || (inode.handles > 0 && inode.stat.lineage.born == now.lineage.born)) =>
            {
                let rewritten = now.lineage.rewritten.filter(|_| now.lineage.rewritten != UNSTAMPED);
                inode.takeovers += u64::from(rewritten > inode.stat.lineage.opening());
                update(&mut inode.stat, now, is_being_written);
                // Someone else has written to it, and programs that have it open go on to see that.
                inode.twins.drain(..).for_each(|twin| _ = self.by_path.remove(&twin.path));
            }
            // It may come back, with programs still inside. The volume tells it from a successor.
            None if inode.stat.is_dir() => {}
            _ => {
                let born = born.filter(|_| is_being_written && inode.linked_at.is_some());
                inode.taken.extend(born.map(|born| (path.clone(), born)));
                return self.detach(path, |_| Link::Stale);
            }
        }
        inode.was_missing = now.is_none();
        inode.former.take_if(|_| is_changed);
    }

    /// Gives the file that this mount has begun or rewritten at `path` the key of that operation.
    pub fn stamp(&mut self, path: &Path, key: OrderKey) {
        let name = self.at(path).and_then(|ino| self.by_number.get_mut(&ino)?.name_mut(path));
        if let Some(name) = name {
            stamp(&mut name.lineage, key);
        }
    }

    /// Takes a name from its inode, which becomes `link` if that was its last.
    pub fn detach(&mut self, path: &Path, link: impl FnOnce(&mut Inode) -> Link) {
        let Some(inode) = self.by_path.remove(path).and_then(|ino| self.by_number.get_mut(&ino)) else {
            return;
        };
        if inode.stat.path != *path {
            inode.twins.retain(|twin| twin.path != *path);
        } else if let Some(twin) = inode.twins.pop() {
            inode.former.get_or_insert(std::mem::replace(&mut inode.stat, twin));
        } else {
            let is_kept = |former: &Stat| inode.version.as_ref().is_some_and(|it| it.matches(former));
            if let Some(former) = inode.former.take().filter(is_kept) {
                inode.stat = former;
            }
            inode.link = link(inode);
        }
    }

    /// Makes each of the inode's names a file of its own.
    pub fn detach_all(&mut self, ino: u64) {
        let Some(inode) = self.by_number.get(&ino).filter(|inode| inode.is_named()) else { return };
        let names: Vec<_> = inode.twins.iter().chain([&inode.stat]).map(|it| it.path.clone()).collect();
        names.iter().for_each(|name| self.detach(name, |_| Link::Stale));
    }

    pub fn unlink(&mut self, path: &Path) {
        self.detach(path, |inode| {
            // The bytes that it lacks can no longer be fetched, and must not read as zeros.
            inode.version.take_if(|version| version.stat.size < inode.stat.size);
            Link::Unlinked(Scratch::over(inode.stat.size))
        });
    }

    /// `key` is the rename's, with which the files begin anew.
    pub fn rename(&mut self, from: &Path, to: &Path, key: OrderKey) {
        self.unlink(to);
        // The rename has found nothing below its target, so someone else has taken these away.
        for (path, ino) in self.files_from(to) {
            self.observe(ino, &path, None);
        }
        let dirs: Vec<_> = self.below(to).map(|(path, _)| path.clone()).collect();
        dirs.iter().for_each(|dir| self.detach(dir, |_| Link::Stale));
        let nearby =
            self.by_path.range(from..).take_while(|(path, _)| path.as_bytes().starts_with(from.as_bytes()));
        let target = |path: &Path| match path.below(from) {
            Some(rest) => to.join(rest).ok(),
            None => (path == from).then(|| to.clone()),
        };
        let moves: Vec<_> =
            nearby.filter_map(|(path, &ino)| Some((ino, path.clone(), target(path)?))).collect();
        for (ino, old, path) in moves {
            let Some(inode) = self.by_number.get_mut(&ino) else { continue };
            // The rename's own record has all that was written.
            inode.is_amended &= !inode.twins.is_empty();
            let tenant = inode.anchor.take().and_then(|anchor| Some((target(&anchor.tenant?.0)?, key)));
            inode.anchor =
                inode.stat.is_dir().then_some(Anchor { since: key, checked: None, tenant, shown: None });
            let Some(name) = inode.name_mut(&old) else { continue };
            self.by_path.remove(&old);
            self.by_path.insert(path.clone(), ino);
            name.lineage.origin = name.identity_abroad().map(|identity| identity.renamed(&path));
            (name.path, name.lineage.born, name.lineage.rewritten) = (path, Some(key), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inode_that_was_found_under_one_name_is_not_what_another_has_put_under_its_other() {
        let file = |name, time, session| {
            let mut stat = Stat { kind: Kind::File, ..Stat::implicit_dir(Path::file(name).unwrap()) };
            (stat.last, stat.lineage.born) =
                (Some(OrderKey { time, session }), Some(OrderKey { time, session }));
            stat
        };
        for names in [["a", "b"], ["b", "a"]] {
            let mut inodes = Inodes::new(1);
            let ino = inodes.remember(&file("a", 1, 1)).0;
            inodes.add_twin(ino, file("b", 2, 1));
            for found in names.map(|name| file(name, 3, 2)) {
                inodes.observe(ino, &found.path, Some(&found));
            }
            assert!(!inodes.get(ino).unwrap().is_named());
        }
    }

    #[test]
    fn a_file_keeps_its_number_when_the_kernel_forgets_it() {
        let path = |name: &str| Path::file(name).unwrap();
        for (is_made_first, is_parent_first) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut inodes = Inodes::new(1);
            let find = |inodes: &mut Inodes, dir: &str| {
                [dir.into(), format!("{dir}/f")]
                    .map(|name| inodes.remember(&Stat::implicit_dir(path(&name))).0)
            };
            let forget = |inodes: &mut Inodes, [dir, file]: [u64; 2]| {
                let order = if is_parent_first { [dir, file] } else { [file, dir] };
                order.into_iter().for_each(|ino| inodes.forget(ino, 1));
            };
            let old = find(&mut inodes, "out");
            inodes.rename(&path("out"), &path("old"), OrderKey::default());
            let early = is_made_first.then(|| find(&mut inodes, "out"));
            forget(&mut inodes, old);
            let new = early.unwrap_or_else(|| find(&mut inodes, "out"));
            forget(&mut inodes, new);
            assert!(new.iter().all(|ino| !old.contains(ino)));
            assert_eq!([find(&mut inodes, "out"), find(&mut inodes, "old")], [new, old]);
        }
    }

    #[test]
    fn an_open_file_that_this_mount_renamed_is_not_one_that_another_has_put_there() {
        for (time, session, stays) in [(5, 1, true), (6, 2, false), (6, 1, false)] {
            let (mut inodes, [from, to]) = (Inodes::new(1), ["a", "b"].map(|name| Path::file(name).unwrap()));
            let file = |path: &Path| Stat { kind: Kind::File, ..Stat::implicit_dir(path.clone()) };
            let (ino, inode) = inodes.remember(&file(&from));
            inode.handles = 1;
            inodes.rename(&from, &to, OrderKey { time: 5, session: 1 });
            let mut found = file(&to);
            found.lineage.born = Some(OrderKey { time, session });
            inodes.observe(ino, &to, Some(&found));
            assert_eq!(inodes.get(ino).unwrap().is_named(), stays);
        }
    }
}
