//! Spreads the policy to every node, and tells when this node has caught up after a pause. A node that has
//! started gets the policy from the round by which it catches up.
//!
//! A change goes to the site's cutter, and from there to the site's nodes and the other sites' cutters.
//! Each node also compares digests with its cutter now and then, which makes up for lost messages.

use std::collections::BTreeSet;
use std::time::Duration;

use plait_model::access::{Policy, Secret};
use plait_model::disk::{Job, JobId};
use plait_model::ids::DAY;
use plait_model::topology::{Site, ZoneId};
use plait_model::{NodeId, Time};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::peer::Message;
use plait_protocol::{Now, ms};

use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::io::Output;
use crate::state::pace::Every;

/// How many nodes of its site a node asks.
const NEIGHBOURS: usize = 6;
/// How long it waits for all whom it asks, before it goes on as a node that is cut off does.
const GRACE: Duration = ms(3000);
/// A node that has not run for this long may have missed a revocation.
const ABSENCE: Duration = ms(2000);
const SECRET_EVERY: Time = DAY;

/// A node that may have missed a revocation, and lets no session in yet.
struct Catching {
    since: Now,
    heard: BTreeSet<NodeId>,
}

pub struct Gossip {
    /// The job that saves the policy as it is now, until it is done.
    saving: Option<JobId>,
    start: u64,
    catching: Option<Catching>,
    /// Some other node has told it its policy since it started.
    pub has_compared: bool,
    /// Since it started, it has had another site's revocations, or the policy of a node that has. An operator's word
    /// does not stand in for that, since the operator may be the one who is revoked.
    pub has_heard_abroad: bool,
    /// The last time that it was seen not to have caught up, and its start.
    behind: Now,
    began: Now,
    ticked: Now,
    comparing: Every,
}

pub fn tell(cx: &mut Context, to: NodeId, notice: Notice) {
    cx.send(to, Message::Access(Box::new(notice)));
}

fn neighbours(cx: &Context) -> Vec<NodeId> {
    let (after, before) = (cx.members().filter(|&it| it > cx.me()), cx.members().filter(|&it| it < cx.me()));
    after.chain(before).take(NEIGHBOURS).collect()
}

/// Two nodes of each other site, so that no one link holds up a revocation.
fn abroad(cx: &mut Context) -> Vec<NodeId> {
    let mut nodes = cx.ways_abroad();
    for node in nodes.clone() {
        let site = cx.topology().site(node.site).into_iter().flat_map(Site::member_ids);
        let others: Vec<_> = site.filter(|&other| other != node).collect();
        nodes.extend(cx.pick(&others));
    }
    // A small site and the others know nothing of each other's cutters.
    let beyond = other_sites(cx).filter(|site| cx.topology().site(site.id).is_none());
    for members in beyond.map(|site| Vec::from_iter(site.member_ids())).collect::<Vec<_>>() {
        nodes.extend([cx.pick(&members), cx.pick(&members)].into_iter().flatten());
    }
    nodes
}

fn other_sites(cx: &Context) -> impl Iterator<Item = &Site> {
    cx.policy_topology().live_sites().filter(|site| site.id != cx.me().site)
}

impl Gossip {
    pub fn new(cx: &mut Context) -> Self {
        cx.emit(Output::Policy(cx.policy().clone()));
        // The round by which it catches up asks no small site.
        let has_only_small_sites = cx.zone() == ZoneId::DEFAULT
            && cx.other_sites().next().is_none()
            && other_sites(cx).next().is_some();
        Self {
            saving: None,
            start: cx.next_id(),
            catching: has_only_small_sites.then(|| Catching { since: cx.now(), heard: BTreeSet::new() }),
            has_compared: false,
            has_heard_abroad: false,
            behind: cx.now(),
            began: cx.now(),
            ticked: cx.now(),
            comparing: Every::default(),
        }
    }

    pub fn is_informed(&self, now: Now) -> bool {
        self.catching.is_none() && now < self.ticked + ABSENCE
    }

    /// Whether it knows enough revocations to tell whose acts may stand. The only site of a placed zone is not the
    /// cluster's only one, so there that takes the main node's word.
    pub fn can_check(&self, cx: &Context) -> bool {
        let is_alone = || cx.is_caught_up() && !cx.zone().is_placed() && other_sites(cx).next().is_none();
        self.is_informed(cx.now()) && (self.has_heard_abroad || is_alone())
    }

    /// Just after a node has started, caught up or been paused, word from another site may be on its way.
    pub fn may_check_soon(&self, cx: &Context) -> bool {
        let since = if cx.is_caught_up() { self.behind } else { self.began };
        !self.is_informed(cx.now()) || cx.now() < since + GRACE
    }

    pub fn is_saved(&self) -> bool {
        self.saving.is_none()
    }

    pub fn saved(&mut self, job: JobId) {
        self.saving.take_if(|&mut awaited| awaited <= job);
    }

