//! Ending early on Ctrl-C or a hang-up, so that temporary clusters get cleaned up.

use anyhow::Result;
use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// Listens from now on. The future gives the exit code once the process is told to end.
pub fn interruption() -> Result<impl Future<Output = u8>> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let mut signals = kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?;
    Ok(async move {
        let (_, index, _) = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
        128 + kinds[index].as_raw_value() as u8
    })
}

/// Runs `work`, or drops it when the process is told to end. Returns the exit code.
pub async fn interruptible(work: impl Future<Output = Result<()>>) -> Result<u8> {
    let interrupted = interruption()?;
    tokio::select! {
        biased;
        code = interrupted => Ok(code),
        done = work => done.map(|()| 0),
    }
}
