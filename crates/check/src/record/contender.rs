//! Programs that contend with those of other mounts for open files, names and locks.
//!
//! Their files are made of cells. Each cell's stamp names the incarnation or the hold that it was meant for.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write as _};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rand::prelude::*;
use rustix::fs::{FlockOperation, fcntl_lock, flock};
use rustix::io::Errno;

use super::Process;
use super::mounted::with_parents;
use crate::history::{Contest, Ending, Event, Stamp, Writer};
use crate::layout::{self, CELL_BYTES, DUELS, JOBS, ROTATED};
use crate::{Rule, log};

/// More than any of these files grows to, and less than what one `read` takes from one view.
const ONE_READ: usize = 256 << 10;

/// So many directories share the appends that each mostly rests, and can be leased.
const TALLIES: u32 = 8;

type Role = fn(&mut Contender) -> io::Result<()>;

/// Within a mount, two creators of a file or holders of an `fcntl` lock may mix, as on any file system. So each
/// role has one program.
const ROLES: [(&str, Role); 11] = [
    ("tally", Contender::tally),
    ("count", Contender::count),
    ("creation", Contender::duel),
    ("replacement", Contender::replace_job),
    ("late write", Contender::outlive_job),
    ("append", Contender::append_to_log),
    ("rotation", Contender::rotate_log),
    ("read", Contender::inspect),
    ("exclusive creation", Contender::claim),
    ("flock", |it| it.hold("flock", "ledger", |file| flock(file, FlockOperation::NonBlockingLockExclusive))),
    ("fcntl", |it| {
        it.hold("fcntl", "fcntl", |file| fcntl_lock(file, FlockOperation::NonBlockingLockExclusive))
    }),
];

pub struct Contender {
    process: Arc<Process>,
    dir: PathBuf,
    rng: StdRng,
    writer: Writer,
    role: (&'static str, Role),
}

/// Numbers the periods of this length, so that all programs pick one name at about one time.
fn period(millis: u128) -> u128 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() / millis
}

fn await_period(millis: u128) -> u128 {
    let present = period(millis);
    while period(millis) == present {
        sleep(Duration::from_millis(1));
    }
    period(millis)
}

fn cell(writer: Writer, seq: u32) -> Vec<u8> {
    layout::payload(Stamp { writer, seq }, CELL_BYTES)
}

/// Bytes that no write explains are `InvalidData`.
fn cells(file: &File) -> io::Result<Vec<Option<Stamp>>> {
    let mut data = vec![0; ONE_READ];
    let len = file.read_at(&mut data, 0)?;
    layout::cells(&data[..len]).map_err(|reason| io::Error::new(ErrorKind::InvalidData, reason))
}

impl Contender {
    pub fn programs(process: &Arc<Process>, dir: &Path, seeds: &mut StdRng) -> Result<Vec<Self>> {
        let program = |role| {
            let (writer, rng) = (process.enrol(0, false)?, StdRng::from_rng(seeds));
            Ok(Self { process: process.clone(), dir: dir.into(), rng, writer, role })
        };
        ROLES.into_iter().map(program).collect()
    }

    pub fn work(mut self, end: Instant) -> Result<()> {
        let (name, role) = self.role;
        while self.process.goes_on(end) {
            if let Err(error) = role(&mut self) {
                let rule = match Errno::from_io_error(&error) {
                    Some(Errno::IO | Errno::NOSPC | Errno::DQUOT | Errno::INTR | Errno::NOLCK) => None,
                    Some(Errno::STALE | Errno::NOENT) if !matches!(name, "flock" | "fcntl") => None,
                    _ if error.kind() == ErrorKind::InvalidData => Some(Rule::Intact),
                    Some(Errno::NOTCONN) | None => return Err(error.into()),
                    _ => Some(Rule::Errors),
                };
                let broke =
                    rule.map(|rule| Event::Broke(rule, format!("a contended {name} failed: {error}")));
                let failed = Event::Failed { call: format!("contended {name}"), error: error.to_string() };
                self.process.log.add(self.writer, [failed].into_iter().chain(broke))?;
            }
            self.pause(100);
        }
        Ok(())
    }

