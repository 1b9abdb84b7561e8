//! Reads of the past. They lease nothing: the index tells when history no longer has what a view needs.

use std::sync::Arc;

use plait_model::history::{HistoryQuery, Reach, times};
use plait_model::query::{Ask, Detail, Query};
use plait_model::{Path, ShardId, Time};
use plait_protocol::Error;
use plait_protocol::wire::client::{Read, Value};

use super::{Reading, Step};
use crate::state::context::Context;

/// The pledge takes up a clearing only with the next revision, and a restored node has an old one until then.
pub(super) fn reach(cx: &Context) -> Arc<Reach> {
    let (mut reach, cleared) = (cx.floor().pledge.history.reach.clone(), &cx.policy().history.cleared);
    if !cleared.is_empty() && reach.paths != *cleared {
        Arc::make_mut(&mut reach).join(&Reach { paths: cleared.clone(), ..Reach::default() });
    }
    reach
}

impl Reading {
    pub fn is_of_the_past(&self) -> bool {
        self.basis.as_of.is_some()
    }

    /// Like a past version, a lost write may have bytes that no site keeps.
    pub fn is_of_a_lost_write(&self) -> bool {
        matches!(self.read, Read::Lost(_))
    }

    /// No write may name the bytes that only history keeps, and the past does not change.
    pub(super) fn check_past(&self) -> Result<(), Error> {
        use Read::*;
        let is_for_the_present = matches!(
            self.read,
            Layout(_)
                | PlainLayout { .. }
                | MoreLayout { .. }
                | Lost(plait_model::lost::LostQuery::Layout { .. })
                | Changes { .. }
                | Growth { .. }
        ) || matches!(self.read, List { detail, .. } if detail != Detail::Stat);
        match self.is_of_the_past() && (is_for_the_present || self.early.is_some()) {
            true => Err(Error::Invalid("a session at an earlier time only reads and lists files".into())),
            false => Ok(()),
        }
    }

    fn too_early(&self, (reach, cleared): (Time, Option<&Path>)) -> Option<Error> {
        (self.basis.as_of?.time < reach).then(|| {
            let since = times::format(reach);
            Error::Expired(match cleared {
                Some(path) => {
                    format!("the history of {path:?} in {} was cleared up to {since}", self.container)
                }
                None => format!("this site's history of {} goes back only to {since}", self.container),
            })
        })
    }

    pub(super) fn expiry_of_the_past(&self, cx: &Context) -> Option<Error> {
        self.too_early((cx.floor().pledge.history.reach.of(&self.container), None))
    }

    /// A directory without a record exists through files at any depth. This is the error for an answer that lacks one
    /// below which history has been cleared.
    pub(super) fn cleared_directory(&self, value: &Value) -> Option<Error> {
        let (as_of, reach) = self.basis.as_of.zip(self.reach.as_ref())?;
        let mut cleared = reach.cleared(&self.container).filter(|&(_, time)| as_of.time < time).peekable();
        cleared.peek()?;
        let (top, time) = match (&self.read, value) {
            (Read::Stat(paths), Value::Stats(stats)) => cleared.find(|(top, _)| {
                let mut found = paths.iter().zip(stats);
                found.any(|(path, stat)| top.below(path).is_some() && stat.is_none())
            }),
            (Read::List { dir, recursive: false, after, .. }, Value::List(pages)) => {
                let page = pages.clone().merge().ok()?;
                let lacks = |child: Path| {
                    after.as_ref().is_none_or(|after| *after < child)
                        && page.until.as_ref().is_none_or(|until| child <= *until)
                        && page.items.iter().all(|it| it.stat.path != child)
                };
                let child = |top: &Path| dir.join(top.below(dir)?.split(|&byte| byte == b'/').next()?).ok();
                cleared.find(|(top, _)| child(top).is_some_and(lacks))
            }
            _ => None,
        }?;
        self.too_early((time, Some(top)))
    }

    pub(super) fn ask_as_of(&self, mut asks: Vec<(ShardId, Ask)>) -> Step {
        let Some((as_of, reach)) = self.basis.as_of.zip(self.reach.as_ref()) else { return Step::Ask(asks) };
        for (_, Ask { container, query }) in &mut asks {
            let needed = query.scope().map(|(path, levels)| reach.of_read(container, path, levels));
            if let Some(error) = needed.and_then(|needed| self.too_early(needed)) {
                return Step::Done(Err(error));
            } else if !matches!(query, Query::Voided | Query::ConflictCounts(_)) && !container.is_reserved() {
                *query = Query::AsOf(as_of, query.clone().into());
            }
        }
        Step::Ask(asks)
    }

    pub(super) fn asks_for_history(&self, query: &HistoryQuery) -> Vec<(ShardId, Ask)> {
        let whole = Query::History(query.clone(), self.reach.clone().unwrap_or_default());
        match query {
            HistoryQuery::Changes { path, .. } | HistoryQuery::FirstOf { path, .. } => {
                vec![self.owner(path, whole)]
            }
            _ => self.everyone(whole).collect(),
        }
    }
}
