//! One read, from its view through the shards' answers to its bytes.

mod changes;
mod cost;
mod early;
mod past;
mod stat;
mod view;

use std::sync::Arc;
use std::time::Duration;

use plait_model::cut::{EVERY_LOG, keep_highest};
use plait_model::history::Reach;
use plait_model::lost::LostQuery;
use plait_model::page::Pages;
use plait_model::query::{Answer, Ask, Detail, File, Found, Growth, Query, Stat};
use plait_model::search::Goal;
use plait_model::snapshot::Snapshot;
use plait_model::{Block, Container, Cut, CutName, Path, Piece, Position, ShardId, limits, path};
use plait_protocol::wire::client::{At, Basis, Content, Read, Response, Value};
use plait_protocol::wire::round::Ticket;
use plait_protocol::{Error, Now};

pub use self::cost::{Cost, cost_of_sending};
use self::early::Sighting;
use super::asker::Frame;
use super::fetcher::Blocks;
use super::merge;
use crate::state::caller::Caller;

/// What a read needs next.
pub enum Step {
    /// The answers go to [`Reading::take_answer`], numbered as listed.
    Ask(Vec<(ShardId, Ask)>),
    /// There are none if the bytes are all in holes.
    Fetch(Vec<Block>),
    Done(Result<Value, Error>),
}

pub struct Reading {
    pub caller: Caller,
    /// When it arrived, or began to run.
    pub since: Now,
    /// About how much memory it holds while it waits.
    pub weight: usize,
    pub charged: Cost,
    /// It is a watch that has found more changes than there was memory for.
    has_long_page: bool,
    pub container: Container,
    basis: Basis,
    ticket: Option<Ticket>,
    at: At,
    read: Read,
    early: Option<Sighting>,
    /// Until when a watch or follow waits for a change.
    quiet_until: Now,
    /// The cut at which it last found no change.
    quiet_at: Option<CutName>,
    mark: Option<CutName>,
    pub frame: Option<Arc<Frame>>,
    /// For a file's last appends: the prepared floor, if it has passed the earlier cut.
    prepared_floor: Option<Arc<Cut>>,
    shards: u16,
    found: Vec<Option<Found>>,
    awaited: usize,
    /// The metadata in `found`.
    meta_bytes: usize,
    decided_by: Vec<Position>,
    /// A stat's results so far, while the hinted misses among them are checked against their children.
    probing: Option<(Vec<Option<Stat>>, Vec<usize>)>,
    /// As of when it chose its view.
    reach: Option<Arc<Reach>>,
}

fn listings(found: impl Iterator<Item = Option<Found>>) -> Pages<File> {
    Pages(
        found
            .filter_map(|found| if let Some(Found::List(page)) = found { Some(page) } else { None })
            .collect(),
    )
}

/// Shards hold about equal parts of a page, and it ends where the first of them does.
fn part_of_page(limit: u32, shards: usize) -> u32 {
    limit.min(limits::PAGE as u32).div_ceil(shards.max(1) as u32) * 9 / 8 + 8
}

fn file_of(found: Option<Found>) -> Option<File> {
    if let Some(Found::File { file, .. }) = found { file } else { None }
}

fn plain_layout(ends: Vec<Option<Found>>) -> Option<File> {
    let is_plain = |end: &Option<Found>| matches!(end, Some(Found::File { file, hinted: false }) if file.as_ref().is_none_or(|it| !it.stat.is_dir()));
    if ends.iter().all(is_plain) { file_of(ends.into_iter().next()?) } else { None }
}

/// The weight of a read that names no positions and no list of paths.
pub const LEAST_WEIGHT: usize = 8 << 10;

fn weigh(basis: &Basis, at: &At, read: &Read) -> usize {
    let named = match at {
        At::Latest => 0,
        At::Published(deps) => deps.entries(),
        At::Pinned(view) => view.cut.entries() + view.ahead.len(),
    };
    let asked = match read {
        Read::Stat(paths) | Read::Get { paths, .. } | Read::EntryTimes(paths) => {
            paths.iter().map(|path| 32 + path.as_bytes().len()).sum()
        }
        Read::Changes { since: Some(cut), .. } | Read::Growth { since: Some(cut), .. } => 32 * cut.entries(),
        _ => 0,
    };
    LEAST_WEIGHT + 32 * (basis.marks.len() + basis.own.len() + named) + asked
}

impl Reading {
    /// Whether it is to choose its session's first view.
    pub fn is_first(&self) -> bool {
        self.basis.fresh && !matches!(self.at, At::Pinned(_))
    }

