//! A store on real files, and a lane to put in it.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use bytes::Bytes;
use plait_model::batch::{Batch, BatchIndex, HEADER, Outline};
use plait_model::disk::{Job, Outcome, Recovered};
use plait_model::{LaneId, NodeId, Offset, Ranges, SiteId};
use plait_store::{Error, Options, Owner, Store};

pub const NODE: NodeId = NodeId { site: SiteId(1), number: 2 };
pub const LANE: LaneId = LaneId(0x0400_8000_0000_0abc);

pub fn owner() -> Owner {
    Owner { node: NODE, cluster: "halcyon".into(), aliases: Vec::new() }
}

/// The first batches of [`LANE`], with this much data each.
pub fn lane(sizes: &[usize]) -> Vec<Batch> {
    let mut start = 0;
    let batch = |&size: &usize| {
        let buffer = (0..HEADER + size).map(|at| (at as u64 * 31 + start) as u8).collect();
        let batch = Batch::finish(LANE, start, buffer, &BatchIndex { topology: start, ..Default::default() });
        start = batch.header.end();
        batch
    };
    sizes.iter().map(batch).collect()
}

pub fn span(batch: &Batch) -> Range<Offset> {
    batch.header.start..batch.header.end()
}

pub fn spans<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Ranges {
    batches.into_iter().map(span).collect()
}

pub fn bytes_of(batches: &[Batch]) -> Vec<u8> {
    batches.iter().flat_map(|batch| batch.bytes.clone()).collect()
}

/// No scrub, so that a test decides when damage is found.
pub fn options(segment_bytes: u64) -> Options {
    Options { segment_bytes, scrub_bytes_per_s: 0, ..Options::default() }
}

/// The segment files of [`LANE`] with their starts, in order.
pub fn segments(dir: &Path) -> Vec<(Offset, PathBuf)> {
    let entries = fs::read_dir(dir.join("lanes").join(LANE.to_string())).unwrap().map(Result::unwrap);
    let start = |name: &str| Offset::from_str_radix(&name[..16], 16).unwrap();
    let mut files: Vec<_> =
        entries.map(|entry| (start(entry.file_name().to_str().unwrap()), entry.path())).collect();
    files.sort();
    files
}

/// Opens the file that has `offset`, and gives the position there. The store may be renaming it.
pub fn file_at(dir: &Path, offset: Offset) -> (File, u64) {
    let open = || {
        let (start, path) = segments(dir).into_iter().rfind(|(start, _)| *start <= offset)?;
        Some((File::options().read(true).write(true).open(path).ok()?, offset - start))
    };
    (0..100).find_map(|_| open()).expect("a file should have the offset")
}

pub fn flip(dir: &Path, offset: Offset) {
    let (file, position) = file_at(dir, offset);
    let mut byte = [0];
    file.read_exact_at(&mut byte, position).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], position).unwrap();
}

pub struct Rig {
    pub store: Store,
    pub recovered: Recovered,
    outcomes: Receiver<Outcome>,
    /// Outcomes that arrived while another was awaited.
    pub passed: VecDeque<Outcome>,
}

impl Rig {
    pub fn try_open(dir: &Path, owner: &Owner, options: Options) -> Result<Self, Error> {
        let (sender, outcomes) = mpsc::channel();
        let (store, recovered) = Store::open(dir, owner, options, move |outcome| _ = sender.send(outcome))?;
        Ok(Self { store, recovered, outcomes, passed: VecDeque::new() })
    }

    pub fn open(dir: &Path, options: Options) -> Self {
        Self::try_open(dir, &owner(), options).unwrap()
    }

    /// What was held of [`LANE`] at the start.
    pub fn held(&self) -> Ranges {
        self.recovered.held.get(&LANE).cloned().unwrap_or_default()
    }

    /// Takes the first outcome that `pick` accepts.
    pub fn wait<T>(&mut self, pick: impl Fn(&Outcome) -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            if let Some((at, picked)) = (0..).zip(&self.passed).find_map(|(at, seen)| Some((at, pick(seen)?)))
            {
                self.passed.remove(at);
                return picked;
            }
            match self.outcomes.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(outcome) => self.passed.push_back(outcome),
                Err(_) => panic!("the outcome never came; these did: {:?}", self.passed),
            }
        }
    }

    /// Closes the store, and returns the outcomes that nobody took.
    pub fn close(self) -> Vec<Outcome> {
        drop(self.store);
        self.passed.into_iter().chain(self.outcomes.try_iter()).collect()
    }

    pub fn send(&mut self, job: Job) {
        self.passed.extend(self.store.submit(job));
    }

    pub fn write(&mut self, batches: &[Batch]) {
        self.send(Job::Write { batches: batches.to_vec() });
        self.expect_synced(&spans(batches));
    }

    pub fn expect_synced(&mut self, expected: &Ranges) {
        self.expect_ranges(expected, |outcome| match outcome {
            Outcome::Synced { lane: LANE, range } => Some(range.clone()),
            _ => None,
        });
    }

    pub fn expect_damaged(&mut self, expected: &Ranges) {
        self.expect_ranges(expected, |outcome| match outcome {
            Outcome::Damaged { lane: LANE, range } => Some(range.clone()),
            _ => None,
        });
    }

    fn expect_ranges(&mut self, expected: &Ranges, pick: fn(&Outcome) -> Option<Range<Offset>>) {
        let mut reported = Ranges::default();
        while reported != *expected {
            let range = self.wait(pick);
            assert!(expected.covers(&range), "{range:?} is not within {expected:?}");
            reported.insert(range);
        }
    }

    pub fn blocks(&mut self, ranges: impl IntoIterator<Item = Range<Offset>>) -> Vec<Option<Bytes>> {
        self.send(Job::ReadBlocks { id: 1, blocks: ranges.into_iter().map(|range| (LANE, range)).collect() });
        self.wait(|outcome| match outcome {
            Outcome::Blocks { id: 1, blocks } => Some(blocks.clone()),
            _ => None,
        })
    }

    pub fn block(&mut self, range: Range<Offset>) -> Option<Bytes> {
        self.blocks([range]).remove(0)
    }

    pub fn batches(&mut self, range: Range<Offset>, budget: usize) -> Vec<Batch> {
        self.send(Job::ReadBatches { id: 2, lane: LANE, range, budget });
        self.wait(|outcome| match outcome {
            Outcome::Batches { id: 2, batches } => Some(batches.clone()),
            _ => None,
        })
    }

    pub fn outlines(&mut self, range: Range<Offset>, budget: usize) -> Vec<Outline> {
        self.send(Job::ReadOutlines { id: 3, lane: LANE, range, budget });
        self.wait(|outcome| match outcome {
            Outcome::Outlines { id: 3, outlines } => Some(outlines.clone()),
            _ => None,
        })
    }
}