    /// Takes in `other`, and passes on the result if that changed anything.
    pub fn join(&mut self, cx: &mut Context, voter: &Voter, other: &Policy, from: NodeId) {
        let mut joined = Policy::clone(cx.policy());
        joined.join(other);
        if self.can_check(cx) {
            joined.check_authors();
            // A site is also alone once somebody has retired the others.
            if self.has_heard_abroad
                && joined.setters.of(cx.topology_stamp()).is_some_and(|it| !it.is_revoked(&joined))
            {
                joined.setters.pass(cx.topology().version);
            }
        }
        if joined == **cx.policy() {
            return;
        }
        cx.set_policy(joined);
        let id = *self.saving.insert(cx.next_id());
        cx.submit(Job::SavePolicy { id, policy: cx.policy().clone() });
        cx.emit(Output::Policy(cx.policy().clone()));
        let onward = match voter.cutter() {
            Some(cutter) if cutter == cx.me() => [cx.members().collect(), abroad(cx)].concat(),
            Some(cutter) if voter.is_quorate(cx) => vec![cutter],
            _ => neighbours(cx),
        };
        for node in onward {
            if node != from && node != cx.me() {
                tell(cx, node, Notice::Policy(cx.policy().clone()));
            }
        }
    }

    pub fn compare(&self, cx: &mut Context, from: NodeId, start: u64, digest: u64) {
        let differing = (digest != cx.policy_digest()).then(|| cx.policy().clone());
        // A small site catches up without hearing another.
        let has_caught_up = cx.is_caught_up() && (cx.zone() != ZoneId::EMPTY || self.has_heard_abroad);
        let informed = has_caught_up && self.is_informed(cx.now());
        let can_check = self.has_heard_abroad && self.can_check(cx);
        tell(cx, from, Notice::Compared { start, informed, can_check, differing });
    }

    pub fn compared(&mut self, cx: &mut Context, voter: &Voter, from: NodeId, theirs: &Policy) {
        self.join(cx, voter, theirs, from);
        if *theirs != **cx.policy() {
            tell(cx, from, Notice::Policy(cx.policy().clone()));
        }
    }

    /// Notes that this node has all of the policy that `from` had after `start` was drawn.
    pub fn heard(&mut self, cx: &Context, from: NodeId, start: u64, informed: bool, can_check: bool) {
        self.has_compared |= start == self.start;
        self.has_heard_abroad |=
            start == self.start && (can_check || (informed && from.site != cx.me().site));
        let Some(catching) = self.catching.as_mut().filter(|_| start == self.start) else { return };
        catching.heard.insert(from);
        let everyone = || {
            neighbours(cx).iter().all(|node| catching.heard.contains(node))
                && other_sites(cx).all(|site| catching.heard.iter().any(|node| node.site == site.id))
        };
        if (informed && from.site == cx.me().site) || everyone() {
            self.catching = None;
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        if cx.now() >= std::mem::replace(&mut self.ticked, cx.now()) + ABSENCE {
            self.catching = Some(Catching { since: cx.now(), heard: BTreeSet::new() });
            self.start = cx.next_id();
        }
        if !cx.is_caught_up() {
            self.behind = cx.now();
        }
        self.catching.take_if(|catching| cx.now() > catching.since + GRACE);
        let leads = voter.cutter() == Some(cx.me());
        let period = if self.catching.is_some() || !self.has_compared {
            cx.pace().heartbeat
        } else {
            (8 * cx.pace().heartbeat).max(ms(1000))
        };
        if !self.comparing.due(cx.now(), period) {
            return;
        }
        if !cx.policy().unchecked.is_empty() || cx.policy().setters.of(cx.topology_stamp()).is_some() {
            self.join(cx, voter, &Policy::default(), cx.me());
        }
        let near = neighbours(cx);
        let mut asked: BTreeSet<_> = voter.cutter().into_iter().collect();
        // The nodes of a large site leave the other sites to their cutter, and then hear from that.
        if leads || (self.catching.is_some() && near.len() < NEIGHBOURS) {
            asked.extend(abroad(cx));
        }
        if self.catching.is_some() || !self.has_compared {
            asked.extend(near);
        } else if leads || !voter.is_quorate(cx) {
            asked.extend(cx.pick(&near));
        }
        asked.remove(&cx.me());
        asked.into_iter().for_each(|node| {
            tell(cx, node, Notice::Compare { start: self.start, digest: cx.policy_digest() })
        });
        if leads && self.catching.is_none() && (cx.is_caught_up() || voter.site_is_waiting(cx)) {
            self.renew_secret(cx, voter);
        }
    }

    /// A new secret each day makes worthless, in time, those that a former node knows.
    fn renew_secret(&mut self, cx: &mut Context, voter: &Voter) {
        let made = voter.clock(cx);
        if cx.policy().secrets.last().is_none_or(|newest| made.saturating_sub(newest.made) > SECRET_EVERY) {
            let secret = Secret { made, key: std::array::from_fn(|_| cx.random() as u8) };
            self.join(cx, voter, &Policy { secrets: [secret].into(), ..Policy::default() }, cx.me());
        }
    }
}
