//! Conflicts with links and directories. A write by path reads nothing, so it can replace a symbolic link or a directory,
//! or change one name of a hard link. And no writer knows the names that another site is giving the file.

use std::collections::BTreeMap;

use plait_model::change::Verb;
use plait_model::history::seen::Outlook;
use plait_model::history::{Action, Step};
use plait_model::ties::{Relisting, Ties};
use plait_model::{Change, Kind, OrderKey, SiteId, stored};

use crate::mask::Mask;
use crate::steps::Met;

/// What a change has to do with such a conflict.
pub enum Role {
    /// It makes something other than a regular file.
    OtherKind,
    /// It begins a file that has other names.
    LinkedFile,
    /// It tells the file of another name, which a link or a rename has made.
    OtherName(Action),
    /// It changes the bytes of whatever has the path.
    ByPath,
    /// It renames these operations away.
    Departure(Mask),
    None,
}

impl Role {
    pub fn of(change: &Change, key: OrderKey) -> Self {
        match change {
            Change::Put { attrs, .. }
            | Change::PutInParts { attrs, .. }
            | Change::PutAndResend { attrs, .. } => match attrs.kind {
                Kind::File if Ties::of(&attrs.meta).is_none_or(|ties| ties.names().is_empty()) => Self::None,
                Kind::File => Self::LinkedFile,
                _ => Self::OtherKind,
            },
            Change::EnsureDir { .. } | Change::SetDir { .. } => Self::OtherKind,
            Change::Append { pieces } | Change::WriteAt { pieces, .. } if !pieces.is_empty() => Self::ByPath,
            Change::Truncate { .. } => Self::ByPath,
            _ if let Some(departure) = change.departure() => Self::Departure(Mask::of(key, &departure.moved)),
            _ => match Relisting::of(change).filter(|it| !it.new.names().is_empty()) {
                Some(Relisting { gone, .. }) if gone.names().is_empty() => Self::OtherName(Action::Link),
                Some(_) => Self::OtherName(Action::Arrive),
                None => Self::None,
            },
        }
    }

    /// Whether a later write by path may be in conflict with it.
    pub fn can_be_overlooked(&self) -> bool {
        matches!(self, Self::OtherKind | Self::LinkedFile | Self::OtherName(_))
    }
}

/// [`Role::can_be_overlooked`] for a stored change. It does not decode the put of an ordinary file.
pub fn can_be_overlooked(verb: Verb, change: &[u8]) -> bool {
    let is_possible = match verb {
        Verb::Put => !Ties::is_untied_file(stored::split(change).1),
        _ => matches!(verb, Verb::SetAttrs | Verb::EnsureDir),
    };
    is_possible
        && stored::decode(change).is_ok_and(|it| Role::of(&it, OrderKey::default()).can_be_overlooked())
}

/// For each site, the oldest change so far of some kind, which has seen the least.
type Oldest = BTreeMap<SiteId, (Step, Outlook)>;

fn unaware_of(oldest: &Oldest, earlier: &Step) -> Option<Step> {
    let is_unaware = |(step, outlook): &&(Step, Outlook)| {
        outlook.misses(step.origin(), earlier.position, earlier.key.time)
    };
    oldest.values().find(is_unaware).map(|(step, _)| *step)
}

/// Takes a path's changes, newest first.
#[derive(Default)]
pub struct Search {
    /// The write by path that lies right above.
    replacement: Option<Step>,
    /// The last one that changed the present file in place.
    by_path: Option<Step>,
    departure: Option<(Step, Mask)>,
    writes: Oldest,
    other_names: Oldest,
}

impl Search {
    /// The later side and this one, if they are in conflict.
    pub fn meet(&mut self, Met { step, outlook, role, .. }: &Met) -> Option<[Step; 2]> {
        use Action::*;
        let is_write = matches!(step.action, Append | Write | Truncate);
        let later = match role {
            Role::OtherKind => self.replacement,
            Role::LinkedFile => self.by_path,
            Role::OtherName(_) => {
                let departure = self.departure.as_ref().filter(|(_, mask)| !mask.hides(step.key));
                self.by_path.or(departure.map(|it| it.0)).or_else(|| unaware_of(&self.writes, step))
            }
            _ if is_write || step.action == Leave => unaware_of(&self.other_names, step),
            _ => None,
        };
        let note = |oldest: &mut Oldest| {
            oldest.extend(
                (!outlook.lags.is_empty())
                    .then(|| (step.position.lane.author().site, (*step, outlook.clone()))),
            );
        };
        match role {
            Role::OtherName(_) => note(&mut self.other_names),
            Role::ByPath => (self.replacement, self.by_path) = (Some(*step), self.by_path.or(Some(*step))),
            Role::Departure(mask) => {
                *self = Self { departure: Some((*step, mask.clone())), ..Self::default() }
            }
            _ if is_write => note(&mut self.writes),
            _ if step.action == Attributes => {}
            _ => *self = Self { replacement: (step.action == Put).then_some(*step), ..Self::default() },
        }
        let action = if let Role::OtherName(action) = role { *action } else { step.action };
        // The parts of a long rename have one time.
        later.filter(|later| later.key.time > step.key.time).map(|later| [later, Step { action, ..*step }])
    }
}
