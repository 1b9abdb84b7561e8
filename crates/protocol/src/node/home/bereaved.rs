//! Finds the sessions that have written or seen something that the site can never show again, as after the
//! loss of all its disks. No view would keep their promises, so they end rather than wait for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{Cut, Position};

use crate::node::context::Context;
use crate::node::io::ConnId;
use crate::node::pace::Every;
use crate::node::round::voter::Voter;
use crate::wire::client::{Basis, Reply};
use crate::wire::round::Ticket;
use crate::{Error, Now, ms};

/// Only calls that have waited this long are looked into.
const SUSPECT_AFTER: Duration = ms(1000);
const REVIEW_EVERY: Duration = ms(250);

#[derive(Default)]
pub struct Bereaved {
    reviewing: Every,
    /// This node may only be behind, so each suspect waits for a round that begins later.
    suspects: BTreeMap<ConnId, Ticket>,
}

/// What the session's views must cover, and neither `cut` nor any disk has.
fn loss(cx: &Context, cut: &Cut, basis: &Basis) -> Option<&'static str> {
    let is_gone = |&own: &Position| {
        let last = own.end.saturating_sub(1);
        cut.upto(own.lane) < own.end
            && !cx.directory.is_authored(own.lane)
            && cx.directory.holders(own.lane).all(|(_, ranges)| ranges.run_from(last) <= last)
    };
    if basis.own.iter().any(is_gone) {
        Some("its site has lost every copy of writes that it had not flushed")
    } else if basis.marks.iter().any(|&mark| !cut.covers_name(mark)) {
        Some("its site has lost its disks, and no other site is known to have all that it had read")
    } else {
        None
    }
}

impl Bereaved {
    /// Ends the sessions of those `calls` that can never have a view, and gives their connections.
    /// Each comes with what its view must cover, and since when it has waited.
    pub fn review<'a>(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        calls: impl Iterator<Item = (ConnId, &'a Basis, Now)>,
    ) -> Vec<ConnId> {
        if !self.reviewing.due(cx.now, REVIEW_EVERY) {
            return Vec::new();
        }
        let Some((_, cut)) = &cx.cuts.published else { return Vec::new() };
        let mut losses: BTreeMap<_, _> = calls
            .filter(|&(.., since)| cx.now > since + SUSPECT_AFTER)
            .filter_map(|(conn, basis, _)| Some((conn, loss(cx, cut, basis)?)))
            .collect();
        self.suspects.retain(|conn, _| losses.contains_key(conn));
        losses.retain(|&conn, _| {
            let ticket = *self.suspects.entry(conn).or_insert_with(|| voter.draw_ticket(cx));
            voter.is_served(ticket) && voter.has_recalled_all()
        });
        for (&conn, loss) in &losses {
            cx.reply(conn, Reply::Rejected(Error::Ended(format!("{loss}; open a new session"))));
        }
        losses.into_keys().collect()
    }
}
