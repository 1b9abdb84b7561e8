//! What a client that ignores the rules can and cannot do to a running cluster.

mod dismissals;
mod long_files;
mod pipelining;
mod rig;

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use plait_client::{Error, SessionKey};
use plait_model::access::{Policy, Voucher};
use plait_model::change::Payload;
use plait_model::query::{Detail, File};
use plait_model::{Attrs, Change, Deps, Moved, OrderKey, Path, Piece, Topology, limits};
use plait_protocol::wire::client::{At, Basis, Call, Edit, Op, Read, Reply, Request, Value};
use plait_protocol::wire::patcher::{Frame, Patcher};
use plait_protocol::wire::peer::{Message, TopologyUpdate};
use plait_protocol::wire::{Opening, Route};

use self::rig::{PATIENCE, Rig, Wire, now};

fn path(name: &str) -> Path {
    Path::file(name).unwrap()
}

fn edit(name: &str, change: Change) -> Op {
    Op { edits: vec![Edit { path: path(name), change }], ..Op::default() }
}

fn put(name: &str, pieces: &[Piece], vouchers: &[Voucher]) -> Op {
    Op {
        vouchers: vouchers.into(),
        ..edit(name, Change::Put { attrs: Attrs::default(), pieces: pieces.into() })
    }
}

fn get(name: &str) -> Read {
    Read::Get { paths: vec![path(name)], offset: 0, len: u64::MAX }
}

#[track_caller]
fn denied<T: Debug>(result: Result<T, Error>) -> String {
    match result {
        Err(Error::Denied(reason)) => reason,
        other => panic!("not denied: {other:?}"),
    }
}

async fn layout(wire: &mut Wire, name: &str) -> File {
    let Value::Layout(Some(file)) = wire.read(Read::Layout(path(name))).await.unwrap().value else {
        panic!()
    };
    *file
}

async fn store(rig: &Rig, container: &str, name: &str, data: &'static str) {
    let session = rig.admin(container).await;
    session.put(name, data).await.unwrap();
    session.close().await.unwrap();
}

#[tokio::test]
async fn no_request_reaches_a_container_without_a_right_to_it() {
    let rig = Rig::start(2);
    let kim = rig.issue("kim --read open");
    for container in ["open", "secret", "cluster"] {
        store(&rig, container, "f", container).await;
    }
    let refusal = async |name| denied(Wire::open(&kim, 0, name, 1).await.map(drop)).replace(name, "it");
    assert_eq!(refusal("secret").await, refusal("absent").await);
    assert_eq!(refusal(".snapshots").await, refusal("absent").await);

    // Anyone may open this one, for calls about the cluster.
    let mut wire = Wire::open(&kim, 0, "cluster", 1).await.unwrap();
    let view = wire.read(Read::View).await.unwrap().view.unwrap();
    let (dir, wait) = (Path::default(), Duration::ZERO);
    let reads = [
        get("f"),
        Read::Stat(vec![path("f")]),
        Read::Layout(path("f")),
        Read::PlainLayout { from: path("f"), to: path("g") },
        Read::Written,
        Read::Exists,
        Read::EntryTimes(vec![dir.clone()]),
        Read::List { dir: dir.clone(), recursive: true, after: None, limit: 9, detail: Detail::Layout },
        Read::Snapshots { name: None, after: None },
        Read::Changes { dir, gaps: None, share: None, since: None, after: None, wait },
        Read::Growth { path: path("f"), since: None, from: None, wait },
    ];
    for read in reads {
        for at in [At::Latest, At::Pinned(view.clone()), At::Published(Deps::default())] {
            // A basis that is not fresh is what lets a small read skip the node's lock.
            denied(wire.call_on(Basis::default(), Call::Read { at, read: read.clone() }).await);
        }
    }
    let topology = rig.cluster.topology().unwrap();
    for call in [Call::Usage, Call::Policy, Call::Amend(Policy::default()), Call::Reconfigure(topology)] {
        denied(wire.call(call).await);
    }
    let told =
        format!("{:?}", (wire.call(Call::Status).await.unwrap(), wire.call(Call::Topology).await.unwrap()));
    assert!(!told.contains("secret"), "{told}");

    // A cut that has the other containers' writes shows only this one's.
    let mut wire = Wire::open(&kim, 1, "open", 2).await.unwrap();
    let read = wire.call(Call::Read { at: At::Pinned(view.clone()), read: get("f") }).await.unwrap();
    assert!(matches!(read.value, Value::Contents(all) if all[0].as_ref().unwrap().data == "open"));
    denied(wire.write(edit("f", Change::Delete)).await);
    denied(wire.write(Op { payload: Some(Payload::new("staged".into())), ..Op::default() }).await);
    denied(
        wire.write(Op { snapshot: true, source: Some(view.cut), ..edit("open/s/0", Change::Delete) }).await,
    );
    wire.write(Op::default()).await.expect("a reader may make a token");
    assert_eq!(rig.admin("open").await.get("f").await.unwrap(), "open");
}

