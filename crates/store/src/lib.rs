//! A node's disk. It carries out the jobs of [`plait_model::disk`] on real files, which
//! `docs/internals/formats.md` describes.
//!
//! One thread at a time changes what a lane holds, and reports it before the next has its turn.
//! So a lane's `Synced` and `Damaged` reports arrive in the order in which they became true.

mod ballast;
mod cached;
mod commits;
mod compat;
mod directory;
mod disk;
mod error;
mod identity;
mod lane;
mod options;
pub mod original;
mod pack;
mod pool;
mod precedence;
mod proof;
mod read;
mod recover;
mod register;
mod release;
mod remnant;
mod reserve;
mod salvage;
mod scan;
mod scrap;
mod segment;
mod space;
mod stall;
mod truncate;
mod upkeep;
mod verify;
mod write;

use std::{ops::Range, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use plait_model::batch::Batch;
use plait_model::disk::{Job, Outcome, Recovered};
use plait_model::{LaneId, Offset};

use crate::{ballast::Ballast, directory::Directory, disk::Disk, register::Registers};
pub use crate::{
    compat::earlier::Earlier,
    error::Error,
    identity::{Owner, mark_index},
    options::Options,
    space::SpaceUsed,
};

/// Dropping a store finishes its queued jobs and waits for its threads, so do not drop it while
/// holding a lock that `report` takes.
pub struct Store {
    disk: Arc<Disk>,
}

impl Store {
    /// Creates or recovers the data directory, and locks it.
    ///
    /// `report` is called on the store's own threads, possibly before `open` returns. It may call
    /// [`Store::submit`], and may take a lock that callers of `submit` hold.
    pub fn open(
        dir: &Path,
        owner: &Owner,
        options: Options,
        report: impl Fn(Outcome) + Send + Sync + 'static,
    ) -> Result<(Store, Recovered), Error> {
        let directory = Directory::open(dir, owner)?;
        let ballast = Ballast::new(&directory.lanes());
        let options = options.fitted_to(dir).map_err(Error::at(dir))?;
        let failed = |error| directory.after_failed_recovery(error);
        let (registers, stored) = Registers::open(dir, options.proof.as_deref()).map_err(failed)?;
        directory::sync(dir).map_err(Error::at(dir)).map_err(failed)?;
        let lanes = recover::lanes(&directory.lanes()).map_err(failed)?;
        let held = (lanes.iter().map(|lane| (lane.id, lane.held_anywhere())))
            .filter(|(_, held)| !held.is_empty())
            .collect();
        let packs =
            lanes.iter().flat_map(|lane| lane.packs.all().into_iter().map(|it| (lane.id, it.range.clone())));
        let compacted = packs.collect();
        let disk = Arc::new(Disk::new(
            owner.node.site,
            directory,
            options,
            lanes,
            registers,
            ballast,
            Box::new(report),
        ));
        *disk.cut.lock() = stored.cut.clone().unwrap_or_default().into();
        upkeep::start(&disk);
        Ok((Store { disk }, Recovered { held, compacted, ..stored }))
    }

    /// Starts a job without waiting for the disk. Blocks that are in memory are returned at once;
    /// every other outcome comes through `report`.
    pub fn submit(&self, job: Job) -> Option<Outcome> {
        let disk = &self.disk;
        match job {
            Job::Write { batches } if batches.iter().any(Batch::is_compacted) => {
                pack::keep::submit(disk, batches)
            }
            Job::Free { id, lanes, permitted } => pack::free::submit(disk, id, lanes, permitted),
            Job::Release { lane, range } => release::submit(disk, lane, range),
            Job::Truncate { lane, from } => truncate::submit(disk, lane, from),
            Job::Write { batches } => write::submit(disk, batches),
            Job::ReadBlocks { id, blocks } => return read::blocks(disk, id, blocks),
            Job::ReadBatches { id, lane, range, budget } => read::batches(disk, id, lane, range, budget),
            Job::ReadOutlines { id, lane, range, budget } => read::outlines(disk, id, lane, range, budget),
            Job::Verify { lane, offset } => verify::around(disk, lane, offset),
            Job::SaveCut { id, cut, seen } => {
                *disk.cut.lock() = cut.clone();
                disk.save(
                    |it| &it.cut,
                    register::SeenCut { cut, seen }.into(),
                    Some(Outcome::CutSaved { id }),
                )
            }
            Job::SaveTopology(topology) => {
                disk.save(|it| &it.topology, topology.clone(), Some(Outcome::TopologySaved(topology)))
            }
            Job::SaveElsewhere(elsewhere) => disk.save(|it| &it.elsewhere, elsewhere, None),
            Job::SaveCounts(counts) => disk.save(|it| &it.counts, counts, None),
            Job::SaveAttendance { id, attendance } => {
                let stored = register::Attended { attendance, proof_start: disk.registers.proof.start };
                disk.save(|it| &it.attendance, stored.into(), Some(Outcome::AttendanceSaved { id }))
            }
            Job::SavePolicy { id, policy } => {
                disk.save(|it| &it.policy, policy, Some(Outcome::PolicySaved { id }))
            }
            Job::SaveTerms { id, terms } => {
                disk.save(|it| &it.terms, terms, Some(Outcome::TermsSaved { id }))
            }
            Job::SavePledge { id, pledge } => {
                disk.save(|it| &it.pledge, pledge, Some(Outcome::PledgeSaved { id }))
            }
        }
        None
    }

    /// For how long the oldest read or write that is under way has waited for the disk.
    pub fn longest_wait(&self) -> Duration {
        self.disk.calls.longest()
    }

    /// The index takes so much of the space limit.
    pub fn count_index(&self, bytes: u64) {
        self.disk.space.count_index(bytes);
    }

    /// Something else in the data directory has found no space.
    pub fn make_room(&self) {
        self.disk.make_room();
    }

    /// Something else in the data directory could not be synced.
    pub fn take_out_of_service(&self, reason: String) {
        self.disk.take_out_of_service(reason);
    }

    /// Does what dropping it does. It carries out no later job.
    pub fn close(&self) {
        self.disk.close();
    }

    /// The bytes of a held range, if they are in memory.
    pub fn cached(&self, lane: LaneId, range: Range<Offset>) -> Option<Bytes> {
        read::read_cached(&self.disk, lane, &range)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.disk.close();
    }
}
