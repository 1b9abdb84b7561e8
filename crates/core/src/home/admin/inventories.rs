//! Asks every node of a site what its disk holds, for an operator who is about to destroy something.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use plait_model::status::{Holdings, Inventory};
use plait_model::{Container, LaneId, NodeId, Offset, SiteId};
use plait_protocol::wire::client::Value;
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_protocol::{Error, Now, ms};

use crate::home::write::writes::Writes;
use crate::lane::primary::Primaries;
use crate::state::caller::Caller;
use crate::state::context::Context;
use crate::state::pace::Every;

/// A node that has not answered by then counts as silent.
const PATIENCE: Duration = ms(3000);
const ASK_EVERY: Duration = ms(500);
/// So many nodes are asked for their cuts, which are large.
const CUTS: usize = 5;

struct Count {
    id: RequestId,
    inventory: Inventory,
    survey: Option<(LaneId, Offset)>,
    since: Now,
    asking: Every,
}

#[derive(Default)]
pub struct Inventories(BTreeMap<Caller, Count>);

pub fn answer(
    cx: &mut Context,
    writes: &Writes,
    primaries: &Primaries,
    to: NodeId,
    id: RequestId,
    with_cut: bool,
    containers: BTreeSet<Container>,
) {
    let Some(sealed) = cx.stated_seals() else { return };
    let batches = cx.disk().held.iter().flat_map(|(&lane, held)| held.iter().map(move |range| (lane, range)));
    let holdings = Holdings {
        is_in_doubt: cx.doubt().is_some(),
        is_closed: cx.is_closed() && cx.saved_topology() == cx.topology_stamp(),
        topology_version: cx.saved_topology().0,
        uploading: cx.wan().uploading.clone(),
        sealed,
        containers,
        authored: writes.lanes().into_iter().zip(writes.sealed()).collect(),
        batches: batches.collect(),
        metadata_only: cx.disk().uncounted(),
        unchecked: cx
            .disk()
            .compaction
            .unchecked
            .iter()
            .chain(cx.disk().compaction.checking.iter())
            .collect(),
        arriving: primaries.waiting().chain(cx.disk().writing()).collect(),
        archived_sought: cx.disk().compaction.archived_sought.clone(),
        scraps: cx.disk().scraps.clone(),
        gone: cx.disk().compaction.gone.clone(),
    };
    let cut = with_cut.then(|| cx.cuts().known.clone());
    cx.send(to, Message::ReadBarrier(ReadBarrier::Counted { id, holdings: holdings.into(), cut }));
}

impl Inventories {
    pub fn begin(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        site: SiteId,
        survey: Option<(LaneId, Offset)>,
    ) {
        if cx.topology().site(site).is_none() {
            return cx.finish(caller, Err(Error::Invalid("the cluster has no such site".into())));
        }
        let inventory = Inventory { site, nodes: BTreeMap::new(), cut: Arc::default() };
        let count = Count { id: cx.next_id(), inventory, survey, since: cx.now(), asking: Every::default() };
        self.0.insert(caller, count);
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.0.extract_if(callers, |_, _| true).for_each(drop);
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn receive(&mut self, from: NodeId, message: &ReadBarrier) {
        let ReadBarrier::Counted { id, holdings, cut } = message else { return };
        let is_for = |count: &&mut Count| count.id == *id && count.inventory.site == from.site;
        if let Some(Count { inventory, .. }) = self.0.values_mut().find(is_for) {
            inventory.nodes.insert(from, Holdings::clone(holdings));
            cut.iter().for_each(|cut| Arc::make_mut(&mut inventory.cut).join(cut));
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.0.retain(|&caller, count| {
            let id = count.id;
            let mut silent = count.inventory.silent(cx.topology());
            let is_done = silent.is_empty() || cx.now() > count.since + PATIENCE;
            if is_done {
                cx.finish(caller, Ok(Value::Inventory(count.inventory.clone().into()).into()));
            } else if count.asking.due(cx.now(), ASK_EVERY) {
                silent.sort_by_key(|&node| !cx.directory().is_up(node));
                for (at, node) in silent.into_iter().enumerate() {
                    cx.send(
                        node,
                        Message::ReadBarrier(ReadBarrier::Count {
                            id,
                            with_cut: at < CUTS,
                            survey: count.survey,
                        }),
                    );
                }
            }
            !is_done
        });
    }
}
