//! The cutter's division of each link among the site's nodes.
//!
//! An operator's cap binds all classes. A link's own limit is unknown, and shows only when a class runs
//! late. The link is then full, so its present use tells its size, and the classes below make way.

use plait_model::SiteId;
use plait_protocol::wire::wan::{Class, Demand, Demands, Ration};

use super::context::Context;

/// A full link is rationed as if it were this much larger, so that use can grow to its real size.
const HEADROOM: f64 = 1.1;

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
pub fn even(to: SiteId, total: u64, nodes: usize) -> Ration {
    Ration { to, from: Class::Urgent, level: 0, spare: total / (nodes.max(1) * Class::ALL.len()) as u64 }
}

fn divide(to: SiteId, from: Class, total: u64, nodes: usize, demands: &[(Class, Demand)]) -> Ration {
    let claims = demands.iter().map(|(class, demand)| (demand.wanted, class.weight()));
    match level(total, claims.filter(|&(wanted, _)| wanted > 0).collect()) {
        Ok(level) => Ration { to, from, level, spare: 0 },
        Err(left) => Ration { from, level: total, ..even(to, left, nodes) },
    }
}

pub fn rations<'a>(cx: &Context, reports: impl Iterator<Item = &'a Demands> + Clone) -> Vec<Ration> {
    let (mut rations, nodes) = (Vec::new(), cx.members().count());
    for to in cx.other_sites().map(|site| site.id) {
        let each = reports.clone().filter_map(|demands| demands.get(&to));
        let demands: Vec<_> = each.flat_map(|&demands| Class::ALL.into_iter().zip(demands)).collect();
        if let Some(cap) = cx.topology().cap(cx.me().site, to) {
            rations.push(divide(to, Class::Urgent, cap, nodes, &demands));
        }
        let late = demands.iter().filter(|(_, demand)| demand.late).map(|&(class, _)| class).min();
        if let Some(below) = late.and_then(|late| Class::ALL.into_iter().find(|&class| class > late)) {
            let used: f64 = demands.iter().map(|(_, demand)| demand.used as f64).sum();
            rations.push(divide(to, below, (used * HEADROOM) as u64, nodes, &demands));
        }
    }
    rations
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
