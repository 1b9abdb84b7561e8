//! A disk that keeps only what was synced, and finds damage only when it reads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use plait_model::access::{Counts, Policy};
use plait_model::batch::Batch;
use plait_model::cut::Elsewhere;
use plait_model::disk::absences::{Attendance, Recall};
use plait_model::disk::{Job, Lack, Outcome, Recovered, Stock, Unnamed};
use plait_model::history::seen::Seen;
use plait_model::retained::Pledged;
use plait_model::terms::Terms;
use plait_model::{Cut, LaneId, Offset, Ranges, Topology};
use plait_protocol::Now;

use super::Conditions;
use crate::oracle::Contents;

const CAPACITY: u64 = 100 << 30;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fullness {
    #[default]
    Roomy,
    /// So far into the node's reserve that it takes other sites' records only without their data.
    Small,
    /// So far that it takes only those of full sites, or that the floor waits for. Its own writes still fit.
    Nearly,
    /// No batch or index entry fits.
    Wholly,
}

impl Fullness {
    fn report(self) -> Outcome {
        let free = match self {
            Fullness::Roomy => CAPACITY,
            Fullness::Small => 200 << 20,
            Fullness::Nearly => 64 << 20,
            Fullness::Wholly => 0,
        };
        Outcome::Space { free, total: CAPACITY }
    }
}

type Place = (LaneId, Offset);

#[derive(Clone, Default)]
pub struct Disk {
    batches: BTreeMap<Place, Batch>,
    /// Batches with flipped bits that nothing has read yet.
    rotten: BTreeSet<Place>,
    /// The bytes of data that it has freed.
    pub(super) freed: u64,
    /// The end of each batch whose bits flipped and that has not been written since, and when they did.
    rotted: BTreeMap<Place, (Offset, Now)>,
    /// What [`Self::keep`] has stored, and the oracle has yet to hear of.
    pub(super) unreported: Vec<Batch>,
    pub(super) unsynced: VecDeque<Vec<Batch>>,
    cut: Option<(u64, Arc<Cut>)>,
    seen: Seen,
    topology: Option<Arc<Topology>>,
    pledge: Option<(u64, Arc<Pledged>)>,
    pub(super) policy: Policy,
    pub(super) elsewhere: Elsewhere,
    counts: Counts,
    terms: (u64, Arc<Terms>),
    attendance: Option<(u64, Arc<Attendance>)>,
    /// Its machine has run, with this disk, since it stored that.
    pub(super) is_proven: bool,
}

pub fn range_of(batches: &[Batch]) -> (LaneId, Range<Offset>) {
    let (first, last) = (batches[0].header, batches[batches.len() - 1].header);
    (first.lane, first.start..last.end())
}

impl Disk {
    pub(super) fn recover(&mut self) -> Recovered {
        self.cut.iter_mut().for_each(|(job, _)| *job = 0);
        let (cut, topology) =
            (self.cut.as_ref().map(|(_, cut)| Cut::clone(cut)), self.topology.as_deref().cloned());
        self.pledge.iter_mut().for_each(|(job, _)| *job = 0);
        let pledge = self.pledge.as_ref().map(|(_, pledge)| Pledged::clone(pledge));
        self.terms.0 = 0;
        self.attendance.iter_mut().for_each(|(job, _)| *job = 0);
        let compacted = self.batches.values().filter(|batch| batch.is_compacted());
        Recovered {
            held: self.held(),
            compacted: compacted.map(|it| (it.header.lane, it.header.start..it.header.end())).collect(),
            cut,
            seen: self.seen.clone(),
            topology,
            policy: self.policy.clone(),
            elsewhere: self.elsewhere.clone(),
            counts: self.counts.clone(),
            terms: Terms::clone(&self.terms.1),
            attendance: self.attendance.as_ref().map(|(_, it)| Attendance::clone(it)),
            is_proven: self.is_proven,
            pledge,
        }
    }

    /// Its node will find that it is a copy.
    pub(super) fn copied(mut self) -> Self {
        self.attendance.iter_mut().for_each(|(_, it)| Arc::make_mut(it).recall = Recall::None);
        self
    }

    /// Its node can then not prove that its last batches were never sealed.
    pub fn without_terms(self) -> Self {
        Self { terms: Default::default(), ..self }
    }

    pub(super) fn held(&self) -> BTreeMap<LaneId, Ranges> {
        let mut held = BTreeMap::<_, Ranges>::new();
        for (&(lane, start), batch) in &self.batches {
            held.entry(lane).or_default().insert(start..batch.header.end());
        }
        held
    }

    /// The batches that are synced and sound.
    pub fn sound(&self) -> impl Iterator<Item = Place> {
        self.batches.keys().copied().filter(|place| !self.rotten.contains(place))
    }

    pub(super) fn has_sound(&self, place: Place) -> bool {
        self.batches.contains_key(&place) && !self.rotten.contains(&place)
    }

