//! Calls that wait until this site shows what others had acknowledged when they were made.
//!
//! A call [asks](questions) each site for a goal, which that site [finds](answers) behind a read barrier. It then waits for
//! a published cut with those goals and, if it is about a whole container, until [every cache](caches) has that too.
//! The node says how things stand about once a second, and the session decides whether to go on.

mod answers;
mod caches;
mod questions;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use plait_model::{Container, Cut, CutName, Deps, NodeId, Position, SiteId};
use plait_protocol::wire::catch_up::{CatchUp, CatchUpMessage, Lag, MOST_PATHS, Subject, Whom};
use plait_protocol::wire::client::{Basis, Value};
use plait_protocol::wire::peer::Message;
use plait_protocol::{Error, Now, ms};

pub use self::answers::Answers;
pub use self::caches::Caches;
use self::questions::{Outcome, Questions};
use super::read::reads::Reads;
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::ConnId;

const REPORT_AFTER: Duration = ms(1000);
/// A connection is not read while it has this many calls.
const MOST_EACH: usize = 1024;

fn send(cx: &mut Context, to: NodeId, message: CatchUpMessage) {
    cx.send(to, Message::CatchUp(Box::new(message)));
}

/// The least time between a node's questions. Calls that come meanwhile share the next.
fn gap(cx: &Context) -> Duration {
    cx.pace().round.max(ms(10))
}

struct Waiting {
    container: Container,
    basis: Basis,
    awaits_caches: bool,
    since: Now,
    deadline: Now,
    /// The sites whose goals are not published yet. One that is being asked has no outcome.
    sites: BTreeMap<SiteId, Option<Outcome>>,
}

impl Waiting {
    fn only_awaits_caches(&self) -> bool {
        self.awaits_caches && self.sites.is_empty()
    }
}

#[derive(Default)]
pub struct CatchUps {
    waiting: BTreeMap<Caller, Waiting>,
    /// Those that only wait for the caches.
    showing: BTreeMap<Caller, Basis>,
    questions: Questions,
    pub answers: Answers,
    pub caches: Caches,
    /// The cut that those waiting were last tried against.
    tried: Option<CutName>,
}

fn sites_of(cx: &Context, whom: Whom) -> Result<BTreeMap<SiteId, Option<Deps>>, Error> {
    let others = || cx.other_sites().map(|site| (site.id, None));
    match whom {
        Whom::All => Ok(others().collect()),
        Whom::Listed(mut sites) => {
            sites.retain(|&site, _| others().any(|(other, _)| other == site));
            Ok(sites)
        }
        Whom::Named(name) => match cx.topology().live_sites().find(|site| site.name == name) {
            Some(named) => Ok(others().filter(|&(site, _)| site == named.id).collect()),
            None => Err(Error::Invalid(format!("no site named {name:?} keeps the container"))),
        },
    }
}

/// Where the lanes of `goal` end that `cut` does not take so far.
fn short_of(goal: &Deps, cut: &Cut) -> Vec<Position> {
    let lanes = goal.whole.iter().flat_map(|whole| whole.lanes.differing(&cut.lanes));
    let ends = lanes.map(|(&lane, it)| Position { lane, log: 0, end: it.upto });
    ends.chain(goal.positions.iter().copied()).filter(|it| cut.upto(it.lane) < it.end).collect()
}

