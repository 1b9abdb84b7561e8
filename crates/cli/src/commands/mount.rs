//! `plait mount` and `plait run`.

mod children;
mod job;
mod token_file;

use std::ffi::OsString;
use std::future::ready;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow};
use futures::FutureExt;
use futures::stream::{self, Stream, StreamExt};
use plait_client::{Session, Token};
use plait_mount::{Mount, Options};
use plait_net::config::ClientConfig;
use rustix::process::{Rlimit, Signal};

use self::job::{Job, killed_by};
pub use self::token_file::clear_named_token_file;
use self::token_file::{TokenFile, TokenFiles};
use crate::remote::{When, block_on_threads, parse_time};
use crate::show::report_arrival;
use crate::{Context, interrupt};

/// The signals that ask a job to stop or, from a scheduler, warn it.
const SIGNALS: [Signal; 6] =
    [Signal::INT, Signal::TERM, Signal::HUP, Signal::QUIT, Signal::USR1, Signal::USR2];

/// What `plait run` exits with if it could not mount, or the command succeeded and saving its output did not.
const FAILED: u8 = 125;
/// How long a mount that is still starting has after a signal.
const READY_WITHIN: Duration = Duration::from_secs(1);
/// Handing a call from one thread to another costs more than its work. Long reads have threads of their own.
const WORKERS: usize = 1;
/// How long saving goes on after a signal, which may have been meant for a command that has just ended.
const GRACE: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a container as a directory, until that is unmounted or a signal arrives
    Mount(Mounting),
    /// Mount a container, run a command, and unmount once its output is saved
    ///
    /// The exit code is the command's. It is 125 if the mount failed or a successful command's output
    /// was not saved, 126 if the command could not be started and 127 if it was not found.
    Run {
        #[command(flatten)]
        mounting: Mounting,
        /// The command and its arguments
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
}

#[derive(clap::Args)]
pub struct Mounting {
    /// CONTAINER or, read-only, CONTAINER@SNAPSHOT
    container: String,
    /// An existing directory, or /dev/fd/N for a FUSE device that is open and mounted already
    dir: PathBuf,
    /// First wait until this site shows all that the token names
    #[arg(long, value_name = "TOKEN")]
    after: Option<Token>,
    /// First wait until this site shows all that the other sites have acknowledged in the container
    #[arg(long)]
    catch_up: bool,
    /// End only when all that was written and read is on disk at another site too
    #[arg(long)]
    flush: bool,
    /// After a success, write to this file a token that names all that was written and read
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// After a failure, write such a token to this file instead, so that whoever cleans up can wait for the output
    #[arg(long, value_name = "FILE")]
    failure_token_file: Option<PathBuf>,
    /// How long to wait for the site, a token, the last writers or a flush: seconds, or a time such as 5m
    #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
    timeout: Duration,
    /// Do not wait for files that other mounts have just closed, nor let them wait for this one's
    #[arg(long)]
    no_close_to_open: bool,
    /// Ask the site at each look-up, so that no writer ever waits for this mount
    #[arg(long)]
    no_read_leases: bool,
    #[command(flatten)]
    when: When,
    /// Refuse all changes
    #[arg(long)]
    read_only: bool,
    /// Let other users in, as far as the files' modes allow
    #[arg(long)]
    allow_other: bool,
    /// Stay in the foreground, as it always does; Apptainer passes this
    #[arg(short = 'f', hide = true)]
    _foreground: bool,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<u8> {
        let log = tracing_subscriber::fmt().with_writer(io::stderr).with_ansi(io::stderr().is_terminal());
        // Otherwise a line that cannot be written panics the task that logs it.
        log.log_internal_errors(false).with_env_filter("plait_mount=warn").init();
        let (Self::Mount(mounting) | Self::Run { mounting, .. }) = &self;
        // This comes first, so that no failure leaves an earlier run's token.
        let tokens =
            TokenFiles::clear(mounting.token_file.as_deref(), mounting.failure_token_file.as_deref());
        let config = context.client_config();
        match &self {
            Self::Mount(_) => block_on_threads(WORKERS, mounting.serve(&config?, tokens?)).map(|()| 0),
            Self::Run { command, .. } => {
                let run = async { mounting.run(&config?, tokens?, command, context.open_files).await };
                Ok(block_on_threads(WORKERS, run).unwrap_or_else(|error| complain(&error, FAILED)))
            }
        }
    }
}

impl Mounting {
    async fn mount(&self, config: &ClientConfig) -> Result<Mount> {
        let Self { timeout, read_only, allow_other, .. } = *self;
        let options = Options {
            timeout,
            after: self.after.clone(),
            report_arrival,
            close_to_open: !self.no_close_to_open,
            read_leases: !self.no_read_leases,
            read_only,
            allow_other,
        };
        let container = self.when.of(&self.container.parse()?)?.to_string();
        if self.catch_up {
            super::catch_up::catch_up(config, &container, None, timeout).await?;
        }
        Ok(Mount::new(config, &container, &self.dir, options).await?)
    }

