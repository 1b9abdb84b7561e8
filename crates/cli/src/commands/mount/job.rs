//! The command of `plait run`, and the processes that it leaves behind.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::stream::{Stream, StreamExt};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, setrlimit, wait,
};
use signal_hook_tokio::Signals;

use super::children::{Child, children};
use crate::interrupt;

/// What a signalled command leaves has this long to end by itself, as the reader of a pipe does.
const BEFORE_WARNING: Duration = Duration::from_secs(2);

pub struct Job {
    command: Pid,
    code: Option<u8>,
    /// The children that a shell gave this process, as for `plait run ... > >(tee log)`.
    inherited: Vec<Pid>,
    exits: Signals,
    /// The last signal that was passed on to a command that then failed, and when its leftovers get it.
    warning: Option<(Signal, Instant)>,
    warned: Vec<Pid>,
}

impl Job {
    /// The command gets the variables and the limit on open files with which this process was started.
    /// The inner error is the command's own: it could not be started.
    pub fn start(words: &[OsString], dir: &Path, open_files: Rlimit) -> Result<io::Result<Self>> {
        let mut command = std::process::Command::new(&words[0]);
        let here = std::env::current_dir().context("cannot find the working directory")?;
        if here.starts_with(dir.canonicalize().with_context(|| format!("cannot find {dir:?}"))?) {
            // Otherwise it would work in the local directory that the mount hides.
            command.current_dir(here);
        }
        // Python, which may have started this program, has set `LC_CTYPE` since.
        let variables = std::fs::read("/proc/self/environ").context("cannot read /proc/self/environ")?;
        let variables = variables.split(|&byte| byte == 0).filter_map(|pair| {
            let (name, value) = pair.split_at(pair.iter().position(|&byte| byte == b'=')?);
            Some((OsStr::from_bytes(name), OsStr::from_bytes(&value[1..])))
        });
        command.args(&words[1..]).env_clear().envs(variables);
        // SAFETY: it makes one system call, and allocates nothing.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, open_files)?)) };

        set_child_subreaper(Some(getpid()))?;
        let inherited = children()?.iter().map(|child| child.pid).collect();
        let exits = Signals::new([Signal::CHILD.as_raw()])?;
        Ok(command.spawn().map(|command| Self {
            command: Pid::from_child(&command),
            code: None,
            inherited,
            exits,
            warning: None,
            warned: Vec::new(),
        }))
    }

    /// Waits for the command, passing signals on. Gives its exit code, and whether a terminal sent one.
    pub async fn wait(&mut self, signals: &mut (impl Stream<Item = Signal> + Unpin)) -> (u8, bool) {
        let (mut was_typed, mut passed_on) = (false, None);
        loop {
            self.reap();
            if let Some(code) = self.code {
                self.warning =
                    passed_on.filter(|_| code != 0).map(|it| (it, Instant::now() + BEFORE_WARNING));
                return (code, was_typed);
            }
            tokio::select! {
                biased;
                Some(signal) = signals.next() => {
                    if interrupt::was_typed(signal) {
                        was_typed = true;
                    } else {
                        passed_on = Some(signal);
                        let _ = kill_process(self.command, signal);
                    }
                }
                _ = self.exits.next() => {}
            }
        }
    }

    /// A process that has outlived the command, other than a daemon, which has a session of its own.
    /// A shell that dies of a signal does not pass it on, so each such process gets it here.
    pub fn leftover(&mut self) -> Result<Option<String>> {
        let session = session_of(getpid())?;
        let is_job =
            |child: &Child| !self.inherited.contains(&child.pid) && session_of(child.pid) == Ok(session);
        // One that has ended counts until it is reaped, by when its own children are listed here.
        let leftovers: Vec<_> = children()?.into_iter().filter(is_job).collect();
        if let Some((signal, _)) = self.warning.filter(|&(_, due)| due <= Instant::now()) {
            for child in leftovers.iter().filter(|child| !self.warned.contains(&child.pid)) {
                // A shell starts its background processes deaf to the keys' signals.
                let is_deaf = interrupt::KEYS.contains(&signal) && child.ignores(signal);
                let _ = kill_process(child.pid, if is_deaf { Signal::TERM } else { signal });
            }
            self.warned = leftovers.iter().map(|child| child.pid).collect();
        }
        let leftover = leftovers.first().map(|child| format!("{:?} (process {})", child.name(), child.pid));
        self.reap();
        Ok(leftover)
    }

    fn reap(&mut self) {
        while let Ok(Some((child, status))) = wait(WaitOptions::NOHANG) {
            if child == self.command && self.code.is_none() {
                self.code = status
                    .terminating_signal()
                    .map(killed_by)
                    .or(status.exit_status().map(|code| code as u8));
            }
        }
    }
}

/// The shell opens `> DIR/out` before there is a mount, so those bytes would stay on the local disk.
pub fn check_output(dir: &Path) -> Result<()> {
    let Ok(dir) = dir.canonicalize() else { return Ok(()) };
    for descriptor in std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten() {
        // The mode of such a link says how the file was opened.
        let writes = descriptor.metadata().is_ok_and(|link| !link.permissions().readonly());
        let Ok(output) = std::fs::read_link(descriptor.path()) else { continue };
        anyhow::ensure!(
            !(writes && output.starts_with(&dir) && output.is_file()),
            "the output goes to {output:?}, a local file that the mount would hide; \
             redirect it within the command, as in sh -c 'COMMAND > FILE', or to another directory"
        );
    }
    Ok(())
}

pub fn killed_by(signal: i32) -> u8 {
    128 + signal as u8
}

/// It is 0 in a container whose session began outside, which rustix's `Pid` cannot hold.
fn session_of(process: Pid) -> nix::Result<nix::unistd::Pid> {
    nix::unistd::getsid(Some(nix::unistd::Pid::from_raw(process.as_raw_pid())))
}
