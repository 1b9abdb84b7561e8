//! When a node's word on what its site has acknowledged counts again. The rule is in [`plait_model::status::Testimony`].
//!
//! The cutter's node runs a roundup whenever some node is in doubt and enough could answer. Once the published cut has all
//! that it found, nothing rests on the disks that those nodes had before.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_model::status::Testimony;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::roundup::{self, DoubtId};

use super::roundup::Roundup;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

pub struct Doubts {
    roundup: Option<Roundup>,
    /// The doubts that are older than the roundup. It ends no others: some nodes may have answered before those began.
    earlier: BTreeMap<NodeId, DoubtId>,
    /// How long the site's list of nodes was when last seen. It only grows.
    listed: usize,
    /// The nodes that have been added since this process began, and the first process of each that it heard of.
    added: BTreeMap<NodeId, Option<u64>>,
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
            listed: cx.site().nodes.len(),
            added: BTreeMap::new(),
            reviewing: Every::default(),
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &roundup::Roundup) {
        match *message {
            roundup::Roundup::Cleared(doubt) if from.site == cx.me().site => {
                cx.doubt_mut().take_if(|own| doubt.is_none_or(|doubt| doubt == *own));
            }
            _ => self.roundup.iter_mut().for_each(|roundup| roundup.receive(cx, from, message)),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) {
        if self.roundup.take_if(|roundup| roundup.advance(cx, voter)).is_some() {
            let doubts = std::mem::take(&mut self.earlier);
            doubts.into_iter().for_each(|(node, doubt)| clear(cx, node, Some(doubt)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let site = cx.me().site;
        let added = cx.site().nodes.iter().skip(self.listed).map(|it| NodeId { site, number: it.number });
        self.added.extend(added.map(|node| (node, None)));
        self.listed = cx.site().nodes.len();
        if !self.reviewing.due(cx.now(), cx.pace().heartbeat) {
            return;
        }
        self.clear_newcomers(cx);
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

    /// A node's first process has had no earlier disk. Its first doubt is named after the process.
    fn clear_newcomers(&mut self, cx: &mut Context) {
        self.added.retain(|&node, first| {
            let Some(listing) =
                cx.directory().listings().get(&node).filter(|_| cx.directory().has_card(node))
            else {
                return cx.topology().member(node).is_some();
            };
            let first = *first.get_or_insert(listing.card.incarnation);
            let is_first = listing.card.doubt == Some(first);
            if is_first {
                clear(cx, node, Some(first));
            }
            is_first
        });
    }
}
