//! What a pass has found, kept up to date by work that follows what is written and what dies.
//!
//! Every new record enters its blocks in the block table. They leave it when the record's path is judged again,
//! with all of its rows, and that happens only to suspects.

use std::sync::Arc;

use plait_model::history::History;
use plait_model::ranges::LaneRanges;
use plait_model::retained::Unfinished;
use plait_model::topology::Lost;
use plait_model::usage::{Region, Survey};
use plait_model::{Block, Change, Container, LaneId, Offset, Position, Retained, SiteId, Time};
use rustc_hash::FxHashMap;

use super::Inquiry;
use super::ageing::Ageing;
use super::block_table::{BlockTable, Word};
use super::scratch::Scratch;
use super::sorter::{Floor, Sorter, Use};
use super::suspects::{Suspects, Trail};
use crate::compat::truncations::OldTruncation;
use crate::ends::supersedes;
use crate::error::Result;
use crate::record::Record;
use crate::table::{self, Cursor, Frontier};

use crate::{key, voided};

/// The table is written anew once one record in this many is dead. While records keep coming, twice as many must be.
const DEAD_SHARE: usize = 8;
/// A pass reads about this many records in the time that it takes to look one path up.
const RECORDS_PER_LOOK_UP: usize = 16;
/// No pass is made to save fewer look-ups, and no more wait in memory.
const FEW_LOOK_UPS: usize = 16 << 10;
/// A usage map is replaced when it takes this many bytes for each record and block, since most of that is stale.
const MOST_BYTES_EACH: u64 = 64;

/// Says whether the record with this key matters, and its [expiry](Sorter::expiry).
/// It gives its last argument each block that stays, and how
/// far into the record its piece starts.
pub type Judgement<'a> = dyn FnMut(
        &[u8],
        &Record,
        Position,
        &mut dyn FnMut(u64, Block, Use),
    ) -> Result<(bool, Option<(Container, Time)>)>
    + 'a;

pub struct UsageMap {
    /// It has met the records up to here, and judged by these.
    frontier: Frontier,
    retained: Arc<Retained>,
    unfinished: Unfinished,
    lost: Vec<Lost>,
    lacked: Arc<LaneRanges>,
    retired: Vec<SiteId>,
    block_table: BlockTable,
    suspects: Suspects,
    history: Arc<History>,
    ageing: Ageing,
    /// The last record of each lane that has named a block in each region.
    named_by: FxHashMap<(Region, LaneId), Offset>,
    records: usize,
    blocks: usize,
    /// A path that is judged twice has its dead records counted twice.
    dead: usize,
    /// How many more paths this survey may judge before a pass would be quicker.
    look_ups: usize,
}

impl UsageMap {
    /// An empty one, for a pass to fill.
    pub fn new(inquiry: &Inquiry) -> Self {
        let (dir, budget) = (inquiry.dir, inquiry.tuning.usage_map_bytes);
        Self {
            frontier: Frontier::new(),
            retained: inquiry.retained.clone(),
            unfinished: inquiry.unfinished.clone(),
            lost: inquiry.lost.to_vec(),
            lacked: inquiry.lacked.clone(),
            retired: inquiry.retired.to_vec(),
            block_table: BlockTable::new(Scratch::new(dir, budget)),
            suspects: Suspects::new(Scratch::new(dir, budget)),
            history: inquiry.history.clone(),
            ageing: Ageing::new(Scratch::new(dir, budget)),
            named_by: FxHashMap::default(),
            records: 0,
            blocks: 0,
            dead: 0,
            look_ups: 0,
        }
    }

    pub fn is_worth_pruning(&self, inquiry: &Inquiry) -> bool {
        inquiry.prunes && self.dead > 0 && self.dead >= self.records / DEAD_SHARE
    }

    pub fn pruned(&mut self, removed: usize) {
        self.records = self.records.saturating_sub(removed);
        self.dead = self.dead.saturating_sub(removed);
    }

