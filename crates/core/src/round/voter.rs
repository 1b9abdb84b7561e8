//! Every node's part in a round: report, store the proposed cut, and learn that it is published.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::cut::Elsewhere;
use plait_model::disk::{Job, JobId};
use plait_model::ids::later;
use plait_model::{Cut, CutName, LaneId, LogId, NodeId, Offset, Time};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::floor::Checked;
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::read_barrier::DoubtId;
use plait_protocol::wire::round::*;
use plait_protocol::{Error, Now};

use super::absences::AbsenceKeeper;
use super::echoes::Echoes;
use super::probes::{Outcome, Probes};
use super::witness_wait::WitnessWait;
use crate::state::context::Context;

/// No cutter's term. The stored cut has it until a disk that was empty has caught up, since a site that waits
/// stores cuts too.
const STILL_FILLING: u64 = 0;
/// A ticket that has waited this long says nothing more of when its round began.
const TICKET_LASTS: Duration = Duration::from_secs(60);

/// The way back to a cutter.
#[derive(Clone, Copy)]
pub struct Route {
    pub cutter: NodeId,
    pub via: Option<NodeId>,
}

impl Route {
    pub fn send(self, cx: &mut Context, message: ToCutter) {
        match self.via {
            Some(head) => cx.send(head, Message::Gather { cutter: self.cutter, message }),
            None => cx.send(self.cutter, Message::ToCutter(message)),
        }
    }

    fn direct(self) -> Self {
        Self { via: None, ..self }
    }
}

/// The cutter whose directory this node uses. It answers all others too.
struct Followed {
    cutter: NodeId,
    term: u64,
    /// The step of its directory that this node has.
    step: u64,
    quorate: bool,
    precedence: Precedence,
    waiting: bool,
    /// It does not hear this node.
    is_deaf: bool,
    recalled_all: bool,
    heard: Now,
    node_report_sent: Option<Arc<NodeReport>>,
    echoes: Echoes,
    stranded: Vec<(LaneId, LogId)>,
}

/// What the node's other roles have to report.
pub struct Progress {
    pub offers: Vec<Offer>,
    pub indexed: Option<Vec<(LaneId, Offset)>>,
    pub node_report: NodeReport,
    pub tails: Vec<(LaneId, Offset)>,
    pub checked: Checked,
}

pub struct Voter {
    pub witness: Witness,
    /// The last admitting round that it has heard of in each term.
    admitting: BTreeMap<u64, u64>,
    had_data: bool,
    /// The newest member when the process started.
    newest: Option<NodeId>,
    /// The later members that it has known to have caught up.
    seasoned: BTreeSet<NodeId>,
    /// The first process of each later member that it has heard of.
    first_heard: BTreeMap<NodeId, u64>,
    /// See [`super::arbiter`].
    pub is_certified: bool,
    /// Drawn at the start. The node counts toward majorities once it is served.
    first_ticket: Ticket,
    drawn: Ticket,
    served: Option<Ticket>,
    /// The last ticket that a probe or the cutter has been given. Later callers share one that neither has.
    sent: Ticket,
    /// The last that only a round can serve, and the last of those that the cutter has been told of.
    for_round: Ticket,
    told: Ticket,
    pub probes: Probes,
    /// When those that are not served yet were sent.
    sent_at: VecDeque<(Ticket, Now)>,
    followed: Option<Followed>,
    may_nudge: bool,
    /// An operator is vouching for the site's disks.
    pub is_vouched: bool,
    /// The process started on a copy of its disk.
    pub is_on_a_copy: bool,
    saving: VecDeque<(JobId, Route, CutName)>,
    /// The site's clock at a known moment.
    clock: Option<(Time, Now)>,
    /// When the published cut was last known to be the newest.
    current_at: Now,
    /// It is sure to have all that was published before this.
    informed_at: Option<Now>,
    pub site_topology: TopologyStamp,
    /// The last round in which the site had metadata-only copies, until a later one has none.
    metadata_only_in: Option<CutName>,
    witness_wait: WitnessWait,
    pub absences: AbsenceKeeper,
    /// The doubt that would be over but for excluded nodes. It still counts where an operator would destroy something.
    pub excused: Option<DoubtId>,
}

