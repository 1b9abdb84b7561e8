//! Resent writes: three sites link, rename and write one file at random, and then single cases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::byte_mask::ByteMask;
use plait_model::change::Amendment;
use plait_model::late::{self, Departure, Fate, Fills, Target, Unlisted};
use plait_model::query::{Detail, Found, Query};
use plait_model::resend::{Effect, Pursuit, Resent, Writes};
use plait_model::ties::{Relisting, Ties};
use plait_model::topology::Lost;
use plait_model::{Attrs, Change, Cut, LaneCut, LaneId, OrderKey, Piece, Position, Ranges, stored};
use rand::prelude::*;

use super::open_files::key;
use super::reclaim::{ids, named_after_loss, retained};
use super::rig::{self, Asker, Byte, CONTAINER, Script, append, data, put};
use crate::Replica;

fn writes(asker: &Asker, name: &str, most: u32, with_base: bool) -> Writes {
    match asker.ask(Query::Writes { path: rig::path(name), most, with_base }).found {
        Found::Writes(Some(writes)) => *writes,
        other => panic!("{other:?}"),
    }
}

fn pursue(asker: &Asker, name: &str, born: OrderKey) -> Pursuit {
    let mut pursuit = Pursuit::new(rig::path(name), born);
    while let Some((path, born)) = pursuit.question() {
        let Found::Whereabouts(found) = asker.ask(Query::Whereabouts { path, born }).found else { panic!() };
        pursuit.answer(found);
    }
    pursuit
}

fn text(path: &plait_model::Path) -> String {
    String::from_utf8(path.as_bytes().into()).unwrap()
}

fn listing_put(asker: &Asker, name: &str, most: u32) -> Change {
    let (listed, mut attrs, mut ties) = (writes(asker, name, most, true), Attrs::default(), Ties::default());
    ties.history = Some(listed.history);
    ties.insert(&mut attrs.meta);
    listed.put(attrs).unwrap()
}

fn departure(asker: &Asker, name: &str, to: &str, unlisted: Unlisted) -> Change {
    let file = asker.file(name, Detail::Layout).0.unwrap();
    let (began, opening) = (file.stat.lineage.born.unwrap(), file.stat.lineage.opening().unwrap());
    let departure = Departure { moved: file.moved, began, opening, is_last: true };
    Change::Departed(departure.into()).leading_to(Target { path: rig::path(to), born: None, unlisted })
}

fn resend(born: OrderKey, writes: &[(OrderKey, Change)]) -> Change {
    let writes = writes.iter().map(|(key, change)| Resent::of(*key, change.clone()).unwrap()).collect();
    Change::ToFile { born, amendment: Amendment::Resend(writes) }
}

/// Each site has one lane, and shows an operation only after all that its writer's site had shown.
struct Sites {
    /// The first is never pruned, and has no summaries when it answers.
    replicas: [Replica; 2],
    cuts: [Cut; 3],
    /// For each site, the cut at which it made each of its operations.
    made: [Vec<Cut>; 3],
    clocks: [u64; 3],
    /// The blocks of the floor that no record names any more.
    freed: Ranges,
    written: BTreeMap<OrderKey, Change>,
    /// Every name that the file has had, and where it began there.
    names: BTreeSet<(String, OrderKey)>,
    only_appends: bool,
    rng: StdRng,
}

