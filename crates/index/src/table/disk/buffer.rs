//! The write buffer: chunks small enough to sort within the CPU's cache and without a long pause.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use super::filter::Probe;
use super::merge::Source;
use crate::key;
use crate::table::{MemoryTable, Rows, weight};

/// The chunks in a full buffer.
const CHUNKS: usize = 16;
/// A look-up picks up to this many rows out of the open chunk, rather than have it sorted.
const MOST_PICKED: usize = 16;

/// Where a name's rows are.
#[derive(Clone, Copy, Default)]
struct Places {
    /// A bit for each chunk that has some.
    chunks: u32,
    /// The number of the latest in its chunk.
    latest: u32,
}

#[derive(Default)]
struct Chunks {
    chunks: Vec<MemoryTable>,
    /// The weight of all rows, and of those in the last chunk.
    weight: usize,
    last_weight: usize,
    names: FxHashMap<Probe, Places>,
    /// For each row of the open chunk, the one before it with its name. Empty if no chunk is open.
    earlier: Vec<Option<u32>>,
}

#[derive(Default)]
pub struct Buffer(RwLock<Chunks>);

impl Buffer {
    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        self.0.read().weight
    }

    /// Whether nobody is reading it, and the rows fit in the open chunk and in the map of names.
    pub fn is_ready_for(&self, rows: usize, bytes: usize, full: usize) -> bool {
        self.0.try_write().is_some_and(|buffer| {
            buffer.weight < full
                && buffer.last_weight + weight(rows, bytes) < full.div_ceil(CHUNKS)
                && buffer.names.len() + rows <= buffer.names.capacity()
        })
    }

    /// Adds rows to a buffer that weighs less than `full`. Only one thread may call it.
    pub fn insert(&self, rows: &Rows, full: usize) {
        let chunk_weight = full.div_ceil(CHUNKS);
        // With these at hand, the processor overlaps the misses in the map of names.
        let probes: Vec<_> = rows.iter().map(|(key, _)| Probe::new(key::name_of(key))).collect();
        let mut buffer = self.0.write();
        if buffer.last_weight == 0 {
            buffer.chunks.push(MemoryTable::holding(Rows::with_capacity(0, chunk_weight)));
        }
        let last = buffer.chunks.len() - 1;
        let chunk = buffer.chunks[last].clone();
        chunk.insert(rows);
        for probe in probes {
            let Chunks { names, earlier, .. } = &mut *buffer;
            let places = names.entry(probe).or_default();
            earlier.push((places.chunks & 1 << last != 0).then_some(places.latest));
            *places = Places { chunks: places.chunks | 1 << last, latest: earlier.len() as u32 - 1 };
        }
        buffer.weight += rows.weight();
        buffer.last_weight += rows.weight();
        if buffer.last_weight >= chunk_weight {
            buffer.last_weight = 0;
            buffer.earlier.clear();
            drop(buffer);
            chunk.lay_out();
        }
    }

    /// Adds a source for each chunk that has rows in the range.
    pub fn seek(&self, from: &[u8], to: &[u8], name: Option<Probe>, sources: &mut Vec<Source>) {
        let buffer = self.0.read();
        let places = name.map(|name| buffer.names.get(&name).copied().unwrap_or_default());
        let mut wanted = places.map_or(u32::MAX, |places| places.chunks);
        let last = buffer.chunks.len().saturating_sub(1);
        if let Some(places) = places.filter(|_| !buffer.earlier.is_empty() && wanted & 1 << last != 0) {
            let rows = std::iter::successors(Some(places.latest), |&row| buffer.earlier[row as usize]);
            let rows: Vec<_> = rows.take(MOST_PICKED + 1).collect();
            if rows.len() <= MOST_PICKED {
                wanted &= !(1 << last);
                sources.push(Source::Buffer(buffer.chunks[last].pick(rows, from, to)));
            }
        }
        let chunks = buffer.chunks.iter().enumerate().filter(|(at, _)| wanted & 1 << at != 0);
        sources.extend(chunks.filter_map(|(_, chunk)| chunk.range(from, to)).map(Source::Buffer));
    }
}