impl Voter {
    pub fn new(cx: &mut Context, had_data: bool, absences: AbsenceKeeper) -> Self {
        let had_data = had_data && !cx.cuts().known.terms.contains_key(&STILL_FILLING);
        Arc::make_mut(&mut cx.cuts_mut().known).terms.remove(&STILL_FILLING);
        let first_ticket = cx.random() >> 1;
        Self {
            witness: Witness { incarnation: cx.incarnation(), admissions: 0 },
            admitting: BTreeMap::new(),
            had_data,
            newest: cx.members().max(),
            seasoned: BTreeSet::new(),
            first_heard: BTreeMap::new(),
            is_certified: false,
            first_ticket,
            drawn: first_ticket,
            served: None,
            sent: first_ticket,
            for_round: first_ticket,
            told: first_ticket,
            probes: Probes::default(),
            sent_at: VecDeque::new(),
            followed: None,
            may_nudge: false,
            is_vouched: false,
            is_on_a_copy: false,
            saving: VecDeque::new(),
            clock: None,
            current_at: cx.now(),
            informed_at: None,
            site_topology: (0, 0),
            metadata_only_in: None,
            witness_wait: WitnessWait::default(),
            absences,
            excused: None,
        }
    }

    pub fn counts(&self) -> bool {
        self.served.is_some()
    }

    pub fn has_data(&self) -> bool {
        self.had_data || self.counts()
    }

    pub fn is_witness(&self, cx: &Context) -> bool {
        cx.doubt().is_none() || cx.doubt() == self.excused
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let (is_witness, has_cuts) = (self.is_witness(cx), self.counts() && self.saving.is_empty());
        self.absences.tick(cx, is_witness, has_cuts);
    }

    pub fn cutter(&self) -> Option<NodeId> {
        self.followed.as_ref().map(|followed| followed.cutter)
    }

    /// Passes a cutter call on to the cutter, unless another node has done so.
    pub fn forward(&self, cx: &mut Context, from: NodeId, forwarded: bool, cutter_call: CutterCall) {
        if let Some(cutter) = self.cutter().filter(|&cutter| cutter != cx.me() && !forwarded) {
            cx.send(cutter, Message::CutterCall { from, forwarded: true, cutter_call });
        }
    }

    pub fn follows(&self, term: u64) -> bool {
        self.followed.as_ref().is_some_and(|followed| followed.term == term)
    }

    pub fn is_quorate(&self, cx: &Context) -> bool {
        self.followed
            .as_ref()
            .is_some_and(|followed| followed.quorate && cx.now() < followed.heard + cx.pace().suspicion)
    }

    /// Whether a majority goes on without this node. One that cannot send may never get a directory that says so.
    pub fn is_left_out(&self, cx: &Context) -> bool {
        !cx.directory().is_up(cx.me())
            || (self.is_quorate(cx) && self.followed.as_ref().is_some_and(|it| it.is_deaf))
    }

    /// Whether the site gives no views because it cannot know what it has published.
    pub fn site_is_waiting(&self, cx: &Context) -> bool {
        self.is_quorate(cx) && self.followed.as_ref().is_some_and(|followed| followed.waiting)
    }

    /// Whether waiting would bring back no more of the site's past than the published cut has.
    pub fn has_recalled_all(&self) -> bool {
        self.followed.as_ref().is_some_and(|followed| followed.recalled_all)
    }

    /// Whether one of the site's own logs waits for the rest of a lane that has ended.
    pub fn is_stranded(&self, lane: LaneId, log: LogId) -> bool {
        self.followed.as_ref().is_some_and(|followed| followed.stranded.binary_search(&(lane, log)).is_ok())
    }

    /// Whether other nodes of the site may well have newer cuts, or get rounds that this one cannot.
    pub fn is_stale(&self, cx: &Context) -> bool {
        cx.now() > self.current_at + cx.pace().suspicion * 3
    }

    /// Why a call that needs a round fails at a node that is stale.
    pub fn holdup(&self, cx: &Context) -> Error {
        let reason = match self.site_is_waiting(cx) {
            true => "the site has restarted, and gives no views until it has caught up",
            false => "its node is not with a majority, as when most of its site is down",
        };
        Error::Unavailable(format!("{reason}; see `plait status`"))
    }

    /// Why a call that needs all that the site has acknowledged fails without waiting.
    pub fn witness_wait(&self, cx: &Context) -> Option<Error> {
        self.witness_wait.error(cx, self.is_witness(cx)).filter(|_| !self.is_stale(cx))
    }

    /// Whether it has all that was published `within` this time.
    pub fn is_in_touch(&self, cx: &Context, within: Duration) -> bool {
        self.informed_at.is_some_and(|at| cx.now() < at + within)
    }

    /// Until when its published cut is recent enough for a read, without further word from a majority.
    pub fn recent_until(&self, cx: &Context) -> Now {
        self.informed_at.map_or(Now::ZERO, |at| at + cx.pace().suspicion * 2)
    }

