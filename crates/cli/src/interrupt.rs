//! Lets a command tidy up before a signal ends it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fmt, io};

use anyhow::Result;
use futures::{Stream, StreamExt};
use rustix::process::Signal;
use signal_hook_tokio::Signals;

/// The number of the signal that stopped some work.
#[derive(Debug)]
pub struct Interrupted(i32);

impl fmt::Display for Interrupted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "stopped by signal {}", self.0)
    }
}

impl Interrupted {
    /// Dies of the signal, so that a shell's loop ends too.
    pub fn end_process(&self) -> ! {
        // SAFETY: the default action runs no code of this process.
        unsafe {
            libc::signal(self.0, libc::SIG_DFL);
            libc::raise(self.0);
        }
        std::process::exit(128 + self.0)
    }
}

/// The signals of these kinds from now on. Those that `nohup` or a shell had this process ignore stay ignored.
pub fn signals(kinds: &[Signal]) -> io::Result<impl Stream<Item = Signal> + Unpin + use<>> {
    let heeded = kinds.iter().filter(|kind| !is_ignored(**kind)).map(|kind| kind.as_raw());
    Ok(Signals::new(heeded)?.map(|raw| Signal::from_named_raw(raw).expect("it is one of the kinds")))
}

static WAS_TYPED: AtomicBool = AtomicBool::new(false);
pub const KEYS: [Signal; 2] = [Signal::INT, Signal::QUIT];

/// Makes [`was_typed`] work. It comes before [`signals`], whose handler calls the one that it finds.
pub fn note_senders() {
    extern "C" fn note(_: i32, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
        // SAFETY: with `SA_SIGINFO` the kernel passes a valid one.
        WAS_TYPED.store(unsafe { (*info).si_code } == libc::SI_KERNEL, SeqCst);
    }
    for kind in KEYS.into_iter().filter(|kind| !is_ignored(*kind)) {
        // SAFETY: zeros are a valid `sigaction`, and the handler only stores a flag.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (note as *const () as usize, libc::SA_SIGINFO);
            libc::sigaction(kind.as_raw(), &action, std::ptr::null_mut());
        }
    }
}

/// Whether a signal that has just come is from a terminal's key, and so went to the whole process group.
pub fn was_typed(kind: Signal) -> bool {
    KEYS.contains(&kind) && WAS_TYPED.load(SeqCst)
}

fn is_ignored(kind: Signal) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and without a new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw(), std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Drops `work` and fails with [`Interrupted`] when a signal asks the process to end.
pub async fn unless_interrupted<T>(work: impl Future<Output = T>) -> Result<T> {
    let mut signals = signals(&[Signal::INT, Signal::TERM, Signal::HUP])?;
    tokio::select! {
        outcome = work => Ok(outcome),
        Some(kind) = signals.next() => Err(anyhow::Error::msg(Interrupted(kind.as_raw()))),
    }
}
