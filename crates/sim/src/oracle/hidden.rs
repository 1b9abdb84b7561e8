//! Nothing is silent: each acknowledged write shows, was overwritten, or is listed as lost with its bytes.

use std::ops::Range;

use bytes::Bytes;
use plait_model::lost::Group;
use plait_model::{OrderKey, Path, Ranges, View};

use super::history::{Op, OpId};
use super::{Effect, Oracle};

/// An entry of the list, and its copy if that could be read.
pub struct Listed {
    pub path: Path,
    pub time: u64,
    pub group: Group,
    pub copy: Option<Bytes>,
    /// The copy did not end in an error.
    pub is_whole: bool,
}

/// A write that must be listed.
#[derive(Debug)]
pub struct Hidden {
    path: Path,
    key: OrderKey,
    /// What the copy must have, unless later writes may have changed that or its bytes may be gone.
    effect: Option<Effect>,
    /// The bytes of that which injected faults have taken. A copy may lack just those, if it says so.
    gone: Ranges,
}

pub(super) fn plain(effect: &Effect) -> &Effect {
    if let Effect::ToFile(_, inner) = effect { inner } else { effect }
}

/// Whether `later` would change the bytes that `effect` gave a file.
fn overwrites(later: &Effect, effect: &Effect) -> bool {
    match (plain(later), plain(effect)) {
        (Effect::Append(_) | Effect::SetAttrs(..), _) | (Effect::WriteAt(..), Effect::Append(_)) => false,
        (Effect::WriteAt(at, new), Effect::WriteAt(offset, old)) => {
            *at < offset + old.len() && *offset < at + new.len()
        }
        (Effect::Truncate(size), Effect::WriteAt(offset, old)) => *size < offset + old.len(),
        _ => true,
    }
}

impl Hidden {
    fn is_in(&self, Listed { path, time, copy, is_whole, .. }: &Listed) -> bool {
        let has = |effect| {
            let (offset, data) = match plain(effect) {
                Effect::Put(data) => (Some(0), data),
                Effect::Append(data) => (None, data),
                Effect::WriteAt(offset, data) => (Some(*offset), data),
                _ => return true,
            };
            let Some(copy) = copy else { return false };
            let has_part = |part: Range<u64>| {
                let (start, end) = (part.start as usize, part.end as usize);
                match offset {
                    Some(offset) => copy.get(offset + start..offset + end) == Some(&data[start..end]),
                    None => copy.windows(end - start).any(|it| *it == data[start..end]),
                }
            };
            let excused = if *is_whole { &Ranges::default() } else { &self.gone };
            excused.gaps(0..data.len() as u64).iter().all(has_part)
        };
        *path == self.path && *time >= self.key.time && self.effect.as_ref().is_none_or(has)
    }
}

impl Oracle {
    /// Whether a dismissal names the path's write with this key.
    pub(super) fn is_dismissed(&self, path: &Path, key: OrderKey) -> bool {
        let Some(dismissals) = self.dismissals.get(path) else { return false };
        let mut own = self.files.writes(path);
        own.retain(|&(other, ..)| other.session == key.session && other <= key);
        let Some((.., Some(effect))) = own.pop_if(|it| it.0 == key) else { return false };
        let is_append = matches!(plain(effect), Effect::Append(_));
        let starts_afresh = |effect: &Effect| {
            matches!(effect, Effect::Put(_) | Effect::Delete | Effect::Rewrite | Effect::Truncate(0))
        };
        let may_go_with_a_put = own.iter().any(|&(.., it)| it.is_some_and(starts_afresh));
        dismissals.iter().filter(|it| key.time <= it.through).any(|it| match it.group {
            Group::Void { session, born, appends } => {
                (session, appends) == (key.session, is_append)
                    && matches!(effect, Effect::ToFile(file, _) if *file == born)
            }
            Group::Held { session, appends } => {
                session == key.session && (appends == is_append || (is_append && may_go_with_a_put))
            }
            Group::Partial(write) => write == key,
            // None has a write that never showed.
            Group::Unsaved | Group::Displaced(_) | Group::Beaten(_) | Group::Misplaced(_) => false,
        })
    }

