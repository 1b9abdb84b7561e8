//! Keeps what never changes off a connection between two nodes.
//!
//! A cut names every lane and term there has been, and a node report every lane on its node's disk. Each end of a connection
//! remembers what has passed on it, and a message carries only the differences. That memory begins and ends with
//! the connection, and nodes handle whole messages, so no restart or old disk can change what one means.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use plait_model::layered::{Layered, Patch};
use plait_model::patched::{HasCuts, Patched, Visit};
use plait_model::{Cut, LaneId, NodeId, Ranges, codec};
use serde::{Deserialize, Serialize};

use super::floor::{Account, Revision};
use super::peer::{CutRef, CutterCall, Message, Run};
use super::round::{NodeReport, ToCutter, ToVoter};

/// A message as it crosses a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// Of its node reports, which have no holdings.
    holdings: Vec<Patch<LaneId, Ranges>>,
    message: Patched<Message>,
}

impl Frame {
    /// The message, without what is patched.
    pub fn outline(&self) -> &Message {
        self.message.rest()
    }

    pub fn run_mut(&mut self) -> Option<&mut Run> {
        self.message.rest_mut().run_mut()
    }

    /// Whether it has no cuts, so that [`Patcher::open_alone`] is as good as [`Patcher::open`].
    pub fn is_plain(&self) -> bool {
        !self.message.has_cuts()
    }
}

/// One end of one connection.
#[derive(Default)]
pub struct Patcher {
    /// The furthest entry that has passed for each lane and term.
    seen: Cut,
    holdings: BTreeMap<NodeId, Layered<LaneId, Ranges>>,
}

/// The node reports that go to another site.
fn node_reports(message: &mut Message) -> impl Iterator<Item = (NodeId, &mut NodeReport)> {
    let digest = match message {
        Message::CutterCall { cutter_call: CutterCall::Digest(digest), .. } => Some(digest),
        _ => None,
    };
    let listings = digest.into_iter().flat_map(|digest| &mut digest.news.listings);
    listings.map(|(node, listing)| (*node, Arc::make_mut(&mut listing.node_report)))
}

impl Patcher {
    /// Unless `push` fails, the other end must open the frame, in its turn.
    pub fn send<E>(
        &mut self,
        mut message: Message,
        push: impl FnOnce(&Frame) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut cuts, nothing) = (Vec::new(), Layered::default());
        message.each_cut(&mut |cut| cuts.push(cut.clone()));
        cuts.iter().for_each(|cut| self.seen.share_with(cut));
        let take = |(node, node_report): (_, &mut NodeReport)| {
            (node, Layered::from(std::mem::take(&mut node_report.holdings)))
        };
        let held: Vec<_> = node_reports(&mut message).map(take).collect();
        let holdings =
            held.iter().map(|(node, it)| it.patch_from(self.holdings.get(node).unwrap_or(&nothing)));
        push(&Frame { holdings: holdings.collect(), message: Patched::new(message, &self.seen) })?;
        cuts.iter().for_each(|cut| self.note(cut));
        self.holdings.extend(held);
        Ok(())
    }

    /// The bytes of its frame, if it is sent next.
    pub fn size(&mut self, message: Message) -> usize {
        let mut size = 0;
        let Ok(()) = self.send(message, |frame| {
            size = codec::size(frame);
            Ok::<_, Infallible>(())
        });
        size
    }

    /// The message that was sent. Its cuts share what they can with the receiver's `own`.
    pub fn open(&mut self, frame: Frame, own: &Cut) -> Message {
        self.seen.share_with(own);
        self.open_alone(frame)
    }

    /// Likewise, for a receiver that does not have its own cut at hand.
    pub fn open_alone(&mut self, frame: Frame) -> Message {
        let (mut message, nothing) = (frame.message.open(&self.seen), Layered::default());
        message.each_cut(&mut |cut| self.note(cut));
        let restore = |((node, node_report), patch): ((_, &mut NodeReport), _)| {
            let held = self.holdings.get(&node).unwrap_or(&nothing).patched(patch);
            node_report.holdings = held.iter().map(|(&lane, ranges)| (lane, ranges.clone())).collect();
            (node, held)
        };
        let held: Vec<_> = node_reports(&mut message).zip(frame.holdings).map(restore).collect();
        self.holdings.extend(held);
        message
    }

    fn note(&mut self, cut: &Cut) {
        let change = cut.change_from(&self.seen);
        for (&lane, reach) in &change.lanes {
            if reach.upto >= self.seen.upto(lane) {
                self.seen.lanes.insert(lane, reach.clone());
            }
        }
        self.seen.join(&Cut { terms: change.terms, ..Cut::default() });
    }
}

