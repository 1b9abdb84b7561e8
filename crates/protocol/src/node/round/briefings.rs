//! Paces the directory out of the cutter.
//!
//! It grows with every lane and range that a node holds. A new cutter that sent a large one to all nodes at
//! once would fall silent meanwhile, and be replaced by another that did the same.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plait_model::NodeId;

use crate::Now;
use crate::wire::round::News;

/// News of up to this many lanes and ranges goes anywhere at any time.
const LIGHT: u32 = 4000;
/// The time that the cutter allows for sending each entry of heavier news, and for its arrival.
const SENDING: Duration = Duration::from_micros(3);
const ARRIVING: Duration = Duration::from_micros(40);

/// The entries of `news`, or none if it is light.
fn burden(news: &News) -> u32 {
    let holdings = news.listings.iter().flat_map(|(_, listing)| listing.card.holdings.values());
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
        if now < self.until && burden(&news) > 0 {
            return News { since: news.since, upto: news.since, listings: Vec::new() };
        }
        self.until = now + ARRIVING * burden(&news);
        news
    }
}

/// The nodes that have asked for the directory, each with the step that it has.
#[derive(Default)]
pub struct Briefings {
    waiting: VecDeque<(NodeId, u64)>,
    underway: BTreeMap<NodeId, Underway>,
    busy_until: Now,
}

impl Briefings {
    pub fn ask(&mut self, node: NodeId, step: u64) {
        match self.waiting.iter_mut().find(|(other, _)| *other == node) {
            Some(waiting) => waiting.1 = step,
            None => self.waiting.push_back((node, step)),
        }
    }

    /// The next answer that may go now. `since` gives the news after a step.
    pub fn next(&mut self, now: Now, since: impl Fn(u64) -> News) -> Option<(NodeId, News)> {
        while let Some((node, step)) = self.waiting.pop_front_if(|_| now >= self.busy_until) {
            let news = self.underway.entry(node).or_default().pass(now, since(step));
            if news.upto > news.since {
                self.busy_until = now + SENDING * burden(&news);
                return Some((node, news));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use plait_model::{LaneId, Ranges, SiteId};

    use super::*;
    use crate::ms;
    use crate::wire::round::{Card, Listing};

    fn node(number: u16) -> NodeId {
        NodeId { site: SiteId(0), number }
    }

    fn news(since: u64, ranges: u64) -> News {
        let ranges: Ranges = (0..ranges).map(|at| 2 * at..2 * at + 1).collect();
        let card = Arc::new(Card { holdings: [(LaneId(1), ranges)].into(), ..Card::default() });
        News { since, upto: 9, listings: vec![(node(0), Listing { card, ..Listing::default() })] }
    }

    /// Who is answered in each of 100 ticks, while three nodes keep asking.
    fn answered(ranges: u64) -> Vec<(u64, u16)> {
        let (mut briefings, mut answered) = (Briefings::default(), Vec::new());
        for tick in 0..100 {
            (0..3).for_each(|number| briefings.ask(node(number), 0));
            while let Some((to, _)) = briefings.next(ms(20 * tick), |since| news(since, ranges)) {
                answered.push((tick, to.number));
            }
        }
        answered
    }

    #[test]
    fn a_light_directory_goes_to_all_who_ask_at_once() {
        assert_eq!(answered(100).len(), 300);
        assert_eq!(for_all(news(0, 100)).listings.len(), 1);
    }

    #[test]
    fn a_heavy_directory_goes_to_one_node_at_a_time_and_is_not_repeated_on_its_way() {
        assert_eq!(answered(99_999), [(0, 0), (15, 1), (30, 2)]);
        let told = for_all(news(0, 99_999));
        assert_eq!((told.since, told.upto, told.listings.len()), (9, 9, 0));
    }
}