    /// Waits until nothing can write any more that would be lost by unmounting.
    async fn await_writers(&self, mount: &Mount, mut job: Option<Job>) -> Result<()> {
        let began = Instant::now();
        loop {
            let leftover = job.as_mut().map(Job::leftover).transpose()?.flatten();
            let open = || mount.open_for_writing().map(|path| format!("{path:?} is still open for writing"));
            let Some(writer) = leftover.map(|process| format!("{process} is still running")).or_else(open)
            else {
                return Ok(());
            };
            let timeout = self.timeout;
            anyhow::ensure!(
                began.elapsed() < timeout,
                "{writer} after {timeout:?}, so the output may be incomplete"
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Unmounts, and saves what was written even if the writers do not end.
    async fn finish(
        &self,
        mount: Mount,
        job: Option<Job>,
        (tokens, has_failed): (TokenFiles, bool),
        signals: impl Stream<Item = Signal> + Unpin,
    ) -> Result<()> {
        let stopped = || Err(anyhow!("a signal ended the wait, so the output may not be saved"));
        // A scheduler only warns with the user's signals.
        let stops = signals.filter(|signal| ready(![Signal::USR1, Signal::USR2].contains(signal)));
        let mut stops = pin!(stops.chain(stream::pending()).peekable());
        let has_job = job.is_some();
        let written = tokio::select! {
            biased;
            written = self.await_writers(&mount, job) => written,
            _ = stops.as_mut().peek() => stopped(),
        };
        let is_displaced = has_job && mount.is_displaced();
        let session = mount.session();
        let save = async {
            mount.finish().await?;
            if self.flush {
                session.flush(self.timeout).await?;
            }
            written?;
            anyhow::ensure!(
                !is_displaced,
                "{:?} was unmounted, so later output is not in the container",
                self.dir
            );
            self.write_token(&session, tokens.success.filter(|_| !has_failed)).await
        };
        let save = async {
            let saved = save.await;
            let told =
                self.write_token(&session, tokens.failure.filter(|_| has_failed || saved.is_err())).await;
            saved.and(told)
        };
        tokio::select! {
            biased;
            saved = save => saved,
            () = stops.next().then(|_| tokio::time::sleep(GRACE)) => stopped(),
        }
    }

    async fn write_token(&self, session: &Session, file: Option<TokenFile>) -> Result<()> {
        let Some(file) = file else { return Ok(()) };
        let token = tokio::time::timeout(self.timeout, session.token()).await;
        file.write(token.context("the site gave no token in time")??)
    }

    async fn serve(&self, config: &ClientConfig, tokens: TokenFiles) -> Result<()> {
        let mut signals = interrupt::signals(&SIGNALS)?;
        let mut mounting = std::pin::pin!(self.mount(config));
        let mut mount = tokio::select! {
            mount = &mut mounting => mount?,
            Some(_) = signals.next() => {
                // Programs can use it a moment before it is ready, and their writes must be saved.
                let mount = tokio::time::timeout(READY_WITHIN, mounting).await.ok();
                let mount = mount.context("interrupted before the mount was ready")??;
                return self.finish(mount, None, (tokens, false), signals).await;
            }
        };
        let served = tokio::select! {
            served = mount.unmounted() => served,
            Some(_) = signals.next() => Ok(()),
        };
        self.finish(mount, None, (tokens, served.is_err()), signals).await.and(served.map_err(Into::into))
    }

    async fn run(
        &self,
        config: &ClientConfig,
        tokens: TokenFiles,
        command: &[OsString],
        open_files: Rlimit,
    ) -> Result<u8> {
        job::check_output(&self.dir)?;
        interrupt::note_senders();
        let mut signals = interrupt::signals(&SIGNALS)?;
        let mount = tokio::select! {
            mount = self.mount(config) => mount?,
            Some(signal) = signals.next() => return Ok(killed_by(signal.as_raw())),
        };
        let (code, job) = match Job::start(command, &self.dir, open_files) {
            Ok(Ok(mut job)) => {
                let (code, was_typed) = job.wait(&mut signals).await;
                (code, (code == 0 || !was_typed).then_some(job))
            }
            Ok(Err(error)) => {
                let code = if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 };
                let error = anyhow::Error::new(error).context(format!("cannot run {:?}", command[0]));
                (complain(&error, code), None)
            }
            Err(error) => (complain(&error, FAILED), None),
        };
        let finished = self.finish(mount, job, (tokens, code != 0), signals).await;
        Ok(finished.map_or_else(|error| complain(&error, if code == 0 { FAILED } else { code }), |()| code))
    }
}

fn complain(error: &anyhow::Error, code: u8) -> u8 {
    _ = writeln!(io::stderr(), "plait: {error:#}");
    code
}