    pub fn new(
        caller: Caller,
        container: Container,
        basis: Basis,
        ticket: Option<Ticket>,
        at: At,
        read: Read,
        now: Now,
    ) -> Self {
        let wait = if let Read::Changes { wait, .. } | Read::Growth { wait, .. } = read {
            wait
        } else {
            Duration::ZERO
        };
        Self {
            caller,
            since: now,
            weight: weigh(&basis, &at, &read),
            charged: Cost::default(),
            has_long_page: false,
            container,
            basis,
            ticket,
            at,
            read,
            quiet_until: now.saturating_add(wait),
            early: None,
            quiet_at: None,
            mark: None,
            frame: None,
            prepared_floor: None,
            shards: 0,
            found: Vec::new(),
            awaited: 0,
            meta_bytes: 0,
            decided_by: Vec::new(),
            probing: None,
            reach: None,
        }
    }

    /// Refuses a request past a limit, and turns one for snapshots into the listing of their records.
    pub fn check(&mut self) -> Result<(), Error> {
        self.check_past()?;
        match &self.read {
            Read::Snapshots { name, after } => {
                let dir = Snapshot::folder(&self.container, name.as_deref()).map_err(Error::Invalid)?;
                let (after, limit, detail) = (after.clone(), limits::PAGE as u32, Detail::Stat);
                self.read = Read::List { dir, recursive: true, after, limit, detail };
                self.container = Container::snapshots();
                Ok(())
            }
            Read::Stat(paths) | Read::Get { paths, .. } if paths.len() > limits::PATHS => {
                Err(Error::Invalid(format!("one request may name {} paths", limits::PATHS)))
            }
            Read::Lost(LostQuery::Authors(logs)) if logs.len() > LostQuery::LOGS => {
                Err(Error::Invalid(format!("one request may name {} logs", LostQuery::LOGS)))
            }
            Read::Lost(LostQuery::Hidden { gaps, .. } | LostQuery::Bytes { gaps, .. })
                if gaps.len() > LostQuery::GAPS =>
            {
                Err(Error::Invalid(format!("one request may name {} gaps", LostQuery::GAPS)))
            }
            Read::Search(_, search) if let Goal::Matches { filter, .. } = &search.goal => {
                filter.compile().map(drop).map_err(Error::Invalid)
            }
            Read::EntryTimes(dirs) if dirs.len() > limits::DIRS => Err(Error::Invalid(format!(
                "one request may ask for the times of {} directories",
                limits::DIRS
            ))),
            _ => Ok(()),
        }
    }

    /// Whether it is a watch or follow that has an earlier cut to compare with.
    pub fn is_subscription(&self) -> bool {
        self.earlier_cut().is_some() && matches!(self.at, At::Published(_))
    }

    /// What its view must cover, unless that is pinned.
    pub fn floor(&self) -> Option<&Basis> {
        (!matches!(self.at, At::Pinned(_))).then_some(&self.basis)
    }

    /// What it has been told to wait for.
    pub fn awaited_positions(&self) -> &[Position] {
        if let At::Published(deps) = &self.at { &deps.positions } else { &[] }
    }

    pub fn wants_whole(&self) -> bool {
        self.basis.whole || self.is_of_the_past()
    }

    pub fn is_get(&self) -> bool {
        matches!(self.read, Read::Get { .. })
    }

    /// How many of `shards` a subscription may ask at each turn.
    pub fn breadth(&self, shards: u16) -> u32 {
        if let Read::Changes { .. } = self.read { self.watched_shards(shards).count() as u32 } else { 1 }
    }

    pub fn end_quiet_wait(&mut self) {
        self.quiet_until = Now::ZERO;
    }

    pub fn is_quiet_over(&self, now: Now) -> bool {
        self.quiet_at.is_some() && now >= self.quiet_until
    }

    fn earlier_cut(&self) -> Option<&Arc<Cut>> {
        if let Read::Changes { since, .. } | Read::Growth { since, .. } = &self.read {
            since.as_ref()
        } else {
            None
        }
    }

    fn ask(&mut self, asks: Vec<(ShardId, Ask)>) -> Step {
        (self.found, self.awaited, self.meta_bytes) = (vec![None; asks.len()], asks.len(), 0);
        if asks.is_empty() { self.conclude() } else { self.ask_as_of(asks) }
    }

    fn owner(&self, path: &Path, query: Query) -> (ShardId, Ask) {
        let shard = ShardId::owning(path::hash(self.container.as_str(), path.as_bytes()), self.shards);
        (shard, Ask { container: self.container.clone(), query })
    }

