//! `plait cp`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use plait_client::{Error, Kind, Last, Path, Purpose, Reader, Session, Stat, Views};
use plait_net::config::ClientConfig;
use plait_transfer::Progress;
use plait_transfer::{Compare, Options};

use super::read::find;
use crate::interrupt;
use crate::remote::{self, Remote, SCHEME, When, Writing};
use crate::show::with_progress;

#[derive(clap::Args)]
pub struct Command {
    /// Copy a directory: DST becomes its copy, merged with what is there
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Succeed even if metadata cannot be copied, as to a file system without extended attributes
    #[arg(long)]
    lose_metadata: bool,
    /// First delete from DST whatever SRC lacks
    #[arg(long, requires = "recursive")]
    delete: bool,
    /// Also copy the files that DST has already
    #[arg(long, requires = "recursive")]
    all: bool,
    /// A local path or plait://CONTAINER/PATH
    #[arg(value_parser = place())]
    src: Place,
    /// A local path or plait://CONTAINER/PATH; a file is copied into a directory that it names
    #[arg(value_parser = place())]
    dst: Place,
    /// Copy from this cut, which `plait cut` printed at any site
    #[arg(long, value_name = "CUT", conflicts_with = "at")]
    cut: Option<Views>,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    writing: Writing,
}

#[derive(Clone)]
enum Place {
    Local(PathBuf),
    Remote(Remote),
}

fn place() -> impl TypedValueParser<Value = Place> {
    OsStringValueParser::new().try_map(|text| match text.as_bytes().starts_with(SCHEME.as_bytes()) {
        true => anyhow::Ok(Place::Remote(Remote::parse(&text)?)),
        false => Ok(plait_transfer::refuse_url(text.as_ref()).map(|()| Place::Local(text.into()))?),
    })
}

impl Command {
    pub async fn run(mut self, config: &ClientConfig) -> Result<()> {
        if let Place::Remote(from) = &mut self.src {
            from.container = self.when.of(&from.container)?;
        }
        match (&self.src, &self.dst) {
            (Place::Local(from), Place::Remote(to)) => self.upload(config, from, to).await,
            (Place::Remote(from), Place::Local(to)) => self.download(config, from, to).await,
            (Place::Remote(from), Place::Remote(to)) => {
                let copy = async |session: &Session| self.copy(config, from, session, to).await;
                self.writing.run(config, &to.container, copy).await
            }
            _ => bail!("one side must be remote: write it as {SCHEME}CONTAINER/PATH"),
        }
    }

    fn options(&self) -> Options {
        Options {
            compare: if self.all { Compare::Never } else { Compare::Bytes },
            delete: self.delete,
            ..Options::default()
        }
    }

    async fn upload(&self, config: &ClientConfig, from: &std::path::Path, to: &Remote) -> Result<()> {
        ensure!(self.cut.is_none(), "--cut applies to a remote source");
        ensure!(self.when.at.is_none(), "--at applies to a remote source");
        let is_dir = from.metadata().with_context(|| format!("cannot read {from:?}"))?.is_dir();
        ensure!(self.recursive || !is_dir, "{from:?} is a directory; use cp -r");
        let name = from.file_name().filter(|_| !is_dir).map(OsStr::as_bytes);
        let upload = async |session: &Session| {
            let to = target(session, to, name).await?;
            self.transfer(async |progress| {
                plait_transfer::upload(session, from, &to, self.options(), progress).await
            })
            .await
        };
        self.writing.run(config, &to.container, upload).await
    }

    async fn download(&self, config: &ClientConfig, from: &Remote, to: &std::path::Path) -> Result<()> {
        ensure!(
            !self.writing.flush && !self.writing.token,
            "--flush and --token apply to a remote destination"
        );
        let session = self.writing.opening.open(config, &from.container).await?;
        self.whole(&session, async |session| self.download_from(session, from, to).await).await
    }

    /// A copy from the present starts over if more of a file arrives.
    async fn whole(&self, source: &Session, copy: impl AsyncFn(&Session) -> Result<()>) -> Result<()> {
        if self.cut.is_some() { copy(source).await } else { remote::read_whole(source, copy).await }
    }

