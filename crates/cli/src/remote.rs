//! Remote paths on the command line, and the sessions that reach them.

use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use anyhow::Result;
use clap::builder::{OsStringValueParser, TypedValueParser, ValueParser, ValueParserFactory};
use plait_client::{Asked, Moment, Options, Path, Reader, Session, Token, Views};
use plait_model::Container;
pub use plait_model::access::ANY_CONTAINER;
use plait_model::history::times::parse_duration;
use plait_model::path::NameError;
use plait_model::snapshot::ContainerAt;
use plait_net::config::ClientConfig;

use crate::interrupt::{Interrupted, unless_interrupted};
use crate::show::report_arrival;

pub const SCHEME: &str = "plait://";

/// `CONTAINER/PATH` or `CONTAINER@SNAPSHOT/PATH`, with or without `plait://` before it.
#[derive(Clone, Debug, PartialEq)]
pub struct Remote {
    pub container: ContainerAt,
    pub path: Path,
    /// It was written with a final `/`.
    pub slash: bool,
}

impl Remote {
    pub fn parse(text: &OsStr) -> Result<Self, NameError> {
        let text = text.as_bytes().strip_prefix(SCHEME.as_bytes()).unwrap_or(text.as_bytes());
        let mut parts = text.splitn(2, |&byte| byte == b'/');
        let container = String::from_utf8_lossy(parts.next().unwrap_or_default()).parse()?;
        Ok(Self {
            container,
            path: Path::dir(parts.next().unwrap_or_default())?,
            slash: text.ends_with(b"/"),
        })
    }

    /// Whether it can only mean a directory.
    pub fn is_dir(&self) -> bool {
        self.slash || self.path.is_root()
    }

    /// The path as it was written.
    pub fn name(&self) -> Vec<u8> {
        let slash = if self.slash && !self.path.is_root() { &b"/"[..] } else { b"" };
        [self.path.as_bytes(), slash].concat()
    }

    /// The path, which must name a file.
    pub fn file(&self) -> Result<&Path> {
        anyhow::ensure!(!self.is_dir(), "the remote path names a directory; a file is CONTAINER/PATH");
        Ok(&self.path)
    }
}

impl ValueParserFactory for Remote {
    type Parser = ValueParser;

    fn value_parser() -> ValueParser {
        let parse = |text: OsString| match Self::parse(&text) {
            Err(_) if text.as_bytes().starts_with(b"/") || text == SCHEME => {
                Err("a remote path starts with a container name, as in CONTAINER/PATH".into())
            }
            parsed => parsed.map_err(|error| error.to_string()),
        };
        OsStringValueParser::new().try_map(parse).into()
    }
}

pub fn file_name(path: &Path) -> &[u8] {
    path.as_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

pub fn parse_container(name: &str) -> Result<Container, String> {
    Container::try_from(name.trim()).map_err(|error| error.to_string())
}

/// A number of seconds, or a time with units such as `90s` or `5m`.
pub fn parse_time(text: &str) -> Result<Duration, String> {
    match text.parse::<f64>() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => parse_duration(text),
    }
}

/// Runs a command's asynchronous part. The calling thread may block, on a full pipe for instance, while
/// the runtime's workers serve the sessions.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    block_on_threads(2, work)
}

pub fn block_on_threads<T>(workers: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let outcome = runtime.block_on(work);
    if let Some(interrupted) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<Interrupted>()) {
        // Blocking tasks delete the partial files that they hold. One that writes to a pipe may never end.
        runtime.shutdown_timeout(Duration::from_secs(5));
        interrupted.end_process();
    }
    // A read of standard input may never return.
    runtime.shutdown_background();
    outcome
}

// How a command opens its session.
#[derive(clap::Args)]
pub struct Opening {
    /// First wait until this site shows all that the token names
    #[arg(long, value_name = "TOKEN")]
    after: Option<Token>,
    /// How long to wait for the site, a token, a cut or a flush: seconds, or a time such as 5m
    #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
    pub timeout: Duration,
    /// See other sites' writes before their data has arrived, and fetch what is read ahead of the backlog
    #[arg(long)]
    pub early: bool,
}

impl Opening {
    pub async fn open(&self, config: &ClientConfig, container: impl Display) -> Result<Session> {
        let options = Options { early: self.early, report_arrival, ..options(self.timeout) };
        let after = self.after.clone().map(|token| (token, self.timeout));
        let session = Session::connect_after(config, &container.to_string(), options, after).await?;
        session.publish_to_mounts();
        Ok(session)
    }

    /// Fixes the view `cut`, or else the present one.
    pub async fn view(&self, session: &Session, cut: Option<Views>) -> Result<Reader> {
        Ok(match cut {
            Some(cut) => session.view_at(session.view_in(cut)?, self.timeout).await?,
            None => session.view().await?,
        })
    }
}

/// A `timeout` too short to open a session in is meant for a token or a flush, so ordinary calls get longer.
fn options(timeout: Duration) -> Options {
    Options { timeout: timeout.max(Duration::from_secs(5)), ..Options::default() }
}