    /// Whether the site may lack bytes that the records of this node's cuts name.
    pub fn site_is_metadata_only(&self) -> bool {
        self.metadata_only_in.is_some()
    }

    pub fn hear_of_copies(&mut self, round: CutName, metadata_only: bool) {
        let is_news =
            self.metadata_only_in.is_none_or(|last| last.term != round.term || last.round < round.round);
        if is_news && (metadata_only || self.follows(round.term)) {
            self.metadata_only_in = metadata_only.then_some(round);
        }
    }

    pub fn clock(&self, cx: &Context) -> Time {
        self.clock.map_or(cx.wall(), |(time, at)| later(time, cx.now() - at))
    }

    /// Asks for a cut with all that the site has published by now.
    pub fn draw_ticket(&mut self, cx: &mut Context) -> Ticket {
        if self.drawn == self.sent {
            self.drawn += 1;
            cx.wake_now();
        }
        self.drawn
    }

    /// Asks for a round that begins after this moment.
    pub fn ask_for_round(&mut self, cx: &mut Context) -> Ticket {
        self.for_round = self.draw_ticket(cx);
        cx.wake_now();
        self.for_round
    }

    /// Whether the published cut is what the ticket asked for.
    pub fn is_served(&self, ticket: Ticket) -> bool {
        self.served >= Some(ticket)
    }

    pub fn served(&self) -> Option<Ticket> {
        self.served
    }

    fn want(&mut self, now: Now) -> Option<Want> {
        if self.for_round > self.told {
            while self.sent_at.pop_front_if(|&mut (_, at)| at + TICKET_LASTS < now).is_some() {}
            self.sent_at.push_back((self.drawn, now));
            (self.sent, self.for_round, self.told) = (self.drawn, self.drawn, self.drawn);
        }
        (!self.is_served(self.told)).then_some(Want { ticket: self.told, admit: !self.counts() })
    }

    /// Serves tickets by probes, and leaves them to a round if that fails. They are served in order.
    fn probe(&mut self, cx: &mut Context) {
        match self.probes.take_outcome(cx) {
            Some(Outcome::Served(ticket)) => {
                self.served = self.served.max(Some(ticket));
                cx.wake_now();
            }
            Some(Outcome::Failed(ticket)) if !self.is_served(ticket) => self.for_round = self.drawn,
            _ => {}
        }
        // Only rounds bring the site's other news, without which the node must soon stop reading.
        let is_in_touch = self.counts() && cx.now() < self.recent_until(cx) && !self.site_is_waiting(cx);
        if self.drawn > self.sent && !is_in_touch {
            self.for_round = self.drawn;
        } else if self.drawn > self.sent && !self.probes.is_probing() && self.is_served(self.for_round) {
            self.sent = self.drawn;
            self.probes.begin(cx, self.drawn);
        }
        self.probes.advance(cx);
    }

    /// Asks the cutter for a round if a new ticket needs one, or if there is `news` that it has not been nudged about.
    pub fn advance(&mut self, cx: &mut Context, news: bool) {
        self.absences.advance(cx);
        self.probe(cx);
        if let Some(cutter) = self.cutter()
            && (self.for_round > self.told || (news && self.may_nudge))
        {
            self.may_nudge = false;
            cx.send(cutter, Message::ToCutter(ToCutter::Nudge(self.want(cx.now()))));
        }
    }

