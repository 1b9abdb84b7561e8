//! Builds entries, and asks a replica for whole answers page by page.

use std::sync::Arc;

use plait_model::entry::{Entry, Stamped};
use plait_model::page::Page;
use plait_model::query::{Answer, Ask, Detail, Event, File, Found, Growth, GrowthCursor, Query, Share};
use plait_model::topology::Lost;
use plait_model::{Attrs, Block, Change, Cut, LaneId, OrderKey, Path, Piece, Position, View, codec};

use crate::tuning::Tuning;
use crate::{Error, Replica};

pub const CONTAINER: &str = "c";

/// Limits so low that a few records reach every one of them.
pub fn tiny() -> Tuning {
    Tuning {
        hot_rows: 2,
        segment_records: 2,
        fold_records: 8,
        inline_bytes: 0,
        part_pieces: 2,
        map_pieces: 6,
        answer_pieces: 3,
        growth_bytes: 7,
        page_paths: 3,
        page_bytes: 1000,
        folder_rows: 3,
        folder_marks: 12,
        older_marks: 2,
        vacant_names: (1, 3),
        summary_bytes: 64 << 10,
        recent_bytes: 1500,
        buffer_bytes: 6000,
        file_bytes: 3000,
        usage_map_bytes: 100,
        ..Tuning::default()
    }
}

pub fn path(text: &str) -> Path {
    Path::dir(text).unwrap()
}

/// `len` bytes of a block that `id` tells from all others.
pub fn data(id: u64, len: u32) -> Piece {
    let lane = LaneId(1);
    let block = Block { lane, offset: id, stored: len, checksum: 0, codec: Default::default() };
    Piece::Data { block, skip: 0, len }
}

pub fn put(pieces: Vec<Piece>) -> Change {
    Change::Put { attrs: Attrs::default(), pieces }
}

/// A byte of a file: its block and its place there, or `None` for a zero.
pub type Byte = Option<(u64, u32)>;

pub fn bytes(pieces: &[Piece]) -> Vec<Byte> {
    let of = |piece: &Piece| match *piece {
        Piece::Zeros(len) => vec![None; len as usize],
        Piece::Data { block, skip, len } => (skip..skip + len).map(|at| Some((block.offset, at))).collect(),
    };
    pieces.iter().flat_map(of).collect()
}

pub fn blocks(bytes: &[Byte]) -> Vec<u64> {
    bytes.iter().flatten().filter(|(_, at)| *at == 0).map(|(id, _)| *id).collect()
}

#[derive(Clone, Debug)]
pub struct Written {
    pub path: &'static str,
    pub key: OrderKey,
    pub position: Position,
    pub change: Change,
}

impl Written {
    pub fn encode(&self, container: &str) -> Vec<u8> {
        entry(container, self.path, self.key, self.position, &codec::encode(&self.change))
    }
}

pub fn entry(container: &str, path: &str, key: OrderKey, position: Position, change: &[u8]) -> Vec<u8> {
    let record = Some(Stamped { log: position.log, key, change });
    codec::encode(&Entry { container, path: path.as_bytes(), end: position.end, record })
}

pub fn hint(path: &str, end: u64) -> Vec<u8> {
    codec::encode(&Entry { container: CONTAINER, path: path.as_bytes(), end, record: None })
}

pub fn append(id: u64, len: u32) -> Change {
    Change::Append { pieces: vec![data(id, len)] }
}

/// Writes one record a batch. Writer `n` is session `n`, with log `n` in lane `n % 3`.
pub struct Script {
    pub replica: Replica,
    pub cut: Cut,
}

impl Script {
    pub fn new(replica: Replica) -> Self {
        Self { replica, cut: Cut::default() }
    }

    pub fn write(&mut self, writer: u64, time: u64, path: &str, change: Change) -> Position {
        self.try_write(writer, OrderKey { time, session: writer }, path, &change).unwrap()
    }

    pub fn try_write(
        &mut self,
        writer: u64,
        key: OrderKey,
        path: &str,
        change: &Change,
    ) -> Result<Position, Error> {
        let lane = LaneId(writer % 3);
        let position = Position { lane, log: writer, end: self.cut.upto(lane) + 1 };
        self.replica.apply(
            lane,
            position.end,
            &entry(CONTAINER, path, key, position, &codec::encode(change)),
        )?;
        self.cut.lanes.entry(lane).or_default().upto = position.end;
        Ok(position)
    }

    /// Renames `path` away as a session would that sees everything.
    pub fn rename_away(&mut self, writer: u64, time: u64, path: &str) -> Position {
        let moved = self.now().file(path, Detail::Layout).0.unwrap().moved;
        self.write(writer, time, path, Change::MovedAway(moved))
    }

    pub fn now(&self) -> Asker<'_> {
        Asker { replica: &self.replica, view: Arc::new(self.cut.clone()).into(), since: None, lost: &[] }
    }

    pub fn since(&self, cut: &Cut) -> Asker<'_> {
        Asker { since: Some(Arc::new(cut.clone())), ..self.now() }
    }
}

pub struct Asker<'a> {
    pub replica: &'a Replica,
    pub view: View,
    pub since: Option<Arc<Cut>>,
    pub lost: &'a [Lost],
}