    fn log(&self, contest: Contest) -> io::Result<()> {
        self.process.log.add(self.writer, [Event::Contest(contest)]).map_err(io::Error::other)
    }

    fn pause(&mut self, most_millis: u64) {
        sleep(Duration::from_millis(self.rng.random_range(..most_millis)));
    }

    /// Only the mounts of one site contend for this.
    fn local(&self, kind: &str, name: impl std::fmt::Display) -> String {
        format!("{kind}/{}/{name}", self.process.clients[0].site)
    }

    fn open(&self, path: &str, options: &fs::OpenOptions) -> io::Result<File> {
        options.open(with_parents(&self.dir.join(path))?)
    }

    /// Creates a file that all mounts create at once, or have just created, and fills it bit by bit.
    fn duel(&mut self) -> io::Result<()> {
        let path = format!("{DUELS}/{}", await_period(500) - u128::from(self.rng.random_ratio(1, 5)));
        let (creator, count) = (rand::random(), self.rng.random_range(1..=6));
        self.log(Contest::Creating { path: path.clone(), creator, cells: count })?;
        let mut fill = || {
            let is_exclusive = self.rng.random_ratio(1, 3);
            let mut file = self.open(
                &path,
                File::options().write(true).create(true).truncate(true).create_new(is_exclusive),
            )?;
            for seq in 0..count {
                self.pause(60);
                file.write_all(&cell(creator, seq))?;
            }
            file.sync_all()
        };
        let ending = match fill() {
            Ok(()) => Ending::Saved,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ending::Beaten,
            Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => Ending::Beaten,
            Err(error) => return Err(error),
        };
        self.log(Contest::Created { creator, ending })
    }

    fn job(&mut self) -> String {
        format!("{JOBS}/{}/{}", period(10_000), self.rng.random_range(0..4))
    }

    /// Replaces, removes or renames a file that others have open.
    fn replace_job(&mut self) -> io::Result<()> {
        self.pause(1000);
        let job = self.job();
        let path = self.dir.join(job);
        match self.rng.random_range(0..5) {
            0 => fs::remove_file(path),
            1 => fs::rename(&path, path.with_extension("moved")),
            _ => {
                let incarnation = rand::random();
                let draft = format!("drafts/{incarnation}");
                let mut file = self.open(&draft, File::options().write(true).create_new(true))?;
                file.write_all(&cell(incarnation, 0)).and_then(|()| file.sync_all())?;
                fs::rename(self.dir.join(draft), with_parents(&path)?)
            }
        }
    }

    /// Opens a file, and goes on changing it whatever happens to its path.
    fn outlive_job(&mut self) -> io::Result<()> {
        let (path, appends) = (self.job(), self.rng.random());
        let mut file = self.open(&path, File::options().read(true).write(true).append(appends))?;
        let found = cells(&file)?;
        self.log(Contest::Saw { path, cells: found.clone(), is_final: false })?;
        let Some(Some(first)) = found.first() else { return Ok(()) };
        for _ in 0..self.rng.random_range(1..=5) {
            self.pause(300);
            match (self.rng.random_range(0..6), appends) {
                (0, _) => file.set_modified(SystemTime::now())?,
                (_, true) => file.write_all(&cell(first.writer, 1))?,
                (_, false) => file.write_all_at(&cell(first.writer, 1), CELL_BYTES as u64)?,
            }
        }
        file.sync_all()
    }

    /// A log that all sites share, or one of this site alone.
    fn rotated_log(&mut self) -> String {
        let sharers = if self.rng.random() { "all" } else { &self.process.clients[0].site };
        format!("{ROTATED}/{}/{sharers}/log", period(10_000))
    }