    async fn download_from(&self, session: &Session, from: &Remote, to: &std::path::Path) -> Result<()> {
        let (view, top) = self.source(session, from).await?;
        let has_slash = to.as_os_str().as_bytes().ends_with(b"/");
        let into = !top.is_dir() && (has_slash || plait_transfer::is_directory(to));
        if into {
            plait_transfer::own_links(to)?;
        }
        let to = if into { to.join(OsStr::from_bytes(remote::file_name(&from.path))) } else { to.into() };
        // The name came from the container, so a link or a FIFO that has it is replaced and not written through.
        if into && to.symlink_metadata().is_ok_and(|old| old.is_symlink() || old.file_type().is_fifo()) {
            std::fs::remove_file(&to).with_context(|| format!("cannot replace {to:?}"))?;
        }
        let download = self.transfer(async |progress| {
            plait_transfer::download(&view, top, &to, self.options(), progress).await
        });
        interrupt::unless_interrupted(download).await?
    }

    async fn copy(&self, config: &ClientConfig, from: &Remote, session: &Session, to: &Remote) -> Result<()> {
        let within = from.container == to.container;
        let source = match within {
            true => session.clone(),
            false => self.writing.opening.open(config, &from.container).await?,
        };
        self.whole(&source, async |source| self.copy_from((source, from), session, to).await).await
    }

    async fn copy_from(
        &self,
        (source, from): (&Session, &Remote),
        session: &Session,
        to: &Remote,
    ) -> Result<()> {
        let within = from.container == to.container;
        let (view, top) = self.source(source, from).await?;
        let to = target(session, to, (!top.is_dir()).then(|| remote::file_name(&from.path))).await?;
        let is_live = within && self.cut.is_none();
        let mirrors = self.delete && source.container() == session.container();
        let real = match mirrors {
            true if is_live || top.kind != Kind::Symlink => {
                session.latest().locate(&to, Last::Follow).await?.path
            }
            _ => to.clone(),
        };
        let overlaps = top.path.below(&real).is_some() || real.below(&top.path).is_some();
        ensure!(
            !(self.delete && is_live && overlaps),
            "with --delete, neither of SRC and DST may hold the other"
        );
        // Within a container a copy shares the stored bytes, unless it merges or reads an old cut.
        if is_live && !top.path.is_root() && !to.is_root() {
            match source.cp(&top.path, &to).await {
                Err(Error::NotEmpty(_)) => {}
                outcome => return Ok(outcome?),
            }
        }
        let options = Options { is_rollback: mirrors && real == top.path, ..self.options() };
        let copy = with_progress(async |progress| {
            plait_transfer::copy_between(&view, top, session, &to, options, progress).await
        });
        Ok(copy.await?)
    }

    async fn transfer(&self, work: impl AsyncFnOnce(&Progress) -> plait_transfer::Result<()>) -> Result<()> {
        let is_whole =
            with_progress(async |progress| work(progress).await.map(|()| progress.warning().is_none()));
        ensure!(is_whole.await? || self.lose_metadata, "all else was copied; --lose-metadata accepts that");
        Ok(())
    }

    async fn source(&self, session: &Session, from: &Remote) -> Result<(Reader, Stat)> {
        let view = self.writing.opening.view(session, self.cut.clone()).await?;
        let top = find(&view, from, if self.recursive { Last::Keep } else { Last::Follow }).await?;
        ensure!(self.recursive || !top.is_dir(), "{:?} is a directory; use cp -r", top.path);
        Ok((view, top))
    }
}

/// Where the copy goes. A single file, whose `name` is given, goes into a directory that `to` names.
async fn target(session: &Session, to: &Remote, name: Option<&[u8]>) -> Result<Path> {
    let Some(name) = name else { return Ok(to.path.clone()) };
    let into =
        to.is_dir() || matches!(session.place(&to.path, Purpose::File).await, Err(Error::IsDirectory(_)));
    Ok(if into { to.path.join(name)? } else { to.path.clone() })
}
