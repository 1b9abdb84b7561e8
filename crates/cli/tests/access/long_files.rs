//! Files that are too much for one record, moved with credentials that need a voucher for each piece.

use plait_client::{Error, Session};
use plait_model::{Change, Piece, limits};
use plait_protocol::wire::client::{Op, Reply};

use crate::rig::{PATIENCE, Rig, Wire};
use crate::{edit, layout};

async fn limited(rig: &Rig) -> Session {
    let options = plait_client::Options { timeout: PATIENCE, ..Default::default() };
    Session::connect_with(&rig.issue("kim --write mine"), "mine", options).await.unwrap()
}

/// Each appended piece is one byte of a block, which is much quicker than an append for each.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_over_a_million_pieces_is_copied_and_renamed_whole() {
    let rig = Rig::start(2);
    let (admin, kim, digits) = (rig.admin("mine").await, limited(&rig).await, b"0123456789");
    admin.put("digits", &digits[..]).await.unwrap();
    admin.publish().await.unwrap();
    let config = rig.cluster.client_config("arden").unwrap();
    let block = layout(&mut Wire::open(&config, 0, "mine", 1).await.unwrap(), "digits").await.pieces[0];
    let places: Vec<_> =
        (0..limits::PIECES as u64 + 70_000).map(|at| at % 3 * 2 + at / 1000 % 3 * 2).collect();
    for places in places.chunks(10_000) {
        let pieces: Vec<Piece> = places.iter().map(|&at| block.slice(at, 1)).collect();
        admin.start_change("run/log", Change::Append { pieces }).await.unwrap().await.unwrap();
    }
    kim.wait_for(&admin.token().await.unwrap(), PATIENCE).await.unwrap();
    let data: Vec<_> = places.iter().map(|&at| digits[at as usize]).collect();
    let before = kim.stat("run/log").await.unwrap();

    let (mut looks, moves) = (0, async {
        kim.copy("run/log", "copy").await.unwrap();
        kim.rename("run/log", "run/log.1").await.unwrap();
        kim.rename("run", "done").await.unwrap();
    });
    let onlooker = async {
        loop {
            let found =
                admin.latest().stat_many(["copy", "run/log", "run/log.1", "done/log.1"]).await.unwrap();
            assert_eq!(found[1..].iter().flatten().count(), 1);
            assert!(found.iter().flatten().all(|it| (it.size, it.mtime) == (before.size, before.mtime)));
            looks += 1;
            if found[3].is_some() {
                break;
            }
        }
    };
    tokio::join!(moves, onlooker);
    assert!(looks > 1);
    for path in ["copy", "done/log.1"] {
        assert!(kim.get(path).await.unwrap() == data, "{path} has other bytes");
    }
}

#[tokio::test]
async fn metadata_that_took_many_operations_moves_with_its_file() {
    let rig = Rig::start(2);
    let kim = limited(&rig).await;
    kim.mkdir("dir", None).await.unwrap();
    kim.put("dir/f", "data").await.unwrap();
    for (path, number) in (0..20).flat_map(|number| [("dir", number), ("dir/f", number)]) {
        let meta = [(format!("key{number}"), Some("x".repeat(40_000)))].into();
        let change = Change::SetAttrs { mode: Some(0o750), mtime: Some(5), meta };
        kim.start_change(path, change).await.unwrap().await.unwrap();
    }
    let attrs = async |path| kim.stat(path).await.unwrap().attrs();
    let before = [attrs("dir").await, attrs("dir/f").await];
    assert_eq!(before[1].meta.len(), 20);
    kim.copy("dir/f", "copy").await.unwrap();
    kim.rename("dir", "moved").await.unwrap();
    assert!([attrs("moved").await, attrs("moved/f").await] == before && attrs("copy").await == before[1]);
    assert_eq!(kim.get("moved/f").await.unwrap(), "data");
    assert!(matches!(kim.stat("dir").await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn a_later_part_is_refused_without_its_start() {
    let rig = Rig::start(2);
    let mut wire = Wire::open(&rig.issue("kim --write mine"), 0, "mine", 1).await.unwrap();
    let refused = wire.write(Op { part: 1, ..edit("f", Change::Truncate { size: 1 }) }).await;
    assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
    assert!(matches!(wire.write(edit("f", Change::Delete)).await, Ok(Reply::Acked { .. })));
}
