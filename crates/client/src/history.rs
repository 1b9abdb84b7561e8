//! A container's past: reading it as of a time, who changed what, and where two sites did so without seeing each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use plait_model::history::{Action, AsOf, HistoryQuery, Step, Steps, times};
use plait_model::lifespan::NEVER;
use plait_model::lost::LostQuery;
use plait_model::page::Page;
use plait_model::query::Stat;
use plait_model::snapshot::ContainerAt;
use plait_model::{Container, LaneId, LogId, OrderKey, Path, Time, limits};
use plait_protocol::Error;
use plait_protocol::wire::client::{At, Call, Read, Value};

use crate::port::unexpected;
use crate::{Last, Reader, Result, Session};

/// A time at which to read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moment {
    pub time: Time,
    /// A site. Each file is then as that site saw it, when it last changed the file before that time.
    pub side: Option<String>,
    /// See [`AsOf::is_stamp`].
    pub is_stamp: bool,
}

impl Moment {
    /// The moment just after a [change](Changed::time).
    pub fn stamp(time: Time) -> Self {
        Self { time, side: None, is_stamp: true }
    }

    /// What to open a session on: `CONTAINER@@TIME`, or `CONTAINER@@TIME@SITE`.
    pub fn of(&self, container: &Container) -> ContainerAt {
        ContainerAt { container: container.clone(), snapshot: Some(self.name()) }
    }

    /// To compare with a file's.
    pub fn mtime(&self) -> i64 {
        self.time.try_into().unwrap_or(i64::MAX)
    }

    fn name(&self) -> String {
        let side = self.side.as_ref().map(|site| format!("@{site}")).unwrap_or_default();
        let spell = if self.is_stamp { times::format_stamp } else { times::format };
        format!("@{}{side}", spell(self.time))
    }
}

/// A time such as `2h ago` goes by this machine's clock.
impl std::str::FromStr for Moment {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (time, side) =
            text.split_once('@').map_or((text, None), |(time, side)| (time, Some(side.into())));
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Time;
        Ok(Self { time: times::parse(time, now)?, side, is_stamp: times::is_stamp(time) })
    }
}

/// One change of a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changed {
    pub path: Path,
    /// When it was made. The state as of this time has it.
    pub time: Time,
    /// `None` if the index does not know who opened the log.
    pub user: Option<String>,
    pub site: String,
    pub action: Action,
    /// How many it wrote.
    pub bytes: u64,
}

/// A path that several sites have changed without seeing each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub path: Path,
    /// Each site's last such change, oldest first.
    pub sides: Vec<Changed>,
    /// The later side followed the earlier so closely that it is not known whether it had seen that.
    pub is_possible: bool,
}

impl Reader {
    pub(crate) async fn steps(&self, query: HistoryQuery) -> Result<Page<Steps>> {
        let Value::History(pages) = self.ask(Read::History(query)).await? else {
            return Err(unexpected());
        };
        pages.merge().map_err(|_| unexpected())
    }

    pub(crate) async fn steps_from(&self, path: &Path, last: OrderKey, limit: usize) -> Result<Steps> {
        let query = HistoryQuery::Changes { path: path.clone(), last, limit: limit as u32 };
        self.steps(query).await?.items.pop().ok_or_else(unexpected)
    }

    async fn all_pages(&self, query: impl Fn(Option<Path>) -> HistoryQuery) -> Result<Vec<Steps>> {
        let (mut all, mut next) = (Vec::new(), Some(None));
        while let Some(after) = next {
            let Page { items, until } = self.steps(query(after)).await?;
            all.extend(items);
            next = until.map(Some);
        }
        Ok(all)
    }

    /// Who opened each log, if the index knows.
    pub(crate) async fn authors(
        &self,
        logs: impl Iterator<Item = (LaneId, LogId)>,
    ) -> Result<BTreeMap<(LaneId, LogId), Option<String>>> {
        let mut users: BTreeMap<_, _> = logs.map(|log| (log, None)).collect();
        for logs in users.keys().copied().collect::<Vec<_>>().chunks(LostQuery::LOGS) {
            match self.ask(Read::Lost(LostQuery::Authors(logs.into()))).await? {
                Value::Authors(names) => users.extend(logs.iter().copied().zip(names)),
                _ => return Err(unexpected()),
            }
        }
        Ok(users)
    }

