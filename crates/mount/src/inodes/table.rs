//! Finds inodes by number and by path, and moves them along with their names.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Instant;

use fuser::Errno;
use plait_client::{Path, Stat};
use plait_model::incarnation::{Incarnation, Write};
use plait_model::query::Lineage;
use plait_model::{OrderKey, SessionId};
use rustc_hash::FxHashMap;

use super::{Anchor, Inode, Link, ROOT, Trace};
use crate::cache::{parent_of, split};
use crate::errors::Result;
use crate::numbers::{Numbers, Slot};
use crate::predict::{UNSTAMPED, is_same_file, stamp};
use crate::scratch::Scratch;
use crate::version::Version;

/// `now` may have been found before an operation of this mount was stamped or, if it is being written, queued.
pub(super) fn update(name: &mut Stat, now: &Stat, is_being_written: bool) {
    let (old, new) = (name.lineage, now.lineage);
    let writers = name.writers;
    name.clone_from(now);
    name.writers.keep_arrival(writers);
    if new.born == UNSTAMPED {
        name.lineage.born = old.born;
    }
    if new.rewritten == UNSTAMPED || (is_being_written && new.rewritten < old.rewritten) {
        (name.lineage.rewritten, name.lineage.readmitted) = (old.rewritten, old.readmitted);
    }
}

/// Whether someone else has emptied the file since it was `old`, so that its writers' offsets mean nothing.
pub(super) fn is_taken_over(old: &Stat, now: &Stat) -> bool {
    let file = Incarnation { began: old.lineage.opening(), ..now.lineage.incarnation() };
    let is_void = |born| !file.admits(Write { born, has_offset: true, is_renamed: false });
    file.rewritten != UNSTAMPED && file.began.is_some_and(is_void)
}