    pub(super) fn contents(&self) -> Contents {
        let mut contents = Contents::default();
        for (place, batch @ Batch { header, .. }) in &self.batches {
            contents.keep(batch);
            if self.rotten.contains(place) {
                contents.rot(header.lane, header.start..header.end());
            }
        }
        contents
    }

    pub(super) fn cut(&self) -> Option<Arc<Cut>> {
        self.cut.as_ref().map(|(_, cut)| cut.clone())
    }

    pub(super) fn rot(&mut self, place: Place, now: Now) -> Range<Offset> {
        let end = self.batches[&place].header.end();
        self.rotten.insert(place);
        self.rotted.insert(place, (end, now));
        place.1..end
    }

    /// When bits flipped in the batch around `offset`, unless it has been written again.
    pub(super) fn rotted_at(&self, lane: LaneId, offset: Offset) -> Option<Now> {
        let (_, &(end, at)) = self.rotted.range((lane, 0)..=(lane, offset)).next_back()?;
        (offset < end).then_some(at)
    }

    /// The only way in which a batch gets onto the disk, or changes there.
    pub(super) fn keep(&mut self, batches: &[Batch]) {
        for batch in batches {
            let place = (batch.header.lane, batch.header.start);
            self.rotten.remove(&place);
            self.rotted.remove(&place);
            self.batches.insert(place, batch.clone());
            self.unreported.push(batch.clone());
        }
    }

    fn discard_if_rotten(&mut self, place: Place) -> Option<Outcome> {
        let header = self.batches.remove(&self.rotten.take(&place)?)?.header;
        Some(Outcome::Damaged { lane: header.lane, range: header.start..header.end() })
    }

    /// Finds about half of the damage.
    pub(super) fn scrub(&mut self) -> Vec<Outcome> {
        let found: Vec<_> = self.rotten.iter().copied().step_by(2).collect();
        found.into_iter().filter_map(|place| self.discard_if_rotten(place)).collect()
    }

    fn around(&self, lane: LaneId, offset: Offset) -> Option<(Place, &Batch)> {
        let (&place, batch) = self.batches.range((lane, 0)..=(lane, offset)).next_back()?;
        (offset < batch.header.end()).then_some((place, batch))
    }

    pub(super) fn read_block(&self, lane: LaneId, range: Range<Offset>) -> Option<Bytes> {
        let (place, batch) = self.around(lane, range.start).filter(|(_, it)| range.end <= it.header.end())?;
        let bytes = batch.remains().read(&range)?;
        Some(if self.rotten.contains(&place) { bytes.iter().map(|byte| byte ^ 1).collect() } else { bytes })
    }

    fn read_run(
        &mut self,
        lane: LaneId,
        range: Range<Offset>,
        most: usize,
        found: &mut Vec<Outcome>,
    ) -> Vec<Batch> {
        let (mut run, mut at) = (Vec::new(), range.start);
        while at < range.end && at - range.start < most as u64 {
            found.extend(self.discard_if_rotten((lane, at)));
            let Some(batch) = self.batches.get(&(lane, at)) else { break };
            at = batch.header.end();
            run.push(batch.clone());
        }
        run
    }

    /// Stores batches that have come from elsewhere. A compacted one adds to what the disk has.
    pub(super) fn add(&mut self, batches: &[Batch]) {
        let with_own = |batch: &Batch| {
            let place = (batch.header.lane, batch.header.start);
            match self.batches.get(&place).filter(|_| batch.is_compacted() && !self.rotten.contains(&place)) {
                Some(own) if own.is_compacted() => {
                    Batch::compacted(&own.outline(), &own.remains().with(&batch.remains()))
                }
                own => own.unwrap_or(batch).clone(),
            }
        };
        self.keep(&batches.iter().map(with_own).collect::<Vec<_>>());
    }

    /// What it has to say of its room. With a `capacity` its batches take some.
    pub(super) fn space(&self, conditions: Conditions) -> Outcome {
        let Conditions { fullness, capacity, room_per_byte, .. } = conditions;
        let stored = || self.batches.values().map(|it| room_per_byte * it.bytes.len() as u64).sum();
        capacity
            .map_or(fullness.report(), |total| Outcome::Space { free: total.saturating_sub(stored()), total })
    }

    fn lacking(&self, lane: &LaneId, checked: &Ranges, unused: &Ranges) -> Vec<Lack> {
        let mut lacks = Vec::new();
        for (_, batch) in
            self.batches.range((*lane, 0)..(*lane, checked.end())).filter(|(_, it)| it.is_compacted())
        {
            let bytes =
                checked.within(batch.header.data()).collect::<Ranges>().without(&batch.remains().ranges);
            let bytes = bytes.without(&unused.within(batch.header.data()).collect());
            let lack =
                Lack::new(*lane, batch.header.start..batch.header.end(), bytes, &batch.remains().ranges);
            lacks.extend(Some(lack).filter(|lack| !lack.bytes.is_empty()));
        }
        lacks
    }