    async fn describe(&self, steps: Vec<(Path, Step)>) -> Result<Vec<Changed>> {
        let log = |step: &Step| (step.position.lane, step.position.log);
        let logs: Vec<_> = steps.iter().map(|(_, step)| log(step)).collect();
        let (users, topology) =
            futures::try_join!(self.authors(logs.into_iter()), self.session().topology())?;
        let describe = |(path, step @ Step { key, position, action, bytes }): (Path, Step)| {
            let site = position.lane.author().site;
            let site = topology.site(site).map_or_else(|| site.0.to_string(), |site| site.name.clone());
            Changed { path, time: key.time, user: users[&log(&step)].clone(), site, action, bytes }
        };
        Ok(steps.into_iter().map(describe).collect())
    }

    /// The changes at and below `path` that history has, and those that made what was there before. The oldest is first.
    pub async fn history(&self, path: impl AsRef<[u8]>) -> Result<Vec<Changed>> {
        let (dir, view) = (Path::dir(path)?, self.fixed().await?);
        let mut paths = view.all_pages(|after| HistoryQuery::Below { dir: dir.clone(), after }).await?;
        paths.extend((!dir.is_root()).then(|| Steps {
            path: dir,
            steps: Vec::new(),
            rest: Some(NEVER),
            is_possible: false,
        }));
        let mut all = Vec::new();
        while let Some(Steps { path, steps, rest, .. }) = paths.pop() {
            if let Some(last) = rest {
                paths.push(view.steps_from(&path, last, limits::PAGE).await?);
            }
            all.extend(steps.into_iter().map(|step| (path.clone(), step)));
        }
        let order = |step: &Step| (step.key, !step.action.removes());
        all.sort_unstable_by(|(a, one), (b, other)| (order(one), a).cmp(&(order(other), b)));
        view.describe(all).await
    }

    /// [`Self::history`] of all that `name` can mean: its very path, a link that it ends in, and what it leads to now.
    pub async fn history_through_links(&self, name: &[u8]) -> Result<Vec<Changed>> {
        let (given, view) = (Path::dir(name)?, self.fixed().await?);
        let mut paths = BTreeSet::from([given.clone()]);
        for last in [Last::Keep, Last::Follow] {
            match view.locate(&given, last).await {
                Err(error) if error.leads_nowhere() => {}
                place => _ = paths.insert(place?.path),
            }
        }
        let mut all = Vec::new();
        for path in &paths {
            if paths.iter().all(|other| other == path || path.below(other).is_none()) {
                all.extend(view.history(path).await?);
            }
        }
        all.sort_by_key(|change| change.time);
        Ok(all)
    }

    /// The last change of a file that this reader has given. A directory that exists only through its children has none.
    pub async fn last_change(&self, stat: &Stat) -> Result<Option<Changed>> {
        let Some(last) = stat.last else { return Ok(None) };
        let step = self.steps_from(&stat.path, last, 1).await?.steps.pop().filter(|step| step.key == last);
        Ok(self.describe(step.map(|step| (stat.path.clone(), step)).into_iter().collect()).await?.pop())
    }

    /// The container's conflicts that history still has, and the possible ones, by path. Each shard reads all that it has of the container.
    pub async fn conflicts(&self) -> Result<Vec<Conflict>> {
        let view = self.fixed().await?;
        let paths = view.all_pages(|after| HistoryQuery::Conflicts { after }).await?;
        let steps =
            paths.iter().flat_map(|it| it.steps.iter().rev().map(|&step| (it.path.clone(), step))).collect();
        let sides = view.describe(steps).await?;
        let conflict = |(sides, Steps { path, is_possible, .. }): (&[Changed], _)| Conflict {
            path,
            sides: sides.into(),
            is_possible,
        };
        Ok(sides.chunk_by(|a, b| a.path == b.path).zip(paths).map(conflict).collect())
    }
}

impl Session {
    /// The [`Moment`] that it has gone back to, as text that means the same at any time.
    pub fn moment(&self) -> Option<&str> {
        self.0.snapshot.get()?.0.strip_prefix('@')
    }

    /// Turns a new session into one that only reads one state: what the site shows now of the writes up to that moment.
    /// It holds back no freeing. Its reads fail with [`Error::Expired`] once history no longer has that state.
    pub async fn go_back(&self, moment: &Moment) -> Result<()> {
        let mut as_of = AsOf { time: moment.time, side: None, is_stamp: moment.is_stamp };
        if let Some(name) = &moment.side {
            let site =
                self.topology().await?.sites.iter().find(|site| site.name == *name).map(|site| site.id);
            as_of.side = Some(site.ok_or_else(|| Error::Invalid(format!("there is no site {name:?}")))?);
        }
        self.port().act(|machine, _| machine.go_back(as_of, None));
        let present = self.call(Call::Read { at: At::Latest, read: Read::View }).await?.view;
        let view = self.port().act(|machine, _| machine.go_back(as_of, present)).ok_or_else(unexpected)?;
        self.0.snapshot.get_or_init(|| (moment.name(), view));
        Ok(())
    }
}
