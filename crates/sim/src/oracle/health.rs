//! Which calls may fail, worked out from the faults that were injected and from nothing else.
//!
//! A site's writes need any two machines, unless one has been away since they last had a majority. Its reads need all but one.
//! They need another site only after
//! restarts that leave too few nodes to vouch for its disks, or for bytes that its sound disks lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::{NodeId, SiteId};
use plait_protocol::Now;

use super::Oracle;
use super::attendance::Attendance;
use super::history::Op;
use crate::ms;

/// How long things must stay as they are before a site has to have adapted.
pub(super) const ADAPTS_IN: Duration = ms(2000);
/// How long after that a call that was already waiting may take.
const FINISHES_IN: Duration = ms(3000);

/// What is wrong at this moment.
#[derive(Default)]
pub struct Faults {
    /// Nodes that are down, paused, slow, full or draining, or on the smaller side of a fault inside their site.
    pub ailing: BTreeSet<NodeId>,
    /// Those last ones, whose machines' clients suffer with them.
    pub severed: BTreeSet<NodeId>,
    pub full: BTreeSet<NodeId>,
    /// Those that ail only by being below their reserve. They refuse data, and must do all else.
    pub cramped: BTreeSet<NodeId>,
    pub stopped: BTreeSet<NodeId>,
    /// Those of them that will be unable to prove their disks current, as after a reboot.
    pub off: BTreeSet<NodeId>,
    /// Nodes whose disks say that they have never caught up.
    pub blank: BTreeSet<NodeId>,
    /// Sites with a fault between them, in both orders.
    pub apart: BTreeSet<(SiteId, SiteId)>,
    /// Data is held up between sites, and other messages pass.
    pub backlog: bool,
    /// The sites to which a link brings as much new data as its cap allows.
    pub crowded: BTreeSet<SiteId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// Fewer than two of the site's machines are sound, and have been so since a majority was.
    Writes(SiteId),
    /// It lacks more than one machine.
    Leases(SiteId),
    /// It has old disks, and perhaps nobody who can tell it the prepared floor that it has forgotten.
    Blind(SiteId),
    /// It lacks more than one machine, or it needs another site and has none.
    Reads(SiteId),
    /// A node has started or been damaged, not all have been sound since, and a second machine is affected. Or a gap may hide writes.
    /// A machine that had stopped in good time counts for neither.
    Witnesses(SiteId),
    /// Anything at all is wrong inside the site.
    Unsound(SiteId),
    /// Fewer than two are sound and have room, and one has none.
    Full(SiteId),
    Severed(NodeId),
    /// Data for the site is held up, or fills a link.
    Backlog(SiteId),
    /// Anything is wrong anywhere, but for a backlog.
    Anywhere,
}

#[derive(Default)]
struct Site {
    /// The nodes whose faults it need not have got over yet, and when each last had one.
    ailing: BTreeMap<NodeId, Now>,
    /// The same for a lack of room.
    full: BTreeMap<NodeId, Now>,
    /// Nodes that need not have caught up since they started.
    started: BTreeSet<NodeId>,
    /// Nodes whose index has gone back, and that need not have rebuilt it.
    reindexing: BTreeSet<NodeId>,
    /// Nodes whose disks were new or put in by a fault, and have yet to catch up. They speak for nothing.
    blank: BTreeSet<NodeId>,
    has_ever_caught_up: bool,
    was_added: bool,
    /// So it may show records whose bytes only other sites have.
    was_full: bool,
    /// Since it last caught up with another site.
    was_vouched_for: bool,
    last_vouched_for: Option<Now>,
    /// See [`Excuse::Witnesses`].
    unproven: BTreeSet<NodeId>,
    /// It is new or has lost a disk, was in doubt, and has not heard every disk since.
    may_be_behind: bool,
    /// See [`Excuse::Blind`]. That prepared floor may lie on any disk that it has not heard since.
    is_blind: bool,
    attendance: Attendance,
    /// Since when it has been in touch with each other site, without a break.
    in_touch: BTreeMap<SiteId, Now>,
}

#[derive(Default)]
pub struct Health {
    sites: BTreeMap<SiteId, Site>,
    /// When each last held.
    excuses: BTreeMap<Excuse, Now>,
}