    /// Takes in what a poll says, ahead of [`Self::report`].
    pub fn polled(&mut self, cx: &mut Context, route: Route, poll: &Poll) {
        if poll.admitting
            && self.admitting.insert(poll.round.term, poll.round.round) != Some(poll.round.round)
        {
            self.witness.admissions += 1;
        }
        cx.share_topology(route.cutter, poll.topology);
        self.absences.polled(cx, route.cutter, poll.absences);
        if poll.quorate {
            cx.note_quorate_cutter(route.cutter);
        }
        if let Some(name) = poll.published {
            self.publish(cx, route, name, None);
        }
        let switches = |old: &Followed| {
            let gone = old.cutter == route.cutter || cx.now() > old.heard + cx.pace().suspicion / 2;
            let outranks =
                (poll.quorate, poll.precedence, route.cutter) > (old.quorate, old.precedence, old.cutter);
            old.term != poll.round.term && (gone || outranks)
        };
        if self.followed.as_ref().is_none_or(switches) {
            let (cutter, term) = (route.cutter, poll.round.term);
            self.followed = Some(Followed {
                cutter,
                term,
                step: 0,
                quorate: false,
                precedence: poll.precedence,
                waiting: false,
                is_deaf: false,
                recalled_all: false,
                heard: cx.now(),
                node_report_sent: None,
                echoes: Echoes::default(),
                stranded: Vec::new(),
            });
        }
        let Some(followed) = self.followed.as_mut().filter(|followed| followed.term == poll.round.term)
        else {
            return;
        };
        (followed.quorate, followed.waiting, followed.heard) = (poll.quorate, poll.waiting, cx.now());
        (self.may_nudge, self.site_topology) = (!poll.busy, poll.topology);
        self.clock = poll.clock.map(|time| (time, cx.now())).or(self.clock);
        followed.is_deaf = poll.unheard.contains(&cx.me());
        let current = poll.quorate
            && !poll.waiting
            && !followed.is_deaf
            && poll.published.is_some_and(|name| cx.is_caught_up() && cx.cuts_mut().publish(name));
        let confirmed =
            followed.echoes.answer(cx.now(), poll).filter(|_| !poll.echo.behind.contains(&cx.me()));
        if current {
            (self.current_at, self.informed_at) = (cx.now(), self.informed_at.max(confirmed));
        }
        followed.stranded.clone_from(&poll.stranded);
        followed.recalled_all = current && poll.recalled_all;
        if poll.quorate {
            cx.set_bandwidth_shares(&poll.bandwidth_shares);
        }
        self.hear_of_copies(poll.round, poll.metadata_only);
        cx.hear_of_index_wait(poll.index_wait);
        cx.cluster_mut().directory.set_contacts(&poll.contacts);
        let now = cx.now();
        cx.early_demand_mut().polled(now, poll.remote_cut.clone());
        if !self.learn(cx, poll.round.term, &poll.news) {
            let step = self.followed.as_ref().map_or(0, |followed| followed.step);
            route.direct().send(cx, ToCutter::LacksDirectory { term: poll.round.term, step });
        }
    }

    /// Whether the news fits onto what the node has.
    pub fn learn(&mut self, cx: &mut Context, term: u64, news: &News) -> bool {
        let Some(followed) = self.followed.as_mut().filter(|followed| followed.term == term) else {
            return true;
        };
        if (news.since..news.upto).contains(&followed.step) {
            followed.step = news.upto;
            let cluster = cx.cluster_mut();
            cluster.directory.update(&cluster.topology, news.listings.iter().cloned());
            self.witness_wait.review(cx);
            cx.wake_now();
        }
        followed.step >= news.upto
    }

    pub fn report(&mut self, cx: &mut Context, route: Route, poll: &Poll, progress: Progress) {
        poll.seen.iter().for_each(|seen| cx.note_seen(seen));
        cx.cuts_mut().has_seen_all = poll.seen.is_some();
        let round = poll.round;
        let Progress { offers, indexed, node_report, tails, checked } = progress;
        let listed = cx
            .directory()
            .listings()
            .get(&cx.me())
            .is_some_and(|listing| *listing.node_report == node_report);
        let node_report = match self.followed.as_mut().filter(|followed| followed.term == round.term) {
            Some(followed) if listed && followed.node_report_sent.as_deref() == Some(&node_report) => None,
            Some(followed) => Some(followed.node_report_sent.insert(Arc::new(node_report)).clone()),
            None => Some(Arc::new(node_report)),
        };
        let cutter_has_it = cx.cuts().known_name.is_some_and(|name| name.term == round.term);
        let added = cx.members().filter(|&node| Some(node) > self.newest);
        let has_data =
            |node: &NodeId| cx.directory().listings().get(node).is_some_and(|it| it.node_report.has_data);
        self.seasoned.extend(added.clone().filter(has_data));
        for node in added.clone().filter(|&node| cx.directory().has_node_report(node)) {
            self.first_heard.entry(node).or_insert(cx.directory().listings()[&node].node_report.incarnation);
        }
        let novices = added.filter(|node| !self.seasoned.contains(node));
        let report = Report {
            polled: poll.echo.sent,
            round,
            witness: self.witness,
            counts: self.counts(),
            has_data: self.has_data(),
            novices: novices.map(|node| (node, self.first_heard.get(&node).copied())).collect(),
            is_certified: self.is_certified,
            is_vouched: self.is_vouched,
            disk: match () {
                () if cx.is_restored() => DiskOrigin::Restored,
                () if self.is_on_a_copy && !self.counts() => DiskOrigin::Informed,
                () if !self.counts() && !cx.attendance().has_cuts => DiskOrigin::Unproven,
                () => DiskOrigin::Original,
            },
            policy: poll
                .policy
                .is_some_and(|digest| digest != cx.policy_digest())
                .then(|| cx.policy().clone()),
            want: self.want(cx.now()),
            wants_remote_cut: cx.early_demand().is_wanted(cx.now()),
            known: (!cutter_has_it).then(|| cx.cuts().known.clone()),
            seen: (!cutter_has_it).then(|| cx.cuts().seen.clone()),
            elsewhere: (!cutter_has_it).then(|| cx.cuts().elsewhere.clone()),
            pledged: (!cutter_has_it).then(|| {
                (cx.floor().pledge.prepared_floor.clone(), cx.floor().pledge.retained.floor.clone())
            }),
            offers,
            indexed,
            index_wait: cx.pressure().own,
            node_report,
            tails,
            checked,
            space: cx.disk().space(),
            demands: cx.demands(),
            busy: cx.cpu().machine.map(|share| (100.0 * share) as u8),
            delay: cx.disk().delays.typical(),
            is_swamped: cx.disk().delays.is_swamped(),
            seal: cx.disk().delays.seal(),
            clock: cx.wall(),
            topology: cx.topology_stamp(),
        };
        route.send(cx, ToCutter::Report(Box::new(report)));
    }

