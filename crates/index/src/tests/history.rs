//! States as of a time: they are those of a replica without the later records, however far this one is pruned.

use std::sync::Arc;

use plait_model::history::seen::Outlook;
use plait_model::history::{AsOf, History, HistoryQuery};
use plait_model::query::{Detail, Found, Query, Stat};
use plait_model::usage::Region;
use plait_model::{
    Change, LaneId, Moved, NodeId, OrderKey, Position, Ranges, Retained, SiteId, Time, stored,
};
use proptest::prelude::*;
use rand::prelude::*;

use super::model::{PATHS, World};
use super::reclaim::retained;
use super::rig::{self, Asker, Byte, Script, bytes, data, put};
use crate::Replica;

/// What the site needs, and all that it keeps.
fn surveyed(replica: &Replica, by: &Arc<Retained>, reach: Time) -> [Ranges; 2] {
    let listed = (0..=(1 << 32) / Region::BYTES).map(|number| Region { lane: LaneId(1), number }).collect();
    let (history, lacked) = (History::back_to(reach).into(), Arc::default());
    let (survey, _) = replica
        .survey_twice(
            (by, None, &history, &Default::default()),
            &by.horizon,
            (&[], &lacked, &[]),
            &listed,
            true,
        )
        .unwrap()
        .unwrap();
    [false, true].map(|all| {
        let lists = survey
            .values()
            .flat_map(|it| it.ranges.iter().chain(it.archived.iter().filter(|_| all).map(|it| &it.blocks)));
        lists.flat_map(|list| list.ranges().unwrap()).collect()
    })
}

fn file(path: &str, time: Time, offset: u64) -> Query {
    let query = Query::File { path: rig::path(path), detail: Detail::Range { offset, len: u64::MAX } };
    Query::AsOf(AsOf::stamp(time), query.into())
}

/// One answer may end anywhere, so it takes several.
fn whole_file(asker: Asker, path: &str, time: Time) -> Option<(Stat, Vec<Byte>)> {
    let mut all = Vec::new();
    loop {
        let Found::File { file, .. } = asker.ask(file(path, time, all.len() as u64)).found else {
            panic!("it has expired")
        };
        let file = file?;
        all.extend(bytes(&file.pieces));
        if all.len() as u64 >= file.stat.size {
            return Some((file.stat, all));
        }
        assert!(!file.pieces.is_empty());
    }
}

#[test]
fn a_view_that_lacks_what_has_superseded_its_files_expires() {
    let mut script = Script::new(Replica::in_memory());
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    let view = Arc::new(script.cut.clone());
    script.write(1, 2, "f", Change::Delete);
    for (reach, has_expired) in [(1, false), (2, true)] {
        surveyed(&script.replica, &retained(&script.cut, &[]), reach);
        let found = Asker { view: view.clone().into(), ..script.now() }.ask(file("f", 5, 0)).found;
        assert!(if has_expired {
            found == Found::Expired
        } else {
            matches!(found, Found::File { file: Some(_), .. })
        });
    }
}

