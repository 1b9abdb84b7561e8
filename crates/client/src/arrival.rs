//! Waiting for a token for as long as its data keeps arriving.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use plait_model::status::HeldBack;
use plait_model::{Cut, LaneId, Offset, Position};
use plait_protocol::Error;
use plait_protocol::wire::client::{At, Call, Read, Value};
use tokio::time::{Instant, sleep};

use crate::port::unexpected;
use crate::{Result, Session, Token};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How far the lanes must come that `position` is known to wait for.
fn wanted(position: Position, held: &[HeldBack], cut: &Cut) -> BTreeMap<LaneId, Offset> {
    let is_in = |log: &&HeldBack, lane| log.lane.parse() == Ok(lane);
    let own = held.iter().find(|log| is_in(log, position.lane) && log.log == position.log);
    let is_held = cut.reach(position.lane, position.log) < cut.upto(position.lane);
    // The status lists only so many, and a crowd that is held back mostly waits for the same.
    let mut open: Vec<_> = own.map_or_else(|| held.iter().filter(|_| is_held).collect(), |own| vec![own]);
    let mut wanted = BTreeMap::from([(position.lane, position.end)]);
    while let Some(log) = open.pop() {
        for (lane, offset) in log.waits_for.iter().filter_map(|it| Some((it.lane.parse().ok()?, it.offset))) {
            if wanted.get(&lane).is_none_or(|&known| known < offset) {
                wanted.insert(lane, offset);
                open.extend(held.iter().filter(|log| is_in(log, lane) && log.at < offset));
            }
        }
    }
    wanted
}

impl Session {
    /// Like [`Self::wait_for`], but `timeout` starts again whenever some of what it waits for arrives. `report` is
    /// then told for how long it has waited, and how many bytes are known to be missing.
    pub async fn wait_while_arriving(
        &self,
        token: &Token,
        timeout: Duration,
        report: impl Fn(Duration, u64),
    ) -> Result<()> {
        let report = &report;
        for position in token.positions_in(self.zone()) {
            self.await_arriving(position, timeout, report).await?;
        }
        self.await_foreign(token, |session, position| async move {
            session.await_arriving(position, timeout, report).await
        })
        .await
    }

    async fn await_arriving(
        &self,
        position: Position,
        timeout: Duration,
        report: &impl Fn(Duration, u64),
    ) -> Result<()> {
        let (began, pause) = (Instant::now(), LOOK_EVERY.min(timeout / 4));
        let stalled = async {
            let (mut moved, mut before) = (began, BTreeMap::new());
            while moved.elapsed() < timeout {
                sleep(pause).await;
                let left = timeout.saturating_sub(moved.elapsed());
                let Ok((wanted, cut)) = self.lacking(position, left).await else { continue };
                if before.iter().any(|(&lane, &upto)| upto < cut.upto(lane)) {
                    moved = Instant::now();
                    let missing = wanted.iter().map(|(&lane, end)| end.saturating_sub(cut.upto(lane)));
                    report(began.elapsed(), missing.sum());
                }
                let short = wanted.into_iter().filter(|&(lane, end)| cut.upto(lane) < end);
                before = short.map(|(lane, _)| (lane, cut.upto(lane))).collect();
            }
            Err(Error::Timeout(format!(
                "this site did not show the token's writes within {timeout:?}, and none of them arrived in that time"
            )))
        };
        let shown = self.await_position(position, Duration::MAX);
        let (Either::Left((result, _)) | Either::Right((result, _))) =
            select(std::pin::pin!(shown), std::pin::pin!(stalled)).await;
        result
    }

    async fn lacking(
        &self,
        position: Position,
        timeout: Duration,
    ) -> Result<(BTreeMap<LaneId, Offset>, Arc<Cut>)> {
        let (status, latest) = futures::try_join!(
            self.port().call(Call::Status, timeout),
            self.port().call(Call::Read { at: At::Latest, read: Read::View }, timeout)
        )?;
        let (Value::Status(status), Some(view)) = (status.value, latest.view) else {
            return Err(unexpected());
        };
        Ok((wanted(position, &status.held_back, &view.cut), view.cut))
    }
}
