use std::panic::catch_unwind;

use plait_sim::{Trace, random, scale};

fn pass(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let result = catch_unwind(|| random::run(seed, Trace::Off));
        assert!(result.is_ok(), "seed {seed} failed; {}", random::how_to_replay(seed));
    }
}

/// Tests of twenty seeds each, so that they run side by side.
macro_rules! twenty_from {
    ($($name:ident = $first:literal),*) => {$(
        #[test]
        fn $name() {
            pass($first..$first + 20);
        }
    )*};
}

twenty_from!(from_0 = 0, from_20 = 20, from_40 = 40, from_60 = 60, from_80 = 80);
twenty_from!(from_100 = 100, from_120 = 120, from_140 = 140, from_160 = 160, from_180 = 180);

#[test]
fn twenty_with_an_emphasis() {
    pass(random::EMPHATIC..random::EMPHATIC + 20);
}

#[test]
fn twenty_that_harm_no_disk() {
    pass(random::INTACT..random::INTACT + 20);
}

#[test]
fn forty_with_long_absences() {
    pass(random::ABSENT..random::ABSENT + 40);
}

#[test]
fn a_seed_gives_the_same_trace_twice() {
    let records = [0, 1, 2, 3].map(|seed| random::run(seed, Trace::Digest));
    assert_eq!(records, [0, 1, 2, 3].map(|seed| random::run(seed, Trace::Digest)));
    assert_ne!(records[0].digest, records[1].digest);
}

#[test]
fn the_scale_mode_counts_messages_by_kind() {
    let plan = "scale --nodes 9 --shards 2 --seconds 1 --retention 1";
    let table = scale::run(clap::Parser::parse_from(plan.split(' ')));
    assert!(table.contains("| ToCutter Report |") && table.contains("| Shipped |"), "{table}");
}

#[test]
fn most_runs_free_data() {
    let frees = |&seed: &u64| random::run(seed, Trace::Off).checks.0.contains_key("sweeps that freed data");
    assert!((0..40).filter(frees).count() > 20);
}

#[test]
fn runs_ask_side_requests() {
    let is_helped =
        |seed| random::run(seed, Trace::Off).checks.0.contains_key("reads that a favour finished");
    assert!((0..40).any(is_helped));
}
