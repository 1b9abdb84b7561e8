//! What each writer writes. Every name, size and byte follows from the run, the writer and the write's
//! number, so nothing has to be remembered to check it.
//!
//! A write is a record: its [`WriteId`], then noise. A private file is one create and the private
//! appends that follow it, up to its writer's next create.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes};
use plait_client::Meta;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::plan::{Plan, Size};
use crate::noise;

pub const DATA: &str = "data";
pub const SHARED_DIR: &str = "data/shared";
pub const SHARED_FILES: u32 = 200;
/// Ends the name of a file that is not yet committed.
pub const TEMPORARY: &str = ".tmp";
const FOLDERS: u32 = 1000;
const HEADER: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteId {
    pub writer: u32,
    pub seq: u32,
}

impl WriteId {
    fn header(self) -> [u8; HEADER] {
        (u64::from(self.writer) << 32 | u64::from(self.seq)).to_be_bytes()
    }

    fn at(self, seq: u32) -> Self {
        Self { seq, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Create,
    AppendOwn,
    AppendShared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    /// Named by the write that creates it.
    Private(WriteId),
    Shared(u32),
}

#[derive(Clone, Copy, Debug)]
pub struct Op {
    pub action: Action,
    pub len: usize,
    /// Where in its time slot the write is due, from 0 to 1.
    pub phase: f64,
    key: u64,
}

pub struct Workload {
    seed: u64,
    size: Size,
    writers: u32,
    /// Into how many sub-folders the busiest folder splits, so that no part has to list it alone.
    most_lanes: u32,
    folders: Zipf<f64>,
    shared: Zipf<f64>,
}

impl Workload {
    pub fn new(plan: &Plan) -> Self {
        let zipf = |count: u32| Zipf::new(count.into(), 1.0).expect("the count is positive");
        Self {
            seed: xxh3_64(plan.run.as_bytes()),
            size: plan.load.size,
            writers: plan.load.writers,
            most_lanes: plan.parts().div_ceil(4 * plan.sites.len() as u32),
            folders: zipf(FOLDERS),
            shared: zipf(SHARED_FILES),
        }
    }

    pub fn op(&self, id: WriteId) -> Op {
        let key = xxh3_64_with_seed(&id.header(), self.seed);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!key);
        let action = match rng.random_range(0..100) {
            _ if id.seq == 0 => Action::Create,
            0..80 => Action::Create,
            80..98 => Action::AppendOwn,
            _ => Action::AppendShared,
        };
        let len = self.size.bytes(|| rng.random());
        Op { action, len, phase: rng.random(), key }
    }

    /// When a write is meant to be sent, if the load is paced: at a random moment of its burst's time slot.
    pub fn due(&self, plan: &Plan, id: WriteId) -> Option<Duration> {
        let (burst, rate) = (plan.load.burst, plan.rate_of(id.writer)?);
        let first = id.seq - id.seq % burst;
        Some(Duration::from_secs_f64(
            (f64::from(first) + f64::from(burst) * self.op(id.at(first)).phase) / rate,
        ))
    }

    fn pick(&self, id: WriteId, among: &Zipf<f64>) -> u32 {
        among.sample(&mut Xoshiro256PlusPlus::seed_from_u64(self.op(id).key.rotate_left(32))) as u32 - 1
    }

    /// The file that a write goes to.
    pub fn file(&self, id: WriteId) -> File {
        if self.op(id).action == Action::AppendShared {
            return File::Shared(self.pick(id, &self.shared));
        }
        let mut earlier = (0..=id.seq).rev().map(|seq| id.at(seq));
        File::Private(earlier.find(|&id| self.op(id).action == Action::Create).unwrap_or(id.at(0)))
    }

    /// The writes of a private file, if its writer went on for ever.
    pub fn writes(&self, created: WriteId) -> impl Iterator<Item = (WriteId, Op)> {
        let ops = (created.seq..u32::MAX).map(move |seq| (created.at(seq), self.op(created.at(seq))));
        ops.take_while(move |(id, op)| *id == created || op.action != Action::Create)
            .filter(|(_, op)| op.action != Action::AppendShared)
    }

    fn lanes(&self, folder: u32) -> Range<u32> {
        0..self.most_lanes.div_ceil(folder + 1)
    }

    /// Every folder that may hold private files, the fullest first.
    pub fn dirs(&self) -> impl Iterator<Item = String> {
        (0..FOLDERS).flat_map(|folder| self.lanes(folder).map(move |lane| dir(folder, lane)))
    }

    pub fn path(&self, file: File) -> String {
        match file {
            File::Private(id @ WriteId { writer, seq }) => {
                let folder = self.pick(id, &self.folders);
                format!("{}/{writer}-{seq}.dat", dir(folder, writer % self.lanes(folder).end))
            }
            File::Shared(number) => format!("{SHARED_DIR}/{number}.log"),
        }
    }

    /// The inverse of [`Self::path`]; `None` for a name that the workload never makes.
    pub fn file_named(&self, path: &[u8]) -> Option<File> {
        let name = str::from_utf8(path).ok()?.rsplit_once('/')?.1.split_once('.')?.0;
        let file = match name.split_once('-') {
            Some((writer, seq)) => {
                let id = WriteId { writer: writer.parse().ok()?, seq: seq.parse().ok()? };
                (id.writer < self.writers && self.op(id).action == Action::Create)
                    .then_some(File::Private(id))
            }
            None => name.parse().ok().filter(|&number| number < SHARED_FILES).map(File::Shared),
        };
        file.filter(|&file| self.path(file).as_bytes() == path)
    }

    pub fn meta(&self, id: WriteId) -> Meta {
        Meta::from([("step".into(), "align".into()), ("writer".into(), id.writer.to_string())])
    }

    pub fn record(&self, id: WriteId) -> Bytes {
        let op = self.op(id);
        let mut record = noise::make(op.key, op.len);
        record[..HEADER].copy_from_slice(&id.header());
        record.into()
    }

    /// The writes that `data` consists of, if it is the start of this private file, to the end of a write.
    pub fn check_private(&self, created: WriteId, mut data: &[u8]) -> Option<Vec<WriteId>> {
        let mut found = Vec::new();
        for (id, _) in self.writes(created) {
            data = data.strip_prefix(&self.record(id)[..])?;
            found.push(id);
            if data.is_empty() {
                return Some(found);
            }
        }
        None
    }
}

pub fn folder(number: u32) -> String {
    format!("{DATA}/batch-{}/sample-{number}", number % 25)
}

fn dir(number: u32, lane: u32) -> String {
    format!("{}/lane-{lane}", folder(number))
}

/// The part of all private files that these folders get.
pub fn part_in(folders: Range<u32>) -> f64 {
    let weight = |folders: Range<u32>| folders.map(|folder| 1.0 / f64::from(folder + 1)).sum::<f64>();
    weight(folders) / weight(0..FOLDERS)
}

/// The emptiest `count` neighbouring folders that get `part` of the files, or else the fullest.
pub fn folders_with(part: f64, count: u32) -> Range<u32> {
    let count = count.min(FOLDERS);
    let runs = (0..=FOLDERS - count).map(|first| first..first + count);
    runs.take_while(|run| part_in(run.clone()) >= part).last().unwrap_or(0..count)
}

/// Checks a shared file as its bytes arrive: whole appends, each once, and each writer's in order.
pub struct SharedCheck {
    number: u32,
    rest: Vec<u8>,
    /// Each writer's lowest number that may still come.
    next: Vec<u32>,
}

impl SharedCheck {
    pub fn new(workload: &Workload, number: u32) -> Self {
        Self { number, rest: Vec::new(), next: vec![0; workload.writers as usize] }
    }

    /// The appends that `data` completes; `None` if it is wrong.
    pub fn feed(&mut self, workload: &Workload, data: &[u8]) -> Option<Vec<WriteId>> {
        self.rest.extend_from_slice(data);
        let (mut found, mut rest) = (Vec::new(), &self.rest[..]);
        while let Some(mut header) = rest.get(..HEADER) {
            let id = WriteId { writer: header.get_u32(), seq: header.get_u32() };
            let next = self.next.get_mut(id.writer as usize).filter(|next| **next <= id.seq)?;
            if workload.file(id) != File::Shared(self.number) {
                return None;
            } else if rest.len() < workload.op(id).len {
                break;
            }
            rest = rest.strip_prefix(&workload.record(id)[..])?;
            *next = id.seq.checked_add(1)?;
            found.push(id);
        }
        self.rest.drain(..self.rest.len() - rest.len());
        Some(found)
    }

    pub fn is_whole(&self) -> bool {
        self.rest.is_empty()
    }
}

#[cfg(test)]
mod tests;
