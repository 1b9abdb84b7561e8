//! Fetches the bytes that records name and a disk lacks, from any holder at any site. History comes only from its own.
//!
//! It asks for as much at a time as comes within a second, and keeps an answer however late that is.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::disk::Lack;
use plait_model::{LaneId, NodeId, Ranges, SiteId};
use plait_protocol::wire::peer::{Channel, Message, RequestId};
use plait_protocol::wire::sweep::{Refill, Sweep};
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// The most searches at a time, each for about a megabyte at most.
pub const MOST_AT_ONCE: usize = 32;
/// No search begins while this much waits for the disk, or this long after the sweep that found its lack.
const MOST_FOUND: usize = 32 << 20;
const BEGIN_WITHIN: Duration = ms(2000);
const PROMPTLY: Duration = ms(1000);
const LEAST_PATIENCE: Duration = ms(3000);

struct Search {
    lack: Lack,
    /// The holders that have yet to be asked, the best last.
    holders: Vec<NodeId>,
    /// Each holder so far has given all that it has.
    is_thorough: bool,
    /// No other can be hidden.
    sees_all: bool,
}

/// The question to a search's present holder.
struct Asked {
    at: Now,
    holder: NodeId,
    process: Option<u64>,
}

#[derive(Default)]
pub struct Seeker {
    /// What is not sought yet, the first last, and until when a search for it may begin.
    waiting: (Vec<Lack>, Now),
    searches: BTreeMap<RequestId, (Search, Asked)>,
    /// How many more than one may be under way.
    window: usize,
    /// What the last answer took, but for any partition that it waited out.
    latency: Duration,
    /// When each other site was last out of reach.
    silent: BTreeMap<SiteId, Now>,
    /// Compacted batches that wait for the next sweep to store them, and their size.
    found: (BTreeMap<LaneId, Vec<Batch>>, usize),
    /// Bytes have been found, or found to be gone, since the last sweep.
    pub has_news: bool,
}

impl Seeker {
    /// Whether it has begun all searches that it will, and has no answers to expect in a moment.
    pub fn is_idle(&self, now: Now) -> bool {
        now >= self.waiting.1 || (self.waiting.0.is_empty() && self.searches.is_empty())
    }

    /// Leaves out the batches that the disk has lost since they came. No sweep would know of them, or free them.
    pub fn take_found(&mut self, cx: &Context) -> BTreeMap<LaneId, Vec<Batch>> {
        self.has_news = false;
        let mut found = std::mem::take(&mut self.found).0;
        found.values_mut().for_each(|batches| batches.retain(|it| is_held(cx, it)));
        found
    }

    /// Those that are known to be gone come last, and the rest take turns, so that none keeps another out.
    pub fn seek(&mut self, cx: &mut Context, mut lacks: Vec<Lack>) {
        // A full disk only finds out whether the bytes still exist.
        lacks.retain(|lack| !(cx.disk().is_full() && is_on_offer(cx, lack)));
        lacks.sort_by_cached_key(|lack| (!is_gone(cx, lack), !lack.is_archived, cx.random()));
        let gone = lacks.partition_point(|lack| is_gone(cx, lack));
        lacks.drain(..gone.saturating_sub(MOST_AT_ONCE));
        self.waiting = (lacks, cx.now() + BEGIN_WITHIN);
        self.begin_some(cx);
    }

    fn begin_some(&mut self, cx: &mut Context) {
        if cx.now() >= self.waiting.1 || self.found.1 >= MOST_FOUND {
            self.waiting.0.clear();
        }
        while self.searches.len() <= self.window
            && let Some(lack) = self.waiting.0.pop()
        {
            let is_same = |it: &Search| it.lack.lane == lack.lane && it.lack.batches == lack.batches;
            if self.searches.values().any(|(search, _)| is_same(search)) {
                continue;
            }
            let holders = cx
                .directory()
                .holders(lack.lane)
                .filter(|(node, _)| !lack.is_archived || *node != cx.me())
                .filter(|(node, _)| !lack.is_history || node.site == cx.me().site)
                .filter(|(_, held)| held.bytes_within(lack.batches.clone()) > 0);
            let (mut holders, absent): (Vec<_>, Vec<_>) =
                holders.map(|(node, _)| node).partition(|&node| cx.directory().is_up(node));
            holders.sort_by_key(|&node| (node.site == cx.me().site, node.number ^ cx.me().number));
            let sees_all = absent.is_empty()
                && match lack.is_history {
                    true => cx.members().all(|node| has_spoken(cx, node)),
                    false => knows_every_node_report(cx),
                };
            self.go_on(cx, Search { lack, holders, is_thorough: true, sees_all });
        }
    }