    pub fn proposed(
        &mut self,
        cx: &mut Context,
        route: Route,
        name: CutName,
        base: Option<CutName>,
        change: Arc<Cut>,
        elsewhere: Option<Arc<Elsewhere>>,
    ) {
        // A reminder must not lengthen a slow disk's queue.
        if base == Some(name) && self.saving.iter().any(|&(.., saving)| saving == name) {
            return;
        }
        let cut = match base.map(|base| cx.cuts().get(base)) {
            None => change,
            Some(None) => return route.direct().send(cx, ToCutter::LacksCut),
            Some(Some(base)) => {
                let mut cut = Cut::clone(base);
                cut.join(&change);
                Arc::new(cut)
            }
        };
        if let Some(elsewhere) = elsewhere {
            Arc::make_mut(&mut cx.cuts_mut().elsewhere).join(&elsewhere);
            cx.submit(Job::SaveElsewhere(cx.cuts().elsewhere.clone()));
        }
        let live = 2 * cx.topology().sites.iter().map(|site| site.nodes.len()).sum::<usize>();
        cx.cuts_mut().insert(name, cut, live);
        let id = self.save_cut(cx);
        self.saving.push_back((id, route, name));
        // While the disk is stuck, only the newest proposals can still matter.
        self.saving.drain(..self.saving.len().saturating_sub(16));
        cx.wake_now();
    }

    fn save_cut(&self, cx: &mut Context) -> JobId {
        let (id, mut cut) = (cx.next_id(), cx.cuts().known.clone());
        if !self.has_data() {
            Arc::make_mut(&mut cut).terms.insert(STILL_FILLING, 0);
        }
        cx.submit(Job::SaveCut { id, cut, seen: cx.cuts().seen.clone() });
        id
    }

    pub fn cut_saved(&mut self, cx: &mut Context, job: JobId) {
        while let Some((_, route, name)) = self.saving.pop_front_if(|&mut (id, ..)| id <= job) {
            route.send(cx, ToCutter::Stored { name, witness: self.witness });
        }
    }

    pub fn publish(&mut self, cx: &mut Context, route: Route, name: CutName, ticket: Option<Ticket>) {
        let ticket = ticket.filter(|ticket| (self.first_ticket..=self.drawn).contains(ticket));
        // An earlier round may have counted on what this node's last process had stored.
        if (self.counts() || ticket.is_some()) && cx.cuts_mut().publish(name) {
            let had_data = self.has_data();
            self.served = self.served.max(ticket);
            if !had_data {
                self.save_cut(cx);
            }
            while let Some((_, at)) = self.sent_at.pop_front_if(|&mut (it, _)| Some(it) <= ticket) {
                self.informed_at = self.informed_at.max(Some(at));
            }
            cx.wake_now();
        } else if cx.cuts().get(name).is_none() {
            route.direct().send(cx, ToCutter::LacksCut);
        }
        assert_eq!(self.counts(), cx.is_caught_up(), "a node votes and answers from the same moment");
    }
}

/// Drops the disk's cut if a proposal shows that the site has gone on without it. Whether it did.
pub fn drops_stored_cut(
    cx: &mut Context,
    base: Option<CutName>,
    change: &Cut,
    superseded: Option<&Cut>,
) -> bool {
    let prepared_floor = cx.floor().pledge.prepared_floor.clone();
    let drops = base.is_none() && cx.cuts_mut().drop_if_superseded(change, &prepared_floor, superseded);
    if drops {
        tracing::info!("the site has gone on without this disk's cut, so its writes count as new");
    }
    drops
}
