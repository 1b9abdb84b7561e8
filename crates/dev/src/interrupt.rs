//! Ending early on Ctrl-C or a hang-up, so that temporary clusters get cleaned up.

use anyhow::Result;
use futures::StreamExt;
use rustix::process::Signal;
use signal_hook_tokio::Signals;

/// Listens from now on. The future gives the exit code once the process is told to end.
pub fn interruption() -> Result<impl Future<Output = u8>> {
    let mut signals = Signals::new([Signal::INT, Signal::TERM, Signal::HUP].map(Signal::as_raw))?;
    Ok(async move { 128 + signals.next().await.expect("nothing closes the stream") as u8 })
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
