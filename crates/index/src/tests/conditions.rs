//! Puts with a condition, beside plain writes that they have not seen and beside each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::condition::Condition;
use plait_model::late::Fills;
use plait_model::lost::{Dismissal, Group, LostQuery};
use plait_model::query::{Detail, Found, Query};
use plait_model::{Attrs, Change, Cut, LaneCut, LaneId, NodeId, OrderKey, Position, SiteId, stored};
use rand::prelude::*;

use super::open_files::key;
use super::reclaim::{named_after_loss, retained};
use super::rig::{self, Asker, CONTAINER, append, data, put};
use crate::Replica;
use crate::tuning::Tuning;

/// One path. Each site has a lane, and a record's block has 100 times its time as its id.
struct Sites {
    /// Only the second is pruned.
    replicas: [Replica; 2],
    cuts: [Cut; 3],
}

fn lane(site: usize) -> LaneId {
    LaneId::new(NodeId { site: SiteId(site as _), number: 0 }, 1)
}

fn bytes(time: u64) -> Vec<plait_model::Piece> {
    vec![data(100 * time, 4)]
}

impl Sites {
    fn new() -> Self {
        let replicas = [(); 2].map(|()| Replica::in_memory_tuned(Tuning { dead_records: 0, ..rig::tiny() }));
        Self { replicas, cuts: Default::default() }
    }

