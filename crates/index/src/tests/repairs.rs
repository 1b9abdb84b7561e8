//! Files that were repaired in place after a loss that an early release declared.

use std::ops::RangeInclusive;
use std::sync::Arc;

use plait_model::retained::Kept;
use plait_model::topology::Lost;
use plait_model::{Change, Cut, LaneCut, LaneId, NodeId, OrderKey, Position, SiteId, codec};

use super::open_files::key;
use super::rig::*;
use crate::{Effect, Replica, affected_files};

const OLD: OrderKey = OrderKey { time: 1, session: 0 };
const METADATA_ONLY: OrderKey = OrderKey { time: 2, session: 0 };
const LOSER: u8 = 0;
const SURVIVOR: u8 = 1;

fn lost(time: u64) -> [Lost; 1] {
    [Lost { lane: LaneId(1), range: 200..201, time }]
}

fn overwrite(id: u64) -> Change {
    Change::WriteAt { offset: 0, pieces: vec![data(id, 4)] }
}

fn emptying() -> Change {
    Change::Truncate { size: 0 }
}

/// Puts of the blocks 100 and 200, and then these changes from these sites. Each record has a lane of its own.
fn history(replica: Replica, changes: &[(u8, Change)]) -> (Replica, Vec<LaneId>) {
    let puts = [(SURVIVOR, put(vec![data(100, 4)])), (LOSER, put(vec![data(200, 4)]))];
    let store = |(time, (site, change)): (u64, &(u8, Change))| {
        let lane = LaneId::new(NodeId { site: SiteId(*site), number: time as u16 }, 0);
        let position = Position { lane, log: 0, end: 1 };
        replica
            .apply(lane, 1, &entry(CONTAINER, "f", key(time, 0), position, &codec::encode(change)))
            .unwrap();
        lane
    };
    let lanes = (1..).zip(puts.iter().chain(changes)).map(store).collect();
    (replica, lanes)
}

fn read(replica: &Replica, lanes: impl IntoIterator<Item = LaneId>, lost: &[Lost]) -> Option<Vec<u64>> {
    let cut = Cut { lanes: lanes.into_iter().map(|lane| (lane, LaneCut::at(1))).collect(), ..Cut::default() };
    Asker { replica, view: Arc::new(cut).into(), since: None, lost }.blocks("f")
}

fn after(changes: &[(u8, Change)], lost: &[Lost]) -> Vec<u64> {
    let (replica, lanes) = history(Replica::in_memory(), changes);
    read(&replica, lanes, lost).unwrap()
}

#[test]
fn a_repair_counts_after_an_undated_loss() {
    for site in [LOSER, SURVIVOR] {
        for first in [emptying().to_file(METADATA_ONLY), emptying(), Change::Rewrite] {
            assert_eq!(
                after(&[(site, first), (site, append(300, 4).to_file(METADATA_ONLY))], &lost(0)),
                [300]
            );
        }
    }
    assert_eq!(after(&[(SURVIVOR, overwrite(300).to_file(METADATA_ONLY))], &lost(0)), [300]);
    assert_eq!(after(&[(SURVIVOR, append(300, 4).to_file(METADATA_ONLY))], &lost(0)), [200, 300]);
}

#[test]
fn the_earlier_file_stays_if_nobody_can_have_repaired_its_successor() {
    assert_eq!(after(&[(LOSER, overwrite(300).to_file(METADATA_ONLY))], &lost(0)), [100]);
    for time in [Lost::NEVER_SHOWN, 9] {
        assert_eq!(after(&[(SURVIVOR, emptying().to_file(METADATA_ONLY))], &lost(time)), [100]);
    }
}

#[test]
fn the_earlier_file_stays_if_it_was_written_to_after_it_came_back() {
    let changes = [overwrite(300).to_file(METADATA_ONLY), append(400, 4).to_file(OLD)];
    assert_eq!(after(&changes.map(|change| (SURVIVOR, change)), &lost(0)), [100, 400]);
}

