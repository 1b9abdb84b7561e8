//! Every query against the reference, over random histories with resends, late records, hold-backs,
//! lost ranges and restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::byte_mask::ByteMask;
use plait_model::change::Amendment;
use plait_model::cut::EVERY_LOG;
use plait_model::history::HistoryQuery;
use plait_model::query::{Detail, Event, Found, Query, Share, Stat};
use plait_model::topology::Lost;
use plait_model::{Attrs, Change, Cut, Kind, LaneCut, LaneId, Moved, OrderKey, Piece, Position, View};
use proptest::prelude::*;
use rand::prelude::*;

use super::reference::{self, Folded};
use super::rig::{self, Asker, Byte, CONTAINER, Script, Written, bytes, data};
use crate::Replica;
use crate::tuning::Tuning;

/// Chosen so that the order of paths differs from the order of their directories' children.
pub const PATHS: [&str; 12] =
    ["a", "a!", "a!/x", "a.t", "a.t.u", "a.t/y", "a/b", "a/b-c", "a/b/c", "a/d/e", "a0", "b/c"];
const DIRS: [&str; 5] = ["", "a", "a/b", "a.t", "none"];
const LANES: u64 = 3;
const LOGS: u64 = 3;

pub struct World {
    rng: StdRng,
    pub written: Vec<Written>,
    ends: [u64; LANES as usize],
    pub cuts: Vec<Arc<Cut>>,
    lost: Vec<Lost>,
    /// Of the operations, the share that go to one file and the share that are appends.
    bias: f64,
    /// Whether those are writes at an offset instead.
    scatters: bool,
    /// Whether some puts and deletes spare what lies below them.
    spares: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let bias = *[0.0, 0.6, 0.9, 0.99].choose(&mut rng).unwrap();
        let scatters = rng.random_bool(0.4);
        Self {
            scatters,
            spares: seed % 4 == 2,
            rng,
            written: vec![],
            ends: [0; _],
            cuts: vec![],
            lost: vec![],
            bias,
        }
    }

    fn pieces(&mut self) -> Vec<Piece> {
        let count = *[0, 1, 1, 1, 2, 7].choose(&mut self.rng).unwrap();
        let piece = |_| match self.rng.random_range(0..8) {
            0 => Piece::Zeros(self.rng.random_range(0..4)),
            _ => data(self.rng.random::<u32>().into(), self.rng.random_range(0..5)),
        };
        (0..count).map(piece).collect()
    }

    fn change(&mut self, path: &str, key: OrderKey) -> Change {
        let pieces = self.pieces();
        let rng = &mut self.rng;
        let (mode, mtime) = (rng.random_bool(0.3).then_some(0o600), rng.random_bool(0.3).then_some(-5));
        let name = format!("k{}", rng.random_range(0..2));
        match if rng.random_bool(self.bias) { 4 * u8::from(self.scatters) } else { rng.random_range(0..10) } {
            0 => Change::Append { pieces },
            1..=3 => {
                let kind = *[Kind::File, Kind::File, Kind::Directory, Kind::Symlink].choose(rng).unwrap();
                let attrs = Attrs { kind, mode, mtime, meta: [(name, "put".into())].into() };
                Change::Put { attrs, pieces }
            }
            4 => Change::WriteAt { offset: rng.random_range(0..40), pieces },
            5 if rng.random_bool(0.4) => Change::Rewrite,
            5 if rng.random_bool(0.3) => Change::Truncate { size: 0 },
            5 => Change::Truncate { size: rng.random_range(0..40) },
            7 if mode.is_some() != mtime.is_some() => {
                Change::SetDir { mode, mtime, meta: [(name, mode.map(|_| "dir".into()))].into() }
            }
            6 | 7 if self.spares && name == "k0" => Change::DeleteFile,
            6 | 7 => Change::Delete,
            8 if name == "k0" && mode.is_none() => Change::EnsureDir { mtime },
            8 => Change::SetAttrs {
                mode,
                mtime,
                meta: [(name, rng.random_bool(0.5).then(|| "set".into()))].into(),
            },
            _ => {
                // A renamer sees a prefix of each session's operations.
                let reach: [u64; 3] =
                    std::array::from_fn(|_| key.time.saturating_sub(rng.random_range(0..12)));
                let seen = self.written.iter().filter(|record| record.path == path);
                let seen: Vec<_> =
                    seen.filter(|record| record.key.time < reach[record.key.session as usize]).collect();
                let resets = |record: &&&Written| reference::resets(&record.change);
                let through = seen.iter().filter(resets).map(|record| record.key).max();
                let seen = seen.iter().map(|record| record.key).filter(|&key| Some(key) > through).collect();
                Change::MovedAway(Moved { through, seen })
            }
        }
    }

    /// For half of the writes, where a file began that the log's writer has open. It may be long gone.
    fn opened(&mut self, path: &str, key: OrderKey, position: Position) -> Option<OrderKey> {
        let may_begin = |record: &&Written| {
            matches!(record.change, Change::Put { .. } | Change::Append { .. } | Change::Rewrite)
                && (record.path, record.key < key) == (path, true)
                && record.position.same_log(&position)
        };
        let back = *[0, 0, 0, 1, 3].choose(&mut self.rng).unwrap();
        let opened = self.written.iter().rev().filter(may_begin).take(1 + back).last();
        opened.map(|record| record.key).filter(|_| self.rng.random_bool(0.5))
    }

    /// Over the file as it is, or as it was a few writes ago.
    fn patch(&mut self, path: &str, born: OrderKey) -> Change {
        let seen = self.written.len().saturating_sub(self.rng.random_range(0..4));
        let (offset, pieces) = (self.rng.random_range(0..6), self.pieces());
        let piece = |byte: Byte| byte.map_or(Piece::Zeros(1), |(id, at)| self.block(id).slice(at.into(), 1));
        let under = reference::fold(self.written[..seen].iter(), path)
            .bytes
            .into_iter()
            .skip(offset)
            .map(piece)
            .collect();
        let byte_mask = ByteMask::new((0..30).filter(|_| self.rng.random_bool(0.5)), under).into();
        Change::ToFile { born, amendment: Amendment::Patch { offset: offset as u64, pieces, byte_mask } }
    }

    fn began_a_file(&self, born: OrderKey) -> bool {
        let is_other =
            |change: &Change| matches!(change, Change::Put { attrs, .. } if attrs.kind != Kind::File);
        !self.written.iter().any(|record| record.key == born && is_other(&record.change))
    }

    /// By a writer who has seen some of the file's writes.
    fn empty(&mut self, path: &str, born: OrderKey) -> Change {
        let seen = self.written.iter().filter(|record| record.path == path && self.rng.random_bool(0.2));
        let seen = seen.map(|record| record.position).collect();
        let amendment = match self.rng.random_range(0..6) {
            0 => Amendment::Empty { seen },
            kind @ 3.. => Amendment::TruncateToZero { seen: (kind == 3).then_some(seen) },
            kind => Amendment::StartOver { seen: (kind == 1).then_some(seen) },
        };
        Change::ToFile { born, amendment }
    }

    fn block(&self, id: u64) -> Piece {
        let mut pieces = self.written.iter().flat_map(|record| record.change.pieces());
        *pieces.find(|piece| piece.block().is_some_and(|block| block.offset == id)).unwrap()
    }

    pub fn write_batch(&mut self) {
        let lane = self.rng.random_range(0..LANES);
        self.ends[lane as usize] += 10;
        for _ in 0..self.rng.random_range(0..5) {
            let log = self.rng.random_range(0..LOGS);
            let position = Position { lane: LaneId(lane), log, end: self.ends[lane as usize] };
            let resent = self.written.choose(&mut self.rng).cloned().filter(|_| self.rng.random_bool(0.1));
            let late = *[0, 0, 0, 3, 10, 100].choose(&mut self.rng).unwrap();
            let time = (self.written.len() as u64).saturating_sub(self.rng.random_range(0..=late));
            let key = OrderKey { time, session: self.rng.random_range(0..3) };
            let path =
                if self.rng.random_bool(self.bias) { "a/b" } else { PATHS.choose(&mut self.rng).unwrap() };
            // A rename's mask is built from what exists, so nothing may turn up inside it later.
            let is_taken = |record: &Written| {
                let within =
                    |moved: &Moved| moved.seen.iter().any(|seen| seen.session == key.session && key <= *seen);
                record.key == key
                    || (record.path == path && matches!(&record.change, Change::MovedAway(m) if within(m)))
            };
            if let Some(record) = resent {
                // No cut has a write through an open file without the one that began the file.
                let is_free = !matches!(record.change, Change::ToFile { .. });
                if is_free || record.position.same_log(&position) {
                    self.written.push(Written { position, ..record });
                }
            } else if !self.written.iter().any(is_taken) {
                let change = self.change(path, key);
                let change = match self.opened(path, key, position) {
                    Some(born) if self.rng.random_bool(0.2) => self.patch(path, born),
                    Some(born) if self.rng.random_bool(0.15) && self.began_a_file(born) => {
                        self.empty(path, born)
                    }
                    Some(born) => change.to_file(born),
                    None => change,
                };
                self.written.push(Written { path, key, position, change });
            }
        }
    }

    /// Feeds the replica all that it lacks, with some repeats and a neighbouring container.
    pub fn feed(&mut self, replica: &Replica) {
        for lane in (0..LANES).map(LaneId) {
            let from = replica
                .frontier()
                .get(&lane)
                .map_or(0, |&at| at.saturating_sub(self.rng.random_range(0..30)));
            let mut entries = Vec::new();
            for record in self.written.iter().filter(|r| r.position.lane == lane && r.position.end > from) {
                entries.extend(rig::hint(record.path.split('/').next().unwrap(), record.position.end));
                for dir in self.hinted_by(record) {
                    entries.extend(rig::entry(CONTAINER, dir, record.key, record.position, &[]));
                }
                entries.extend(record.encode(CONTAINER));
                entries.extend(Written { change: rig::put(Vec::new()), ..record.clone() }.encode("c."));
            }
            replica.apply(lane, self.ends[lane.0 as usize], &entries).unwrap();
        }
    }

    /// The directories for which it is a lane's first write below, or stands for one that is hinted again.
    fn hinted_by(&self, record: &Written) -> impl Iterator<Item = &'static str> + use<> {
        let (path, hints) = (record.path, record.key.time.is_multiple_of(3));
        path.match_indices('/').filter(move |_| hints).map(move |(at, _)| &path[..at])
    }

    pub fn cut(&mut self) {
        let mut cut = self.cuts.last().map_or_else(Cut::default, |cut| Cut::clone(cut));
        for lane in 0..LANES {
            let upto = self.ends[lane as usize].saturating_sub(self.rng.random_range(0..20));
            let stuck = cut.lanes.get(&LaneId(lane)).map(|lane| lane.held.clone()).unwrap_or_default();
            let holds = |log: &u64| self.rng.random_bool(if stuck.contains_key(log) { 0.8 } else { 0.1 });
            let held = (0..LOGS).filter(holds).map(|log| (log, 0)).collect();
            cut.lanes.entry(LaneId(lane)).or_default().join(&LaneCut { upto, held });
        }
        self.cuts.push(Arc::new(cut));
    }

    fn visible<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Written> {
        let is_lost =
            |at: Position| self.lost.iter().any(|l| l.lane == at.lane && l.range.contains(&(at.end - 1)));
        self.written.iter().filter(move |record| view.contains(record.position) && !is_lost(record.position))
    }

    fn check(&mut self, replica: &Replica) {
        let mut back = |from: usize| from.saturating_sub(*[0, 0, 1, 1, 2, 20].choose(&mut self.rng).unwrap());
        let at = back(self.cuts.len() - 1);
        let since = Some(self.cuts[back(at.saturating_sub(1))].clone()).filter(|_| self.rng.random_bool(0.9));
        let lane = self.rng.random_range(0..LANES);
        let own = Position { lane: LaneId(lane), log: 0, end: self.ends[lane as usize] };
        let view = View {
            cut: self.cuts[at].clone(),
            ahead: Vec::from_iter(self.rng.random_bool(0.3).then_some(own)),
        };
        let (limit, offset) = (self.rng.random_range(1..6), self.rng.random_range(0..30));
        let share = self.rng.random_bool(0.3).then_some(Share { number: 0, of: 2, salt: offset });

        let folds = |view: &View| PATHS.map(|path| (path, reference::fold(self.visible(view), path))).into();
        let old = folds(&since.clone().unwrap_or_default().into());
        let new = folds(&view);
        let check = Check { world: self, old, new, asker: Asker { replica, view, since, lost: &self.lost } };
        for path in PATHS {
            check.growth(path);
            // The summaries that this leaves must mislead no other query.
            if check.asker.since.is_some() {
                check.asker.last_gains(path);
            }
            check.file(path, offset);
        }
        for dir in DIRS {
            check.lists(dir, limit);
            check.entry_time(dir);
            check.changes(dir, share, limit);
        }
        check.container();
        check.history();
    }
}

