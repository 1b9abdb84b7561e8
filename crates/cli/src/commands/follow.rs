//! `plait tail`, `watch` and `wait`.

use std::io::{self, Write, stderr, stdout};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use plait_client::{Error, Event, Followed, Last, Options, Reader, Session, Stat, Token, Views};
use plait_model::topology::ZoneId;
use plait_net::config::ClientConfig;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::read::{find, print};
use crate::remote::{self, ANY_CONTAINER, Opening, Remote, parse_time};
use crate::show::{self, Escaped};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the end of a file or, with -f, all of it and then each append
    Tail {
        /// CONTAINER/PATH
        remote: Remote,
        /// Wait for the file, print it as it grows, and start over if it is replaced
        #[arg(short, long, short_alias = 'F')]
        follow: bool,
        /// How many lines to print
        #[arg(short = 'n', long, default_value_t = 10, conflicts_with = "follow")]
        lines: usize,
        /// End when nothing has changed for this long
        #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "follow")]
        idle: Option<Duration>,
        #[command(flatten)]
        opening: Opening,
    },
    /// Print what exists below a path, then each path that is written or deleted
    Watch {
        /// CONTAINER or CONTAINER/PATH
        remote: Remote,
        /// Print only what changed after this cut
        #[arg(long, value_name = "CUT")]
        since: Option<Views>,
        /// End when nothing has changed for this long
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        idle: Option<Duration>,
        /// Print one JSON object a line
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        opening: Opening,
    },
    /// Wait until this site shows all that the tokens name
    Wait {
        /// What --token printed, at any site
        #[arg(required = true, value_name = "TOKEN")]
        tokens: Vec<Token>,
        /// How long to wait for each: seconds, or a time such as 5m
        #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
        timeout: Duration,
    },
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        let waits_to_print = matches!(self, Self::Tail { follow: true, .. } | Self::Watch { .. });
        tokio::select! {
            biased;
            outcome = self.carry_out(config) => outcome,
            Ok(()) = reader_has_gone(), if waits_to_print => Err(io::Error::from(io::ErrorKind::BrokenPipe).into()),
        }
    }

    async fn carry_out(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::Tail { remote, follow: false, lines, opening, .. } => {
                let path = remote.file()?;
                let end = async |session: &Session| {
                    let view = session.view().await?;
                    let file = find(&view, &remote, Last::Follow).await?;
                    ensure!(!file.is_dir(), Error::IsDirectory(path.clone()));
                    let start = start_of_last_lines(&view, &file, lines).await?;
                    Ok(view.download(&file.path, start, None).await?)
                };
                print(remote::read_whole(&opening.open(config, &remote.container).await?, end).await?)
                    .await?;
            }
            Self::Tail { remote, idle, opening, .. } => {
                let path = remote.file()?;
                let session = opening.open(config, &remote.container).await?;
                let mut follow = session.follow_name(path).await?;
                while let Some(followed) = follow.next(idle).await? {
                    match followed {
                        Followed::Data(data) => stdout().write_all(&data).and_then(|()| stdout().flush())?,
                        Followed::Restart => {
                            writeln!(stderr(), "plait: {path:?} was replaced; starting over")?
                        }
                    }
                }
            }
            Self::Watch { remote, since, idle, json, opening } => {
                let session = opening.open(config, &remote.container).await?;
                let mut watch =
                    session.watch(session.latest().locate(remote.name(), Last::Follow).await?.path)?;
                if let Some(since) = since {
                    let since = session.view_in(since)?;
                    session.view_at(since.clone(), opening.timeout).await?;
                    watch = watch.since(&since);
                }
                while let events @ [_, ..] = &watch.next_batch(idle).await?[..] {
                    stdout().write_all(
                        events.iter().map(|event| describe(event, json)).collect::<String>().as_bytes(),
                    )?;
                }
            }
            Self::Wait { tokens, timeout } => {
                let session = remote::connect(config, ANY_CONTAINER, timeout).await?;
                for token in &tokens {
                    // A site that does not keep the token's own container will never show its writes.
                    if token.position.is_some() && ![session.zone(), ZoneId::EMPTY].contains(&token.zone) {
                        let visit = Session::connect_in(
                            config,
                            token.zone,
                            ANY_CONTAINER,
                            Options::default().timeout,
                        );
                        visit.await.context("cannot wait for the token's container")?;
                    }
                    session.wait_for(token, timeout).await?;
                }
            }
        }
        Ok(())
    }
}

/// Waits until standard output is a pipe that nobody reads. It fails for a file, which cannot be waited on.
async fn reader_has_gone() -> io::Result<()> {
    // SAFETY: nothing closes or replaces standard output while a command runs.
    let output = unsafe { AsyncFd::register_with_interest(stdout(), Interest::ERROR) }?;
    output.ready(Interest::ERROR).await.map(drop)
}

fn describe(Event { path, stat }: &Event, json: bool) -> String {
    let what = if stat.is_some() { "write" } else { "delete" };
    if json {
        let mut value = stat.as_ref().map_or_else(|| show::path_json(path.as_bytes()), show::stat_json);
        value["event"] = what.into();
        return format!("{value}\n");
    }
    let slash = if stat.as_ref().is_some_and(|stat| stat.is_dir()) { "/" } else { "" };
    format!("{what} {}{slash}\n", Escaped(path.as_bytes()))
}

async fn start_of_last_lines(view: &Reader, file: &Stat, mut lines: usize) -> Result<u64> {
    const STEP: u64 = 256 << 10;
    let (path, size) = (&file.path, file.size);
    if lines == 0 {
        return Ok(size);
    }
    // A newline in the last byte starts no line.
    let mut end = size.saturating_sub(1);
    while end > 0 {
        let start = end.saturating_sub(STEP);
        let data = view.read(path, start, Some(end - start)).await?.data;
        for at in (0..data.len()).rev().filter(|&at| data[at] == b'\n') {
            lines -= 1;
            if lines == 0 {
                return Ok(start + at as u64 + 1);
            }
        }
        end = start;
    }
    Ok(0)
}
