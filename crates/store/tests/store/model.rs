//! Random writes, damage and restarts, against a list of which batches should be held.

use plait_model::disk::Job;
use plait_store::Options;
use proptest::prelude::*;

use crate::rig::{LANE, Rig, bytes_of, file_at, flip, lane, options, segments, span, spans};

const BATCHES: usize = 24;

#[derive(Clone, Debug)]
enum Step {
    Write { first: usize, count: usize },
    Flip { batch: usize, at: u64 },
    Truncate { batch: usize, at: u64 },
    Restart { segment_bytes: u64 },
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (0..BATCHES, 1..8usize).prop_map(|(first, count)| Step::Write { first, count }),
        2 => (0..BATCHES, 0..10_000u64).prop_map(|(batch, at)| Step::Flip { batch, at }),
        1 => (0..BATCHES, 0..10_000u64).prop_map(|(batch, at)| Step::Truncate { batch, at }),
        1 => (1..40_000u64).prop_map(|segment_bytes| Step::Restart { segment_bytes }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_time: 60_000, ..ProptestConfig::default() })]

    #[test]
    fn the_store_holds_exactly_what_was_written_and_not_damaged(
        sizes in prop::collection::vec(0..6000usize, BATCHES),
        steps in prop::collection::vec(step(), 1..30),
    ) {
        let dir = tempfile::tempdir().unwrap();
        let (dir, batches) = (dir.path(), lane(&sizes));
        let open = |segment_bytes| Rig::open(dir, Options { open_files: 2, ..options(segment_bytes) });
        let mut rig = open(10_000);
        let (mut held, mut written) = ([false; BATCHES], [false; BATCHES]);
        let inside = |batch: usize, at: u64| batches[batch].header.start + at % batches[batch].bytes.len() as u64;
        for step in steps {
            match step {
                Step::Write { first, count } => {
                    let run = first..BATCHES.min(first + count);
                    rig.write(&batches[run.clone()]);
                    held[run.clone()].fill(true);
                    written[run].fill(true);
                }
                Step::Flip { batch, at } if held[batch] => {
                    flip(dir, inside(batch, at));
                    rig.send(Job::Verify { lane: LANE, offset: inside(batch, at) });
                    rig.expect_damaged(&spans([&batches[batch]]));
                    held[batch] = false;
                }
                Step::Truncate { batch, at } if held[batch] => {
                    // Cut more than zeros: a later write further on in the file would restore those.
                    let last = batches[batch].bytes.iter().rposition(|&byte| byte != 0).unwrap();
                    let offset = inside(batch, at).min(inside(batch, last as u64));
                    let next_file = segments(dir).iter().map(|file| file.0).find(|&start| start > offset);
                    let in_file = batches.partition_point(|batch| Some(batch.header.start) < next_file.or(Some(u64::MAX)));
                    let (file, position) = file_at(dir, offset);
                    file.set_len(position).unwrap();
                    prop_assert!(rig.batches(span(&batches[batch]), 1).is_empty());
                    rig.expect_damaged(&spans((batch..in_file).filter(|&n| held[n]).map(|n| &batches[n])));
                    held[batch..in_file].fill(false);
                }
                Step::Restart { segment_bytes } => {
                    drop(rig);
                    rig = open(segment_bytes);
                    prop_assert_eq!(rig.held(), spans((0..BATCHES).filter(|&n| held[n]).map(|n| &batches[n])));
                }
                Step::Flip { .. } | Step::Truncate { .. } => continue,
            }
            for (n, block) in rig.blocks(batches.iter().map(span)).into_iter().enumerate() {
                if held[n] {
                    prop_assert!(block.is_some_and(|block| block == batches[n].bytes));
                } else {
                    // A damaged stretch is given as blocks, which readers verify. It may have holes.
                    prop_assert!(written[n] || block.is_none_or(|block| block.iter().all(|&byte| byte == 0)));
                    prop_assert!(rig.batches(span(&batches[n]), 1).is_empty());
                }
            }
        }
        for first in 0..BATCHES {
            let run = &batches[first..first + held[first..].iter().take_while(|&&held| held).count()];
            let rest = batches[first].header.start..spans(&batches).end();
            prop_assert!(bytes_of(&rig.batches(rest.clone(), usize::MAX)) == bytes_of(run));
            let outlines: Vec<_> = rig.outlines(rest, usize::MAX).into_iter().map(|it| (it.header, it.index)).collect();
            prop_assert_eq!(outlines, run.iter().map(|it| (it.header, it.outline().index)).collect::<Vec<_>>());
        }
    }
}
