//! What a program's call says of a write, and FUSE does not: where it goes, and whether more of it follows.

use std::io;

use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::{Memory, Syscall};
use crate::errors::{Result, ensure};

/// An append up to this long stays whole.
pub const ATOMIC: usize = 512 << 10;
/// A request has 256 pages, of which each buffer starts a new one. So up to this many never split such an append.
const FEW_BUFFERS: u64 = 64;

/// A write as the kernel sends it.
pub struct Request {
    pub thread: u32,
    pub offset: u64,
    pub data: Vec<u8>,
    /// The file has `O_APPEND`.
    pub file_appends: bool,
    /// The offset may be the kernel's size of the file, as that of every append is.
    pub may_be_end: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Offset,
    End,
    /// The call cannot be seen, and may have `RWF_APPEND`.
    OffsetUnseen,
    /// The call cannot be seen, and may go on.
    EndUnseen,
}

/// What is to be written for it.
pub struct Meaning {
    pub place: Place,
    /// With all that follows, if the kernel has split an append that must stay whole.
    pub data: Vec<u8>,
}

/// The addresses and lengths of a write's bytes in its caller.
struct Buffers(Vec<(u64, u64)>);

impl Buffers {
    fn listed(memory: &Memory, address: u64, count: u64) -> io::Result<Self> {
        let words = memory.words(address, 2 * count.min(libc::UIO_MAXIOV as u64))?;
        Ok(Self(words.chunks(2).map(|buffer| (buffer[0], buffer[1])).collect()))
    }

    fn len(&self) -> u64 {
        self.0.iter().fold(0, |sum, (_, len)| sum.saturating_add(*len))
    }

    /// At most `len` bytes, from `skip`.
    fn read(&self, memory: &Memory, mut skip: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for &(address, size) in &self.0 {
            let skipped = skip.min(size);
            bytes.extend(memory.read(address + skipped, (size - skipped).min((len - bytes.len()) as u64))?);
            skip -= skipped;
        }
        Ok(bytes)
    }
}

impl Request {
    fn appends_with(&self, flags: u64) -> bool {
        let has = |flag: libc::c_int| flags & flag as u64 != 0;
        has(libc::RWF_APPEND) || (self.file_appends && !has(libc::RWF_NOAPPEND))
    }

    /// `appends` is `None` if the call cannot be seen.
    fn into_meaning(self, appends: Option<bool>) -> Meaning {
        let place = match appends {
            Some(true) => Place::End,
            Some(false) => Place::Offset,
            None if !self.file_appends => Place::OffsetUnseen,
            None if self.may_be_end => Place::EndUnseen,
            // It has `RWF_NOAPPEND`.
            None => Place::Offset,
        };
        Meaning { place, data: self.data }
    }

    pub async fn meaning(self, call: Option<Syscall>) -> Result<Meaning> {
        let (list, count, flags) = match call {
            Some((libc::SYS_write | libc::SYS_pwrite64, _)) => (0, 1, 0),
            Some((libc::SYS_writev | libc::SYS_pwritev, [_, list, count, ..])) => (list, count, 0),
            Some((libc::SYS_pwritev2, [_, list, count, .., flags])) => (list, count, flags),
            Some((libc::SYS_io_submit, [_, count, list, ..])) => {
                return Memory::with(self.thread, move |memory| self.in_batch(memory, list, count)).await?;
            }
            _ => return Ok(self.into_meaning(None)),
        };
        let appends = self.appends_with(flags);
        if !appends || count <= FEW_BUFFERS {
            return Ok(self.into_meaning(Some(appends)));
        }
        Memory::with(self.thread, move |memory| self.whole(memory, &Buffers::listed(memory, list, count)?))
            .await
    }

    /// An append from these buffers.
    fn whole(mut self, memory: &Memory, buffers: &Buffers) -> io::Result<Meaning> {
        if buffers.len() <= ATOMIC as u64 {
            // Behind a descriptor, the thread's number may be one of another PID namespace.
            if buffers.read(memory, 0, self.data.len())? != self.data {
                return Ok(self.into_meaning(None));
            }
            let rest = buffers.read(memory, self.data.len() as u64, ATOMIC)?;
            self.data.extend(rest);
        }
        Ok(self.into_meaning(Some(true)))
    }

    /// Finds it among the requests of an `io_submit`, by its place and its bytes.
    fn in_batch(self, memory: &Memory, list: u64, count: u64) -> io::Result<Result<Meaning>> {
        // As in io_submit(2).
        const PWRITE: u16 = 1;
        const PWRITEV: u16 = 8;
        const MOST: u64 = 1 << 16;
        let (mut appended, mut placed) = (Vec::new(), Vec::new());
        // The kernel too stops at the first that it cannot read.
        for at in 0..count.min(MOST) {
            let block = memory.words(list + 8 * at, 1).and_then(|address| memory.words(address[0], 6));
            let Ok(&[_, flags, operation, address, len, offset]) = block.as_deref() else { break };
            let buffers = match operation as u16 {
                PWRITE => Buffers(vec![(address, len)]),
                PWRITEV if let Ok(buffers) = Buffers::listed(memory, address, len) => buffers,
                _ => continue,
            };
            if self.appends_with(flags >> 32) {
                appended.push(buffers);
            } else if let Some(skip) = self.offset.checked_sub(offset).filter(|&skip| skip < buffers.len()) {
                placed.push((buffers, skip));
            }
        }
        if appended.is_empty() {
            return Ok(Ok(self.into_meaning(Some(false).filter(|_| !placed.is_empty()))));
        }
        let has_it = |buffers: &Buffers, skip| {
            buffers.read(memory, skip, self.data.len()).is_ok_and(|bytes| bytes == self.data)
        };
        let is_placed = placed.iter().any(|(buffers, skip)| has_it(buffers, *skip));
        appended.retain(|buffers| has_it(buffers, 0));
        match &appended[..] {
            [buffers] if !is_placed => self.whole(memory, buffers).map(Ok),
            // The same bytes are both appended and written at the end, and those need different results.
            all => Ok(ensure(all.is_empty() || !is_placed, Errno::EOPNOTSUPP)
                .map(|()| self.into_meaning(Some(!is_placed)))),
        }
    }
}

/// The parts of appends that are written already, and that the kernel is yet to send.
#[derive(Default)]
pub struct Rests(Mutex<FxHashMap<u32, std::ops::Range<u64>>>);

impl Rests {
    pub fn expect(&self, thread: u32, rest: std::ops::Range<u64>) {
        if !rest.is_empty() {
            self.0.lock().insert(thread, rest);
        }
    }

    /// Whether this write is such a part.
    pub fn take(&self, thread: u32, offset: u64, len: u32) -> bool {
        let end = offset + u64::from(len);
        let rest = self.0.lock().remove(&thread).filter(|rest| rest.start == offset && end <= rest.end);
        rest.map(|rest| self.expect(thread, end..rest.end)).is_some()
    }
}
