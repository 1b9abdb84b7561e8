//! A store with damaged files opens, serves no wrong batch, and is whole once it has been written again.
#![no_main]

use std::path::Path;
use std::sync::{LazyLock, mpsc};

use plait_fuzz::{Harm, LANE, Snapshot};
use plait_model::batch::{Batch, BatchIndex, HEADER};
use plait_model::disk::{Job, Outcome, Recovered};
use plait_model::{Cut, NodeId, SiteId};
use plait_store::{Error, Options, Owner, Store};

static BATCHES: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let mut start = 0;
    let batch = |number: u8| {
        let buffer = vec![number; HEADER + usize::from(number) * 577 % 3000];
        let batch = Batch::finish(LANE, start, buffer, &BatchIndex::default());
        start = batch.header.end();
        batch
    };
    (0..14).map(batch).collect()
});

/// Full segments, whose names vouch for them, and a last one that recovery has to read.
static SOUND: LazyLock<Snapshot> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), [Job::Write { batches: BATCHES[..11].to_vec() }, save_cut(1)]).unwrap();
    run(dir.path(), [Job::Write { batches: BATCHES[11..].to_vec() }, save_cut(2)]).unwrap();
    Snapshot::of(dir.path())
});

fn save_cut(time: u64) -> Job {
    Job::SaveCut { id: time, cut: Cut { time, ..Cut::default() }.into(), seen: Default::default() }
}

fn reads() -> impl Iterator<Item = Job> {
    let ranges = BATCHES.iter().map(|batch| batch.header.start..batch.header.end());
    ranges.map(|range| Job::ReadBatches { id: 0, lane: LANE, range, budget: 1 })
}

/// Opens the store, does the jobs and closes it. Gives what it recovered and the batches that it read.
fn run(dir: &Path, jobs: impl IntoIterator<Item = Job>) -> Result<(Recovered, Vec<Batch>), Error> {
    let options = Options { segment_bytes: 6000, scrub_bytes_per_s: 0, ..Options::default() };
    let (sender, outcomes) = mpsc::channel();
    let owner =
        Owner { node: NodeId { site: SiteId(0), number: 0 }, cluster: "fuzz".into(), aliases: Vec::new() };
    let (store, recovered) = Store::open(dir, &owner, options, move |outcome| _ = sender.send(outcome))?;
    jobs.into_iter().for_each(|job| _ = store.submit(job));
    drop(store);
    let batches = outcomes.try_iter().flat_map(|outcome| match outcome {
        Outcome::Batches { batches, .. } => batches,
        Outcome::Broken(_) | Outcome::NoRoom { .. } => panic!("{outcome:?}"),
        _ => Vec::new(),
    });
    Ok((recovered, batches.collect()))
}

libfuzzer_sys::fuzz_target!(|harms: Vec<(u8, Harm)>| {
    let dir = SOUND.harmed(&harms);
    let (recovered, read) = match run(dir.path(), reads()) {
        Err(
            Error::Foreign { .. } | Error::Nameless { .. } | Error::OtherNode { .. } | Error::Format { .. },
        ) => return,
        opened => opened.unwrap(),
    };
    assert!(recovered.cut.is_none_or(|cut| [1, 2].contains(&cut.time)));
    assert!(read.iter().all(|batch| BATCHES.iter().any(|sound| sound.bytes == batch.bytes)));
    let is_boundary = |offset| offset == 0 || BATCHES.iter().any(|batch| batch.header.end() == offset);
    let mut held = recovered.held.values().flat_map(|ranges| ranges.iter());
    assert!(held.all(|range| is_boundary(range.start) && is_boundary(range.end)));

    run(dir.path(), [Job::Write { batches: BATCHES.clone() }, save_cut(3)]).unwrap();
    let (recovered, read) = run(dir.path(), reads()).unwrap();
    assert_eq!((recovered.cut.map(|cut| cut.time), read.len()), (Some(3), BATCHES.len()));
});
