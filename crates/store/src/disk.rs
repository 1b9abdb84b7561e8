//! The state that a store's threads share.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{collections::BTreeMap, fs::File, io, time::Duration};

use parking_lot::{Condvar, Mutex, RwLock};
use plait_model::{Cut, LaneId, Offset, Ranges, SiteId, disk::Outcome};
use quick_cache::sync::Cache;

use crate::ballast::Ballast;
use crate::cached::Cached;
use crate::lane::{Extent, Lane};
use crate::pack::{file::Reader, set::Pack};
use crate::precedence::Precedence;
use crate::register::{Register, Registers, Stored};
use crate::segment::{self, Segment};
use crate::space::{self, Space};
use crate::stall::Calls;
use crate::{Options, directory::Directory, error::Fault, pool::Pool};

/// Up to this many lanes sync at once, none waiting for another.
const WRITERS: usize = 128;
const READERS: usize = 32;
/// The scrub, the patrol, salvage, the probe, freeing, and two for verifications and renames.
const BACKGROUND: usize = 7;
const RETRY: Duration = Duration::from_millis(100);
/// A segment is at most this part of the lanes' data, or of this size, so that the ballast has room to rewrite one.
const SEGMENT_PART: u64 = 32;
const FIRST_SEGMENT: u64 = 4 << 20;

pub type Report = Box<dyn Fn(Outcome) + Send + Sync>;

pub struct Disk {
    pub site: SiteId,
    pub precedence: Precedence,
    pub directory: Directory,
    pub options: Options,
    pub space: Space,
    ballast: Ballast,
    pub cached: Cached,
    pub calls: Calls,
    pub registers: Registers,
    /// The last that it was asked to save.
    pub cut: Mutex<Arc<Cut>>,
    /// Open files, by segment id.
    pub files: Cache<u64, Arc<File>>,
    /// Open packs, by id.
    pub packs: Cache<u64, Arc<Reader>>,
    pub writers: Arc<Pool>,
    pub readers: Arc<Pool>,
    pub background: Arc<Pool>,
    pub report: Report,
    /// Held while files are rewritten or released.
    pub freeing: Mutex<()>,
    lanes: RwLock<BTreeMap<LaneId, Arc<Lane>>>,
    /// Read-locked across each report of a sync, so that none follows `Broken`. `submit` never takes it.
    broken: RwLock<bool>,
    closed: Mutex<bool>,
    closing: Condvar,
}

impl Disk {
    pub fn new(
        site: SiteId,
        directory: Directory,
        options: Options,
        lanes: Vec<Lane>,
        registers: Registers,
        ballast: Ballast,
        report: Report,
    ) -> Self {
        Self {
            space: Space::new(&options, lanes.iter().map(Lane::stored_bytes).sum()),
            cached: Cached::default(),
            calls: Calls::default(),
            cut: Mutex::default(),
            freeing: Mutex::default(),
            precedence: Precedence::default(),
            site,
            files: Cache::new(options.open_files),
            packs: Cache::new(options.open_files),
            writers: Pool::new("disk-write", WRITERS),
            readers: Pool::new("disk-read", READERS),
            background: Pool::new("disk-upkeep", BACKGROUND),
            lanes: RwLock::new(lanes.into_iter().map(|lane| (lane.id, Arc::new(lane))).collect()),
            broken: RwLock::new(false),
            closed: Mutex::new(false),
            closing: Condvar::new(),
            directory,
            options,
            registers,
            ballast,
            report,
        }
    }

    pub fn lane(&self, id: LaneId) -> Option<Arc<Lane>> {
        self.lanes.read().get(&id).cloned()
    }

    pub fn lanes(&self) -> Vec<Arc<Lane>> {
        self.lanes.read().values().cloned().collect()
    }

    pub fn lane_or_new(&self, id: LaneId) -> Arc<Lane> {
        let new = || Arc::new(Lane::new(&self.directory.lanes(), id));
        self.lane(id).unwrap_or_else(|| self.lanes.write().entry(id).or_insert_with(new).clone())
    }

    /// The segment after `cursor`, which moves on. After the last comes `None`, and then the first again.
    pub fn next_extent(&self, cursor: &mut Option<(LaneId, Offset)>) -> Option<(Arc<Lane>, Extent)> {
        let (first, from) = cursor.take().unwrap_or((LaneId(0), 0));
        let (lane, extent) = self.lanes.read().range(first..).find_map(|(&id, lane)| {
            Some((lane.clone(), lane.first_extent_from(if id == first { from } else { 0 })?))
        })?;
        *cursor = Some((lane.id, extent.segment.start + 1));
        Some((lane, extent))
    }

    pub fn all_packs(&self) -> Vec<(Arc<Lane>, Arc<Pack>)> {
        let lanes = self.lanes.read();
        lanes
            .values()
            .flat_map(|lane| lane.packs.all().into_iter().map(|pack| (lane.clone(), pack)))
            .collect()
    }

    pub fn file(&self, segment: &Segment) -> io::Result<Arc<File>> {
        self.files.get_or_insert_with(&segment.id, || segment.open().map(Arc::new))
    }

    pub fn segment_bytes(&self) -> u64 {
        self.options.segment_bytes.min(FIRST_SEGMENT.max(self.space.used() / SEGMENT_PART))
    }

    /// Whether it may take blocks that only speed writes up.
    pub fn has_plenty(&self) -> bool {
        self.space.left() > space::NEARLY_FULL && !self.ballast.is_given_up()
    }

