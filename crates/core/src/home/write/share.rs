//! Each writer's fair share of a link that cannot keep up with this node.
//!
//! While the shared lane is behind, writers above the share move to the bulk lane, so that lighter ones
//! stay fresh. They stay there for as long as they are heavy and any lane is behind. While all keep up, what they carry
//! shows how much a writer of small files can add without delaying anyone.

use std::time::Duration;

use plait_protocol::wire::wan::Class;
use plait_protocol::{Now, ms};

use crate::state::context::Context;
use crate::state::link_sharing;

/// Nobody who writes fewer bytes a second than this is heavy.
const LEAST_SHARE: u64 = 16 << 10;
/// A lane is behind when its backlog is this many seconds of what the link takes.
const BEHIND: f64 = 0.5;
/// A shared lane that is behind may only be waiting for bulk lanes to make way, and a writer that leaves
/// it lands behind those. So none leaves unless the lane is offered this many times what the link takes,
/// or is this many seconds behind. From then on they leave until it has caught up.
const OVERRUN: f64 = 1.75;
const FAR_BEHIND: f64 = 4.0;

/// An index that takes this long to get to an entry has no room for heavy writers in shared lanes.
const BUSY_INDEX: Duration = ms(250);

/// What a lane is offered is judged over this many seconds. Its backlog grows for as long as that takes.
const LATELY: f64 = 0.5;

/// A writer's bytes a second, over about the last second and over less.
#[derive(Default)]
pub struct Usage {
    rate: f64,
    lately: f64,
    at: Now,
}

impl Usage {
    pub fn rate(&self, now: Now) -> f64 {
        self.rate / (1.0 + (now - self.at).as_secs_f64())
    }

    fn lately(&self, now: Now) -> f64 {
        self.lately / (1.0 + (now - self.at).as_secs_f64() / LATELY)
    }

    /// Returns the rate before these bytes, so that one large write does not make a writer heavy.
    pub fn count(&mut self, now: Now, bytes: usize) -> f64 {
        let before = self.rate(now);
        self.lately = self.lately(now) + bytes as f64 / LATELY;
        (self.rate, self.at) = (before + bytes as f64, now);
        before
    }
}

/// The bytes a second up to which a writer has so small a part in an overload that it need not wait. That is an eighth
/// of the rate at which the average byte is written.
pub fn modest_rate(rates: impl Iterator<Item = f64> + Clone) -> f64 {
    rates.clone().map(|rate| rate * rate).sum::<f64>() / rates.sum::<f64>().max(1.0) / 8.0
}

#[derive(Clone, Copy, Default)]
pub struct Share {
    /// In bytes a second; `None` while the links keep up.
    level: Option<f64>,
    crowded: bool,
    /// The bytes a second that each link takes from this node, if all keep up and so does the index.
    pub carried: f64,
}

impl Share {
    /// Divides what the slowest link takes among writers with these usages, each in the bulk lane or not.
    pub fn renewed<'a>(self, cx: &Context, writers: impl Iterator<Item = (&'a Usage, bool)> + Clone) -> Self {
        let behind =
            cx.wan().links().filter(|link| Class::ALL.into_iter().any(|class| link.is_behind(class, BEHIND)));
        let Some(taken) = behind.map(|link| link.taken()).min() else {
            let links = cx.other_sites().filter_map(|site| cx.wan().links.get(&site.id));
            // A site that is out of reach takes nothing.
            let carried = links.map(|link| link.taken()).filter(|&taken| taken > 0).min();
            let carried = carried.filter(|_| cx.pressure().site(cx.now()) < BUSY_INDEX);
            return Self { carried: carried.unwrap_or(0) as f64, ..Self::default() };
        };
        let light: f64 =
            writers.clone().filter(|&(_, bulk)| !bulk).map(|(usage, _)| usage.lately(cx.now())).sum();
        let patience = if self.crowded || light > OVERRUN * taken as f64 { BEHIND } else { FAR_BEHIND };
        let claims = writers.map(|(usage, _)| (usage.rate(cx.now()) as u64, 1)).collect();
        Self {
            level: link_sharing::level(taken, claims).ok().map(|level| level.max(LEAST_SHARE) as f64),
            crowded: cx.wan().links().any(|link| link.is_behind(Class::Light, patience)),
            carried: 0.0,
        }
    }

    /// Whether a writer with this rate, which is in the bulk lane or not, belongs there.
    pub fn is_heavy(self, rate: f64, in_bulk: bool) -> bool {
        self.level
            .is_some_and(|level| if in_bulk { rate > level / 2.0 } else { self.crowded && rate > level })
    }
}
