//! Fetches the bytes that records name and a disk lacks, from any holder at any site.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use plait_model::batch::Batch;
use plait_model::disk::{Job, JobId, Lack};
use plait_model::{LaneId, NodeId, Offset, Ranges};

use crate::node::context::Context;
use crate::node::lane::RUN_BYTES;
use crate::wire::peer::{Channel, Message, RequestId};
use crate::wire::round::Presence;
use crate::wire::sweep::Sweep;
use crate::{Now, ms};

/// One sweep fetches this many runs of batches, each of about a megabyte at most.
const AT_ONCE: usize = 32;
const ANSWER_WITHIN: Duration = ms(3000);

struct Search {
    lack: Lack,
    /// The holders that have yet to be asked, the best last.
    holders: Vec<NodeId>,
    /// Each holder so far has answered.
    is_thorough: bool,
    /// No other can be hidden.
    sees_all: bool,
    overdue: Now,
}

#[derive(Default)]
pub struct Seeker {
    searches: BTreeMap<RequestId, Search>,
    /// Thinned batches that wait for the next sweep to store them.
    pub found: BTreeMap<LaneId, Vec<Batch>>,
}

impl Seeker {
    pub fn is_idle(&self) -> bool {
        self.searches.is_empty()
    }

    /// Those that are known to be gone come last, and the rest take turns, so that none keeps another out.
    pub fn seek(&mut self, cx: &mut Context, mut lacks: Vec<Lack>) {
        lacks.sort_by_cached_key(|lack| (is_gone(cx, lack), cx.random()));
        for lack in lacks.into_iter().take(if cx.disk.is_full() { 0 } else { AT_ONCE }) {
            let holders = cx
                .directory
                .holders(lack.lane)
                .filter(|(_, held)| held.bytes_within(lack.batches.clone()) > 0);
            let (mut holders, absent): (Vec<_>, Vec<_>) =
                holders.map(|(node, _)| node).partition(|&node| cx.directory.is_up(node));
            holders.sort_by_key(|&node| (node.site == cx.me.site, node.number ^ cx.me.number));
            let is_heard = |site| cx.directory.contacts().get(&site).is_some_and(|it| it.reachable);
            let sees_all = absent.iter().all(|&node| cx.directory.presence(node) == Presence::Gone)
                && cx.other_sites().all(|site| is_heard(site.id));
            self.go_on(cx, Search { lack, holders, is_thorough: true, sees_all, overdue: cx.now });
        }
    }

    fn go_on(&mut self, cx: &mut Context, mut search: Search) {
        let Lack { lane, batches, bytes } = &search.lack;
        if bytes.is_empty() {
        } else if let Some(holder) = search.holders.pop() {
            let id = cx.next_id();
            cx.send_on(holder, Channel::Bulk, Message::Sweep(Sweep::Seek { id, lack: search.lack.clone() }));
            self.searches.insert(id, Search { overdue: cx.now + ANSWER_WITHIN, ..search });
        } else if search.is_thorough
            && (search.sees_all || was_sought_in_vain(cx, &search.lack))
            && !is_gone(cx, &search.lack)
        {
            tracing::warn!(%lane, ?batches, bytes = bytes.bytes(), "a record names bytes that no holder has");
            cx.disk.thinning.gone.extend(bytes.iter().map(|range| (*lane, range)));
            if !self.found.contains_key(lane) {
                cx.disk.thinning.sought.remove(*lane, batches.clone());
            }
            cx.save_pledge();
        }
    }

    pub fn answered(&mut self, cx: &mut Context, id: RequestId, batches: Vec<(Offset, Bytes)>) {
        let Some(mut search) = self.searches.remove(&id) else { return };
        let Lack { lane, bytes: lacking, .. } = &mut search.lack;
        for (start, bytes) in batches {
            match Batch::parse_shipped(&bytes, *lane, start) {
                Ok(batch) => {
                    *lacking = lacking.without(&batch.remains().ranges);
                    add(self.found.entry(*lane).or_default(), batch);
                }
                Err(_) => search.is_thorough = false,
            }
        }
        self.go_on(cx, search);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let overdue: Vec<_> = self.searches.extract_if(.., |_, search| search.overdue <= cx.now).collect();
        overdue.into_iter().for_each(|(_, search)| self.go_on(cx, Search { is_thorough: false, ..search }));
    }
}

