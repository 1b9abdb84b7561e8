//! What the disks and the network can do with no Plait in the way.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rustix::fs::OFlags;

use crate::{Figure, Latency, noise};

const BLOCK: usize = 1 << 20;
const PAGE: usize = 4096;
const BURST: Duration = Duration::from_secs(3);
/// Lets the disk get over the gigabytes that it has just taken and freed.
const REST: Duration = Duration::from_secs(5);
/// In a burst or a ring, a file starts over at this size.
const LONGEST_FILE: u64 = 256 << 20;
/// Of each write, in a default cluster.
pub const COPIES: f64 = 6.0;
/// How often a write crosses the network in a default cluster, with the writer on its home node.
const HOPS: f64 = 5.0;
const MEETING: Duration = Duration::from_secs(60);

/// A nameless file that is synced after every append.
pub(crate) struct Log {
    file: File,
    end: u64,
    /// It starts over at this size.
    longest: u64,
}

impl Log {
    pub(crate) fn new(dir: &Path, flags: OFlags, longest: u64) -> Result<Self> {
        let open = |path: &Path| {
            OpenOptions::new().write(true).create_new(true).custom_flags(flags.bits() as i32).open(path)
        };
        let file = tempfile::Builder::new().make_in(dir, open);
        Ok(Self {
            file: file.with_context(|| format!("cannot write in {}", dir.display()))?.into_file(),
            end: 0,
            longest,
        })
    }

    pub(crate) fn append(&mut self, data: &[u8]) -> io::Result<()> {
        if self.end >= self.longest {
            self.file.set_len(0)?;
            self.end = 0;
        }
        self.file.write_all_at(data, self.end)?;
        self.end += data.len() as u64;
        self.file.sync_data()
    }
}

/// A MiB of noise, aligned for direct I/O.
struct Block(Vec<u8>);

impl Block {
    fn new() -> Self {
        Self(vec![0; BLOCK + PAGE])
    }

    fn refill(&mut self) -> &[u8] {
        noise::fill(rand::random(), &mut self.0);
        &self.0[self.0.as_ptr().align_offset(PAGE)..][..BLOCK]
    }
}

/// Threads that each write and sync a file, a MiB at a time.
#[derive(Clone, Copy)]
struct Streams<'a> {
    dir: &'a Path,
    count: usize,
    flags: OFlags,
}

impl<'a> Streams<'a> {
    /// Those through the page cache or past it, whichever have the better burst, and its bytes a second.
    fn best(dir: &'a Path, count: usize, time: Duration) -> Result<(f64, Self)> {
        let burst = |flags| {
            let streams = Streams { dir, count, flags };
            streams.rates(BURST.min(time / 4), LONGEST_FILE, u64::MAX).map(|(rate, _)| (rate, streams))
        };
        let cached = burst(OFlags::empty())?;
        Ok(burst(OFlags::DIRECT).ok().filter(|direct| direct.0 > cached.0).unwrap_or(cached))
    }

    /// The most that a run may write: four fifths of the free space.
    fn room(self) -> Result<u64> {
        let space = rustix::fs::statvfs(self.dir)?;
        Ok(space.f_bavail * space.f_frsize / 5 * 4)
    }

    /// Offers `rate` bytes a second for `time`, in new blocks. It returns how long each write took from
    /// when it was due, in that order.
    fn steadily(self, rate: f64, time: Duration) -> Result<Vec<Duration>> {
        let blocks = ((rate * time.as_secs_f64()) as u64).min(self.room()?).div_ceil(BLOCK as u64);
        let (began, next) = (Instant::now(), AtomicU64::new(0));
        let stream = |log: &mut Log| {
            let (mut block, mut waits) = (Block::new(), Vec::new());
            while let number = next.fetch_add(1, Relaxed)
                && number < blocks
            {
                let data = block.refill();
                let due = began + Duration::from_secs_f64(number as f64 * BLOCK as f64 / rate);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                log.append(data)?;
                waits.push((number, due.elapsed()));
            }
            anyhow::Ok(waits)
        };
        let (mut logs, mut waits) = (self.logs(u64::MAX)?, Vec::new());
        thread::scope(|scope| {
            let threads: Vec<_> = logs.iter_mut().map(|log| scope.spawn(|| stream(log))).collect();
            threads.into_iter().try_for_each(|thread| outcome(thread).map(|more| waits.extend(more)))
        })?;
        waits.sort_unstable();
        Ok(waits.into_iter().map(|(_, wait)| wait).collect())
    }

    fn logs(self, longest: u64) -> Result<Vec<Log>> {
        (0..self.count).map(|_| Log::new(self.dir, self.flags, longest)).collect()
    }

    /// Bytes a second, on average and in the slowest whole second, until `time` is up or `most` are written.
    /// Files start over at `longest`.
    fn rates(self, time: Duration, longest: u64, most: u64) -> Result<(f64, f64)> {
        let (began, written) = (Instant::now(), AtomicU64::new(0));
        let goes_on = || began.elapsed() < time && written.load(Relaxed) < most;
        let stream = |log: &mut Log| {
            let mut block = Block::new();
            while goes_on() {
                log.append(block.refill())?;
                written.fetch_add(BLOCK as u64, Relaxed);
            }
            anyhow::Ok(began.elapsed())
        };
        let mut logs = self.logs(longest)?;
        thread::scope(|scope| {
            let threads: Vec<_> = logs.iter_mut().map(|log| scope.spawn(|| stream(log))).collect();
            let (mut slowest, mut took) = (f64::INFINITY, Duration::ZERO);
            while goes_on() && !threads.iter().all(|thread| thread.is_finished()) {
                let (before, since) = (written.load(Relaxed), Instant::now());
                thread::sleep(time.min(Duration::from_secs(1)));
                if goes_on() {
                    slowest =
                        slowest.min((written.load(Relaxed) - before) as f64 / since.elapsed().as_secs_f64());
                }
            }
            for thread in threads {
                took = took.max(outcome(thread)?);
            }
            let mean = written.load(Relaxed) as f64 / took.as_secs_f64();
            Ok((mean, slowest.min(mean)))
        })
    }
}

