//! Finds a site's [`Leftovers`]. The questions travel as the policy does, since only that reaches a small site.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::status::Leftovers;
use plait_model::topology::{Departure, Site, ZoneId};
use plait_model::{Container, NodeId, SiteId};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::client::{At, Read, Response, Value};
use plait_protocol::wire::peer::RequestId;
use plait_protocol::{Now, ms};

use super::gossip::tell;
use crate::state::caller::{self, Caller, Purpose};
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

/// A node that has not answered by then counts as silent.
const PATIENCE: Duration = ms(3000);
const ASK_EVERY: Duration = ms(500);
/// A connection is not read while it has more searches.
const MOST_EACH: usize = 4;

struct Search {
    id: RequestId,
    site: SiteId,
    /// It wants the misplaced files too, and waits for nodes that seem to be down.
    is_thorough: bool,
    found: Leftovers,
    since: Now,
    asking: Every,
}

#[derive(Default)]
pub struct Searches {
    own: BTreeMap<Caller, Search>,
    /// See [`crate::Node::note_stored_zones`].
    pub stored_zones: BTreeSet<(ZoneId, SiteId)>,
    /// The question for which this node is reading the list of containers.
    reading_for: Option<(NodeId, RequestId)>,
}

impl Searches {
    pub fn begin(&mut self, cx: &mut Context, caller: Caller, site: SiteId, is_thorough: bool) {
        let topology = cx.cluster_topology();
        let can_misplace = topology.zones().next().is_some() && topology.main_zone(site) == ZoneId::DEFAULT;
        let found = Leftovers { misplaced: (!can_misplace).then(BTreeSet::new), ..Leftovers::default() };
        let (id, since) = (cx.next_id(), cx.now());
        self.own.insert(caller, Search { id, site, is_thorough, found, since, asking: Every::default() });
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.own.range(caller::all_on(conn)).nth(MOST_EACH).is_some()
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.own.extract_if(caller::all_on(conn), |_, _| true).for_each(drop);
    }

    pub fn asked(&mut self, cx: &mut Context, question: (NodeId, RequestId), with_misplaced: bool) {
        self.answer(cx, question, None);
        if with_misplaced && self.reading_for.replace(question) != Some(question) {
            let call = cx.next_id();
            cx.read_own(
                Purpose::Containers,
                call,
                Container::snapshots(),
                At::Latest,
                Read::Containers { only_shown: false },
            );
        }
    }

    fn answer(
        &self,
        cx: &mut Context,
        (to, id): (NodeId, RequestId),
        misplaced: Option<BTreeSet<Container>>,
    ) {
        let departures = cx.cluster_topology().departures(cx.cluster_site()).map(|(departure, _)| departure);
        let old_copies = departures.filter(|it| self.stored_zones.contains(&(it.zone, it.id))).collect();
        tell(cx, to, Notice::Leftovers { id, old_copies, misplaced });
    }

    pub fn answered(
        &mut self,
        (from, id): (NodeId, RequestId),
        old_copies: BTreeSet<Departure>,
        misplaced: Option<BTreeSet<Container>>,
    ) {
        if let Some(Search { found, .. }) =
            self.own.values_mut().find(|it| (it.id, it.site) == (id, from.site))
        {
            found.old_copies.insert(from, old_copies);
            found.misplaced = misplaced.or(found.misplaced.take());
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if let Some((_, answer)) = cx.take_own_answer(Purpose::Containers)
            && let Some(question) = self.reading_for.take()
            && let Ok(Response { value: Value::Containers(all), .. }) = answer
        {
            let placed = all.into_iter().filter(|it| cx.cluster_topology().zone_of(it.as_str()).is_placed());
            let misplaced = Some(placed.collect());
            self.answer(cx, question, misplaced);
        }
        self.own.retain(|&caller, search| {
            let is_done = search.advance(cx);
            if is_done {
                cx.finish(caller, Ok(Value::Leftovers(search.found.clone().into()).into()));
            }
            !is_done
        });
    }
}

impl Search {
    /// Whether it has ended.
    fn advance(&mut self, cx: &mut Context) -> bool {
        let members =
            Vec::from_iter(cx.policy_topology().site(self.site).into_iter().flat_map(Site::member_ids));
        let silent = members.iter().copied().filter(|node| !self.found.old_copies.contains_key(node));
        let awaited = Vec::from_iter(silent.filter(|&node| self.is_thorough || cx.directory().is_up(node)));
        let lacks_misplaced = self.is_thorough && self.found.misplaced.is_none();
        let is_done = (awaited.is_empty() && !lacks_misplaced) || cx.now() > self.since + PATIENCE;
        if !is_done && self.asking.due(cx.now(), ASK_EVERY) {
            for node in awaited {
                tell(cx, node, Notice::AskLeftovers { id: self.id, with_misplaced: false });
            }
            let running = Vec::from_iter(self.found.old_copies.keys().copied());
            if lacks_misplaced
                && let Some(node) = cx.pick(if running.is_empty() { &members } else { &running })
            {
                tell(cx, node, Notice::AskLeftovers { id: self.id, with_misplaced: true });
            }
        }
        is_done
    }
}
