//! The placed containers in a site's status, for people.

use bytesize::ByteSize;
use plait_model::status::{Placed, Status};

use super::view::verdict;
use crate::show::table;

fn row(placed: &Placed) -> [String; 6] {
    let state = match &placed.status {
        Some(status) => verdict(status),
        None => if placed.is_here { "NO ANSWER" } else { "not here" }.into(),
    };
    let bytes =
        |of: fn(&Status) -> u64| placed.status.as_ref().map_or("-".into(), |it| ByteSize(of(it)).to_string());
    let (held, overdue) = (bytes(Status::held_bytes), bytes(|it| it.floor.overdue_bytes));
    [placed.placement.to_string(), placed.containers.join(","), placed.sites.join(","), held, overdue, state]
}

pub fn describe(status: &Status) -> Vec<String> {
    let headings = ["PLACEMENT", "CONTAINERS", "SITES", "HOLDS", "OVERDUE", "STATE"];
    let misplaced = status.misplaced.iter().map(|container| {
        format!("MISPLACED: this site took writes to {container} before it knew its placement. `plait lost {container}` has them.")
    });
    let placed = (!status.placed.is_empty()).then(|| table(headings, status.placed.iter().map(row)));
    let old = status.placed.iter().filter(|it| it.has_old_copies).map(|it| {
        format!(
            "OLD COPIES: this site has disks from before it was taken away from {}. `plait lost` has what it took since. \
             Then `plait admin place --delete-old-copies` deletes it all.",
            it.containers.join(", ")
        )
    });
    placed.into_iter().chain(misplaced).chain(old).collect()
}
