//! Lets the appends by path go that lie under a truncation through an open file.
//!
//! A put that is still on its way can make the truncation void, and they would show again. So it frees none by
//! itself. If the file is still the same once the floor has that, the node stores a copy under the same
//! key that takes them even if it turns out void. If the node stops first, the file's next truncation takes them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::access::Bearer;
use plait_model::change::Amendment;
use plait_model::{Change, Container, Deps, LaneId, Offset, OrderKey, Path, Position, limits};
use plait_protocol::ms;
use plait_protocol::wire::client::{At, Edit, Op, Read, Response, Value};

use crate::lane::author::{Author, Claims, Log};
use crate::state::caller;
use crate::state::caller::Purpose;
use crate::state::context::Context;
use crate::state::pace::Every;

/// The paths that are remembered take about this much memory at most.
const MEMORY: usize = 32 << 20;
const LOOK_EVERY: Duration = ms(500);

type File = (Container, Path);

pub struct Truncation {
    key: OrderKey,
    born: OrderKey,
    rewrites: bool,
}

struct Clearing {
    truncation: Truncation,
    position: Position,
    principal: Arc<Bearer>,
}

#[derive(Default)]
pub struct Clearings {
    /// The first of each file, and the latest after that.
    waiting: BTreeMap<File, (Clearing, Option<Clearing>)>,
    bytes: usize,
    /// The floor has their first.
    due: Vec<File>,
    looking: Every,
    asked: Option<File>,
}

/// The truncations of `op` that are to get a copy, each with its path.
pub fn truncations_in(log: &Log, op: &Op) -> Vec<(Path, Truncation)> {
    let key = OrderKey { time: op.time, session: log.session.wrapping_add(op.part.into()) };
    let truncation = |edit: &Edit| match edit.change {
        Change::ToFile {
            born,
            amendment: Amendment::TruncateToZero { seen: None } | Amendment::Rewrite { seen: None },
        } => Some((edit.path.clone(), Truncation { key, born, rewrites: edit.change.rewrites_open_file() })),
        _ => None,
    };
    op.edits.iter().filter_map(truncation).collect()
}

fn weight((_, path): &File) -> usize {
    512 + path.as_bytes().len()
}

impl Clearing {
    fn deps(&self) -> Deps {
        Deps { positions: vec![self.position], whole: None }
    }
}

impl Clearings {
    /// Takes one that `log` has just appended.
    pub fn note(&mut self, author: &Author, log: &Log, (path, truncation): (Path, Truncation)) {
        let position = Position { lane: author.lane, log: log.id, end: author.appended() };
        let clearing = Clearing { truncation, position, principal: log.principal.clone() };
        let file = (log.container.clone(), path);
        if let Some((_, latest)) = self.waiting.get_mut(&file) {
            *latest = Some(clearing);
        } else if self.bytes < MEMORY {
            self.bytes += weight(&file);
            self.waiting.insert(file, (clearing, None));
        }
    }

    /// The lane ends there, so no floor need ever have what lies beyond.
    pub fn forget_beyond(&mut self, lane: LaneId, end: Offset) {
        let is_beyond = |it: &mut Clearing| it.position.lane == lane && it.position.end > end;
        self.waiting.retain(|file, (first, latest)| {
            latest.take_if(is_beyond);
            let stays = !is_beyond(first) || latest.take().map(|latest| *first = latest).is_some();
            self.bytes -= if stays { 0 } else { weight(file) };
            stays
        });
        self.due.retain(|file| self.waiting.contains_key(file));
    }

    pub fn advance(&mut self, cx: &mut Context, author: &mut Author) {
        if let Some((_, answer)) = cx.take_own_answer(Purpose::Truncation)
            && let Some(file) = self.asked.take()
            && let Ok(response) = answer
            && may_write(cx)
            && let Some((first, latest)) = self.waiting.remove(&file)
        {
            store_again(cx, author, &file, first, response);
            match latest {
                Some(latest) => _ = self.waiting.insert(file, (latest, None)),
                None => self.bytes -= weight(&file),
            }
        }
        if self.asked.is_some() || self.waiting.is_empty() || !may_write(cx) {
            return;
        }
        if self.due.is_empty() && self.looking.due(cx.now(), LOOK_EVERY) {
            let floor = &cx.floor().pledge.retained.floor;
            let due = self.waiting.iter().filter(|(_, (first, _))| floor.contains(first.position));
            self.due = due.map(|(file, _)| file.clone()).collect();
        }
        if let Some(file) = self.due.pop() {
            let (id, at) = (cx.next_id(), At::Published(self.waiting[&file].0.deps()));
            cx.read_own(Purpose::Truncation, id, file.0.clone(), at, Read::Stat(vec![file.1.clone()]));
            self.asked = Some(file);
        }
    }
}

pub fn may_write(cx: &Context) -> bool {
    cx.is_caught_up() && !cx.is_draining() && !cx.is_closed() && cx.disk().space().free > 0
}

/// Does nothing if `response` shows another file.
fn store_again(cx: &mut Context, author: &mut Author, file: &File, clearing: Clearing, response: Response) {
    let Response { value: Value::Stats(stats), decided_by: mut seen, .. } = response else { return };
    let (deps, Clearing { truncation, principal, .. }) = (clearing.deps(), clearing);
    let Truncation { key, born, rewrites } = truncation;
    if !stats.iter().flatten().any(|stat| !stat.is_dir() && stat.lineage.continues(born)) {
        return;
    }
    seen.truncate(limits::PIECES);
    let (container, path) = file.clone();
    let seen = Some(seen);
    let amendment = if rewrites { Amendment::Rewrite { seen } } else { Amendment::TruncateToZero { seen } };
    let edit = Edit { path, change: Change::ToFile { born, amendment } };
    let mut log = Log::new(caller::OWN, author.new_log(), key.session, container, principal);
    let op = Op { time: key.time, deps, edits: vec![edit], ..Op::default() };
    if let Err(error) = author.append(cx, &mut log, op, &Claims::default()) {
        tracing::warn!(%error, "the appends under a truncation stay until the next");
    }
}