pub(crate) fn outcome<T>(thread: ScopedJoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a thread panicked"))?
}

/// What a disk takes, in bytes a second.
pub struct Rates {
    /// For a few seconds, into blocks that are used again and again.
    pub burst: f64,
    /// For the whole time, into new blocks, as a store that keeps its data has to.
    pub sustained: f64,
    /// In the slowest second of that. A faster load builds a queue then.
    pub slowest: f64,
}

/// Writes through the page cache or past it, whichever has the better burst. The sustained write ends
/// early rather than take more than four fifths of the free space.
pub fn disk_rates(dir: &Path, count: usize, time: Duration) -> Result<Rates> {
    let (burst, streams) = Streams::best(dir, count, time)?;
    let (sustained, slowest) = streams.rates(time, u64::MAX, streams.room()?)?;
    Ok(Rates { burst, sustained, slowest })
}

/// How far plain writes fall behind at a steady `rate`, in bytes a second.
pub fn steady(dir: &Path, count: usize, time: Duration, rate: f64) -> Result<Vec<Figure>> {
    let (_, streams) = Streams::best(dir, count, time)?;
    thread::sleep(REST.min(time / 4));
    let (waits, mut all) = (streams.steadily(rate, time)?, Latency::default());
    waits.iter().for_each(|&wait| all.record(wait));
    let timely = waits.iter().take_while(|wait| wait.as_secs() < 1).count();
    Ok(vec![
        Figure::new(format!("plain writes at a steady {:.0} MB/s: p99", rate / 1e6), all.ms(0.99), "ms"),
        Figure::new("  written before one was a second late", (timely * BLOCK) as f64 / 1e9, "GB"),
        Figure::new("  written in all", (waits.len() * BLOCK) as f64 / 1e9, "GB"),
    ])
}

/// The median time, in milliseconds, to append 4 KiB and sync.
pub fn sync_ms(dir: &Path) -> Result<f64> {
    let (mut log, mut syncs) = (Log::new(dir, OFlags::empty(), LONGEST_FILE)?, Latency::default());
    for _ in 0..500 {
        let (data, began) = (noise::make(rand::random(), PAGE), Instant::now());
        log.append(&data)?;
        syncs.record(began.elapsed());
    }
    Ok(syncs.ms(0.5))
}

pub fn disk(dir: &Path, streams: usize, time: Duration) -> Result<Vec<Figure>> {
    let (sync, Rates { burst, sustained, slowest }) = (sync_ms(dir)?, disk_rates(dir, streams, time)?);
    let (writes, seconds) = (|rate| rate / COPIES / PAGE as f64, time.as_secs());
    Ok(vec![
        Figure::new(
            format!("disk limit in a burst: {streams} streams that write and sync"),
            burst / 1e6,
            "MB/s",
        ),
        Figure::new("  4k writes over six copies", writes(burst), "/s"),
        Figure::new(format!("disk limit for {seconds} s, in new blocks"), sustained / 1e6, "MB/s"),
        Figure::new("  4k writes over six copies", writes(sustained), "/s"),
        Figure::new("disk limit in the slowest of those seconds", slowest / 1e6, "MB/s"),
        Figure::new("  4k writes over six copies", writes(slowest), "/s"),
        Figure::new("a bare sync of 4 KiB, p50", sync, "ms"),
    ])
}

/// One machine of a ring: it sends to `next` while it receives on `listen` and syncs what arrives.
pub fn ring(dir: &Path, listen: SocketAddr, next: &str, time: Duration) -> Result<Vec<Figure>> {
    let mut log = Log::new(dir, OFlags::empty(), LONGEST_FILE)?;
    let listener = TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    listener.set_nonblocking(true)?;
    let mut output = meet(|| TcpStream::connect(next)).with_context(|| format!("cannot reach {next}"))?;
    let (input, _) = meet(|| listener.accept()).context("no machine sent to this one")?;
    input.set_read_timeout(Some(MEETING))?;
    let began = Instant::now();
    thread::spawn(move || {
        let block = noise::make(rand::random(), BLOCK);
        while began.elapsed() < time && output.write_all(&block).is_ok() {}
    });
    let (mut block, mut bytes) = (Vec::with_capacity(BLOCK), 0);
    while (&input).take(BLOCK as u64).read_to_end(&mut block)? > 0 {
        log.append(&block)?;
        bytes += block.len();
        block.clear();
    }
    let rate = bytes as f64 / began.elapsed().as_secs_f64();
    Ok(vec![
        Figure::new("machine limit: receive, sync and send at once", rate / 1e6, "MB/s"),
        Figure::new("machine limit: 4k writes over five hops", rate / HOPS / PAGE as f64, "/s"),
    ])
}

/// Retries while the other machine starts.
pub(crate) fn meet<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < MEETING => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}
