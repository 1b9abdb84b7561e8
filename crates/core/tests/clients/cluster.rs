//! Two sites of two nodes in one thread, with perfect disks and links, for trying clients against.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use plait_core::{Clocks, ConnId, IndexJob, IndexOutcome, Input, Node, Output, Principal, Setup};
use plait_index::Replica;
use plait_model::batch::Batch;
use plait_model::disk::{Job, Outcome, Recovered};
use plait_model::topology::{Member, MemberState, Site};
use plait_model::{LaneId, NodeId, Offset, Position, ShardId, SiteId, Time, Topology, codec, limits};
use plait_protocol::Now;
use plait_protocol::wire::client::{Reply, Request};

pub const NODES: usize = 4;
/// The time of day when a cluster starts.
pub const EPOCH: Time = 1_800_000_000_000_000_000;

fn id_of(node: usize) -> NodeId {
    NodeId { site: SiteId(node as u8 / 2), number: node as u16 % 2 }
}

fn topology() -> Topology {
    let member = |number| Member {
        number,
        address: format!("host{number}:1"),
        machine: format!("host{number}"),
        state: MemberState::Active,
    };
    let site = |id| Site {
        id: SiteId(id),
        name: format!("site{id}"),
        shards: 2,
        remote_copies: 2,
        retired: false,
        nodes: vec![member(0), member(1)],
    };
    Topology { version: 1, sites: vec![site(0), site(1)], ..Topology::default() }
}

#[derive(Default)]
struct Disk {
    batches: BTreeMap<(LaneId, Offset), Batch>,
    replicas: BTreeMap<ShardId, Replica>,
    /// The index's answers, each with when it is ready.
    answers: VecDeque<(Now, Input)>,
}

impl Disk {
    fn run(&self, lane: LaneId, range: Range<Offset>) -> impl Iterator<Item = &Batch> {
        let at = move |start| self.batches.get(&(lane, start)).filter(|it| it.header.end() <= range.end);
        std::iter::successors(at(range.start), move |batch| at(batch.header.end()))
    }