/// A cut that is left out here goes whole.
impl HasCuts for Message {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        match self {
            Message::ToVoter(message)
            | Message::Spread { message, .. }
            | Message::Relayed { message, .. } => message.each_cut(visit),
            Message::ToCutter(message) | Message::Gather { message, .. } => message.each_cut(visit),
            Message::Gathered(answers) => answers.iter_mut().for_each(|(_, message)| message.each_cut(visit)),
            Message::CutterCall { cutter_call: CutterCall::Digest(digest), .. }
            | Message::PassOnCutterCall(_, CutterCall::Digest(digest)) => {
                digest.cut.each_cut(visit);
                digest.forgotten.each_cut(visit);
                digest.prepared_floor.each_cut(visit)
            }
            Message::CutterCall { cutter_call: CutterCall::Floor(account), .. }
            | Message::PassOnCutterCall(_, CutterCall::Floor(account)) => account.each_cut(visit),
            Message::Copied { prepared_floor, .. } => prepared_floor.each_cut(visit),
            Message::Query { scope, .. } => {
                for cut in [Some(&mut scope.cut), scope.since.as_mut()].into_iter().flatten() {
                    match cut {
                        CutRef::Named(_) => {}
                        CutRef::Whole(cut) => cut.each_cut(visit),
                        CutRef::Early(cut) => cut.for_wire().each_cut(visit),
                    }
                }
            }
            _ => {}
        }
    }
}

impl HasCuts for ToVoter {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        match self {
            ToVoter::Poll(poll) if poll.remote_cut.is_some() => {
                let remote_cut = Arc::make_mut(poll).remote_cut.iter_mut();
                remote_cut.for_each(|remote_cut| Arc::make_mut(remote_cut).ready.for_wire().each_cut(visit))
            }
            ToVoter::Survey(survey) => {
                let survey = Arc::make_mut(survey);
                survey.goal.each_cut(visit);
                survey.prepared_floor.each_cut(visit)
            }
            ToVoter::Revise { revision, .. } => revision.each_cut(visit),
            ToVoter::Propose { change, elsewhere, prepared_floor, .. } => {
                change.each_cut(visit);
                elsewhere.each_cut(visit);
                prepared_floor.each_cut(visit)
            }
            _ => {}
        }
    }
}

impl HasCuts for ToCutter {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        match self {
            ToCutter::Report(report) => {
                report.known.each_cut(visit);
                report.elsewhere.each_cut(visit);
                report
                    .pledged
                    .iter_mut()
                    .flat_map(|it| [&mut it.0, &mut it.1])
                    .for_each(|it| it.each_cut(visit))
            }
            ToCutter::Consent(consent) => {
                consent.short.iter_mut().for_each(|(cut, _)| cut.each_cut(visit));
                consent.prepared_floor.each_cut(visit)
            }
            _ => {}
        }
    }
}

impl HasCuts for Revision {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.retained.each_cut(visit)
    }
}

impl HasCuts for Account {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        let promise = self.promise.iter_mut().flat_map(|it| [&mut it.prepared_floor, &mut it.ends]);
        let cuts = [&mut self.prepared_floor, &mut self.floor]
            .into_iter()
            .chain(&mut self.proposed_floor)
            .chain(promise);
        cuts.for_each(|cut| cut.each_cut(visit))
    }
}

#[cfg(test)]
mod tests {
    use plait_model::LaneCut;

    use super::*;

    fn with_cut(upto: u64) -> Message {
        let lanes = (0..1000).map(|lane| (LaneId(lane), LaneCut::at(if lane < 500 { upto } else { 1 })));
        let prepared_floor = Some(Arc::new(Cut { lanes: lanes.collect(), ..Cut::default() }));
        Message::Copied { lane: LaneId(0), range: 0..1, prepared_floor, restarts: 0, term: 0 }
    }

    #[test]
    fn a_frame_that_was_not_sent_leaves_the_ends_in_step() {
        let (mut sender, mut receiver) = (Patcher::default(), Patcher::default());
        for (upto, is_sent) in [(2, true), (3, false), (3, true), (1, true), (3, true)] {
            let sent = sender.send(with_cut(upto), |frame| {
                let opened = is_sent.then(|| receiver.open(frame.clone(), &Cut::default())).ok_or(())?;
                assert_eq!(codec::encode(&opened), codec::encode(&with_cut(upto)));
                Ok::<_, ()>(())
            });
            assert_eq!(sent.is_ok(), is_sent);
        }
        assert!(sender.size(with_cut(3)) < 40);
    }
}
