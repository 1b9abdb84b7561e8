//! Frees data by writing the rest of its file to a pack. The old file is deleted only once the pack is
//! durable, so a crash leaves the one, the other or both.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Instant;

use plait_model::batch::Outline;
use plait_model::compacted::Remains;
use plait_model::disk::{JobId, Outcome, Stock, Unnamed};
use plait_model::{Offset, Ranges};

use super::file::Writer;
use super::set::{Pack, next_serial};
use super::{keep, lacking, spare};
use crate::lane::Lane;
use crate::{disk::Disk, error::Fault, read, segment::Segment};

/// A rewrite copies at most this many bytes for each that it frees.
const MOST_COPIED: u64 = 32;
/// A file is nearly dead if it frees this many bytes for each that is copied.
const NEARLY_DEAD: u64 = 16;
/// A file that would free less is not rewritten while it is new, however much of it is dead.
const SMALL_GAIN: u64 = 16 << 10;
/// What it is worth, in bytes, to have one file fewer.
const FILE_WORTH: u64 = 64 << 10;
/// A pack is merged with its neighbours while this many would fit in a segment.
const SMALL: u64 = 16;
const MOST_OPEN: usize = 16;
const STEP: usize = 1 << 20;
/// While the disk has room, a rewrite rests this many times as long as it works.
const RESTS: u32 = 2;

enum Stop {
    Fault(Fault),
    /// A batch could not be read, or the store is closing.
    Interrupted,
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// Neighbouring files, and what rewriting them as one would come to.
struct Chain {
    held: Ranges,
    segments: Vec<Arc<Segment>>,
    /// The bytes that it would write, and those that it would free.
    copied: u64,
    gain: u64,
    /// When the oldest of its files was made.
    made: Instant,
}

impl Chain {
    fn span(&self) -> Range<Offset> {
        self.held.iter().next().map_or(0, |first| first.start)..self.held.end()
    }

    fn pays(&self) -> bool {
        self.gain > 0 && self.gain >= self.copied / MOST_COPIED
    }

    fn absorb(&mut self, next: Chain) {
        next.held.iter().for_each(|range| self.held.insert(range));
        self.segments.extend(next.segments);
        self.made = self.made.min(next.made);
        self.copied += next.copied;
        self.gain += next.gain + FILE_WORTH;
    }
}

pub fn submit(disk: &Arc<Disk>, id: JobId, lanes: Vec<Unnamed>, permitted: bool) {
    let shared = disk.clone();
    disk.background.run(move || {
        let (disk, mut put_off, mut lacking) = (&shared, Vec::new(), Vec::new());
        let mut stock = Stock::default();
        let _no_release = disk.freeing.lock();
        for unnamed in lanes {
            let Some(lane) = &disk.lane(unnamed.lane) else { continue };
            // What finds no room is still lacking, and is fetched again.
            _ = keep::commit(disk, lane, unnamed.refills.clone(), |_| {});
            let unused = unnamed.ranges.unused();
            let packed: Ranges = lane.packs.held().iter().flat_map(|it| unnamed.checked.within(it)).collect();
            let lacks = lacking::find(disk, lane, &unnamed.checked, &unused);
            let known = stock.lacking.len();
            stock.add(&unnamed, &unused, &lane.held_anywhere(), |due| lacking::of(disk, lane, due));
            let incomplete = lacks.iter().chain(&stock.lacking[known..]).map(|lack| lack.batches.clone());
            lane.scraps.replace(&packed.without(&incomplete.collect()));
            lacking.extend(lacks);
            if permitted {
                let unused = unnamed.dead_of(unused);
                let left = Freeing { disk, lane, unnamed: &unnamed, unused }.run();
                put_off.extend(left.into_iter().map(|range| (lane.id, range)));
            }
        }
        let saved = |pack: Arc<Pack>| (pack.range.end - pack.range.start).saturating_sub(pack.bytes);
        let total = disk.all_packs().into_iter().map(|(_, pack)| saved(pack)).sum();
        // History is weighed against the free room, so that must count what has just gone.
        disk.report_space();
        (disk.report)(Outcome::Freed { id, put_off, total, lacking, stock });
    });
}

struct Freeing<'a> {
    disk: &'a Arc<Disk>,
    lane: &'a Lane,
    unnamed: &'a Unnamed,
    unused: Ranges,
}