    fn go_on(&mut self, cx: &mut Context, mut search: Search) {
        // Each that has fallen silent since the search began would cost a whole time-out.
        while search.holders.pop_if(|holder| !cx.directory().is_up(*holder)).is_some() {
            search.is_thorough = false;
        }
        let Lack { lane, batches, bytes, .. } = &search.lack;
        if bytes.is_empty() {
        } else if let Some(holder) = search.holders.pop() {
            let id = cx.next_id();
            let seek = Sweep::Seek { id, asked: cx.now(), lack: search.lack.clone() };
            cx.send_on(holder, Channel::Bulk, Message::Sweep(seek));
            self.searches
                .insert(id, (search, Asked { at: cx.now(), holder, process: process_of(cx, holder) }));
        } else if search.lack.is_archived {
            if search.is_thorough && search.sees_all {
                cx.disk_mut().compaction.give_up_archived(&search.lack);
            }
        } else if search.is_thorough
            && (search.sees_all || was_sought_in_vain(cx, &search.lack))
            && !is_gone(cx, &search.lack)
        {
            // A site whose floor is behind also seeks what the others have rightly freed.
            tracing::info!(%lane, ?batches, bytes = bytes.bytes(), "no holder has these bytes; the status lists them as missing if a file needs them");
            cx.disk_mut().compaction.gone.extend(bytes.iter().map(|range| (*lane, range)));
            self.has_news = true;
        }
    }

    pub fn answered(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        Refill { id, asked, lane, batches, is_all }: Refill,
    ) {
        let mut search = self.searches.remove(&id).map(|(search, _)| search);
        // Only an answer with data says anything of the link. One to an earlier process may seem to be from later.
        if !batches.is_empty() && asked <= cx.now() {
            self.latency = cx.now() - self.silent.get(&from.site).map_or(asked, |&until| until.max(asked));
        }
        self.window = match cx.now() < asked + PROMPTLY {
            true => (self.window + 1).min(MOST_AT_ONCE - 1),
            false => self.window / 2,
        };
        let wanted = search.as_ref().map_or(0, |it| it.lack.bytes.bytes());
        for (start, bytes) in batches {
            let batch = Batch::parse_shipped(&bytes, lane, start).ok();
            if let Some(search) = &mut search {
                search.is_thorough &= batch.is_some();
                batch
                    .iter()
                    .for_each(|it| search.lack.bytes = search.lack.bytes.without(&it.remains().ranges));
            }
            if let Some(batch) =
                batch.filter(|it| is_held(cx, it) && cx.disk().takes_foreign(self.found.1 as u64))
            {
                (self.found.1, self.has_news) = (self.found.1 + bytes.len(), true);
                add(self.found.0.entry(lane).or_default(), batch);
            }
        }
        if let Some(mut search) = search {
            if !is_all && cx.disk().is_full() && search.lack.bytes.bytes() < wanted {
                // A full disk may keep none of it, so its next search would get no further than this one.
                search.lack.bytes = offers(cx, lane).fold(search.lack.bytes, |rest, it| rest.without(&it));
                search.holders.push(from);
            } else {
                search.is_thorough &= is_all;
            }
            self.go_on(cx, search);
        }
        self.begin_some(cx);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let silent = cx.directory().contacts().iter().filter(|(_, contact)| !contact.reachable);
        self.silent.extend(silent.map(|(&site, _)| (site, cx.now())));
        // Only a process that can still answer gets the time that a slow link needs.
        let is_overdue = |asked: &Asked| {
            let is_gone = process_of(cx, asked.holder) != asked.process;
            cx.now() >= asked.at + LEAST_PATIENCE && (is_gone || cx.now() >= asked.at + self.latency * 3)
        };
        let overdue: Vec<_> = self.searches.extract_if(.., |_, it| is_overdue(&it.1)).collect();
        for (_, (search, _)) in overdue {
            self.window /= 2;
            self.go_on(cx, Search { is_thorough: false, ..search });
        }
        self.begin_some(cx);
    }
}

