//! The console's views of containers, files, their history and their conflicts.

use std::collections::HashMap;

use anyhow::Result;
use bytesize::ByteSize;
use maud::{Html, html};
use plait_client::{Changed, Kind, Last, Path, Reader, Session, Stat};
use plait_model::history::times;
use plait_model::{Container, path};

use super::page::{Links, table};
use crate::commands::{history, read};
use crate::remote::{Remote, file_name};
use crate::show::{self, Escaped};

const ROWS: usize = 500;
const HEADINGS: [&str; 6] = ["Time", "User", "Site", "Change", "Bytes", "Path, as it was then"];

pub async fn containers(links: &Links, session: &Session) -> Result<Html> {
    let row = |name: &Container| html! { td { a href=(links.to("files", name, b"")) { (name) } } };
    Ok(table(&["Container"], session.containers().await?.iter().map(row)))
}

pub async fn entry(links: &Links, reader: &Reader, remote: &Remote) -> Result<Html> {
    let stat = read::find(reader, remote, Last::Keep).await?;
    let remote = &Remote { path: stat.path.clone(), ..remote.clone() };
    if stat.is_dir() {
        return listing(links, reader, remote, None).await;
    }
    let target = if stat.kind == Kind::Symlink { Some(reader.read_link(&stat.path).await?) } else { None };
    let changes = reader.history(&stat.path).await?;
    Ok(html! {
        (trail(links, remote))
        dl {
            dt { "Kind" } dd { (show::kind(stat.kind)) }
            dt { "Size" } dd { (stat.size) " bytes" }
            dt { "Mode" } dd { (format!("{:04o}", stat.mode)) }
            dt { "Modified" } dd { (show::time(stat.mtime)) }
            @if let Some(target) = target { dt { "Target" } dd { (Escaped(&target)) } }
            @for (key, value) in &stat.meta { dt { (Escaped(key.as_bytes())) } dd { (Escaped(value.as_bytes())) } }
        }
        @if stat.kind == Kind::File { a href=(links.to("download", &remote.container, stat.path.as_bytes())) { "Download" } }
        h2 { "History" }
        (latest_changes(links, remote, &changes))
    })
}

/// The entries that follow `last` in its directory.
pub async fn next_page(links: &Links, reader: &Reader, last: &Remote) -> Result<Html> {
    let path =
        Path::dir(path::ancestors(last.path.as_bytes()).max_by_key(|dir| dir.len()).unwrap_or_default())?;
    listing(links, reader, &Remote { path, ..last.clone() }, Some(last.path.clone())).await
}

async fn listing(links: &Links, reader: &Reader, dir: &Remote, after: Option<Path>) -> Result<Html> {
    let (mut listing, mut entries) = (reader.list(&dir.path, false)?.resume(after, ROWS + 1), Vec::new());
    while entries.len() <= ROWS
        && let Some(stat) = listing.next().await?
    {
        entries.push(stat);
    }
    let row = |stat: &Stat| {
        let (name, address) =
            (Escaped(file_name(&stat.path)), links.to("files", &dir.container, stat.path.as_bytes()));
        html! {
            @if stat.is_dir() {
                td colspan="3" { a href=(address) { (name) "/" } }
            } @else {
                td { a href=(address) { (name) } } td { (ByteSize(stat.size)) } td { (show::time(stat.mtime)) }
            }
        }
    };
    Ok(html! {
        (trail(links, dir))
        p.actions {
            a href=(links.to("history", &dir.container, dir.path.as_bytes())) { "History, with deleted files" }
            a href=(links.to("conflicts", &dir.container, b"")) { "Conflicts" }
        }
        (table(&["Name", "Size", "Modified"], entries.iter().take(ROWS).map(row)))
        @if entries.len() > ROWS {
            p { a href=(links.to("after", &dir.container, entries[ROWS - 1].path.as_bytes())) { "Next page" } }
        }
    })
}

/// The page that ends with the `count`th change. It counts from the oldest, so that new ones move no page.
pub async fn history(links: &Links, reader: &Reader, remote: &Remote, count: usize) -> Result<Html> {
    let mut changes = reader.history(&remote.path).await?;
    changes.truncate(count);
    Ok(html! { (trail(links, remote)) h2 { "History" } (latest_changes(links, remote, &changes)) })
}

pub async fn conflicts(links: &Links, reader: &Reader, remote: &Remote) -> Result<Html> {
    let (possible, all): (Vec<_>, Vec<_>) =
        reader.conflicts().await?.into_iter().partition(|it| it.is_possible);
    let row = |side: &Changed| {
        let then = state(links, remote, side, &format!("{}@{}", times::format_stamp(side.time), side.site));
        html! { (cells(side)) td { a href=(then) { (Escaped(side.path.as_bytes())) } } }
    };
    Ok(html! {
        (trail(links, remote))
        h2 { "Conflicts: " (all.len()) }
        (table(&HEADINGS, all.iter().take(ROWS).flat_map(|conflict| &conflict.sides).map(row)))
        p { code { "plait cat PATH --at TIME --side SITE" } " gives one side's version, and " code { "plait conflicts" } " lists them all" @if !possible.is_empty() { ", and " (possible.len()) " that are only possible" } "." }
    })
}

/// The last page of `all`, newest first. History may have lost the state just after an old change, and still have that
/// before the next, so each leads to both.
fn latest_changes(links: &Links, remote: &Remote, all: &[Changed]) -> Html {
    let mut last = HashMap::new();
    let had_files: Vec<_> = all
        .iter()
        .map(|it| last.insert(&it.path, it.action).is_some_and(|earlier| !earlier.removes()))
        .collect();
    let row = |(change, had_file): (&Changed, bool)| {
        let state = |time| state(links, remote, change, &times::format_stamp(time));
        let (path, before) = (Escaped(change.path.as_bytes()), state(change.time.saturating_sub(1)));
        html! {
            (cells(change))
            td {
                @if !change.action.removes() {
                    a href=(state(change.time)) { (path) }
                    @if had_file { " (" a href=(before) { "before" } ")" }
                } @else if had_file { a href=(before) { (path) } } @else { (path) }
            }
        }
    };
    let earlier = format!("history-{}", all.len().saturating_sub(ROWS));
    html! {
        (table(&HEADINGS, all.iter().zip(had_files).rev().take(ROWS).map(row)))
        @if all.len() > ROWS {
            p { a href=(links.to(&earlier, &remote.container, remote.path.as_bytes())) { "Earlier changes" } }
        }
        p { code { "plait restore PATH --at TIME" } " brings files back. Give a time before the first delete." }
    }
}

/// The address of the changed path's page at a moment.
fn state(links: &Links, remote: &Remote, change: &Changed, moment: &str) -> String {
    links.to("files", format!("{}@@{moment}", remote.container.container), change.path.as_bytes())
}

/// All but the path.
fn cells(change: &Changed) -> Html {
    let [cells @ .., _] = history::cells(change);
    html! { @for cell in cells { td { (cell) } } }
}

/// The path, with a link for each directory above it.
fn trail(links: &Links, Remote { container, path, .. }: &Remote) -> Html {
    let mut end = 0;
    let parts = path.as_bytes().split_inclusive(|&byte| byte == b'/').map(|part| {
        end += part.len();
        (part, &path.as_bytes()[..end])
    });
    html! {
        h1 {
            a href=(links.to("files", container, b"")) { (container) "/" }
            @for (part, upto) in parts { a href=(links.to("files", container, upto)) { (Escaped(part)) } }
        }
    }
}
