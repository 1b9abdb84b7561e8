//! Holds a home node's writes to their container's quota.
//!
//! A write never reads the index, so the node adds what it has let through to the site's last count, as
//! if nothing had been replaced or deleted. Before it refuses on that sum, it waits for a new count. If none
//! comes, it goes by the last that it has heard of. It keeps that sum on disk, since it may start without a majority.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::access::{Bearer, Counts, Quota, Usage};
use plait_model::change::Amendment;
use plait_model::disk::Job;
use plait_model::ties::Ties;
use plait_model::{Change, Container, NodeId, Piece, Position, limits};
use plait_protocol::wire::access::{Count, Notice};
use plait_protocol::wire::client::{Edit, Op, Seq};
use plait_protocol::{Error, Now, ms};

use super::counter::has_no_views;
use super::gossip::tell;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::io::Principal;
use crate::state::pace::Every;

/// The longest that one write waits for counts.
const PATIENCE: Duration = ms(2000);
/// The same at a node that has no majority. Its sessions' reads soon send them to another, where their writes would wait anew.
const LAST_CHANCE: Duration = ms(300);
/// A container that is being written is counted this often, and a count holds for twice as long.
const RECOUNT: Duration = ms(1000);
const FORGET: Duration = ms(60_000);
/// While no count comes, charges are merged so that there are at most this many.
const MOST_CHARGES: usize = 4096;

/// What an operation may add.
struct Charge {
    usage: Usage,
    /// It makes a file if there is none, so it is refused once there are too many.
    may_create: bool,
}

fn is_link(change: &Change) -> bool {
    matches!(change, Change::Put { attrs, .. } | Change::PutInParts { attrs, .. } | Change::PutAndResend { attrs, .. }
        if Ties::of(&attrs.meta).is_some_and(|ties| !ties.names().is_empty()))
}

fn charge_of(op: &Op) -> Charge {
    // A write to a hard link is the same change through an open file under each name.
    let same_amendment = |pair: &[Edit]| match (&pair[0].change, &pair[1].change) {
        (Change::ToFile { amendment: one, .. }, Change::ToFile { amendment: other, .. }) => one == other,
        _ => false,
    };
    let edits =
        &op.edits[..op.edits.len().min(if op.edits.windows(2).all(same_amendment) { 1 } else { usize::MAX })];
    let carried = op.payload.as_ref().map_or(0, |payload| payload.decoded_len()) * edits.len().max(1);
    let mut charge = Charge { usage: Usage { bytes: carried as u64, files: 0 }, may_create: false };
    // A rename only moves what it names. A copy's put has the whole size of its later parts.
    let moves = op.edits.iter().any(|edit| edit.change.moved().is_some());
    // A resend gives a name of a hard link what another has.
    let resends =
        matches!(edits, [Edit { change: Change::ToFile { amendment: Amendment::Resend(_), .. }, .. }]);
    if op.payload.is_none() && (moves || resends || op.part > 0 || op.only_keeps_dir()) {
        return charge;
    }
    for change in edits.iter().map(|edit| &edit.change) {
        let bytes =
            if op.payload.is_none() && is_link(change) { 0 } else { Piece::total_size(change.pieces()) };
        let is_new = change.is_put()
            || matches!(change, Change::EnsureDir { .. } | Change::SetDir { .. } | Change::Unsaved(_));
        charge.usage = charge.usage + Usage { bytes, files: is_new.into() };
        charge.may_create |= is_new
            || matches!(change, Change::Append { .. } | Change::WriteAt { .. } | Change::Truncate { .. });
    }
    charge
}

/// One container at this node.
#[derive(Default)]
struct Account {
    /// `None` until the first count.
    counted: Option<Usage>,
    /// Takes its place at a site that waits.
    stored: Option<Usage>,
    slow: bool,
    /// Since when writes have waited for a count at a site that waits. A read moves their session on every second there.
    awaited_since: Option<Now>,
    /// The highest ticket that a count has answered, and when one last did.
    answered: (u64, Now),
    /// The highest ticket drawn, the highest sent, and when.
    drawn: u64,
    sent: (u64, Now),
    /// Acknowledged, and not in the count.
    charges: VecDeque<(Position, Usage, Bearer)>,
    /// Those and the operations not yet acknowledged: their sum, and how many of the latter there are.
    uncounted: Usage,
    unacknowledged: usize,
    used: Now,
}

impl Account {
    /// What the node takes the container to hold. The `last` count to come may be older than the account's own, and lack
    /// charges that have been dropped.
    fn held(&self, last: Usage) -> Usage {
        self.stored.unwrap_or(self.counted.unwrap_or_default().each_max(last)) + self.uncounted
    }

    fn draw(&mut self, cx: &mut Context) -> u64 {
        if self.drawn <= self.sent.0 {
            self.drawn = cx.next_id();
            cx.wake_now();
        }
        self.drawn
    }

