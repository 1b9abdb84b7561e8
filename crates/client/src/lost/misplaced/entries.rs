//! Lists what a container has outside its zone: files, deletes and snapshots.

use std::collections::BTreeSet;

use plait_model::cut::Elsewhere;
use plait_model::history::{HistoryQuery, Step};
use plait_model::lost::{Form, Group, Id};
use plait_model::snapshot::Snapshot;
use plait_model::{Kind, LaneId, OrderKey, Path, Position, Time, View};
use plait_protocol::wire::client::{Call, Value};

use crate::port::unexpected;
use crate::{Listing, LostWrite, Reader, Result, Stat};

const WHY: &str =
    "a node with an old disk took it before it knew of the container's placement; only this site has it";
const WHY_OLD: &str = "the site was taken away from the container, and the other sites may lack it";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Misplaced {
    File,
    Delete,
    /// A file that only the snapshot with this view, or another, still has.
    Kept(View),
    /// With the users of the listed files that it keeps.
    Snapshot(BTreeSet<String>),
}

enum Stage {
    Files(Listing),
    Deletes {
        after: Option<Path>,
    },
    Snapshots,
    /// A snapshot comes after its files, since dismissing it gives them up.
    Kept(Snapshot, Listing, BTreeSet<String>),
}

pub struct Entries {
    source: Source,
    stage: Stage,
    snapshots: Vec<Snapshot>,
    /// The files of snapshots that it has given. Several snapshots may have one.
    kept: BTreeSet<u64>,
}

struct Source {
    reader: Reader,
    /// When the site left. A later write can have an earlier time, if its clocks are behind.
    left_at: Time,
    published: Elsewhere,
}

impl Entries {
    pub async fn new(reader: Reader, left_at: Time) -> Result<Self> {
        let Value::Elsewhere(published) = reader.session().call(Call::Elsewhere).await?.value else {
            return Err(unexpected());
        };
        let (stage, snapshots) = (Stage::Files(reader.list("", true)?), reader.session().snapshots().await?);
        Ok(Self { source: Source { reader, left_at, published }, stage, snapshots, kept: BTreeSet::new() })
    }

    /// The next entries; none at the end.
    pub async fn next_page(&mut self) -> Result<Vec<LostWrite>> {
        let (source, mut page) = (&self.source, Vec::new());
        while page.is_empty() {
            match &mut self.stage {
                Stage::Files(files) => match files.next().await? {
                    Some(stat) => page.extend(source.file(stat).await?),
                    None => self.stage = Stage::Deletes { after: None },
                },
                Stage::Deletes { after } => {
                    (page, *after) = source.deletes(after.clone()).await?;
                    if after.is_none() {
                        self.stage = Stage::Snapshots;
                    }
                }
                Stage::Snapshots => {
                    let Some(snapshot) = self.snapshots.pop() else { break };
                    let reader = Reader::kept(source.reader.session(), snapshot.cut.clone().into());
                    self.stage = Stage::Kept(snapshot, reader.list("", true)?, BTreeSet::new());
                }
                Stage::Kept(snapshot, files, users) => match files.next().await? {
                    Some(stat) => {
                        let file = source.kept(snapshot, stat).await?;
                        users.extend(file.iter().filter_map(|it| it.user.clone()));
                        page.extend(file.filter(|it| self.kept.insert(it.id.group)));
                    }
                    None => {
                        let entry = source.entry(
                            &snapshot.record,
                            snapshot.created,
                            Misplaced::Snapshot(std::mem::take(users)),
                            Form::Snapshot,
                        );
                        page.push(LostWrite { path: Path::file(&snapshot.name)?, ..entry });
                        self.stage = Stage::Snapshots;
                    }
                },
            }
        }
        Ok(page)
    }
}

impl Source {
    /// Whether a write in old copies came from another site, or one has published it.
    fn is_shipped(&self, write: Position) -> bool {
        self.reader.session().source().1.is_some_and(|departure| {
            write.lane.author().site != departure.id
                || self.published.0.values().any(|cut| cut.contains(write))
        })
    }

    fn entry(&self, path: &Path, key: OrderKey, kind: Misplaced, form: Form) -> LostWrite {
        let (group, source) = (Group::Misplaced(key), self.reader.session().source());
        LostWrite {
            id: Id::of(path, group, key.time),
            path: path.clone(),
            user: None,
            time: key.time,
            why: if source.1.is_some() { WHY_OLD } else { WHY }.into(),
            form,
            size: 0,
            log: (LaneId(0), 0),
            record: path.clone(),
            group,
            source,
            misplaced: Some(kind),
        }
    }

    /// A directory that exists only through its children is no write.
    async fn file(&self, stat: Stat) -> Result<Option<LostWrite>> {
        let Some(last) = stat.last else { return Ok(None) };
        let step = self.reader.steps_from(&stat.path, last, 1).await?.steps.pop().filter(|it| it.key == last);
        if last.time <= self.left_at && step.is_some_and(|it| self.is_shipped(it.position)) {
            return Ok(None);
        }
        let form = match stat.kind {
            Kind::Directory => Form::Directory,
            Kind::Symlink => Form::Symlink,
            _ => Form::File,
        };
        let entry = self.entry(&stat.path, last, Misplaced::File, form);
        let entry = LostWrite { size: stat.size, log: step.map_or(entry.log, log_of), ..entry };
        Ok(self.reader.with_users(vec![entry]).await?.pop())
    }

    /// `None` for a file that the container still has, or that is dismissed.
    async fn kept(&self, snapshot: &Snapshot, stat: Stat) -> Result<Option<LostWrite>> {
        let present = self.reader.stat_many([&stat.path]).await?.pop().flatten();
        if present.is_some_and(|it| it.last == stat.last) {
            return Ok(None);
        }
        let Some(file) = self.file(stat).await? else { return Ok(None) };
        let first =
            self.reader.steps(HistoryQuery::FirstOf { path: file.path.clone(), group: file.group }).await?;
        let why = format!("{}; it is in the snapshot {}", file.why, snapshot.name);
        let file = LostWrite { why, misplaced: Some(Misplaced::Kept(snapshot.cut.clone().into())), ..file };
        Ok(first.items.iter().all(|it| !it.steps.is_empty()).then_some(file))
    }

    /// A page of those that no other site is known to have, and where the next begins.
    async fn deletes(&self, after: Option<Path>) -> Result<(Vec<LostWrite>, Option<Path>)> {
        let page = self.reader.steps(HistoryQuery::Removals { after }).await?;
        let steps = page.items.iter().filter_map(|it| Some((&it.path, *it.steps.first()?)));
        let deletes = steps.filter(|(_, step)| !self.is_shipped(step.position)).map(|(path, step)| {
            LostWrite { log: log_of(step), ..self.entry(path, step.key, Misplaced::Delete, Form::Delete) }
        });
        let deletes = deletes.collect();
        Ok((self.reader.with_users(deletes).await?, page.until))
    }
}

fn log_of(step: Step) -> (LaneId, plait_model::LogId) {
    (step.position.lane, step.position.log)
}