struct Check<'a> {
    world: &'a World,
    asker: Asker<'a>,
    old: BTreeMap<&'static str, Folded>,
    new: BTreeMap<&'static str, Folded>,
}

impl Check<'_> {
    /// The path as a reader finds it that has only what `decided_by` names, and the records that
    /// `others` picks.
    fn refold(&self, path: &str, decided_by: &[Position], others: impl Fn(&Written) -> bool) -> Folded {
        let lanes = decided_by.iter().filter(|it| it.log == EVERY_LOG);
        let mut cut = Cut::default();
        lanes.for_each(|it| cut.lanes.entry(it.lane).or_default().join(&LaneCut::at(it.end)));
        let named = View { cut: cut.into(), ahead: decided_by.to_vec() };
        let visible = self.world.visible(&self.asker.view);
        reference::fold(visible.filter(|record| named.contains(record.position) || others(record)), path)
    }

    /// Whoever has `decided_by` and all that was written before it finds the same state, even with
    /// the records that a delete or a rename hid.
    fn assert_decided(&self, path: &str, decided_by: &[Position]) {
        let hides = |record: &Written| record.change.is_delete() || record.change.moved().is_some();
        assert_eq!(self.refold(path, decided_by, |_| false).stat, self.new[path].stat, "{path}");
        assert_eq!(
            self.refold(path, decided_by, |record| !hides(record)).stat,
            self.new[path].stat,
            "{path}"
        );
    }

    fn file(&self, path: &'static str, offset: u64) {
        let expected = &self.new[path];
        let (file, decided_by) = self.asker.file(path, Detail::Layout);
        assert_eq!(file.as_ref().map(|file| &file.stat), expected.stat.as_ref());
        self.assert_decided(path, &decided_by);
        let visible = || self.world.visible(&self.asker.view).filter(|record| record.path == path);
        let is = |at: Position, named| named == at || named == Position { log: EVERY_LOG, ..at };
        assert!(decided_by.iter().all(|&named| visible().any(|record| is(record.position, named))));
        let Some(file) = file else { return };
        assert_eq!(bytes(&file.pieces), expected.bytes);

        let key = OrderKey { time: u64::MAX, session: 0 };
        let rename = Written { path, key, position: decided_by[0], change: Change::MovedAway(file.moved) };
        assert_eq!(reference::fold(visible().chain([&rename]), path).stat, None, "something came back");

        let wanted: Vec<_> = expected.bytes.iter().copied().skip(offset as usize).take(25).collect();
        let mut got = Vec::new();
        loop {
            let range = Detail::Range { offset: offset + got.len() as u64, len: 25 - got.len() as u64 };
            let pieces = self.asker.file(path, range).0.unwrap().pieces;
            got.extend(bytes(&pieces));
            if pieces.len() < rig::tiny().answer_pieces {
                break assert_eq!(got, wanted);
            }
        }
    }

    /// The same question, for a reader that has only what decided the answer.
    fn ask_with_only(&self, decided_by: Vec<Position>, query: Query) -> Found {
        let view = View { cut: Default::default(), ahead: decided_by };
        Asker { view, since: None, ..self.asker }.ask(query).found
    }

    fn container(&self) {
        let exists = self.world.visible(&self.asker.view).next().is_some();
        let says_so = |found: Found| match found {
            Found::Containers(all) => all.iter().any(|it| it.as_str() == CONTAINER),
            found => matches!(found, Found::Exists(Some(_))),
        };
        for query in [Query::Exists, Query::Containers { only_shown: true }] {
            let answer = self.asker.ask(query.clone());
            assert_eq!(says_so(answer.found), exists);
            assert_eq!(says_so(self.ask_with_only(answer.decided_by, query)), exists);
        }
    }

    fn history(&self) {
        let last = OrderKey { time: u64::MAX, session: u64::MAX };
        for path in self.new.keys() {
            let changes = HistoryQuery::Changes { path: rig::path(path), last, limit: u32::MAX };
            let answer = self.asker.ask(Query::History(changes, Default::default()));
            let Found::History(page) = answer.found else { panic!("{answer:?}") };
            let named = View { cut: Default::default(), ahead: answer.decided_by };
            let steps = plait_model::page::Pages(vec![page]).merge().unwrap().items.remove(0).steps;
            assert!(steps.iter().all(|step| named.contains(step.position)));
        }
    }

    fn lists(&self, dir: &str, limit: u32) {
        let dir_path = rig::path(dir);
        let below = || self.new.iter().filter(|(path, _)| rig::path(path).below(&dir_path).is_some());
        let stored: Vec<Stat> = below().filter_map(|(_, folded)| folded.stat.clone()).collect();
        let (files, decided_by) = self.asker.list(dir, true, limit);
        assert_eq!(files.iter().map(|file| file.stat.clone()).collect::<Vec<_>>(), stored);
        for (file, folded) in files.iter().zip(below().map(|(_, folded)| folded).filter(|f| f.stat.is_some()))
        {
            assert_eq!(bytes(&file.pieces), folded.bytes);
        }
        below().for_each(|(path, _)| self.assert_decided(path, &decided_by));

        let flat = |stored: Vec<Stat>| {
            let mut children = BTreeMap::new();
            for stat in stored {
                let first = stat.path.below(&dir_path).unwrap().split(|&byte| byte == b'/').next().unwrap();
                let child = dir_path.join(first).unwrap();
                let stat = if child == stat.path { stat } else { Stat::implicit_dir(child.clone()) };
                children.entry((child, stat.is_dir())).or_insert(stat);
            }
            children.into_values().collect::<Vec<_>>()
        };
        let (files, decided_by) = self.asker.list(dir, false, limit);
        let listed: Vec<Stat> = files.into_iter().map(|file| file.stat).collect();
        assert_eq!(listed, flat(stored));
        let proven =
            flat(below().filter_map(|(path, _)| self.refold(path, &decided_by, |_| false).stat).collect());
        assert!(listed.iter().all(|stat| proven.contains(stat)));
    }

    fn entry_time(&self, dir: &str) {
        let is_child = |path: &str| path.rsplit_once('/').map_or("", |(parent, _)| parent) == dir;
        let visible = || self.world.visible(&self.asker.view);
        let changes_names = |it: &&Written| {
            is_child(it.path)
                && !matches!(it.change, Change::SetAttrs { .. } | Change::ToFile { .. } | Change::Rewrite)
        };
        let mut made = BTreeMap::new();
        for record in visible() {
            for child in self.world.hinted_by(record).filter(|child| is_child(child)) {
                made.entry(child)
                    .and_modify(|time| *time = record.key.time.min(*time))
                    .or_insert(record.key.time);
            }
        }
        let named: BTreeSet<_> = visible()
            .filter(|it| changes_names(it) || (is_child(it.path) && it.change == Change::Rewrite))
            .map(|record| record.path)
            .collect();
        let live = named.iter().filter(|path| reference::fold(visible(), path).stat.is_some());
        let weights = live
            .chain(made.keys().filter(|child| !named.contains(*child)))
            .map(|path| plait_model::query::Entries::weight(path.rsplit('/').next().unwrap().as_bytes()));
        assert_eq!(self.asker.entries(dir).checksum, weights.sum::<u16>(), "{dir:?}");
        made.retain(|child, _| !reference::fold(visible(), child).stat.is_some_and(|stat| stat.is_dir()));
        let times = visible().filter(changes_names).map(|record| record.key.time).chain(made.into_values());
        assert_eq!(self.asker.entry_time(dir), times.max().unwrap_or(0), "{dir:?}");
    }

    fn changes(&self, dir: &str, share: Option<Share>, limit: u32) {
        let watched = |path: &&str| {
            (*path == dir || rig::path(path).below(&rig::path(dir)).is_some())
                && share.is_none_or(|share| share.includes(rig::CONTAINER, path.as_bytes()))
        };
        let state =
            |folded: &Folded| (folded.stat.clone(), folded.writes.keys().copied().collect::<Vec<_>>());
        let changed: Vec<&str> = PATHS
            .into_iter()
            .filter(watched)
            .filter(|p| state(&self.old[p]) != state(&self.new[p]))
            .collect();
        let event = |path: &&str| Event { path: rig::path(path), stat: self.new[path].stat.clone() };
        let (events, decided_by) = self.asker.changes(dir, share, limit);
        assert_eq!(events, changed.iter().map(event).collect::<Vec<_>>());
        changed.iter().for_each(|path| self.assert_decided(path, &decided_by));
    }

    fn growth(&self, path: &str) {
        let (old, new) = (&self.old[path], &self.new[path]);
        let gains: Vec<_> = new.writes.iter().filter(|(key, _)| !old.writes.contains_key(key)).collect();
        // Whether the first old write at a fixed offset above it empties the file, if there is one.
        let is_erased = |gain: OrderKey| {
            let above = |it: &&Written| it.path == path && it.key > gain && old.writes.contains_key(&it.key);
            let changes =
                self.world.written.iter().filter(above).map(|it| (it.key, it.change.clone().split_file().0));
            let first = changes.filter(|(_, it)| !matches!(it, Change::Append { .. })).min_by_key(|it| it.0);
            first.map(|(_, it)| matches!(it, Change::Rewrite | Change::Truncate { size: 0 }))
        };
        let is_overwritten = |gain| is_erased(gain) == Some(false);
        // A write whose file began in a lost range is void, until a late write begins that file again.
        let was_void = |gain: OrderKey| {
            let in_since = |it: &Written| self.asker.since.iter().any(|cut| cut.contains(it.position));
            !self.world.lost.is_empty()
                && self.world.visible(&self.asker.view).any(|it| it.key == gain && in_since(it))
        };
        let grew = old.stat.is_some() == new.stat.is_some()
            && old.writes.keys().all(|key| old.emptied.contains(key) == new.emptied.contains(key))
            && old.writes.keys().all(|key| new.writes.contains_key(key))
            && gains.iter().all(|(key, added)| added.is_some() && !is_overwritten(**key) && !was_void(**key));
        let gains: Vec<_> = gains.into_iter().filter(|(key, _)| is_erased(**key).is_none()).collect();
        let expected =
            grew.then(|| gains.iter().flat_map(|(_, added)| added.iter().flatten().copied()).collect());
        let (gained, decided_by) = self.asker.growth(path);
        if grew && gained.is_none() {
            // It starts over only to be given writes that came and went.
            let gone = self.asker.last_gains(path);
            let is_news = |byte: &Byte| !old.bytes.contains(byte) && !new.bytes.contains(byte);
            // Zeros have no identity, but only a new write that is gone can have added them.
            let is_gone = |it: &&Written| {
                it.path == path
                    && !self.asker.since.iter().any(|cut| cut.contains(it.position))
                    && !new.writes.contains_key(&it.key)
            };
            let adds_zeros = |it: &Written| {
                bytes(it.change.pieces()).contains(&None)
                    || !matches!(it.change.clone().split_file().0, Change::Append { .. })
            };
            let has_new_zeros = self.world.visible(&self.asker.view).filter(is_gone).any(adds_zeros);
            assert!(
                gone.iter().any(|byte| if byte.is_none() { has_new_zeros } else { is_news(byte) }),
                "{path}"
            );
            return self.assert_decided(path, &decided_by);
        }
        assert_eq!(gained, expected, "{path}");
        if grew {
            // The follower has already seen the file that an append through an open one needs.
            let was_shown = |it: &Written| self.asker.since.iter().any(|cut| cut.contains(it.position));
            let named: BTreeSet<_> = self.refold(path, &decided_by, was_shown).evident.into_iter().collect();
            let is_shown = |added: &Option<Vec<_>>| added.as_ref().is_some_and(|bytes| !bytes.is_empty());
            assert!(gains.iter().filter(|(_, added)| is_shown(added)).all(|(key, _)| named.contains(key)));
        } else {
            self.assert_decided(path, &decided_by);
        }
    }
}