#[test]
fn a_repaired_file_reads_the_same_whatever_was_read_before() {
    let changes = [
        (SURVIVOR, append(300, 4)),
        (LOSER, append(400, 4).to_file(METADATA_ONLY)),
        (SURVIVOR, overwrite(500).to_file(METADATA_ONLY)),
        (SURVIVOR, Change::Rewrite),
        (SURVIVOR, overwrite(600).to_file(OLD)),
        (LOSER, overwrite(700).to_file(METADATA_ONLY)),
        (LOSER, append(800, 4).to_file(METADATA_ONLY)),
        (SURVIVOR, overwrite(900).to_file(OLD)),
        (SURVIVOR, append(1000, 4)),
    ];
    let (cold, lanes) = history(Replica::in_memory(), &changes);
    for stride in [1, 3, 341, 1023, 2047] {
        let (hot, _) = history(Replica::in_memory_tuned(tiny()), &changes);
        for has in (0..1 << lanes.len()).map(|turn| turn * stride) {
            let some = || (0..).zip(&lanes).filter(|(at, _)| has >> at & 1 == 1).map(|(_, &lane)| lane);
            assert_eq!(read(&hot, some(), &lost(0)), read(&cold, some(), &lost(0)), "{has:b}");
        }
    }
}

/// What becomes of "f" in an upgrade from each of the versions 1 to 8.
fn effects(replica: &Replica, lost: &[Lost], snapshots: &[Kept]) -> [Option<Effect>; 8] {
    std::array::from_fn(|at| {
        let found =
            affected_files(at as u8 + 1, lost, snapshots, || vec![replica.checkpoint_copy()]).unwrap();
        assert!(found.iter().all(|it| (&*it.container, &it.path[..]) == (CONTAINER, b"f")), "{found:?}");
        found.first().map(|it| it.effect)
    })
}

fn only_from(versions: RangeInclusive<usize>, effect: Effect) -> [Option<Effect>; 8] {
    std::array::from_fn(|at| versions.contains(&(at + 1)).then_some(effect))
}

#[test]
fn an_upgrade_names_a_lost_append_that_was_filled_in() {
    let (mut s, fill) = (Script::new(Replica::in_memory()), vec![data(400, 4)]);
    (1..=3).for_each(|time| _ = s.write(0, time, "f", append(time * 100, 4)));
    assert_eq!(effects(&s.replica, &lost(0), &[]), [None; 8]);
    s.write(0, 4, "f", Change::WriteAt { offset: 4, pieces: fill });
    assert_eq!(Asker { lost: &lost(0), ..s.now() }.blocks("f").unwrap(), [100, 400]);
    assert_eq!(effects(&s.replica, &lost(0), &[]), only_from(1..=4, Effect::Contents));
    assert_eq!(effects(&s.replica, &lost(9), &[]), [None; 8]);

    let snapshot = [Kept { container: CONTAINER.try_into().unwrap(), cut: s.cut.clone().into() }];
    s.write(0, 5, "f", put(vec![data(500, 4)]));
    assert_eq!(effects(&s.replica, &lost(0), &[]), [None; 8]);
    assert_eq!(effects(&s.replica, &lost(0), &snapshot), only_from(1..=4, Effect::ContentsInSnapshot));
}

#[test]
fn an_upgrade_names_a_lost_put_only_if_a_repair_of_it_changes() {
    let effects_after =
        |changes: &[(u8, Change)]| effects(&history(Replica::in_memory(), changes).0, &lost(0), &[]);
    assert_eq!(effects_after(&[]), [None; 8]);
    assert_eq!(effects_after(&[(SURVIVOR, Change::Rewrite), (SURVIVOR, append(300, 4))]), [None; 8]);
    assert_eq!(
        effects_after(&[(LOSER, overwrite(300).to_file(METADATA_ONLY))]),
        only_from(1..=4, Effect::Contents)
    );
}

/// Every release writes these same records. 0.7.0 showed the blocks 100 and 400.
#[test]
fn an_append_by_path_keeps_a_repair_and_an_upgrade_from_0_7_0_names_it() {
    let changes = [emptying().to_file(METADATA_ONLY), append(300, 4).to_file(METADATA_ONLY), append(400, 4)];
    let (replica, lanes) = history(Replica::in_memory(), &changes.map(|change| (SURVIVOR, change)));
    assert_eq!(read(&replica, lanes, &lost(0)).unwrap(), [300, 400]);
    assert_eq!(effects(&replica, &lost(0), &[]), only_from(5..=7, Effect::Contents));
}
