//! `plait cat`, `ls` and `stat`.

use std::io::{BufWriter, Write, stdout};

use anyhow::{Result, bail};
use futures::TryStreamExt;
use plait_client::{Changed, Download, Error, Kind, Last, Path, Reader, Stat};
use plait_net::config::ClientConfig;

use crate::remote::{ANY_CONTAINER, Reading, Remote};
use crate::show::{self, Escaped};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a file
    Cat {
        /// CONTAINER/PATH
        remote: Remote,
        /// Start at this byte
        #[arg(long, default_value_t = 0, value_name = "BYTES")]
        offset: u64,
        /// Print at most this many bytes
        #[arg(long, value_name = "BYTES")]
        length: Option<u64>,
        #[command(flatten)]
        reading: Reading,
    },
    /// List a directory, sorted by path, or without one the containers that you may read
    Ls {
        /// CONTAINER or CONTAINER/PATH
        remote: Option<Remote>,
        /// List everything below it
        #[arg(short, long, requires = "remote")]
        recursive: bool,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        reading: Reading,
    },
    /// Describe a file or a directory
    Stat {
        /// CONTAINER/PATH
        remote: Remote,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        reading: Reading,
    },
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct Format {
    /// Also show each kind, mode, size and mtime
    #[arg(short, long)]
    long: bool,
    /// Print exact paths, each ended by a NUL, for xargs -0
    #[arg(short = '0', long)]
    null: bool,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::Cat { remote, offset, length, reading } => {
                let path = remote.file()?;
                let open = async |view: Reader| {
                    or_no_container(&view, &remote, view.open(path, offset, length).await).await
                };
                print(reading.whole(config, &remote.container, open).await?).await
            }
            Self::Ls { remote: None, format, reading, .. } => {
                let all = reading.open(config, &ANY_CONTAINER.parse()?).await?.session().containers().await?;
                Ok(all.iter().try_for_each(|name| format.print_container(name.as_str()))?)
            }
            Self::Ls { remote: Some(remote), recursive, format, reading } => {
                list(&reading.open(config, &remote.container).await?, &remote, recursive, &format).await
            }
            Self::Stat { remote, json, reading } => {
                let view = reading.open(config, &remote.container).await?;
                let mut stat = find(&view, &remote, Last::Keep).await?;
                view.add_entry_times(std::slice::from_mut(&mut stat)).await?;
                let last = view.last_change(&stat).await?;
                if !json {
                    return describe(&view, &stat, last).await;
                }
                let (mut value, (user, site)) =
                    (show::stat_json(&stat), last.map(|it| (it.user, it.site)).unzip());
                (value["user"], value["site"]) = (user.flatten().into(), site.into());
                show::line(value)
            }
        }
    }
}

/// What `remote` leads to. A container that was never written to is not an empty directory.
pub async fn find(view: &Reader, remote: &Remote, last: Last) -> Result<Stat> {
    let found = match remote.path.is_root() && !view.has_container().await? {
        true => Err(Error::NotFound(Path::default())),
        false => view.find(remote.name(), last).await,
    };
    or_no_container(view, remote, found).await
}

/// Blames a miss on the container's name if that is its cause.
async fn or_no_container<T>(view: &Reader, remote: &Remote, found: Result<T, Error>) -> Result<T> {
    if matches!(found, Err(Error::NotFound(_))) && !view.has_container().await? {
        bail!("no such file or directory: this site has seen no write to the container {}", remote.container);
    }
    Ok(found?)
}

pub async fn print(mut file: Download) -> Result<()> {
    while let Some(chunk) = file.chunks.try_next().await? {
        stdout().write_all(&chunk)?;
    }
    Ok(())
}

/// Like `ls` and `find`, it lists through a last link only in its plain form, and prints paths as they were named.
async fn list(view: &Reader, remote: &Remote, recursive: bool, format: &Format) -> Result<()> {
    let (mut top, mut out) = (find(view, remote, Last::Keep).await?, BufWriter::new(stdout()));
    if top.kind == Kind::Symlink && !recursive && !format.long {
        match view.find(&remote.path, Last::Follow).await {
            Ok(target) if target.is_dir() => top = target,
            Err(error) if !error.leads_nowhere() => return Err(error.into()),
            _ => {}
        }
    }
    if !top.is_dir() {
        format.print(&Stat { path: remote.path.clone(), ..top }, &mut out)?;
        return Ok(out.flush()?);
    }
    let mut listing = view.list(&top.path, recursive)?;
    while let page @ [_, ..] = &mut listing.next_page().await?[..] {
        if format.long || format.json {
            view.add_entry_times(page).await?;
        }
        for stat in page {
            if top.path != remote.path {
                stat.path = remote.path.join(stat.path.below(&top.path).unwrap_or_default())?;
            }
            format.print(stat, &mut out)?;
        }
        out.flush()?;
    }
    Ok(())
}

impl Format {
    fn print_container(&self, name: &str) -> std::io::Result<()> {
        match self.json {
            true => writeln!(stdout(), "{}", serde_json::json!({ "path": name, "kind": "container" })),
            false => write!(stdout(), "{name}{}", if self.null { '\0' } else { '\n' }),
        }
    }

    fn print(&self, stat: &Stat, out: &mut impl Write) -> std::io::Result<()> {
        if self.json {
            return writeln!(out, "{}", show::stat_json(stat));
        } else if self.null {
            return out.write_all(&[stat.path.as_bytes(), b"\0"].concat());
        } else if self.long {
            write!(
                out,
                "{:9} {:04o} {:>13} {:20} ",
                show::kind(stat.kind),
                stat.mode,
                stat.size,
                mtime(stat)
            )?;
        }
        writeln!(out, "{}{}", Escaped(stat.path.as_bytes()), if stat.is_dir() { "/" } else { "" })
    }
}

/// A directory that exists only through its children may have none.
fn mtime(stat: &Stat) -> String {
    if stat.last.is_none() && stat.mtime == 0 { "-".into() } else { show::time(stat.mtime) }
}

async fn describe(view: &Reader, stat: &Stat, last: Option<Changed>) -> Result<()> {
    show::line(format_args!(
        "path:   {}\nkind:   {}\nsize:   {}\nmode:   {:04o}\nmtime:  {}",
        Escaped(stat.path.as_bytes()),
        show::kind(stat.kind),
        stat.size,
        stat.mode,
        mtime(stat),
    ))?;
    if let Some(Changed { user, site, .. }) = last {
        show::line(format_args!(
            "user:   {}\nsite:   {site}",
            Escaped(user.as_deref().unwrap_or("-").as_bytes())
        ))?;
    }
    if stat.kind == Kind::Symlink {
        let target = view.read_link(&stat.path).await?;
        show::line(format_args!("target: {}", Escaped(&target)))?;
    }
    let pair = |(key, value): (&String, &String)| {
        show::line(format_args!("meta:   {}={}", Escaped(key.as_bytes()), Escaped(value.as_bytes())))
    };
    stat.meta.iter().try_for_each(pair)
}
