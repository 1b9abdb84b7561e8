//! What a buggy client can send, and that other sessions do not notice. The fuzzer shares the rig.

mod bystander;
mod cluster;

use std::time::Duration;

use plait_core::ConnId;
use plait_model::access::{Policy, SessionKey, Subject};
use plait_model::disk::Recovered;
use plait_model::query::Detail;
use plait_model::{Change, Deps, LaneId, NodeId, Path, Position, SiteId, Time};
use plait_protocol::Error;
use plait_protocol::wire::client::{At, Basis, Call, Edit, Hello, Op, Read, Reply, Request};

use self::bystander::{Bystander, container};
use self::cluster::{Cluster, EPOCH};

const MOMENT: Duration = Duration::from_millis(200);
const DAY: Time = 86_400 * 1_000_000_000;

fn greet(cluster: &mut Cluster) -> ConnId {
    let conn = cluster.connect(0);
    let hello = Hello {
        zone: Default::default(),
        key: SessionKey(conn),
        container: container(),
        machine: String::new(),
        opening: false,
    };
    cluster.send(conn, Request::Hello(hello));
    conn
}

/// Sends the requests on a new connection beside a bystander. Gives the replies after the welcome.
fn replies_to(requests: impl IntoIterator<Item = Request>) -> (Cluster, Vec<Reply>) {
    let mut cluster = Cluster::start();
    let (mut bystander, conn) = (Bystander::open(&mut cluster, 0), greet(&mut cluster));
    requests.into_iter().for_each(|request| cluster.send(conn, request));
    cluster.run_for(MOMENT);
    bystander.check(&mut cluster);
    let replies = cluster.replies(conn).split_off(1);
    (cluster, replies)
}

fn truncate(path: &str) -> Edit {
    Edit { path: Path::file(path).unwrap(), change: Change::Truncate { size: 1 } }
}

fn write_at(time: Time) -> Op {
    Op { seq: 1, time, edits: vec![truncate("a")], ..Op::default() }
}

/// Positions that no cut will ever have.
fn forged(count: u64) -> Deps {
    let lane = LaneId::new(NodeId { site: SiteId(1), number: 0 }, 7);
    Deps { positions: (0..count).map(|log| Position { lane, log, end: 1 }).collect(), whole: None }
}

fn endless_wait(id: u64, positions: u64) -> Request {
    let call = Call::Read { at: At::Published(forged(positions)), read: Read::Nothing };
    Request::Call { id, basis: Basis::default(), call }
}

fn count_invalid(replies: &[Reply]) -> usize {
    replies.iter().filter(|reply| matches!(reply, Reply::Done { result: Err(Error::Invalid(_)), .. })).count()
}

#[test]
fn a_time_that_leaves_no_room_for_later_writes_is_refused() {
    let (_, replies) = replies_to([Request::Write(write_at(Time::MAX))]);
    assert!(matches!(replies[..], [Reply::Refused { elsewhere: true, .. }]), "{replies:?}");
}

#[test]
fn a_time_that_is_months_ahead_is_taken_and_others_write_after_it() {
    let (_, replies) = replies_to([Request::Write(write_at(EPOCH + 366 * DAY))]);
    assert!(matches!(replies[..], [Reply::Acked { .. }]), "{replies:?}");
}

#[test]
fn a_time_that_has_raised_the_cut_earns_no_further_year() {
    let (mut cluster, _) = replies_to([Request::Write(write_at(EPOCH + 366 * DAY))]);
    let conn = greet(&mut cluster);
    cluster.send(conn, Request::Write(write_at(EPOCH + 367 * DAY)));
    cluster.run_for(MOMENT);
    let replies = cluster.replies(conn);
    assert!(matches!(replies[1..], [Reply::Refused { elsewhere: true, .. }]), "{replies:?}");
}

#[test]
fn dependencies_that_are_never_met_do_not_burden_every_round() {
    let (mut cluster, replies) = replies_to([Request::Write(Op { deps: forged(20_000), ..write_at(EPOCH) })]);
    assert!(matches!(replies[..], [Reply::Acked { .. }]), "{replies:?}");
    cluster.largest_message = 0;
    cluster.run_for(MOMENT);
    assert!(cluster.largest_message < 10_000, "{}", cluster.largest_message);
    Bystander::open(&mut cluster, 1).append(&mut cluster);
}

#[test]
fn a_write_that_follows_one_which_the_site_has_lost_is_not_acknowledged() {
    let lost = Position { lane: LaneId::new(NodeId { site: SiteId(0), number: 1 }, 7), log: 1, end: 100 };
    let deps = Deps { positions: vec![lost], whole: None };
    let (mut cluster, replies) = replies_to([Request::Write(Op { deps, ..write_at(EPOCH) })]);
    assert!(!replies.iter().any(|reply| matches!(reply, Reply::Acked { .. })), "{replies:?}");
    Bystander::open(&mut cluster, 1).append(&mut cluster);
}