impl Freeing<'_> {
    /// Returns the ranges that are worth another try.
    fn run(&self) -> Vec<Range<Offset>> {
        let mut chains = self.plan();
        // What copies least makes room for the rest.
        chains.sort_by_key(|chain| chain.copied);
        let mut put_off = Vec::new();
        for chain in chains {
            let outcome = if self.is_young(&chain) { Err(Stop::Interrupted) } else { self.rewrite(&chain) };
            spare::adjust(self.disk);
            put_off.extend(outcome.is_err().then(|| chain.span()));
            match outcome {
                Err(Stop::Fault(Fault::Broken(reason))) => self.disk.take_out_of_service(reason),
                Err(Stop::Fault(Fault::NoRoom)) => self.disk.make_room(),
                _ => {}
            }
        }
        put_off
    }

    /// Young data may be about to die too, so it is not copied for a small gain.
    fn is_young(&self, chain: &Chain) -> bool {
        let unjudged = chain.held.bytes_within(self.unnamed.young..Offset::MAX);
        chain.gain < unjudged
            || (chain.made.elapsed() < self.unnamed.patience
                && chain.gain < SMALL_GAIN.max(chain.copied * NEARLY_DEAD))
    }

    fn plan(&self) -> Vec<Chain> {
        let limit = self.disk.segment_bytes();
        let segments = std::iter::successors(self.lane.first_extent_from(0), |extent| {
            self.lane.first_extent_from(extent.segment.start + 1)
        });
        let segments = segments.map(|extent| self.weigh_segment(extent.segment)).filter(Chain::pays);
        let packs = self.lane.packs.all().into_iter().map(|pack| self.weigh_pack(&pack));
        let mut files: Vec<_> =
            packs.filter(|pack| pack.pays() || pack.copied < limit / SMALL).chain(segments).collect();
        files.sort_by_key(|file| file.span().start);
        let mut chains: Vec<Chain> = Vec::new();
        for file in files {
            match chains.last_mut() {
                Some(last) if self.joins(last, &file) => last.absorb(file),
                _ => chains.push(file),
            }
        }
        chains.retain(Chain::pays);
        chains
    }

    /// A neighbour must not hold up a rewrite, by its size or by being young. And a pack is not copied again for
    /// each small one that follows it.
    fn joins(&self, chain: &Chain, file: &Chain) -> bool {
        let (copied, gain) = (chain.copied + file.copied, chain.gain + file.gain + FILE_WORTH);
        file.span().start <= chain.span().end
            && copied <= (self.disk.segment_bytes() / 2).min(gain * MOST_COPIED)
            && (file.span().end <= self.unnamed.young || chain.gain == 0)
            && (chain.pays() || chain.copied <= 2 * file.copied + FILE_WORTH)
            && !(self.is_young(file) && file.pays())
            && !(self.is_young(chain) && chain.pays())
    }

    fn unnamed_in(&self, range: Range<Offset>) -> u64 {
        self.unused.bytes_within(range)
    }

    fn weigh_segment(&self, segment: Arc<Segment>) -> Chain {
        let held = self.lane.held_in(&segment);
        let weighed = |gain| Chain {
            copied: held.bytes() - gain,
            gain,
            held: held.clone(),
            made: segment.made,
            segments: vec![segment.clone()],
        };
        // Headers and indexes are unnamed too, so the first figure is too high, but it takes no read.
        let at_most = weighed(held.iter().map(|range| self.unnamed_in(range)).sum());
        if !at_most.pays() || self.is_young(&at_most) {
            return at_most;
        } else if segment.unnamed_in_vain.load(Relaxed) == at_most.gain {
            return weighed(0);
        }
        let mut gain = 0;
        for mut rest in held.iter() {
            while !rest.is_empty() {
                // A rewrite meets the same fault, and has it tried again.
                let Ok(outlines) = self.outlines(&rest) else { return at_most };
                gain += outlines.iter().map(|outline| self.unnamed_in(outline.header.data())).sum::<u64>();
                rest.start = outlines[outlines.len() - 1].header.end();
            }
        }
        let exactly = weighed(gain);
        if !exactly.pays() {
            segment.unnamed_in_vain.store(at_most.gain, Relaxed);
        }
        exactly
    }

    fn weigh_pack(&self, pack: &Pack) -> Chain {
        let held = pack.held();
        let unnamed = || {
            let reader = super::read::open(self.disk, self.lane.id, pack).ok()?;
            let lists = reader.frames.iter().filter_map(|frame| reader.kept_ranges(frame).ok());
            Some(lists.map(|kept| kept.iter().map(|range| self.unnamed_in(range)).sum::<u64>()).sum())
        };
        let gain = if !held.covers(&pack.range) {
            // A start would take its damaged frames for sound again.
            pack.bytes.max(SMALL_GAIN)
        } else if self.unnamed_in(pack.range.clone()) > 0 {
            unnamed().unwrap_or(0)
        } else {
            0
        };
        Chain { held, segments: Vec::new(), made: pack.made, copied: pack.bytes.saturating_sub(gain), gain }
    }

    /// At least one outline, from the start of `range`.
    fn outlines(&self, range: &Range<Offset>) -> Result<Vec<Outline>, Stop> {
        let outlines = read::held_outlines(self.disk, self.lane.id, range.clone(), STEP);
        if outlines.is_empty() { Err(Stop::Interrupted) } else { Ok(outlines) }
    }

    fn rewrite(&self, chain: &Chain) -> Result<(), Stop> {
        let Self { disk, lane, .. } = self;
        let (free, total) = disk.measure().map_err(|_| Stop::Interrupted)?;
        if disk.is_broken() {
            return Err(Stop::Interrupted);
        }
        let mut held = chain.held.clone();
        for segment in &chain.segments {
            let _alone = lane.changing.lock();
            segment.closed.store(true, Relaxed);
            lane.held_in(segment).iter().for_each(|range| held.insert(range));
        }
        let since = next_serial();
        let rests = if free < total / 4 { 0 } else { RESTS };
        for range in held.iter() {
            let prepare = |draft: &Path| spare::lend(disk, draft, chain.copied);
            let pack = keep::write(lane, range.start, prepare, |writer| self.fill(writer, range.end, rests))?;
            let _alone = lane.changing.lock();
            disk.space.count(pack.bytes);
            lane.packs.add(pack.clone());
        }
        self.replace(chain, &held, since);
        Ok(())
    }

    fn fill(&self, writer: &mut Writer, end: Offset, rests: u32) -> Result<(), Stop> {
        while writer.end() < end {
            let began = Instant::now();
            let outlines = self.outlines(&(writer.end()..end))?;
            let is_dead = |outline: &Outline| self.unused.covers(&outline.header.data());
            for alike in outlines.chunk_by(|a, b| is_dead(a) == is_dead(b)) {
                if is_dead(&alike[0]) {
                    alike.iter().try_for_each(|outline| writer.push(outline, &Remains::default()))?;
                } else {
                    self.copy(writer, alike[alike.len() - 1].header.end())?;
                }
            }
            if !self.disk.rest(began.elapsed() * rests) {
                return Err(Stop::Interrupted);
            }
        }
        Ok(())
    }

    /// Batches are verified as they are read, so damage never gets a new checksum.
    fn copy(&self, writer: &mut Writer, end: Offset) -> Result<(), Stop> {
        while writer.end() < end {
            let batches = read::held_batches(self.disk, self.lane.id, writer.end()..end, STEP);
            if batches.is_empty() {
                return Err(Stop::Interrupted);
            }
            for batch in batches {
                writer.push(&batch.outline(), &batch.remains().without(&self.unused))?;
            }
        }
        Ok(())
    }

    /// Deletes the files that hold nothing beyond `packed`, apart from the packs made `since` that serial.
    fn replace(&self, chain: &Chain, packed: &Ranges, since: u64) {
        let Self { disk, lane, .. } = self;
        let is_replaced = |pack: &Pack| pack.id < since && pack.held().without(packed).is_empty();
        // A file's blocks are freed when it is last closed, which takes long enough to hold up the lane's writes.
        let packs =
            lane.packs.all().into_iter().filter(|pack| is_replaced(pack)).map(|pack| File::open(&pack.path));
        let _open: Vec<_> =
            packs.chain(chain.segments.iter().map(|segment| segment.open())).take(MOST_OPEN).collect();
        let _alone = lane.changing.lock();
        keep::discard(disk, lane, is_replaced);
        for segment in &chain.segments {
            if lane.held_in(segment).without(packed).is_empty() {
                disk.discard(lane, segment);
            }
        }
    }
}
