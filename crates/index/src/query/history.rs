//! Questions about the past.

use plait_model::history::{AsOf, HistoryQuery, Reach, Step, Steps};
use plait_model::lost::Group;
use plait_model::page::Page;
use plait_model::query::{Answer, Ask, Found};
use plait_model::{Container, OrderKey, Path, Position, SessionId, limits};

use super::page::Pager;
use crate::as_of::PastTable;
use crate::dismissals::{Dismissed, is_dismisser};
use crate::error::{Error, Result};
use crate::folders::Folders;
use crate::history::Reader;
use crate::steps::Walk;
use crate::summaries::Summaries;
use crate::table::Cursor;
use crate::{conflicts, key};

/// A page has this many of each path's changes.
const EACH: usize = 256;

/// Has `answer` take the ask at an earlier time. Of what the replica keeps in memory, only summaries know of times.
pub fn as_of(
    now: Reader,
    as_of: AsOf,
    ask: &Ask,
    answer: impl FnOnce(Reader, &Folders) -> Result<Vec<Answer>>,
) -> Result<Answer> {
    let table = &PastTable { table: now.table, as_of, sight: now.sight, pruned: now.pruned };
    let own = Summaries::new(now.tuning.summary_bytes / 8);
    let summaries = if as_of.side.is_some() { &own } else { now.summaries };
    let last = Some(OrderKey { time: as_of.time, session: SessionId::MAX });
    let then = Reader { table, summaries, vacancies: &Default::default(), last, ..now };
    let answers = answer(then, &Folders::default());
    let (reach, root) = (&now.pruned.history().reach, Path::default());
    let (path, levels) = ask.query.scope().unwrap_or((&root, 0));
    match answers {
        Ok(mut answers) if reach.of_read(&ask.container, path, levels).0 <= as_of.time => {
            Ok(answers.remove(0))
        }
        Ok(_) | Err(Error::Expired) => Ok(Answer { found: Found::Expired, decided_by: Vec::new() }),
        Err(Error::Doubtful(doubt)) => Ok(Answer { found: Found::Doubtful(doubt), decided_by: Vec::new() }),
        Err(error) => Err(error),
    }
}

pub fn answer(
    now: Reader,
    container: &Container,
    query: &HistoryQuery,
    reach: &Reach,
    decided_by: &mut Vec<Position>,
) -> Result<Found> {
    let page = page(now, container, query, reach)?;
    let positions = page.items.iter().flat_map(|path| &path.steps).map(|step| step.position);
    decided_by.extend(positions.filter(|&position| now.sight.has(position)));
    Ok(Found::History(page.pack()))
}

fn page(now: Reader, container: &Container, query: &HistoryQuery, reach: &Reach) -> Result<Page<Steps>> {
    let (root, unused) = (Path::default(), &mut Vec::new());
    let reach = |name: &[u8]| reach.of_path(container, key::path_of(name));
    let (dir, after) = match query {
        HistoryQuery::Changes { path, last, limit } => {
            let name = key::name(container.as_str(), path.as_bytes());
            let mut from = name.clone();
            key::push_order(&mut from, *last);
            let cursor = &mut Cursor::name_from(now.table, &name, &from)?;
            let walk = Walk::new(cursor, &name, now.sight, reach(&name));
            let (steps, rest) = latest(walk, (*limit as usize).min(limits::PAGE))?;
            let items = vec![Steps { path: path.clone(), steps, rest, is_possible: false }];
            return Ok(Page { items, until: None });
        }
        HistoryQuery::FirstOf { path, group } => {
            let items = Vec::from_iter(super::lost::first_of(now, container.as_str(), path, *group)?);
            return Ok(Page { items, until: None });
        }
        HistoryQuery::Below { dir, after } => (dir, after),
        HistoryQuery::Conflicts { after } | HistoryQuery::Removals { after } => (&root, after),
    };
    let pager = Pager::new(container.as_str(), dir, after.as_ref(), u32::MAX, now.tuning, unused);
    pager.walk(now.table, |pager, name, cursor| {
        pager.looked(&[]);
        let mut walk = Walk::new(cursor, name, now.sight, reach(name));
        let mut is_possible = false;
        let (steps, rest) = match query {
            HistoryQuery::Conflicts { .. } => {
                let conflicts::Sides { steps: mut sides, are_versions, possible } =
                    conflicts::sides(&mut walk)?;
                if are_versions {
                    let cursor = &mut Cursor::name(now.table, name)?;
                    conflicts::add_appends(&mut sides, Walk::new(cursor, name, now.sight, walk.reach))?;
                }
                is_possible = sides.is_empty();
                sides.extend(possible.into_iter().flatten().filter(|_| is_possible));
                (sides, None)
            }
            HistoryQuery::Removals { .. } => (Vec::from_iter(removal(now, name, walk)?), None),
            _ => latest(walk, EACH)?,
        };
        if !steps.is_empty() {
            let bytes = name.len() + size_of_val(&steps[..]);
            pager.push(Steps { path: key::checked_path(name)?, steps, rest, is_possible }, bytes);
        }
        Ok(())
    })
}

fn removal(now: Reader, name: &[u8], mut walk: Walk) -> Result<Option<Step>> {
    walk.reach = 0;
    let Some(step) = walk.next()?.map(|it| it.step).filter(|it| it.action.removes()) else { return Ok(None) };
    let dismissed = Dismissed::at(now.table, name, |position| now.sight.has(position))?;
    let is_settled = dismissed.has(Group::Misplaced(step.key), step.key.time)
        || is_dismisser(now.table, name, step.key.session)?;
    Ok((!is_settled).then_some(step))
}

fn latest(mut walk: Walk, most: usize) -> Result<(Vec<Step>, Option<OrderKey>)> {
    let mut steps = Vec::new();
    while let Some(found) = walk.next()? {
        if steps.len() >= most.max(1) {
            return Ok((steps, Some(found.step.key)));
        }
        steps.push(found.step);
    }
    Ok((steps, None))
}
