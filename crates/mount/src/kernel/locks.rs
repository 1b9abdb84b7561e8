//! Requests that take and release locks.

use fuser::{LockType, ReplyEmpty, Request};
use plait_client::Span;

use super::Kernel;
use crate::owners;
use crate::volume::Target;

impl Kernel {
    pub(super) fn set_lock(
        &self,
        request: &Request,
        (target, owner, span): (Target, owners::Owner, Span),
        kind: LockType,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        if kind == LockType::Unlock {
            return serve!(self, request, reply, |volume| volume
                .unlock(target, move |it| it.id == owner.id, span)
                .await);
        }
        let timeout = self.calls.timeout;
        let want = (target, owner, Span { exclusive: kind == LockType::Write, ..span });
        self.wait(request, reply, move |volume, interrupted| async move {
            volume.lock(want, waits, timeout, interrupted).await?;
            let _ = tokio::time::timeout(timeout, volume.show_end(target.1)).await;
            Ok(())
        });
    }
}