    fn everyone(&self, query: Query) -> impl Iterator<Item = (ShardId, Ask)> + use<> {
        let ask = Ask { container: self.container.clone(), query };
        ShardId::all(self.shards).map(move |shard| (shard, ask.clone()))
    }

    /// Whether it waits for answers from an index that is split some other way.
    pub fn asks_other_than(&self, shards: u16) -> bool {
        self.awaited > 0 && self.shards != shards
    }

    /// The first step, once the view is chosen.
    pub fn start(&mut self, shards: u16) -> Step {
        (self.shards, self.probing) = (shards, None);
        let file = |path: &Path, detail| self.owner(path, Query::File { path: path.clone(), detail });
        let asks = match &self.read {
            Read::View | Read::Nothing | Read::Snapshots { .. } => Vec::new(),
            Read::Stat(paths) => paths.iter().map(|path| file(path, Detail::Stat)).collect(),
            Read::Get { paths, offset, len } => {
                let detail = Detail::Range { offset: *offset, len: (*len).min(limits::REPLY as u64) };
                paths.iter().map(|path| file(path, detail)).collect()
            }
            Read::Layout(path) => vec![file(path, Detail::Layout)],
            Read::PlainLayout { from, to } => vec![file(from, Detail::Layout), file(to, Detail::Stat)],
            &Read::MoreLayout { ref path, offset, after } => {
                vec![file(path, Detail::MoreLayout { offset, after })]
            }
            &Read::Pieces { ref path, offset, len } => vec![file(path, Detail::Range { offset, len })],
            Read::List { dir, recursive, after, limit, detail } => {
                let (dir, after) = (dir.clone(), after.clone());
                self.everyone(Query::List {
                    dir,
                    recursive: *recursive,
                    after,
                    limit: part_of_page(*limit, shards.into()),
                    detail: *detail,
                })
                .collect()
            }
            Read::Changes { .. } => self.first_asks_of_watch(),
            Read::Growth { path, from, .. } => {
                vec![self.owner(
                    path,
                    Query::Growth {
                        path: path.clone(),
                        from: *from,
                        prepared_floor: self.prepared_floor.clone(),
                    },
                )]
            }
            Read::EntryTimes(dirs) => self.everyone(Query::EntryTimes(dirs.clone())).collect(),
            Read::Lost(query @ (LostQuery::Bytes { record, .. } | LostQuery::Layout { record, .. })) => {
                vec![self.owner(record, Query::Lost(query.clone()))]
            }
            Read::Lost(query) => self.everyone(Query::Lost(query.clone())).collect(),
            Read::Voided => self.everyone(Query::Voided).collect(),
            Read::History(query) => self.asks_for_history(query),
            Read::ConflictCounts => {
                self.everyone(Query::ConflictCounts(self.reach.clone().unwrap_or_default())).collect()
            }
            &Read::Fate { ref path, born, write } => {
                vec![self.owner(path, Query::Fate { path: path.clone(), born, write })]
            }
            &Read::AnyVoid { ref path, fills } => {
                vec![self.owner(path, Query::AnyVoid { path: path.clone(), fills })]
            }
            &Read::SizeAfter { ref path, key } => {
                vec![self.owner(path, Query::SizeAfter { path: path.clone(), key })]
            }
            &Read::Writes { ref path, most, with_base } => {
                vec![self.owner(path, Query::Writes { path: path.clone(), most, with_base })]
            }
            Read::Unforwarded => self.everyone(Query::Unforwarded).collect(),
            Read::Seen(path) => vec![self.owner(path, Query::Seen(path.clone()))],
            &Read::Whereabouts { ref path, born } => {
                vec![self.owner(path, Query::Whereabouts { path: path.clone(), born })]
            }
            &Read::Containers { only_shown } => self.everyone(Query::Containers { only_shown }).collect(),
            Read::Search(shard, search) => {
                self.everyone(Query::Search(search.clone())).filter(|(it, _)| it == shard).collect()
            }
            &Read::Lifespan { ref path, below, since } => {
                let query = Query::Lifespans { path: path.clone(), below, since };
                if below { self.everyone(query).collect() } else { vec![self.owner(path, query)] }
            }
            Read::Exists => self.everyone(Query::Exists).collect(),
            Read::Written => self.everyone(Query::Written).collect(),
        };
        self.ask(asks)
    }

