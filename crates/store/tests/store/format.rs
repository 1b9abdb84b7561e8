//! A data directory kept from format 1. Every later version must read it.

use std::{fs, path::Path, sync::Arc};

use plait_model::batch::{Batch, BatchIndex, Chunk, HEADER, Hint, Part, Record};
use plait_model::change::Payload;
use plait_model::compression::Codec;
use plait_model::disk::Job;
use plait_model::history::History;
use plait_model::retained::{Intact, Kept, Pledge, Pledged, Retained};
use plait_model::topology::{Lost, Member, MemberState, Site};
use plait_model::{Attrs, Change, Deps, Piece, Position, SiteId, Topology, codec};
use tempfile::tempdir;

use crate::registers::cut;
use crate::rig::{LANE, NODE, Rig, bytes_of, options, spans};

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

/// `GATTACA\n` a hundred times.
const FRAME: &[u8] = b"(\xb5/\xfdd \x02}\x00\x00@GATTACA\n\x01\x00\x15W\x15.\xb2ty\xb6";

fn compressed() -> Payload {
    Payload::encoded(Codec::Zstd { len: 800 }, FRAME.into())
}

fn batches() -> Vec<Batch> {
    let mut start = 0;
    let batch = |payload: Payload| {
        let piece = payload.stored_at(LANE, start + HEADER as u64);
        let attrs = Attrs { meta: [("step".into(), "align".into())].into(), ..Attrs::default() };
        let change = codec::encode(&Change::Put { attrs, pieces: vec![piece] });
        let chunk = Chunk {
            log: 4,
            session: 5,
            container: "halcyon",
            principal: plait_model::batch::Opener::Named("ada"),
            time: 6,
            part: Part::Whole,
            deps: Deps { positions: vec![Position { lane: LANE, log: 3, end: start }], whole: None },
            records: vec![Record { path: b"run07/notes", time: 6, change: &change }],
        };
        let hints = vec![Hint { container: "halcyon", dir: b"run07" }];
        let index = BatchIndex { topology: 1, chunks: vec![chunk], hints, ..BatchIndex::default() };
        let batch = Batch::finish(LANE, start, [&[0; HEADER], &payload.stored[..]].concat(), &index);
        start = batch.header.end();
        batch
    };
    let plain = ["first", "second", "third"].map(|text| Payload::new(text.into()));
    plain.into_iter().chain([compressed()]).map(batch).collect()
}

fn topology() -> Topology {
    let member =
        Member { number: 2, address: "node2:7400".into(), machine: "m2".into(), state: MemberState::Active };
    let site = Site {
        id: NODE.site,
        name: "brisk".into(),
        shards: 2,
        remote_copies: 2,
        retired: false,
        nodes: vec![member],
    };
    Topology { version: 1, sites: vec![site], ..Topology::default() }
}

/// Leaves out the slots' unused space.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy(&entry.path(), &target);
        } else {
            let bytes = fs::read(entry.path()).unwrap();
            fs::write(target, &bytes[..bytes.len().min(512)]).unwrap();
        }
    }
}

#[test]
fn the_sample_directory_is_read() {
    if std::env::var_os("PLAIT_RECORD_FORMAT").is_some() {
        record_the_sample();
    }
    let dir = tempdir().unwrap();
    copy(Path::new(SAMPLE), dir.path());
    let mut rig = Rig::open(dir.path(), options(200));
    assert_eq!(rig.held(), spans(&batches()));
    assert_eq!(bytes_of(&rig.batches(0..u64::MAX, usize::MAX)), bytes_of(&batches()));
    assert_eq!(rig.recovered.cut, Some(cut(2, 40)));
    assert_eq!(rig.recovered.topology, Some(topology()));
}

#[test]
fn the_compressed_block_of_the_sample_decodes() {
    let Piece::Data { block, .. } = compressed().stored_at(LANE, 0) else { panic!("a payload has data") };
    assert_eq!(block.open(FRAME.into()).unwrap(), "GATTACA\n".repeat(100));
}

