//! Deep directories, from a batch that names only the nearest to a replica's answers.

use plait_model::batch::{BatchIndex, Chunk, Hint, Opener, Part, Record};
use plait_model::query::{Detail, Found, Query};
use plait_model::{Attrs, Change, Kind, LaneId, codec, deep, entry, path};

use super::rig::{self, CONTAINER, Script};
use crate::Replica;
use crate::tuning::Tuning;

/// Puts a file as a lane's first write. Returns the size of its entries.
fn put(script: &mut Script, file: &str, time: u64, like_0_3: bool) -> usize {
    let (file, change, lane) = (file.as_bytes(), codec::encode(&rig::put(Vec::new())), LaneId(time));
    let named: Vec<_> =
        if like_0_3 { path::ancestors(file).collect() } else { deep::named_above(file).collect() };
    let chunk = Chunk {
        log: 1,
        session: 1,
        container: CONTAINER,
        principal: Opener::Unnamed,
        time,
        part: Part::Whole,
        deps: Default::default(),
        records: vec![Record { path: file, time, change: &change }],
    };
    let hints = named.into_iter().map(|dir| Hint { container: CONTAINER, dir }).collect();
    let index = BatchIndex { chunks: vec![chunk], hints, ..BatchIndex::default() };
    let (mut entries, mut passed_on) = (Vec::new(), Vec::new());
    for entry in entry::of_batch(&index, 1) {
        if like_0_3 { codec::encode_into(&entry, &mut entries) } else { entry.encode_into(&mut entries) }
    }
    for (sent, made) in entry::decode_all(&entries).flatten().zip(entry::of_batch(&index, 1)) {
        assert_eq!(sent.hash(), path::hash(CONTAINER, made.path));
        sent.encode_into(&mut passed_on);
    }
    assert!(like_0_3 || passed_on == entries);
    script.replica.apply(lane, 1, &entries).unwrap();
    script.cut.lanes.entry(lane).or_default().upto = 1;
    entries.len() + codec::encode(&index).len()
}

fn is_hinted(script: &Script, dir: &str) -> bool {
    let found = script.now().ask(Query::File { path: rig::path(dir), detail: Detail::Stat }).found;
    matches!(found, Found::File { hinted: true, .. })
}

#[test]
fn a_deep_path_costs_in_proportion_to_its_length() {
    let mut script = Script::new(Replica::in_memory());
    let [short, long] =
        [200, 2000].map(|depth| put(&mut script, &("d/".repeat(depth) + "f"), depth as u64, false));
    assert!(long < 10 * short, "{long} against {short}");
}

#[test]
fn every_directory_above_a_deep_path_is_hinted_and_dated() {
    for (tuning, like_0_3) in [(Tuning::default(), false), (rig::tiny(), false), (rig::tiny(), true)] {
        let mut script = Script::new(Replica::in_memory_tuned(tuning));
        let chain = "d/".repeat(300);
        put(&mut script, &format!("{chain}f"), 10, like_0_3);
        for dir in (1..chain.len()).step_by(2).map(|end| &chain[..end]) {
            assert!(is_hinted(&script, dir) && !is_hinted(&script, &format!("{dir}x")));
            assert_eq!(script.now().entry_time(dir), 10);
        }
        let (dir, above) = (&chain[..399], &chain[..397]);
        for time in 11..20 {
            put(&mut script, &format!("{dir}/{time}/a/f"), time, false);
            assert_eq!([dir, above].map(|dir| script.now().entry_time(dir)), [time, 10]);
        }
        put(&mut script, &format!("{dir}/19/b/f"), 20, false);
        assert_eq!(script.now().entry_time(dir), 19);
        let attrs = Attrs { kind: Kind::Directory, ..Attrs::default() };
        script.write(0, 5, &format!("{dir}/19"), Change::Put { attrs, pieces: Vec::new() });
        assert_eq!(script.now().entry_time(dir), 18);
        assert_eq!(script.now().list("", true, 100).0.len(), 12);
    }
}
