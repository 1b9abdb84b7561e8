//! Writes that are stored and do not show: listing, reading and dismissing them.

mod copy;
mod misplaced;
mod reasons;
mod salvage;

use std::collections::{BTreeMap, VecDeque};

use plait_model::lost::{Dismissal, Form, Gaps, Group, Hidden, Id, LostQuery};
use plait_model::status::Status;
use plait_model::topology::{Departure, ZoneId};
use plait_model::{Change, LaneId, LogId, Path, Time, View};
use plait_net::tls::Peer;
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::{At, Call, Edit, Read, Value};

pub use self::copy::{LostCopy, MissingBytes};
use self::misplaced::Misplaced;
use self::reasons::Reasons;
use crate::port::{Machine, unexpected};
use crate::{Pending, Reader, Result, Session};

/// The zone that has a write, or the old copies that do.
type Source = (ZoneId, Option<Departure>);

/// One session's writes to one path that do not show.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostWrite {
    /// If it was [found](LostWrites::find) by an older id, it has that, and a dismissal spares the writes since.
    pub id: Id,
    pub path: Path,
    /// `None` if the index does not know who opened the log.
    pub user: Option<String>,
    /// Of the last write, in nanoseconds since the Unix epoch.
    pub time: Time,
    pub why: String,
    pub form: Form,
    /// Of the copy.
    pub size: u64,
    /// The log of the first write.
    pub log: (LaneId, LogId),
    record: Path,
    pub group: Group,
    source: Source,
    misplaced: Option<Misplaced>,
}

/// A container's lost writes at one view, which it leases: unsaved files, the latest first, and then the others by path.
pub struct LostWrites {
    reader: Reader,
    view: View,
    /// `None` after the last page.
    next: Option<LostQuery>,
    reasons: Reasons,
    gaps: Gaps,
    /// Then the changes that may not have been shipped, if the container belongs elsewhere.
    misplaced: Option<misplaced::Entries>,
    /// Then those of another zone.
    rest: Option<Box<LostWrites>>,
    /// The list ends with this error, if there may be more than the site can give.
    unlisted: Option<Error>,
}

fn gaps(status: &Status) -> Gaps {
    let missing = status.ended.iter().flat_map(|lane| &lane.missing);
    missing.filter_map(|it| Some((it.lane.parse().ok()?, it.from..it.to))).take(LostQuery::GAPS).collect()
}

async fn ask(reader: &Reader, view: &View, query: LostQuery) -> Result<Value> {
    let call = Call::Read { at: At::Pinned(view.clone()), read: Read::Lost(query) };
    Ok(reader.session().call(call).await?.value)
}

impl LostWrites {
    /// The next entries; none at the end.
    pub async fn next_page(&mut self) -> Result<Vec<LostWrite>> {
        let (unlisted, mut lost) = (self.unlisted.clone(), self);
        loop {
            match (lost.next_own_page().await?, &mut lost.rest) {
                (page, Some(rest)) if page.is_empty() => lost = rest,
                (page, None) if page.is_empty() => return unlisted.map_or(Ok(page), Err),
                (page, _) => return Ok(page),
            }
        }
    }

    pub fn session(&self) -> &Session {
        self.reader.session()
    }

    async fn next_own_page(&mut self) -> Result<Vec<LostWrite>> {
        while let Some(query) = self.next.clone() {
            let Value::Lost(pages) = ask(&self.reader, &self.view, query.clone()).await? else {
                return Err(unexpected());
            };
            let page = pages.merge().map_err(|_| unexpected())?;
            let writes = self.describe(page.items).await?;
            let hidden = |after| LostQuery::Hidden { after, gaps: self.gaps.clone() };
            self.next = match (query, page.until) {
                (LostQuery::Unsaved { .. }, None) => Some(hidden(None)),
                (LostQuery::Unsaved { .. }, after) => Some(LostQuery::Unsaved { after }),
                (_, after) => after.is_some().then(|| hidden(after)),
            };
            if !writes.is_empty() {
                return Ok(writes);
            }
        }
        match &mut self.misplaced {
            Some(entries) => entries.next_page().await,
            None => Ok(Vec::new()),
        }
    }

    /// All that are left.
    pub async fn rest(&mut self) -> Result<Vec<LostWrite>> {
        let mut all = Vec::new();
        while let page @ [_, ..] = &self.next_page().await?[..] {
            all.extend_from_slice(page);
        }
        Ok(all)
    }

