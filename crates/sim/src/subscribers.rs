//! The real client's watches and follows, with what each has been given reported to the oracle.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_client::{Follow, Followed, Result, Stat, Watch};
use plait_model::Path;

use crate::client::path;
use crate::oracle::Sight;
use crate::{Client, Sim};

impl Client {
    pub fn watch(&self, dir: &str) -> Watcher {
        let watch = self.session.watch(dir).expect("the path is valid");
        Watcher { sim: self.sim.clone(), dir: path(dir), watch, known: BTreeMap::new() }
    }

    /// A session may have one follower.
    pub fn follow(&self, name: &str) -> Follower {
        let follow = self.session.follow(name).expect("the path is valid");
        Follower { client: self.clone(), path: path(name), follow, given: Vec::new(), earlier: Vec::new() }
    }
}

pub struct Watcher {
    sim: Sim,
    dir: Path,
    watch: Watch,
    /// What the events so far say exists.
    pub known: BTreeMap<Path, Stat>,
}

impl Watcher {
    /// Takes the next events, and says how many there were.
    pub async fn step(&mut self, quiet: Duration) -> Result<usize> {
        let events = self.watch.next_batch(Some(quiet)).await?;
        for event in &events {
            match &event.stat {
                Some(stat) => self.known.insert(event.path.clone(), stat.clone()),
                None => self.known.remove(&event.path),
            };
        }
        let (cut, early) = (self.watch.reached().cloned(), self.watch.reached_early().cloned());
        if cut.is_some() || early.is_some() {
            let reached = Sight { view: cut.unwrap_or_default().into(), early };
            self.sim.world().oracle.watched(&self.dir, &reached, &self.known);
        }
        Ok(events.len())
    }
}

pub struct Follower {
    client: Client,
    path: Path,
    follow: Follow,
    /// The bytes since the file was last replaced.
    pub given: Vec<u8>,
    /// Those before.
    earlier: Vec<u8>,
}

impl Follower {
    /// Takes bytes until none have come for `quiet`.
    pub async fn catch_up(&mut self, quiet: Duration) -> Result<()> {
        while let Some(followed) = self.follow.next(Some(quiet)).await? {
            match followed {
                Followed::Restart => self.earlier.append(&mut self.given),
                Followed::Data(data) => self.given.extend(data),
            }
        }
        self.client.sim.world().oracle.followed(self.client.number, &self.path, &self.given, &self.earlier);
        Ok(())
    }
}