#[test]
fn a_connection_cannot_take_all_the_room_for_waiting_calls() {
    let (_, replies) = replies_to((0..9000).map(|id| endless_wait(id, 1)));
    assert!((808..900).contains(&count_invalid(&replies)));
    let (_, replies) = replies_to((0..30).map(|id| endless_wait(id, 100_000)));
    assert_eq!(count_invalid(&replies), 10);
}

#[test]
fn an_operation_on_thousands_of_the_deepest_paths_is_refused() {
    let edits = (0..16_000).map(|number| truncate(&format!("{number}{}", "/d".repeat(2000)))).collect();
    let (_, replies) = replies_to([Request::Write(Op { edits, ..write_at(EPOCH) })]);
    assert!(matches!(replies[..], [Reply::Refused { error: Error::Invalid(_), .. }]), "{replies:?}");
}

#[test]
fn a_change_that_is_never_finished_holds_back_nobody_else() {
    let mut cluster = Cluster::start();
    let (mut bystander, conn) = (Bystander::open(&mut cluster, 0), greet(&mut cluster));
    cluster.send(conn, Request::Write(Op { more: true, ..write_at(EPOCH) }));
    cluster.disconnect(conn);
    bystander.check(&mut cluster);
}

#[test]
fn a_connection_is_paused_while_its_gets_or_flushes_pile_up() {
    let read = Read::Get { paths: vec![Path::file("a").unwrap()], offset: 0, len: u64::MAX };
    let flush = Call::Flush { position: forged(1).positions[0], losses: 0 };
    for call in [Call::Read { at: At::Published(forged(1)), read }, flush] {
        let mut cluster = Cluster::start();
        let (mut bystander, conn) = (Bystander::open(&mut cluster, 0), greet(&mut cluster));
        let request = |id| Request::Call { id, basis: Basis::default(), call: call.clone() };
        (0..1024).for_each(|id| cluster.send(conn, request(id)));
        bystander.check(&mut cluster);
        assert!(cluster.is_congested(conn));
    }
}

#[test]
fn a_node_with_an_empty_disk_learns_of_revocations_before_it_answers() {
    // The client's home is node 0. Node 1 is at its site, and nodes 2 and 3 are the other site.
    for knowing in [&[1][..], &[2, 3]] {
        let revoked_before = [(Subject::Client("client".into()), 1)].into();
        let policy = Policy { revoked_before, ..Policy::default() };
        let disk = |node| Recovered {
            policy: if knowing.contains(&node) { policy.clone() } else { Policy::default() },
            ..Recovered::default()
        };
        let mut cluster = Cluster::start_on(disk);
        let conn = greet(&mut cluster);
        cluster.send(conn, Request::Write(write_at(EPOCH)));
        let call = Call::Read { at: At::Latest, read: Read::View };
        cluster.send(conn, Request::Call { id: 1, basis: Basis::default(), call });
        cluster.run_for(Duration::from_secs(2));
        let replies = cluster.replies(conn);
        assert!(matches!(replies.last(), Some(Reply::Rejected(Error::Denied(_)))), "{replies:?}");
        assert!(!replies.iter().any(|reply| matches!(reply, Reply::Done { .. })), "{replies:?}");
        let is_shown =
            |reply: &Reply| matches!(*reply, Reply::Acked { position, .. } if cluster.shows(position));
        assert!(!replies.iter().any(is_shown), "{replies:?}");
    }
}

/// A thousand connections, each with a listing that takes the index 20 ms.
fn crowd_of_listings(cluster: &mut Cluster) -> Vec<ConnId> {
    let conns: Vec<_> = (0..1000).map(|_| greet(cluster)).collect();
    cluster.run_for(10 * MOMENT);
    cluster.answer_time = Duration::from_millis(20);
    for &conn in &conns {
        let dir = Path::dir(format!("d{conn}")).unwrap();
        let read = Read::List { dir, recursive: true, after: None, limit: 100, detail: Detail::Stat };
        let call = Call::Read { at: At::Latest, read };
        cluster.send(conn, Request::Call { id: 1, basis: Basis::default(), call });
        cluster.run_for(Duration::from_millis(1));
    }
    conns
}

#[test]
fn listings_that_nobody_waits_for_hold_up_no_other() {
    let mut cluster = Cluster::start();
    let mut conns = crowd_of_listings(&mut cluster);
    let last = conns.pop().unwrap();
    for conn in conns {
        if conn % 2 == 0 { cluster.disconnect(conn) } else { cluster.send(conn, Request::Cancel(1)) }
    }
    cluster.run_for(Duration::from_secs(4));
    let replies = cluster.replies(last);
    assert!(matches!(replies.last(), Some(Reply::Done { result: Ok(_), .. })), "{replies:?}");
    assert_eq!(cluster.queries_under_way(), 0);
}

#[test]
fn more_listings_than_the_index_can_serve_in_a_nodes_patience_are_all_answered() {
    let mut cluster = Cluster::start();
    let conns = crowd_of_listings(&mut cluster);
    cluster.run_for(Duration::from_secs(60));
    for conn in conns {
        let replies = cluster.replies(conn);
        assert!(matches!(replies.last(), Some(Reply::Done { result: Ok(_), .. })), "{replies:?}");
    }
}
