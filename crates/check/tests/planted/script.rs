//! Writes histories by hand, as real records.

use std::cell::Cell;
use std::time::Duration;

use plait_check::Rule;
use plait_check::history::*;
use plait_check::log::{self, Log};
use plait_check::verify::{Report, verify};
use tempfile::TempDir;

pub type Files = Vec<(File, Shown)>;

pub struct Script {
    dir: TempDir,
    log: Log,
    /// Numbers sessions and writes alike.
    counter: Cell<u32>,
}

impl Script {
    pub fn new() -> Self {
        let dir = TempDir::new().unwrap();
        Self { log: Log::create(&dir.path().join("record")).unwrap(), dir, counter: Cell::new(0) }
    }

    fn next(&self) -> u32 {
        self.counter.replace(self.counter.get() + 1) + 1
    }

    pub fn event(&self, writer: Writer, event: Event) {
        // No two events get the same time.
        std::thread::sleep(Duration::from_micros(2));
        self.log.add(writer, [event]).unwrap();
    }

    pub fn step(&self, writer: Writer, step: Step) {
        self.event(writer, Event::Step(0, step));
    }

    pub fn open(&self, site: &str) -> Writer {
        let writer = self.next().into();
        self.event(writer, Event::Open { site: site.into() });
        writer
    }

    /// The stamp that the next write will get, if it is this session's.
    pub fn upcoming(&self, writer: Writer) -> Stamp {
        Stamp { writer, seq: self.counter.get() + 1 }
    }

    pub fn send(&self, writer: Writer, op: Op, outcome: Option<Outcome>) -> Stamp {
        let seq = self.next();
        self.step(writer, Step::Write { seq, op });
        outcome.into_iter().for_each(|outcome| self.step(writer, Step::Done { seq, outcome }));
        Stamp { writer, seq }
    }

    pub fn write(&self, writer: Writer, op: Op) -> Stamp {
        self.send(writer, op, Some(Outcome::Acked))
    }

    pub fn put(&self, writer: Writer, file: File) -> Stamp {
        self.write(writer, Op::Put(file))
    }

    pub fn flush(&self, write: Stamp, sent: Micros) {
        self.event(write.writer, Event::Flushed { seq: write.seq, sent });
    }

    pub fn isolated(&self, site: &str, since: Micros) {
        self.event(0, Event::Isolated { site: site.into(), since, calm: true });
    }

    pub fn read_by(&self, writer: Writer, via: Via, files: Files) {
        let scope = if via == Via::Follow { Scope::Files(vec![files[0].0]) } else { Scope::Round };
        self.step(writer, Step::Read(Read { via, scope, files }));
    }

    /// Reads every file at once, so whatever is not in `files` is absent.
    pub fn read(&self, writer: Writer, files: Files) {
        self.read_by(writer, Via::Latest, files);
    }

    pub fn finish(&self, site: &str, files: Files) {
        let reader = self.open(site);
        self.read_by(reader, Via::Final, files);
        self.event(reader, Event::Finished);
    }

    pub fn verify(&self, destroyed: &[&str]) -> Report {
        self.log.finish().unwrap();
        let destroyed: Vec<_> = destroyed.iter().map(|site| site.to_string()).collect();
        verify(&[self.dir.path().join("record")], &destroyed).unwrap()
    }
}

/// A put whose mtime is its place in the script.
pub fn value(file: File, put: Stamp) -> (File, Shown) {
    (file, Shown::Value { put, mtime: put.seq.into() })
}

pub fn appends(stamps: &[Stamp]) -> Files {
    vec![(File::Log(0), Shown::Appends(stamps.to_vec()))]
}

pub fn now() -> Micros {
    log::now()
}

/// The history has the sessions `a` at arden, and `b` and `c` at brisk, and no final state.
pub fn catches(rule: Rule, history: impl Fn(&Script, [Writer; 3], bool)) {
    for is_planted in [false, true] {
        let script = Script::new();
        history(&script, ["arden", "brisk", "brisk"].map(|site| script.open(site)), is_planted);
        let report = script.verify(&["arden", "brisk"]);
        assert_eq!(report.broken(), Vec::from_iter(is_planted.then_some(rule)), "{report}");
    }
}

/// The history ends with final states. Arden is destroyed, and brisk and corvel are not.
pub fn catches_at_the_end(rule: Rule, history: impl Fn(&Script, [Writer; 2], bool)) {
    for is_planted in [false, true] {
        let script = Script::new();
        history(&script, ["arden", "brisk"].map(|site| script.open(site)), is_planted);
        let report = script.verify(&["arden"]);
        assert_eq!(report.broken(), Vec::from_iter(is_planted.then_some(rule)), "{report}");
    }
}

pub fn unless<T>(is_planted: bool, item: T) -> Vec<T> {
    Vec::from_iter((!is_planted).then_some(item))
}
