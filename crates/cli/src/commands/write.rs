//! `plait put`, `append`, `rm` and `mv`.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use plait_client::{Attrs, Error, Hold, Path, Place, Purpose, Session, Upload, Write};
use plait_model::{Change, limits};
use plait_net::config::ClientConfig;
use rustix::fs::Mode;
use tokio::fs::File;
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, timeout};

use crate::remote::{self, Remote, Writing};
use crate::show::with_progress;

/// What a pipe has given is appended when it pauses for this long, or has been waiting for that long.
const PAUSE: Duration = Duration::from_millis(200);
const LONGEST_HOLD: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or replace a file, atomically
    Put(Source),
    /// Add to the end of a file; from a pipe, in whole lines as they arrive
    Append {
        #[command(flatten)]
        source: Source,
        /// Make all of a pipe's bytes one append, when it ends
        #[arg(long)]
        atomic: bool,
    },
    /// Delete a file or a directory; a missing one is no error
    Rm {
        /// Also delete everything below it
        #[arg(short, long)]
        recursive: bool,
        /// CONTAINER/PATH
        remote: Remote,
        #[command(flatten)]
        writing: Writing,
    },
    /// Rename a file or a directory within its container, atomically
    Mv {
        /// CONTAINER/PATH
        from: Remote,
        /// CONTAINER/PATH; with a final /, the directory to move it into
        to: Remote,
        #[command(flatten)]
        writing: Writing,
    },
}

#[derive(clap::Args)]
pub struct Source {
    /// A local file, or - for standard input
    local: PathBuf,
    /// CONTAINER/PATH; with a final /, the directory for a file of the same name
    remote: Remote,
    /// Metadata for the file; repeat for each key
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_pair)]
    meta: Vec<(String, String)>,
    #[command(flatten)]
    writing: Writing,
}

pub fn parse_pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.into(), value.into())).ok_or("it needs the form KEY=VALUE")
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::Put(source) => {
                let (file, name, attrs) = source.open()?;
                let put = async |session: &Session| {
                    session.place(&name, Purpose::File).await?;
                    let staged = source.stage(session, file).await?;
                    let commit = async |place: Place| {
                        staged.commit(&place.path, Write::Put(place.narrow(attrs))).await?.await
                    };
                    Ok(session.write_in_place((name.as_bytes(), Purpose::File, Hold::Shared), commit).await?)
                };
                source.writing.run_with_claims(config, &source.remote.container, put).await
            }
            Self::Append { source, atomic } => {
                let (file, name, attrs) = source.open()?;
                let append = async |session: &Session| {
                    session.place(&name, Purpose::Edit).await?;
                    let mut log = Log { session, name, attrs };
                    match atomic || file.metadata().await?.is_file() {
                        true => log.append(source.stage(session, file).await?).await,
                        false => {
                            append_as_it_arrives(Log { session: &session.keeping_open(), ..log }, file).await
                        }
                    }
                };
                source.writing.run_with_claims(config, &source.remote.container, append).await
            }
            Self::Rm { recursive, remote, writing } => {
                writing
                    .run(config, &remote.container, async |session| remove(session, &remote, recursive).await)
                    .await
            }
            Self::Mv { from, to, writing } => {
                ensure!(
                    from.container == to.container,
                    "mv stays within one container; use cp -r --flush, then rm -r"
                );
                ensure!(!from.path.is_root(), "a container cannot be renamed; use cp -r --flush, then rm -r");
                let into = to.path.is_root() || to.slash && !from.slash;
                let target = if into {
                    to.path.join(remote::file_name(&from.path))?.as_bytes().into()
                } else {
                    to.name()
                };
                let mv = async |session: &Session| Ok(session.mv(from.name(), target).await?);
                writing.run_with_claims(config, &from.container, mv).await
            }
        }
    }
}

impl Source {
    /// Checks all that can be checked before any byte is read.
    fn open(&self) -> Result<(File, Path, Attrs)> {
        let (file, name) = match self.local.as_os_str() == "-" {
            true => (std::io::stdin().as_fd().try_clone_to_owned().map(Into::into), None),
            false => (std::fs::File::open(&self.local), self.local.file_name()),
        };
        let file = file.with_context(|| format!("cannot read {:?}", self.local))?;
        ensure!(!file.metadata()?.is_dir(), "{:?} is a directory; use cp -r", self.local);
        let path = match name {
            Some(name) if self.remote.is_dir() => self.remote.path.join(name.as_bytes())?,
            _ => self.remote.file()?.clone(),
        };
        let status = file.metadata()?;
        let mode = if name.is_some() && status.is_file() { status.mode() as u16 & 0o777 } else { 0o644 };
        let attrs = Attrs {
            mode: Some(mode & !umask()),
            meta: self.meta.iter().cloned().collect(),
            ..Attrs::default()
        };
        Change::Put { attrs: attrs.clone(), pieces: Vec::new() }.check().map_err(anyhow::Error::msg)?;
        Ok((file.into(), path, attrs))
    }