#[test]
fn history_keeps_a_write_that_a_later_rename_had_not_seen() {
    let mut script = Script::new(Replica::in_memory());
    let born = OrderKey { time: 1, session: 0 };
    script.write(0, 1, "f", put(vec![data(100, 4)]));
    script.write(1, 2, "f", rig::append(200, 4).to_file(born));
    script.write(0, 3, "f", Change::MovedAway(Moved { through: Some(born), ..Moved::default() }));
    let [_, kept] = surveyed(&script.replica, &retained(&script.cut, &[]), 2);
    assert!(kept.covers(&(200..201)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn history_keeps_every_state_within_its_reach_and_needs_nothing(seed: u64) {
        let [pruned, whole, plain] = [(); 3].map(|()| Replica::in_memory_tuned(rig::tiny()));
        let (mut world, mut rng, mut reach) = (World::new(seed), StdRng::seed_from_u64(seed), 0);
        for _ in 0..20 {
            (0..3).for_each(|_| world.write_batch());
            world.cut();
        }
        [&pruned, &whole, &plain].into_iter().for_each(|replica| world.feed(replica));
        let last = world.cuts.last().unwrap();
        let mut times: Vec<_> = world.written.iter().map(|it| it.key.time).collect();
        times.sort_unstable();
        for (at, floor) in world.cuts.iter().enumerate() {
            let by = retained(floor, &[]);
            reach = reach.max(times[rng.random_range(0..=at * times.len() / world.cuts.len())]);
            let [needed, kept] = surveyed(&pruned, &by, reach);
            assert_eq!(kept, surveyed(&pruned.checkpoint_copy(), &by, reach)[1], "a usage map is as good as a pass");
            assert_eq!(needed, surveyed(&plain, &by, Time::MAX)[0]);
            let time = reach.max(*times.choose(&mut rng).unwrap());
            for path in PATHS {
                let [found, due] = [&pruned, &whole.checkpoint_copy()].map(|replica| {
                    whole_file(Asker { replica, view: last.clone().into(), since: None, lost: &[] }, path, time)
                });
                assert_eq!(found, due);
                let Some((stat, bytes)) = found else { continue };
                assert!(stat.last.unwrap().time <= time);
                assert!(bytes.into_iter().flatten().all(|(block, _)| kept.covers(&(block..block + 1))));
                // The present shares the summaries that this has left.
                let [present, due] = [&pruned, &whole].map(|replica| {
                    Asker { replica, view: last.clone().into(), since: None, lost: &[] }.blocks(path)
                });
                assert_eq!(present, due);
            }
        }
    }
}

#[test]
fn a_write_that_has_seen_one_copy_of_a_resent_put_is_no_conflict() {
    let lane = |site, is_bulk| LaneId::new(NodeId { site: SiteId(site), number: 0 }, 0).with_bulk(is_bulk);
    for (lags, conflicts) in [([0, 0], 1), ([1, 0], 0), ([0, 1], 0)] {
        let mut script = Script::new(Replica::in_memory_tuned(rig::tiny()));
        for (time, lane) in [(1, lane(0, false)), (1, lane(0, true)), (2, lane(1, false))] {
            put_with_lags(&mut script, lane, time, &lags);
        }
        let query = Query::History(HistoryQuery::Conflicts { after: None }, Arc::default());
        let Found::History(page) = script.now().ask(query).found else { panic!("no page") };
        assert_eq!(page.unpack().unwrap().items.len(), conflicts);
    }
}

#[test]
fn a_conflict_is_counted_though_a_restart_came_between_its_sides() {
    let dir = tempfile::tempdir().unwrap();
    let mut script = Script::new(Replica::open(dir.path()).unwrap());
    for site in 0..2 {
        let (lane, time) = (LaneId::new(NodeId { site: SiteId(site), number: 0 }, 0), 1 + u64::from(site));
        put_with_lags(&mut script, lane, time, &[0, 0]);
        if site == 0 {
            script.replica = Replica::in_memory();
            script.replica = Replica::open(dir.path()).unwrap();
        }
        let Found::ConflictCounts(counts, true) =
            script.now().ask(Query::ConflictCounts(Arc::default())).found
        else {
            panic!("no whole count")
        };
        assert_eq!(counts.len(), usize::from(site));
    }
}

fn put_with_lags(script: &mut Script, lane: LaneId, time: Time, lags: &[u64]) {
    let (position, mut change) = (Position { lane, log: 1, end: 1 }, Vec::new());
    stored::begin(&Outlook { lags: lags.into(), ..Outlook::default() }, &mut change);
    stored::encode_into(&rig::put(Vec::new()), &mut change);
    let entry = rig::entry(rig::CONTAINER, "f", OrderKey { time, session: time }, position, &change);
    script.replica.apply(lane, 1, &entry).unwrap();
    script.cut.lanes.entry(lane).or_default().upto = 1;
}
