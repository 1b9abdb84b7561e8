//! What a session tells its callers of refusals, time-outs and what it has seen, with a node played by hand.

use std::time::Duration;

use plait_model::access::{SessionKey, Voucher};
use plait_model::change::Payload;
use plait_model::{Change, Cut, CutName, LaneId, Path, Position, View};
use plait_protocol::session::{Draft, Event, Past, Series, Session};
use plait_protocol::wire::client::{
    At, Call, Edit, MOST_SHOWN, Read, Reply, Request, Response, Seq, Value, Welcome,
};
use plait_protocol::wire::locks::{LockCall, LockKey, LockKind, LockResult, MOST_SPANS, Span};
use plait_protocol::{Error, Now};

const DEADLINE: Now = Duration::from_secs(30);

/// Each caller is known by a name.
struct Rig(Session<&'static str>, Option<Series>);

impl Rig {
    fn open() -> Self {
        let container = "c".try_into().unwrap();
        let mut rig = Self(
            Session::new(SessionKey(1), container, String::new(), Past::default(), "open", DEADLINE),
            None,
        );
        rig.connect();
        assert_eq!(rig.failures(), []);
        rig
    }

    fn connect(&mut self) {
        self.0.connected(Now::ZERO);
        let welcome = Welcome { clock: 1, time: 1, ..Welcome::default() };
        self.0.receive(Now::ZERO, Reply::Welcome(welcome));
    }

    fn write(&mut self, name: &'static str, change: Change, payload: Option<Payload>) {
        let edits = vec![Edit { path: Path::file(name).unwrap(), change }];
        self.0.write(
            Now::ZERO,
            [Draft { edits, payload, series: self.1.clone(), ..Draft::default() }],
            DEADLINE,
            name,
        );
    }

    fn append(&mut self, name: &'static str) {
        self.write(name, Change::Append { pieces: Vec::new() }, Some(Payload::new("data".into())));
    }

    fn sent(&mut self) -> Vec<Seq> {
        let seq = |request| if let Request::Write(op) = request { Some(op.seq) } else { None };
        std::iter::from_fn(|| self.0.next_request()).filter_map(seq).collect()
    }

    fn refuse(&mut self) {
        let (seq, error) = (self.sent()[0], Error::NoSpace("full".into()));
        self.0.receive(Now::ZERO, Reply::Refused { seq, error, elsewhere: false });
    }

    /// The write goes to one node, which stays silent, and then to another, which refuses it.
    fn refuse_in_doubt(&mut self) {
        self.sent();
        self.0.disconnected("reset");
        self.connect();
        self.refuse();
    }

    fn failures(&mut self) -> Vec<(&'static str, Error)> {
        let failure =
            |event| if let Event::Done(name, Err(error)) = event { Some((name, error)) } else { None };
        std::iter::from_fn(|| self.0.next_event()).filter_map(failure).collect()
    }

    fn lacked_space(&mut self) -> Vec<&'static str> {
        let failures = self.failures();
        assert!(failures.iter().all(|(_, error)| error.is_no_space()), "{failures:?}");
        failures.into_iter().map(|(name, _)| name).collect()
    }
}

#[test]
fn a_session_that_ends_for_lack_of_space_says_so_from_then_on() {
    let mut rig = Rig::open();
    rig.append("first");
    rig.refuse_in_doubt();
    rig.append("later");
    assert_eq!(rig.lacked_space(), ["first", "later"]);
    assert!(rig.0.ended().is_some_and(Error::is_ended));
}

#[test]
fn nothing_in_a_series_passes_its_refused_write_however_late_it_comes() {
    for refuse in [Rig::refuse, Rig::refuse_in_doubt] {
        let mut rig = Rig::open();
        rig.0.outlast_refusals();
        rig.1 = Some(Series::default());
        rig.append("first");
        rig.write("queued", Change::Delete, None);
        refuse(&mut rig);
        rig.write("later", Change::Delete, None);
        rig.1 = Some(Series::default());
        rig.append("next-series");
        assert_eq!(rig.lacked_space(), ["first", "queued", "later"]);
        rig.connect();
        assert_eq!(rig.sent(), [3]);
    }
}

