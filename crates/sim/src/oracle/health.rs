//! Which calls may fail, worked out from the faults that were injected and from nothing else.
//!
//! A site must get by without any one machine. Its writes need no other site. Its reads need one only after
//! restarts that leave too few nodes to vouch for its disks, or for bytes that its sound disks lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::{NodeId, SiteId};
use plait_protocol::Now;

use super::Oracle;
use crate::ms;

/// How long things must stay as they are before a site has to have adapted.
const ADAPTS_IN: Duration = ms(2000);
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
    /// Sites with a fault between them, in both orders.
    pub apart: BTreeSet<(SiteId, SiteId)>,
    /// Data is held up between sites, and other messages pass.
    pub backlog: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// More is wrong inside the site than it must get by with.
    Writes(SiteId),
    /// That, or it needs another site and has none.
    Reads(SiteId),
    /// Anything at all is wrong inside the site.
    Unsound(SiteId),
    Full(SiteId),
    Severed(NodeId),
    /// Anything is wrong anywhere, but for a backlog.
    Anywhere,
}

#[derive(Default)]
struct Site {
    active: BTreeSet<NodeId>,
    /// Those, and the ones whose faults it need not have got over yet.
    ailing: BTreeSet<NodeId>,
    /// Nodes that need not have caught up since they started.
    started: BTreeSet<NodeId>,
    changed: Now,
    has_ever_caught_up: bool,
    was_added: bool,
    /// Since when it has been in touch with each other site, without a break.
    in_touch: BTreeMap<SiteId, Now>,
}

#[derive(Default)]
pub struct Health {
    sites: BTreeMap<SiteId, Site>,
    /// When each last held.
    excuses: BTreeMap<Excuse, Now>,
    backlog: Option<Now>,
}

impl Oracle {
    /// Something has befallen the node that takes no time.
    pub fn struck(&mut self, node: NodeId) {
        let site = self.health.sites.entry(node.site).or_default();
        site.ailing.insert(node);
        site.changed = self.now;
    }

    pub fn started(&mut self, node: NodeId) {
        self.struck(node);
        self.health.sites.entry(node.site).or_default().started.insert(node);
    }

    /// Whether `nodes` share a machine, and leave their site a majority on two others.
    fn can_do_without(&self, site: SiteId, nodes: &BTreeSet<NodeId>) -> bool {
        let machines = |nodes: &BTreeSet<NodeId>| {
            nodes.iter().map(|&node| self.copies.machine(node)).collect::<BTreeSet<_>>().len()
        };
        let members = &self.members[&site];
        let left = members - nodes;
        nodes.is_empty() || (machines(nodes) == 1 && 2 * left.len() > members.len() && machines(&left) > 1)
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
        excuses.extend(faults.full.iter().map(|node| Excuse::Full(node.site)));
        if faults.backlog {
            self.health.backlog = Some(now);
        }
        let has_had_a_backlog = self.health.backlog.is_some_and(|last| now < last + ADAPTS_IN);
        let mut is_quiet = faults.apart.is_empty() && self.destroyed.is_empty();
        for id in self.sites.clone() {
            let new = || Site { was_added: !now.is_zero(), ..Site::default() };
            let mut site = self.health.sites.remove(&id).unwrap_or_else(new);

            let active = at(id, &faults.ailing);
            if active != site.active {
                site.ailing.extend(&active);
                (site.active, site.changed) = (active, now);
            }
            let reaches =
                |other: &SiteId| *other != id && up.contains(&id) && !faults.apart.contains(&(id, *other));
            let since = |other| (other, site.in_touch.get(&other).copied().unwrap_or(now));
            site.in_touch = up.iter().copied().filter(reaches).map(since).collect();
            let heard = site.in_touch.iter().filter(|(_, since)| **since + ADAPTS_IN <= now);
            let told: Vec<_> = heard.map(|(&other, _)| other).collect();
            let heard = if has_had_a_backlog { Vec::new() } else { told.clone() };
            if site.changed + ADAPTS_IN <= now && up.contains(&id) {
                // A new site is nothing without the past of the cluster.
                let has_a_past = site.has_ever_caught_up || !site.was_added;
                let is_helped = !heard.is_empty() || (self.is_alone && has_a_past && site.active.is_empty());
                let helps_itself = self.can_do_without(id, &(&site.started | &site.active));
                let has_its_data = || {
                    !self.disks.has_lost_one(id)
                        || !self
                            .is_beyond(id, |node| !faults.ailing.contains(&node) && reach(id, &heard, node))
                };
                // It may have heard of a floor above data that is gone, and that it never had.
                // Or its writes follow from such data, and it cannot know that it never flushed them.
                let lacks_the_past = || {
                    !helps_itself
                        && (site.was_added || self.disks.has_lost_one(id) || self.has_written_ahead(id))
                        && self.has_lost_data()
                };

                let is_done = !site.started.is_empty()
                    && (is_helped || helps_itself)
                    && has_its_data()
                    && !lacks_the_past();
                site.ailing.clone_from(&site.active);
                if is_done {
                    site.started.clear();
                    site.has_ever_caught_up = true;
                    self.caught_up(id);
                }
            }
            let unsound = &site.ailing | &site.started;
            let is_in_doubt = !self.can_do_without(id, &unsound);
            let lacks_bytes = || {
                (!unsound.is_empty() || self.disks.has_lost_one(id))
                    && self.is_beyond(id, |node| {
                        !unsound.contains(&node) && !faults.ailing.contains(&node) && reach(id, &heard, node)
                    })
            };
            excuses.extend((!self.can_do_without(id, &site.ailing)).then_some(Excuse::Writes(id)));
            excuses.extend((is_in_doubt || lacks_bytes()).then_some(Excuse::Reads(id)));
            excuses.extend((!unsound.is_empty()).then_some(Excuse::Unsound(id)));
            is_quiet &= unsound.is_empty();
            if site.ailing.is_empty() {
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

    /// Whether `excuse` has held at any time from `since` on.
    pub fn has_held(&self, excuse: Excuse, since: Now) -> bool {
        self.health.excuses.get(&excuse).is_some_and(|&last| since <= last + REVIEW_EVERY)
    }

    /// Whether it covers a call that began at `began` and has failed now.
    pub fn covers(&self, excuse: Excuse, began: Now) -> bool {
        self.has_held(excuse, began.max(self.now.saturating_sub(FINISHES_IN)))
    }
}

/// The longest time between two reviews.
pub const REVIEW_EVERY: Duration = ms(200);

fn reach(site: SiteId, heard: &[SiteId], node: NodeId) -> bool {
    node.site == site || heard.contains(&node.site)
}
