//! Record files: one zstd stream of length-prefixed entries, readable up to wherever its writer died.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::history::{Entry, Event, Micros, Step, Writer};

const MAGIC: &[u8; 16] = b"plait-history-1\n";
const LONGEST_ENTRY: usize = 1 << 30;

/// The machine's monotonic clock, which all its processes share.
pub fn now() -> Micros {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).map_or(0, |time| time.as_micros() as u64)
}

/// Names the monotonic clock. Machines cloned from one snapshot share a boot id, hence the host name.
fn machine() -> Result<String> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").context("reading the boot id")?;
    Ok(format!("{}/{}", rustix::system::uname().nodename().to_string_lossy(), boot.trim()))
}

pub struct Log(Mutex<zstd::Encoder<'static, File>>);

impl Log {
    /// Refuses to replace an earlier record.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("creating {}", path.display()))?;
        let mut stream = zstd::Encoder::new(file, 6)?;
        stream.write_all(MAGIC)?;
        let log = Self(Mutex::new(stream));
        log.add(0, [Event::Machine(machine()?)])?;
        Ok(log)
    }

    /// On return the events survive the death of the process. Reads and what they inherit may wait for the
    /// next event, since nothing depends on them before then.
    pub fn add(&self, writer: Writer, events: impl IntoIterator<Item = Event>) -> Result<()> {
        let mut stream = self.0.lock();
        let (at, mut is_urgent) = (now(), false);
        for event in events {
            is_urgent |= !matches!(event, Event::Step(_, Step::Read(_) | Step::Inherited(_)));
            stream.write_all(&encode(&Entry { at, writer, event })?).context("writing the record")?;
        }
        if is_urgent {
            stream.flush().context("writing the record")?;
        }
        Ok(())
    }

    pub fn finish(&self) -> Result<()> {
        self.0.lock().do_finish().context("writing the record")
    }
}

pub(crate) fn encode(entry: &Entry) -> Result<Vec<u8>> {
    let mut frame = postcard::to_extend(entry, vec![0; 4])?;
    let len = u32::try_from(frame.len() - 4)?;
    frame[..4].copy_from_slice(&len.to_le_bytes());
    Ok(frame)
}

/// Fills `buffer`, or returns false at the end of the stream, clean or torn.
fn fill(stream: &mut impl Read, buffer: &mut [u8]) -> io::Result<bool> {
    match stream.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

pub(crate) fn decode(mut stream: impl Read, mut each: impl FnMut(Entry) -> Result<()>) -> Result<()> {
    let (mut len, mut frame) = ([0; 4], Vec::new());
    while fill(&mut stream, &mut len)? {
        let len = u32::from_le_bytes(len) as usize;
        ensure!(len <= LONGEST_ENTRY, "an entry is damaged");
        frame.resize(len, 0);
        if !fill(&mut stream, &mut frame)? {
            break;
        }
        each(postcard::from_bytes(&frame).context("an entry is damaged")?)?;
    }
    Ok(())
}

/// Calls `each` with every whole entry of a record.
pub fn read(path: &Path, each: impl FnMut(Entry) -> Result<()>) -> Result<()> {
    let attempt = || {
        let mut stream = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
        let mut magic = *MAGIC;
        fill(&mut stream, &mut magic).context("it is not a record")?;
        ensure!(magic == *MAGIC, "it is not a record of this version");
        decode(stream, each)
    };
    attempt().with_context(|| format!("reading {}", path.display()))
}
