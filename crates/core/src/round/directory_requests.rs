//! Paces the directory out of the cutter.
//!
//! It grows with every lane and range that a node holds. A new cutter that sent a large one to all nodes at
//! once would fall silent meanwhile, and be replaced by another that did the same. So it sends heavy news to
//! one node, with the names of the others that lack the same, and each passes it on to two.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::Now;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{News, ToVoter};

use crate::state::context::Context;

/// News of up to this many lanes and ranges goes anywhere at any time.
const LIGHT: u32 = 4000;
/// The time that the cutter allows for sending each entry of heavier news, and for its arrival.
const SENDING: Duration = Duration::from_micros(3);
const ARRIVING: Duration = Duration::from_micros(40);

/// The entries of `news`, or none if it is light.
fn burden(news: &News) -> u32 {
    let holdings = news.listings.iter().flat_map(|(_, listing)| listing.node_report.holdings.values());
    Some(holdings.map(|ranges| 1 + ranges.iter().count() as u32).sum())
        .filter(|&sum| sum > LIGHT)
        .unwrap_or(0)
}

/// What a poll carries of `news`. If that is heavy it only says so, and the nodes then ask.
pub fn for_all(news: News) -> News {
    if burden(&news) == 0 { news } else { News { since: news.upto, upto: news.upto, listings: Vec::new() } }
}

/// Keeps heavy news from being sent to one receiver again while it is on its way.
#[derive(Default)]
pub struct Underway {
    until: Now,
}

impl Underway {
    /// `news`, or word that there is none yet.
    pub fn pass(&mut self, now: Now, news: News) -> News {
        match self.admits(now, burden(&news)) {
            true => news,
            false => News { since: news.since, upto: news.since, listings: Vec::new() },
        }
    }

    fn admits(&mut self, now: Now, burden: u32) -> bool {
        let admits = now >= self.until || burden == 0;
        if admits {
            self.until = now + ARRIVING * burden;
        }
        admits
    }
}

/// The nodes that have asked for the directory, each with the step that it has.
#[derive(Default)]
pub struct DirectoryRequests {
    waiting: VecDeque<(NodeId, u64)>,
    underway: BTreeMap<NodeId, Underway>,
    busy_until: Now,
}

impl DirectoryRequests {
    pub fn ask(&mut self, node: NodeId, step: u64) {
        match self.waiting.iter_mut().find(|(other, _)| *other == node) {
            Some(waiting) => waiting.1 = step,
            None => self.waiting.push_back((node, step)),
        }
    }

    /// The next answer that may go now, and all that it is for. `since` gives the news after a step.
    pub fn next(&mut self, now: Now, since: impl Fn(u64) -> News) -> Option<(Vec<NodeId>, News)> {
        while let Some((first, step)) = self.waiting.pop_front_if(|_| now >= self.busy_until) {
            let (news, mut nodes) = (since(step), vec![first]);
            let burden = burden(&news);
            if burden > 0 {
                nodes.extend(self.waiting.iter().filter(|it| it.1 == step).map(|it| it.0));
                self.waiting.retain(|it| it.1 != step);
            }
            nodes.retain(|&node| self.underway.entry(node).or_default().admits(now, burden));
            if news.upto > news.since && !nodes.is_empty() {
                self.busy_until = now + SENDING * burden;
                return Some((nodes, news));
            }
        }
        None
    }
}

/// Sends `news` to the first of `nodes`, for it to pass on to the others.
pub fn send(cx: &mut Context, term: u64, news: News, nodes: &[NodeId]) {
    if let [first, onward @ ..] = nodes {
        cx.send(*first, Message::ToVoter(ToVoter::Directory { term, news, onward: onward.to_vec() }));
    }
}

pub fn pass_on(cx: &mut Context, term: u64, news: &News, onward: &[NodeId]) {
    for half in onward.chunks(onward.len().div_ceil(2).max(1)) {
        send(cx, term, news.clone(), half);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use plait_model::{LaneId, Ranges, SiteId};

    use super::*;
    use plait_protocol::ms;
    use plait_protocol::wire::round::{Listing, NodeReport};

    fn node(number: u16) -> NodeId {
        NodeId { site: SiteId(0), number }
    }

    fn news(since: u64, ranges: u64) -> News {
        let ranges: Ranges = (0..ranges).map(|at| 2 * at..2 * at + 1).collect();
        let node_report =
            Arc::new(NodeReport { holdings: [(LaneId(1), ranges)].into(), ..NodeReport::default() });
        News { since, upto: 9, listings: vec![(node(0), Listing { node_report, ..Listing::default() })] }
    }

    /// Who is answered in each of 100 ticks, while three nodes with these steps keep asking.
    fn answered(ranges: u64, steps: [u64; 3]) -> Vec<(u64, Vec<u16>)> {
        let (mut directory_requests, mut answered) = (DirectoryRequests::default(), Vec::new());
        for tick in 0..100 {
            (0..3).for_each(|number| directory_requests.ask(node(number), steps[usize::from(number)]));
            while let Some((to, _)) = directory_requests.next(ms(20 * tick), |since| news(since, ranges)) {
                answered.push((tick, to.iter().map(|node| node.number).collect()));
            }
        }
        answered
    }

    #[test]
    fn a_light_directory_goes_to_all_who_ask_at_once() {
        assert_eq!(answered(100, [0; 3]).len(), 300);
        assert_eq!(for_all(news(0, 100)).listings.len(), 1);
    }

    #[test]
    fn a_heavy_directory_goes_to_one_node_at_a_time_and_is_not_repeated_on_its_way() {
        assert_eq!(answered(99_999, [0, 1, 2]), [(0, vec![0]), (15, vec![1]), (30, vec![2])]);
        assert_eq!(answered(99_999, [0, 1, 0]), [(0, vec![0, 2]), (15, vec![1])]);
        let told = for_all(news(0, 99_999));
        assert_eq!((told.since, told.upto, told.listings.len()), (9, 9, 0));
    }
}
