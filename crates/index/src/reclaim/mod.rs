//! Finds the blocks that are still in use, and removes the records that are dead.
//!
//! A pass over all records answers a survey, and leaves a usage map. Later surveys only bring the usage map up to
//! date, and a new pass replaces it whenever it cannot tell, or a pass would be quicker.

mod ageing;
mod block_table;
mod blocks;
mod dropped;
mod pass;
mod past;
mod pruned;
mod scratch;
mod sorter;
mod suspects;
mod twins;
mod unchanged;
mod usage_map;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use plait_model::history::History;
use plait_model::ranges::LaneRanges;
use plait_model::retained::Unfinished;
use plait_model::topology::Lost;
use plait_model::usage::{Listed, Region, Survey};
use plait_model::{Position, Ranges, Retained, SiteId};

use self::pass::Pass;
pub use self::pruned::Pruned;
use self::unchanged::Sample;
pub use self::usage_map::UsageMap;
use crate::absent::Absent;
use crate::conflicts::Contested;
use crate::error::{Error, Result};
use crate::record::Record;
use crate::table::{Frontier, Table};
use crate::tuning::Tuning;

use crate::voided;

/// One survey of a table.
pub struct Inquiry<'a> {
    pub table: &'a dyn Table,
    /// Covers the horizon. The table may have more.
    pub frontier: Frontier,
    pub retained: &'a Arc<Retained>,
    pub history: &'a Arc<History>,
    pub unfinished: &'a Unfinished,
    pub contested: &'a Contested,
    pub lost: &'a [Lost],
    /// The site may lack the bytes in these.
    pub lacked: &'a Arc<LaneRanges>,
    pub retired: &'a [SiteId],
    pub listed: &'a BTreeSet<Region>,
    /// Dead records may go.
    pub prunes: bool,
    /// Where a usage map may keep what does not fit in memory.
    pub dir: Option<&'a Path>,
    pub tuning: &'a Tuning,
}

impl Inquiry<'_> {
    fn absent(&self) -> Absent<'_> {
        Absent { lost: self.lost, lacked: self.lacked }
    }

    /// Whether a cut may come to show the record. Early views can have brought more of a retired site than it ever shipped.
    fn may_show(&self, at: Position) -> bool {
        let is_stranded =
            self.retired.contains(&at.lane.author().site) && at.end > self.retained.horizon.upto(at.lane);
        !is_stranded && !self.retained.is_abandoned(at)
    }

    /// Readies a record to be judged. A site gives up no version for one whose bytes it lacks.
    fn examine(&self, name: &[u8], mut record: Record) -> Result<Record> {
        record.look_for(self.table, name, self.absent())?;
        if let Some(born) = record.to_file.filter(|_| record.seen.is_some())
            && voided::may_be_astray(
                self.table,
                name,
                (self.absent(), &self.retained.floor),
                born,
                record.key,
            )?
        {
            record.seen = None;
        }
        Ok(record)
    }

    /// Gives `survey` its second lists. That takes a pass of its own, which leaves nothing behind.
    pub fn list_again(&self, survey: &mut Survey) -> Result<()> {
        let mut found = Pass::over(self, &mut UsageMap::new(self))?.into_survey();
        for (region, usage) in survey {
            usage.shown = found.remove(region).map_or(Some(Listed::new(&Ranges::default())), |it| it.ranges);
        }
        Ok(())
    }

    /// Also says whether many records were dead, and may go.
    pub fn answer(&self, kept: &mut Option<UsageMap>, pruned: &Pruned) -> Result<(Survey, bool)> {
        // A usage map that was left half way is of no use.
        if let Some(mut usage_map) = kept.take() {
            match usage_map.update(self) {
                Ok(Some(survey)) => {
                    return Ok((usage_map.sign(survey), kept.insert(usage_map).is_worth_pruning(self)));
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "the index takes a new usage map"),
            }
        }
        let mut usage_map = UsageMap::new(self);
        let pass = Pass::over(self, &mut usage_map)?;
        let had_dead = usage_map.is_worth_pruning(self);
        if had_dead {
            let sample = cfg!(debug_assertions).then(|| Sample::before_pruning(self, pruned)).transpose()?;
            pruned.raise(self.retained, self.history, self.lost);
            match pass.prune(self, &pruned.history()) {
                Ok(removed) => usage_map.pruned(removed),
                // The survey is what makes room.
                Err(Error::NoRoom) => usage_map.pruned(0),
                Err(error) => return Err(error),
            }
            sample.map(|sample| sample.assert_unchanged(self, pruned)).transpose()?;
        }
        Ok((kept.insert(usage_map).sign(pass.into_survey()), had_dead))
    }
}
