//! Lists that only grow, in memory and beyond a budget in a file without a name.

use std::fs::File;
use std::hash::Hash;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use plait_model::codec::{self, Damaged};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{Error, Result};

/// Memory may also hold this much for each list, so that chunks stay large when lists are many.
const CHUNK_BYTES: usize = 1024;

struct Chunk {
    at: u64,
    len: u32,
    checksum: u32,
}

#[derive(Default)]
struct List {
    chunks: Vec<Chunk>,
    tail: Vec<u8>,
}

/// A list for each key. After a failure to write, it takes no more and every read fails.
pub struct Scratch<K> {
    lists: FxHashMap<K, List>,
    /// Without one, all stays in memory.
    dir: Option<PathBuf>,
    budget: usize,
    file: Option<File>,
    in_file: u64,
    in_memory: usize,
    failure: Option<Error>,
}

impl<K: Eq + Hash> Scratch<K> {
    pub fn new(dir: Option<&Path>, budget: usize) -> Self {
        let (lists, dir) = (FxHashMap::default(), dir.map(PathBuf::from));
        Self { lists, dir, budget, file: None, in_file: 0, in_memory: 0, failure: None }
    }

    /// Lists that were removed still count for the room that they take in the file.
    pub fn bytes(&self) -> u64 {
        self.in_file + self.in_memory as u64
    }

    pub fn check(&self) -> Result<()> {
        self.failure.as_ref().map_or(Ok(()), |failure| Err(failure.repeat()))
    }

    pub fn push(&mut self, key: K, item: &impl Serialize) {
        if self.failure.is_some() {
            return;
        }
        let tail = &mut self.lists.entry(key).or_default().tail;
        let before = tail.len();
        codec::encode_into(item, tail);
        self.in_memory += tail.len() - before;
        if self.in_memory > self.budget.max(self.lists.len() * CHUNK_BYTES.min(self.budget))
            && let Err(error) = self.spill()
        {
            *self = Self { failure: Some(error), ..Self::new(None, 0) };
        }
    }

    fn spill(&mut self) -> Result<()> {
        let Some(dir) = &self.dir else { return Ok(()) };
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(dir)?),
        };
        for list in self.lists.values_mut().filter(|list| !list.tail.is_empty()) {
            let bytes = std::mem::take(&mut list.tail);
            file.write_all_at(&bytes, self.in_file)?;
            let (at, len) = (self.in_file, bytes.len() as u32);
            list.chunks.push(Chunk { at, len, checksum: codec::checksum(&bytes) });
            self.in_file += u64::from(len);
        }
        self.in_memory = 0;
        Ok(())
    }

    /// In the order in which they were pushed.
    pub fn read<T: DeserializeOwned>(&self, key: K) -> Result<Vec<T>> {
        const DAMAGED: Damaged = Damaged("usage map");
        self.check()?;
        let Some(list) = self.lists.get(&key) else { return Ok(Vec::new()) };
        let (mut items, mut bytes) = (Vec::new(), Vec::new());
        let mut decode = |mut rest: &[u8]| -> Result<()> {
            while !rest.is_empty() {
                let item;
                (item, rest) = postcard::take_from_bytes(rest).or(Err(DAMAGED))?;
                items.push(item);
            }
            Ok(())
        };
        for chunk in &list.chunks {
            bytes.resize(chunk.len as usize, 0);
            self.file.as_ref().ok_or(DAMAGED)?.read_exact_at(&mut bytes, chunk.at)?;
            if codec::checksum(&bytes) != chunk.checksum {
                return Err(DAMAGED.into());
            }
            decode(&bytes)?;
        }
        decode(&list.tail).map(|()| items)
    }

    pub fn remove(&mut self, key: K) {
        self.in_memory -= self.lists.remove(&key).map_or(0, |list| list.tail.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: u8 = 1;

    fn filled(dir: &Path) -> Scratch<u8> {
        let mut scratch = Scratch::new(Some(dir), 10);
        (0..100u32).for_each(|item| scratch.push(KEY, &item));
        scratch
    }

    #[test]
    fn a_list_is_read_whole_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        let scratch = filled(dir.path());
        assert_eq!(scratch.read::<u32>(KEY).unwrap(), Vec::from_iter(0..100));
        scratch.file.as_ref().unwrap().write_all_at(&[7], 50).unwrap();
        assert!(scratch.read::<u32>(KEY).is_err());
        assert!(filled(&dir.path().join("missing")).read::<u32>(KEY).is_err());
    }
}