    fn at(&self, site: usize) -> Asker<'_> {
        Asker {
            replica: &self.replicas[1],
            view: Arc::new(self.cuts[site].clone()).into(),
            since: None,
            lost: &[],
        }
    }

    fn write(&mut self, site: usize, time: u64, change: Change) {
        let (position, mut encoded) =
            (Position { lane: lane(site), log: 1, end: self.cuts[site].upto(lane(site)) + 1 }, Vec::new());
        stored::encode_into(&change, &mut encoded);
        let entry = rig::entry(CONTAINER, "f", key(time, site as u64), position, &encoded);
        self.replicas.iter().for_each(|replica| replica.apply(position.lane, position.end, &entry).unwrap());
        self.cuts[site].lanes.insert(position.lane, LaneCut::at(position.end));
    }

    fn condition(&self, site: usize) -> Condition {
        match self.at(site).ask(Query::Seen(rig::path("f"))).found {
            Found::Seen(Some(_), condition) => condition,
            _ => Condition::default(),
        }
    }

    /// Replaces what the site shows.
    fn swap(&mut self, site: usize, time: u64) {
        let attrs = self.condition(site).bind(Attrs::default());
        self.write(site, time, Change::Put { attrs, pieces: bytes(time) });
    }

    fn learn(&mut self, site: usize, from: usize) {
        for lane in (0..3).map(lane) {
            let upto = self.cuts[site].upto(lane).max(self.cuts[from].upto(lane));
            self.cuts[site].lanes.insert(lane, LaneCut::at(upto));
        }
    }

    /// The times of the writes that the site shows, which no summary and no pruning may change.
    fn shown(&self, site: usize) -> Option<Vec<u64>> {
        let whole = Asker { replica: &self.replicas[0].checkpoint_copy(), ..self.at(site) };
        assert_eq!(self.at(site).file("f", Detail::Layout).0, whole.file("f", Detail::Layout).0);
        assert_eq!(
            self.at(site).ask(Query::Seen(rig::path("f"))).found,
            whole.ask(Query::Seen(rig::path("f"))).found
        );
        Some(whole.blocks("f")?.into_iter().map(|id| id / 100).collect())
    }

    /// Gives the times of the writes whose bytes are kept.
    fn prune(&self) -> Vec<u64> {
        let lowest = |lane| (lane, LaneCut::at(self.cuts.iter().map(|it| it.upto(lane)).min().unwrap()));
        let floor = Cut { lanes: (0..3).map(lane).map(lowest).collect(), ..Cut::default() };
        named_after_loss(&self.replicas[1], &retained(&floor, &[]), &[])
            .iter()
            .map(|it| it.start / 100)
            .collect()
    }

    fn heal(&mut self) -> Option<Vec<u64>> {
        (0..18).for_each(|pair| self.learn(pair / 3 % 3, pair % 3));
        self.prune();
        self.shown(0)
    }

    fn lost(&self) -> Vec<Group> {
        match self.at(0).ask(Query::Lost(LostQuery::Hidden { after: None, gaps: Default::default() })).found {
            Found::Lost(page) => page.unpack().unwrap().items.into_iter().map(|it| it.group).collect(),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn an_unseen_write_applies_on_top_whatever_its_key() {
    let write_at = |time| Change::WriteAt { offset: 4, pieces: bytes(time) };
    for (has_file, time) in [(false, 3), (false, 9), (true, 3), (true, 9)] {
        let cases = [
            (put(bytes(time)), Some(vec![time])),
            (append(100 * time, 4), Some(vec![6, time])),
            (write_at(time), Some(vec![6, time])),
            (Change::Delete, (time < 6).then(|| vec![6])),
            (Change::DeleteFile, (time < 6).then(|| vec![6])),
        ];
        for (unseen, expected) in cases {
            let mut sites = Sites::new();
            sites.write(0, 1, put(bytes(1)));
            sites.write(0, 2, if has_file { append(200, 4) } else { Change::Delete });
            sites.heal();
            sites.write(1, time, unseen.clone());
            if has_file {
                sites.write(0, 4, append(400, 4));
            }
            sites.swap(0, 5);
            sites.swap(0, 6);
            assert_eq!(sites.shown(0), Some(vec![6]));
            assert_eq!((sites.heal(), sites.lost()), (expected, Vec::new()), "{unseen:?} at {time}");
        }
    }
}

#[test]
fn a_creation_comes_after_a_delete_or_a_change_of_attributes_that_found_no_file() {
    let chmod = Change::SetAttrs { mode: Some(0), mtime: None, meta: Default::default() };
    for earlier in [Change::Delete, Change::DeleteFile, chmod] {
        let mut sites = Sites::new();
        sites.write(1, 1, earlier);
        sites.swap(0, 2);
        assert_eq!(sites.heal(), Some(vec![2]));
        let stat = sites.at(0).file("f", Detail::Stat).0.unwrap().stat;
        assert_eq!((stat.mode, stat.meta.len()), (0o644, 0));
    }
}

#[test]
fn a_write_through_an_open_file_lands_only_in_the_file_that_it_names() {
    let is_void = |sites: &Sites, born, last| {
        let fills = Fills { first: last, last, born, has_offset: false, is_shared: false };
        sites.at(0).ask(Query::AnyVoid { path: rig::path("f"), fills }).found == Found::AnyVoid(true)
    };
    // Its writer began a file beside the creation, and so both share one.
    let mut sites = Sites::new();
    sites.write(1, 1, append(100, 4));
    sites.swap(0, 2);
    sites.write(1, 3, append(300, 4).to_file(key(1, 1)));
    sites.write(0, 4, append(400, 4).to_file(key(2, 0)));
    assert_eq!((sites.heal(), sites.lost()), (Some(vec![2, 1, 3, 4]), Vec::new()));
    assert!(!is_void(&sites, key(1, 1), key(3, 1)));

    // A put has replaced the creation.
    let mut sites = Sites::new();
    sites.write(1, 1, put(bytes(1)));
    sites.swap(0, 2);
    sites.write(0, 3, append(300, 4).to_file(key(2, 0)));
    assert_eq!(sites.heal(), Some(vec![1]));
    assert!(is_void(&sites, key(2, 0), key(3, 0)));
    assert!(!sites.at(0).file("f", Detail::Stat).0.unwrap().stat.lineage.continues(key(2, 0)));

    // Another site's creation has beaten its own, and its bytes outlast the next put.
    let mut sites = Sites::new();
    sites.swap(1, 1);
    sites.write(1, 2, append(200, 4).to_file(key(1, 1)));
    sites.swap(0, 3);
    assert_eq!(sites.heal(), Some(vec![3]));
    sites.write(0, 4, put(bytes(4)));
    assert_eq!((sites.heal(), sites.lost().len(), sites.prune()), (Some(vec![4]), 2, vec![1, 2, 3, 4]));
    assert!(is_void(&sites, key(1, 1), key(2, 1)));

    // Its file has been replaced, and its bytes are kept.
    let mut sites = Sites::new();
    sites.swap(0, 1);
    sites.heal();
    sites.write(1, 2, append(200, 4).to_file(key(1, 0)));
    sites.swap(0, 3);
    let void = Group::Void { session: 1, born: key(1, 0), appends: true };
    assert_eq!((sites.heal(), sites.lost(), sites.prune()), (Some(vec![3]), vec![void], vec![2, 3]));
    assert!(is_void(&sites, key(1, 0), key(2, 1)));
}

#[test]
fn the_last_of_a_losing_sites_puts_is_kept_until_it_is_dismissed() {
    let mut sites = Sites::new();
    (1..=5).for_each(|time| sites.swap(time as usize % 2, time));
    let loser = Group::Beaten(key(4, 0));
    assert_eq!((sites.heal(), sites.lost(), sites.prune()), (Some(vec![5]), vec![loser], vec![4, 5]));
    sites.swap(0, 6);
    sites.write(0, 7, put(bytes(7)));
    assert_eq!((sites.heal(), sites.lost(), sites.prune()), (Some(vec![7]), vec![loser], vec![4, 5, 7]));
    sites.write(0, 8, Change::Dismiss(Dismissal { group: loser, through: 4 }.into()));
    assert_eq!((sites.heal(), sites.lost(), sites.prune()), (Some(vec![7]), Vec::new(), vec![7]));
}

#[test]
fn a_replacement_outlasts_another_sites_earlier_delete_and_creation() {
    let mut sites = Sites::new();
    sites.write(0, 1, put(bytes(1)));
    sites.heal();
    sites.write(1, 2, Change::DeleteFile);
    sites.swap(1, 3);
    sites.swap(0, 4);
    assert_eq!((sites.heal(), sites.lost()), (Some(vec![4]), vec![Group::Beaten(key(3, 1))]));
}

#[test]
fn a_rename_takes_the_puts_that_were_beaten_along() {
    let mut sites = Sites::new();
    sites.write(1, 1, put(bytes(1)));
    (2..5).for_each(|time| sites.swap(0, time));
    assert_eq!(sites.heal(), Some(vec![1]));
    sites.write(0, 5, Change::MovedAway(sites.at(0).file("f", Detail::Layout).0.unwrap().moved));
    assert_eq!((sites.heal(), sites.prune()), (None, Vec::new()));
}

#[test]
fn a_busy_key_is_read_without_its_past_and_its_conditions_stay_short() {
    let mut sites = Sites { replicas: [(); 2].map(|()| Replica::in_memory()), cuts: Default::default() };
    for time in 1..2000 {
        sites.swap(0, time);
        let query = Query::File { path: rig::path("f"), detail: Detail::Stat };
        let ask = plait_model::query::Ask { container: CONTAINER.try_into().unwrap(), query };
        sites.replicas[1].answer_promptly(&sites.at(0).view, &[], &[ask]).unwrap();
    }
    assert_eq!(sites.condition(0), Condition { follows: Some(key(1999, 0)), ..Condition::default() });
}

/// A write may go only under a plain put or delete with a higher key, or under a put whose site showed it.
fn play(seed: u64) {
    let (mut sites, mut rng, mut clocks) = (Sites::new(), StdRng::seed_from_u64(seed), [0; 3]);
    let (mut owed, mut last_reset, mut swaps) = (BTreeSet::new(), 0, Vec::<(u64, Cut)>::new());
    let swappers = 1 + seed as usize % 3;
    for _ in 0..40 {
        let (site, other, dice) = (rng.random_range(0..3), rng.random_range(0..3), rng.random_range(0..20));
        clocks[site] = (clocks[site] / 3 + rng.random_range(1..4)) * 3 + site as u64;
        let time = clocks[site];
        match dice {
            0..6 if site < swappers => {
                sites.shown(site).into_iter().flatten().for_each(|seen| _ = owed.remove(&seen));
                swaps.push((time, sites.cuts[site].clone()));
                sites.swap(site, time);
                assert_eq!(sites.shown(site), Some(vec![time]));
            }
            0..9 => sites.write(site, time, append(100 * time, 4)),
            9 => sites.write(site, time, put(bytes(time))),
            10 => sites.write(site, time, if other == 0 { Change::DeleteFile } else { Change::Delete }),
            11 | 12 => drop(sites.prune()),
            _ => {
                sites.learn(site, other);
                clocks[site] = time.max(clocks[other]);
            }
        }
        owed.extend((dice < 10).then_some(time));
        last_reset = last_reset.max(if matches!(dice, 9 | 10) { time } else { 0 });
        sites.shown(site);
    }
    let (shown, lost, kept) = (sites.heal().unwrap_or_default(), sites.lost(), sites.prune());
    assert!(swappers > 1 || lost.is_empty(), "{lost:?}");
    let beaten =
        |group: &Group| if let Group::Beaten(OrderKey { time, .. }) = group { *time } else { panic!() };
    let left: BTreeSet<_> = shown.into_iter().chain(lost.iter().map(beaten)).collect();
    assert!(left.iter().all(|time| kept.contains(time)), "{left:?} and {kept:?}");
    // A plain put or delete also replaces each swap that has not seen it.
    let resetter = lane(last_reset as usize % 3);
    let may_have_missed_it = |cut: &Cut| last_reset > 0 && cut.upto(resetter) < sites.cuts[0].upto(resetter);
    let is_excused =
        |time| time < last_reset || swaps.iter().any(|(it, cut)| *it == time && may_have_missed_it(cut));
    let missing: Vec<_> = owed.difference(&left).filter(|&&time| !is_excused(time)).collect();
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn no_write_goes_but_under_one_that_means_to_replace_it() {
    for seed in 0..std::env::var("PROPTEST_CASES").map_or(300, |it| it.parse().unwrap()) {
        assert!(std::panic::catch_unwind(|| play(seed)).is_ok(), "seed {seed}");
    }
}
