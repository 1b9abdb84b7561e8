//! One value, replaced atomically: two preallocated slot files, overwritten in turn.
//!
//! A slot holds a little-endian `u32` length, then `codec::wrap` of a sequence number and the value.

use std::fs::File;
use std::io::{self, Read};
use std::{os::unix::fs::FileExt, path::Path, sync::Arc};

use parking_lot::Mutex;
use plait_model::access::Policy;
use plait_model::disk::{Outcome, Recovered};
use plait_model::{Cut, Topology, codec, retained::Pledged};
use rustix::fs::{Advice, fadvise};
use serde::{Serialize, de::DeserializeOwned};

use crate::directory::failed_sync;
use crate::error::{Error, Fault, is_shortage};
use crate::pool::Inbox;

const FIRST_SIZE: usize = 256 << 10;
const PAGE: usize = 4096;

/// What a register can hold.
pub trait Stored: Serialize + DeserializeOwned {
    const VERSION: u8;

    /// Reads a slot of an earlier version.
    fn from_older(_slot: &[u8]) -> Option<(u64, Self)> {
        None
    }
}

impl Stored for Cut {
    const VERSION: u8 = 1;
}

impl Stored for Pledged {
    const VERSION: u8 = 2;

    fn from_older(slot: &[u8]) -> Option<(u64, Self)> {
        let (sequence, pledge) = codec::unwrap(1, slot, "slot").ok()?;
        Some((sequence, Self { pledge, ..Self::default() }))
    }
}

impl Stored for Policy {
    const VERSION: u8 = 1;
}

impl Stored for Topology {
    const VERSION: u8 = 2;

    fn from_older(slot: &[u8]) -> Option<(u64, Self)> {
        let (sequence, version, sites, lost) = codec::unwrap(1, slot, "slot").ok()?;
        Some((sequence, Self { version, sites, lost, ..Self::default() }))
    }
}

/// A value to save, and what to report once it is.
pub type Save<T> = (Arc<T>, Option<Outcome>);

/// All that a data directory has.
pub struct Registers {
    pub cut: Register<Cut>,
    pub topology: Register<Topology>,
    pub pledge: Register<Pledged>,
    pub policy: Register<Policy>,
}

impl Registers {
    /// Also gives their values.
    pub fn open(dir: &Path) -> Result<(Self, Recovered), Error> {
        let (cut, topology) = (Register::open(dir, "cut")?, Register::open(dir, "topology")?);
        let (pledge, policy) = (Register::open(dir, "pledge")?, Register::open(dir, "policy")?);
        let registers = Self { cut: cut.0, topology: topology.0, pledge: pledge.0, policy: policy.0 };
        let values = Recovered {
            cut: cut.1,
            topology: topology.1,
            pledge: pledge.1,
            policy: policy.1.unwrap_or_default(),
            ..Recovered::default()
        };
        Ok((registers, values))
    }
}

pub struct Register<T> {
    /// Only the newest waiting value is saved.
    pub waiting: Inbox<Option<Save<T>>>,
    slots: Mutex<Slots>,
}

struct Slots {
    /// The first is overwritten next; the second has the current value.
    pair: [Slot; 2],
    sequence: u64,
}

struct Slot {
    file: File,
    size: usize,
}

impl<T: Stored> Register<T> {
    fn open(dir: &Path, name: &str) -> Result<(Self, Option<T>), Error> {
        let open = |number: u8| {
            let path = dir.join(format!("{name}.{number}"));
            Slot::open::<T>(&path).map_err(Error::at(&path))
        };
        let mut found = [open(0)?, open(1)?];
        found.sort_by_key(|(_, stored)| stored.as_ref().map(|(sequence, _)| *sequence));
        let [(older, _), (newer, stored)] = found;
        let (sequence, value) = stored.unzip();
        let slots = Slots { pair: [older, newer], sequence: sequence.unwrap_or(0) };
        Ok((Self { waiting: Inbox::default(), slots: Mutex::new(slots) }, value))
    }

    pub fn store(&self, value: &T) -> Result<(), Fault> {
        let mut slots = self.slots.lock();
        slots.sequence += 1;
        let body = codec::wrap(T::VERSION, &(slots.sequence, value));
        let record = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
        let slot = &mut slots.pair[0];
        slot.make_room(record.len()).map_err(Fault::of_write)?;
        slot.file.write_all_at(&record, 0).map_err(Fault::of_write)?;
        slot.size = slot.size.max(record.len());
        slot.file.sync_data().map_err(Fault::of_sync)?;
        slots.pair.reverse();
        Ok(())
    }
}

impl Slot {
    fn open<T: Stored>(path: &Path) -> io::Result<(Self, Option<(u64, T)>)> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.sync_data().map_err(failed_sync)?;
        // Pages whose sync failed in an earlier process pass for clean, so only the disk's word counts.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let stored = bytes.split_first_chunk().and_then(|(len, rest)| {
            let slot = rest.get(..u32::from_le_bytes(*len) as usize)?;
            codec::unwrap(T::VERSION, slot, "slot").ok().or_else(|| T::from_older(slot))
        });
        let mut slot = Self { file, size: bytes.len() };
        slot.make_room(0)?;
        slot.file.sync_data().map_err(failed_sync)?;
        Ok((slot, stored))
    }

    /// Grows the file well ahead of its value while there is space, so that it need not on a full disk.
    /// It writes a page at a time: one large write would be cached, and ever after synced, as one unit.
    fn make_room(&mut self, len: usize) -> io::Result<()> {
        while self.size < FIRST_SIZE.max(2 * len) {
            match self.file.write_all_at(&[0; PAGE], self.size as u64) {
                Ok(()) => self.size += PAGE,
                Err(error) if is_shortage(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