impl Oracle {
    /// Something has befallen the node that takes no time.
    pub fn struck(&mut self, node: NodeId) {
        let site = self.health.sites.entry(node.site).or_default();
        site.ailing.insert(node, self.now);
        site.unproven.insert(node);
        site.reindexing.extend((!self.now.is_zero()).then_some(node));
    }

    pub fn started(&mut self, node: NodeId) {
        self.struck(node);
        self.health.sites.entry(node.site).or_default().started.insert(node);
    }

    pub(super) fn note_other_disk(&mut self, node: NodeId) {
        self.health.sites.entry(node.site).or_default().blank.insert(node);
    }

    pub(super) fn note_vouched(&mut self, site: SiteId) {
        let site = self.health.sites.entry(site).or_default();
        (site.was_vouched_for, site.last_vouched_for) = (true, Some(self.now));
    }

    fn machines(&self, nodes: &BTreeSet<NodeId>) -> usize {
        nodes.iter().map(|&node| self.copies.machine(node)).collect::<BTreeSet<_>>().len()
    }

    fn can_write_without(&self, site: SiteId, nodes: &BTreeSet<NodeId>) -> bool {
        self.machines(&(&self.members[&site] - nodes)) > 1
    }

    /// Whether `nodes` share a machine, and leave their site a majority on two others.
    fn can_do_without(&self, site: SiteId, nodes: &BTreeSet<NodeId>) -> bool {
        let members = &self.members[&site];
        let has_majority = 2 * (members - nodes).len() > members.len();
        nodes.is_empty() || (self.machines(nodes) == 1 && has_majority && self.can_write_without(site, nodes))
    }