    /// Frees every byte that it may, however few, so that a wrong verdict shows.
    fn free(&mut self, unnamed: Unnamed) {
        let (lane, ranges) = (unnamed.lane, unnamed.dead_of(unnamed.ranges.unused()));
        let mut compacted = Vec::new();
        let batches = self.batches.range((lane, 0)..(lane, ranges.end()));
        for (_, batch) in batches.filter(|(place, _)| !self.rotten.contains(place)) {
            let had = batch.remains();
            let left = had.without(&ranges);
            if left.bytes.len() < had.bytes.len() {
                self.freed += (had.bytes.len() - left.bytes.len()) as u64;
                compacted.push(Batch::compacted(&batch.outline(), &left));
            }
        }
        self.keep(&compacted);
    }

    fn delete(&mut self, lane: LaneId, range: Range<Offset>) -> Ranges {
        let within = (lane, range.start)..(lane, range.end);
        let gone = self.batches.extract_if(within, |_, batch| batch.header.end() <= range.end);
        let ranges = gone.map(|(_, it)| it.header.start..it.header.end()).collect();
        self.rotten.retain(|place| self.batches.contains_key(place));
        ranges
    }

    /// Does any job but a write. Reads of runs stop after `budget` bytes, if that is less than they ask.
    pub(super) fn run(&mut self, job: Job, most: usize) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        let last = match job {
            Job::Write { .. } => unreachable!("writes wait for their sync"),
            Job::ReadBlocks { id, blocks } => {
                let blocks = blocks.into_iter().map(|(lane, range)| self.read_block(lane, range)).collect();
                Some(Outcome::Blocks { id, blocks })
            }
            Job::ReadBatches { id, lane, range, budget } => Some(Outcome::Batches {
                id,
                batches: self.read_run(lane, range, budget.min(most), &mut outcomes),
            }),
            Job::ReadOutlines { id, lane, range, budget } => {
                let run = self.read_run(lane, range, budget.min(most), &mut outcomes);
                Some(Outcome::Outlines { id, outlines: run.iter().map(Batch::outline).collect() })
            }
            Job::Verify { lane, offset } => self
                .around(lane, offset)
                .map(|(place, _)| place)
                .and_then(|place| self.discard_if_rotten(place)),
            Job::Free { id, lanes, permitted } => {
                let (mut lacking, mut stock) = (Vec::new(), Stock::default());
                for unnamed in lanes {
                    self.add(&unnamed.refills);
                    let (lane, unused) = (unnamed.lane, unnamed.ranges.unused());
                    lacking.extend(self.lacking(&lane, &unnamed.checked, &unused));
                    let held = self
                        .batches
                        .range((lane, 0)..(lane, Offset::MAX))
                        .map(|(_, it)| it.header.start..it.header.end());
                    stock.add(&unnamed, &unused, &held.collect(), |due| {
                        self.lacking(&lane, due, &Ranges::default())
                    });
                    if permitted {
                        self.free(unnamed);
                    }
                }
                Some(Outcome::Freed { id, put_off: Vec::new(), total: self.freed, lacking, stock })
            }
            Job::Release { lane, range } => {
                Some(Outcome::Released { lane, ranges: self.delete(lane, range) })
            }
            Job::Truncate { lane, from } => {
                Some(Outcome::Truncated { lane, ranges: self.delete(lane, from..Offset::MAX) })
            }
            Job::SaveCut { id, cut, seen } => {
                self.seen.join(&seen);
                if self.cut.as_ref().is_none_or(|&(newest, _)| newest < id) {
                    self.cut = Some((id, cut));
                }
                Some(Outcome::CutSaved { id })
            }
            Job::SaveElsewhere(elsewhere) => {
                self.elsewhere.join(&elsewhere);
                None
            }
            Job::SaveCounts(counts) => {
                self.counts = Counts::clone(&counts);
                None
            }
            Job::SaveAttendance { id, attendance } => {
                if self.attendance.as_ref().is_none_or(|&(newest, _)| newest < id) {
                    (self.attendance, self.is_proven) = (Some((id, attendance)), true);
                }
                Some(Outcome::AttendanceSaved { id })
            }
            Job::SavePolicy { id, policy } => {
                self.policy.join(&policy);
                Some(Outcome::PolicySaved { id })
            }
            Job::SavePledge { id, pledge } => {
                if self.pledge.as_ref().is_none_or(|&(newest, _)| newest < id) {
                    self.pledge = Some((id, pledge));
                }
                Some(Outcome::PledgeSaved { id })
            }
            Job::SaveTerms { id, terms } => {
                if self.terms.0 < id {
                    self.terms = (id, terms);
                }
                Some(Outcome::TermsSaved { id })
            }
            Job::SaveTopology(topology) => {
                if self.topology.as_ref().is_none_or(|stored| stored.version <= topology.version) {
                    self.topology = Some(topology.clone());
                }
                Some(Outcome::TopologySaved(topology))
            }
        };
        outcomes.extend(last);
        outcomes
    }
}
