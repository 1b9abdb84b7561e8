//! [Forwards](plait_model::resend) the late writes that their writer has not, as when it has ended.
//!
//! The index remembers which files have some, so nothing is lost if the node stops. Each site's cutter does it, and
//! needs no agreement with the others or with the writer: a write counts once, however often it is sent.

use std::sync::Arc;
use std::time::Duration;

use plait_model::access::Bearer;
use plait_model::resend::{Operation, Pursuit, Unforwarded};
use plait_model::{Container, Cut, Deps, Time};
use plait_protocol::wire::client::{At, CallId, Edit, Op, Read, Response, Value};
use plait_protocol::{Now, ms};

use super::clearings::may_write;
use crate::lane::author::Log;
use crate::round::voter::Voter;
use crate::state::caller::{self, Purpose};
use crate::state::context::Context;

/// It looks this often while the site shows new writes, and otherwise this rarely.
const OFTEN: Duration = ms(500);
const RARELY: Duration = ms(10_000);
/// Whose the writes are, in a file's history.
const USER: &str = "(forwarded)";

struct Search {
    container: Container,
    cut: Arc<Cut>,
    pursuit: Pursuit,
    deps: Deps,
}

#[derive(Default)]
pub struct Forwarding {
    /// When it last looked, and the time of the cut then.
    looked: (Now, Time),
    waiting: Vec<Unforwarded>,
    search: Option<Search>,
    asked: Option<CallId>,
}

impl Forwarding {
    /// Gives the operations to store. Each needs a log of its own, which [`Self::log`] begins.
    pub fn advance(&mut self, cx: &mut Context, voter: &Voter) -> Vec<(Container, Op)> {
        if let Some((_, answer)) =
            cx.take_own_answer(Purpose::Forwarding).filter(|(id, _)| Some(*id) == self.asked)
        {
            self.asked = None;
            match (answer, &mut self.search) {
                (Ok(Response { value: Value::Unforwarded(files), .. }), None) => self.waiting = files,
                (Ok(Response { value: Value::Whereabouts(found), decided_by, .. }), Some(search)) => {
                    search.pursuit.answer(found);
                    search.deps.merge(Deps { positions: decided_by, whole: None });
                }
                // The index names the file again.
                _ => self.search = None,
            }
        }
        if self.asked.is_some() || voter.cutter() != Some(cx.me()) || !may_write(cx) {
            return Vec::new();
        }
        let ended = self.search.take_if(|search| search.pursuit.question().is_none());
        self.ask(cx);
        ended.map_or_else(Vec::new, |search| search.into_operations(voter.clock(cx)))
    }

    fn ask(&mut self, cx: &mut Context) {
        while self.search.is_none()
            && let Some(Unforwarded { container, path, born }) = self.waiting.pop()
        {
            // What lies outside its zone can only be read and deleted.
            if !cx.topology().zone_of(container.as_str()).is_placed() {
                let (cut, pursuit) = (cx.cuts().known.clone(), Pursuit::new(path, born));
                self.search = Some(Search { container, cut, pursuit, deps: Deps::default() });
            }
        }
        let (cut, (then, time)) = (cx.cuts().known.clone(), self.looked);
        let (container, cut, read) =
            match self.search.as_ref().and_then(|it| Some((it, it.pursuit.question()?))) {
                Some((it, (path, born))) => {
                    (it.container.clone(), it.cut.clone(), Read::Whereabouts { path, born })
                }
                None if cx.now() >= then + if cut.time == time { RARELY } else { OFTEN } => {
                    self.looked = (cx.now(), cut.time);
                    (Container::snapshots(), cut, Read::Unforwarded)
                }
                None => return,
            };
        let id = *self.asked.insert(cx.next_id());
        cx.read_own(Purpose::Forwarding, id, container, At::Pinned(cut.into()), read);
    }

    pub fn log(cx: &mut Context, id: plait_model::LogId, container: Container) -> Log {
        let user = Bearer { name: USER.into(), key: Default::default(), issued: 0 };
        Log::new(caller::OWN, id, cx.random(), container, user.into())
    }
}

impl Search {
    fn into_operations(self, clock: Time) -> Vec<(Container, Op)> {
        let op = |Operation { changes, .. }| Op {
            time: clock.max(self.cut.time.saturating_add(1)),
            deps: self.deps.clone(),
            edits: changes.into_iter().map(|(path, change)| Edit { path, change }).collect(),
            source: Some(self.cut.clone()),
            ..Op::default()
        };
        self.pursuit.operations().map(|operation| (self.container.clone(), op(operation))).collect()
    }
}
