//! File bytes that have been read, for the next reader of the same state of the file.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use plait_client::{Path, Stat};
use plait_model::query::Lineage;
use rustc_hash::FxHashMap;

pub const BLOCK: u64 = 64 << 10;
const ROOM: usize = 256 << 20;
/// What a block counts for, beyond its bytes and its path.
const OVERHEAD: usize = 512;

/// A path, and the number of a block.
type Key = (Path, u64);

struct Block {
    of: (Lineage, u64),
    data: Bytes,
    is_reused: bool,
}

#[derive(Default)]
struct Table {
    blocks: FxHashMap<Key, Block>,
    /// The oldest first. One that has been used again goes round once more.
    order: VecDeque<Key>,
    bytes: usize,
}

#[derive(Default)]
pub struct Blocks(Mutex<Table>);

fn weight((path, _): &Key, block: &Block) -> usize {
    OVERHEAD + path.as_bytes().len() + block.data.len()
}

impl Blocks {
    /// The parts of `range`, which lies within the file, if all are there.
    pub fn get(&self, file: &Stat, range: Range<u64>) -> Option<Vec<Bytes>> {
        let blocks = &mut self.0.lock().blocks;
        let part = |number: u64| {
            let block = blocks
                .get_mut(&(file.path.clone(), number))
                .filter(|it| it.of == (file.lineage, file.size))?;
            let (from, to) =
                (range.start.saturating_sub(number * BLOCK), BLOCK.min(range.end - number * BLOCK));
            block.is_reused = true;
            Some(block.data.slice(from as usize..to as usize))
        };
        (range.start / BLOCK..range.end.div_ceil(BLOCK)).map(part).collect()
    }

    /// Whether it has the start of the file.
    pub fn has(&self, file: &Stat) -> bool {
        self.0.lock().blocks.get(&(file.path.clone(), 0)).is_some_and(|it| it.of == (file.lineage, file.size))
    }

    /// `data` begins at the start of a block.
    pub fn insert(&self, file: &Stat, offset: u64, data: &[u8]) {
        for (number, data) in (offset / BLOCK..).zip(data.chunks(BLOCK as usize)) {
            if (data.len() as u64) < BLOCK.min(file.size - number * BLOCK) {
                return;
            }
            // A slice would keep the whole message that it came in.
            let block =
                Block { of: (file.lineage, file.size), data: Bytes::copy_from_slice(data), is_reused: false };
            self.0.lock().insert((file.path.clone(), number), block);
        }
    }
}

impl Table {
    fn insert(&mut self, key: Key, block: Block) {
        self.bytes += weight(&key, &block);
        match self.blocks.insert(key.clone(), block) {
            Some(old) => self.bytes -= weight(&key, &old),
            None => self.order.push_back(key),
        }
        while self.bytes > ROOM
            && let Some(oldest) = self.order.pop_front()
        {
            if self.blocks.get_mut(&oldest).is_some_and(|block| std::mem::take(&mut block.is_reused)) {
                self.order.push_back(oldest);
            } else if let Some(block) = self.blocks.remove(&oldest) {
                self.bytes -= weight(&oldest, &block);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_only_the_bytes_of_the_same_state_and_stays_within_its_room() {
        let (blocks, data) =
            (Blocks::default(), Vec::from_iter((0..2 * BLOCK + 5).map(|at| (at % 251) as u8)));
        let file = |name: u64| Stat {
            size: data.len() as u64,
            ..Stat::implicit_dir(Path::file(name.to_string()).unwrap())
        };
        blocks.insert(&file(0), 0, &data);
        assert_eq!(blocks.get(&file(0), 7..2 * BLOCK + 5).unwrap().concat(), data[7..]);
        let changed = Stat { lineage: Lineage { digest: 1, ..Lineage::default() }, ..file(0) };
        assert_eq!(blocks.get(&changed, 0..1), None);
        (1..2500).for_each(|name| blocks.insert(&file(name), 0, &data));
        assert!(blocks.0.lock().bytes <= ROOM);
        assert_eq!([0, 1].map(|name| blocks.get(&file(name), 0..1).is_some()), [true, false]);
    }
}
