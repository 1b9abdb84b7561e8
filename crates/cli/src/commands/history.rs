//! `plait history`, `restore` and `conflicts`.

use std::io::{BufWriter, Write, stdout};

use anyhow::{Context, Result, ensure};
use plait_client::{Changed, Conflict, Last, Session};
use plait_model::Container;
use plait_model::history::{Action, times};
use plait_net::config::ClientConfig;
use serde_json::Value;

use super::read::find;
use crate::remote::{Opening, Remote, When, Writing, parse_container};
use crate::show::{self, Escaped, table, with_progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List who changed a file or a directory's files, and when, oldest first
    History {
        /// CONTAINER or CONTAINER/PATH
        remote: Remote,
        /// Print one JSON object a line
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        opening: Opening,
    },
    /// Bring back what a file or a directory had at an earlier time, and is missing now
    #[command(mut_arg("at", |at| at.required(true)))]
    Restore {
        /// CONTAINER or CONTAINER/PATH
        remote: Remote,
        #[command(flatten)]
        when: When,
        /// Also replace the files that have changed since
        #[arg(long)]
        overwrite: bool,
        #[command(flatten)]
        writing: Writing,
    },
    /// List the files that two sites replaced or changed in place without seeing each other
    Conflicts {
        #[arg(value_parser = parse_container)]
        container: Container,
        /// Print one JSON object a line
        #[arg(long)]
        json: bool,
        /// With --json, also those that are only possible, which the table always has
        #[arg(long)]
        possible: bool,
        #[command(flatten)]
        opening: Opening,
    },
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::History { remote: Remote { container, path, .. }, json, opening } => {
                let session = opening.open(config, &container).await?;
                let changes = session.latest().history_through_links(path.as_bytes()).await?;
                ensure!(
                    !changes.is_empty(),
                    "no such file or directory in the history of {container}: {path:?}"
                );
                if json { print_each(changes.iter().map(describe)) } else { print_table(&changes) }
            }
            Self::Restore { remote, when, overwrite, writing } => {
                let restore = async |session: &Session| {
                    let past = writing.opening.open(config, when.of(&remote.container)?).await?;
                    restore(&past, session, &remote, overwrite).await
                };
                writing.run(config, &remote.container, restore).await
            }
            Self::Conflicts { container, json, possible, opening } => {
                let session = opening.open(config, &container).await?;
                let conflicts = session.latest().conflicts().await?;
                if conflicts.is_empty() && !session.latest().has_container().await? {
                    eprintln!("plait: this site has seen no write to that container");
                }
                match json {
                    true => print_each(
                        conflicts.iter().filter(|it| possible || !it.is_possible).map(describe_conflict),
                    ),
                    false => print_conflicts(&conflicts),
                }
            }
        }
    }
}

async fn restore(past: &Session, session: &Session, remote: &Remote, overwrite: bool) -> Result<()> {
    let view = past.latest();
    let top = find(&view, remote, Last::Keep).await.context("at that time")?;
    let work = async |progress: &_| plait_transfer::restore(&view, top, session, overwrite, progress).await;
    let plait_transfer::Restored { restored, kept } = with_progress(work).await?;
    eprintln!("plait: restored {restored} files, links and directories");
    if kept > 0 {
        eprintln!("plait: kept {kept} that have changed since; --overwrite replaces them");
    }
    Ok(())
}

fn print_each(mut values: impl Iterator<Item = Value>) -> Result<()> {
    let mut out = BufWriter::new(stdout());
    values.try_for_each(|value| writeln!(out, "{value}"))?;
    Ok(out.flush()?)
}

/// Its time, user, site, action, bytes and path.
pub fn cells(Changed { path, time, user, site, action, bytes }: &Changed) -> [String; 6] {
    let change = if *action == Action::Leave { "rename away" } else { action.name() };
    let [user, path] =
        [user.as_deref().unwrap_or("-").as_bytes(), path.as_bytes()].map(|it| Escaped(it).to_string());
    [times::format_stamp(*time), user, site.clone(), change.into(), bytes.to_string(), path]
}

fn print_table<'a>(changes: impl IntoIterator<Item = &'a Changed>) -> Result<()> {
    show::line(table(["TIME", "USER", "SITE", "CHANGE", "BYTES", "PATH"], changes.into_iter().map(cells)))
}

fn describe(Changed { path, time, user, site, action, bytes }: &Changed) -> Value {
    let mut value = show::path_json(path.as_bytes());
    value["time"] = times::format_stamp(*time).into();
    value["time_ns"] = (*time).into();
    value["user"] = user.as_deref().into();
    value["site"] = site.as_str().into();
    value["change"] = action.name().into();
    value["removes"] = action.removes().into();
    value["bytes"] = (*bytes).into();
    value
}

fn print_conflicts(all: &[Conflict]) -> Result<()> {
    let (possible, certain): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_possible);
    if !certain.is_empty() {
        print_table(certain.iter().flat_map(|conflict| &conflict.sides))?;
    }
    if !possible.is_empty() {
        show::line(
            "Possible conflicts, where it is not known whether the later writer had seen the earlier change:",
        )?;
        print_table(possible.iter().flat_map(|conflict| &conflict.sides))?;
    }
    Ok(())
}

fn describe_conflict(Conflict { path, sides, is_possible }: &Conflict) -> Value {
    let mut value = show::path_json(path.as_bytes());
    value["sides"] = sides.iter().map(describe).collect();
    value["possible"] = (*is_possible).into();
    value
}
