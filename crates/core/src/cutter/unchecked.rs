//! Holds back the logs that a node took before it had the revocations, unless their credentials pass.
//!
//! A site may have shown such a log before it heard of the revocation, and then been lost or restored. What its
//! readers wrote would wait for good, so a log is let in once one that is not barred depends on it. Clients state
//! their own dependencies, so that takes a writer who may write the same container, or whose node had shown them.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::access::Bearer;
use plait_model::{Container, Offset, Position};
use plait_protocol::wire::round::{Need, Offer};

/// The ends of the needs among `offers` that no cut may take.
pub fn barred(offers: &[(&Offer, Offset)], passes: impl Fn(Position, &Bearer) -> bool) -> BTreeSet<Position> {
    let needs = offers.iter().flat_map(|&(offer, _)| {
        offer.needs.iter().map(|(log, need)| (Position { lane: offer.lane, log: *log, end: need.end }, need))
    });
    let fails = |&(at, need): &(Position, &Need)| need.unchecked.as_deref().is_some_and(|it| !passes(at, it));
    let mut barred: BTreeMap<_, _> =
        needs.clone().filter(fails).map(|(at, it)| (at, &it.container)).collect();
    while !barred.is_empty() {
        let logs: BTreeSet<_> = barred.keys().map(|at| (at.lane, at.log)).collect();
        let before = barred.len();
        for (_, need) in needs.clone().filter(|(at, _)| !logs.contains(&(at.lane, at.log))) {
            let has_a_say = |container: &Option<Container>| !need.is_unproven || *container == need.container;
            for &read in &need.deps.positions {
                let log = Position { end: 0, ..read }..=read;
                barred.extract_if(log, |_, container| has_a_say(container)).for_each(drop);
            }
            if let Some(cut) = &need.deps.whole {
                barred.retain(|&at, container| !has_a_say(container) || !cut.contains(at));
            }
        }
        if barred.len() == before {
            break;
        }
    }
    barred.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use plait_model::{Deps, LaneId, LogId};

    use super::*;
    use plait_protocol::wire::round::NeedKind;

    /// Each chunk gives its log, whether a revoked user opened that there, its container, and the log that it read.
    fn barred_logs(chunks: &[(LogId, bool, u32, Option<LogId>)]) -> Vec<LogId> {
        let lane: LaneId = "00001c3c12c6a100".parse().unwrap();
        let need =
            |(end, &(log, is_revoked, container, read)): (Offset, &(LogId, bool, u32, Option<LogId>))| {
                let positions = read.map(|log| Position { lane, log, end: end - 1 }).into_iter().collect();
                let bearer = Bearer { name: "kim".into(), key: Default::default(), issued: 0 };
                let (deps, unchecked) = (Deps { positions, whole: None }, is_revoked.then(|| bearer.into()));
                let (from, kind, container) =
                    (end - 1, NeedKind::Plain, container.to_string().as_str().try_into().ok());
                (
                    log,
                    Need {
                        from,
                        end,
                        deps,
                        kind,
                        time: 0,
                        unchecked,
                        borrowed: None,
                        container,
                        is_unproven: true,
                        session: 0,
                    },
                )
            };
        let needs = (1..).zip(chunks).map(need).collect();
        let offer =
            Offer { lane, upto: 9, time: 0, times: Vec::new(), needs, only: None, furthest: Vec::new() };
        barred(&[(&offer, 9)], |_, _| false).iter().map(|at| at.log).collect()
    }

    #[test]
    fn a_reader_lets_in_what_it_has_read_and_all_before() {
        let chunks = [(1, true, 0, None), (2, true, 0, Some(1)), (3, true, 0, None), (4, false, 0, Some(2))];
        assert_eq!(barred_logs(&chunks), [3]);
    }

    #[test]
    fn no_barred_log_and_no_other_container_lets_anything_in() {
        assert_eq!(barred_logs(&[(1, true, 0, None), (2, true, 0, None), (2, false, 0, Some(1))]), [1, 2]);
        assert_eq!(barred_logs(&[(1, true, 0, None), (2, false, 1, Some(1))]), [1]);
    }
}
