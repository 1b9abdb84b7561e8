//! What a rename of the session's [own put](plait_protocol::own_put) asks in place of a layout: whether anyone else has
//! changed the source since, and whether either name is a directory's.

use plait_model::change::MovedData;
use plait_model::change::meta_bytes;
use plait_model::late::{Departure, Fate, Target};
use plait_model::query::{Lineage, Stat};
use plait_model::{Attrs, Change, CutName, Kind, Moved, OrderKey, Path, limits};
use plait_protocol::session::Draft;
use plait_protocol::wire::client::{At, Call, Edit, Read, Response, Value};

use super::Relocation;
use super::links::Links;
use crate::{Pending, Result, Session, gate};

/// A file that is nothing but the session's put.
pub(super) struct Untouched {
    stat: Stat,
    put: OrderKey,
    /// [`MovedData::losses`], from before it was found.
    losses: u32,
    /// The cut at which it was found.
    pub mark: Option<CutName>,
}

/// What a put makes, unless it has metadata that only the index can read.
fn made_by(put: OrderKey, path: Path, (attrs, size): (Attrs, u64)) -> Option<Stat> {
    let Attrs { kind, mode, mtime, meta } = attrs;
    meta.keys().all(|name| !name.starts_with('\0')).then(|| Stat {
        kind,
        size,
        mode: mode.unwrap_or(kind.default_mode()),
        mtime: mtime.unwrap_or(put.time as i64),
        meta,
        last: Some(put),
        lineage: Lineage { born: Some(put), ..Lineage::default() },
        ..Stat::implicit_dir(path)
    })
}

impl Session {
    /// `None` if the rename has to read a layout.
    pub(super) async fn find_own_put(&self, ends @ [from, _]: &[Path; 2]) -> Option<Untouched> {
        let now = self.port().now();
        let (put, losses) = self.port().inspect(|machine| {
            let put = machine.own_put(now, from)?;
            let writes = machine.paths_under_way().filter(|path| gate::touches(ends, path)).count();
            (writes == usize::from(put.under_way.is_some())).then(|| (put, machine.losses()))
        })?;
        let asking = self.call(Call::Read { at: At::Latest, read: Read::Stat(ends.to_vec()) });
        let Response { value: Value::Stats(found), decided_by, mark, .. } = asking.await.ok()? else {
            return None;
        };
        let [source, target] = <[_; 2]>::try_from(found).ok()?;
        let stat = match (source, put.under_way) {
            (Some(stat), _) if stat.last == Some(put.key) => stat,
            (Some(old), _) if old.is_dir() || old.last > Some(put.key) => return None,
            (old, Some(made)) => {
                // Others can see a put before its session has the acknowledgement.
                let may_be_gone = old.is_none() && !decided_by.is_empty();
                if may_be_gone && self.fate(from, put.key, None).await != Ok(Fate::Stays) {
                    return None;
                }
                made_by(put.key, from.clone(), made)?
            }
            (_, None) => return None,
        };
        let is_plain = stat.kind == Kind::File
            && stat.ties.names().is_empty()
            && stat.lineage.writes <= 1
            && meta_bytes(&stat.meta) <= limits::META / 2
            && target.is_none_or(|old| !old.is_dir());
        (is_plain && ends[0] != ends[1]).then_some(Untouched { stat, put: put.key, losses, mark })
    }

    /// Whether the session still knows the put's block, or will.
    pub(super) fn can_move(&self, file: &Untouched) -> bool {
        let now = self.port().now();
        self.port()
            .inspect(|machine| machine.own_put(now, &file.stat.path))
            .is_some_and(|it| it.key == file.put)
    }

    pub(super) async fn start_moving(
        &self,
        Untouched { stat, put, losses, .. }: Untouched,
        to: &Path,
        mut each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Pending> {
        let _hold = self.0.gate.hold([stat.path.clone(), to.clone()]).await;
        self.learn_time().await?;
        each(&stat)?;
        let attrs = Relocation::Rename.attrs_of(&stat, to, &mut Links::new(stat.path.clone(), to.clone()));
        let moved = Moved { through: Some(put), seen: Vec::new() };
        let departure = Departure { moved, began: put, opening: put, is_last: true }.into();
        let moved_data = MovedData { ranges: Vec::new(), losses }.into();
        let departure = Change::DepartedWith { departure, moved_data }.leading_to(Target {
            path: to.clone(),
            born: None,
            unlisted: Default::default(),
        });
        let edits = vec![
            Edit { path: to.clone(), change: Change::Put { attrs, pieces: Vec::new() } },
            Edit { path: stat.path, change: departure },
        ];
        self.queue_whole(vec![Draft { edits, ..Draft::default() }], self.1.timeout).await
    }
}