#[test]
fn a_refusal_fails_no_other_callers_delete_or_wait() {
    let mut rig = Rig::open();
    rig.append("first");
    rig.write("marker", Change::Put { attrs: Default::default(), pieces: Vec::new() }, None);
    rig.write("deleted", Change::Delete, None);
    rig.0.drain(DEADLINE, "waiting");
    rig.refuse();
    assert_eq!(rig.lacked_space(), ["first", "marker"]);
    assert_eq!(rig.sent(), [3]);
}

#[test]
fn what_only_an_unacknowledged_write_names_is_not_named_yet() {
    let mut rig = Rig::open();
    let id = rig.0.call(Now::ZERO, Call::Read { at: At::Latest, read: Read::Nothing }, DEADLINE, "read");
    let decided_by = vec![Position { lane: LaneId(1), log: 1, end: 1 }];
    rig.0
        .receive(Now::ZERO, Reply::Done { id, result: Ok(Response { decided_by, ..Value::Nothing.into() }) });
    rig.append("may-be-refused");
    assert!(rig.0.has_unnamed_reads());
}

#[test]
fn the_next_node_gets_a_proof_of_every_wait() {
    let (mut rig, waits) = (Rig::open(), 2 * MOST_SHOWN as u64 + 1);
    for log in 0..waits {
        let id = rig.0.call(Now::ZERO, Call::Read { at: At::Latest, read: Read::Nothing }, DEADLINE, "wait");
        let (decided_by, proof) = (vec![Position { lane: LaneId(1), log, end: 1 }], Some(Voucher(log)));
        let result = Ok(Response { decided_by, proof, ..Value::Nothing.into() });
        rig.0.receive(Now::ZERO, Reply::Done { id, result });
    }
    rig.0.disconnected("reset");
    rig.connect();
    let shown = |request| if let Request::Shown(shown) = request { Some(shown) } else { None };
    let parts: Vec<_> = std::iter::from_fn(|| rig.0.next_request()).filter_map(shown).collect();
    assert!(parts.iter().all(|part| part.len() <= MOST_SHOWN));
    assert!(parts.concat().iter().map(|it| it.proof.0).eq(0..waits));
}

#[test]
fn a_refused_block_ends_its_own_write_and_no_other() {
    let mut rig = Rig::open();
    let lease = Some(rig.0.lease(Now::ZERO, None));
    let stage = |rig: &mut Rig, name| {
        let block =
            Draft { payload: Some(Payload::new("data".into())), lease: lease.clone(), ..Draft::default() };
        rig.0.write(Now::ZERO, [block], DEADLINE, name);
    };
    stage(&mut rig, "first");
    rig.append("other");
    stage(&mut rig, "queued");
    rig.refuse();
    stage(&mut rig, "later");
    assert_eq!(rig.lacked_space(), ["first", "queued", "later"]);
    assert_eq!(rig.sent(), [2]);
}

#[test]
fn a_reader_is_denied_all_its_writes_at_once_and_goes_on_even_after_a_move() {
    let mut rig = Rig::open();
    rig.append("first");
    rig.write("second", Change::Delete, None);
    rig.sent();
    rig.0.connected(Now::ZERO);
    rig.0.receive(Now::ZERO, Reply::Welcome(Welcome { is_reader: true, ..Welcome::default() }));
    let (seq, error) = (rig.sent()[0], Error::Denied("read only".into()));
    rig.0.receive(Now::ZERO, Reply::Refused { seq, error: error.clone(), elsewhere: false });
    assert_eq!(rig.failures(), [("first", error.clone()), ("second", error)]);
    assert!(rig.sent().is_empty() && rig.0.ended().is_none());
}

