//! The workload's reads.

use anyhow::Result;
use plait_client::{Error, Reader, Stat, View};
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::actor::{Actor, REMOTE_PATIENCE};
use super::exchange::{Note, Subject};
use crate::Rule;
use crate::history::{Event, File, Read, Round, Scope, Shown, Step, Via};
use crate::layout::{self, BUCKETS, LOGS, REGISTERS, SHEETS};

/// The files that a read showed, or how its answer was garbled.
pub type Answer = Result<Vec<(File, Shown)>, String>;

pub fn cut_name(view: &View) -> u64 {
    xxh3_64(view.to_string().as_bytes())
}

/// Directories, which mounts make, are no part of the history.
pub fn decode_stats<'a>(round: Round, stats: impl Iterator<Item = &'a Stat>) -> Answer {
    let decode = |stat: &Stat| {
        let file = layout::parse_path(round, stat.path.as_bytes())?;
        Ok((file, layout::decode(file, stat, None)?))
    };
    stats.filter(|stat| !stat.is_dir()).map(decode).collect()
}

async fn get(reader: &Reader, round: Round, files: &[File]) -> Result<Answer, Error> {
    let paths: Vec<_> = files.iter().map(|file| layout::path(round, *file)).collect();
    let contents = reader.read_many(paths, 0, None).await?;
    let present = files.iter().zip(contents).filter_map(|(file, content)| Some((*file, content?)));
    Ok(present
        .map(|(file, content)| Ok((file, layout::decode(file, &content.stat, Some(&content.data))?)))
        .collect())
}

/// A whole round takes several calls, so it needs a reader with a fixed view.
pub async fn fetch(reader: &Reader, round: Round, scope: &Scope) -> Result<Answer, Error> {
    if let Scope::Files(files) = scope {
        if files.iter().all(|file| matches!(file, File::Register(_))) && rand::random_ratio(1, 3) {
            let stats = reader.stat_many(files.iter().map(|file| layout::path(round, *file))).await?;
            return Ok(decode_stats(round, stats.iter().flatten()));
        }
        return get(reader, round, files).await;
    }
    let is_recursive = *scope != Scope::Registers || rand::random();
    let stats = reader.list(layout::scope_dir(round, scope), is_recursive)?.collect().await?;
    if !stats.is_sorted_by(|a, b| a.path < b.path) {
        return Ok(Err(format!("a listing of {scope:?} is not sorted by path, or repeats one")));
    }
    if *scope != Scope::Round {
        return Ok(decode_stats(round, stats.iter()));
    }
    match files_among(round, &stats) {
        Ok(files) => get(reader, round, &files).await,
        Err(reason) => Ok(Err(reason)),
    }
}

fn files_among(round: Round, stats: &[Stat]) -> Result<Vec<File>, String> {
    let files = stats.iter().filter(|stat| !stat.is_dir());
    files.map(|stat| layout::parse_path(round, stat.path.as_bytes())).collect()
}

/// A whole round, in which a file whose bytes are declared lost counts as absent. So it passes only if it might be.
pub async fn fetch_what_is_left(reader: &Reader, round: Round) -> Result<Answer, Error> {
    let stats = reader.list(layout::scope_dir(round, &Scope::Round), true)?.collect().await?;
    let mut left = Vec::new();
    for file in files_among(round, &stats).unwrap_or_default() {
        match get(reader, round, &[file]).await {
            Err(Error::Lost(_)) => {}
            answer => left.push(answer?),
        }
    }
    Ok(left.into_iter().collect::<Result<Vec<_>, _>>().map(|files| files.concat()))
}

/// Whether a range of a file is that part of the whole, at a fixed view.
async fn range_agrees(reader: &Reader, path: &str) -> Result<bool, Error> {
    let Some(whole) = reader.read_many([path], 0, None).await?.pop().flatten() else { return Ok(true) };
    let size = whole.data.len();
    let (offset, len) = (rand::random_range(..=size), rand::random_range(..=size));
    let part = reader.read_many([path], offset as u64, Some(len as u64)).await?.pop().flatten();
    Ok(part.is_some_and(|part| {
        part.stat == whole.stat && part.data == whole.data[offset..size.min(offset + len)]
    }))
}

impl Actor {
    pub fn log_answer(&self, via: Via, scope: Scope, answer: Answer) -> Result<()> {
        match answer {
            Ok(mut files) => {
                files.sort_by_key(|(file, _)| *file);
                self.step(Step::Read(Read { via, scope, files }))
            }
            Err(reason) => self.log(Event::Broke(Rule::Intact, format!("{reason} (read by {via:?})"))),
        }
    }

    /// Returns whether it got an answer.
    pub async fn read_at(&mut self, reader: &Reader, via: Via, scope: Scope) -> Result<bool> {
        let Ok(answer) = self.call("read", fetch(reader, self.round, &scope)).await? else {
            return Ok(false);
        };
        self.log_answer(via, scope, answer).map(|()| true)
    }

    pub async fn read(&mut self, scope: Scope) -> Result<()> {
        self.read_at(&self.session.latest(), Via::Latest, scope).await.map(drop)
    }

    pub fn directory_scope(&mut self) -> Scope {
        match (self.rng.random_range(0..4), self.tree) {
            (0, Some((_, tree, _))) => Scope::Bucket(tree.bucket),
            (0 | 1, _) => Scope::Bucket(self.rng.random_range(..BUCKETS)),
            _ => Scope::Registers,
        }
    }

    fn any_scope(&mut self) -> Scope {
        if self.rng.random_ratio(1, 3) {
            return self.directory_scope();
        }
        let all = (0..REGISTERS)
            .map(File::Register)
            .chain((0..LOGS).map(File::Log))
            .chain((0..SHEETS).map(File::Sheet));
        let count = self.rng.random_range(1..=5);
        Scope::Files(all.sample(&mut self.rng, count))
    }

    pub async fn read_latest(&mut self) -> Result<()> {
        let scope = self.any_scope();
        self.read(scope).await
    }

    /// Reads at a fixed view, and offers its cut string to others.
    pub async fn pin(&mut self) -> Result<()> {
        let (session, scope) = (self.session.clone(), self.any_scope());
        let Ok(reader) = self.call("view", session.view()).await? else { return Ok(()) };
        if let Scope::Files(files) = &scope {
            let path = layout::path(self.round, files[0]);
            if self.call("read", range_agrees(&reader, &path)).await? == Ok(false) {
                self.log(Event::Broke(Rule::Intact, format!("a range of {path} differs from the whole")))?;
            }
        }
        let Some(view) = reader.view() else {
            // An early view has no string.
            return self.read_at(&reader, Via::Latest, scope).await.map(drop);
        };
        if self.read_at(&reader, Via::Pin { cut: cut_name(view) }, scope.clone()).await? {
            self.process
                .exchange
                .post(Note { round: self.round, subject: Subject::Cut(view.to_string(), scope) });
        }
        Ok(())
    }

    pub async fn revisit(&mut self, view: View, scope: Scope) -> Result<()> {
        let (session, cut) = (self.session.clone(), cut_name(&view));
        self.log(Event::Revisiting { cut })?;
        if let Ok(reader) = self.call("view_at", session.view_at(view, REMOTE_PATIENCE)).await? {
            self.read_at(&reader, Via::Revisit { cut }, scope).await?;
        }
        Ok(())
    }
}
