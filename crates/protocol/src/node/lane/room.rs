//! What a disk that is nearly exhausted still takes.
//!
//! A delete frees nothing until every site has it, and it follows all that its site wrote before. Two full sites
//! would each wait for the other to make room. So they take each other's batches hollow: the records without
//! the data. A full site takes any site's so, as far as the floor waits for its renames. Sweeps fetch what is still
//! named once there is room.

use std::borrow::Cow;

use plait_model::batch::{Batch, Header};
use plait_model::thinned::Remains;

use crate::node::context::Context;

/// Writes consecutive batches, in the form for which the disk has room, if any.
pub fn store(cx: &mut Context, batches: &[Batch]) {
    if let Some(batches) = fitted(cx, batches) {
        cx.store(&batches);
    }
}

/// The form in which the disk takes these batches of one lane, if it does. The last of its reserve is for the
/// site's own lanes, and for batches without data.
pub fn fitted<'a>(cx: &Context, batches: &'a [Batch]) -> Option<Cow<'a, [Batch]>> {
    let Header { lane, start, .. } = batches.first()?.header;
    let site = lane.author().site;
    if !cx.disk.is_exhausted() || site == cx.me.site || batches.iter().all(|it| it.header.data_len == 0) {
        return Some(batches.into());
    }
    let hollow = |batch: &Batch| Batch::thinned(&batch.outline(), &Remains::default());
    // A site that still takes data could send records without end, which would use up the reserve.
    let is_awaited = start < cx.floor.awaited_ends.upto(lane) && !cx.disk.is_at_its_last();
    (is_awaited || cx.is_full(site)).then(|| batches.iter().map(hollow).collect())
}
