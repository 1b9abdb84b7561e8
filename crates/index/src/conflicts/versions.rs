//! Conflicts between versions: a site has replaced a file, or changed it in place, without having seen another site's change.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::cut::EVERY_LOG;
use plait_model::history::seen::{Outlook, Source};
use plait_model::history::{Action, Step};
use plait_model::{Change, Kind, LaneId, LogId, Moved, Position, SessionId, Time};

use crate::error::Result;
use crate::steps::{Met, Walk};

/// What a change does to another site's version of its path, where its [`Action`] does not tell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    /// It keeps whatever is there.
    EnsuresDirectory,
    /// It replaces a file, and takes nothing from a directory.
    PutsDirectory,
    /// It brings a directory that has no record.
    BringsDirectory,
    Other,
}

impl Effect {
    pub fn of(change: &Change) -> Self {
        match change {
            Change::EnsureDir { .. } => Self::EnsuresDirectory,
            Change::Put { attrs, .. } if attrs.kind == Kind::Directory => Self::PutsDirectory,
            Change::MovedAway(moved) if *moved == Moved::default() => Self::BringsDirectory,
            _ => Self::Other,
        }
    }
}

/// What a change had seen some of: a source up to a time, or a log up to an offset.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Stream {
    Source(Source),
    Log(LaneId, LogId),
}

/// Changes of one kind are in conflict with the same earlier ones, if they had not seen those.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sort {
    is_mkdir: bool,
    /// Its own session has removed it again.
    is_removed: bool,
}

/// Takes a path's changes, newest first.
#[derive(Default)]
pub struct Search {
    /// The later changes that had seen less of a stream than all of their sort that are newer still, and how much.
    later: BTreeMap<Sort, BTreeMap<Stream, Vec<(u64, Step)>>>,
    removers: BTreeSet<SessionId>,
    /// The last change of each side in the latest conflict, newest first.
    pub sides: Vec<Step>,
    /// The change met last, if it can be a later side.
    newer: Option<(Step, Sort, Outlook)>,
    /// The latest two changes in a row of which it is not known whether the later had seen the earlier.
    pub possible: Option<[Step; 2]>,
}

impl Search {
    /// A change can be a later side only if it `is_in_history`.
    pub fn meet(&mut self, Met { step, copies, outlook, effect, .. }: &Met, is_in_history: bool) {
        if step.action.removes() {
            self.removers.insert(step.key.session);
            return;
        } else if step.action == Action::Attributes || *effect == Effect::EnsuresDirectory {
            return;
        }
        let sort = Sort {
            is_mkdir: step.action == Action::Mkdir,
            is_removed: self.removers.contains(&step.key.session),
        };
        // A journal or a temporary file, which each has removed again, is no loss to either.
        let harms = |later: &Sort| {
            !(sort.is_mkdir
                || (later.is_mkdir && *effect != Effect::Other)
                || (later.is_removed && sort.is_removed))
        };
        let unaware =
            copies.iter().chain([&step.position]).map(|at| self.last_unaware_of(at, step.key.time, harms));
        // To have seen one copy is to have seen the change.
        if let Some(other) = unaware.min_by_key(|it| it.map(|later| later.key)).flatten() {
            self.sides.extend(self.sides.is_empty().then_some(other));
            self.sides.extend(self.sides.iter().all(|it| it.origin().0 != step.origin().0).then_some(step));
        }
        if self.sides.is_empty() && self.possible.is_none() {
            if let Some((newer, _, seen)) = self.newer.take().filter(|(_, sort, _)| harms(sort))
                && copies
                    .iter()
                    .chain([&step.position])
                    .all(|&at| seen.may_miss(newer.origin(), at, step.key.time))
            {
                self.possible = Some([newer, *step]);
            }
            self.newer =
                (is_in_history && step.action != Action::Append).then(|| (*step, sort, outlook.clone()));
        }
        // A third side counts only if the first two had not seen it.
        if is_in_history
            && step.action != Action::Append
            && (self.sides.is_empty() || self.sides.contains(step))
        {
            let sources = outlook.latest(step.origin()).map(|(source, time)| (Stream::Source(source), time));
            for (stream, seen) in
                sources.chain(outlook.behind.iter().map(|it| (Stream::Log(it.lane, it.log), it.end)))
            {
                let known = self.later.entry(sort).or_default().entry(stream).or_default();
                known.extend(known.last().is_none_or(|&(least, _)| seen < least).then_some((seen, *step)));
            }
        }
    }

    fn last_unaware_of(&self, at: &Position, time: Time, harms: impl Fn(&Sort) -> bool) -> Option<Step> {
        let places = [
            (Stream::Source(Source::of(at.lane)), time),
            (Stream::Log(at.lane, at.log), at.end),
            (Stream::Log(at.lane, EVERY_LOG), at.end),
        ];
        let unaware = self.later.iter().filter(|(sort, _)| harms(sort)).flat_map(|(_, streams)| {
            places.iter().filter_map(|(stream, place)| {
                let known = streams.get(stream)?;
                known.get(known.partition_point(|(seen, _)| seen >= place))
            })
        });
        unaware.map(|&(_, step)| step).max_by_key(|step| step.key)
    }
}

/// Moves each side on to the last append that its site added before it saw another side, and before anything else
/// followed the conflict. An append that does not tell what it had seen counts too.
pub fn add_appends(sides: &mut [Step], mut walk: Walk) -> Result<()> {
    let Some(&newest) = sides.first() else { return Ok(()) };
    let all = sides.to_vec();
    let (mut appends, mut sides) = (BTreeMap::new(), sides.iter_mut().peekable());
    while sides.peek().is_some()
        && let Some(met @ Met { step, .. }) = walk.next()?
    {
        let site = step.origin().0;
        if let Some(side) = sides.next_if(|side| side.key == step.key) {
            *side = appends.remove(&site).unwrap_or(step);
            continue;
        }
        let is_apart =
            || met.outlook.lags.is_empty() || all.iter().all(|it| it.origin().0 == site || met.misses(it));
        match step.action {
            Action::Append if is_apart() => _ = appends.entry(site).or_insert(step),
            Action::Append | Action::Attributes => {}
            _ if step.key > newest.key => appends.clear(),
            _ => _ = appends.remove(&site),
        }
    }
    Ok(())
}