    fn append_to_log(&mut self) -> io::Result<()> {
        let (path, writer) = (self.rotated_log(), rand::random());
        let mut file = self.open(&path, File::options().append(true).create(true))?;
        for seq in 0..self.rng.random_range(1..=5) {
            file.write_all(&cell(writer, seq)).and_then(|()| file.sync_all())?;
            self.log(Contest::Appended { cell: Stamp { writer, seq } })?;
            self.pause(60);
        }
        Ok(())
    }

    /// Renames a log, or its directory, to a name that nobody has used.
    fn rotate_log(&mut self) -> io::Result<()> {
        self.pause(1000);
        let log = self.rotated_log();
        let mut path = self.dir.join(log);
        if self.rng.random_ratio(1, 8) {
            path.pop();
        }
        fs::rename(&path, path.with_extension(format!("{:x}", rand::random::<u64>())))
    }

    fn inspect(&mut self) -> io::Result<()> {
        let path = match self.rng.random_range(0..5) {
            0..2 => format!("{DUELS}/{}", period(500) - self.rng.random_range(0..4)),
            2 => format!("{}.moved", self.job()),
            _ => self.job(),
        };
        match File::open(self.dir.join(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            file => self.log(Contest::Saw { path, cells: cells(&file?)?, is_final: false }),
        }
    }

    /// Makes a name that the site's other mounts make at once, and that nobody removes.
    fn claim(&mut self) -> io::Result<()> {
        let (name, since) = (self.local("claims", await_period(200)), log::now());
        let made = if self.rng.random() {
            self.open(&name, File::options().write(true).create_new(true)).and_then(|file| file.sync_all())
        } else {
            fs::create_dir(with_parents(&self.dir.join(&name))?)
        };
        match made {
            Ok(()) => self.log(Contest::Won { name, since }),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                let is_shown = self.dir.join(&name).try_exists()?;
                self.log(Contest::Refused { name, is_shown })
            }
            Err(error) => Err(error),
        }
    }

    fn tally_at(&self, number: u32) -> String {
        self.local("tallies", format_args!("{number}/tally"))
    }

    fn tally(&mut self) -> io::Result<()> {
        self.pause(2000);
        let number = self.rng.random_range(..TALLIES);
        let path = self.tally_at(number);
        let mut file = self.open(&path, File::options().append(true).create(true))?;
        file.write_all(b"|").and_then(|()| file.sync_all())?;
        self.log(Contest::Tallied { path })
    }

    /// Looks at the tallies again and again. Only the last look that found each size can be too old.
    fn count(&mut self) -> io::Result<()> {
        let mut last = std::collections::BTreeMap::new();
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(500) {
            for path in (0..TALLIES).map(|number| self.tally_at(number)) {
                let since = log::now();
                let size = match fs::metadata(self.dir.join(&path)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => 0,
                    found => found?.len(),
                };
                last.insert((path, size), since);
            }
            self.pause(5);
        }
        last.into_iter()
            .try_for_each(|((path, size), since)| self.log(Contest::Counted { path, size, since }))
    }

    /// Under a lock, reads the last holder's stamp from a `ledger` and puts its own there.
    fn hold(&mut self, lock: &str, ledger: &str, take: fn(&File) -> Result<(), Errno>) -> io::Result<()> {
        let mut options = File::options();
        options.read(true).write(true).create(true);
        let lock = self.local("locks", lock);
        // The ledger is opened first, so that a lock has to refresh a file that is open already.
        let (ledger, locked) =
            (self.open(&self.local("locks", ledger), &options)?, self.open(&lock, &options)?);
        let asked = log::now();
        match take(&locked) {
            Err(Errno::AGAIN | Errno::ACCESS) => return Ok(()),
            taken => taken?,
        }
        let (hold, saw) = (rand::random(), cells(&ledger)?.first().copied().flatten());
        self.log(Contest::Locked { lock, hold, asked, saw: saw.map(|stamp| stamp.writer) })?;
        self.pause(150);
        ledger.write_all_at(&cell(hold, 0), 0)?;
        let since = log::now();
        ledger.sync_all()?;
        self.log(Contest::Synced { hold, since })
    }
}