    async fn stage(&self, session: &Session, file: File) -> Result<Upload> {
        with_progress(async |progress| {
            let mut staged = plait_transfer::stage(session, file, &self.local, progress).await?;
            Ok(staged.settle().await.map(|()| staged)?)
        })
        .await
    }
}

/// A name that is appended to. Each append goes where that leads at the time.
struct Log<'a> {
    session: &'a Session,
    name: Path,
    /// The first append takes the metadata.
    attrs: Attrs,
}

impl Log<'_> {
    async fn append(&mut self, mut staged: Upload) -> Result<()> {
        let (session, meta) = (self.session, std::mem::take(&mut self.attrs.meta));
        let meta: BTreeMap<_, _> = meta.into_iter().map(|(key, value)| (key, Some(value))).collect();
        // An append creates a file that all may read.
        let private = self.attrs.mode.filter(|mode| mode & 0o044 != 0o044).map(|mode| mode & 0o044 | 0o600);
        staged.settle().await?;
        let commit = async |Place { path, stat, .. }| {
            if stat.is_none() && private.is_some() {
                session.append(&path, "").await?;
                session.set_attrs(&path, private, None, BTreeMap::new()).await?;
            }
            staged.commit(&path, Write::Append).await?.await?;
            if meta.is_empty() { Ok(()) } else { session.set_attrs(&path, None, None, meta).await }
        };
        Ok(session.write_in_place((self.name.as_bytes(), Purpose::Edit, Hold::Shared), commit).await?)
    }
}

/// It can only be read by setting it, so no other thread may be creating a file.
fn umask() -> u16 {
    let mask = rustix::process::umask(Mode::all());
    rustix::process::umask(mask);
    mask.bits() as u16
}

/// Each append ends at the end of a line or of the input, so that other writers' appends do not split a line.
async fn append_as_it_arrives(mut log: Log<'_>, mut pipe: File) -> Result<()> {
    let (session, mut unfinished, mut is_first) = (log.session, Vec::new(), true);
    loop {
        let (mut upload, mut is_begun, mut ended) = (session.upload(), false, false);
        // Set while the upload has whole lines and nothing else.
        let mut since = None::<Instant>;
        while !ended && since.is_none_or(|since| since.elapsed() < LONGEST_HOLD) {
            unfinished.reserve(limits::BLOCK);
            let old = unfinished.len();
            let patience = if since.is_some() { PAUSE } else { Duration::MAX };
            let Ok(read) = timeout(patience, pipe.read_buf(&mut unfinished)).await else { break };
            ended = read.context("cannot read the input")? == 0;
            let line_end = unfinished[old..].iter().rposition(|&byte| byte == b'\n').map(|at| old + at + 1);
            if let Some(end) = line_end {
                upload.write(plait_client::Bytes::copy_from_slice(&unfinished[..end])).await?;
                unfinished.drain(..end);
                since.get_or_insert_with(Instant::now);
            } else if since.is_none() && unfinished.len() >= limits::REPLY {
                upload.write(std::mem::take(&mut unfinished).into()).await?;
                is_begun = true;
            }
        }
        if std::mem::take(&mut is_first) || since.is_some() || is_begun || !unfinished.is_empty() {
            if ended {
                upload.write(std::mem::take(&mut unfinished).into()).await?;
            }
            log.append(upload).await?;
        }
        if ended {
            return Ok(());
        }
    }
}

async fn remove(session: &Session, remote: &Remote, recursive: bool) -> Result<()> {
    let Remote { container, path, slash } = remote;
    // An unset variable in `rm -r CONTAINER/$DIR` must not empty the container.
    if path.is_root() && (*slash || !recursive) {
        bail!("this names the whole container; `plait rm -r {container}`, with no /, deletes all of it");
    }
    if !session.was_written().await? {
        eprintln!("plait: nothing to delete: this site has seen no write to the container {container}");
    }
    if !recursive {
        return match session.rm(remote.name()).await {
            Err(error @ Error::NotEmpty(_)) => bail!("{error}; use rm -r"),
            outcome => Ok(outcome?),
        };
    }
    let top = match path.is_root() {
        true => path.clone(),
        false => match session.place(remote.name(), Purpose::Removal).await {
            Err(Error::NotFound(_)) => return Ok(()),
            place => place?.path,
        },
    };
    Ok(with_progress(async |progress| plait_transfer::remove_tree(session, &top, progress).await).await?)
}