fn run(seed: u64, mut replica: Replica, restart: impl Fn(Replica) -> Replica) {
    let mut world = World::new(seed);
    for _ in 0..30 {
        for _ in 0..world.rng.random_range(0..5) {
            world.write_batch();
        }
        match world.rng.random_range(0..40) {
            0 | 1 => replica = restart(replica),
            2 => {
                let start = world.rng.random_range(0..=world.ends[0]);
                world.lost.push(Lost { lane: LaneId(0), range: start..start + 20, time: 0 });
            }
            _ => {}
        }
        world.feed(&replica);
        world.cut();
        if world.rng.random_bool(0.7) {
            world.check(&replica);
        }
    }
}

#[test]
fn a_follower_goes_on_when_a_late_delete_ends_a_truncation_that_took_nothing() {
    run(2898355181535266460, Replica::in_memory(), |replica| replica.checkpoint_copy());
}

#[test]
fn a_follower_gets_the_last_gains_that_lie_under_a_rename_that_it_has_seen() {
    run(16408143752452690633, Replica::in_memory(), |replica| replica.checkpoint_copy());
}

#[test]
fn a_follower_starts_over_when_a_truncation_has_seen_the_second_copy_of_an_append() {
    run(7228273664671086243, Replica::in_memory(), |replica| replica.checkpoint_copy());
    run(7228273664671086243, Replica::in_memory_tuned(rig::tiny()), |replica| replica.checkpoint_copy());
}

