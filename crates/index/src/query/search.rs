//! Searches and sums.

use plait_model::access::Usage;
use plait_model::cut::keep_highest;
use plait_model::query::{Detail, File, Stat};
use plait_model::search::{Goal, Search, Searched};
use plait_model::{LaneId, LogId, Path, Position};

use super::list;
use super::page::Pager;
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::steps::Walk;
use crate::table::Cursor;

/// An answer has what so many pages of a listing give, unless one has a match. Other reads then get their turn.
const PAGES: usize = 8;

pub fn page(
    now: Reader,
    container: &str,
    search: &Search,
    decided_by: &mut Vec<Position>,
) -> Result<Searched> {
    let Search { dir, after, goal } = search;
    let mut found = Searched { until: after.clone(), ..Searched::default() };
    let passes = if let Goal::Matches { filter, .. } = goal { filter.compile().ok() } else { None };
    for _ in 0..PAGES {
        let pager = Pager::new(container, dir, found.until.as_ref(), u32::MAX, now.tuning, decided_by);
        let page = list::recursive(now, pager, Detail::Stat)?;
        keep_highest(decided_by);
        for File { stat, .. } in page.items.into_iter().filter(|file| !file.stat.is_dir()) {
            let usage = Usage { bytes: stat.size, files: 1 };
            found.looked_at = found.looked_at + usage;
            match goal {
                &Goal::Sums { depth } => match (folder(&stat.path, dir, depth), found.sums.last_mut()) {
                    (folder, Some((last, sum))) if last.as_bytes() == folder => *sum = *sum + usage,
                    (folder, _) => found.sums.push((Path::dir(folder).expect("it is above a path"), usage)),
                },
                Goal::Matches { with_logs, .. } if passes.as_ref().is_some_and(|passes| passes(&stat)) => {
                    let log = with_logs.then(|| last_log(now, container, &stat)).transpose()?.flatten();
                    found.matches.push((stat, log));
                }
                Goal::Matches { .. } => {}
            }
        }
        found.until = page.until;
        if found.until.is_none() || !found.matches.is_empty() || found.sums.len() > PAGES {
            break;
        }
    }
    Ok(found)
}

/// The file's directory, or the one above it that is `depth` levels below `top`.
fn folder<'a>(file: &'a Path, top: &'a Path, depth: u8) -> &'a [u8] {
    let (path, start) = (file.as_bytes(), top.as_bytes().len());
    let slashes = (start + 1..path.len()).filter(|&at| path[at] == b'/');
    &path[..slashes.take(depth.into()).last().unwrap_or(start)]
}

fn last_log(now: Reader, container: &str, stat: &Stat) -> Result<Option<(LaneId, LogId)>> {
    let name = key::name(container, stat.path.as_bytes());
    let mut from = name.clone();
    key::push_order(&mut from, stat.last.unwrap_or_default());
    let last = Walk::new(&mut Cursor::name_from(now.table, &name, &from)?, &name, now.sight, 0).next()?;
    Ok(last.map(|it| (it.step.position.lane, it.step.position.log)))
}
