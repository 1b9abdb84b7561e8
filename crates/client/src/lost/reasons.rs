//! Why a write does not show. For one that is held back, the status says that, and whether it is only on its way.

use std::collections::BTreeMap;

use plait_model::lost::{Group, Hidden};
use plait_model::status::{HeldBack, MOST_LISTED, Status};
use plait_model::{LogId, Position};

/// A log that has stood still for less than this many seconds is on its way.
const STUCK_S: f64 = 2.0;

const VOID: &str = "its file was replaced, rewritten, deleted or renamed while it was open";
const PARTIAL: &str = "some of its bytes were declared lost, and the copy has the rest";
const DISPLACED: &str = "a directory was renamed or copied onto its own at that moment, with a file of the same name, or another site made a database there";
const BEATEN: &str = "another site made a conditional write of the same file at that moment, which won";
const REVOKED: &str = "withheld, because its credentials were revoked: it may be the work of an intruder";
const STRANDED: &str = "held back, because it follows writes that were lost with their site";
const DROPPED: &str = "dropped with a rename or a copy that came late, and may never have been acknowledged";
const HELD: &str = "held back";
const GAPS: &str = "some of its bytes are lost, and the copy has the rest";

pub struct Reasons {
    /// By lane and log. `None` for one that is on its way.
    listed: BTreeMap<(String, LogId), Option<String>>,
    /// The status has left some out. Otherwise the others have been released, or end in a change that is unfinished.
    is_partial: bool,
}

pub fn tells_of_gaps(why: &str) -> bool {
    why == PARTIAL || why.ends_with(GAPS)
}

fn awaited(log: &HeldBack) -> String {
    match (log.lacks.first(), log.waits_for.first()) {
        (Some(bytes), _) => format!("{HELD}, because it names freed bytes of lane {}", bytes.lane),
        (None, Some(cause)) => {
            format!(
                "{HELD}, because it follows writes at {} (lane {}) that do not show",
                cause.node, cause.lane
            )
        }
        (None, None) => HELD.into(),
    }
}

impl From<Status> for Reasons {
    fn from(Status { held_back, stranded, dropped, unshown, .. }: Status) -> Self {
        let is_partial =
            [held_back.len(), stranded.len(), dropped.len(), unshown.len()].contains(&MOST_LISTED);
        let mut listed = BTreeMap::new();
        for log in held_back {
            let why = (log.held_s >= STUCK_S).then(|| awaited(&log));
            listed.insert((log.lane, log.log), why);
        }
        for (logs, why) in [(stranded, STRANDED), (dropped, DROPPED)] {
            listed.extend(logs.into_iter().map(|it| ((it.lane, it.log), Some(why.into()))));
        }
        listed.extend(unshown.into_iter().map(|it| ((it.lane, it.log), Some(REVOKED.into()))));
        Self { listed, is_partial }
    }
}

impl Reasons {
    /// `None` if it is not to be listed.
    pub fn of(&self, hidden: &Hidden) -> Option<String> {
        let mut why = match hidden.group {
            Group::Unsaved => vec![hidden.unsaved.as_ref()?.1.clone()],
            Group::Void { .. } => vec![VOID.into()],
            Group::Partial(_) => vec![PARTIAL.into()],
            Group::Beaten(_) => vec![BEATEN.into()],
            Group::Displaced(_) => vec![DISPLACED.into()],
            Group::Held { .. } | Group::Misplaced(_) => Vec::new(),
        };
        if hidden.is_held {
            why.push(self.of_log(hidden.position)?);
        }
        why.extend((hidden.has_gaps && !matches!(hidden.group, Group::Partial(_))).then(|| GAPS.into()));
        Some(why.join("; "))
    }

    fn of_log(&self, Position { lane, log, .. }: Position) -> Option<String> {
        self.listed.get(&(lane.to_string(), log)).cloned().unwrap_or(self.is_partial.then(|| HELD.into()))
    }
}
