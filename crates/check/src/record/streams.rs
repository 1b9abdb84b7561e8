//! Watch and follow. They run before a session's first write, since they show only what is published.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use plait_client::{Followed, View};
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::actor::Actor;
use super::reads::{cut_name, decode_stats};
use crate::Rule;
use crate::history::{Event, File, Scope, Shown, Via};
use crate::layout::{self, LOGS};

const QUIET: Duration = Duration::from_millis(300);

impl Actor {
    /// Logs the state that the events add up to at each cut, and often a listing at that same cut.
    pub async fn watch(&mut self, until: Instant, pace: Duration) -> Result<()> {
        let scope = self.directory_scope();
        let mut watch = self.session.watch(layout::scope_dir(self.round, &scope))?;
        let mut state = BTreeMap::new();
        while self.goes_on(until) {
            let quiet = if self.rng.random() { QUIET } else { Duration::ZERO };
            if let Ok(events) = self.call("watch", watch.next_batch(Some(quiet))).await? {
                for event in events {
                    match event.stat {
                        Some(stat) => state.insert(event.path, stat),
                        None => state.remove(&event.path),
                    };
                }
                if let Some(cut) = watch.reached_early() {
                    let via = Via::Watch { cut: xxh3_64(format!("{cut:?}").as_bytes()) };
                    self.log_answer(via, scope.clone(), decode_stats(self.round, state.values()))?;
                } else if let Some(cut) = watch.reached() {
                    let view = View::from(cut.clone());
                    let answer = decode_stats(self.round, state.values());
                    self.log_answer(Via::Watch { cut: cut_name(&view) }, scope.clone(), answer)?;
                    if self.rng.random() {
                        self.revisit(view, scope.clone()).await?;
                    }
                }
            }
            tokio::time::sleep(pace * 2).await;
        }
        Ok(())
    }

    /// Reads a log, then follows it until it is quiet. By then the follow must have given all that.
    pub async fn follow(&mut self, until: Instant, pace: Duration) -> Result<()> {
        let file = File::Log(self.rng.random_range(..LOGS));
        let mut follow = self.session.follow(layout::path(self.round, file))?;
        let (mut given, mut partial) = (Vec::new(), Vec::new());
        while self.goes_on(until) {
            self.read(Scope::Files(vec![file])).await?;
            let is_quiet = loop {
                match self.call("follow", follow.next(Some(Duration::ZERO))).await? {
                    Ok(Some(Followed::Data(data))) => partial.extend_from_slice(&data),
                    Ok(Some(Followed::Restart)) => {
                        let text =
                            format!("the follow of {file:?} started over, though nothing replaces a log");
                        return self.log(Event::Broke(Rule::Follow, text));
                    }
                    result => break result.is_ok(),
                }
            };
            if is_quiet {
                match layout::payloads(&std::mem::take(&mut partial)) {
                    Ok(stamps) => given.extend(stamps),
                    Err(reason) => {
                        return self.log(Event::Broke(Rule::Follow, format!("{file:?}: {reason}")));
                    }
                }
                let answer = vec![(file, Shown::Appends(given.clone()))];
                self.log_answer(Via::Follow, Scope::Files(vec![file]), Ok(answer))?;
            }
            tokio::time::sleep(pace * 4).await;
        }
        Ok(())
    }
}
