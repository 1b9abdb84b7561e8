//! What the disk holds: frees what the site no longer retains, and fetches what it should have kept or has too few of.
//!
//! A holder frees a byte only when one replica of every shard has answered one and the same question
//! without naming it. Nothing is remembered that the next sweep could not find again, so a message that
//! is lost, late or repeated, a restart and an empty disk all cost only time.

pub mod outcomes;
mod refill;
mod relief;
pub mod repair;
mod shortage;
mod supplier;
mod surplus;
mod surveyor;
mod sweeper;

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::usage::Survey;
use plait_model::{NodeId, ShardId};
use plait_protocol::ms;
use plait_protocol::wire::floor::Revision;
use plait_protocol::wire::round::Room;
use plait_protocol::wire::sweep::Sweep;

use self::supplier::Supplier;
use self::surplus::Surplus;
use self::surveyor::Surveyor;
use self::sweeper::Sweeper;
use crate::state::context::Context;
use crate::state::pace::Every;

const REVIEW_EVERY: Duration = ms(100);

/// The time from one sweep to the next.
fn interval(cx: &Context) -> Duration {
    (cx.floor().retention / 4).clamp(ms(200), ms(10_000))
}

/// Whether room is urgent.
fn is_scarce(cx: &Context) -> bool {
    cx.disk().room() == Room::Scarce
}

/// Whether more can be dead by one than by the other.
fn differ(one: &Revision, other: &Revision) -> bool {
    let (a, b) = (&one.retained, &other.retained);
    a.floor.lanes != b.floor.lanes
        || a.kept != b.kept
        || !a.abandoned().eq(b.abandoned())
        || one.lacked != other.lacked
        || one.history.reach != other.history.reach
        || one.history.leased != other.history.leased
}

pub struct Reclaimer {
    pub sweeper: Sweeper,
    pub supplier: Supplier,
    pub surplus: Surplus,
    surveyors: BTreeMap<ShardId, Surveyor>,
    reviewing: Every,
}

impl Reclaimer {
    pub fn new(cx: &Context) -> Self {
        let (supplier, surplus, surveyors, reviewing) = Default::default();
        Self { sweeper: Sweeper::new(cx), supplier, surplus, surveyors, reviewing }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: Sweep) {
        match message {
            Sweep::Ask(shard, question) => {
                if let Some(surveyor) = self.surveyors.get_mut(&shard) {
                    surveyor.asked(cx, from, question);
                }
            }
            Sweep::Answer { id, shard, finding } => self.sweeper.answered(cx, id, shard, finding),
            Sweep::Seek { id, asked, lack } => self.supplier.asked(cx, from, (id, asked), lack),
            Sweep::Refill(refill) => self.sweeper.seeker.answered(cx, from, refill),
            Sweep::Prove { id, copy } => self.surplus.asked(cx, from, id, copy),
            Sweep::Proved { id, is_whole } => self.surplus.proved(cx, from, id, is_whole),
        }
    }

    pub fn surveyed(&mut self, cx: &mut Context, shard: ShardId, id: u64, found: Option<(Survey, bool)>) {
        if let Some(surveyor) = self.surveyors.get_mut(&shard) {
            surveyor.surveyed(cx, id, found);
        }
    }

    /// `replicas` are those that are open on this node, and whether each is ready.
    pub fn tick(&mut self, cx: &mut Context, replicas: &[(ShardId, bool)]) {
        self.surveyors.retain(|shard, _| replicas.iter().any(|(open, _)| open == shard));
        for &(shard, _) in replicas.iter().filter(|(_, ready)| *ready) {
            self.surveyors.entry(shard).or_insert_with(|| Surveyor::new(cx.now(), shard)).tick(cx);
        }
        if self.reviewing.due(cx.now(), REVIEW_EVERY) {
            shortage::review(cx);
        }
        self.supplier.release(cx);
        self.sweeper.tick(cx);
        self.surplus.tick(cx);
    }
}
