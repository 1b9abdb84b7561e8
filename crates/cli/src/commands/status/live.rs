//! `plait status --watch`. It outlasts outages, and never leaves an old status looking current.

use std::io::{IsTerminal, Write, stdout};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use plait_client::{Error, Session};
use plait_model::status::Status;
use plait_net::config::ClientConfig;
use rustix::termios::tcgetwinsize;
use tokio::time::{sleep, timeout};

use crate::remote::ANY_CONTAINER;
use crate::show;

const REFRESH: Duration = Duration::from_secs(1);
/// How long the last status stays up while the next is awaited.
const STALE_AFTER: Duration = Duration::from_secs(2);
const HOME: &str = "\x1b[H";
const CLEAR_LINE: &str = "\x1b[K";
const CLEAR_BELOW: &str = "\x1b[J";

/// Without `describe`, it prints lines of JSON.
pub async fn watch(config: &ClientConfig, describe: Option<impl Fn(&Status) -> String>) -> Result<()> {
    let (mut session, mut answered) = (None, Instant::now());
    loop {
        let mut asking = std::pin::pin!(ask(config, &mut session));
        let outcome = loop {
            if let Ok(outcome) = timeout(STALE_AFTER, &mut asking).await {
                break outcome;
            }
            let silence = format!("site {}: NO ANSWER for {} s", config.site, answered.elapsed().as_secs());
            if describe.is_some() { draw(&silence)? } else { eprintln!("plait: {silence}") }
        };
        match (outcome, &describe) {
            (Ok(status), Some(describe)) => draw(&describe(&status))?,
            (Ok(status), None) => show::line(serde_json::to_string(&status)?)?,
            (Err(Error::Unavailable(_) | Error::Ended(_)), _) => {
                sleep(REFRESH).await;
                continue;
            }
            (Err(error), _) => return Err(error.into()),
        }
        answered = Instant::now();
        sleep(REFRESH).await;
    }
}

/// A failure leaves no session, so that the next call opens one.
async fn ask(config: &ClientConfig, kept: &mut Option<Session>) -> Result<Status, Error> {
    let session = match kept.take() {
        Some(session) => session,
        None => Session::connect(config, ANY_CONTAINER).await?,
    };
    let status = session.full_status().await?;
    *kept = Some(session);
    Ok(status)
}

/// Draws over a terminal's last frame, and within its size.
fn draw(text: &str) -> Result<()> {
    let frame = format!("{}\n{text}\n", humantime::format_rfc3339_seconds(SystemTime::now()));
    if !stdout().is_terminal() {
        return show::line(frame);
    }
    let size = tcgetwinsize(stdout())?;
    let within = |length: u16| usize::from(length).checked_sub(1).unwrap_or(usize::MAX);
    let fit = |line: &str| line.chars().take(within(size.ws_col)).collect::<String>() + CLEAR_LINE + "\n";
    let lines: String = frame.lines().take(within(size.ws_row)).map(fit).collect();
    write!(stdout(), "{HOME}{lines}{CLEAR_BELOW}")?;
    Ok(stdout().flush()?)
}