#[test]
fn data_is_freed_in_the_sample_directory() {
    let dir = tempdir().unwrap();
    copy(Path::new(SAMPLE), dir.path());
    let mut rig = Rig::open(dir.path(), options(1 << 20));
    let (old, end) = (batches(), spans(&batches()).end());
    let large = Batch::finish(LANE, end, vec![7; 100_000], &BatchIndex::default());
    rig.write(std::slice::from_ref(&large));
    rig.free(&spans([&old[2], &large]), u64::MAX);
    drop(rig);

    let mut rig = Rig::open(dir.path(), options(1 << 20));
    assert_eq!(rig.held(), spans(old.iter().chain([&large])));
    let found = rig.blocks(old.iter().chain([&large]).map(|batch| batch.header.data()));
    assert_eq!(found, [Some("first".into()), Some("second".into()), None, Some(FRAME.into()), None]);
    // The first release would take the pack's batches for missing.
    assert!(fs::read_to_string(dir.path().join("identity")).unwrap().contains("format 14"));
}

/// The sample's batches, without the data of the second. `PLAIT_RECORD_PACK` records it anew.
#[test]
fn the_sample_pack_is_read() {
    let sample = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pack-1"));
    let (dir, mut compacted) = (tempdir().unwrap(), batches());
    compacted[1] = Batch::compacted(&compacted[1].outline(), &Default::default());
    let mut rig = Rig::open(dir.path(), options(200));
    if std::env::var_os("PLAIT_RECORD_PACK").is_some() {
        rig.write(&compacted);
        copy(&dir.path().join("lanes"), sample);
    }
    drop(rig);
    copy(sample, &dir.path().join("lanes"));
    let contents = |batch: &Batch| (batch.header.data(), batch.outline().index, batch.remains().bytes);
    let found = Rig::open(dir.path(), options(200)).ship(0..spans(&compacted).end());
    assert!(found.iter().map(contents).eq(compacted.iter().map(contents)));
}

/// A topology slot of version 2. `PLAIT_RECORD_TOPOLOGY` records it anew.
#[test]
fn the_sample_topology_with_gateways_and_caps_is_read() {
    let sample = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/topology-2"));
    let (dir, mut topology) = (tempdir().unwrap(), topology());
    topology.wan.caps.insert((NODE.site, SiteId(0)), 500.try_into().unwrap());
    topology.wan.gateways.insert(NODE, "dtn2:443".into());
    topology.wan.outbound_only = Some(NODE.site);
    let slot = dir.path().join("topology.0");
    let mut rig = Rig::open(dir.path(), options(200));
    rig.send(Job::SaveTopology(Arc::new(topology.clone())));
    drop(rig);
    if std::env::var_os("PLAIT_RECORD_TOPOLOGY").is_some() {
        fs::write(sample, &fs::read(&slot).unwrap()[..128]).unwrap();
    }
    fs::copy(sample, slot).unwrap();
    let recovered = Rig::open(dir.path(), options(200)).recovered.topology.clone();
    assert_eq!(recovered, Some(topology));
}

#[test]
fn lost_ranges_in_a_topology_of_version_3_are_read() {
    let (dir, mut topology) = (tempdir().unwrap(), topology());
    topology.lost.push(Lost { lane: LANE, range: 5..9, time: 0 });
    topology.closed.insert(NODE.site);
    drop(Rig::open(dir.path(), options(200)));
    let Topology { version, sites, wan, closed, .. } = &topology;
    let record = codec::wrap(3, &(1u64, version, sites, vec![(LANE, 5u64..9)], wan, closed));
    let slot = [&(record.len() as u32).to_le_bytes()[..], &record].concat();
    fs::write(dir.path().join("topology.0"), slot).unwrap();
    assert_eq!(Rig::open(dir.path(), options(200)).recovered.topology, Some(topology));
}

