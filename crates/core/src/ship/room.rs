//! What a disk that is nearly exhausted still takes.
//!
//! A delete frees nothing until every site has it, and it follows all that its site wrote before. Two full sites
//! would each wait for the other to make room, and a small site would never hear that a large one has deleted what
//! filled it. So a full site takes other sites' batches metadata-only: the records without the data. Those are no copies
//! (`cutter/copy_map.rs`), and the site keeps the versions that they replace. Sweeps fetch what is still named once there
//! is room.

use std::borrow::Cow;

use plait_model::batch::{Batch, Header};
use plait_model::compacted::Remains;

use crate::state::context::Context;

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
    let data = batches.iter().map(|it| u64::from(it.header.data_len)).sum();
    if site == cx.me().site || data == 0 || cx.disk().takes_foreign(data) {
        return Some(batches.into());
    }
    let metadata_only = |batch: &Batch| Batch::compacted(&batch.outline(), &Remains::default());
    // A site that still takes data could send records without end, which would use up the reserve.
    let is_awaited = start < cx.floor().awaited_ends.upto(lane) && !cx.disk().is_at_its_last();
    let is_welcome = !cx.disk().is_near_its_last() && cx.is_full(cx.me().site);
    (is_awaited || is_welcome || cx.is_full(site)).then(|| batches.iter().map(metadata_only).collect())
}