    /// Whether a path's write with this number showed and was overwritten at some floor. It could then be freed before
    /// what makes it void arrived.
    fn is_spent(&self, path: &Path, at: usize) -> bool {
        let writes = self.files.writes(path);
        let (key, id, Some(effect @ Effect::ToFile(..))) = writes[at] else { return false };
        self.floors.all.iter().any(|floor| {
            let (floor, mut later) = (self.within_at(floor, path), writes[at + 1..].iter());
            floor.has(id)
                && later.any(|&(_, op, it)| floor.has(op) && it.is_none_or(|it| overwrites(it, effect)))
                && !self.files.is_void(path, &floor, key, id)
        })
    }

    /// Comes before a declared loss, which can make such a write void at every floor.
    pub(super) fn note_spent_writes(&mut self) {
        for path in self.files.at_or_below(&Path::default()).cloned().collect::<Vec<_>>() {
            let ids: Vec<_> = self.files.writes(&path).iter().map(|&(_, id, _)| id).collect();
            for (at, id) in ids.into_iter().enumerate() {
                if self.is_spent(&path, at) {
                    self.spent.insert(id);
                }
            }
        }
    }

    /// The bytes of a write that no disk has, since its site was destroyed, or a disk with them was taken away and no node freed them.
    fn gone_by_faults(&self, op: OpId, path: &Path) -> Ranges {
        let (mut gone, mut left) = (Ranges::default(), Ranges::default());
        let records = self.history.ops[op].attempts.iter().flat_map(|it| &it.records);
        for record in records.filter(|record| record.path == *path) {
            let mut at = 0;
            for piece in &record.pieces {
                let is_gone = piece.block().is_some_and(|block| {
                    let range = block.range();
                    let mut holders = self.disks.holders(block.lane, &range).chain([block.lane.author()]);
                    let is_freed = self.disks.freed.of(block.lane).bytes_within(block.range()) > 0;
                    holders.all(|node| self.destroyed.contains(&node.site))
                        || (self.disks.former.iter().any(|(_, disk, _)| disk.has(block.lane, &range))
                            && !self.exists(block.lane, &range)
                            && !is_freed)
                });
                if is_gone { &mut gone } else { &mut left }.insert(at..at + piece.size());
                at += piece.size();
            }
        }
        gone.without(&left)
    }

    /// The acknowledged writes that a settled site with this view must list.
    pub fn hidden(&self, view: &View) -> Vec<Hidden> {
        let (shown, view) = (self.shown(view), self.unabridged(view));
        let is_held = |op: &Op| {
            op.attempts.iter().any(|it| it.complete && !it.lost && it.last.end <= view.cut.upto(it.last.lane))
        };
        let mut hidden = Vec::new();
        for path in self.files.at_or_below(&Path::default()) {
            let (writes, placed) = (self.files.writes(path), self.files.placed(path, &shown));
            for (at, &(key, id, effect)) in writes.iter().enumerate() {
                let (op, Some(effect)) = (&self.history.ops[id], effect) else { continue };
                let mut later = writes[at + 1..].iter();
                let has_bytes = !self.files.metadata_only.contains_key(&id);
                let is_changed = |later: Option<&Effect>| later.is_none_or(|later| overwrites(later, effect));
                let effect = if op.returned.is_none() || self.is_dismissed(path, key) {
                    continue;
                } else if shown.has_at(id, path) {
                    let is_missed =
                        !placed.has(id) && !later.any(|&(_, op, it)| shown.has(op) && is_changed(it));
                    // A rename that had not seen it may have taken away the rewrite that it lost to.
                    let applies = || self.files.state_at(path, &shown).writers().any(|op| op == id);
                    let was_spent = || self.spent.contains(&id) || self.is_spent(path, at);
                    let is_void = matches!(effect, Effect::ToFile(..))
                        && (is_missed
                            || (self.files.is_void(path, &shown, key, id) && !applies() && !was_spent()));
                    let gives = matches!(plain(effect), Effect::Append(it) | Effect::WriteAt(_, it) if !it.is_empty());
                    if !(is_void && gives && has_bytes) {
                        continue;
                    }
                    // The copy has the session's later writes too.
                    let mut own = writes[at + 1..].iter().filter(|(other, ..)| other.session == key.session);
                    let covers = |later: &Effect| {
                        matches!(plain(later), Effect::WriteAt(..)) && overwrites(later, effect)
                    };
                    Some(effect).filter(|_| !own.any(|&(.., later)| later.is_some_and(covers)))
                } else if !shown.has(id) && is_held(op) {
                    let mut own =
                        later.filter(|(other, ..)| other.session == key.session).map(|&(.., it)| it);
                    if own.clone().any(|it| it.is_none()) {
                        // The rename's put stands for it.
                        continue;
                    }
                    // Writes at offsets may land on the appends of a whole file.
                    let is_exact =
                        !own.any(|it| is_changed(it) || matches!(it.map(plain), Some(Effect::WriteAt(..))));

                    Some(effect).filter(|_| is_exact && has_bytes && op.borrowed.is_none())
                } else {
                    continue;
                };
                let gone = self.gone_by_faults(id, path);
                hidden.push(Hidden { path: path.clone(), key, effect: effect.cloned(), gone });
            }
        }
        hidden
    }

