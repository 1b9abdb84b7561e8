//! A correct session that must never notice what other clients do. It panics if it does.

use std::time::Duration;

use plait_core::ConnId;
use plait_model::access::SessionKey;
use plait_model::change::Payload;
use plait_model::query::Detail;
use plait_model::{Change, Container, Deps, Path};
use plait_protocol::session::{Draft, Event, Outcome, Past, Session};
use plait_protocol::wire::client::{At, Call, Edit, Read, Value};

use super::cluster::Cluster;

const PATIENCE: Duration = Duration::from_secs(20);

pub fn container() -> Container {
    "shared".try_into().unwrap()
}

/// Only the bystander writes it.
pub fn diary() -> Path {
    Path::file("diary").unwrap()
}

pub struct Bystander {
    session: Session<()>,
    conn: ConnId,
    written: Vec<u8>,
}

impl Bystander {
    pub fn open(cluster: &mut Cluster, node: usize) -> Self {
        let (conn, deadline) = (cluster.connect(node), cluster.now + PATIENCE);
        let mut session =
            Session::new(SessionKey(1000 + conn), container(), String::new(), Past::default(), (), deadline);
        session.connected(cluster.now);
        let mut bystander = Self { session, conn, written: Vec::new() };
        bystander.finish(cluster);
        bystander
    }

    fn finish(&mut self, cluster: &mut Cluster) -> Outcome {
        let mut step = Duration::ZERO;
        loop {
            while let Some(request) = self.session.next_request() {
                cluster.send(self.conn, request);
            }
            cluster.run_for(std::mem::replace(&mut step, Duration::from_millis(10)));
            cluster.replies(self.conn).into_iter().for_each(|reply| self.session.receive(cluster.now, reply));
            self.session.tick(cluster.now);
            while let Some(event) = self.session.next_event() {
                match event {
                    Event::Done((), outcome) => return outcome.expect("the bystander's call failed"),
                    Event::Move => panic!("the bystander had to leave its node"),
                    Event::Nodes { .. } => {}
                }
            }
        }
    }

    fn call(&mut self, cluster: &mut Cluster, call: Call) -> Value {
        self.session.call(cluster.now, call, cluster.now + PATIENCE, ());
        let Outcome::Response(response) = self.finish(cluster) else { panic!("a call was acknowledged") };
        response.value
    }

    fn read_diary(&mut self, cluster: &mut Cluster, at: At) -> Vec<u8> {
        let read = Read::Get { paths: vec![diary()], offset: 0, len: u64::MAX };
        match self.call(cluster, Call::Read { at, read }) {
            Value::Contents(contents) => contents.into_iter().flatten().flat_map(|it| it.data).collect(),
            other => panic!("a get gave {other:?}"),
        }
    }

    pub fn append(&mut self, cluster: &mut Cluster) {
        let byte = self.written.len() as u8;
        let draft = Draft {
            edits: vec![Edit { path: diary(), change: Change::Append { pieces: Vec::new() } }],
            payload: Some(Payload::new(vec![byte].into())),
            ..Draft::default()
        };
        self.session.write(cluster.now, [draft], cluster.now + PATIENCE, ());
        self.finish(cluster);
        self.written.push(byte);
    }

    /// Lists all files, and so depends on their writers. Then it writes, reads that back, flushes it,
    /// and has a new session at the other site read it.
    pub fn check(&mut self, cluster: &mut Cluster) {
        let read = Read::List {
            dir: Path::default(),
            recursive: true,
            after: None,
            limit: 99,
            detail: Detail::Stat,
        };
        self.call(cluster, Call::Read { at: At::Latest, read });
        self.append(cluster);
        self.append(cluster);
        assert_eq!(self.read_diary(cluster, At::Latest), self.written);
        self.call(cluster, self.session.flush_call().unwrap());
        let deps = Deps { positions: self.session.token().position.into_iter().collect(), whole: None };
        assert_eq!(Self::open(cluster, 2).read_diary(cluster, At::Published(deps)), self.written);
    }
}
