//! For how long, in the order of keys, a path or a tree has had something in it.

use std::ops::Range;

use crate::{OrderKey, SessionId, Time, limits};

/// From an operation that made a name to the one that took it away, both included.
pub type Tenure = Range<OrderKey>;

/// The end of a tenure that goes on.
pub const NEVER: OrderKey = OrderKey { time: Time::MAX, session: SessionId::MAX };

/// Joins those that meet, and keeps the earliest page of them.
pub fn join(tenures: &mut Vec<Tenure>) {
    tenures.sort_unstable_by_key(|tenure| tenure.start);
    tenures.dedup_by(|later, earlier| {
        let meets = later.start <= earlier.end;
        if meets {
            earlier.end = earlier.end.max(later.end);
        }
        meets
    });
    tenures.truncate(limits::PAGE);
}

/// How far they reach from `since` without a break.
pub fn reach(mut tenures: Vec<Tenure>, since: OrderKey) -> OrderKey {
    join(&mut tenures);
    tenures.first().filter(|first| first.start <= since).map_or(since, |first| first.end.max(since))
}
