//! Moves a list of files in its order, without waiting for each acknowledgement.

use std::collections::VecDeque;
use std::future::{poll_fn, ready};
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use plait_model::Path;

use crate::{Result, Session};

/// Each of these keeps its claim.
const MOST_QUEUED: usize = 16;

/// The moves that have their place in the session's order. Only the oldest is polled, so those that a restart of the
/// site interrupts are repeated in order too.
#[derive(Default)]
struct Queued<'a>(VecDeque<BoxFuture<'a, Result<()>>>);

impl Queued<'_> {
    /// Ready once only so many are `left`, or one has failed.
    fn poll_down_to(&mut self, cx: &mut Context, left: usize) -> Poll<Result<()>> {
        while let Some(Poll::Ready(outcome)) = self.0.front_mut().map(|oldest| oldest.poll_unpin(cx)) {
            self.0.pop_front();
            outcome?;
        }
        if self.0.len() <= left { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

impl Session {
    /// [`Self::mv`] for each pair. No two may share a path. After a failure a few later ones may have been made, but the
    /// last begins only when all others are done.
    pub async fn mv_many(&self, moves: &[[Path; 2]]) -> Result<()> {
        let Some(([from, to], others)) = moves.split_last() else { return Ok(()) };
        let mut queued = Queued::default();
        let mut outcome = self.queue_moves(others, &mut queued).await;
        for rest in queued.0 {
            outcome = outcome.and(rest.await);
        }
        outcome?;
        self.mv(from, to).await
    }

    async fn queue_moves<'a>(&'a self, moves: &'a [[Path; 2]], queued: &mut Queued<'a>) -> Result<()> {
        for [from, to] in moves {
            poll_fn(|cx| queued.poll_down_to(cx, MOST_QUEUED)).await?;
            let mut moving = self.mv(from, to).boxed();
            let queueing = poll_fn(|cx| {
                _ = queued.poll_down_to(cx, 0)?;
                if moving.poll_unpin(cx)?.is_ready() {
                    moving = ready(Ok(())).boxed();
                } else if !self.port().inspect(|machine| machine.paths_under_way().any(|path| path == to)) {
                    return Poll::Pending;
                }
                Poll::Ready(Result::Ok(()))
            });
            let outcome: Result<()> = queueing.await;
            outcome.map(|()| queued.0.push_back(moving))?;
        }
        Ok(())
    }
}