    /// The next step, once all answers are in.
    pub fn take_answer(&mut self, number: usize, answer: Answer) -> Option<Step> {
        self.meta_bytes += answer.found.meta_bytes();
        if let Read::Stat(paths) | Read::Get { paths, .. } = &self.read
            && self.meta_bytes > limits::REPLY
            && paths.len() > 1
        {
            let fitted = paths.len() - self.awaited;
            return Some(Step::Done(Ok(Value::AskFewer(fitted.clamp(1, paths.len() / 2) as u32))));
        }
        if let Found::Doubtful(doubt) = &answer.found {
            return Some(Step::Done(Err(Error::Invalid(doubt.to_string()))));
        } else if answer.found == Found::Expired {
            return Some(Step::Done(Err(Error::Expired(
                "this site's history no longer has that state".into(),
            ))));
        }
        *self.found.get_mut(number)? = Some(answer.found);
        self.decided_by.extend(answer.decided_by);
        self.awaited -= 1;
        (self.awaited == 0).then(|| match self.conclude() {
            Step::Done(Ok(value)) => Step::Done(self.cleared_directory(&value).map_or(Ok(value), Err)),
            step => step,
        })
    }

    fn conclude(&mut self) -> Step {
        if let [Some(Found::Activity { below, itself })] = self.found[..] {
            return self.ask(self.asks_for_news(below, itself));
        }
        let found = self.found.drain(..);
        let value = match &self.read {
            Read::View | Read::Nothing | Read::Snapshots { .. } => Value::Nothing,
            Read::Layout(_)
            | Read::MoreLayout { .. }
            | Read::Pieces { .. }
            | Read::Lost(LostQuery::Layout { .. }) => {
                Value::Layout(found.into_iter().next().and_then(file_of).map(Box::new))
            }
            Read::PlainLayout { .. } => Value::Layout(plain_layout(found.collect()).map(Box::new)),
            Read::List { .. } => Value::List(listings(found)),
            Read::EntryTimes(dirs) => Value::EntryTimes(merge::latest_times(dirs.len(), found.flatten())),
            Read::Voided => Value::Voided(merge::voided(found.flatten())),
            Read::History(_) => {
                let page = |found| if let Some(Found::History(page)) = found { Some(page) } else { None };
                Value::History(Pages(found.filter_map(page).collect()))
            }
            Read::ConflictCounts => {
                let (mut all, mut are_whole) = (Vec::new(), true);
                for found in found {
                    are_whole &= matches!(found, Some(Found::ConflictCounts(_, true)));
                    if let Some(Found::ConflictCounts(counts, _)) = found {
                        all.extend(counts);
                    }
                }
                Value::ConflictCounts(all, are_whole)
            }
            Read::Fate { .. }
            | Read::AnyVoid { .. }
            | Read::SizeAfter { .. }
            | Read::Seen(_)
            | Read::Writes { .. }
            | Read::Whereabouts { .. } => match found.flatten().next() {
                Some(Found::Size(size)) => Value::Size(size),
                Some(Found::Fate(fate)) => Value::Fate(fate),
                Some(Found::AnyVoid(is_void)) => Value::AnyVoid(is_void),
                Some(Found::Seen(stat, condition)) => Value::Seen(stat, condition),
                Some(Found::Writes(writes)) => Value::Writes(writes),
                Some(Found::Whereabouts(it)) => Value::Whereabouts(it),
                _ => Value::Nothing,
            },
            Read::Unforwarded => {
                let files = |found| if let Some(Found::Unforwarded(it)) = found { it } else { Vec::new() };
                Value::Unforwarded(found.flat_map(files).collect())
            }
            Read::Containers { .. } => {
                let names = |found| if let Some(Found::Containers(it)) = found { it } else { Vec::new() };
                Value::Containers(found.flat_map(names).collect())
            }
            Read::Search(..) => match found.flatten().next() {
                Some(Found::Searched(page)) => Value::Searched(page.into()),
                _ => Value::Shards(self.shards),
            },
            Read::Lifespan { since, .. } => Value::Lifespan(merge::lifespan(*since, found.flatten())),
            Read::Exists => {
                // One cause is enough.
                let best =
                    found.filter_map(|it| if let Some(Found::Exists(it)) = it { it } else { None }).min();
                self.decided_by = Vec::from_iter(best.map(|it| it.position));
                Value::Written(best.is_some())
            }
            Read::Written => Value::Written(found.flatten().any(|found| found == Found::Written(true))),
            Read::Changes { .. } => {
                let page = |found| if let Some(Found::Changes(page)) = found { Some(page) } else { None };
                Value::Changes(Pages(found.filter_map(page).collect()))
            }
            Read::Stat(_) => {
                let found = found.collect();
                return self.conclude_stat(found);
            }
            Read::Lost(LostQuery::Authors(logs)) => {
                Value::Authors(merge::authors(logs.len(), found.flatten()))
            }
            Read::Lost(LostQuery::Unsaved { .. } | LostQuery::Hidden { .. }) => {
                let page = |found| if let Some(Found::Lost(page)) = found { Some(page) } else { None };
                Value::Lost(Pages(found.filter_map(page).collect()))
            }
            Read::Get { .. } | Read::Growth { .. } | Read::Lost(LostQuery::Bytes { .. }) => {
                self.found = found.collect();
                return self.plan_fetch();
            }
        };
        Step::Done(Ok(value))
    }

