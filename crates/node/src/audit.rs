//! The audit log: a line of JSON for each event, in files that rotate.
//!
//! Sessions and administrative acts have separate files, so that no client can push an act out of the log.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::SystemTime;

use plait_core::{Audit, AuditEvent};
use serde_json::{Value, json};

/// Each of the two logs has this many files.
const FILES: u64 = 4;
/// Events that may wait for the disk. No session ever waits for it.
const QUEUE: usize = 1 << 16;

pub fn default_limit(space_limit: Option<u64>) -> u64 {
    (space_limit.unwrap_or(u64::MAX) / 64).min(256 << 20)
}

enum Entry {
    Protocol(Box<Audit>),
    /// Something that the node itself did or met.
    Node {
        admin: bool,
        fields: Value,
    },
    /// Answers once all before it is written.
    Drain(mpsc::Sender<()>),
}

#[derive(Clone)]
pub struct AuditLog {
    entries: mpsc::SyncSender<(SystemTime, Entry)>,
    lost: Arc<AtomicU64>,
}

impl AuditLog {
    pub fn open(folder: &Path, limit: u64, node: String) -> io::Result<Self> {
        let size = limit / 2 / FILES;
        let [sessions, admin] =
            ["sessions.log", "admin.log"].map(|name| Rotating { path: folder.join(name), size });
        let ((entries, queue), lost) = (mpsc::sync_channel(QUEUE), Arc::<AtomicU64>::default());
        let mut log_writer = LogWriter { node, sessions, admin, lost: lost.clone(), is_failing: false };
        let write = move || queue.iter().for_each(|(time, entry)| log_writer.write(time, entry));
        std::thread::Builder::new().name("audit".into()).spawn(write)?;
        Ok(Self { entries, lost })
    }

    fn send(&self, entry: Entry) {
        if self.entries.try_send((SystemTime::now(), entry)).is_err() {
            self.lost.fetch_add(1, Relaxed);
        }
    }

    pub fn record(&self, audit: Box<Audit>) {
        self.send(Entry::Protocol(audit));
    }

    /// A connection that never became a session.
    pub fn refused(&self, address: impl ToString, reason: impl ToString) {
        let fields = json!({"event": "deny", "address": address.to_string(), "reason": reason.to_string()});
        self.send(Entry::Node { admin: false, fields });
    }

    pub fn acted(&self, act: String) {
        self.send(Entry::Node { admin: true, fields: json!({"event": "admin", "act": act, "error": null}) });
    }

    /// Waits a little for the events so far to be written.
    pub fn drain(&self) {
        let (done, wait) = mpsc::channel();
        self.send(Entry::Drain(done));
        let _ = wait.recv_timeout(std::time::Duration::from_secs(2));
    }
}

struct LogWriter {
    node: String,
    sessions: Rotating,
    admin: Rotating,
    /// Events that were too many, or found the queue or the disk full. The next line that is written says how many.
    lost: Arc<AtomicU64>,
    is_failing: bool,
}

impl LogWriter {
    fn write(&mut self, time: SystemTime, entry: Entry) {
        let (admin, mut line) = match entry {
            Entry::Drain(done) => return done.send(()).unwrap_or_default(),
            Entry::Node { admin, fields } => (admin, fields),
            Entry::Protocol(audit) => {
                let Audit { who, container, event, omitted } = *audit;
                self.lost.fetch_add(omitted, Relaxed);
                let mut line = json!(event);
                line["name"] = json!(who.name);
                line["key"] = json!(who.credential.key.to_string());
                line["address"] = json!(who.address);
                line["container"] = json!(container);
                (matches!(event, AuditEvent::Admin { .. }), line)
            }
        };
        line["time"] = json!(humantime::format_rfc3339_millis(time).to_string());
        line["node"] = json!(self.node);
        let lost = self.lost.swap(0, Relaxed);
        if lost > 0 {
            line["events_lost_before"] = json!(lost);
        }
        let log = if admin { &mut self.admin } else { &mut self.sessions };
        let written = log.append(format!("{line}\n").as_bytes(), admin);
        let was_failing = std::mem::replace(&mut self.is_failing, written.is_err());
        if let Err(error) = written {
            self.lost.fetch_add(lost + 1, Relaxed);
            if !was_failing {
                tracing::warn!(%error, path = ?log.path, "cannot write the audit log");
            }
        }
    }
}

/// `NAME`, and its predecessors `NAME.1` and so on. A line is written whole or not at all.
struct Rotating {
    path: PathBuf,
    size: u64,
}

impl Rotating {
    /// It opens the file each time, so that an operator may move that away.
    fn append(&self, line: &[u8], sync: bool) -> io::Result<()> {
        self.path
            .parent()
            .map_or(Ok(()), |folder| DirBuilder::new().recursive(true).mode(0o700).create(folder))?;
        let open = || File::options().append(true).create(true).mode(0o600).open(&self.path);
        let mut file = open()?;
        let mut end = file.metadata()?.len();
        if end > 0 && end + line.len() as u64 > self.size {
            let name = |age| {
                if age == 0 { self.path.clone() } else { self.path.with_added_extension(format!("{age}")) }
            };
            (1..FILES)
                .rev()
                .filter(|age| name(age - 1).exists())
                .try_for_each(|age| fs::rename(name(age - 1), name(age)))?;
            (file, end) = (open()?, 0);
        }
        file.write_all(line).inspect_err(|_| drop(file.set_len(end)))?;
        if sync { file.sync_data() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_stays_within_its_limit_and_a_flood_of_refusals_spares_the_acts() {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::open(folder.path(), 16 << 10, "arden-0".into()).unwrap();
        log.acted("first".into());
        let reason = |number| format!("\"{number}\"\n\u{1b}[2J");
        (0..1000).for_each(|number| log.refused("host:1", reason(number)));
        let read = |name: &str| -> Vec<Value> {
            let text = fs::read_to_string(folder.path().join(name)).unwrap_or_default();
            text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
        };
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
        while read("sessions.log").last().is_none_or(|line| line["reason"] != reason(999)) {
            assert!(std::time::Instant::now() < deadline);
            log.drain();
        }
        let sizes: Vec<_> =
            fs::read_dir(&folder).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).collect();
        assert!(sizes.len() == 5 && sizes.iter().all(|&size| size <= 2048), "{sizes:?}");
        assert_eq!(read("admin.log")[0]["act"], "first");
    }
}