    /// Follows every injected fault, and the passing of time.
    pub fn review(&mut self, faults: &Faults) {
        let now = self.now;
        let at = |site: SiteId, nodes: &BTreeSet<NodeId>| -> BTreeSet<_> {
            nodes.iter().copied().filter(|node| node.site == site).collect()
        };
        let is_up = |&site: &SiteId| self.can_do_without(site, &at(site, &faults.ailing));
        let up: Vec<_> = self.sites.iter().copied().filter(is_up).collect();
        let mut excuses: Vec<_> = faults.severed.iter().map(|&node| Excuse::Severed(node)).collect();
        let mut is_quiet = faults.apart.is_empty() && self.destroyed.is_empty();
        let is_new = |id| self.health.sites.get(id).is_none_or(|it| it.was_added && !it.has_ever_caught_up);
        // The floor that they have heard of may lie above data that none of them ever had.
        let took_some = |&old: &SiteId| {
            self.batches_beyond(old, |_| true).any(|(lane, end)| end <= self.newest_cut(old).upto(lane))
        };
        let are_orphans = self.sites.iter().all(is_new) && self.destroyed.iter().any(took_some);
        for id in self.sites.clone() {
            let new = || Site { was_added: !now.is_zero(), ..Site::default() };
            let mut site = self.health.sites.remove(&id).unwrap_or_else(new);

            if !site.has_ever_caught_up {
                site.blank.extend(&self.members[&id]);
            }
            site.blank.retain(|node| faults.blank.contains(node));
            let active = at(id, &faults.ailing);
            let ailing = lately(&mut site.ailing, &(&active - &faults.cramped), now);
            let full = lately(&mut site.full, &at(id, &faults.full), now);
            site.attendance.review(&self.members[&id], faults, &ailing);
            site.was_full |= !full.is_empty();
            let was_full = site.was_full;
            let reaches =
                |other: &SiteId| *other != id && up.contains(&id) && !faults.apart.contains(&(id, *other));
            let since = |other| (other, site.in_touch.get(&other).copied().unwrap_or(now));
            site.in_touch = up.iter().copied().filter(reaches).map(since).collect();
            let heard = site.in_touch.iter().filter(|(_, since)| **since + ADAPTS_IN <= now);
            let told: Vec<_> = heard.map(|(&other, _)| other).collect();
            if faults.backlog || faults.crowded.contains(&id) {
                self.health.excuses.insert(Excuse::Backlog(id), now);
            }
            let has_had_a_backlog =
                self.health.excuses.get(&Excuse::Backlog(id)).is_some_and(|&last| now < last + ADAPTS_IN);
            let heard = if has_had_a_backlog { Vec::new() } else { told.clone() };
            let have_had_time = site.started.is_disjoint(&(&ailing - &active));
            if have_had_time && self.can_do_without(id, &(&ailing | &active)) {
                // A new site is nothing without the past of the cluster.
                let has_a_past = site.has_ever_caught_up || !site.was_added;
                let is_helped = !heard.is_empty() || (self.is_alone && has_a_past && ailing.is_empty());
                let helps_itself = self.can_do_without(id, &(&site.started | &ailing));
                let has_its_data = || {
                    !self.disks.has_lost_one(id)
                        || !self
                            .is_beyond(id, |node| !faults.ailing.contains(&node) && reach(id, &heard, node))
                };
                // It may have heard of a floor above data that is gone, and that it never had.
                // Or its writes follow from such data, and it cannot know that it never flushed them.
                let lacks_the_past = || {
                    !helps_itself
                        && (site.was_added || self.disks.has_lost_one(id) || self.has_written_on_a_loss(id))
                        && self.has_lost_current_data()
                };
                let (members, absent) = (&self.members[&id], &ailing | &active);
                let speak = site.attendance.count_speakers(&(&(members - &absent) - &site.blank));
                let is_new = (members - &absent).is_subset(&site.blank)
                    && !self.newest.contains_key(&id)
                    && heard.iter().any(|&it| it < id);
                let awaits_a_node = !is_new && !absent.is_empty() && 2 * speak < members.len();

                let is_done = !site.started.is_empty()
                    && !awaits_a_node
                    && !are_orphans
                    && (is_helped || helps_itself)
                    && has_its_data()
                    && !lacks_the_past();
                if is_done {
                    site.started.clear();
                    site.attendance.caught_up(&absent);
                    site.blank.retain(|node| absent.contains(node));
                    site.was_vouched_for &= heard.is_empty();
                    site.has_ever_caught_up = true;
                    self.caught_up(id);
                }
            }
            // A rebuild needs every batch, so a rotten one stops it. Only on two machines can that hit both replicas.
            let cannot_reindex = !site.reindexing.is_empty()
                && self.disks.damaged.is_some()
                && self.lacks_a_batch(id, |node| !faults.ailing.contains(&node) && reach(id, &heard, node));
            site.reindexing.retain(|node| cannot_reindex || ailing.contains(node));
            excuses
                .extend((cannot_reindex && self.machines(&site.reindexing) > 1).then_some(Excuse::Reads(id)));
            let unsound = &ailing | &site.started;
            let is_in_doubt = !self.can_do_without(id, &unsound);
            let lacks_bytes = || {
                (!unsound.is_empty() || self.disks.has_lost_one(id) || was_full)
                    && self.is_beyond(id, |node| {
                        !unsound.contains(&node) && !faults.ailing.contains(&node) && reach(id, &heard, node)
                    })
            };
            let is_full = !full.is_empty() && !self.can_write_without(id, &(&ailing | &full));
            excuses.extend(is_full.then_some(Excuse::Full(id)));
            excuses.extend(
                (!self.can_write_without(id, &(&ailing | &site.attendance.barred)))
                    .then_some(Excuse::Writes(id)),
            );
            let knows_better = |&other: &SiteId| {
                other == id || self.health.sites.get(&other).is_some_and(|it| !it.may_be_behind)
            };
            let is_told = !site.was_vouched_for && !self.is_alone && self.members.keys().all(knows_better);
            let hears_every_disk = told.len() + 1 == self.sites.len()
                && self.health.sites.iter().all(|(id, it)| it.ailing.is_empty() || !self.sites.contains(id))
                && ailing.is_empty();
            site.is_blind &= !hears_every_disk;
            let is_behind = is_in_doubt && (site.was_added || self.disks.has_lost_one(id));
            site.may_be_behind = is_behind || (site.may_be_behind && !hears_every_disk);
            site.is_blind |= is_behind && !is_told;
            excuses.extend(site.is_blind.then_some(Excuse::Blind(id)));
            excuses.extend((!self.can_do_without(id, &ailing)).then_some(Excuse::Leases(id)));
            excuses.extend((is_in_doubt || lacks_bytes()).then_some(Excuse::Reads(id)));
            excuses.extend((!unsound.is_empty()).then_some(Excuse::Unsound(id)));
            let troubled = &(&unsound | &full) - &site.attendance.excluded(&self.members[&id], &ailing);
            site.unproven.retain(|_| !troubled.is_empty());
            let unsure = &site.unproven | &troubled;
            let lacks_witnesses = !site.unproven.is_empty() && self.machines(&unsure) > 1;
            let has_a_gap = || self.batches_beyond(id, |_| true).any(|(lane, _)| lane.author().site == id);
            let may_hide = lacks_witnesses || (self.disks.damaged.is_some() && has_a_gap());
            excuses.extend(may_hide.then_some(Excuse::Witnesses(id)));
            let can_publish = 2 * (&self.members[&id] - &unsound).len() > self.members[&id].len();
            let is_alone =
                can_publish && !may_hide && unsure.is_subset(&faults.stopped) && self.machines(&unsure) == 1;
            site.attendance.note_lone_absence(now, is_alone.then_some(unsure));
            is_quiet &= unsound.is_empty() && full.is_empty();
            if ailing.is_empty() {
                self.note_told(id, &told, now.saturating_sub(ADAPTS_IN));
            }
            if is_in_doubt {
                self.forget_the_untold(id);
            }
            self.health.sites.insert(id, site);
        }
        excuses.extend((!is_quiet).then_some(Excuse::Anywhere));
        self.health.excuses.extend(excuses.into_iter().map(|excuse| (excuse, now)));
    }