    /// Whether `put` is a rename or copy above the entry's last write, and does not follow from it,
    /// or a loss has undone what had cleared the path.
    fn was_replaced_unseen(&self, entry: &Listed, put: OrderKey) -> bool {
        let writes = self.files.writes(&entry.path);
        let rename =
            writes.iter().find(|&&(key, op, _)| key == put && self.history.ops[op].borrowed.is_some());
        rename.is_some_and(|&(_, rename, _)| {
            let past = self.history.causal_past([rename]);
            // Another thread of its session may have read the file after the rename had looked.
            let is_seen = |op| past.contains(&op) && self.history.ops[rename].planned_at.has(op);
            let is_undone = |op: OpId| {
                self.history.ops[op].is_lost()
                    || self.files.lost_moved_data.contains_key(&(op, entry.path.clone()))
            };
            let mut since = writes.iter().filter(|(key, ..)| key.time >= entry.time && *key < put);
            since.any(|&(key, op, _)| if key.time == entry.time { !is_seen(op) } else { is_undone(op) })
        })
    }

    /// Whether some floor lacked the write, and had a later put, delete or rename of its path. The records that would tell
    /// whether it is void may be gone then.
    fn came_under_a_floor(&self, path: &Path, key: OrderKey, write: OpId) -> bool {
        let mut ends = self.files.writes(path);
        ends.retain(|&(end, _, effect)| {
            end > key && matches!(effect, None | Some(Effect::Put(_) | Effect::Delete))
        });
        let mut floors = self.floors.all.iter().map(|floor| self.passed(floor));
        floors.any(|floor| !floor.has(write) && ends.iter().any(|&(_, end, _)| floor.has(end)))
    }

    /// What is wrong with the list of a settled site with this view.
    pub fn mislisted(&mut self, view: &View, listed: &[Listed]) -> Option<String> {
        let (hidden, shown) = (self.hidden(view), self.shown(view));
        if let Some(Hidden { path, key, .. }) =
            hidden.iter().find(|it| !listed.iter().any(|entry| it.is_in(entry)))
        {
            return Some(format!("{key:?} at {path:?} does not show, and no copy of a lost write has it"));
        }
        let is_needless = |entry: &&Listed| {
            if let Group::Displaced(put) = entry.group {
                return !self.was_replaced_unseen(entry, put);
            }
            let (placed, writes) = (self.files.placed(&entry.path, &shown), self.files.writes(&entry.path));
            let is_whole = |&(key, op, effect): &(_, OpId, Option<&Effect>)| {
                let is_void = matches!(effect, Some(Effect::ToFile(..)))
                    && (self.files.is_void(&entry.path, &shown, key, op)
                        || self.came_under_a_floor(&entry.path, key, op));
                let lacks_bytes = |op: OpId| self.files.metadata_only.contains_key(&op);
                let is_astray = matches!(effect, Some(Effect::ToFile(born, _)) if self.history.by_key.get(born).copied().is_some_and(lacks_bytes));
                placed.has(op) && !is_void && !is_astray && !lacks_bytes(op)
            };
            writes.iter().filter(|(key, ..)| key.time == entry.time).all(is_whole)
        };
        let needless = listed
            .iter()
            .find(is_needless)
            .map(|it| format!("{:?} is listed at {} as {:?}, and shows", it.path, it.time, it.group));
        hidden.iter().filter(|_| needless.is_none()).for_each(|_| self.checks.count("lost writes"));
        needless
    }
}
