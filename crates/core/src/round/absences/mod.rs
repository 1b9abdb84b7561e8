//! Keeps the node's [table of absences](plait_model::disk::absences): stores it, shares it, and obeys it.
//!
//! A node pairs with none that it knows to have been listed as down, until a majority has stored that one's return. So a
//! machine that has long been dead hides no write. [`crate::lane::exclusion`] is the cutter's part.

mod admission;
mod notes;
mod rejoining;
pub mod roll_call;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::NodeId;
use plait_model::disk::absences::{Absences, Attendance, Phase, Recall, Step};
use plait_model::disk::{Job, JobId, Recovered};
use plait_model::status::WitnessState;
use plait_protocol::wire::absences::{AbsenceMessage, Answer, Purpose};
use plait_protocol::wire::locks::LockMessage;
use plait_protocol::wire::peer::{Message, RequestId};

use self::admission::{Admission, Verdict};
use self::notes::Notes;
use self::rejoining::Rejoining;
use crate::state::context::Context;
use crate::state::pace::Every;

/// Further messages are dropped while a note is erased, and their senders try again.
const MOST_DEFERRED: usize = 1024;

#[derive(Default)]
pub struct AbsenceKeeper {
    is_proven: bool,
    has_begun: bool,
    /// The job that stores the last change, and the last that is done.
    stored_by: JobId,
    saved: JobId,
    /// The calls that wait for a job of the disk, each with its caller's process.
    calls: BTreeMap<(NodeId, RequestId), (JobId, u64)>,
    /// Each node's last call for a renewal.
    renewals: BTreeMap<NodeId, RequestId>,
    admission: Option<Admission>,
    /// See [`Verdict::PowerCut`].
    relied_on: BTreeMap<NodeId, u64>,
    rejoining: Option<Rejoining>,
    /// The nodes whose copies or confirmations it has ignored, each with the author of those batches.
    ignored: BTreeSet<(NodeId, NodeId)>,
    notes: Notes,
    /// The job that erases each note.
    erasing: BTreeMap<NodeId, JobId>,
    deferred: Vec<(NodeId, Message)>,
    reviewing: Every,
    sharing: Every,
}

fn send(cx: &mut Context, to: NodeId, purpose: Purpose) {
    cx.send(to, Message::Absences(AbsenceMessage { absences: cx.absences().clone(), purpose }));
}

fn is_silent(cx: &Context, node: NodeId) -> bool {
    cx.topology().member(node).is_some() && cx.witness_state(node) == WitnessState::Silent
}

fn tell_all(cx: &mut Context) {
    let others: Vec<_> = cx.members().filter(|&node| node != cx.me()).collect();
    others.into_iter().for_each(|node| send(cx, node, Purpose::Tell));
}

/// What a starting node may believe of what its disk says.
pub fn recover(disk: &mut Recovered) -> Attendance {
    // A disk of an earlier release has been told of no absence.
    let recall = if disk.cut.is_some() { Recall::Unproven } else { Recall::None };
    let stored = disk.attendance.take().unwrap_or(Attendance { recall, ..Attendance::default() });
    if disk.is_proven {
        return stored;
    }
    let recall = stored.recall.min(Recall::Unproven);
    Attendance { recall, is_admitted: false, has_cuts: false, noted: BTreeSet::new(), ..stored }
}

impl AbsenceKeeper {
    pub fn new(cx: &mut Context, attendance: Attendance, is_proven: bool) -> Self {
        cx.cluster_mut().attendance = attendance;
        Self { is_proven, ..Self::default() }
    }

    /// The owner has found that the disk comes from a backup.
    pub fn note_restore(&mut self, cx: &mut Context) {
        assert!(!self.has_begun, "a restore is noted before the first input");
        if !self.is_proven {
            cx.cluster_mut().attendance.recall = Recall::None;
        }
    }

    /// An operator gives their word that the disk is current.
    pub fn note_vouch(&mut self, cx: &mut Context) {
        let is_open =
            |&node: &NodeId| is_silent(cx, node) && cx.absences().of(node).phase() != Phase::Excluded;
        let silent: Vec<_> = cx.members().filter(is_open).collect();
        self.amend(cx, |it| {
            (it.recall, it.is_admitted, it.has_cuts) = (Recall::Whole, true, true);
            it.vouched_over.extend(silent);
        });
    }

    fn amend(&mut self, cx: &mut Context, change: impl FnOnce(&mut Attendance)) {
        let mut attendance = cx.attendance().clone();
        change(&mut attendance);
        if std::mem::replace(&mut self.has_begun, true) && attendance == *cx.attendance() {
            return;
        }
        self.stored_by = cx.next_id();
        cx.submit(Job::SaveAttendance { id: self.stored_by, attendance: Arc::new(attendance.clone()) });
        cx.cluster_mut().attendance = attendance;
        let allowed = self.ignored.extract_if(.., |&(node, _)| cx.may_pair_with(node));
        let authors: BTreeSet<_> = allowed.map(|(_, author)| author).collect();
        authors.into_iter().for_each(|author| send(cx, author, Purpose::Retry));
        cx.wake_now();
    }

    /// Takes these steps, and tells the site.
    pub fn announce(&mut self, cx: &mut Context, steps: &Absences) {
        self.amend(cx, |it| it.absences.join(steps));
        tell_all(cx);
    }