/// A disk takes one form of each batch at a time, and several holders may each have a part of it.
fn add(found: &mut Vec<Batch>, batch: Batch) {
    match found.iter_mut().find(|it| it.header.start == batch.header.start) {
        Some(same) => *same = Batch::thinned(&batch.outline(), &same.remains().with(&batch.remains())),
        None => found.push(batch),
    }
}

/// Whether other holders have asked everywhere for these bytes. Their word stands for the sites that this node
/// cannot ask, as its own would from before they fell silent.
fn was_sought_in_vain(cx: &Context, lack: &Lack) -> bool {
    let others =
        cx.directory.holders(lack.lane).filter(|&(node, _)| node != cx.me && cx.directory.is_up(node));
    let cards = others.filter_map(|(node, _)| Some(&cx.directory.listings().get(&node)?.card));
    let gone: Ranges = cards.flat_map(|card| card.gone.of(lack.lane).iter()).collect();
    lack.bytes.iter().all(|range| gone.covers(&range))
}

pub fn is_gone(cx: &Context, lack: &Lack) -> bool {
    lack.bytes.iter().all(|range| cx.disk.thinning.gone.of(lack.lane).covers(&range))
}

struct Supply {
    asker: (NodeId, RequestId),
    /// It has read the batches before these.
    lack: Lack,
    batches: Vec<(Offset, Bytes)>,
}

/// Answers other holders' searches.
#[derive(Default)]
pub struct Supplier(BTreeMap<JobId, Supply>);

impl Supplier {
    pub fn asked(&mut self, cx: &mut Context, asker: (NodeId, RequestId), lack: Lack) {
        self.read_on(cx, Supply { asker, lack, batches: Vec::new() });
    }

    fn read_on(&mut self, cx: &mut Context, supply: Supply) {
        let (Lack { lane, batches, .. }, (to, id)) = (&supply.lack, supply.asker);
        match cx.disk.held.get(lane).and_then(|held| held.within(batches.clone()).next()) {
            Some(range) => {
                let id = cx.next_id();
                cx.submit(Job::ReadBatches { id, lane: *lane, range, budget: RUN_BYTES });
                self.0.insert(id, supply);
            }
            None => {
                cx.send_on(to, Channel::Bulk, Message::Sweep(Sweep::Refill { id, batches: supply.batches }))
            }
        }
    }

    /// A read that fails goes unanswered, since the bytes may yet be there.
    pub fn read(&mut self, cx: &mut Context, job: JobId, batches: &[Batch]) {
        let (Some(mut supply), Some(last)) = (self.0.remove(&job), batches.last()) else { return };
        for batch in batches {
            let unwanted: Ranges = supply.lack.bytes.gaps(batch.header.data());
            let wanted = batch.remains().without(&unwanted);
            if !wanted.ranges.is_empty() {
                supply.batches.push((batch.header.start, Batch::thinned(&batch.outline(), &wanted).bytes));
            }
        }
        supply.lack.batches.start = last.header.end();
        self.read_on(cx, supply);
    }
}

#[cfg(test)]
mod tests {
    use plait_model::batch::HEADER;

    use super::*;

    #[test]
    fn the_parts_of_a_batch_from_two_holders_reach_the_disk_as_one() {
        let content = [&[0; HEADER][..], b"onetwosix"].concat();
        let whole = Batch::finish(LaneId(77), 0, content, &Default::default());
        let part = |wanted: &[Offset]| {
            let starts = wanted.iter().map(|word| whole.header.data().start + word * 3);
            let wanted: Ranges = starts.map(|start| start..start + 3).collect();
            Batch::thinned(&whole.outline(), &whole.remains().without(&wanted.gaps(whole.header.data())))
        };
        let mut found = Vec::new();
        add(&mut found, part(&[2]));
        add(&mut found, part(&[0]));
        assert_eq!(found.iter().map(|it| &it.bytes).collect::<Vec<_>>(), [&part(&[0, 2]).bytes]);
    }
}
