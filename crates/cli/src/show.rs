//! Output for people and for scripts. Names that users chose stay text: one line, and no control codes.

use std::fmt::{self, Display};
use std::io::{Write, stdout};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use plait_client::{Kind, Stat};
use plait_transfer::Progress;
use serde_json::{Value, json};

pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(stdout(), "{text}")?)
}

/// Shows bytes with the escapes that `printf %b` reverses.
pub struct Escaped<'a>(pub &'a [u8]);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            for c in chunk.valid().chars() {
                // The two ranges break lines or reorder the text around them.
                if c == '\\'
                    || c.is_control()
                    || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
                {
                    c.encode_utf8(&mut [0; 4]).as_bytes().escape_ascii().fmt(f)?;
                } else {
                    c.fmt(f)?;
                }
            }
            chunk.invalid().escape_ascii().fmt(f)?;
        }
        Ok(())
    }
}

pub fn kind(kind: Kind) -> &'static str {
    match kind {
        Kind::File => "file",
        Kind::Directory => "directory",
        Kind::Symlink => "symlink",
        Kind::Fifo => "fifo",
        Kind::Socket => "socket",
    }
}

pub fn limit(most: Option<u64>) -> String {
    most.map_or("none".into(), |most| most.to_string())
}

/// In UTC, to the second; a time before 1970 as `@SECONDS`.
pub fn time(nanoseconds: i64) -> String {
    match u64::try_from(nanoseconds) {
        Ok(since) => humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(since)).to_string(),
        Err(_) => format!("@{}", nanoseconds.div_euclid(1_000_000_000)),
    }
}

/// `path` is text, so a name that is not UTF-8 also gets `path_bytes`.
pub fn path_json(path: &[u8]) -> Value {
    match str::from_utf8(path) {
        Ok(text) => json!({ "path": text }),
        Err(_) => json!({ "path": String::from_utf8_lossy(path), "path_bytes": path }),
    }
}

pub fn stat_json(stat: &Stat) -> Value {
    let mut value = path_json(stat.path.as_bytes());
    value["kind"] = kind(stat.kind).into();
    value["size"] = stat.size.into();
    value["mode"] = stat.mode.into();
    value["mtime_ns"] = stat.mtime.into();
    value["meta"] = json!(stat.meta);
    value
}

/// Aligns the columns of `rows` under `heading`.
pub fn table<const N: usize>(heading: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = [heading.map(String::from)].into_iter().chain(rows).collect();
    let widths: [_; N] =
        std::array::from_fn(|at| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0));
    let padded = |row: &[String; N]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    rows.iter().map(padded).collect::<Vec<_>>().join("\n")
}

/// Says that a token's data is arriving: at once, and then every ten seconds. A job's log gets it too.
pub fn report_arrival(waited: Duration, missing: u64) {
    report_missing("the token's data", waited, missing);
}

pub fn report_missing(what: &str, waited: Duration, missing: u64) {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    if missing > 0 && waited.as_secs() >= NEXT.load(Relaxed) {
        NEXT.store(waited.as_secs() + 10, Relaxed);
        _ = writeln!(std::io::stderr(), "plait: {what} is arriving, with {} to go", ByteSize(missing));
    }
}

/// Runs `work`, with a line of progress on standard error if that is a terminal and the work takes long.
pub async fn with_progress<T>(work: impl AsyncFnOnce(&Progress) -> T) -> T {
    const EVERY: Duration = Duration::from_millis(250);
    let progress = Progress::default();
    let style = ProgressStyle::with_template("{spinner} {elapsed_precise} {wide_msg}");
    let bar = ProgressBar::new_spinner().with_style(style.expect("the template is valid"));
    let mut work = std::pin::pin!(work(&progress));
    loop {
        if let Ok(outcome) = tokio::time::timeout(EVERY, &mut work).await {
            bar.finish_and_clear();
            if let Some(warning) = progress.warning() {
                eprintln!("plait: {warning}");
            }
            return outcome;
        }
        let (files, bytes) = (progress.files(), progress.bytes());
        let rate = ByteSize((bytes as f64 / bar.elapsed().as_secs_f64()) as u64);
        bar.set_message(format!("{files} files, {} at {rate}/s", ByteSize(bytes)));
        bar.tick();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odd_names_stay_on_one_line() {
        let shown = |bytes: &[u8]| Escaped(bytes).to_string();
        assert_eq!(shown("é 'a' \"b\"".as_bytes()), "é 'a' \"b\"");
        assert_eq!(shown(b"a\nb\x1b[2J\\\xff"), r"a\nb\x1b[2J\\\xff");
        assert_eq!(shown("\u{202e}\u{9b}".as_bytes()), r"\xe2\x80\xae\xc2\x9b");
    }
}
