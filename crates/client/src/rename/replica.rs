//! The put of a file whose bytes its writer has read elsewhere, and sends again.

use plait_model::change::meta_bytes;
use plait_model::condition::Condition;
use plait_model::lost::vacant;
use plait_model::{Attrs, Change, LaneId, Path, limits};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;

use super::parts;
use crate::{Pending, Result, Upload};

impl Upload {
    /// Commits a put with all the metadata that a file can gather, which is more than one operation carries. If it
    /// `expects_vacancy`, it replaces nothing. With more metadata than that, it has parts, and a file that
    /// it replaces is [kept](vacant).
    pub async fn commit_replica(
        mut self,
        path: &Path,
        mut attrs: Attrs,
        expects_vacancy: bool,
    ) -> Result<Pending> {
        let (session, is_long) = (self.session().clone(), meta_bytes(&attrs.meta) > limits::META);
        if is_long {
            self.stage_all().await?;
        }
        let mut whole = self.into_draft(path, |pieces| Change::Append { pieces }).await?;
        let pieces = whole.edits[0].change.pieces().to_vec();
        if expects_vacancy && !is_long {
            attrs = Condition::default().bind(attrs);
        } else if expects_vacancy {
            // The last block has no place in a lane yet, so its checksum stands for it.
            let last = whole.payload.as_ref().map(|payload| payload.stored_at(LaneId(0), 0));
            vacant::insert(&mut attrs.meta, &[&pieces, last.as_slice()].concat());
        }
        if !is_long {
            whole.edits[0].change = Change::Put { attrs, pieces };
            return session.queue(whole).await;
        }
        let mut arrivals = parts::arrivals(attrs, pieces, whole.vouchers);
        let too_long = |_| Error::Invalid(format!("{path:?} has too much metadata to copy"));
        let last = u8::try_from(arrivals.len() - 1).map_err(too_long)?;
        parts::tie(&mut arrivals, &mut Vec::new(), last);
        let drafts = (0..=last).zip(arrivals).map(|(part, (change, vouchers))| Draft {
            edits: vec![Edit { path: path.clone(), change }],
            vouchers,
            part,
            lease: whole.lease.clone(),
            ..Draft::default()
        });
        session.queue_whole(drafts.collect(), session.1.timeout).await
    }
}