impl Sites {
    fn at(&self, site: usize) -> Asker<'_> {
        Asker {
            replica: &self.replicas[1],
            view: Arc::new(self.cuts[site].clone()).into(),
            since: None,
            lost: &[],
        }
    }

    fn shown(&self, site: usize) -> Vec<(String, OrderKey)> {
        let exists = |(name, _): &&(String, _)| self.at(site).file(name, Detail::Stat).0.is_some();
        self.names.iter().filter(exists).cloned().collect()
    }

    fn store(&mut self, site: usize, changes: Vec<(String, Change)>) -> OrderKey {
        let (lane, log) = (LaneId(site as u64), self.rng.random_range(0..2));
        let position = Position { lane, log, end: self.made[site].len() as u64 + 1 };
        self.clocks[site] = self.clocks[site].max(self.cuts[site].time) + self.rng.random_range(1..9);
        let (key, mut entries) = (key(self.clocks[site], 1000 * (1 + 2 * site as u64 + log)), Vec::new());
        for (name, change) in &changes {
            change.check().unwrap();
            let mut blocks = change.pieces().iter().filter_map(Piece::block);
            assert!(blocks.all(|it| !self.freed.covers(&it.range())), "{change:?} names freed bytes");
            let mut encoded = Vec::new();
            stored::encode_into(change, &mut encoded);
            entries.extend(rig::entry(CONTAINER, name, key, position, &encoded));
        }
        self.replicas.iter().for_each(|replica| replica.apply(lane, position.end, &entries).unwrap());
        self.made[site].push(Cut { time: key.time, ..self.cuts[site].clone() });
        assert!(self.deliver(site, site));
        key
    }

    fn deliver(&mut self, from: usize, to: usize) -> bool {
        let (lane, before) = (LaneId(from as u64), self.cuts[to].clone());
        let Some(made) = self.made[from].get(before.upto(lane) as usize) else { return false };
        if made.lanes.iter().any(|(&lane, cut)| cut.upto > before.upto(lane)) {
            return false;
        }
        self.cuts[to].lanes.entry(lane).or_default().upto += 1;
        self.cuts[to].time = before.time.max(made.time);
        self.check(to, &before);
        true
    }

    fn check(&self, site: usize, before: &Cut) {
        let (now, cold) = (self.at(site), self.replicas[0].checkpoint_copy());
        for (name, _) in &self.names {
            let bytes = |asker: &Asker| {
                asker.file(name, Detail::Layout).0.map(|it| (it.stat, rig::bytes(&it.pieces)))
            };
            let (file, whole) = (bytes(&now), Asker { replica: &cold, ..self.at(site) });
            assert_eq!(file, bytes(&whole), "{name}");
            let earlier = bytes(&Asker { view: Arc::new(before.clone()).into(), ..whole });
            if let Some(((_, new), (_, old))) = file.zip(earlier).filter(|_| self.only_appends) {
                assert_eq!(BTreeSet::from_iter(&new).len(), new.len(), "{name} has a write twice");
                let gained = Asker { since: Some(before.clone().into()), ..self.at(site) }.growth(name).0;
                assert_eq!(gained, Some(new.into_iter().filter(|it| !old.contains(it)).collect()), "{name}");
            }
        }
    }

    fn write(&mut self, site: usize) {
        let (id, mut names) = (100 * (1 + self.written.len() as u64), self.shown(site));
        // The writer knows some of the names.
        names.shuffle(&mut self.rng);
        names.truncate(self.rng.random_range(1..3));
        let (offset, pieces) = (self.rng.random_range(0..12), vec![data(id, 3), data(id + 50, 2)]);
        let amendment = match if self.only_appends { 0 } else { self.rng.random_range(0..8) } {
            0..3 => Amendment::Append { pieces },
            3..6 => Amendment::WriteAt { offset, pieces },
            6 => Amendment::Truncate { size: offset },
            _ => Amendment::TruncateToZero { seen: None },
        };
        let by_path = matches!(amendment, Amendment::Append { .. }) && self.rng.random_ratio(1, 3);
        let change = |(name, born)| (name, Change::ToFile { born, amendment: amendment.clone() });
        let changes = if by_path {
            vec![("n0".into(), amendment.clone().into())]
        } else {
            names.into_iter().map(change).collect()
        };
        let key = self.store(site, changes);
        self.written.insert(key, amendment.into());
    }

    /// The first name stays, so that an append by path always finds the file there.
    fn link_or_rename(&mut self, site: usize) {
        let (from, _) = self.shown(site).choose(&mut self.rng).unwrap().clone();
        let to = format!("n{}", self.names.len());
        let mut changes = vec![(to.clone(), listing_put(&self.at(site), &from, 1000))];
        if from != "n0" && self.rng.random_ratio(2, 3) {
            changes.push((from.clone(), departure(&self.at(site), &from, &to, Unlisted::default())));
        }
        let born = self.store(site, changes);
        self.names.insert((to, born));
    }

    fn catch_up(&mut self, site: usize) {
        let names = self.shown(site);
        let lists =
            |most| Vec::from_iter(names.iter().map(|(name, _)| writes(&self.at(site), name, most, false)));
        let missing = |most| Writes::missing(&lists(most)).into_iter().collect::<Option<Vec<_>>>();
        let missing = missing(3).or_else(|| missing(1000)).expect("all names have one base");
        for ((name, born), writes) in names.into_iter().zip(missing).filter(|(_, it)| !it.is_empty()) {
            self.store(site, vec![(name, Change::ToFile { born, amendment: Amendment::Resend(writes) })]);
        }
    }

    fn forward(&mut self, site: usize) {
        for (name, born) in self.names.clone() {
            let pursuit = pursue(&self.at(site), &name, born);
            for operation in pursuit.operations() {
                self.store(site, operation.changes.into_iter().map(|(path, it)| (text(&path), it)).collect());
            }
        }
    }

    fn settle(&mut self) {
        while (0..9).filter(|pair| self.deliver(pair / 3, pair % 3)).count() > 0 {}
    }

    fn prune(&mut self) {
        let lowest = |lane| (lane, LaneCut::at(self.cuts.iter().map(|it| it.upto(lane)).min().unwrap()));
        let floor = Cut { lanes: (0..3).map(LaneId).map(lowest).collect(), ..Cut::default() };
        let named = named_after_loss(&self.replicas[1], &retained(&floor, &[]), &[]);
        self.freed = named.gaps(0..100 * (1 + self.written.len() as u64));
    }

    /// What one disk would have, if it got the writes in the order of their keys.
    fn expected(&self, mut file: Vec<Byte>) -> Vec<Byte> {
        for change in self.written.values() {
            let new = rig::bytes(change.pieces());
            match *change {
                Change::Truncate { size } => file.resize(size as usize, None),
                Change::WriteAt { offset, .. } => {
                    file.resize(file.len().max(offset as usize + new.len()), None);
                    file[offset as usize..][..new.len()].copy_from_slice(&new);
                }
                _ => file.extend(new),
            }
        }
        file
    }
}