    fn take_step(&mut self, cx: &mut Context, step: Step) {
        let own = [(cx.me(), step)].into_iter().collect();
        self.amend(cx, |it| it.absences.join(&own));
    }

    /// A cutter's poll has the checksum of its table.
    pub fn polled(&mut self, cx: &mut Context, cutter: NodeId, checksum: u32) {
        if checksum != cx.absences().checksum() && self.sharing.due(cx.now(), cx.pace().heartbeat) {
            send(cx, cutter, Purpose::Tell);
        }
    }

    /// Gives the message back, unless the table forbids it, or a note has to be erased first. Then [`Self::saved`] does.
    pub fn screen(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let author = match &message {
            Message::Copy { run, .. } => Some(run.lane.author()).filter(|&author| author == from),
            Message::Copied { lane, .. } => Some(lane.author()).filter(|&author| author == cx.me()),
            Message::Locks(LockMessage::Asks(asks)) => {
                let authors = self.notes.asked(cx, asks);
                for node in &cx.attendance().noted & &authors {
                    self.amend(cx, |it| _ = it.noted.remove(&node));
                    self.erasing.insert(node, self.stored_by);
                }
                if authors.iter().any(|node| self.erasing.contains_key(node)) {
                    self.deferred.extend((self.deferred.len() < MOST_DEFERRED).then_some((from, message)));
                    return None;
                }
                None
            }
            _ => None,
        };
        let Some(author) = author.filter(|_| !cx.may_pair_with(from)) else { return Some(message) };
        self.ignored.insert((from, author));
        // It may not know that it has to return, or know that it has.
        send(cx, from, Purpose::Tell);
        None
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &AbsenceMessage) {
        if from.site != cx.me().site {
            return;
        } else if !self.has_begun || !cx.absences().covers(&message.absences) {
            self.amend(cx, |it| it.absences.join(&message.absences));
        }
        match message.purpose {
            Purpose::Tell if *cx.absences() != message.absences => send(cx, from, Purpose::Tell),
            Purpose::Tell => {}
            Purpose::Retry => {
                cx.cluster_mut().directory.restarts += 1;
                cx.wake_now();
            }
            Purpose::Call { id, process, renews } => {
                if renews && self.renewals.insert(from, id) != Some(id) {
                    self.take_step(cx, cx.absences().of(cx.me()).renewed());
                }
                self.calls.entry((from, id)).or_insert((self.stored_by, process));
                self.answer_calls(cx);
                self.admission.iter().for_each(|admission| admission.heard_from(cx, from));
            }
            Purpose::Answer { id, answer } => {
                self.admission.iter_mut().for_each(|it| it.answered(cx, from, id, answer));
                self.rejoining.iter_mut().for_each(|it| it.answered(cx, from, id, answer));
            }
        }
    }

    fn answer_calls(&mut self, cx: &mut Context) {
        for ((caller, id), (_, process)) in self.calls.extract_if(.., |_, (job, _)| *job <= self.saved) {
            let answer = Answer {
                process: cx.incarnation(),
                recall: cx.attendance().recall,
                has_relied_on_caller: self.relied_on.get(&caller) == Some(&process),
                topology_version: cx.topology().version,
            };
            send(cx, caller, Purpose::Answer { id, answer });
        }
    }

    /// Gives the messages that have to be screened again.
    pub fn saved(&mut self, cx: &mut Context, id: JobId) -> Vec<(NodeId, Message)> {
        self.saved = self.saved.max(id);
        self.answer_calls(cx);
        self.erasing.retain(|_, job| *job > id);
        std::mem::take(&mut self.deferred)
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if cx.attendance().recall == Recall::Whole {
            self.admission = None;
        } else {
            match self.admission.get_or_insert_with(|| Admission::new(cx)).advance(cx) {
                Verdict::Pending => {}
                Verdict::Admitted => self.amend(cx, |it| it.is_admitted = true),
                Verdict::Recalled => self.amend(cx, |it| (it.recall, it.is_admitted) = (Recall::Whole, true)),
                Verdict::PowerCut(processes) => {
                    self.relied_on = processes;
                    self.amend(cx, |it| (it.recall, it.has_cuts) = (Recall::Whole, true));
                }
            }
        }
        if let Some(Rejoining { step, .. }) = self.rejoining.take_if(|it| it.advance(cx))
            && step == cx.absences().of(cx.me())
        {
            self.take_step(cx, step.onward_to(Phase::Present));
            tell_all(cx);
        }
        let own = cx.absences().of(cx.me());
        if own.phase() != Phase::Present && self.rejoining.is_none() {
            let step = own.onward_to(Phase::Returning);
            self.take_step(cx, step);
            self.rejoining = Some(Rejoining::new(cx, step));
        }
    }

    /// `has_cuts` if the node has caught up, and stored that.
    pub fn tick(&mut self, cx: &mut Context, is_witness: bool, has_cuts: bool) {
        if self.reviewing.due(cx.now(), cx.pace().heartbeat) || (has_cuts && !cx.attendance().has_cuts) {
            let noted = self.notes.due(cx, is_witness);
            let silent =
                cx.attendance().vouched_over.iter().copied().filter(|&it| is_silent(cx, it)).collect();
            self.amend(cx, |it| {
                (it.noted, it.vouched_over, it.has_cuts) = (noted, silent, it.has_cuts || has_cuts)
            });
        }
    }
}
