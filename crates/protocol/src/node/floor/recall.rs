//! How a node that has just started becomes sure of its pledge. Its disk may be old or empty.
//!
//! A site promises a bar only after the nodes of all sites have stored it, and its own have then consented
//! again without a restart in between. So any node that is sure will do. When the site has none, the cutter's
//! node asks all of its own, and the cutters of the other sites. If none of those is sure either, it takes every
//! node of the cluster: the only disk that is not old may be that of the last.

use std::{collections::BTreeMap, time::Duration};

use plait_model::{NodeId, retained::Roll, topology::Site};

use crate::node::context::Context;
use crate::node::pace::Every;
use crate::node::round::voter::Voter;
use crate::wire::floor::{Certainty, Recall};
use crate::wire::peer::Message;
use crate::{Now, ms};

/// A partition must not stop the site's writes, so after this they go on in a way that needs no certainty.
const OTHER_SITES_WITHIN: Duration = ms(1500);

/// What a node has said of itself.
struct Word {
    is_sure: bool,
    /// It has heard every node of its site.
    is_whole: bool,
}

#[derive(Default)]
pub struct Recalling {
    asking: Every,
    heard: BTreeMap<NodeId, Word>,
    /// Since when only silent nodes and other sites have kept it waiting.
    since: Option<Now>,
}

impl Recalling {
    pub fn receive(&mut self, cx: &mut Context, voter: &Voter, from: NodeId, message: Recall) {
        match message {
            Recall::Ask { incarnation, checksum: theirs } => {
                let pledge = (cx.floor.checksum != theirs).then(|| cx.floor.pledge.clone());
                let (certainty, roll) = (cx.floor.certainty, cx.floor.roll);
                let is_whole = self.is_whole(cx);
                cx.send(
                    from,
                    Message::Recall(Recall::Tell { incarnation, certainty, is_whole, roll, pledge }),
                );
            }
            Recall::Tell { incarnation, certainty, is_whole, roll, pledge }
                if incarnation == voter.witness.incarnation =>
            {
                if let Some(pledge) = &pledge {
                    cx.pledge(pledge);
                }
                if from.site == cx.me.site {
                    cx.note_roll(roll);
                    cx.floor.certainty = cx.floor.certainty.max(certainty);
                }
                self.heard.insert(from, Word { is_sure: certainty == Certainty::Sure, is_whole });
            }
            Recall::Tell { .. } => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let Some(cutter) = voter.cutter().filter(|_| cx.floor.certainty < Certainty::Sure) else { return };
        let mut asked = vec![cutter];
        if cutter == cx.me {
            let is_awaited = |node: &NodeId| cx.directory.is_up(*node) && !self.heard.contains_key(node);
            asked = cx.members().filter(is_awaited).collect();
            // An empty site does not count until it has caught up, and confirms flushes before that.
            if asked.is_empty() && (voter.counts() || (self.is_whole(cx) && self.has_sure_word())) {
                cx.floor.certainty = cx.floor.certainty.max(self.with_other_sites(cx));
                if cx.floor.certainty == Certainty::Sure && !self.is_whole(cx) {
                    // A silent node may have a later roll, by which these disks would seem old at their next
                    // start. Calls follow the times of cuts, so the present passes it.
                    cx.note_roll(Roll { called: voter.clock(cx), answered: 0 });
                }
            }
            asked.extend(cx.ways_abroad());
        }
        if !asked.is_empty() && self.asking.due(cx.now, cx.pace.heartbeat / 2) {
            let ask = Recall::Ask { incarnation: voter.witness.incarnation, checksum: cx.floor.checksum };
            asked.into_iter().for_each(|node| cx.send(node, Message::Recall(ask.clone())));
        }
    }

    fn is_whole(&self, cx: &Context) -> bool {
        cx.members().all(|node| self.heard.contains_key(&node))
    }

    fn has_sure_word(&self) -> bool {
        self.heard.values().any(|word| word.is_sure)
    }

    /// How certain a node can be that has heard its site's running nodes. The disks of another may all be old too.
    fn with_other_sites(&mut self, cx: &Context) -> Certainty {
        let since = *self.since.get_or_insert(cx.now);
        let is_whole = |site: &Site| self.heard.iter().any(|(by, word)| by.site == site.id && word.is_whole);
        if self.has_sure_word() || (self.is_whole(cx) && cx.other_sites().all(is_whole)) {
            Certainty::Sure
        } else if cx.now >= since + OTHER_SITES_WITHIN {
            Certainty::Alone
        } else {
            Certainty::OfSite
        }
    }
}