fn play(seed: u64) {
    let replicas =
        [(); 2].map(|()| Replica::in_memory_tuned(crate::tuning::Tuning { dead_records: 0, ..rig::tiny() }));
    let (cuts, made, clocks, freed, written, names) = Default::default();
    let mut sites = Sites {
        replicas,
        cuts,
        made,
        clocks,
        freed,
        written,
        names,
        only_appends: seed.is_multiple_of(3),
        rng: StdRng::seed_from_u64(seed),
    };
    let first = if seed.is_multiple_of(4) { append(10, 4) } else { put(vec![data(10, 4)]) };
    let born = sites.store(0, vec![("n0".into(), first)]);
    sites.names.insert(("n0".into(), born));
    sites.settle();
    for _ in 0..60 {
        let (site, other) = (sites.rng.random_range(0..3), sites.rng.random_range(0..3));
        match sites.rng.random_range(0..20) {
            0..6 => sites.write(site),
            6..8 if sites.names.len() < 6 => sites.link_or_rename(site),
            8 => sites.catch_up(site),
            9 => sites.forward(site),
            10 => sites.prune(),
            _ => while sites.deliver(other, site) && sites.rng.random_ratio(3, 4) {},
        }
    }
    sites.settle();
    sites.forward(0);
    sites.catch_up(0);
    sites.settle();
    sites.prune();
    let (files, expected) = (sites.at(1).list("", true, 100).0, sites.expected(rig::bytes(&[data(10, 4)])));
    assert_eq!(files.len(), sites.shown(1).len(), "a late file is left");
    for file in &files {
        assert_eq!(rig::bytes(&file.pieces), expected, "{:?}", file.stat.path);
        assert_eq!(file.stat.history(), files[0].stat.history());
        assert!(file.pieces.iter().filter_map(Piece::block).all(|it| !sites.freed.covers(&it.range())));
    }
    assert_eq!(sites.at(1).ask(Query::Voided).found, Found::Voided(Vec::new()));
}

#[test]
fn all_names_end_with_every_write_once_and_in_the_order_of_their_keys() {
    for seed in 0..std::env::var("PROPTEST_CASES").map_or(150, |it| it.parse().unwrap()) {
        assert!(std::panic::catch_unwind(|| play(seed)).is_ok(), "seed {seed}");
    }
}

const BORN: OrderKey = OrderKey { time: 1, session: 0 };

fn script() -> Script {
    let mut script = Script::new(Replica::in_memory_tuned(rig::tiny()));
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    script
}

/// Renames "f" to "g" for the first time, and gives the key with which it begins there.
fn rename(script: &mut Script, time: u64) -> OrderKey {
    let changed = script.now().file("f", Detail::Stat).0.unwrap().stat.last.filter(|&last| last != BORN);
    let (pieces, departure) = (
        script.now().file("f", Detail::Layout).0.unwrap().pieces,
        departure(&script.now(), "f", "g", Unlisted { bytes: changed, attrs: changed }),
    );
    script.write(0, time, "g", put(pieces));
    script.write(0, time, "f", departure);
    key(time, 0)
}

