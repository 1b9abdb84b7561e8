//! Tells other sites how far this one has come. The questions that arrive during one read barrier share the next.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::{Container, Cut, Deps, NodeId};
use plait_protocol::Now;
use plait_protocol::wire::catch_up::{CatchUpMessage, Subject};
use plait_protocol::wire::client::{At, Basis, CallId, Read, Response, Value};
use plait_protocol::wire::peer::RequestId;
use plait_protocol::wire::read_barrier;

use super::questions::LASTS;
use super::send;
use crate::home::read::reading::Reading;
use crate::home::read::reads::Reads;
use crate::lane::read_barrier::ReadBarrier;
use crate::round::voter::Voter;
use crate::state::caller;
use crate::state::context::Context;
use crate::state::pace::Every;

type QuestionId = (NodeId, RequestId);

struct Asked {
    container: Container,
    subject: Subject,
    since: Now,
    /// The nodes that it has come from.
    ways: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Queue {
    running: Option<(ReadBarrier, Vec<QuestionId>)>,
    next: Vec<QuestionId>,
}

#[derive(Default)]
pub struct Answers {
    asked: BTreeMap<QuestionId, Asked>,
    /// For each container that is asked about, and one for all questions about files.
    queues: BTreeMap<Option<Container>, Queue>,
    /// The look-ups of files that follow a barrier.
    reads: BTreeMap<CallId, QuestionId>,
    excusing: Every,
}

impl Asked {
    fn answer(&self, cx: &mut Context, (asker, id): QuestionId, goal: Result<Deps, String>) {
        for &to in &self.ways {
            send(cx, to, CatchUpMessage::Answer { asker, id, goal: goal.clone() });
        }
    }
}

/// The site's own lanes, as far as they are published. A cut that has those has their causes too.
fn own_lanes(cx: &Context) -> Deps {
    let lanes = cx.cuts().published.iter().flat_map(|(_, cut)| cut.lanes.iter());
    let own = lanes.filter(|(lane, _)| lane.author().site == cx.me().site);
    let whole = Cut { lanes: own.map(|(&lane, it)| (lane, it.clone())).collect(), ..Cut::default() };
    Deps { positions: Vec::new(), whole: Some(whole.into()) }
}

impl Answers {
    pub fn ask(
        &mut self,
        cx: &Context,
        (from, asker, id): (NodeId, NodeId, RequestId),
        container: Container,
        subject: Subject,
    ) {
        let asked = self.asked.entry((asker, id)).or_insert_with(|| {
            let scope = (subject == Subject::Container).then(|| container.clone());
            self.queues.entry(scope).or_default().next.push((asker, id));
            Asked { container, subject, since: cx.now(), ways: BTreeSet::new() }
        });
        asked.ways.insert(from);
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &read_barrier::ReadBarrier) {
        let barriers = self.queues.values_mut().filter_map(|queue| queue.running.as_mut());
        barriers.for_each(|(barrier, _)| barrier.receive(cx, from, message));
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter, reads: &mut Reads) {
        let mut passed = Vec::new();
        self.queues.retain(|scope, Queue { running, next }| {
            let done = running.take_if(|(barrier, _)| barrier.advance(cx, voter));
            passed.extend(done.into_iter().flat_map(|(_, questions)| questions));
            if running.is_none() && !next.is_empty() {
                // A reader of a file would rather not wait for machines that are down.
                let barrier = match scope {
                    Some(container) => ReadBarrier::new(cx, Some(container.clone())),
                    None => ReadBarrier::lenient(cx),
                };
                *running = Some((barrier, std::mem::take(next)));
            }
            running.is_some()
        });
        let mut everything = None;
        let mut everything = |cx: &Context| everything.get_or_insert_with(|| own_lanes(cx)).clone();
        for question in passed {
            match self.asked.get(&question) {
                Some(Asked { container, subject: Subject::Files(paths), .. }) if !paths.is_empty() => {
                    let (id, read) = (cx.next_id(), Read::Get { paths: paths.clone(), offset: 0, len: 0 });
                    let (caller, basis) = ((caller::OWN, id), Basis::default());
                    let reading =
                        Reading::new(caller, container.clone(), basis, None, At::Latest, read, cx.now());
                    self.reads.insert(id, question);
                    reads.begin(cx, voter, reading.into());
                    cx.wake_now();
                }
                _ => {
                    let goal = everything(cx);
                    self.answer(cx, question, goal)
                }
            }
        }
        for (id, result) in cx.take_other_answers() {
            let Some(question) = self.reads.remove(&id) else { continue };
            let goal = match result {
                Ok(Response { value: Value::Contents(_), decided_by, .. }) => {
                    Deps { positions: decided_by, whole: None }
                }
                _ => everything(cx),
            };
            self.answer(cx, question, goal);
        }
    }

    fn answer(&mut self, cx: &mut Context, question: QuestionId, goal: Deps) {
        if let Some(asked) = self.asked.remove(&question) {
            asked.answer(cx, question, Ok(goal));
        }
    }

    /// Forgets what nobody waits for any more, and says why the rest takes long if only a repair will help.
    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        if !self.excusing.due(cx.now(), cx.pace().suspicion) {
            return;
        }
        self.asked.retain(|_, asked| cx.now() < asked.since + LASTS);
        self.reads.retain(|_, question| self.asked.contains_key(question));
        for (scope, Queue { running, next }) in &mut self.queues {
            next.retain(|question| self.asked.contains_key(question));
            running.take_if(|(_, questions)| questions.iter().all(|it| !self.asked.contains_key(it)));
            let Some((barrier, questions)) = running else { continue };
            let excuse = match voter.is_stale(cx) || !cx.is_caught_up() {
                true => Some(voter.holdup(cx)),
                false => scope
                    .as_ref()
                    .and_then(|_| barrier.witness_wait(cx, voter).or_else(|| barrier.holdup(cx))),
            };
            let Some(excuse) = excuse else { continue };
            for question in questions.iter().chain(&*next) {
                let is_late = |asked: &&Asked| cx.now() > asked.since + cx.pace().suspicion * 4;
                if let Some(asked) = self.asked.get(question).filter(is_late) {
                    asked.answer(cx, *question, Err(excuse.to_string()));
                }
            }
        }
    }
}