    /// Drops the charges that the count includes, and those of writes that it has passed and that never show.
    fn settle_charges(&mut self, cx: &Context, count: &Count) {
        self.charges.retain(|&(position, usage, ref bearer)| {
            let never_shows = cx.policy().withholds_for_good(bearer, position);
            let is_settled = count.lanes.iter().any(|(lane, cut)| {
                let reach = if never_shows { cut.upto } else { cut.reach(position.log) };
                *lane == position.lane && position.end <= reach
            });
            self.uncounted = self.uncounted - if is_settled { usage } else { Usage::default() };
            !is_settled
        });
    }
}

/// One connection's part in an account.
#[derive(Default)]
pub struct Spender {
    /// It needs a count that answers this ticket, which has all that was published when it was drawn.
    ticket: Option<u64>,
    waiting_since: Option<Now>,
    unacknowledged: VecDeque<(Seq, Usage)>,
    mid_change: bool,
}

pub enum Decision {
    Admit,
    Wait,
    Refuse(Error),
}

#[derive(Default)]
pub struct Accounts {
    open: BTreeMap<Container, Account>,
    /// The last count that came for each container, asked for or not. It outlasts the account.
    last: Counts,
    saved: Arc<Counts>,
    saving: Every,
}

impl Accounts {
    pub fn new(saved: Counts) -> Self {
        Self { last: saved.clone(), saved: saved.into(), ..Self::default() }
    }

    fn of(&mut self, cx: &Context, container: &Container) -> &mut Account {
        let account = self.open.entry(container.clone()).or_default();
        account.used = cx.now();
        account
    }

    /// Asks for a count of all that is published by now.
    pub fn draw(&mut self, cx: &mut Context, container: &Container) -> u64 {
        self.of(cx, container).draw(cx)
    }

    /// The count that answers `ticket`, or the last one of a container that is slow to count.
    pub fn usage(&self, container: &Container, ticket: u64) -> Option<Usage> {
        let account = self.open.get(container)?;
        account.counted.filter(|_| account.answered.0 >= ticket || account.slow)
    }

    pub fn decide(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        (container, quota): (&Container, Quota),
        spender: &mut Spender,
        op: &Op,
    ) -> Decision {
        let last = self.last.get(container).copied().unwrap_or_default();
        let (account, charge, staging) = (self.of(cx, container), charge_of(op), op.edits.is_empty());
        let adds = Usage { bytes: if staging { op.staged_before.min(limits::FILE) } else { 0 }, files: 0 }
            + charge.usage;
        let before = account.held(last);
        let after = before + adds;
        let excess = match quota {
            Quota { bytes: Some(most), .. } if charge.usage.bytes > 0 && after.bytes > most => {
                Some((most, before.bytes, "bytes"))
            }
            Quota { files: Some(most), .. } if charge.may_create && after.files > most => {
                Some((most, before.files, "files"))
            }
            _ => None,
        };
        // The rest of a change that has begun cannot be left out.
        if (charge.usage.bytes > 0 || charge.may_create) && (!spender.mid_change || op.payload.is_some()) {
            let since = spender.waiting_since.unwrap_or(cx.now());
            account.awaited_since = voter.site_is_waiting(cx).then(|| account.awaited_since.unwrap_or(since));
            let since = account.awaited_since.unwrap_or(since);
            // A site that waits answers no ticket.
            let is_final = voter.site_is_waiting(cx) && account.stored.or(account.counted).is_some();
            let is_cut_off = voter.is_stale(cx) && !voter.site_is_waiting(cx);
            let patience = if is_cut_off { LAST_CHANCE } else { PATIENCE };
            if !account.slow && !is_final && cx.now() < since + patience {
                let doubtful =
                    spender.waiting_since.is_none() || account.unacknowledged + account.charges.len() > 0;
                let answered = spender.ticket.is_some_and(|ticket| ticket <= account.answered.0);
                let outdated = cx.now() > account.answered.1 + 2 * RECOUNT || (excess.is_some() && doubtful);
                if spender.ticket.is_none() || (answered && outdated) {
                    spender.ticket = Some(account.draw(cx));
                }
                if spender.ticket > Some(account.answered.0) {
                    spender.waiting_since = Some(since);
                    return Decision::Wait;
                }
            }
            // If no count came in all that time, later writes need not each find that out.
            account.slow |= spender.waiting_since.take().is_some()
                && !is_final
                && cx.now() >= account.answered.1 + PATIENCE;
            if let Some((most, held, unit)) = excess {
                let reason = format!("container {container} may hold {most} {unit}, and has about {held}");
                return Decision::Refuse(Error::OverQuota(reason));
            }
        }
        spender.mid_change = op.more;
        if !staging {
            spender.unacknowledged.push_back((op.seq, adds));
            (account.uncounted, account.unacknowledged) =
                (account.uncounted + adds, account.unacknowledged + 1);
        }
        Decision::Admit
    }

