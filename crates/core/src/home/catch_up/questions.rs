//! A node's questions to other sites. A call joins the next one on its subject, never one that has gone out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::{Container, Deps, NodeId, SiteId};
use plait_protocol::wire::catch_up::{CatchUpMessage, SILENT_AFTER, Subject};
use plait_protocol::wire::peer::RequestId;
use plait_protocol::{Now, ms};

use super::{gap, send};
use crate::state::caller::Caller;
use crate::state::context::Context;

const ASK_EVERY: Duration = ms(400);
/// A question to a site that is heard starts anew after this.
pub const LASTS: Duration = ms(8000);

#[derive(Clone)]
pub enum Outcome {
    Goal(Deps),
    /// The site is not heard, or says why it cannot tell.
    Silent(Option<String>),
    /// It is heard, and has not answered.
    Slow,
}

struct Question {
    site: SiteId,
    container: Container,
    subject: Subject,
    callers: Vec<Caller>,
    began: Now,
    asked: Now,
    excuse: Option<String>,
}

#[derive(Default)]
pub struct Questions {
    unsent: BTreeMap<(SiteId, Container, Subject), Vec<Caller>>,
    not_before: Now,
    sent: BTreeMap<RequestId, Question>,
    /// When each site last answered, or its cutter and ours heard each other.
    heard: BTreeMap<SiteId, Now>,
    /// The sites that have left a question unanswered since.
    silent: BTreeSet<SiteId>,
}

impl Question {
    /// Goes to the site's cutter, and `again` also by ways that do not need it, or this node's link to it.
    fn send(&mut self, cx: &mut Context, id: RequestId, again: bool) {
        let contact = cx.directory().contacts().get(&self.site).copied();
        let mut ways: Vec<NodeId> = cx.way_to(self.site, contact).into_iter().collect();
        if again {
            ways.extend(cx.way_to(self.site, None));
            let others = cx.topology().live_sites().filter(|site| site.id != self.site);
            for site in others.map(|site| site.id).collect::<Vec<_>>() {
                ways.extend(cx.way_to(site, None).filter(|&via| via != cx.me()));
            }
        }
        for to in ways {
            let (container, subject) = (self.container.clone(), self.subject.clone());
            send(cx, to, CatchUpMessage::Ask { asker: cx.me(), id, site: self.site, container, subject });
        }
        self.asked = cx.now();
    }
}

impl Questions {
    pub fn ask(&mut self, caller: Caller, site: SiteId, container: &Container, subject: &Subject) {
        self.unsent.entry((site, container.clone(), subject.clone())).or_default().push(caller);
    }

    pub fn is_heard(&self, cx: &Context, site: SiteId) -> bool {
        self.heard.get(&site).is_some_and(|&at| cx.now() < at + SILENT_AFTER)
    }

    /// Whether the last question to it was in vain, and nothing says that another would do better.
    pub fn is_cut_off(&self, cx: &Context, site: SiteId) -> bool {
        self.silent.contains(&site) && !cx.directory().contacts().get(&site).is_some_and(|it| it.reachable)
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.unsent.is_empty() {
            return;
        } else if cx.now() < self.not_before {
            return cx.wake_at(self.not_before);
        }
        self.not_before = cx.now() + gap(cx);
        for ((site, container, subject), callers) in std::mem::take(&mut self.unsent) {
            let (id, began) = (cx.next_id(), cx.now());
            let mut question =
                Question { site, container, subject, callers, began, asked: began, excuse: None };
            question.send(cx, id, false);
            self.sent.insert(id, question);
        }
    }

    /// An excuse may be one node's alone, so the question goes on.
    pub fn answered(
        &mut self,
        cx: &Context,
        id: RequestId,
        goal: Result<Deps, String>,
    ) -> Option<(SiteId, Vec<Caller>, Outcome)> {
        let goal = goal.map_err(|excuse| self.sent.get_mut(&id).map(|it| it.excuse = Some(excuse))).ok()?;
        let Question { site, callers, .. } = self.sent.remove(&id)?;
        self.heard.insert(site, cx.now());
        self.silent.remove(&site);
        Some((site, callers, Outcome::Goal(goal)))
    }

    /// Gives the questions that have ended without an answer.
    pub fn tick(&mut self, cx: &mut Context) -> Vec<(SiteId, Vec<Caller>, Outcome)> {
        let (now, mut ended) = (cx.now(), Vec::new());
        for (&site, _) in cx.directory().contacts().iter().filter(|(_, it)| it.reachable && it.straight) {
            self.heard.insert(site, now);
            self.silent.remove(&site);
        }
        for (id, mut question) in std::mem::take(&mut self.sent) {
            let Question { site, began, .. } = question;
            if now >= began + SILENT_AFTER && (question.excuse.is_some() || !self.is_heard(cx, site)) {
                self.silent.insert(site);
                ended.push((site, question.callers, Outcome::Silent(question.excuse)));
            } else if now >= began + LASTS {
                ended.push((site, question.callers, Outcome::Slow));
            } else {
                if now >= question.asked + ASK_EVERY {
                    question.send(cx, id, true);
                }
                self.sent.insert(id, question);
            }
        }
        ended
    }
}
