//! Answers the queries of one call.
//!
//! Each answer that a session is shown comes from its view, and names the records that decided it. The session's later writes
//! depend on those. Only what serves an operator or a quota names none: `Usage`, `Voided`, `ConflictCounts`, `Unforwarded` and traces.

mod changes;
mod containers;
mod growth;
mod history;
mod lifespan;
mod list;
mod lost;
mod page;
mod search;
mod size;
mod usage;
mod voids;
mod whereabouts;
mod writes;

use std::sync::Arc;

use parking_lot::RwLock;
use plait_model::activity::Folder;
use plait_model::cut::keep_highest;
use plait_model::query::{Answer, Ask, Detail, Entries, Found, Query};
use plait_model::{Cut, Path, Position, View, limits};

use self::changes::Watchers;
use self::page::Pager;
pub use self::whereabouts::oldest as oldest_late_writes;
use crate::activity::Activity;
use crate::conflicts::Contested;
use crate::error::Result;
use crate::folders::Folders;
use crate::history::Reader;
use crate::recent::Recent;
use crate::record::Sight;
use crate::table::Cursor;
use crate::unforwarded::Backlog;
use crate::{key, late};

/// It stops early, once the answers have as much metadata as a reply may.
pub fn answer(
    now: Reader,
    since: Option<&Cut>,
    (recent, activity): (&Recent, &RwLock<Activity>),
    (folders, contested, backlog): (&Folders, &Contested, &Backlog),
    asks: &[Ask],
) -> Result<Vec<Answer>> {
    let since = since.map(|cut| View::from(Arc::new(cut.clone())));
    let before = since.as_ref().map(|view| Reader { sight: Sight { view, ..now.sight }, ..now });
    let mut watchers = Watchers::new(now, before, recent);
    let is_paged = |ask: &&Ask| matches!(ask.query, Query::List { .. } | Query::Changes { .. });
    let paging = now.tuning.shared_by(asks.iter().filter(is_paged).count());
    let mut answer = |ask: &Ask| -> Result<Answer> {
        let container = ask.container.as_str();
        let mut decided_by = Vec::new();
        let found = match &ask.query {
            Query::File { path, detail } => file(now, container, path, *detail, &mut decided_by)?,
            Query::List { dir, recursive, after, limit, detail } => {
                let pager = Pager::new(container, dir, after.as_ref(), *limit, &paging, &mut decided_by);
                let list = if *recursive { list::recursive } else { list::flat };
                Found::List(list(now, pager, *detail)?.pack())
            }
            Query::Changes { dir, share, gaps, after, limit } => {
                let pager = Pager::new(container, dir, after.as_ref(), *limit, &paging, &mut decided_by);
                let page = match gaps {
                    Some(gaps) => watchers.written(pager, gaps),
                    None => watchers.changes(pager, *share),
                };
                Found::Changes(page?.pack())
            }
            Query::Activity { dir, among } => match (&since, now.sight.view) {
                (Some(since), View { cut, ahead }) if ahead.is_empty() => {
                    let folder = Folder::of(container, dir.as_bytes());
                    let below = activity.read().between(&since.cut, cut, folder, *among);
                    let own = now.version(&key::name(container, dir.as_bytes()))?;
                    Found::Activity { below, itself: !own.positions.iter().all(|&it| since.contains(it)) }
                }
                _ => Found::Activity { below: *among, itself: true },
            },
            Query::Usage { after } => {
                let (root, mut unused) = (Path::default(), Vec::new());
                let pager = Pager::new(container, &root, after.as_ref(), u32::MAX, &paging, &mut unused);
                usage::page(now, container, after.as_ref(), pager)?
            }
            Query::EntryTimes(dirs) => {
                let entries = |dir: &Path| {
                    let prefix = key::below(container, dir.as_bytes());
                    let changed = folders.last_change(now, &prefix, &mut decided_by)?;
                    Ok(Entries { changed, checksum: folders.checksum(now, &prefix)? })
                };
                Found::EntryTimes(dirs.iter().map(entries).collect::<Result<_>>()?)
            }
            Query::Voided => Found::Voided([voids::list(now)?, lost::latest_unsaved(now)?].concat()),
            Query::Lost(query) => lost::answer(now, container, query, &mut decided_by)?,
            Query::History(query, reach) => {
                history::answer(now, &ask.container, query, reach, &mut decided_by)?
            }
            Query::ConflictCounts(reach) => {
                let is_whole = contested.scan_on(now, reach)?;
                Found::ConflictCounts(contested.count(now, reach)?, is_whole)
            }
            Query::AsOf(as_of, query) => {
                let ask = Ask { container: ask.container.clone(), query: Query::clone(query) };
                return history::as_of(now, *as_of, &ask, |then, folders| {
                    self::answer(
                        then,
                        None,
                        (recent, activity),
                        (folders, contested, backlog),
                        std::slice::from_ref(&ask),
                    )
                });
            }
            Query::AnyVoid { path, fills } => {
                let name = key::name(container, path.as_bytes());
                Found::AnyVoid(voids::any(now, &name, fills, &mut decided_by)?)
            }
            &Query::Fate { ref path, born, write } => Found::Fate(late::fate(
                now,
                &key::name(container, path.as_bytes()),
                born,
                write,
                &mut decided_by,
            )?),
            Query::SizeAfter { path, key } => {
                let name = key::name(container, path.as_bytes());
                Found::Size(size::size_after(now, &name, *key, &mut decided_by)?)
            }
            &Query::Writes { ref path, most, with_base } => {
                let name = key::name(container, path.as_bytes());
                Found::Writes(writes::latest(now, &name, most, with_base, &mut decided_by)?.map(Box::new))
            }
            Query::Unforwarded => Found::Unforwarded(backlog.list(now)?),
            Query::Seen(path) => {
                let name = key::name(container, path.as_bytes());
                let version = now.version(&name)?;
                decided_by.extend(&version.positions);
                let stat = version.state.inode.clone().map(|inode| inode.into_stat(path.clone()).into());
                Found::Seen(stat, now.condition(&name, &version)?)
            }
            Query::Whereabouts { path, born } => {
                let name = key::name(container, path.as_bytes());
                Found::Whereabouts(whereabouts::find(now, &name, *born, &mut decided_by)?)
            }
            Query::Search(search) => Found::Searched(search::page(now, container, search, &mut decided_by)?),
            &Query::Containers { only_shown } => {
                Found::Containers(containers::list(now, only_shown, &mut decided_by)?)
            }
            Query::Lifespans { path, below, since } => {
                let cursor = if *below {
                    let prefix = key::below(container, path.as_bytes());
                    Cursor::range(now.table, &prefix, key::past(&prefix))?
                } else {
                    Cursor::name(now.table, &key::name(container, path.as_bytes()))?
                };
                Found::Lifespans(lifespan::lifespans(now, cursor, *since, &mut decided_by)?)
            }
            Query::Written => Found::Written(containers::has_trace(now, container)?),
            Query::Exists => Found::Exists(containers::evidence(now, container, &mut decided_by)?),
            Query::Growth { path, from, prepared_floor } => {
                let name = key::name(container, path.as_bytes());
                Found::Growth(growth::growth(
                    now,
                    before,
                    &name,
                    *from,
                    prepared_floor.as_deref(),
                    &mut decided_by,
                )?)
            }
        };
        if !matches!(found, Found::File { .. }) {
            keep_highest(&mut decided_by);
        }
        Ok(Answer { found, decided_by })
    };
    let (mut answers, mut meta) = (Vec::with_capacity(asks.len()), 0);
    for ask in asks {
        let answer = answer(ask)?;
        meta += answer.found.meta_bytes();
        answers.push(answer);
        if meta > limits::REPLY {
            break;
        }
    }
    Ok(answers)
}

fn file(
    reader: Reader,
    container: &str,
    path: &Path,
    detail: Detail,
    decided_by: &mut Vec<Position>,
) -> Result<Found> {
    let name = key::name(container, path.as_bytes());
    let mut cursor = Cursor::name(reader.table, &name)?;
    // A lane hints at a directory only once, and that batch may be among the lost.
    let mut hinted = !reader.sight.lost.is_empty() || cursor.row().is_some_and(|(key, _)| key::is_hint(key));
    if let Some(short) = key::short_name(&name) {
        hinted |= Cursor::name(reader.table, &short)?.row().is_some();
    }
    if cursor.row().is_none() {
        return Ok(Found::File { file: None, hinted });
    }
    Ok(Found::File { file: reader.file(&name, &mut cursor, detail, decided_by)?, hinted })
}