    /// `None` if it is time for a pass.
    pub fn update(&mut self, inquiry: &Inquiry) -> Result<Option<Survey>> {
        let Inquiry { retained, lost, tuning, .. } = *inquiry;
        let bytes =
            self.block_table.entries.bytes() + self.suspects.waiting.bytes() + self.ageing.waiting.bytes();
        if bytes > MOST_BYTES_EACH * (self.records + self.blocks + FEW_LOOK_UPS) as u64
            || !retained.follows(&self.retained)
            || retained.kept != self.retained.kept
            || !retained.abandoned().eq(self.retained.abandoned())
            || *inquiry.unfinished != self.unfinished
            || lost != self.lost
            || inquiry.retired != self.retired
            || !self.can_follow(inquiry.history)
            || *inquiry.lacked != self.lacked
        {
            return Ok(None);
        }
        self.retained = retained.clone();
        self.look_ups = FEW_LOOK_UPS + self.records / RECORDS_PER_LOOK_UP;
        for batch in self.suspects.begin(&retained.floor)? {
            self.suspects.release(batch, &retained.floor)?;
            if !self.judge_due(inquiry, FEW_LOOK_UPS)? {
                return Ok(None);
            }
        }
        self.history = inquiry.history.clone();
        for batch in self.ageing.reached(&inquiry.history.reach)? {
            self.suspects.due.extend(self.ageing.release(batch, &inquiry.history.reach)?);
            if !self.judge_due(inquiry, FEW_LOOK_UPS)? {
                return Ok(None);
            }
        }
        let before = self.records;
        if !(self.take_in(inquiry, None)? && self.judge_due(inquiry, 0)?) {
            return Ok(None);
        }
        let is_cluttered = self.dead > tuning.dead_records + 2 * self.records / DEAD_SHARE;
        if self.is_worth_pruning(inquiry) && (is_cluttered || self.records == before) {
            return Ok(None);
        }
        self.block_table.survey(inquiry.listed, tuning.listed_blocks).map(Some)
    }

    /// Whether only the passing of time ends anything that its own history has kept.
    fn can_follow(&self, next: &History) -> bool {
        let (last, cleared) = (&self.history, &next.reach.paths);
        last.leased
            .0
            .iter()
            .all(|(container, cut)| next.leased.0.get(container).is_some_and(|it| cut.covers(it)))
            && cleared.iter().all(|(container, paths)| {
                paths.iter().all(|(path, &time)| time <= last.reach.of_path(container, path.as_bytes()))
            })
    }

    /// Says in `survey` which records have named each region.
    pub fn sign(&self, mut survey: Survey) -> Survey {
        for (&(region, lane), &end) in &self.named_by {
            survey.entry(region).and_modify(|usage| _ = usage.named_by.insert(lane, end));
        }
        survey
    }

    /// Meets all records for the first time.
    pub fn fill(&mut self, inquiry: &Inquiry, judge: &mut Judgement) -> Result<()> {
        self.take_in(inquiry, Some(judge)).map(drop)
    }

    /// Enters the records beyond its frontier, with all of their blocks if there is no `judge`.
    /// False if it has given up.
    fn take_in(&mut self, inquiry: &Inquiry, mut judge: Option<&mut Judgement>) -> Result<bool> {
        let mut latest = inquiry.table.written_after(table::progress(&self.frontier))?;
        let (floor, mut trail) = (&*inquiry.retained.floor, Trail::default());
        // The earliest of the path, whose records come newest first.
        let mut expiry = None;
        let beyond = |(&lane, &upto)| (lane, (self.frontier.get(&lane).copied().unwrap_or(0), upto));
        let new: FxHashMap<_, _> = inquiry.frontier.iter().map(beyond).collect();
        while let Some((key, value)) = latest.rows.row() {
            if key::is_record(key) {
                if trail.name != key::name_of(key) {
                    self.suspects.weigh(&trail, floor, &mut latest.elsewhere)?;
                    self.await_expiry(&trail.name, expiry.take());
                    trail.restart(key::name_of(key));
                    if !self.judge_due(inquiry, FEW_LOOK_UPS)? {
                        return Ok(false);
                    }
                }
                let (order, position @ Position { lane, end, .. }) = key::parse_record(key)?;
                let is_new = new.get(&lane).is_some_and(|&(from, to)| from < end && end <= to);
                if let Some(record) = is_new.then(|| Record::decode(order, position, value)).flatten() {
                    let record = record.with(key::partner(key));
                    let record = inquiry.examine(&trail.name, record)?;
                    let enter = &mut |at, block: Block, how| {
                        self.blocks += 1;
                        for (region, _) in Region::split(block.lane, block.range()) {
                            let last = self.named_by.entry((region, lane)).or_default();
                            *last = end.max(*last);
                        }
                        self.block_table.note(Word::Entered(how), key, at, block);
                    };
                    match &mut judge {
                        Some(judge) => {
                            let (matters, own) = judge(key, &record, position, enter)?;
                            self.dead += usize::from(!matters);
                            expiry = own.or(expiry);
                        }
                        None => record.blocks(inquiry.table, &trail.name, |at, block| {
                            enter(at.start, block, Use::Needed)
                        })?,
                    }
                    self.records += 1;
                    self.suspects.meet(&mut trail, &record, position, judge.as_ref().map(|_| floor));
                } else {
                    trail.pass_over();
                    // Nothing else makes a suspect of an append that came after the end of its file.
                    if trail.name == key::VOIDED && !(judge.is_some() && floor.contains(position)) {
                        self.suspects.add(voided::name(value)?, position, floor);
                    } else if let Some(name) = key::dismissed(&trail.name).filter(|_| is_new)
                        && !(judge.is_some() && floor.contains(position))
                    {
                        self.suspects.add(name, position, floor);
                    }
                }
            }
            latest.rows.advance()?;
        }
        self.suspects.weigh(&trail, floor, &mut latest.elsewhere)?;
        self.await_expiry(&trail.name, expiry);
        self.frontier.clone_from(&inquiry.frontier);
        Ok(true)
    }

