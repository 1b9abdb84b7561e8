//! Compressed blocks on a real cluster, some of them from a faulty client.

use std::fs;

use plait_client::{Error, Session, Write};
use plait_dev::{Cluster, Options, Program};
use plait_model::change::Payload;
use plait_model::compression::Codec;
use plait_model::{Attrs, Change, LaneId, Offset, limits};

async fn with_session(test: impl AsyncFnOnce(&Cluster, Session)) {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { sites: vec!["arden".into()], nodes: 2, ..Options::default() };
    let program = Program::new(env!("CARGO_BIN_EXE_plait"));
    let cluster = Cluster::create(dir.path(), &options, program).unwrap().down_on_drop();
    cluster.up().unwrap();
    let session = Session::connect(&cluster.client_config("arden").unwrap(), "blocks").await.unwrap();
    test(&cluster, session).await;
}

/// Where `bytes` lie in the first segment of some lane.
fn address_of(cluster: &Cluster, bytes: &[u8]) -> Option<(LaneId, Offset)> {
    let inside = |dir| fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    inside(cluster.data_dir("arden-0").join("lanes")).filter(|it| it.is_dir()).find_map(|lane| {
        let segment = fs::read(inside(lane.clone()).min()?).ok()?;
        let offset = segment.windows(bytes.len()).position(|window| window == bytes)?;
        Some((LaneId(u64::from_str_radix(lane.file_name()?.to_str()?, 16).ok()?), offset as Offset))
    })
}

#[tokio::test]
async fn a_block_that_does_not_decode_fails_only_its_own_file() {
    const GARBAGE: &[u8] = b"this is no compressed frame";
    with_session(async |cluster, session| {
        session.put("good", GARBAGE).await.unwrap();
        let (lane, offset) = address_of(cluster, GARBAGE).unwrap();
        let pieces =
            vec![Payload::encoded(Codec::Zstd { len: 1000 }, GARBAGE.into()).stored_at(lane, offset)];
        let put = Change::Put { attrs: Attrs::default(), pieces };
        session.start_change("bad", put).await.unwrap().await.unwrap();

        let error = session.latest().get_many(["good", "bad"]).await.unwrap_err();
        assert!(
            matches!(&error, Error::Invalid(why) if why.contains("\"bad\" cannot be decoded")),
            "{error}"
        );
        assert_eq!(session.get("good").await.unwrap(), GARBAGE);
    })
    .await;
}

#[tokio::test]
async fn compressed_and_plain_blocks_keep_their_order_in_one_file() {
    let block = |number: u64| match number % 7 {
        5 => plait_bench::noise::make(number, limits::BLOCK),
        _ => format!("chr{number:04}\t").repeat(limits::BLOCK / 8).into_bytes(),
    };
    let data: Vec<u8> = (0..60).flat_map(block).chain(*b"tail").collect();
    with_session(async |cluster, session| {
        session.put("mixed", data.clone()).await.unwrap();
        assert!(session.get("mixed").await.unwrap() == data);
        let part = session.latest().read("mixed", 1_300_001, Some(300_000)).await.unwrap().data;
        assert!(part == data[1_300_001..1_600_001]);
        assert_eq!(address_of(cluster, &data[..64]), None);
    })
    .await;
}

#[tokio::test]
async fn a_stream_is_written_whole_wherever_it_ends_in_a_block() {
    with_session(async |_, session| {
        for len in [0, limits::BLOCK - 1, limits::BLOCK, 2 * limits::BLOCK + 1] {
            let data = plait_bench::noise::make(len as u64, len);
            assert_eq!(session.write_from("streamed", Write::put(), &data[..]).await.unwrap(), len as u64);
            assert!(session.get("streamed").await.unwrap() == data);
        }
    })
    .await;
}