#[test]
fn a_topology_of_version_4_is_read() {
    let (dir, mut topology) = (tempdir().unwrap(), topology());
    topology.lost.push(Lost { lane: LANE, range: 5..9, time: 7 });
    topology.closed.insert(NODE.site);
    drop(Rig::open(dir.path(), options(200)));
    let Topology { version, sites, lost, wan, closed, .. } = &topology;
    let record = codec::wrap(4, &(1u64, version, sites, lost, wan, closed));
    let slot = [&(record.len() as u32).to_le_bytes()[..], &record].concat();
    fs::write(dir.path().join("topology.0"), slot).unwrap();
    assert_eq!(Rig::open(dir.path(), options(200)).recovered.topology, Some(topology));
}

/// Pledge slots of every version. `PLAIT_RECORD_PLEDGE` records the last anew. The second disowns batches.
#[test]
fn the_sample_pledges_are_read() {
    let samples = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests"));
    let kept = vec![Kept { container: "halcyon".try_into().unwrap(), cut: cut(1, 1).into() }];
    let retained = Retained { floor: cut(2, 2).into(), horizon: cut(4, 2).into(), kept: kept.into() };
    let history = History::back_to(retained.floor.time).into();
    let (dir, pledge) = (
        tempdir().unwrap(),
        Pledge { prepared_floor: cut(3, 2).into(), retained: retained.into(), history, ..Pledge::default() },
    );
    let first = Pledged { pledge, ..Pledged::default() };
    let [checked, gone] = [0..900, 50..70].map(|range| [(LANE, range)].into_iter().collect());
    let third = Pledged { intact: Intact { horizon: cut(4, 1).into(), checked, gone }, ..first.clone() };
    let mut fourth = third.clone();
    fourth.pledge.history =
        History { marks: vec![(std::time::Duration::from_secs(9), 8)], ..History::back_to(7) }.into();
    let mut last = Pledged { filled: Some(6), ..fourth.clone() };
    let node = plait_model::NodeId { site: plait_model::SiteId(1), number: 2 };
    last.pledge.lengths = Arc::new([(node, std::time::Duration::from_secs(5))].into());
    let slot = dir.path().join("pledge.0");
    let mut rig = Rig::open(dir.path(), options(200));
    rig.send(Job::SavePledge { id: 1, pledge: Arc::new(last.clone()) });
    drop(rig);
    if std::env::var_os("PLAIT_RECORD_PLEDGE").is_some() {
        fs::write(samples.join("pledge-5"), &fs::read(&slot).unwrap()[..256]).unwrap();
    }
    for (sample, pledged) in [
        ("pledge-1", first.clone()),
        ("pledge-2", first),
        ("pledge-3", third),
        ("pledge-4", fourth),
        ("pledge-5", last),
    ] {
        fs::copy(samples.join(sample), &slot).unwrap();
        assert_eq!(Rig::open(dir.path(), options(200)).recovered.pledge, Some(pledged));
    }
}

/// Set `PLAIT_RECORD_FORMAT` to record a new format's sample.
fn record_the_sample() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(dir.path(), options(200));
    rig.write(&batches());
    rig.send(Job::SaveCut { id: 1, cut: Arc::new(cut(2, 40)), seen: Default::default() });
    rig.send(Job::SaveTopology(Arc::new(topology())));
    drop(rig);
    _ = fs::remove_dir_all(SAMPLE);
    copy(dir.path(), Path::new(SAMPLE));
}

#[test]
fn a_topology_slot_of_version_2_is_read() {
    let (dir, mut topology) = (tempdir().unwrap(), topology());
    drop(Rig::open(dir.path(), options(200)));
    topology.wan.gateways.insert(NODE, "gate:7400".into());
    let Topology { version, sites, lost, wan, .. } = &topology;
    let body = codec::wrap(2, &(1u64, version, sites, lost, wan));
    fs::write(dir.path().join("topology.0"), [&(body.len() as u32).to_le_bytes(), &body[..]].concat())
        .unwrap();
    assert_eq!(Rig::open(dir.path(), options(200)).recovered.topology, Some(topology));
}