fn forward(script: &mut Script, time: u64) {
    for (path, change) in pursue(&script.now(), "f", BORN).operations().flat_map(|it| it.changes) {
        script.write(2, time, &text(&path), change);
    }
}

#[test]
fn a_forwarded_write_is_no_longer_late_or_void_and_brings_its_attributes() {
    let mut script = script();
    let there = rename(&mut script, 5);
    script.write(0, 6, "g", append(300, 4).to_file(there));
    script.write(1, 3, "f", append(200, 4).to_file(BORN));
    script.write(
        1,
        7,
        "f",
        Change::SetAttrs { mode: Some(0o700), mtime: Some(9), meta: Default::default() }.to_file(BORN),
    );
    let state = |script: &Script| {
        let fills =
            Fills { first: key(3, 1), last: key(3, 1), born: BORN, has_offset: false, is_shared: false };
        let fate = Query::Fate { path: rig::path("f"), born: BORN, write: Some(key(3, 1)) };
        let answers =
            [Query::AnyVoid { path: rig::path("f"), fills }, fate].map(|it| script.now().ask(it).found);
        (answers, script.now().list("", true, 9).0.len())
    };
    assert_eq!(state(&script), ([Found::AnyVoid(true), Found::Fate(Fate::Renamed)], 2));
    forward(&mut script, 8);
    assert_eq!(state(&script), ([Found::AnyVoid(false), Found::Fate(Fate::Carried)], 1));
    assert_eq!(script.now().blocks("g"), Some(vec![100, 200, 300]));
    let stat = script.now().file("g", Detail::Stat).0.unwrap().stat;
    assert_eq!((stat.mode, stat.mtime), (0o700, 9));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [100, 200, 300]);
    script.write(0, 9, "g", Change::Delete);
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [0; 0]);
}

#[test]
fn a_late_write_stays_in_its_late_file_if_no_file_can_have_it() {
    let at_start = Change::WriteAt { offset: 0, pieces: vec![data(200, 4)] };
    for end in [
        Change::Delete,
        put(Vec::new()),
        Change::Rewrite,
        Change::SetDir { mode: None, mtime: None, meta: Default::default() },
    ] {
        let mut script = script();
        rename(&mut script, 2);
        if matches!(end, Change::SetDir { .. }) {
            script.write(0, 3, "g", Change::Delete);
        }
        script.write(0, 4, "g", end);
        script.write(1, 5, "f", at_start.clone().to_file(BORN));
        forward(&mut script, 6);
        let late = text(&late::Writes::Placed.path(CONTAINER.as_bytes(), b"f", 2));
        assert_eq!(script.now().blocks(&late), Some(vec![200]));
    }
}

#[test]
fn a_late_write_is_forwarded_only_if_it_can_undo_no_later_one() {
    let chmod = Change::SetAttrs { mode: Some(0o666), mtime: None, meta: Default::default() };
    for (late, time, expected) in [
        (Change::Truncate { size: 0 }, 2, (vec![100, 300], 0o644)),
        (chmod.clone(), 2, (vec![100, 300], 0o644)),
        (append(200, 4), 2, (vec![100, 300, 200], 0o644)),
        (Change::Truncate { size: 0 }, 4, (Vec::new(), 0o644)),
        (chmod, 4, (vec![100, 300], 0o666)),
    ] {
        let mut script = script();
        script.write(0, 3, "f", append(300, 4));
        rename(&mut script, 5);
        script.write(1, time, "f", late.to_file(BORN));
        forward(&mut script, 6);
        let mode = script.now().file("g", Detail::Stat).0.unwrap().stat.mode;
        assert_eq!((script.now().blocks("g").unwrap(), mode), expected);
    }
}

#[test]
fn a_late_truncation_follows_a_second_rename_only_among_the_writes_that_it_lists() {
    for (most, expected) in [(1, vec![100, 500, 600]), (2, vec![500, 600])] {
        let mut script = script();
        let there = rename(&mut script, 2);
        (5..7).for_each(|time| _ = script.write(0, time, "g", append(100 * time, 4).to_file(there)));
        let unlisted = Unlisted { bytes: writes(&script.now(), "g", most, true).unlisted, attrs: None };
        let (put, departure) =
            (listing_put(&script.now(), "g", most), departure(&script.now(), "g", "h", unlisted));
        script.write(0, 7, "h", put);
        script.write(0, 7, "g", departure);
        script.write(1, 3, "f", Change::Truncate { size: 0 }.to_file(BORN));
        forward(&mut script, 8);
        assert_eq!(script.now().blocks("h"), Some(expected));
    }
}