impl Asker<'_> {
    pub fn ask(&self, query: Query) -> Answer {
        let ask = Ask { container: CONTAINER.try_into().unwrap(), query };
        let answers = self.replica.answer(&self.view, self.since.as_deref(), self.lost, &[ask]).unwrap();
        let [answer] = answers.try_into().unwrap();
        assert!(answer.decided_by.iter().all(|&position| self.view.contains(position)));
        assert!(answer.decided_by.is_sorted_by(|a, b| (a.lane, a.log) < (b.lane, b.log)));
        answer
    }

    pub fn file(&self, name: &str, detail: Detail) -> (Option<File>, Vec<Position>) {
        match self.ask(Query::File { path: path(name), detail }) {
            Answer { found: Found::File { file, .. }, decided_by } => (file, decided_by),
            other => panic!("{other:?}"),
        }
    }

    pub fn entry_time(&self, dir: &str) -> u64 {
        self.entries(dir).changed
    }

    pub fn entries(&self, dir: &str) -> plait_model::query::Entries {
        match self.ask(Query::EntryTimes(vec![path(dir)])).found {
            Found::EntryTimes(times) => times[0],
            other => panic!("{other:?}"),
        }
    }

    /// The ids of the blocks that make up the file.
    pub fn blocks(&self, name: &str) -> Option<Vec<u64>> {
        self.file(name, Detail::Layout).0.map(|file| blocks(&bytes(&file.pieces)))
    }

    fn pages<T>(
        &self,
        limit: u32,
        query: impl Fn(Option<Path>) -> Query,
        page_of: impl Fn(Found) -> Option<Page<T>>,
        path_of: impl Fn(&T) -> &Path,
    ) -> (Vec<T>, Vec<Position>) {
        let (mut items, mut positions, mut after) = (Vec::new(), Vec::new(), None);
        loop {
            let answer = self.ask(query(after.clone()));
            let page = page_of(answer.found).unwrap();
            let mut paths: Vec<_> = page.items.iter().map(|item| Some(path_of(item).clone())).collect();
            paths.dedup();
            assert!(paths.len() <= limit as usize);
            assert!(paths.iter().all(|path| *path > after && (page.until.is_none() || *path <= page.until)));
            items.extend(page.items);
            positions.extend(answer.decided_by);
            if page.until.is_none() {
                return (items, positions);
            }
            assert!(page.until > after, "a page must advance");
            after = page.until;
        }
    }

    pub fn list(&self, dir: &str, recursive: bool, limit: u32) -> (Vec<File>, Vec<Position>) {
        let query = |after| Query::List { dir: path(dir), recursive, after, limit, detail: Detail::Layout };
        let page = |found| if let Found::List(page) = found { page.unpack().ok() } else { None };
        self.pages(limit, query, page, |file| &file.stat.path)
    }

    pub fn changes(&self, dir: &str, share: Option<Share>, limit: u32) -> (Vec<Event>, Vec<Position>) {
        let query = |after| Query::Changes { dir: path(dir), gaps: None, share, after, limit };
        let page = |found| if let Found::Changes(page) = found { page.unpack().ok() } else { None };
        self.pages(limit, query, page, |event| &event.path)
    }

    /// The bytes that the file gained, or `None` if it was replaced.
    pub fn growth(&self, name: &str) -> (Option<Vec<Byte>>, Vec<Position>) {
        self.growth_from(name, None)
    }

    /// The bytes that the file gained before it was replaced.
    pub fn last_gains(&self, name: &str) -> Vec<Byte> {
        self.growth_from(name, Some(GrowthCursor { has_ended: true, ..Default::default() })).0.unwrap()
    }

    /// The blocks that a follower gets of the present file when it starts over.
    pub fn after_restart(&self, name: &str) -> Vec<u64> {
        match self.ask(Query::Growth { path: path(name), from: None, prepared_floor: None }).found {
            Found::Growth(Growth::Grew { next, .. }) => blocks(&self.growth_from(name, next).0.unwrap()),
            _ => self.blocks(name).unwrap_or_default(),
        }
    }

    fn growth_from(&self, name: &str, mut from: Option<GrowthCursor>) -> (Option<Vec<Byte>>, Vec<Position>) {
        let (mut gained, mut positions) = (Vec::new(), Vec::new());
        loop {
            let answer = self.ask(Query::Growth { path: path(name), from, prepared_floor: None });
            positions.extend(answer.decided_by);
            match answer.found {
                Found::Growth(Growth::Replaced) if from.is_none() => return (None, positions),
                Found::Growth(Growth::Grew { next: Some(next), .. })
                    if from.is_none() && next.starts_over =>
                {
                    return (None, positions);
                }
                Found::Growth(Growth::Grew { pieces, next }) => {
                    gained.extend(bytes(&pieces));
                    if next.is_none() {
                        return (Some(gained), positions);
                    }
                    let finds_a_later_run = from.zip(next).is_some_and(|(from, next)| {
                        next.end.map(|end| end.last) > from.end.map(|end| end.last)
                    });
                    assert!(!pieces.is_empty() || finds_a_later_run, "growth must advance");
                    from = next;
                }
                other => panic!("{other:?}"),
            }
        }
    }
}

pub fn no_history() -> Arc<plait_model::history::History> {
    plait_model::history::History::back_to(u64::MAX).into()
}
