//! What `/proc` says of the thread that waits for an answer, where FUSE does not say it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;

use crate::errors::{Result, warn};

/// Whether `/proc` has the numbers that requests give their threads. Those are of the PID namespace that mounted.
static HAS_THEIR_NUMBERS: LazyLock<AtomicBool> = LazyLock::new(|| {
    let status = std::fs::read("/proc/self/status").unwrap_or_default();
    // It has this process's number in each namespace, from that of `/proc` inward.
    let is_nested = |line: &str| line.starts_with("NSpid:") && line.split_whitespace().count() > 2;
    (!status.is_empty() && !String::from_utf8_lossy(&status).lines().any(is_nested)).into()
});

fn open(thread: u32, name: &str) -> io::Result<File> {
    if !HAS_THEIR_NUMBERS.load(Relaxed) {
        return Err(io::ErrorKind::NotFound.into());
    }
    File::open(format!("/proc/{thread}/{name}"))
}

/// Whether a signal is ending it. Nobody is then left to be misled by an error, as those who wait for a normal exit would be.
pub async fn is_dying(thread: u32) -> bool {
    let mut stat = Vec::new();
    let read = move || open(thread, "stat").and_then(|mut file| file.read_to_end(&mut stat)).map(|_| stat);
    let Ok(Ok(stat)) = tokio::task::spawn_blocking(read).await else { return false };
    dies(&String::from_utf8_lossy(&stat)).unwrap_or(false)
}

/// Ends after a moment if it is a process that has written nothing and is closing all its descriptors, as a child does before it starts
/// a program. Otherwise it never ends.
pub async fn sheds_descriptors(thread: u32) {
    tokio::time::sleep(Duration::from_millis(50)).await;
    // These files cannot be read during an `exec`, which may be waiting for the mount.
    let look = move || {
        let read = |name| open(thread, name).and_then(io::read_to_string).unwrap_or_default();
        parse(&read("syscall")).is_some_and(|(number, _)| number == libc::SYS_close_range)
            && read("io").lines().any(|line| line == "syscw: 0")
            && read("status").lines().any(|line| line == "Threads:\t1")
    };
    if !tokio::task::spawn_blocking(look).await.unwrap_or(false) {
        std::future::pending().await
    }
}

fn dies(stat: &str) -> Option<bool> {
    const EXITING: u64 = 4;
    // The numbers are those of proc_pid_stat(5). The second field is a name, which may hold anything.
    let fields: Vec<_> = stat.rsplit(')').next()?.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    if field(9)? & EXITING != 0 {
        return Some(libc::WIFSIGNALED(field(52)? as i32));
    }
    // Linux turns a signal that simply ends a process into SIGKILL for each of its threads.
    Some(field(31)? & (1 << (libc::SIGKILL - 1)) != 0)
}

/// Looks at the system calls that threads are in. Opening the file takes longest, so the last one stays open.
pub struct Syscalls {
    last: Mutex<Option<(u32, File)>>,
    is_behind_descriptor: bool,
}

impl Syscalls {
    pub fn new(is_behind_descriptor: bool) -> Self {
        Self { last: Mutex::default(), is_behind_descriptor }
    }

    /// Whether it is seen to remove a name.
    pub fn unlinks(&self, thread: u32) -> bool {
        self.of(thread).is_some_and(|(number, _)| match number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_unlink => true,
            number => number == libc::SYS_unlinkat,
        })
    }

    pub fn renames(&self, thread: u32) -> bool {
        self.of(thread).is_some_and(|(number, _)| match number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename => true,
            number => number == libc::SYS_renameat || number == libc::SYS_renameat2,
        })
    }

    /// Whether it is seen to be in `close` itself.
    pub fn closes(&self, thread: u32) -> bool {
        self.of(thread).is_some_and(|(number, _)| number == libc::SYS_close)
    }

    /// Whether it is seen to copy from the kernel's pages.
    pub fn splices(&self, thread: u32) -> bool {
        matches!(
            self.of(thread),
            Some((libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range, _))
        )
    }

    /// How it is seen to make a name, if it finds that free.
    pub fn creates(&self, thread: u32) -> Option<Creation> {
        let has = |flags: u64, flag: i32| flags & flag as u64 != 0;
        match self.of(thread)? {
            (libc::SYS_openat, [_, _, flags, ..]) if has(flags, libc::O_CREAT) => {
                Some(if has(flags, libc::O_EXCL) { Creation::Exclusive } else { Creation::Plain })
            }
            (libc::SYS_openat, [_, _, flags, ..]) if has(flags, libc::O_WRONLY | libc::O_RDWR) => {
                Some(Creation::Never)
            }
            (libc::SYS_mkdirat | libc::SYS_mknodat | libc::SYS_symlinkat | libc::SYS_linkat, _) => {
                Some(Creation::Exclusive)
            }
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_mkdir | libc::SYS_mknod | libc::SYS_symlink | libc::SYS_link, _) => {
                Some(Creation::Exclusive)
            }
            _ => None,
        }
    }

    pub fn of(&self, thread: u32) -> Option<Syscall> {
        /// The call shows only once the thread sleeps, which it does as soon as it gets a processor.
        const FALLS_ASLEEP: Duration = Duration::from_secs(5);
        let (began, mut line) = (Instant::now(), [0; 256]);
        while let Some(call) = self.read(thread, &mut line) {
            if !call.starts_with("running") {
                return parse(call);
            } else if began.elapsed() > FALLS_ASLEEP {
                // Whoever mounted a descriptor may be in another namespace, and nothing else shows that.
                if self.is_behind_descriptor {
                    HAS_THEIR_NUMBERS.store(false, Relaxed);
                    self.last.lock().take();
                }
                break;
            }
            std::thread::yield_now();
        }
        None
    }

    fn read<'a>(&self, thread: u32, line: &'a mut [u8]) -> Option<&'a str> {
        let mut read = |file: File| Some((file.read_at(line, 0).ok()?, file));
        // One that is kept fails once its thread has ended, and another may have the number.
        let kept = self.last.lock().take_if(|(last, _)| *last == thread).and_then(|(_, file)| read(file));
        let (len, file) = kept.or_else(|| read(open(thread, "syscall").ok()?))?;
        *self.last.lock() = Some((thread, file));
        str::from_utf8(&line[..len]).ok()
    }
}

/// That of a thread whose call can be seen.
pub struct Memory(File);

impl Memory {
    /// It may be mapped from this mount, so reading it takes a thread of its own.
    pub async fn with<T: Send + 'static>(
        thread: u32,
        read: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let reading = move || read(&Self(open(thread, "mem")?));
        tokio::task::spawn_blocking(reading).await.map_err(|_| Errno::EIO)?.map_err(|error| {
            warn(format!("cannot read the arguments of a program's call: {error}"));
            Errno::EFAULT
        })
    }

    pub fn read(&self, address: u64, len: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len as usize];
        self.0.read_exact_at(&mut bytes, address).map(|()| bytes)
    }

    pub fn words(&self, address: u64, count: u64) -> io::Result<Vec<u64>> {
        Ok(self.read(address, 8 * count)?.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Creation {
    /// It opens the name for writing, and fails if that is free.
    Never,
    /// Others may make the name too.
    Plain,
    Exclusive,
}

/// A number and its arguments.
pub type Syscall = (libc::c_long, [u64; 6]);

fn parse(call: &str) -> Option<Syscall> {
    let (mut words, mut arguments) = (call.split(' '), [0; 6]);
    let number = words.next()?.parse().ok()?;
    for argument in &mut arguments {
        *argument = u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
    }
    Some((number, arguments))
}