    /// Whether an early session's write may wait for something that it has seen, and that is gone.
    fn has_written_on_a_loss(&self, site: SiteId) -> bool {
        let survives = self.survivors();
        let early = self.sessions.iter().filter(|session| session.site == site && session.early);
        self.has_written_ahead(site)
            && early.flat_map(|session| session.viewed.iter()).any(|op| !survives(op))
    }

    /// Whether anything has held up data for the site during a call that `began` then, or so shortly before that it may
    /// still be catching up.
    pub fn has_been_held_up(&self, site: SiteId, began: Now) -> bool {
        let since = began.saturating_sub(ADAPTS_IN + FINISHES_IN);
        [Excuse::Backlog(site), Excuse::Anywhere].into_iter().any(|excuse| self.has_held(excuse, since))
    }

    /// Whether its site need not have got over a fault of the node's.
    pub(super) fn has_ailed_lately(&self, node: NodeId) -> bool {
        self.health.sites.get(&node.site).is_some_and(|site| site.ailing.contains_key(&node))
    }

    /// Whether `excuse` has held at any time from `since` on.
    pub fn has_held(&self, excuse: Excuse, since: Now) -> bool {
        self.health.excuses.get(&excuse).is_some_and(|&last| since <= last + REVIEW_EVERY)
    }

    /// Whether an operator's word for its site's disks may have come after the write was acknowledged.
    pub(super) fn was_vouched_over(&self, op: &Op) -> bool {
        let site = self.health.sites.get(&self.sessions[op.session].site);
        site.and_then(|it| it.last_vouched_for).is_some_and(|at| op.returned < Some(at + ADAPTS_IN))
    }

    /// Whether it covers a call that began at `began` and has failed now.
    pub fn covers(&self, excuse: Excuse, began: Now) -> bool {
        self.has_held(excuse, began.max(self.now.saturating_sub(FINISHES_IN)))
    }
}

/// The longest time between two reviews.
pub const REVIEW_EVERY: Duration = ms(200);

/// Adds the nodes that have a fault `now`, and gives those whose faults the site need not have got over.
fn lately(times: &mut BTreeMap<NodeId, Now>, nodes: &BTreeSet<NodeId>, now: Now) -> BTreeSet<NodeId> {
    times.extend(nodes.iter().map(|&node| (node, now)));
    times.retain(|_, last| now < *last + ADAPTS_IN + REVIEW_EVERY);
    times.keys().copied().collect()
}

fn reach(site: SiteId, heard: &[SiteId], node: NodeId) -> bool {
    node.site == site || heard.contains(&node.site)
}
