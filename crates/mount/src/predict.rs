//! What one of the mount's own operations makes of a file, by the same rules as the index.

use plait_client::{Kind, Path, Stat};
use plait_model::lost::vacant;
use plait_model::query::Lineage;
use plait_model::{OrderKey, Time, origin};

use crate::backlog::Edit;

/// Stands for the key of an operation that begins a file, and that the session has not stamped yet.
pub const UNSTAMPED: Option<OrderKey> = Some(OrderKey { time: Time::MAX, session: 0 });

pub struct Prediction {
    pub stat: Option<Stat>,
    /// Whether the mtime is now the operation's time; `None` if it is left alone.
    pub stamps_mtime: Option<bool>,
    /// Or rewrites it.
    pub begins_file: bool,
    /// The mount knows no such file at the path, so only the site can tell what is there.
    pub is_unsure: bool,
}

/// Gives a file that this mount has begun or rewritten the key of that operation.
pub fn stamp(lineage: &mut Lineage, key: OrderKey) {
    for unknown in [&mut lineage.born, &mut lineage.rewritten].into_iter().filter(|it| **it == UNSTAMPED) {
        *unknown = Some(key);
    }
}

/// Whether `now` is still the file that began at `born`.
pub fn is_same_file(born: Option<OrderKey>, now: &Stat) -> bool {
    born == now.lineage.born || (born != UNSTAMPED && born.is_some_and(|born| now.lineage.continues(born)))
}

pub fn predict(path: &Path, old: Option<Stat>, edit: &Edit) -> Prediction {
    let new = |kind: Kind| Stat { kind, mode: kind.default_mode(), ..Stat::implicit_dir(path.clone()) };
    let is_file = old.as_ref().is_some_and(|old| old.kind == Kind::File);
    let begins_file = match edit {
        Edit::Put(..) => true,
        Edit::Append(_) | Edit::WriteAt(..) | Edit::Patch(..) | Edit::Truncate(_) => !is_file,
        Edit::Rewrite => !is_file,
        Edit::SetAttrs { .. } | Edit::Delete | Edit::RemoveDir(_) => false,
    };
    let resized = |old: Option<Stat>, size: &dyn Fn(u64) -> u64| {
        let old = old.filter(|old| old.kind == Kind::File).unwrap_or_else(|| new(Kind::File));
        (
            Some(Stat { size: size(old.size), lineage: Lineage { digest: 0, ..old.lineage }, ..old }),
            Some(true),
        )
    };
    let (mut stat, stamps_mtime) = match edit {
        Edit::Put(attrs, data) => {
            let mut stat = Stat {
                size: data.len() as u64,
                mtime: attrs.mtime.unwrap_or_default(),
                mode: attrs.mode.unwrap_or(attrs.kind.default_mode()),
                meta: attrs.meta.clone(),
                ..new(attrs.kind)
            };
            stat.lineage.origin = origin::take(&mut stat.meta);
            vacant::remove(&mut stat.meta);
            (Some(stat), Some(attrs.mtime.is_none()))
        }
        Edit::Append(data) => resized(old, &|size| size + data.len() as u64),
        Edit::WriteAt(offset, data) | Edit::Patch(offset, data, _) => {
            resized(old, &|size| size.max(offset + data.len() as u64))
        }
        Edit::Rewrite => resized(old, &|_| 0),
        Edit::Truncate(size) => resized(old, &|_| *size),
        Edit::SetAttrs { mode, mtime, meta } => {
            let set = |mut stat: Stat| {
                (stat.mode, stat.mtime) = (mode.unwrap_or(stat.mode), mtime.unwrap_or(stat.mtime));
                stat.meta.retain(|name, _| !meta.contains_key(name));
                stat.meta
                    .extend(meta.iter().filter_map(|(name, value)| Some((name.clone(), value.clone()?))));
                stat
            };
            (old.map(set), mtime.map(|_| false))
        }
        Edit::Delete | Edit::RemoveDir(_) => (None, None),
    };
    if let Some(stat) = &mut stat {
        stat.last.get_or_insert_default();
        if begins_file {
            stat.lineage.born = UNSTAMPED;
        }
        if *edit == Edit::Rewrite {
            (stat.lineage.rewritten, stat.lineage.readmitted) = (UNSTAMPED, None);
            stat.writers.home = None;
        }
    }
    Prediction { stat, stamps_mtime, begins_file: begins_file || *edit == Edit::Rewrite, is_unsure: false }
}
