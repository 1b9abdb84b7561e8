//! Inode numbers. Programs such as `tar` take them for the identity of files, so they must outlast the kernel's caches.
//!
//! A number follows from a *slot*: the directory's number and the name. Only the exceptions are kept, so the rename of
//! a directory makes two, whatever lies below it. The names of a hard link share a slot, which follows from their identity.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use plait_client::Stat;
use rustc_hash::FxHashMap;

use crate::inodes::ROOT;

/// With more exceptions, which take about 70 MiB, every file that the kernel does not know gets a new number.
const EXCEPTIONS: usize = 3_500_000;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Slot(u64);

#[derive(Default)]
pub struct Numbers {
    exceptions: FxHashMap<Slot, u64>,
    /// How often they have been dropped.
    era: u64,
    drawn: u64,
}

fn hash(of: impl Hash) -> u64 {
    (BuildHasherDefault::<DefaultHasher>::default().hash_one(of) >> 2).max(ROOT + 1)
}

impl Slot {
    pub fn of(dir: u64, name: &[u8]) -> Self {
        Self(hash((dir, name)))
    }

    pub fn of_link(file: &Stat) -> Option<Self> {
        let identity = file.identity().filter(|_| !file.ties.names().is_empty())?;
        Some(Self(hash((identity.root, identity.descent.from, file.ties.branch))))
    }
}

impl Numbers {
    pub fn at(&self, slot: Slot) -> u64 {
        self.exceptions.get(&slot).copied().unwrap_or_else(|| hash((self.era, slot)))
    }

    pub fn given_to(&self, slot: Slot) -> Option<u64> {
        self.exceptions.get(&slot).copied()
    }

    /// Gives the slot a number that no file has had.
    pub fn renew(&mut self, slot: Slot) {
        self.drawn += 1;
        self.set(slot, hash(self.drawn));
    }

    /// Notes that the file which got `number` in one slot is now in another.
    pub fn moved(&mut self, number: u64, from: Slot, to: Slot) {
        if from != to && self.at(from) == number {
            self.renew(from);
        }
        if self.at(to) != number {
            self.set(to, number);
        }
    }

    fn set(&mut self, slot: Slot, number: u64) {
        if self.exceptions.len() >= EXCEPTIONS {
            self.exceptions.clear();
            self.era += 1;
        }
        self.exceptions.insert(slot, number);
    }
}