fn tunings() -> impl Strategy<Value = Tuning> {
    let roomy = Tuning { recent_bytes: 1 << 20, hot_rows: 4, map_pieces: 100, ..rig::tiny() };
    prop_oneof![
        Just(rig::tiny()),
        Just(roomy),
        Just(Tuning { named_logs: 2, ..roomy }),
        Just(Tuning::default())
    ]
}

proptest! {
    #[test]
    fn files_do_not_depend_on_the_order_of_arrival(seed: u64, tuning in tunings()) {
        let mut world = World::new(seed);
        (0..40).for_each(|_| world.write_batch());
        // The records get new positions, so a truncation can only have seen all below it.
        for record in &mut world.written {
            if let Change::ToFile { amendment: Amendment::Empty { seen } | Amendment::StartOver { seen: Some(seen) } | Amendment::TruncateToZero { seen: Some(seen) }, .. } = &mut record.change {
                *seen = (0..9).map(|lane| Position { lane: LaneId(lane), log: EVERY_LOG, end: u64::MAX }).collect();
            }
        }
        let mut arrive = || {
            let mut script = Script::new(Replica::in_memory_tuned(tuning));
            world.written.shuffle(&mut world.rng);
            for record in &world.written {
                script.try_write(world.rng.random_range(0..9), record.key, record.path, &record.change).unwrap();
                // Reading leaves summaries, which later arrivals must not outlive.
                script.now().file(record.path, Detail::Stat);
            }
            PATHS.map(|path| script.now().file(path, Detail::Layout).0.map(|file| (file.stat, bytes(&file.pieces))))
        };
        prop_assert_eq!(arrive(), arrive());
    }

    #[test]
    fn a_replica_in_memory_answers_as_the_reference_does(seed: u64, tuning in tunings()) {
        run(seed, Replica::in_memory_tuned(tuning), |replica| replica.checkpoint_copy());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_replica_on_disk_answers_as_the_reference_does(seed: u64, tuning in tunings()) {
        let dir = tempfile::tempdir().unwrap();
        let open = || Replica::open_tuned(dir.path(), tuning).unwrap();
        run(seed, open(), |replica| {
            let frontier = replica.frontier();
            drop(replica);
            let reopened = open();
            assert_eq!(reopened.frontier(), frontier);
            reopened
        });
    }
}