#[test]
fn a_time_out_names_what_was_waited_for_and_blames_no_node_that_answers() {
    let mut rig = Rig::open();
    rig.0.call(Now::ZERO, Call::Read { at: At::Latest, read: Read::View }, DEADLINE, "read");
    rig.0.tick(DEADLINE);
    let text = "time ran out waiting for a read: the session's node is connected, but has not finished it";
    assert_eq!(rig.failures(), [("read", Error::Unavailable(text.into()))]);
}

#[test]
fn answers_from_before_a_whole_cut_that_replaces_the_dependencies_may_not_be_repeated() {
    let mut rig = Rig::open();
    let answer = |rig: &mut Rig, round, decided_by, view| {
        let id = |request| if let Request::Call { id, .. } = request { Some(id) } else { None };
        let id = std::iter::from_fn(|| rig.0.next_request()).find_map(id).unwrap();
        let mark = Some(CutName { term: 1, round });
        let result = Ok(Response { mark, decided_by, view, ..Value::Nothing.into() });
        rig.0.receive(Now::ZERO, Reply::Done { id, result });
    };
    rig.0.call(Now::ZERO, Call::Read { at: At::Latest, read: Read::Nothing }, DEADLINE, "read");
    answer(&mut rig, 1, (0..2000).map(|log| Position { lane: LaneId(1), log, end: 1 }).collect(), None);
    let before = rig.0.horizon();
    answer(&mut rig, 2, Vec::new(), Some(View { cut: Cut::default().into(), ahead: Vec::new() }));
    assert!(before.views >= before.news && before.views < rig.0.horizon().news);
}

#[test]
fn a_holder_leaves_the_node_on_its_own_machine_once_before_it_writes() {
    let mut rig = Rig::open();
    let connect_beside = |rig: &mut Rig| {
        rig.0.connected(Now::ZERO);
        rig.0.receive(Now::ZERO, Reply::Welcome(Welcome { is_beside: true, ..Welcome::default() }));
    };
    connect_beside(&mut rig);
    rig.append("plain");
    assert_eq!(rig.sent().len(), 1);
    let key = LockKey::new(LockKind::File, &Path::file("lock").unwrap());
    let (id, _) = rig.0.lock(Now::ZERO, key, Span::whole(true), DEADLINE, "lock").unwrap();
    let result = Ok(Value::Lock(LockResult::Yes { enough: Vec::new() }).into());
    rig.0.receive(Now::ZERO, Reply::Done { id, result });
    rig.append("guarded");
    assert!(rig.sent().is_empty());
    assert!(std::iter::from_fn(|| rig.0.next_event()).any(|event| matches!(event, Event::Move)));
    // No other node has taken it.
    connect_beside(&mut rig);
    rig.append("more");
    assert_eq!(rig.sent().len(), 3);
}

#[test]
fn an_unlock_leaves_no_more_ranges_than_a_node_takes() {
    let key = LockKey::new(LockKind::Bytes, &Path::file("lock").unwrap());
    for (parts, told) in [(MOST_SPANS - 1, MOST_SPANS - 1), (MOST_SPANS + 1, 1)] {
        let mut rig = Rig::open();
        let (id, _) = rig.0.lock(Now::ZERO, key, Span::whole(true), DEADLINE, "lock").unwrap();
        let result = Ok(Value::Lock(LockResult::Yes { enough: Vec::new() }).into());
        rig.0.receive(Now::ZERO, Reply::Done { id, result });
        let keep = (0..parts as u64).map(|part| Span::new(2 * part, 2 * part, true)).collect();
        rig.0.unlock(Now::ZERO, key, keep, DEADLINE, "unlock");
        let held = |request| match request {
            Request::Call { call: Call::Lock(LockCall::Tell(_, telling)), .. } => Some(telling.held.len()),
            _ => None,
        };
        assert_eq!(std::iter::from_fn(|| rig.0.next_request()).filter_map(held).last(), Some(told));
    }
}