    /// The spender's operations up to `seq` are at `position`.
    pub fn acknowledged(
        &mut self,
        container: &Container,
        (who, spender): (&Principal, &mut Spender),
        seq: Seq,
        position: Position,
    ) {
        let Some(account) = self.open.get_mut(container) else { return };
        while let Some((_, usage)) = spender.unacknowledged.pop_front_if(|(waiting, _)| *waiting <= seq) {
            account.unacknowledged -= 1;
            let crowded = account.charges.len() >= MOST_CHARGES;
            let fits = |at: &Position| at.same_log(&position) && (crowded || at.end == position.end);
            match account
                .charges
                .iter_mut()
                .rev()
                .take(if crowded { usize::MAX } else { 1 })
                .find(|it| fits(&it.0))
            {
                Some(last) => (last.0, last.1) = (position, last.1 + usage),
                None => account.charges.push_back((position, usage, who.bearer())),
            }
        }
    }

    /// The spender's unacknowledged operations were refused, or will be sent to another node.
    pub fn release(&mut self, container: &Container, spender: &mut Spender) {
        let Some(account) = self.open.get_mut(container) else { return };
        for (_, usage) in spender.unacknowledged.drain(..) {
            (account.uncounted, account.unacknowledged) =
                (account.uncounted - usage, account.unacknowledged - 1);
        }
    }

    pub fn counted(&mut self, cx: &Context, container: &Container, ticket: Option<u64>, count: Count) {
        let Some(account) = self.open.get_mut(container) else { return };
        // A ticket from before this process, or one that a later count has overtaken.
        if ticket.is_some_and(|ticket| !(account.answered.0..=account.drawn).contains(&ticket)) {
            return;
        }
        account.answered = ticket.map_or(account.answered, |ticket| (ticket, cx.now()));
        (account.counted, account.stored, account.slow) = (Some(count.usage), None, count.slow);
        account.settle_charges(cx, &count);
        self.last.insert(container.clone(), count.usage);
    }

    pub fn overheard(&mut self, container: Container, usage: Usage) {
        self.last.insert(container, usage);
    }

    /// Tells a neighbour the last counts, if neither may get a new one.
    pub fn share(&self, cx: &mut Context, voter: &Voter, to: NodeId) {
        if to.site == cx.me().site && !voter.is_quorate(cx) && !self.last.is_empty() {
            tell(cx, to, Notice::LastCounts(self.last.clone()));
        }
    }

    /// Nothing says whose are newer, so the higher count.
    pub fn shared(&mut self, cx: &Context, counts: Counts) {
        for (container, usage) in counts.into_iter().filter(|_| !cx.is_caught_up()) {
            let last = self.last.entry(container).or_default();
            *last = last.each_max(usage);
        }
    }

    pub fn save(&mut self, cx: &mut Context) {
        if !self.saving.due(cx.now(), RECOUNT) {
            return;
        }
        self.last.retain(|container, _| cx.policy().quota(container).is_some() || !cx.is_caught_up());
        let mut held = self.last.clone();
        for (container, account) in &self.open {
            held.insert(
                container.clone(),
                account.held(self.last.get(container).copied().unwrap_or_default()),
            );
        }
        if held != *self.saved {
            self.saved = held.into();
            cx.submit(Job::SaveCounts(self.saved.clone()));
        }
    }

    pub fn stored(&mut self, cx: &Context, voter: &Voter, container: &Container, count: Count) {
        if let Some(account) = self.open.get_mut(container).filter(|_| has_no_views(cx, voter)) {
            account.stored = Some(count.usage);
            account.settle_charges(cx, &count);
        }
    }

    /// Asks for the counts that are wanted or due.
    pub fn advance(&mut self, cx: &mut Context, voter: &Voter) {
        self.open.retain(|_, account| {
            account.unacknowledged > 0 || !account.charges.is_empty() || cx.now() < account.used + FORGET
        });
        for (container, account) in &mut self.open {
            let waited = cx.now() - account.sent.1;
            // A held-back log may never show.
            let is_owed =
                !account.charges.is_empty() && (cx.now() < account.used + FORGET || waited > FORGET);
            let active = account.used > account.answered.1 || is_owed;
            if (account.sent.0 > account.answered.0 && waited > RECOUNT / 4) || (active && waited > RECOUNT) {
                account.draw(cx);
            }
            if let Some(cutter) = voter.cutter().filter(|_| account.drawn > account.sent.0) {
                account.sent = (account.drawn, cx.now());
                tell(cx, cutter, Notice::Count { container: container.clone(), ticket: account.drawn });
            }
        }
    }
}
