//! Programs that race in one volume, at a site that answers their questions late and in any order.

use std::cell::{Cell, RefCell};
use std::ffi::OsStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use futures::{FutureExt, pending};
use plait_client::{Content, Kind, Options, Path, Port, Session, SessionKey, Stat};
use plait_model::page::{Page, Pages};
use plait_model::query::{File, Lineage};
use plait_model::{CutName, LaneId, OrderKey, Position};
use plait_protocol::wire::client::{Call, Read, Reply, Request, Response, Value, Welcome};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::OFlags;

use super::{OpenFile, Volume};
use crate::errors::Result;
use crate::inodes::ROOT;
use crate::streams::Streams;

const NAMES: [&str; 2] = ["data", "marker"];

/// Another writer's changes are numbered from one. A cut has the first so many.
type Step = u8;

/// What a change leaves: `size` bytes, each the number of the change that made the file.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Bytes {
    made: Step,
    size: u8,
}

#[derive(Clone, Copy)]
enum Change {
    Replace,
    Append,
    Remove,
}

#[derive(Default)]
struct History(Vec<(&'static str, Option<Bytes>)>);

impl History {
    fn change(&mut self, name: &'static str, change: Change) {
        let (new, old) = (Bytes { made: self.last() + 1, size: 1 }, self.at(name, self.last()).1);
        let left = match change {
            Change::Replace => Some(new),
            Change::Append => Some(old.map_or(new, |old| Bytes { size: old.size + 1, ..old })),
            Change::Remove => None,
        };
        self.0.push((name, left));
    }

    fn last(&self) -> Step {
        self.0.len() as Step
    }

    /// The last change to the file in a cut, and what that left.
    fn at(&self, name: &str, cut: Step) -> (Step, Option<Bytes>) {
        let last = self.0[..cut.into()].iter().rposition(|(changed, _)| *changed == name);
        last.map_or((0, None), |last| (last as Step + 1, self.0[last].1))
    }

    fn content(&self, name: &str, cut: Step) -> Option<Content> {
        let (step, Some(Bytes { made, size })) = self.at(name, cut) else { return None };
        let key = |step: Step| Some(OrderKey { time: step.into(), session: 7 });
        let stat = Stat {
            kind: Kind::File,
            size: size.into(),
            last: key(step),
            lineage: Lineage { born: key(made), digest: step.into(), ..Lineage::default() },
            ..Stat::implicit_dir(Path::file(name).unwrap())
        };
        Some(Content { stat, data: vec![made; size.into()].into() })
    }

    fn respond(&self, read: Read, cut: Step) -> Response {
        let name = |paths: &[Path]| NAMES.into_iter().find(|name| name.as_bytes() == paths[0].as_bytes());
        let stat = |name| self.content(name, cut).map(|content| content.stat);
        let (names, value) = match read {
            Read::Stat(paths) => (name(&paths), Value::Stats(vec![name(&paths).and_then(stat)])),
            Read::Get { paths, .. } => {
                (name(&paths), Value::Contents(vec![name(&paths).and_then(|name| self.content(name, cut))]))
            }
            Read::List { .. } => {
                let file = |stat| File { stat, pieces: vec![], moved: Default::default(), vouchers: vec![] };
                let items = NAMES.into_iter().filter_map(stat).map(file).collect();
                (None, Value::List(Pages(vec![Page { items, until: None }.pack()])))
            }
            read => panic!("{read:?} is not played"),
        };
        let asked = NAMES.into_iter().filter(|name| names.is_none_or(|only| only == *name));
        let position = |name| Position { lane: LaneId(1), log: 1, end: self.at(name, cut).0.into() };
        let mark = Some(CutName { term: 1, round: cut.into() });
        Response { mark, decided_by: asked.map(position).collect(), ..value.into() }
    }
}

struct Race {
    seed: u64,
    volume: Arc<Volume>,
    port: Arc<Port>,
    history: RefCell<History>,
    /// The earliest cut that agrees with all that the programs have been shown.
    shown: Cell<Step>,
    stale_opens: Cell<u32>,
    stale_reads: Cell<u32>,
}

impl Race {
    fn new(seed: u64) -> Self {
        let (port, opening) =
            Session::over_port(SessionKey(1), "c", Options::default(), || Duration::ZERO).unwrap();
        port.connected();
        port.receive(Reply::Welcome(Welcome::default()));
        let volume = Volume::new(opening.now_or_never().unwrap().unwrap(), Streams::default(), false, None);
        // Answers then last until the race expires them, whatever the machine's speed.
        let now = Instant::now();
        volume.state.lock().cache.trust.quiet = Some((now, now + Duration::from_secs(1 << 20)));
        let (history, shown, stale_opens, stale_reads) = Default::default();
        Self { seed, volume: Arc::new(volume), port, history, shown, stale_opens, stale_reads }
    }

    /// Checks an answer to a call that began when `since` had been shown.
    fn show(&self, name: &str, since: Step, bytes: Option<Bytes>) {
        let history = self.history.borrow();
        let cut = (since..=history.last()).find(|&cut| history.at(name, cut).1 == bytes);
        let cut = cut.unwrap_or_else(|| panic!("seed {}: {name} was {bytes:?} after {since}", self.seed));
        self.shown.set(self.shown.get().max(cut));
    }

    /// Resolves the name as the kernel does, and forgets the inode afterwards.
    async fn resolve<T>(&self, name: &str, then: impl AsyncFnOnce(u64, Stat) -> T) -> Option<T> {
        let since = self.shown.get();
        let (node, _) = match self.volume.lookup(ROOT, OsStr::new(name), || None).await {
            Err(Errno::ENOENT) => {
                self.show(name, since, None);
                return None;
            }
            found => found.unwrap(),
        };
        pending!();
        let result = then(node.ino, node.stat).await;
        pending!();
        self.volume.state.lock().inodes.forget(node.ino, 1);
        Some(result)
    }

    /// With a lease, the kernel uses the look-up's attributes.
    async fn stat(&self, name: &str, has_lease: bool) {
        let since = self.shown.get();
        let then = async |ino, found| {
            let stat = if has_lease { Ok(found) } else { self.volume.getattr(ino).await.map(|it| it.stat) };
            let stat = stat.unwrap_or_else(|errno| panic!("seed {}: stat gave {errno:?}", self.seed));
            let made = stat.lineage.born.unwrap().time as Step;
            self.show(name, since, Some(Bytes { made, size: stat.size as u8 }));
        };
        self.resolve(name, then).await;
    }

    async fn cat(&self, name: &str) {
        let since = self.shown.get();
        let then = async |ino, _| match self.volume.clone().open(ino, OFlags::RDONLY, false).await {
            Ok(file) => self.count_stale(&self.stale_reads, self.read_twice(name, since, file).await),
            Err(errno) => {
                self.count_stale(&self.stale_opens, Err(errno));
                self.cat_again(name).await;
            }
        };
        self.resolve(name, then).await;
    }

    /// As on the kernel's second try at a path.
    async fn cat_again(&self, name: &str) {
        let since = self.shown.get();
        let (node, _kept) = match self.volume.lookup_and_keep(ROOT, OsStr::new(name)).await {
            Err(Errno::ENOENT) => return self.show(name, since, None),
            found => found.unwrap(),
        };
        pending!();
        let opened = self.volume.clone().open(node.ino, OFlags::RDONLY, true).await;
        let file = opened.unwrap_or_else(|errno| panic!("seed {}: a second try gave {errno:?}", self.seed));
        self.count_stale(&self.stale_reads, self.read_twice(name, since, file).await);
        self.volume.state.lock().inodes.forget(node.ino, 1);
    }

    async fn read_twice(&self, name: &str, since: Step, file: OpenFile) -> Result<()> {
        let mut earlier = None::<Bytes>;
        for _ in 0..2 {
            pending!();
            let data = file.read(0..1000).await?.concat();
            let bytes = Bytes { made: data[0], size: data.len() as u8 };
            self.show(name, since, Some(bytes));
            let earlier = earlier.replace(bytes).unwrap_or(bytes);
            let goes_on = earlier.made == bytes.made && earlier.size <= bytes.size;
            assert!(goes_on, "seed {}: an open file was {earlier:?} and then {bytes:?}", self.seed);
        }
        Ok(())
    }

    fn count_stale(&self, count: &Cell<u32>, result: Result<()>) {
        if let Err(errno) = result {
            assert_eq!(errno, Errno::ESTALE, "seed {}", self.seed);
            count.set(count.get() + 1);
        }
    }

    async fn program(&self, mut rng: StdRng) {
        for _ in 0..8 {
            let name = NAMES[usize::from(rng.random_bool(0.25))];
            if rng.random() { self.cat(name).await } else { self.stat(name, rng.random()).await }
        }
    }

    /// Runs four programs to their end, while another writer makes these kinds of change.
    fn run(seed: u64, changes: &[Change]) -> Self {
        let (race, mut rng) = (Self::new(seed), StdRng::seed_from_u64(seed));
        let mut programs: Vec<_> =
            (0..4).map(|_| race.program(StdRng::seed_from_u64(rng.random())).boxed_local()).collect();
        let mut replies = Vec::new();
        while !programs.is_empty() {
            while let Some(request) = race.port.next_request() {
                let Request::Call { id, basis, call: Call::Read { read, .. } } = request else { continue };
                let history = race.history.borrow();
                let least = basis.marks.iter().map(|mark| mark.round as Step).max().unwrap_or(0);
                let result = Ok(history.respond(read, rng.random_range(least..=history.last())));
                replies.push(Reply::Done { id, result });
            }
            let name = NAMES[rng.random_range(0..NAMES.len())];
            match rng.random_range(0..8) {
                0 if race.history.borrow().last() < 200 => {
                    race.history.borrow_mut().change(name, changes[rng.random_range(0..changes.len())]);
                }
                1 => race.volume.state.lock().cache.doubt(&Path::file(name).unwrap()),
                2 if !replies.is_empty() => {
                    race.port.receive(replies.swap_remove(rng.random_range(0..replies.len())));
                }
                _ => {
                    let next = rng.random_range(0..programs.len());
                    if programs[next].as_mut().now_or_never().is_some() {
                        drop(programs.swap_remove(next));
                    }
                }
            }
        }
        drop(programs);
        race
    }
}

const SEEDS: u64 = 3000;

#[test]
fn a_file_that_is_only_replaced_goes_forward_and_is_never_stale() {
    for seed in 0..SEEDS {
        let race = Race::run(seed, &[Change::Replace]);
        assert_eq!((race.stale_opens.get(), race.stale_reads.get()), (0, 0), "seed {seed}");
    }
}

#[test]
fn a_file_that_was_opened_stays_readable_when_it_is_removed() {
    for seed in 0..SEEDS {
        assert_eq!(Race::run(seed, &[Change::Replace, Change::Remove]).stale_reads.get(), 0, "seed {seed}");
    }
}

#[test]
fn a_file_that_grows_and_is_replaced_gives_its_own_bytes_or_an_error() {
    let changes = [Change::Append, Change::Append, Change::Replace, Change::Remove];
    let stale_reads: u32 = (0..SEEDS).map(|seed| Race::run(seed, &changes).stale_reads.get()).sum();
    assert!(stale_reads > 0, "no file was replaced while its bytes were out of date");
}
