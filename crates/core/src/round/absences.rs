//! Notes on the disk that this node shares no unpublished write with an absent one.
//!
//! A node stores such a note once all that the two may have acknowledged together is published, and erases it before they
//! acknowledge anything more. So a process that finds one has nothing to doubt beside that node. A copy of the disk has no notes.

use std::collections::BTreeMap;

use plait_model::disk::{Job, Notes};
use plait_model::status::WitnessState;
use plait_model::{Cut, LaneId, NodeId, Offset, Position};
use plait_protocol::Now;
use plait_protocol::wire::locks::{Ask, LockMessage, Question};
use plait_protocol::wire::peer::Message;

use crate::state::context::Context;
use crate::state::pace::Every;

/// Further messages are dropped while a note is erased, and their senders try again.
const MOST_DEFERRED: usize = 1024;

/// Where the lanes of this process end.
pub type Ends = [(LaneId, Offset); 2];

enum Note {
    /// The two worked together at this time.
    Outdated(Now),
    /// They have not since the lanes ended here.
    Due(Ends),
    Storing,
    /// Without an id the disk has failed to store it, and may have it all the same.
    Stored(Option<u64>),
    Erasing,
}

#[derive(Default)]
pub struct Absences {
    notes: BTreeMap<NodeId, Note>,
    /// How far the writes go that it has been told of as a voter, until they are published.
    told: BTreeMap<LaneId, Offset>,
    deferred: Vec<(NodeId, Message)>,
    reviewing: Every,
}

/// The unpublished writes that a lock's voter is told of.
fn told<'a>(cx: &'a Context, asks: &'a [Ask]) -> impl Iterator<Item = Position> + 'a {
    let told = asks.iter().filter_map(|ask| match &ask.question {
        Question::Tell { telling, .. } | Question::Adopt(telling) => telling.wrote,
        _ => None,
    });
    told.filter(|it| cx.cuts().published.as_ref().is_none_or(|(_, cut)| it.end > cut.upto(it.lane)))
}

/// Whether the cut has what the disk holds of the lanes that `node` or this one has written.
fn is_published(cx: &Context, cut: &Cut, node: NodeId, ends: &Ends) -> bool {
    let is_finished =
        |lane: &LaneId| [node, cx.me()].contains(&lane.author()) && ends.iter().all(|(own, _)| own != lane);
    let mut finished = cx.disk().held.keys().copied().filter(is_finished);
    ends.iter().all(|&(lane, end)| end <= cut.upto(lane))
        && finished.all(|lane| cx.disk().run_from(lane, cut.upto(lane)) <= cut.upto(lane))
        && !cx.disk().writing().any(|(lane, range)| is_finished(&lane) && range.end > cut.upto(lane))
}

impl Absences {
    pub fn new(stored: Notes) -> Self {
        let notes = stored.into_iter().map(|(node, id)| (node, Note::Stored(Some(id)))).collect();
        Self { notes, ..Self::default() }
    }

    pub fn notes(&self) -> Notes {
        let id = |note: &Note| if let Note::Stored(id) = *note { id } else { None };
        self.notes.iter().filter_map(|(&node, note)| Some((node, id(note)?))).collect()
    }

    pub fn has_noted(&self, node: NodeId) -> bool {
        matches!(self.notes.get(&node), Some(Note::Stored(_)))
    }

    /// Gives the message back, unless a note has to be erased first. Then [`Self::changed`] does.
    pub fn screen(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let mut concerned = Vec::new();
        match &message {
            Message::Copy { .. } | Message::Copied { .. } if self.notes.contains_key(&from) => {
                concerned.push(from)
            }
            Message::Locks(LockMessage::Asks(asks)) => {
                for Position { lane, end, .. } in told(cx, asks) {
                    self.told.entry(lane).and_modify(|it| *it = end.max(*it)).or_insert(end);
                    concerned.extend(Some(lane.author()).filter(|it| self.notes.contains_key(it)));
                }
            }
            _ => {}
        }
        let mut must_wait = false;
        for node in concerned {
            match self.notes.get_mut(&node) {
                Some(note @ (Note::Outdated(_) | Note::Due(_))) => *note = Note::Outdated(cx.now()),
                Some(_) => {
                    self.erase(cx, node);
                    must_wait = true;
                }
                None => {}
            }
        }
        if !must_wait {
            return Some(message);
        }
        self.deferred.extend((self.deferred.len() < MOST_DEFERRED).then_some((from, message)));
        None
    }

    fn erase(&mut self, cx: &mut Context, node: NodeId) {
        if let Some(note @ Note::Stored(_)) = self.notes.get_mut(&node) {
            *note = Note::Erasing;
            cx.submit(Job::EraseNote(node));
        }
    }

    /// The disk has stored or erased a note. Gives the messages that have to be screened again.
    pub fn changed(&mut self, cx: &Context, node: NodeId, id: Option<u64>) -> Vec<(NodeId, Message)> {
        self.notes.entry(node).and_modify(|note| {
            *note = if matches!(note, Note::Storing) { Note::Stored(id) } else { Note::Outdated(cx.now()) }
        });
        std::mem::take(&mut self.deferred)
    }

    pub fn tick(&mut self, cx: &mut Context, is_witness: bool, ends: Ends) {
        let published = cx.cuts().published.as_ref().map(|(_, cut)| cut.clone());
        let Some(cut) = published.filter(|_| self.reviewing.due(cx.now(), cx.pace().heartbeat)) else {
            return;
        };
        self.told.retain(|&lane, end| *end > cut.upto(lane));
        // A later doubt than the first is about writes that no note covers, and a restart must not end it.
        let has_new_doubt = cx.doubt().is_some_and(|doubt| doubt != cx.incarnation());
        for node in cx.members().filter(|&node| is_witness && node != cx.me() && !cx.directory().is_up(node))
        {
            self.notes.entry(node).or_insert(Note::Due(ends));
        }
        for node in self.notes.keys().copied().collect::<Vec<_>>() {
            let is_back = is_witness && cx.witness_state(node) != WitnessState::Silent;
            let is_over = is_back || has_new_doubt || cx.topology().is_removed(node);
            match &self.notes[&node] {
                Note::Outdated(_) | Note::Due(_) if is_over => drop(self.notes.remove(&node)),
                Note::Stored(_) if is_over => self.erase(cx, node),
                Note::Outdated(at) if cx.now() > *at + cx.pace().suspicion => {
                    self.notes.insert(node, Note::Due(ends));
                }
                // The end of a lane that was given up may be gone.
                Note::Due(old) if old.map(|(lane, _)| lane) != ends.map(|(lane, _)| lane) => {
                    self.notes.insert(node, Note::Due(ends));
                }
                Note::Due(ends)
                    if is_published(cx, &cut, node, ends)
                        && self.told.keys().all(|lane| lane.author() != node) =>
                {
                    self.notes.insert(node, Note::Storing);
                    cx.submit(Job::StoreNote(node));
                }
                _ => {}
            }
        }
    }
}
