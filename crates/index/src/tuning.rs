//! Sizes that bound memory and work. They change speed and page boundaries, never what a query means.

use std::time::Duration;

use plait_model::limits;

const FULL_PAGES: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A path whose state takes more rows than this to find gets summaries.
    pub hot_rows: usize,
    /// The fewest records in a segment of a long history.
    pub segment_records: usize,
    /// Records held at once while a long history is folded.
    pub fold_records: usize,
    /// Logs that an answer about one path names one by one. A session depends on a whole cut beyond as many.
    pub named_logs: usize,
    /// Rows of long histories that one prompt call may read.
    pub prompt_rows: usize,
    /// An encoded change that is longer keeps its pieces in rows of their own.
    pub inline_bytes: usize,
    /// Pieces in each of those rows.
    pub part_pieces: usize,
    /// Pieces in the map of a file with scattered writes.
    pub map_pieces: usize,
    /// Pieces in one answer, a layout aside.
    pub answer_pieces: usize,
    /// File bytes in one answer about growth.
    pub growth_bytes: u64,
    /// Paths looked at for one page.
    pub page_paths: usize,
    pub page_bytes: usize,
    /// A directory whose time takes more rows than this to find is kept in memory.
    pub folder_rows: usize,
    /// About how many of their latest changes all such directories keep while nobody reads them.
    pub folder_marks: usize,
    /// And how many each keeps from before the last reader's view.
    pub older_marks: usize,
    /// The fewest and the most names in a vacancy.
    pub vacant_names: (usize, usize),
    pub vacancy_bytes: usize,
    pub summary_bytes: usize,
    pub recent_bytes: usize,
    /// Notes of where the writes below folders went.
    pub notes: usize,
    /// Paths whose last writer's site is remembered, to count conflicts by.
    pub writer_slots: usize,
    /// Rows gathered in memory before they are written out.
    pub buffer_bytes: usize,
    /// The longest that anything applied waits for a checkpoint.
    pub checkpoint_every: Duration,
    /// A run is cut into files of this size.
    pub file_bytes: u64,
    /// Blocks that one survey may list.
    pub listed_blocks: usize,
    /// What each of a usage map's two sets of lists keeps in memory.
    pub usage_map_bytes: usize,
    /// So many dead records are not worth a pass while others keep coming.
    pub dead_records: usize,
}

impl Tuning {
    /// With pages small enough that a call with this many asks does no more than a few full pages.
    pub fn shared_by(self, asks: usize) -> Self {
        let parts = asks.div_ceil(FULL_PAGES).max(1);
        Self {
            page_paths: self.page_paths.div_ceil(parts),
            page_bytes: self.page_bytes.div_ceil(parts),
            ..self
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hot_rows: 24,
            segment_records: 32,
            fold_records: 8192,
            named_logs: 1024,
            prompt_rows: 512,
            inline_bytes: 2048,
            part_pieces: 64,
            map_pieces: 512 << 10,
            answer_pieces: limits::PAGE,
            growth_bytes: limits::REPLY as u64,
            page_paths: 8 * limits::PAGE,
            page_bytes: limits::REPLY,
            folder_rows: 256,
            folder_marks: 256 << 10,
            older_marks: 128,
            vacant_names: (128, 16 << 10),
            vacancy_bytes: 16 << 20,
            summary_bytes: 64 << 20,
            recent_bytes: 48 << 20,
            notes: 128 << 10,
            writer_slots: 1 << 20,
            buffer_bytes: 32 << 20,
            checkpoint_every: Duration::from_secs(10),
            file_bytes: 64 << 20,
            listed_blocks: 2 << 20,
            usage_map_bytes: 2 << 20,
            dead_records: 64 << 10,
        }
    }
}