#[tokio::test]
async fn a_record_names_only_extents_that_its_own_container_gave() {
    let rig = Rig::start(2);
    let kim = rig.issue("kim --write mine --read theirs");
    store(&rig, "mine", "f", "my bytes").await;
    store(&rig, "theirs", "f", "their bytes").await;
    let theirs = layout(&mut Wire::open(&kim, 0, "theirs", 1).await.unwrap(), "f").await;
    let mut wire = Wire::open(&kim, 0, "mine", 2).await.unwrap();
    let mine = layout(&mut wire, "f").await;
    for vouchers in [&[][..], &theirs.vouchers, &mine.vouchers, &[Voucher(0)]] {
        denied(wire.write(put("stolen", &theirs.pieces, vouchers)).await);
    }
    denied(wire.write(put("stolen", &[mine.pieces[0], theirs.pieces[0]], &mine.vouchers)).await);
    let Piece::Data { mut block, skip, len } = mine.pieces[0] else { panic!() };
    block.stored += 100;
    denied(wire.write(put("stolen", &[Piece::Data { block, skip, len }], &mine.vouchers)).await);

    // What one node has vouched for, another takes.
    let stage = Op { payload: Some(Payload::new(" and more".into())), ..Op::default() };
    let Ok(Reply::Acked { staged, vouchers, position, .. }) = wire.write(stage).await else { panic!() };
    let op = put("joined", &[mine.pieces[0], staged[0].1], &[mine.vouchers[0], vouchers[0]]);
    let mut moved = Wire::open(&kim, 1, "mine", 2).await.unwrap();
    let deps = Deps { positions: vec![position], whole: None };
    let Ok(Reply::Acked { position, .. }) = moved.write(Op { deps, ..op }).await else { panic!() };
    let reader = rig.admin("mine").await;
    reader
        .wait_for(&plait_client::Token { position: Some(position), ..Default::default() }, PATIENCE)
        .await
        .unwrap();
    assert_eq!(reader.get("joined").await.unwrap(), "my bytes and more");
    assert!(matches!(reader.get("stolen").await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn a_session_cannot_write_as_another_or_over_the_future() {
    let rig = Rig::start(2);
    let victim = rig.admin("shared").await;
    victim.append("log", "first").await.unwrap();
    let (seen, log) =
        (victim.stat("log").await.unwrap().last.unwrap(), victim.token().await.unwrap().position);

    // The id that a stat shows is not the key that opens the session.
    let mut wire = Wire::open(&rig.issue("kim --write shared"), 0, "shared", seen.session).await.unwrap();
    let append = edit("log", Change::Append { pieces: Vec::new() });
    let op = Op { time: seen.time + 1, payload: Some(Payload::new(", forged".into())), ..append };
    let Ok(Reply::Acked { position, .. }) = wire.write(op).await else { panic!() };
    assert!(!position.same_log(&log.unwrap()));
    victim
        .wait_for(&plait_client::Token { position: Some(position), ..Default::default() }, PATIENCE)
        .await
        .unwrap();
    assert_eq!(victim.stat("log").await.unwrap().last.unwrap().session, SessionKey(seen.session).id());
    assert_ne!(SessionKey(seen.session).id(), seen.session);

    let through = Some(OrderKey { time: u64::MAX, session: 0 });
    denied(wire.write(edit("log", Change::MovedAway(Moved { through, seen: Vec::new() }))).await);
    let tomorrow = Op { time: now() + 86_400_000_000_000, ..edit("log", Change::Delete) };
    assert!(matches!(wire.write(tomorrow).await, Err(Error::Invalid(_))));
}

/// The next version, with a mark that shows whether it was taken.
fn marked(topology: &Topology, machine: &str) -> Frame {
    let mut topology = Topology { version: topology.version + 10, ..topology.clone() };
    topology.sites[0].nodes[0].machine = machine.into();
    let refused = Patcher::default().send(
        Message::Topology(
            TopologyUpdate { topology: Arc::new(topology), ..TopologyUpdate::default() }.into(),
        ),
        |frame| Err(Box::new(frame.clone())),
    );
    *refused.unwrap_err()
}

#[tokio::test]
async fn only_a_present_node_with_its_present_key_is_heard_as_a_node() {
    let rig = Rig::start(3);
    let config = rig.cluster.client_config("arden").unwrap();
    let (removed, replaced) = (rig.node_identity("arden-2"), rig.node_identity("arden-1"));
    rig.plait("admin remove DIR arden-2 --force --yes");
    rig.plait("admin rotate DIR arden-1");
    assert!(rig.plait("admin rotate DIR arden-1 --finish --timeout 90").contains("all 2 nodes"));
    let topology = rig.cluster.topology().unwrap();
    let mut wire = Wire::open(&config, 0, "cluster", 1).await.unwrap();
    let mut running = async || match wire.call(Call::Topology).await.unwrap().value {
        Value::Topology(topology) => *topology,
        other => panic!("{other:?}"),
    };
    while running().await != topology {}

    let [to, from] = ["arden-0", "arden-1"].map(|name| topology.node_named(name).unwrap());
    let openings = [Opening::Direct, Opening::Routed(Route { from, to, hops_left: 1 })];
    for (impostor, opening) in [&config.identity, &removed, &replaced]
        .into_iter()
        .flat_map(|it| openings.map(|opening| (it, opening)))
    {
        let mut wire = Wire::dial(impostor, &config.nodes[0]).await;
        let _ = wire.send(&opening).await;
        // The node hangs up at the second message if not before, and so has read the first.
        let _ = wire.send(&marked(&topology, "impostor")).await.and(wire.send(&u64::MAX).await);
        while wire.reply().await.is_some() {}
        assert_eq!(running().await, topology);
    }
    let mut wire = Wire::dial(&rig.node_identity("arden-1"), &config.nodes[0]).await;
    wire.send(&Opening::Direct).await.unwrap();
    wire.send(&marked(&topology, "genuine")).await.unwrap();
    let heard = async { while running().await.sites[0].nodes[0].machine != "genuine" {} };
    tokio::time::timeout(PATIENCE, heard).await.unwrap();
}

#[tokio::test]
async fn a_revoked_connection_is_told_why_and_closed() {
    let rig = Rig::start(2);
    let kim = rig.issue("kim --read open");
    store(&rig, "open", "f", "data").await;
    let mut wire = Wire::open(&kim, 0, "open", 1).await.unwrap();
    wire.read(get("f")).await.unwrap();
    rig.plait("admin revoke DIR kim");
    let call = Call::Read { at: At::Latest, read: get("f") };
    let _ = wire.send(&Request::Call { id: 9, basis: Basis::default(), call }).await;
    assert!(
        matches!(wire.reply().await, Some(Reply::Rejected(Error::Denied(why))) if why.contains("revoked"))
    );
    assert!(wire.reply().await.is_none());
}

#[tokio::test]
async fn a_request_that_would_decode_to_gigabytes_is_refused_and_the_largest_write_is_not() {
    let rig = Rig::start(2);
    let config = rig.issue("kim --write big");
    let mut wire = Wire::open(&config, 0, "big", 1).await.unwrap();
    // A call with an id, an empty basis and the latest view, to stat 60 million empty paths.
    let stat = Request::Call {
        id: 0,
        basis: Basis::default(),
        call: Call::Read { at: At::Latest, read: Read::Stat(Vec::new()) },
    };
    let mut bytes = plait_model::codec::encode(&stat);
    assert_eq!(bytes.pop(), Some(0));
    bytes.extend(plait_model::codec::encode(&60_000_000u32));
    bytes.resize(bytes.len() + 60_000_000, 0);
    wire.send_encoded(&bytes).await.unwrap();
    let reply = wire.reply().await;
    assert!(
        matches!(&reply, Some(Reply::Rejected(Error::Invalid(why))) if why.contains("when decoded")),
        "{reply:?}"
    );

    let mut wire = Wire::open(&config, 0, "big", 2).await.unwrap();
    let op = put("f", &vec![Piece::Zeros(1); limits::PIECES], &vec![Voucher(0); limits::PIECES]);
    wire.write(op).await.unwrap();
}