    fn await_expiry(&mut self, name: &[u8], expiry: Option<(Container, Time)>) {
        expiry.into_iter().for_each(|(container, until)| self.ageing.add(&container, name, until));
    }

    /// Judges the paths that are due, if they are more than `most`. False if a pass would be quicker.
    fn judge_due(&mut self, inquiry: &Inquiry, most: usize) -> Result<bool> {
        if self.suspects.due.len() > most {
            let Some(left) = self.look_ups.checked_sub(self.suspects.due.len()) else { return Ok(false) };
            self.look_ups = left;
            let floor = Floor::of(inquiry.retained);
            let mut sorter = Sorter::new(inquiry, &floor);
            std::mem::take(&mut self.suspects.due)
                .iter()
                .try_for_each(|name| self.judge_again(inquiry, &mut sorter, name))?;
        }
        Ok(true)
    }

    fn judge_again(&mut self, inquiry: &Inquiry, sorter: &mut Sorter, name: &[u8]) -> Result<()> {
        let floor = &inquiry.retained.floor;
        let mut cursor = Cursor::name(inquiry.table, name)?;
        // A record above supersedes, and is in the floor; one above is a rename or a clearing, under which bytes can return.
        let (mut is_covered, mut is_renamed) = (false, false);
        let (mut awaited, mut expiry) = (Vec::new(), None);
        while let Some((key, value)) = cursor.row() {
            if let Some((record, position)) = Record::in_row(key, value)? {
                let record = inquiry.examine(name, record)?;
                let matters = sorter.keeps(name, &record, position)?;
                record.blocks(inquiry.table, name, |bytes, block| {
                    match sorter.use_of(&record, bytes.clone(), block) {
                        Some(Use::Needed) if !is_renamed => {}
                        how => {
                            self.block_table.note(how.map_or(Word::Dead, Word::Kept), key, bytes.start, block)
                        }
                    }
                })?;
                expiry = sorter.expiry().or(expiry);
                self.dead += usize::from(!matters);
                let supersedes = supersedes(&record.change);
                if floor.contains(position) {
                    is_covered |= supersedes;
                } else if supersedes || is_covered {
                    awaited.push(position);
                }
                is_renamed |= matches!(record.change, Change::MovedAway(_))
                    || record.old_truncation == Some(OldTruncation::Clear);
            }
            cursor.advance()?;
        }
        self.await_expiry(name, expiry);
        // These may have come first, when nothing made them suspects. The floor passes a log's lowest first.
        awaited.sort_unstable_by_key(|position| (position.lane, position.log, position.end));
        awaited.dedup_by(|higher, lowest| higher.same_log(lowest));
        awaited.into_iter().for_each(|position| self.suspects.add(name, position, floor));
        Ok(())
    }
}
