//! Random histories at a site that lacks bytes: whichever of those are then declared lost, it has kept the rest.

use std::sync::Arc;

use plait_model::change::{Amendment, MovedData};
use plait_model::late::Departure;
use plait_model::query::Detail;
use plait_model::topology::Lost;
use plait_model::usage::Region;
use plait_model::{Change, Cut, LaneId, Ranges};
use rand::prelude::*;

use super::reclaim::retained;
use super::rig::*;
use crate::Replica;
use crate::tuning::Tuning;

const SEEDS: u64 = 3000;
const STEPS: u64 = 14;

/// Each step's block has an id of its own, beyond all positions.
fn id_at(time: u64) -> u64 {
    1000 + 10 * time
}

/// Gives the script and its cut after each step. Some writers have missed the last step.
fn history(seed: u64, tuning: Tuning) -> (Script, Vec<Cut>) {
    let (mut s, mut rng) = (Script::new(Replica::in_memory_tuned(tuning)), StdRng::seed_from_u64(seed));
    let mut cuts = vec![Cut::default(); 2];
    for time in 1..=STEPS {
        let (writer, pieces) = (rng.random_range(0..3), vec![data(id_at(time), 4)]);
        let view = Arc::new(cuts[cuts.len() - 1 - usize::from(rng.random_bool(0.3))].clone()).into();
        let seen = Asker { view, ..s.now() }.file("f", Detail::Layout).0;
        let born = seen.as_ref().and_then(|file| file.stat.lineage.opening());
        let change = match (rng.random_range(0..12), seen.zip(born)) {
            (0..3, Some((file, opening))) => {
                let began = file.stat.lineage.born.unwrap();
                let departure = Departure { moved: file.moved, began, opening, is_last: true }.into();
                Change::DepartedWith { departure, moved_data: MovedData::of(&file.pieces, 0).into() }
            }
            (3, Some((_, born))) => Change::ToFile { born, amendment: Amendment::Clear },
            (4, _) => Change::Truncate { size: 4 },
            (5, _) => Change::Rewrite,
            (6 | 7, _) => Change::WriteAt { offset: 4 * rng.random_range(0..2), pieces },
            (8 | 9, _) => Change::Append { pieces },
            _ => put(pieces),
        };
        let born = born.filter(|_| rng.random_bool(0.6));
        s.write(writer, time, "f", born.into_iter().fold(change, Change::to_file));
        cuts.push(s.cut.clone());
    }
    (s, cuts.split_off(1))
}

#[test]
fn a_site_keeps_all_that_a_loss_of_what_it_lacks_can_bring_back() {
    for seed in 0..SEEDS {
        let (pruned, cuts) = history(seed, Tuning { dead_records: 0, ..tiny() });
        let (whole, _) = history(seed, Tuning { hot_rows: usize::MAX, ..Tuning::default() });
        let mut rng = StdRng::seed_from_u64(!seed);
        let lacked: Vec<_> = (1..=STEPS).map(id_at).filter(|_| rng.random_bool(0.3)).collect();
        let floor = rng.random_range(0..cuts.len());
        let snapshot = Some(&cuts[rng.random_range(0..=floor)]).filter(|_| rng.random_bool(0.3));

        let retained = retained(&cuts[floor], snapshot.as_slice());
        let ranges = Arc::new(lacked.iter().map(|&id| (LaneId(1), id..id + 4)).collect());
        let (horizon, listed) =
            (Arc::new(pruned.cut.clone()), [Region { lane: LaneId(1), number: 0 }].into());
        let survey = pruned.replica.survey_twice(
            (&retained, None, &super::rig::no_history(), &Default::default()),
            &horizon,
            (&[], &ranges, &[]),
            &listed,
            true,
        );
        let used = survey.unwrap().unwrap().0.into_values().flat_map(|it| it.ranges.unwrap().ranges());
        let kept: Ranges = used.flatten().collect();

        for share in [0.0, 0.5, 1.0] {
            let time = rng.random_range(floor as u64..=STEPS);
            let lost = lacked.iter().filter(|_| rng.random_bool(share));
            let lost: Vec<_> = lost.map(|&id| Lost { lane: LaneId(1), range: id..id + 4, time }).collect();
            for cut in cuts[floor..].iter().chain(snapshot) {
                let [file, expected] = [&pruned, &whole].map(|s| {
                    let asker = Asker { view: Arc::new(cut.clone()).into(), lost: &lost, ..s.now() };
                    asker.file("f", Detail::Layout).0.map(|file| bytes(&file.pieces))
                });
                assert_eq!(file, expected, "seed {seed}");
                for (id, _) in file.into_iter().flatten().flatten() {
                    assert!(
                        kept.covers(&(id..id + 4)) || (!lost.is_empty() && lacked.contains(&id)),
                        "seed {seed}: {id} is freed"
                    );
                }
            }
        }
    }
}
