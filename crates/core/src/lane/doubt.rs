//! When a node's word on what its site has acknowledged counts again. The rule is in [`plait_model::status::Testimony`].
//!
//! The cutter's node runs a roundup whenever some node is in doubt and enough could answer. Once the published cut has all
//! that it found, nothing rests on the disks that those nodes had before.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_model::status::Testimony;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::roundup::{self, DoubtId};

use super::newcomers::Newcomers;
use super::roundup::Roundup;
use crate::round::arbiter::Arbiter;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

pub struct Doubts {
    roundup: Option<Roundup>,
    /// The doubts that are older than the roundup. It ends no others: some nodes may have answered before those began.
    earlier: BTreeMap<NodeId, DoubtId>,
    newcomers: Newcomers,
    arbiter: Arbiter,
    reviewing: Every,
}

fn clear(cx: &mut Context, node: NodeId, doubt: Option<DoubtId>) {
    cx.send(node, Message::Roundup(roundup::Roundup::Cleared(doubt)));
}

/// An operator gives their word that the site's disks are current.
pub fn vouch(cx: &mut Context) {
    cx.members().collect::<Vec<_>>().into_iter().for_each(|node| clear(cx, node, None));
}

impl Doubts {
    pub fn new(cx: &Context) -> Self {
        Self {
            roundup: None,
            earlier: BTreeMap::new(),
            newcomers: Newcomers::new(cx),
            arbiter: Arbiter::default(),
            reviewing: Every::default(),
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &roundup::Roundup) {
        self.newcomers.receive(cx, from, message);
        match *message {
            roundup::Roundup::Cleared(doubt) if from.site == cx.me().site => {
                cx.doubt_mut().take_if(|own| doubt.is_none_or(|doubt| doubt == *own));
            }
            roundup::Roundup::Certify { process } => self.arbiter.asked(cx, from, process),
            roundup::Roundup::Certified { process } => self.arbiter.certified(cx, from, process),
            _ => self.roundup.iter_mut().for_each(|roundup| roundup.receive(cx, from, message)),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) {
        if self.roundup.take_if(|roundup| roundup.advance(cx, voter)).is_some() {
            let doubts = std::mem::take(&mut self.earlier);
            doubts.into_iter().for_each(|(node, doubt)| clear(cx, node, Some(doubt)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &mut Voter) {
        self.arbiter.tick(cx, voter);
        self.newcomers.tick(cx, voter);
        if !self.reviewing.due(cx.now(), cx.pace().heartbeat) {
            return;
        }
        let is_wanted = voter.cutter() == Some(cx.me())
            && cx.is_caught_up()
            && cx.members().any(|node| cx.testimony(node) == Testimony::InDoubt)
            && cx.site().hiding(|node| cx.testimony(node)).is_empty();
        self.roundup = is_wanted.then(|| {
            self.roundup.take().unwrap_or_else(|| {
                let doubt = |node| Some((node, cx.directory().listings().get(&node)?.card.doubt?));
                self.earlier = cx.members().filter_map(doubt).collect();
                Roundup::to_end_doubts(cx)
            })
        });
    }
}