    fn block(&self, (lane, range): (LaneId, Range<Offset>)) -> Option<Bytes> {
        let (&(found, start), batch) = self.batches.range(..=(lane, range.start)).next_back()?;
        (found == lane && range.end <= batch.header.end())
            .then(|| batch.bytes.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    fn work(&mut self, job: Job) -> Option<Outcome> {
        Some(match job {
            Job::Write { batches } => {
                let (first, last) = (batches.first()?.header, batches.last()?.header);
                self.batches.extend(batches.into_iter().map(|it| ((first.lane, it.header.start), it)));
                Outcome::Synced { lane: first.lane, range: first.start..last.end() }
            }
            Job::ReadBlocks { id, blocks } => {
                Outcome::Blocks { id, blocks: blocks.into_iter().map(|block| self.block(block)).collect() }
            }
            Job::ReadBatches { id, lane, range, .. } => {
                Outcome::Batches { id, batches: self.run(lane, range).take(1).cloned().collect() }
            }
            Job::ReadOutlines { id, lane, range, .. } => {
                Outcome::Outlines { id, outlines: self.run(lane, range).map(Batch::outline).collect() }
            }
            Job::SaveCut { id, .. } => Outcome::CutSaved { id },
            Job::SaveTerms { id, .. } => Outcome::TermsSaved { id },
            Job::SaveAttendance { id, .. } => Outcome::AttendanceSaved { id },
            Job::SavePledge { id, .. } => Outcome::PledgeSaved { id },
            _ => return None,
        })
    }

    /// An error would have the node delete and rebuild the replica, so no client may cause one.
    fn index(&mut self, shard: ShardId, job: IndexJob) -> Option<IndexOutcome> {
        let replica = self.replicas.entry(shard).or_insert_with(Replica::in_memory);
        Some(match job {
            IndexJob::Open => IndexOutcome::Opened(replica.frontier()),
            IndexJob::Apply(runs) => {
                runs.iter().for_each(|(lane, to, entries)| replica.apply(*lane, *to, entries).unwrap());
                IndexOutcome::Applied(runs.iter().map(|&(lane, to, _)| (lane, to)).collect())
            }
            IndexJob::Answer { asker, view, since, topology, asks } => {
                let answers = replica.answer(&view, since.as_deref(), &topology.lost, &asks).unwrap();
                IndexOutcome::Answered { asker, answers: Some(answers) }
            }
            IndexJob::Survey { id, .. } => IndexOutcome::Surveyed { id, found: None },
            IndexJob::CheckLosses(_) => return None,
            IndexJob::Close => self.replicas.remove(&shard).map(|_| IndexOutcome::Closed)?,
        })
    }
}

pub struct Cluster {
    pub now: Now,
    /// The size of the largest message between nodes since this was last cleared.
    pub largest_message: usize,
    /// How long a node's index takes for each query. It answers one at a time.
    pub answer_time: Duration,
    nodes: Vec<(Node, Disk)>,
    inputs: VecDeque<(usize, Input)>,
    /// Each connection's node, and the replies that wait for its client.
    conns: Vec<(usize, Vec<Reply>)>,
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_on(|_| Recovered::default())
    }

    /// `disk` gives what each node finds on its disk.
    pub fn start_on(disk: impl Fn(usize) -> Recovered) -> Self {
        let node = |number: usize| {
            let setup = Setup {
                forwards_late_writes: true,
                me: id_of(number),
                topology: topology(),
                disk: disk(number),
                replicas: Vec::new(),
                seed: [number as u8; 32],
                retention: Duration::from_secs(600),
                history: Duration::ZERO,
                repair_after: Duration::from_secs(30),
            };
            (Node::new(setup, Clocks { now: Now::ZERO, wall: EPOCH }), Disk::default())
        };
        let nodes = (0..NODES).map(node).collect();
        Self {
            now: Now::ZERO,
            largest_message: 0,
            answer_time: Duration::ZERO,
            nodes,
            inputs: VecDeque::new(),
            conns: Vec::new(),
        }
    }

    pub fn connect(&mut self, node: usize) -> ConnId {
        let conn = self.conns.len() as ConnId;
        self.conns.push((node, Vec::new()));
        let principal = Principal { name: "client".into(), admin: false, ..Principal::default() };
        self.inputs.push_back((node, Input::Connected(conn, principal)));
        conn
    }

    pub fn disconnect(&mut self, conn: ConnId) {
        self.inputs.push_back((self.conns[conn as usize].0, Input::Disconnected(conn)));
    }

    /// The request arrives in the next [`Self::run_for`].
    pub fn send(&mut self, conn: ConnId, request: Request) {
        self.inputs.push_back((self.conns[conn as usize].0, Input::Request(conn, request)));
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.nodes[self.conns[conn as usize].0].0.is_congested(conn)
    }

    pub fn queries_under_way(&self) -> usize {
        self.nodes.iter().map(|(_, disk)| disk.answers.len()).sum()
    }

    pub fn shows(&self, position: Position) -> bool {
        self.nodes.iter().any(|(node, _)| node.published().expect("it has caught up").contains(position))
    }

    pub fn replies(&mut self, conn: ConnId) -> Vec<Reply> {
        std::mem::take(&mut self.conns[conn as usize].1)
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        loop {
            let clocks = Clocks { now: self.now, wall: EPOCH + self.now.as_nanos() as u64 };
            for (node, input) in std::mem::take(&mut self.inputs) {
                self.nodes[node].0.handle(clocks, input);
            }
            for node in 0..NODES {
                self.nodes[node].0.advance(clocks);
                self.nodes[node].0.new_fast_paths().for_each(drop);
                let outputs: Vec<_> = self.nodes[node].0.outputs().collect();
                outputs.into_iter().for_each(|output| self.carry_out(node, output));
                while let Some((_, answer)) = self.nodes[node].1.answers.pop_front_if(|it| it.0 <= self.now) {
                    self.inputs.push_back((node, answer));
                }
            }
            if self.inputs.is_empty() {
                if self.now == until {
                    return;
                }
                let answers = self.nodes.iter().filter_map(|(_, disk)| Some(disk.answers.front()?.0));
                self.now =
                    self.nodes.iter().map(|(node, _)| node.wake_at()).chain(answers).fold(until, Now::min);
            }
        }
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        let disk = &mut self.nodes[node].1;
        match output {
            Output::Send(to, _, message) => {
                let size = codec::encode(&message).len();
                assert!(size <= limits::FRAME, "a message of {size} bytes cannot be sent");
                self.largest_message = self.largest_message.max(size);
                let to = usize::from(to.site.0) * 2 + usize::from(to.number);
                self.inputs.push_back((to, Input::Peer(id_of(node), message)));
            }
            Output::Reply(conn, reply) => self.conns[conn as usize].1.push(reply),
            Output::Disk(job) => self.inputs.extend(disk.work(job).map(|it| (node, Input::Disk(it)))),
            Output::Index(shard, job @ IndexJob::Answer { .. }) => {
                let ready = disk.answers.back().map_or(self.now, |last| last.0) + self.answer_time;
                let answer = disk.index(shard, job).map(|it| (ready, Input::Index(shard, it)));
                disk.answers.extend(answer);
            }
            Output::Index(shard, job) => {
                self.inputs.extend(disk.index(shard, job).map(|it| (node, Input::Index(shard, it))));
            }
            Output::Topology(_) | Output::Policy(_) | Output::Audit(_) => {}
            Output::Halt(reason) => panic!("a node halted: {reason}"),
            Output::MoveTo(_) => panic!("a client has moved a node"),
        }
    }
}
