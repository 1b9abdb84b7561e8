//! Tells the account of history how short of room the disk and its site are.

use std::collections::BTreeSet;
use std::time::Duration;

use plait_protocol::ms;
use plait_protocol::wire::round::Room;

use super::is_scarce;
use crate::state::archive::Shortage;
use crate::state::context::Context;

/// A delete may be meant to make room even if it came this long before the node found its site full.
const FORESIGHT: Duration = ms(60_000);

pub fn review(cx: &mut Context) {
    let (space, shortage, now) = (cx.disk().space(), shortage(cx), cx.now());
    if cx.disk_mut().compaction.archive.review(space, shortage, now) {
        cx.save_pledge();
    }
}

fn shortage(cx: &Context) -> Shortage {
    if cx.disk().is_full() && cx.site_is_full() {
        let floor = cx.floor();
        let cut = floor.windows.own.before(cx.now(), FORESIGHT.min(floor.retention));
        Shortage::Full(cut.unwrap_or(&floor.pledge.retained.floor).time)
    } else if is_scarce(cx) && have_others_room(cx) {
        Shortage::Lone
    } else {
        Shortage::Ordinary
    }
}

fn have_others_room(cx: &Context) -> bool {
    let directory = cx.directory();
    let has_room =
        |&node: &_| cx.is_active(node) && directory.is_up(node) && directory.room(node) != Room::Scarce;
    let mut machines = BTreeSet::from([cx.machine(cx.me())]);
    cx.members().filter(has_room).filter(|&node| machines.insert(cx.machine(node))).nth(1).is_some()
}