    /// The free and the total bytes, under every limit that is known.
    pub fn measure(&self) -> io::Result<(u64, u64)> {
        let shown = space::shown(&self.directory.path)?;
        Ok(self.space.within_limit(self.ballast.correct(shown, self.space.used())))
    }

    /// Returns the free bytes.
    pub fn report_space(&self) -> Option<u64> {
        let (free, total) = self
            .measure()
            .inspect_err(|error| tracing::warn!(%error, "cannot measure the free space"))
            .ok()?;
        (self.report)(Outcome::Space { free, total });
        Some(free)
    }

    pub fn adjust_ballast(&self) {
        if let Ok(shown) = space::shown(&self.directory.path)
            && let Err(reason) = self.ballast.adjust(&self.space, shown)
        {
            self.take_out_of_service(reason);
        }
    }

    /// Something has found no space.
    pub fn make_room(&self) {
        self.ballast.give_up(&self.space);
        self.report_space();
    }

    /// Runs `write`, which writes and syncs all of its bytes each time. It waits for descriptors and memory for
    /// as long as the store is open, and tries once more after making room.
    pub fn attempt<T>(&self, write: impl Fn() -> Result<T, Fault>) -> Result<T, Fault> {
        let mut made_room = false;
        loop {
            match self.calls.timed(&write) {
                Err(Fault::NoRoom) if !std::mem::replace(&mut made_room, true) => self.make_room(),
                Err(Fault::Busy) if self.rest(RETRY) => {
                    self.files.clear();
                    self.packs.clear();
                }
                outcome => return outcome,
            }
        }
    }

    /// Moves the mark in a segment's name to the end of its first unbroken run.
    pub fn update_mark(&self, lane: &Lane, segment: &Segment) {
        match segment.rename(|| lane.held_in(segment).run_from(segment.start)) {
            Ok(false) => {}
            Ok(true) => {
                if let Err(Fault::Broken(reason)) = segment::sync_directory(&lane.dir) {
                    self.take_out_of_service(reason);
                }
            }
            Err(error) => tracing::debug!(lane = %lane.id, %error, "cannot rename a segment"),
        }
    }

    /// Stops holding a segment, and deletes it unless it is pinned.
    pub fn discard(&self, lane: &Lane, segment: &Segment) {
        let held = lane.held_in(segment);
        lane.release(segment, &held);
        lane.forget(segment);
        if !segment.pinned.load(Relaxed)
            && let Err(error) = segment.remove()
        {
            tracing::debug!(lane = %lane.id, %error, "cannot delete a segment");
        }
        self.files.remove(&segment.id);
        self.space.give_back(held.bytes());
    }

    /// Saves `value` in one of the registers, unless a newer one overtakes it, and then reports `done`.
    pub fn save<T: Stored + Send + Sync + 'static>(
        self: &Arc<Self>,
        register: fn(&Registers) -> &Register<T>,
        value: Arc<T>,
        done: Option<Outcome>,
    ) {
        if register(&self.registers).waiting.add(|waiting| *waiting = Some((value, done))) {
            let disk = self.clone();
            self.writers.run(move || disk.drain(register(&disk.registers)));
        }
    }

    fn drain<T: Stored>(&self, register: &Register<T>) {
        while let Some((value, done)) = register.waiting.take().flatten() {
            if self.is_broken() {
                continue;
            }
            match self.attempt(|| register.store(&value)).and_then(|()| self.registers.note_saved::<T>()) {
                Ok(()) => done.into_iter().for_each(|outcome| self.report_durable(outcome)),
                Err(Fault::Broken(reason)) => self.take_out_of_service(reason),
                Err(Fault::NoRoom) if self.rest(RETRY) => {
                    let _this_thread = register.waiting.add(|newer| _ = newer.get_or_insert((value, done)));
                }
                Err(Fault::NoRoom | Fault::Busy) => {}
            }
        }
    }

    pub fn is_broken(&self) -> bool {
        *self.broken.read()
    }

    pub fn report_durable(&self, outcome: Outcome) {
        let broken = self.broken.read();
        if !*broken {
            (self.report)(outcome);
        }
    }

    /// One of the lane's files no longer holds these ranges. Another may.
    pub fn report_damage(&self, lane: &Lane, damaged: &Ranges) {
        let gone = damaged.without(&lane.held_anywhere());
        gone.iter().for_each(|range| (self.report)(Outcome::Damaged { lane: lane.id, range }));
        damaged
            .without(&gone)
            .iter()
            .for_each(|range| (self.report)(Outcome::Thinner { lane: lane.id, range }));
    }

    pub fn take_out_of_service(&self, reason: String) {
        if std::mem::replace(&mut *self.broken.write(), true) {
            return;
        }
        self.directory.mark_broken(&reason);
        (self.report)(Outcome::Broken(reason));
    }

    /// Sleeps, and returns whether the store is still open.
    pub fn rest(&self, time: Duration) -> bool {
        let mut closed = self.closed.lock();
        self.closing.wait_while_for(&mut closed, |closed| !*closed, time);
        !*closed
    }

    pub fn close(&self) {
        *self.closed.lock() = true;
        self.closing.notify_all();
        [&self.readers, &self.background, &self.writers].into_iter().for_each(|pool| pool.close());
        if let Err(error) = self.directory.unlock() {
            tracing::warn!(%error, "cannot unlock the data directory");
        }
    }
}
