//! The cutter's division of each link among the site's nodes.
//!
//! An operator's cap binds all classes. A link's own limit is unknown, and shows only when a class runs
//! late. The link is then full, so its present use tells its size, and the classes below make way. At a large site some
//! node is always late for a reason of its own. So the site goes by that only if many are, and each node by its own.

use plait_model::SiteId;
use plait_protocol::wire::wan::{BandwidthShare, Class, Demand, Demands};

use super::context::Context;

/// A full link is throttled as if it were this much larger, so that use can grow to its real size.
const HEADROOM: f64 = 1.1;
/// A link is full if the late nodes are one in so many of its users, or send that part of its traffic.
const LATE_ONE_IN: u64 = 3;

/// The highest level at which `total` is enough, if each `(wanted, weight)` gets what it wants up to
/// the level times its weight. `Err` has what is left over when all can have what they want.
pub fn level(total: u64, mut claims: Vec<(u64, u64)>) -> Result<u64, u64> {
    claims.sort_unstable_by_key(|&(wanted, weight)| wanted / weight);
    let (mut left, mut weights) = (total, claims.iter().map(|&(_, weight)| weight).sum::<u64>());
    for (wanted, weight) in claims {
        if wanted.div_ceil(weight) > left / weights {
            return Ok(left / weights);
        }
        (left, weights) = (left - wanted, weights - weight);
    }
    Err(left)
}

/// The same for every node and class, whatever they want.
pub fn even(to: SiteId, total: u64, nodes: usize) -> BandwidthShare {
    BandwidthShare {
        to,
        from: Class::Urgent,
        level: 0,
        spare: total / (nodes.max(1) * Class::ALL.len()) as u64,
    }
}

fn divide(to: SiteId, from: Class, total: u64, nodes: usize, demands: &[(Class, Demand)]) -> BandwidthShare {
    let claims = demands.iter().map(|(class, demand)| (demand.wanted, class.weight()));
    match level(total, claims.filter(|&(wanted, _)| wanted > 0).collect()) {
        Ok(level) => BandwidthShare { to, from, level, spare: 0 },
        Err(left) => BandwidthShare { from, level: total, ..even(to, left, nodes) },
    }
}

fn classed<'a>(nodes: impl Iterator<Item = &'a [Demand; 4]>) -> Vec<(Class, Demand)> {
    nodes.flat_map(|&demands| Class::ALL.into_iter().zip(demands)).collect()
}

fn is_full<'a>(nodes: impl Iterator<Item = &'a [Demand; 4]> + Clone) -> bool {
    let used = |demands: &[Demand; 4]| demands.iter().map(|demand| demand.used).sum::<u64>();
    let late = nodes.clone().filter(|demands| demands.iter().any(|demand| demand.late));
    LATE_ONE_IN * late.clone().count() as u64 >= nodes.clone().filter(|it| used(it) > 0).count() as u64
        || LATE_ONE_IN * late.map(used).sum::<u64>() >= nodes.map(used).sum()
}

/// For the classes below the first that is late at one of these nodes, of which a site has `members`.
pub fn making_way<'a>(
    to: SiteId,
    members: usize,
    nodes: impl Iterator<Item = &'a [Demand; 4]>,
) -> Option<BandwidthShare> {
    let demands = classed(nodes);
    let late = demands.iter().filter(|(_, demand)| demand.late).map(|&(class, _)| class).min()?;
    let below = Class::ALL.into_iter().find(|&class| class > late)?;
    let used: f64 = demands.iter().map(|(_, demand)| demand.used as f64).sum();
    Some(divide(to, below, (used * HEADROOM) as u64, members, &demands))
}

pub fn bandwidth_shares<'a>(
    cx: &Context,
    reports: impl Iterator<Item = &'a Demands> + Clone,
) -> Vec<BandwidthShare> {
    let (mut bandwidth_shares, members) = (Vec::new(), cx.members().count());
    for to in cx.other_sites().map(|site| site.id) {
        let nodes = reports.clone().filter_map(|demands| demands.get(&to));
        if let Some(cap) = cx.topology().cap(cx.me().site, to) {
            bandwidth_shares.push(divide(to, Class::Urgent, cap, members, &classed(nodes.clone())));
        }
        if is_full(nodes.clone()) {
            bandwidth_shares.extend(making_way(to, members, nodes));
        }
    }
    bandwidth_shares
}

#[cfg(test)]
mod tests {
    use super::level;

    #[test]
    fn modest_claims_are_met_and_the_rest_is_shared_by_weight() {
        assert_eq!(level(1000, vec![(5000, 1), (100, 64), (5000, 8)]), Ok(100));
        assert_eq!(level(1000, vec![(300, 1), (100, 64)]), Err(600));
        assert_eq!(level(0, vec![(1, 64)]), Ok(0));
    }
}