fn is_held(cx: &Context, Batch { header, .. }: &Batch) -> bool {
    cx.disk().holds(header.lane, &(header.start..header.end()))
}

/// The incarnation of a node that is up.
fn process_of(cx: &Context, node: NodeId) -> Option<u64> {
    cx.directory()
        .listings()
        .get(&node)
        .filter(|_| cx.directory().is_up(node))
        .map(|it| it.node_report.incarnation)
}

/// What each other live holder says that it has.
fn offers(cx: &Context, lane: LaneId) -> impl Iterator<Item = Ranges> {
    let others =
        cx.directory().holders(lane).filter(|&(node, _)| node != cx.me() && cx.directory().is_up(node));
    others.map(move |(node, held)| held.without(&cx.directory().listings()[&node].node_report.lacks(lane)))
}

fn is_on_offer(cx: &Context, lack: &Lack) -> bool {
    offers(cx, lack.lane).any(|copies| copies.covers(&lack.batches))
}

/// Whether the node has said what it holds. After a site's restart, those that have yet to start are listed with empty
/// node reports.
fn has_spoken(cx: &Context, node: NodeId) -> bool {
    cx.directory().listings().get(&node).is_some_and(|it| !it.node_report.lanes.is_empty())
}

/// Whether every site is heard, and each of its nodes has spoken.
fn knows_every_node_report(cx: &Context) -> bool {
    cx.other_sites().all(|site| cx.directory().contacts().get(&site.id).is_some_and(|it| it.reachable))
        && cx.topology().live_sites().flat_map(|site| site.member_ids()).all(|node| has_spoken(cx, node))
}

/// A disk takes one form of each batch at a time, and several holders may each have a part of it.
fn add(found: &mut Vec<Batch>, batch: Batch) {
    match found.iter_mut().find(|it| it.header.start == batch.header.start) {
        Some(same) => *same = Batch::compacted(&batch.outline(), &same.remains().with(&batch.remains())),
        None => found.push(batch),
    }
}

/// Whether other holders have asked everywhere for these bytes. Their word stands for the sites that this node
/// cannot ask, as its own would from before they fell silent.
fn was_sought_in_vain(cx: &Context, lack: &Lack) -> bool {
    let others =
        cx.directory().holders(lack.lane).filter(|&(node, _)| node != cx.me() && cx.directory().is_up(node));
    let node_reports =
        others.filter_map(|(node, _)| Some(&cx.directory().listings().get(&node)?.node_report));
    let gone: Ranges = node_reports.flat_map(|node_report| node_report.gone.of(lack.lane).iter()).collect();
    lack.bytes.iter().all(|range| gone.covers(&range))
}

pub fn is_gone(cx: &Context, lack: &Lack) -> bool {
    lack.bytes.iter().all(|range| cx.disk().compaction.gone.of(lack.lane).covers(&range))
}

#[cfg(test)]
mod tests {
    use plait_model::Offset;
    use plait_model::batch::HEADER;

    use super::*;

    #[test]
    fn the_parts_of_a_batch_from_two_holders_reach_the_disk_as_one() {
        let content = [&[0; HEADER][..], b"onetwosix"].concat();
        let whole = Batch::finish(LaneId(77), 0, content, &Default::default());
        let part = |wanted: &[Offset]| {
            let starts = wanted.iter().map(|word| whole.header.data().start + word * 3);
            let wanted: Ranges = starts.map(|start| start..start + 3).collect();
            Batch::compacted(&whole.outline(), &whole.remains().without(&wanted.gaps(whole.header.data())))
        };
        let mut found = Vec::new();
        add(&mut found, part(&[2]));
        add(&mut found, part(&[0]));
        assert_eq!(found.iter().map(|it| &it.bytes).collect::<Vec<_>>(), [&part(&[0, 2]).bytes]);
    }
}