    /// Those with these ids, among the entries that are left. It fails if one is not.
    pub async fn find(&mut self, ids: &[String]) -> Result<Vec<LostWrite>> {
        let container = self.reader.session().0.container.clone();
        let unknown = |id: &str| Error::Invalid(format!("{container} has no lost write with the id {id:?}"));
        let (mut wanted, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for text in ids {
            let id = Id::parse(text).ok_or_else(|| unknown(text))?;
            wanted.entry(id.group).or_default().push(id);
        }
        while let Some(&id) = wanted.values().flatten().next() {
            let page = self.next_page().await?;
            if page.is_empty() {
                return Err(unknown(&id.to_string()));
            }
            for write in page {
                let ids = wanted.remove(&write.id.group).into_iter().flatten();
                found.extend(ids.max_by_key(|id| id.through).map(|id| LostWrite { id, ..write }));
            }
        }
        Ok(found)
    }

    async fn describe(&self, groups: Vec<Hidden>) -> Result<Vec<LostWrite>> {
        let mut writes = Vec::new();
        for hidden in groups {
            let Some(why) = self.reasons.of(&hidden) else { continue };
            let (id, Hidden { record, group, form, size, position, time, unsaved, .. }) =
                (hidden.id(), hidden);
            let (path, log) =
                (unsaved.map_or(record.clone(), |(path, _)| path), (position.lane, position.log));
            writes.push(LostWrite {
                id,
                path,
                user: None,
                time,
                why,
                form,
                size,
                log,
                record,
                group,
                source: self.reader.session().source(),
                misplaced: None,
            });
        }
        self.reader.with_users(writes).await
    }
}

impl Reader {
    async fn with_users(&self, mut writes: Vec<LostWrite>) -> Result<Vec<LostWrite>> {
        let logs: Vec<_> = writes.iter().map(|write| write.log).collect();
        let users = self.authors(logs.into_iter()).await?;
        writes.iter_mut().for_each(|write| write.user.clone_from(&users[&write.log]));
        Ok(writes)
    }
}

impl Session {
    /// Lists the container's lost writes, as of all that the site has published. Each shard reads all that it has of the
    /// container.
    pub async fn lost(&self) -> Result<LostWrites> {
        let mut lost = self.lost_in_its_zone().await?;
        if let Some(config) = self.0.config.get().filter(|_| self.zone().is_placed()) {
            match LostWrites::misplaced(config, self.container().as_str(), self.1.timeout).await {
                Err(error @ Error::Unavailable(_)) => lost.unlisted = Some(error),
                rest => {
                    lost.rest = rest?.map(Box::new);
                    lost.unlisted = lost.rest.as_mut().and_then(|it| it.unlisted.take());
                }
            }
        }
        Ok(lost)
    }

    fn source(&self) -> Source {
        (self.zone(), self.port().inspect(Machine::departure))
    }

    async fn lost_in_its_zone(&self) -> Result<LostWrites> {
        if self.is_snapshot() {
            return Err(Error::Invalid("a snapshot has no lost writes; name its container".into()));
        } else if self.is_early() {
            return Err(Error::Invalid(
                "early views show writes that others lack; list lost ones in an ordinary session".into(),
            ));
        }
        self.refresh().await?;
        let (reader, next) = (self.view().await?, Some(LostQuery::Unsaved { after: None }));
        let view = reader.view().cloned().ok_or_else(unexpected)?;
        let status = self.status().await?;
        Ok(LostWrites {
            reader,
            view,
            next,
            gaps: gaps(&status),
            reasons: status.into(),
            misplaced: None,
            rest: None,
            unlisted: None,
        })
    }

    /// Whether that gives up only writes of its own user or of an unknown one, or it has an administrator's credentials.
    pub fn may_dismiss(&self, write: &LostWrite) -> bool {
        self.other_owner(write).is_none()
    }

    fn other_owner<'a>(&self, write: &'a LostWrite) -> Option<&'a String> {
        let Peer::Client { principal, admin: false } = self.0.config.get()?.identity.peer() else {
            return None;
        };
        match &write.misplaced {
            Some(Misplaced::Snapshot(users)) => users.iter().find(|user| *user != principal),
            _ => write.user.as_ref().filter(|user| *user != principal),
        }
    }

    /// Takes them off the list at every site, but for writes that are later than their ids. The bytes of unsaved files and
    /// void writes are then freed. It dismisses none unless it [may](Self::may_dismiss) dismiss all.
    pub async fn dismiss(&self, writes: &[LostWrite]) -> Result<()> {
        if let Some((id, user)) = writes.iter().find_map(|it| Some((it.id, self.other_owner(it)?))) {
            return Err(Error::Denied(format!("only {user} or an administrator may dismiss {id}")));
        }
        if let Some(config) =
            self.0.config.get().filter(|_| writes.iter().any(|it| it.source != self.source()))
        {
            for (session, _) in misplaced::sessions(config, self.container().as_str(), self.1.timeout).await?
            {
                session.dismiss_in_its_zone(writes).await?;
                session.close().await?;
            }
        }
        self.dismiss_in_its_zone(writes).await
    }

    async fn dismiss_in_its_zone(&self, writes: &[LostWrite]) -> Result<()> {
        let writes = Vec::from_iter(writes.iter().filter(|it| it.source == self.source()));
        const IN_FLIGHT: usize = 1024;
        let mut queued = VecDeque::<Pending>::new();
        for &LostWrite { ref record, group, time, id, ref misplaced, .. } in writes {
            while queued.len() >= IN_FLIGHT
                && let Some(oldest) = queued.pop_front()
            {
                oldest.await?;
            }
            if matches!(misplaced, Some(Misplaced::Snapshot(_))) {
                let edits = vec![Edit { path: record.clone(), change: Change::Delete }];
                queued.push_back(self.queue(Draft { edits, snapshot: true, ..Draft::default() }).await?);
                continue;
            }
            let dismissal = Dismissal { group, through: id.through.min(time) };
            queued.push_back(self.start_change(record, Change::Dismiss(dismissal.into())).await?);
            if misplaced == &Some(Misplaced::File) {
                queued.push_back(self.start_change(record, Change::Delete).await?);
            }
        }
        for pending in queued {
            pending.await?;
        }
        Ok(())
    }
}
