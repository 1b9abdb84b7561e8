//! One value, replaced atomically: two preallocated slot files, overwritten in turn.
//!
//! A slot holds a little-endian `u32` length, then `codec::wrap` of a sequence number and the value.
//! After a large value may come a second such record, which stands for a later value: it gives that one's
//! cuts as their differences from the first cut before it, so that a save need not repeat all finished lanes.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{os::unix::fs::FileExt, sync::Arc};

use parking_lot::Mutex;
use plait_model::access::{Counts, Policy};
use plait_model::cut::Elsewhere;
use plait_model::disk::absences::Attendance;
use plait_model::disk::{Outcome, Recovered};
use plait_model::history::seen::Seen;
use plait_model::patched::{HasCuts, Patched, Visit};
use plait_model::retained::Pledged;
use plait_model::terms::Terms;
use plait_model::{Cut, Topology, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::directory::{self, settle};
use crate::error::{Error, Fault, is_shortage};
use crate::proof::Proof;
use crate::{compat, pool::Inbox, scan};

const DRAFT: &str = "slot.new";
const PAGE: usize = 4096;
/// A smaller value is always written whole.
const PATCH_FROM: usize = 4 * PAGE;
/// And a larger one once its patches have come to this many times its size, since they only grow.
const PATCHES_PER_WHOLE: usize = 16;

/// What a register can hold.
pub trait Stored: Serialize + DeserializeOwned + HasCuts + Clone {
    const VERSION: u8;
    /// Of each slot.
    const FIRST_SIZE: usize = 256 << 10;
    /// Whether the [`Proof`] counts its saves.
    const IS_COUNTED: bool = false;

    /// Reads a slot of an earlier version.
    fn from_older(_slot: &[u8]) -> Option<(u64, Self)> {
        None
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SeenCut {
    pub cut: Arc<Cut>,
    pub seen: Seen,
}

impl HasCuts for SeenCut {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.cut.each_cut(visit)
    }
}

impl Stored for SeenCut {
    const VERSION: u8 = 2;
    const IS_COUNTED: bool = true;

    fn from_older(slot: &[u8]) -> Option<(u64, Self)> {
        compat::cut::read(slot)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Attended {
    pub attendance: Arc<Attendance>,
    pub proof_start: u64,
}

impl HasCuts for Attended {}

impl Stored for Attended {
    const VERSION: u8 = 1;
    const FIRST_SIZE: usize = 2 * PAGE;
    const IS_COUNTED: bool = true;
}

impl Stored for Pledged {
    const VERSION: u8 = 5;

    fn from_older(slot: &[u8]) -> Option<(u64, Self)> {
        compat::pledge::read(slot)
    }
}

impl Stored for Elsewhere {
    const VERSION: u8 = 1;
}

impl Stored for Counts {
    const VERSION: u8 = 1;
}

impl Stored for Terms {
    const VERSION: u8 = 1;
}

impl Stored for Policy {
    const VERSION: u8 = 4;

    fn from_older(slot: &[u8]) -> Option<(u64, Self)> {
        compat::policy::read(split_record(slot)?.0)
    }
}

impl Stored for Topology {
    const VERSION: u8 = 6;

    fn from_older(slot: &[u8]) -> Option<(u64, Self)> {
        compat::topology::read(split_record(slot)?.0)
    }
}

/// A value to save, and what to report once it is.
pub type Save<T> = (Arc<T>, Option<Outcome>);

/// All that a data directory has.
pub struct Registers {
    pub cut: Register<SeenCut>,
    pub topology: Register<Topology>,
    pub pledge: Register<Pledged>,
    pub policy: Register<Policy>,
    pub elsewhere: Register<Elsewhere>,
    pub counts: Register<Counts>,
    pub terms: Register<Terms>,
    pub attendance: Register<Attended>,
    pub proof: Proof,
}

impl Registers {
    /// Also gives their values.
    pub fn open(dir: &Path, proof: Option<&Path>) -> Result<(Self, Recovered), Error> {
        let (cut, topology) = (Register::open(dir, "cut")?, Register::open(dir, "topology")?);
        let (pledge, policy) = (Register::open(dir, "pledge")?, Register::open(dir, "policy")?);
        let (elsewhere, counts) = (Register::open(dir, "elsewhere")?, Register::open(dir, "counts")?);
        let (terms, attended) =
            (Register::open(dir, "terms")?, Register::<Attended>::open(dir, "attendance")?);
        let start = attended.1.as_ref().map(|it| it.proof_start);
        let registers = Self {
            proof: Proof::open(proof, start, cut.0.saves() + attended.0.saves()),
            attendance: attended.0,
            terms: terms.0,
            elsewhere: elsewhere.0,
            counts: counts.0,
            cut: cut.0,
            topology: topology.0,
            pledge: pledge.0,
            policy: policy.0,
        };
        let values = Recovered {
            seen: cut.1.as_ref().map(|it| it.seen.clone()).unwrap_or_default(),
            cut: cut.1.map(|it| Arc::unwrap_or_clone(it.cut)),
            topology: topology.1,
            pledge: pledge.1,
            policy: policy.1.unwrap_or_default(),
            elsewhere: elsewhere.1.unwrap_or_default(),
            counts: counts.1.unwrap_or_default(),
            terms: terms.1.unwrap_or_default(),
            attendance: attended.1.map(|it| Arc::unwrap_or_clone(it.attendance)),
            is_proven: registers.proof.is_proven,
            ..Recovered::default()
        };
        Ok((registers, values))
    }

    /// Comes between a save and its report.
    pub fn note_saved<T: Stored>(&self) -> Result<(), Fault> {
        if !T::IS_COUNTED {
            return Ok(());
        }
        let noted = self.proof.note(self.cut.saves() + self.attendance.saves());
        noted.map_err(|error| Fault::Broken(format!("cannot count a save in memory: {error}")))
    }
}

pub struct Register<T> {
    /// Only the newest waiting value is saved.
    pub waiting: Inbox<Option<Save<T>>>,
    slots: Mutex<Slots>,
    /// The sequence number of the current value.
    saves: AtomicU64,
}

struct Slots {
    /// The first is overwritten next; the second has the current value.
    pair: [Slot; 2],
    sequence: u64,
}

struct Slot {
    file: File,
    size: usize,
    whole: Option<Whole>,
}

/// A slot's first record, if this process wrote it and it is worth patching.
struct Whole {
    sequence: u64,
    cut: Cut,
    len: usize,
    /// The bytes of its patches so far.
    patched: usize,
}

fn first_cut(value: &(impl HasCuts + Clone)) -> Option<Cut> {
    let mut first = None;
    value.clone().each_cut(&mut |cut| _ = first.get_or_insert_with(|| cut.clone()));
    first
}

fn record<T: Stored>(contents: &impl Serialize) -> Vec<u8> {
    let body = codec::wrap(T::VERSION, contents);
    [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
}

/// The body of the record at the front of `bytes`, and what follows it.
pub fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*len) as usize)
}

/// A slot's newest value, with its sequence number.
pub fn parse<T: Stored>(bytes: &[u8]) -> Option<(u64, T)> {
    let (first, rest) = split_record(bytes)?;
    let Ok((sequence, value)) = codec::unwrap::<(u64, T)>(T::VERSION, first, "slot") else {
        return T::from_older(bytes);
    };
    let later = split_record(rest).and_then(|(second, _)| {
        let (later, of, patched): (u64, u64, Patched<T>) = codec::unwrap(T::VERSION, second, "patch").ok()?;
        Some((later, patched.open(&first_cut(&value).filter(|_| of == sequence)?)))
    });
    later.or(Some((sequence, value)))
}

impl<T: Stored> Register<T> {
    fn open(dir: &Path, name: &str) -> Result<(Self, Option<T>), Error> {
        let [first, second] = [0, 1].map(|number| {
            let path = dir.join(format!("{name}.{number}"));
            (Slot::read(&path), path)
        });
        let is_one_read =
            [&first, &second].iter().any(|(read, _)| read.as_ref().is_ok_and(|it| it.1.is_none()));
        let open = |(read, path): (io::Result<_>, PathBuf)| {
            let slot = read.and_then(|(bytes, refusal): (Vec<u8>, _)| {
                let stored = parse::<T>(&bytes);
                match refusal {
                    Some(error) if stored.is_none() && !is_one_read => return Err(error),
                    // A write to a bad sector may have to read it first.
                    Some(_) => directory::replace(&path, &dir.join(DRAFT), &bytes)?,
                    None => {}
                }
                Ok((Slot::open(&path, bytes.len(), T::FIRST_SIZE)?, stored))
            });
            slot.map_err(Error::at(&path))
        };
        let mut found = [open(first)?, open(second)?];
        found.sort_by_key(|(_, stored)| stored.as_ref().map(|(sequence, _)| *sequence));
        let [(older, _), (newer, stored)] = found;
        let (sequence, value) = stored.unzip();
        let slots = Slots { pair: [older, newer], sequence: sequence.unwrap_or(0) };
        let saves = slots.sequence.into();
        Ok((Self { waiting: Inbox::default(), slots: Mutex::new(slots), saves }, value))
    }

    fn saves(&self) -> u64 {
        self.saves.load(SeqCst)
    }

    pub fn store(&self, value: &T) -> Result<(), Fault> {
        let mut slots = self.slots.lock();
        slots.sequence += 1;
        let (sequence, slot) = (slots.sequence, &mut slots.pair[0]);
        let patch = slot.whole.take().and_then(|whole| {
            let patch = record::<T>(&(sequence, whole.sequence, Patched::new(value.clone(), &whole.cut)));
            let patched = whole.patched + patch.len().max(PAGE);
            (patch.len() < whole.len / 2 && patched < whole.len * PATCHES_PER_WHOLE)
                .then_some((patch, Whole { patched, ..whole }))
        });
        slot.whole = if let Some((patch, whole)) = patch {
            slot.write(&patch, whole.len)?;
            Some(whole)
        } else {
            let record = record::<T>(&(sequence, value));
            slot.write(&record, 0)?;
            let cut = Some(value).filter(|_| record.len() >= PATCH_FROM).and_then(first_cut);
            cut.map(|cut| Whole { sequence, cut, len: record.len(), patched: 0 })
        };
        slots.pair.reverse();
        self.saves.store(sequence, SeqCst);
        Ok(())
    }
}

impl Slot {
    /// The file's durable bytes, as far as the disk gives them, and its error if it refuses the rest.
    fn read(path: &Path) -> io::Result<(Vec<u8>, Option<io::Error>)> {
        let mut file = Self::file(path)?;
        settle(&file)?;
        let mut bytes = Vec::new();
        match file.read_to_end(&mut bytes) {
            Err(error) if !scan::is_refusal(&error) => Err(error),
            read => Ok((bytes, read.err())),
        }
    }

    fn file(path: &Path) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(false).open(path)
    }

    fn open(path: &Path, size: usize, first_size: usize) -> io::Result<Self> {
        let mut slot = Self { file: Self::file(path)?, size, whole: None };
        slot.make_room(first_size / 2)?;
        settle(&slot.file)?;
        Ok(slot)
    }

    fn write(&mut self, record: &[u8], at: usize) -> Result<(), Fault> {
        self.make_room(at.max(record.len())).map_err(Fault::of_write)?;
        self.file.write_all_at(record, at as u64).map_err(Fault::of_write)?;
        self.size = self.size.max(at + record.len());
        self.file.sync_data().map_err(Fault::of_sync)
    }

    /// Grows the file well ahead of its value while there is space, so that it need not on a full disk.
    /// It writes a page at a time: one large write would be cached, and ever after synced, as one unit.
    fn make_room(&mut self, len: usize) -> io::Result<()> {
        while self.size < 2 * len {
            match self.file.write_all_at(&[0; PAGE], self.size as u64) {
                Ok(()) => self.size += PAGE,
                Err(error) if is_shortage(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