/// Whether one of a hard link's names is still that.
pub fn is_still_linked(old: &Stat, now: &Stat) -> bool {
    is_same_file(old.lineage.born, now) && old.ties.branch == now.ties.branch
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
            let is_closed = inode.open.handles() == 0 && !matches!(inode.link, Link::Unlinked(_));
            inode.open.version.take_if(|version| is_closed && version.is_pinned());
            inode.open.version.clone().filter(|version| version.is_pinned())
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

    /// Likewise for a file that was found there.
    pub fn number_of(&mut self, file: &Stat) -> u64 {
        match self.at(&file.path) {
            Some(ino) => ino,
            None => self.number_of_link(file).unwrap_or_else(|| self.number(&file.path)),
        }
    }

    /// A hard link keeps the number of the name by which it was first known. The next file there gets another.
    fn number_of_link(&mut self, file: &Stat) -> Option<u64> {
        let shared = Slot::of_link(file)?;
        let is_same = |it: &Stat| it.is_akin_to(file) && it.ties.branch == file.ties.branch;
        let known = file.ties.names().iter().find(|name| self.stat_at(name).is_some_and(is_same));
        known.and_then(|name| self.at(name)).or(self.numbers.given_to(shared)).or_else(|| {
            let own = self.slot(&file.path);
            let number = self.free_number(own);
            self.numbers.moved(number, own, shared);
            Some(number)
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
            let linked = self.number_of_link(stat).filter(|number| !self.by_number.contains_key(number));
            let ino = linked.unwrap_or_else(|| self.free_number(slot));
            self.by_path.insert(stat.path.clone(), ino);
            self.by_number.insert(ino, Inode::new(stat.clone(), slot));
            ino
        });
        let inode = self.by_number.get_mut(&ino).expect("every path has its inode");
        inode.lookups += 1;
        (ino, inode)
    }

    /// Gives an inode another name of its file.
    pub fn add_linked_name(&mut self, ino: u64, copy: Stat) {
        self.detach(&copy.path, |_| Link::Stale);
        if let Some(inode) = self.by_number.get_mut(&ino).filter(|inode| inode.is_named()) {
            self.by_path.insert(copy.path.clone(), ino);
            inode.has_had_linked_names = true;
            inode.linked_names.push(copy);
        }
    }

    pub fn below(&self, top: &Path) -> impl Iterator<Item = (&Path, &Inode)> {
        let nearby =
            self.by_path.range(top..).take_while(|(path, _)| path.as_bytes().starts_with(top.as_bytes()));
        let below = nearby.filter(|(path, _)| path.below(top).is_some());
        below.filter_map(|(path, ino)| Some((path, self.by_number.get(ino)?)))
    }

    /// Like [`Self::below`], one level down. It skips over the deeper ones.
    pub fn children<'a>(&'a self, dir: &'a Path) -> impl Iterator<Item = (&'a Path, &'a Inode)> {
        let next = move |from: Bound<Path>| {
            let (path, ino) = self.by_path.range((from, Bound::Unbounded)).next()?;
            let rest = path.as_bytes().strip_prefix(dir.as_bytes())?;
            // Past the next slash lies what is not a child, unless that slash ends `dir` itself.
            let skipped = usize::from(!dir.is_root() && rest.starts_with(b"/"));
            let slash = rest.iter().skip(skipped).position(|&byte| byte == b'/');
            let end = slash.map(|at| &path.as_bytes()[..dir.as_bytes().len() + skipped + at]);
            let beyond = end.and_then(|end| Path::file([end, b"0"].concat()).ok());
            let is_child = slash.is_none() && path.below(dir).is_some();
            Some((beyond.map_or_else(|| Bound::Excluded(path.clone()), Bound::Included), is_child, path, ino))
        };
        std::iter::successors(next(Bound::Excluded(dir.clone())), move |(from, ..)| next(from.clone()))
            .filter(|&(_, is_child, ..)| is_child)
            .filter_map(|(.., path, ino)| Some((path, self.by_number.get(ino)?)))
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
            .find(|inode| inode.open.writers() > 0 && inode.is_named())
            .map(|inode| &inode.stat.path)
    }

    pub fn forget(&mut self, ino: u64, lookups: u64) {
        let Some(inode) = self.by_number.get_mut(&ino).filter(|_| ino != ROOT) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        // Look-ups would join its names again only one by one.
        let keeps_links = !inode.linked_names.is_empty() && inode.linked_at.is_some();
        if inode.lookups == 0 && inode.open.handles() == 0 && !keeps_links {
            let Some(inode) = self.by_number.remove(&ino).filter(Inode::is_named) else { return };
            inode.names().for_each(|name| _ = self.by_path.remove(&name.path));
            let slot = inode.names().find_map(Slot::of_link).unwrap_or_else(|| self.slot(&inode.stat.path));
            self.numbers.moved(ino, inode.slot, slot);
        }
    }

    /// Takes in what is now at `path`, from a question that was asked in the path's turn, while `ino` stood for it.
    pub fn observe(&mut self, ino: u64, path: &Path, now: Option<&Stat>) {
        let Some(inode) = self.by_number.get_mut(&ino).filter(|inode| inode.is_named()) else { return };
        let (is_linked, is_first) = (!inode.linked_names.is_empty(), inode.stat.path == *path);
        let is_being_written = inode.open.writers() > 0;
        let Some(old) = inode.name_mut(path) else { return };
        let born = old.lineage.born;
        let is_changed = is_first && now != Some(old);
        let is_same = now.is_some_and(|now| is_same_file(born, now));
        match now {
            Some(now) if is_linked && is_still_linked(old, now) => {
                // A write must follow the same rewrite under each name, so only `observe_all` takes one in.
                let Lineage { rewritten, readmitted, .. } = old.lineage;
                update(old, now, is_being_written);
                old.lineage = Lineage { rewritten, readmitted, ..old.lineage };
            }
            // The names are now two files, and nothing tells by which a writer has opened it.
            Some(_) if is_linked && is_same && is_being_written => return self.detach_all(ino),
            Some(now)
                if is_first
                    && inode.can_be(now, self.own)
                    // A call that is under way may have come by another name, and must not undo this change.
                    && (!is_linked || (inode.open.handles() > 0 && inode.stat.lineage.born == now.lineage.born)) =>
            {
                if is_taken_over(&inode.stat, now) {
                    inode.open.note_takeover();
                }
                update(&mut inode.stat, now, is_being_written);
                // Someone else has written to it, and programs that have it open go on to see that.
                inode
                    .linked_names
                    .drain(..)
                    .for_each(|linked_name| _ = self.by_path.remove(&linked_name.path));
            }
            // It may come back, with programs still inside. The volume tells it from a successor.
            None if inode.stat.is_dir() => {}
            _ => return self.detach(path, |_| Link::Stale),
        }
        inode.dir.was_missing = now.is_none();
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
            inode.linked_names.retain(|linked_name| linked_name.path != *path);
        } else if let Some(linked_name) = inode.linked_names.pop() {
            inode.former.get_or_insert(std::mem::replace(&mut inode.stat, linked_name));
        } else {
            let is_kept = |former: &Stat| inode.open.version.as_ref().is_some_and(|it| it.matches(former));
            if let Some(former) = inode.former.take().filter(is_kept) {
                inode.stat = former;
            }
            inode.link = link(inode);
        }
    }

    /// Makes each of the inode's names a file of its own.
    fn detach_all(&mut self, ino: u64) {
        let Some(inode) = self.by_number.get_mut(&ino).filter(|inode| inode.is_named()) else { return };
        inode.trace = Trace::Ended;
        let names: Vec<_> =
            inode.linked_names.iter().chain([&inode.stat]).map(|it| it.path.clone()).collect();
        names.iter().for_each(|name| self.detach(name, |_| Link::Stale));
    }

    /// Gives a stale inode the name that its file has `now`.
    pub fn follow(&mut self, ino: u64, now: &Stat) {
        let occupant = self.at(&now.path).and_then(|other| self.by_number.get(&other));
        let is_shared = occupant.is_some_and(|other| other.open.is_used_by_a_program());
        if !is_shared {
            self.detach(&now.path, |_| Link::Stale);
        }
        let Some(inode) = self.by_number.get_mut(&ino) else { return };
        (inode.stat, inode.former, inode.open.version, inode.lives_on) = (now.clone(), None, None, false);
        if is_shared {
            inode.trace = Trace::Shared;
        } else {
            (inode.link, inode.trace) = (Link::Named, Trace::Unknown);
            self.by_path.insert(now.path.clone(), ino);
        }
    }

    pub fn unlink(&mut self, path: &Path) {
        if let Some(inode) = self.at(path).and_then(|ino| self.by_number.get_mut(&ino)) {
            let has_too_many = inode.names().any(|name| name.ties.unlisted > 0);
            inode.unlinked += u32::from(has_too_many);
        }
        self.detach(path, |inode| {
            if inode.lives_on {
                return Link::Stale;
            }
            // The bytes that it lacks can no longer be fetched, and must not read as zeros.
            inode.open.version.take_if(|version| version.stat.size < inode.stat.size);
            Link::Unlinked(Scratch::over(inode.stat.size))
        });
    }

    /// `key` is the rename's, with which the files begin anew.
    pub fn rename(&mut self, from: &Path, to: &Path, key: OrderKey) {
        if let Some(old) = self.at(to).and_then(|ino| self.by_number.get_mut(&ino)) {
            old.replaced = (old.links() == 1).then(|| old.target());
        }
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
            if inode.linked_names.is_empty() && inode.stat.ties.names().is_empty() {
                inode.writes.note_carried();
            }
            let tenant = inode.dir.anchor.take().and_then(|anchor| Some((target(&anchor.tenant?.0)?, key)));
            inode.dir.anchor = inode.stat.is_dir().then_some(Anchor {
                since: key,
                checked: None,
                tenant,
                seen: Instant::now(),
            });
            let Some(name) = inode.name_mut(&old) else { continue };
            self.by_path.remove(&old);
            self.by_path.insert(path.clone(), ino);
            name.lineage.origin = name.identity_abroad().map(|identity| identity.renamed(&path));
            (name.path, name.lineage.born, name.lineage.rewritten) = (path, Some(key), None);
            name.lineage.readmitted = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use plait_client::Kind;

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
            inodes.add_linked_name(ino, file("b", 2, 1));
            for found in names.map(|name| file(name, 3, 2)) {
                inodes.observe(ino, &found.path, Some(&found));
            }
            assert!(!inodes.get(ino).unwrap().is_named());
        }
    }

    #[test]
    fn the_children_of_a_directory_are_those_one_level_down() {
        let mut inodes = Inodes::new(1);
        for name in
            ["a", "a.x", "a.x/y", "a/b", "a/b.c", "a/b/c", "a/b/c/d", "a/b0", "a/c/d", "a0", "ab/c", "b"]
        {
            inodes.remember(&Stat::implicit_dir(Path::file(name).unwrap()));
        }
        for (dir, names) in [("", "a a.x a0 b"), ("a", "a/b a/b.c a/b0"), ("a/b", "a/b/c"), ("b", "")] {
            let dir = Path::dir(dir).unwrap();
            let found: Vec<_> = inodes.children(&dir).map(|(path, _)| path.as_bytes()).collect();
            assert_eq!(found.join(&b' '), names.as_bytes());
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
            inode.open.add_handle(false);
            inodes.rename(&from, &to, OrderKey { time: 5, session: 1 });
            let mut found = file(&to);
            found.lineage.born = Some(OrderKey { time, session });
            inodes.observe(ino, &to, Some(&found));
            assert_eq!(inodes.get(ino).unwrap().is_named(), stays);
        }
    }
}