#[test]
fn a_link_lists_no_freed_bytes_and_has_the_same_file() {
    let mut script = script();
    let byte_mask = ByteMask::new([1], vec![data(200, 4)]).into();
    script.write(0, 2, "f", Change::WriteAt { offset: 0, pieces: vec![data(200, 4)] }.to_file(BORN));
    script.write(
        0,
        3,
        "f",
        Change::ToFile {
            born: BORN,
            amendment: Amendment::Patch { offset: 0, pieces: vec![data(300, 4)], byte_mask },
        },
    );
    script.write(0, 4, "f", append(400, 4));
    assert_eq!(ids(&script, &retained(&script.cut, &[])), [300, 400]);
    for most in 0..5 {
        let (name, link) = (format!("g{most}"), listing_put(&script.now(), "f", most));
        assert!(link.pieces().iter().filter_map(Piece::block).all(|it| it.offset >= 300));
        script.write(0, 5, &name, link);
        let [source, copy] = ["f", &name].map(|it| script.now().file(it, Detail::Layout).0.unwrap());
        assert_eq!(
            (copy.pieces, copy.stat.history(), copy.stat.last),
            (source.pieces, source.stat.history(), Some(key(5, 0)))
        );
    }
}

#[test]
fn a_write_below_all_that_a_link_lists_sets_the_names_apart() {
    for (most, is_comparable) in [(1, false), (2, true)] {
        let mut script = script();
        script.write(0, 3, "f", append(300, 4));
        script.write(0, 4, "f", append(400, 4));
        script.write(0, 5, "g", listing_put(&script.now(), "f", most));
        script.write(1, 2, "f", append(200, 4));
        let missing = Writes::missing(&["f", "g"].map(|name| writes(&script.now(), name, 9, false)));
        let lacked = Resent { key: key(2, 1), effect: Effect::Append, pieces: vec![data(200, 4)] };
        assert_eq!(missing[1], is_comparable.then(|| [lacked].into_iter().collect()));
    }
}

#[test]
fn names_that_were_levelled_by_copying_are_compared_from_there() {
    let mut script = script();
    script.write(0, 2, "g", listing_put(&script.now(), "f", 0));
    script.write(0, 3, "f", append(200, 4).to_file(BORN));
    script.write(0, 4, "g", Change::WriteAt { offset: 4, pieces: vec![data(200, 4)] }.to_file(key(2, 0)));
    let mut relisting = Relisting::default();
    relisting.new.history = Some(script.now().file("f", Detail::Stat).0.unwrap().stat.history());
    script.write(0, 6, "g", relisting.to_change());
    script.write(1, 5, "f", append(300, 4).to_file(BORN));
    let missing = Writes::missing(&["f", "g"].map(|name| writes(&script.now(), name, 9, false)));
    script.write(
        0,
        7,
        "g",
        Change::ToFile { born: key(2, 0), amendment: Amendment::Resend(missing[1].clone().unwrap()) },
    );
    let [one, other] = ["f", "g"].map(|it| script.now().file(it, Detail::Layout).0.unwrap());
    assert_eq!((one.pieces, one.stat.history()), (other.pieces, other.stat.history()));
}

#[test]
fn a_resent_append_whose_bytes_are_lost_adds_none_and_the_others_stay() {
    let mut script = script();
    script.write(0, 9, "f", resend(BORN, &[(key(2, 1), append(200, 4)), (key(3, 1), append(300, 4))]));
    let lost = [Lost { lane: LaneId(1), range: 200..204, time: 10 }];
    assert_eq!(Asker { lost: &lost, ..script.now() }.blocks("f"), Some(vec![100, 300]));
}

#[test]
fn a_follower_gets_the_resent_appends_of_a_file_that_has_ended() {
    let mut script = script();
    script.write(0, 4, "f", append(400, 9));
    let since = script.cut.clone();
    script.write(0, 5, "f", append(500, 9));
    script.write(
        2,
        6,
        "f",
        resend(
            BORN,
            &[(key(2, 1), append(200, 9)), (key(3, 1), append(300, 9)), (key(4, 0), append(400, 9))],
        ),
    );
    script.write(0, 7, "f", Change::Delete);
    assert_eq!(rig::blocks(&script.since(&since).last_gains("f")), [200, 300, 500]);
}
