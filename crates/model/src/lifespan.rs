//! For how long, in the order of keys, a path or a tree has had something in it.

use std::ops::Range;

use crate::{OrderKey, SessionId, Time, limits};

/// From an operation that made a name to the one that took it away, both included.
pub type Lifespan = Range<OrderKey>;

/// The end of a lifespan that goes on.
pub const NEVER: OrderKey = OrderKey { time: Time::MAX, session: SessionId::MAX };

/// Joins those that meet, and keeps the earliest page of them.
pub fn join(lifespans: &mut Vec<Lifespan>) {
    lifespans.sort_unstable_by_key(|lifespan| lifespan.start);
    lifespans.dedup_by(|later, earlier| {
        let meets = later.start <= earlier.end;
        if meets {
            earlier.end = earlier.end.max(later.end);
        }
        meets
    });
    lifespans.truncate(limits::PAGE);
}

/// How far they reach from `since` without a break.
pub fn reach(mut lifespans: Vec<Lifespan>, since: OrderKey) -> OrderKey {
    join(&mut lifespans);
    lifespans.first().filter(|first| first.start <= since).map_or(since, |first| first.end.max(since))
}