impl CatchUps {
    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.waiting.len() >= MOST_EACH
            && self.waiting.range(caller::all_on(conn)).nth(MOST_EACH - 1).is_some()
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        container: &Container,
        basis: Basis,
        call: CatchUp,
    ) {
        let CatchUp { subject, from, wait } = call;
        let sites = match &subject {
            Subject::Files(paths) if paths.len() > MOST_PATHS => {
                Err(Error::Invalid(format!("a question may name {MOST_PATHS} files")))
            }
            _ => sites_of(cx, from),
        };
        let sites = match sites {
            Ok(sites) => sites,
            Err(error) => return cx.finish(caller, Err(error)),
        };
        let awaits_caches = subject == Subject::Container;
        let ask = |(site, goal): (SiteId, Option<Deps>)| {
            if goal.is_some() {
                // Without a link of its own to that site, only an answer shows that it is still there.
                if !cx.directory().contacts().get(&site).is_some_and(|it| it.reachable && it.straight) {
                    self.questions.ask(caller, site, container, &subject);
                }
                return (site, goal.map(Outcome::Goal));
            }
            self.questions.ask(caller, site, container, &subject);
            // In a partition only the first reader waits. The question still goes out, to notice a way round.
            (site, (!awaits_caches && self.questions.is_cut_off(cx, site)).then_some(Outcome::Silent(None)))
        };
        let sites = sites.into_iter().map(ask).collect();
        let (since, deadline) = (cx.now(), cx.now().saturating_add(wait));
        let container = container.clone();
        self.waiting.insert(caller, Waiting { container, basis, awaits_caches, since, deadline, sites });
        self.review(cx, caller);
        cx.wake_now();
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.waiting.extract_if(callers.clone(), |_, _| true).for_each(drop);
        self.showing.extract_if(callers, |_, _| true).for_each(drop);
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: CatchUpMessage) {
        match message {
            CatchUpMessage::Ask { asker, id, site, container, subject } if site == cx.me().site => {
                self.answers.ask(cx, (from, asker, id), container, subject)
            }
            CatchUpMessage::Ask { asker, site, .. } => {
                let contact = cx.directory().contacts().get(&site).copied();
                if let Some(to) = cx.way_to(site, contact).filter(|_| from == asker) {
                    send(cx, to, message);
                }
            }
            CatchUpMessage::Answer { asker, id, goal } if asker == cx.me() => {
                let ended = self.questions.answered(cx, id, goal);
                self.take(cx, ended);
            }
            CatchUpMessage::Answer { asker, .. } => send(cx, asker, message),
            _ if from.site != cx.me().site => {}
            CatchUpMessage::Show { id, container, lanes } => {
                self.caches.show(cx, (from, id), container, lanes)
            }
            CatchUpMessage::Shown(id) => self.caches.shown(from, id),
        }
        cx.wake_now();
    }

    fn take(&mut self, cx: &mut Context, ended: impl IntoIterator<Item = (SiteId, Vec<Caller>, Outcome)>) {
        for (site, callers, outcome) in ended {
            for caller in callers {
                if let Some(open @ None) =
                    self.waiting.get_mut(&caller).and_then(|it| it.sites.get_mut(&site))
                {
                    *open = Some(outcome.clone());
                    self.review(cx, caller);
                }
            }
        }
    }

    /// Hurries what the call lacks, and moves it on if that is nothing.
    fn review(&mut self, cx: &mut Context, caller: Caller) {
        let Some((waiting, (_, cut))) = self.waiting.get_mut(&caller).zip(cx.cuts().published.clone()) else {
            return;
        };
        waiting.sites.retain(|_, outcome| match outcome {
            Some(Outcome::Goal(goal)) => {
                cx.await_lanes(&short_of(goal, &cut));
                !cut.satisfies(goal)
            }
            _ => true,
        });
        let is_given_up = |outcome: &Option<_>| matches!(outcome, Some(Outcome::Silent(_)));
        if waiting.only_awaits_caches() {
            // An earlier call may have found its goals at another node.
            if waiting.basis.marks.iter().all(|&mark| cut.covers_name(mark)) {
                self.caches.begin(caller, &waiting.container);
                self.showing.extend(self.waiting.remove(&caller).map(|it| (caller, it.basis)));
            }
        } else if waiting.sites.values().all(is_given_up) {
            self.report(cx, caller);
        }
    }

    /// Answers the call, unless its session has seen a later cut than this node has.
    fn report(&mut self, cx: &mut Context, caller: Caller) {
        let Some((waiting, (_, cut))) = self.waiting.get(&caller).zip(cx.cuts().published.as_ref()) else {
            return;
        };
        let lag = |(&site, outcome): (&SiteId, &Option<Outcome>)| {
            let (goal, is_silent, excuse) = match outcome.clone() {
                Some(Outcome::Goal(goal)) => (Some(goal), !self.questions.is_heard(cx, site), None),
                Some(Outcome::Silent(excuse)) => (None, true, excuse),
                Some(Outcome::Slow) | None => (None, false, None),
            };
            let short = goal.iter().flat_map(|goal| short_of(goal, cut));
            let missing = short.map(|it| it.end - cut.upto(it.lane)).fold(0, u64::saturating_add);
            // Otherwise a log is held back, and any lane may have its causes.
            let progress = match missing > 0 || is_silent || goal.is_none() {
                true => missing,
                false => (cut.lanes.iter().filter(|(lane, _)| lane.author().site != cx.me().site))
                    .fold(0, |sum: u64, (_, it)| sum.wrapping_add(it.upto)),
            };
            let name = cx.topology().site(site).map(|site| site.name.clone()).unwrap_or_default();
            Lag { site, name, goal, missing, progress, is_silent, excuse }
        };
        let lags = Value::Lags(waiting.sites.iter().map(lag).collect());
        if let Some(response) = cx.cuts().respond(&waiting.basis, lags) {
            self.waiting.remove(&caller);
            cx.finish(caller, Ok(response));
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter, reads: &mut Reads) {
        self.answers.advance(cx, voter, reads);
        let published = cx.cuts().published.as_ref().map(|&(name, _)| name);
        if std::mem::replace(&mut self.tried, published) != published {
            self.waiting.keys().copied().collect::<Vec<_>>().into_iter().for_each(|it| self.review(cx, it));
        }
        self.questions.advance(cx);
        for caller in self.caches.advance(cx, reads) {
            if let Some(basis) = self.showing.remove(&caller) {
                let response = cx.cuts().respond(&basis, Value::Lags(Vec::new()));
                cx.finish(caller, response.ok_or_else(|| Error::Unavailable("its node is behind".into())));
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let ended = self.questions.tick(cx);
        self.take(cx, ended);
        self.answers.tick(cx, voter);
        self.caches.tick(cx);
        let now = cx.now();
        let is_due = |it: &Waiting| {
            let has_asked = now >= it.since + REPORT_AFTER && it.sites.values().all(Option::is_some);
            (has_asked || now >= it.deadline) && !it.only_awaits_caches()
        };
        if voter.is_stale(cx) {
            for (caller, _) in self.waiting.extract_if(.., |_, it| now >= it.since + REPORT_AFTER) {
                cx.finish(caller, Err(voter.holdup(cx)));
            }
        }
        let due: Vec<_> = self.waiting.iter().filter(|(_, it)| is_due(it)).map(|(&it, _)| it).collect();
        due.into_iter().for_each(|caller| self.report(cx, caller));
    }
}