    fn plan_fetch(&mut self) -> Step {
        let blocks = match self.found.as_slice() {
            [Some(Found::Growth(Growth::Grew { pieces, .. }))] => {
                pieces.iter().filter_map(Piece::block).collect()
            }
            _ => merge::fit_reply(self.found.iter_mut().filter_map(|found| match found {
                Some(Found::File { file: Some(file), .. }) => Some(&mut file.pieces),
                _ => None,
            })),
        };
        let is_little = blocks.is_empty() && self.reply_bytes() <= cost::SMALL_REPLY;
        if is_little { self.take_blocks(&Blocks::default()) } else { Step::Fetch(blocks) }
    }

    pub fn take_blocks(&mut self, blocks: &Blocks) -> Step {
        let bytes = |path: &Path, pieces: &[Piece]| {
            let malformed = || format!("{path:?} cannot be decoded: its writer stored a malformed block");
            merge::bytes_of(pieces, blocks).ok_or_else(|| Error::Invalid(malformed()))
        };
        let content = |found| {
            file_of(found)
                .map(|file| Ok(Content { data: bytes(&file.stat.path, &file.pieces)?, stat: file.stat }))
                .transpose()
        };
        Step::Done(match self.found.as_slice() {
            [Some(Found::Growth(Growth::Replaced))] => Ok(Value::Replaced),
            [Some(Found::Growth(Growth::Expired))] if let Read::Growth { path, .. } = &self.read => {
                Err(Error::Expired(format!(
                    "{path:?} was replaced or removed longer ago than the retention window, so the follower may have missed its last appends"
                )))
            }
            [Some(Found::Growth(Growth::Grew { pieces, next }))]
                if let Read::Growth { path, .. } = &self.read =>
            {
                bytes(path, pieces).map(|data| Value::Grew { data, next: *next })
            }
            _ => self.found.drain(..).map(content).collect::<Result<_, _>>().map(Value::Contents),
        })
    }

    /// If `value` shows no change and there is time left, moves the comparison on to this cut.
    pub fn waits_on(&mut self, now: Now, value: &Value) -> bool {
        let unchanged = match value {
            Value::Changes(pages) => pages.is_empty() && pages.until().is_none(),
            Value::Grew { data, next } => data.is_empty() && next.is_none(),
            _ => false,
        };
        // A first listing goes back even when it is empty, so that the session holds a cut to resume from.
        let waits = unchanged && now < self.quiet_until && self.is_subscription();
        if waits && let Read::Changes { since, .. } | Read::Growth { since, .. } = &mut self.read {
            (*since, self.quiet_at) = (self.frame.take().map(|frame| frame.view.cut.clone()), self.mark);
            self.decided_by.clear();
        }
        waits
    }

    pub fn rests_on_whole_lanes(&self) -> bool {
        self.decided_by.iter().any(|it| it.log == EVERY_LOG)
    }

    pub fn respond(mut self, value: Value) -> Response {
        let view = self.frame.as_ref().map(|frame| &frame.view);
        let goes_on = match (&self.read, &value) {
            (Read::Get { offset, len, .. }, Value::Contents(all)) => {
                all.iter().flatten().any(|it| it.lacking(*offset, *len) > 0)
            }
            (_, Value::List(pages)) => pages.until().is_some(),
            (read, _) => {
                matches!(
                    read,
                    Read::View
                        | Read::Layout(_)
                        | Read::PlainLayout { .. }
                        | Read::Changes { .. }
                        | Read::Growth { .. }
                )
            }
        };
        if let At::Published(deps) = self.at
            && deps.whole.is_none()
        {
            self.decided_by.extend(deps.positions);
        }
        keep_highest(&mut self.decided_by);
        let (ahead, time) = view.map(|view| (view.ahead.clone(), view.cut.time)).unwrap_or_default();
        let view = view.filter(|_| goes_on).cloned();
        let mut response =
            Response { mark: self.mark, ahead, time, decided_by: self.decided_by, view, ..value.into() };
        if let Some((sighting, frame)) = self.early.zip(self.frame) {
            sighting.set_apart(&frame.view, &mut response);
        }
        response
    }
}