pub async fn connect(config: &ClientConfig, container: &str, timeout: Duration) -> Result<Session> {
    Ok(Session::connect_with(config, container, options(timeout)).await?)
}

// Reading the past.
#[derive(clap::Args)]
pub struct When {
    /// Read the state as of this time: RFC 3339, or such as "2h ago"
    #[arg(long, value_name = "TIME")]
    pub at: Option<Moment>,
    /// Give each file as this site saw it, when it last changed the file before that time
    #[arg(long, value_name = "SITE", requires = "at")]
    side: Option<String>,
}

impl When {
    pub fn of(&self, name: &ContainerAt) -> Result<ContainerAt> {
        let Some(at) = self.at.clone() else { return Ok(name.clone()) };
        anyhow::ensure!(name.snapshot.is_none(), "give a snapshot or a time, not both");
        Ok(Moment { side: self.side.clone().or(at.side), ..at }.of(&name.container))
    }
}

/// Makes a read that chooses its own views, and starts it over if more of a file arrives from the site that wrote it.
pub async fn read_whole<T>(session: &Session, read: impl AsyncFn(&Session) -> Result<T>) -> Result<T> {
    let asked = Asked::default();
    loop {
        let outcome = read(&session.asking(&asked)).await;
        if !asked.starts_over() {
            asked.warning().into_iter().for_each(|warning| eprintln!("plait: {warning}"));
            return outcome;
        }
    }
}

// The options of every command that reads.
#[derive(clap::Args)]
pub struct Reading {
    /// Read at this cut, which `plait cut` printed at any site
    #[arg(long, value_name = "CUT", conflicts_with = "at")]
    cut: Option<Views>,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    opening: Opening,
}

impl Reading {
    /// Like [`Self::open`], for a `read` of files' bytes.
    pub async fn whole<T>(
        self,
        config: &ClientConfig,
        container: &ContainerAt,
        read: impl AsyncFn(Reader) -> Result<T>,
    ) -> Result<T> {
        if self.cut.is_some() {
            return read(self.open(config, container).await?).await;
        }
        let session = self.opening.open(config, self.when.of(container)?).await?;
        read_whole(&session, async |session| read(session.view().await?).await).await
    }

    pub async fn open(self, config: &ClientConfig, container: &ContainerAt) -> Result<Reader> {
        self.opening.view(&self.opening.open(config, self.when.of(container)?).await?, self.cut).await
    }
}

// The options of every command that writes.
#[derive(clap::Args)]
pub struct Writing {
    /// Return only when the writes are on disk at another site too
    #[arg(long)]
    pub flush: bool,
    /// Print a token that names the writes, for --after and `plait wait`
    #[arg(long)]
    pub token: bool,
    #[command(flatten)]
    pub opening: Opening,
}

impl Writing {
    /// Runs `work`, and returns once what it wrote is published, also if it then failed.
    pub async fn run(
        &self,
        config: &ClientConfig,
        container: impl Display,
        work: impl AsyncFnOnce(&Session) -> Result<()>,
    ) -> Result<()> {
        self.complete(&self.opening.open(config, container).await?, work).await
    }

    /// Likewise for work that claims names. After a signal it gives them back, or others would wait out their leases.
    pub async fn run_with_claims(
        &self,
        config: &ClientConfig,
        container: impl Display,
        work: impl AsyncFnOnce(&Session) -> Result<()>,
    ) -> Result<()> {
        const PATIENCE: Duration = Duration::from_secs(2);
        let session = self.opening.open(config, container).await?;
        let outcome = unless_interrupted(self.complete(&session, work)).await;
        if outcome.is_err() {
            _ = tokio::time::timeout(PATIENCE, session.close()).await;
        }
        outcome?
    }

    async fn complete(
        &self,
        session: &Session,
        work: impl AsyncFnOnce(&Session) -> Result<()>,
    ) -> Result<()> {
        let outcome = async {
            work(session).await?;
            if self.flush {
                session.flush(self.opening.timeout).await?;
            }
            Ok(if self.token { Some(session.token().await?) } else { None })
        };
        let outcome: Result<Option<Token>> = outcome.await;
        let stalled = |error: &anyhow::Error| {
            matches!(error.downcast_ref(), Some(plait_client::Error::Unavailable(_)))
                || matches!(
                    error.downcast_ref(),
                    Some(plait_transfer::Error::Remote(plait_client::Error::Unavailable(_)))
                )
        };
        let closed = if outcome.as_ref().is_err_and(stalled) { Ok(()) } else { session.close().await };
        let token = outcome?;
        closed?;
        token.map_or(Ok(()), crate::show::line)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_paths_parse_with_or_without_the_scheme() {
        let parse = |text: &str| Remote::parse(text.as_ref());
        assert_eq!(parse("plait://c/a/b"), parse("c/a/b"));
        assert_eq!(parse("c/a/b").unwrap().file().unwrap().as_bytes(), b"a/b");
        assert!(["c", "c/", "c/a/"].iter().all(|text| parse(text).unwrap().is_dir()));
        assert!(["", "/c/a", "c//a", "c/../a", "./a"].iter().all(|text| parse(text).is_err()));
    }
}
