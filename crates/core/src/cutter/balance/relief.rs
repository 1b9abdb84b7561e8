//! How much a node sheds when it cannot keep up.
//!
//! It may be the work that swamps it, and the same work would swamp the next. So it first gives back what it has
//! beyond the mean. Only if that does not help is its machine to blame, and it loses the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::{Now, ms};

use super::copies::{Duties, Shed};
use super::most_relieved;

/// A node that has lost all its copies looks idle. It takes none for this long.
const EMPTIED_FOR: Duration = ms(30_000);
/// One that has lost some has the first time to recover, and takes none for the second.
const TRIMMED_FOR: (Duration, Duration) = (ms(1500), ms(6000));
/// Losing fewer copies than this would not show.
const LEAST_TRIM: usize = 2;

/// When each node last had to shed all its copies, or some.
#[derive(Default)]
pub struct Relief {
    emptied: BTreeMap<NodeId, Now>,
    trimmed: BTreeMap<NodeId, Now>,
}

impl Relief {
    pub fn expire(&mut self, now: Now) {
        self.emptied.retain(|_, at| now < *at + EMPTIED_FOR);
        self.trimmed.retain(|_, at| now < *at + TRIMMED_FOR.1);
    }

    pub fn is_resting(&self, node: NodeId) -> bool {
        self.emptied.contains_key(&node) || self.trimmed.contains_key(&node)
    }

    /// One that `holds_up` a lane gets no second chance, since other sites' readers would wait for that.
    pub fn grant(&mut self, now: Now, node: NodeId, holds_up: bool, duties: &Duties) -> Option<Shed> {
        let has_room = self.emptied.len() < most_relieved(duties.nodes);
        if !(self.emptied.contains_key(&node) || (holds_up && has_room)) {
            if self.trimmed.get(&node).is_some_and(|&at| now < at + TRIMMED_FOR.0) {
                return None;
            }
            let count = duties.count(node);
            if count >= duties.mean() || !has_room {
                self.trimmed.insert(node, now);
                return Some(Shed::Several(count.saturating_sub(duties.mean()).max(LEAST_TRIM)));
            }
        }
        self.emptied.insert(node, now);
        Some(Shed::Several(usize::MAX))
    }
}
