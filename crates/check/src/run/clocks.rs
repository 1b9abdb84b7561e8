//! Wrong wall clocks, by running a node under libfaketime.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use plait_dev::{Cluster, Program};
use rand::prelude::*;

use super::Fault;
use super::nemesis::Nemesis;
use crate::log;

pub fn library() -> Result<PathBuf> {
    let path =
        PathBuf::from(format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH));
    ensure!(path.exists(), "{} is missing; it is in Debian's libfaketime", path.display());
    Ok(path)
}

fn setting(name: &str, value: impl Into<OsString>) -> OsString {
    [name.into(), "=".into(), value.into()].into_iter().collect::<OsString>()
}

/// libfaketime 0.9.10 makes these two files whatever its settings say, and removes them only at a clean exit.
/// A process that has started has them open, and needs their names no more.
fn unlink_shared_memory(pid: u32) -> io::Result<()> {
    ["faketime_shm", "sem.faketime_sem"].into_iter().try_for_each(|name| {
        match std::fs::remove_file(format!("/dev/shm/{name}_{pid}")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    })
}

/// A clock that some nodes share.
pub struct Skew {
    file: PathBuf,
    hours: i32,
}

impl Skew {
    fn set(&self) -> io::Result<()> {
        let draft = self.file.with_extension("new");
        std::fs::write(&draft, format!("{:+}h\n", self.hours))?;
        std::fs::rename(&draft, &self.file)
    }
}

impl Nemesis<'_> {
    /// Restarts one node, or all at a site, with a clock that is hours ahead or behind, then steps that
    /// clock back. It stays wrong until the node's next restart.
    pub async fn skew_clock(&mut self, site: &str, node: String) -> Result<()> {
        let nodes = self.one_or_all(site, node)?;
        self.announce(Fault::Clock, &nodes.join(" "))?;
        self.cluster.kill_all(&nodes)?;
        let mut skew = self.start_skewed(&nodes)?;
        self.hold().await;
        skew.hours -= self.rng.random_range(1..6);
        eprintln!("    then {:+} h", skew.hours);
        skew.set()?;
        self.hold().await;
        Ok(())
    }

    pub fn start_skewed(&mut self, nodes: &[String]) -> Result<Skew> {
        let hours = self.rng.random_range(1..6) * if self.rng.random() { 1 } else { -1 };
        let skew = Skew { file: self.cluster.dir().join(format!("{}.clock", log::now())), hours };
        eprintln!("    the clock is at {hours:+} h");
        skew.set()?;
        let plain = self.program.command();
        let settings = [
            setting("LD_PRELOAD", library()?),
            setting("FAKETIME_TIMESTAMP_FILE", &skew.file),
            setting("FAKETIME_CACHE_DURATION", "1"),
            setting("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            setting("FAKETIME_DISABLE_SHM", "1"),
            setting("NO_FAKE_STAT", "1"),
        ];
        let skewed = Program::new("env")
            .with_args(settings)
            .with_args([plain.get_program()])
            .with_args(plain.get_args());
        let started = Cluster::open(self.cluster.dir(), skewed)?.start_all(nodes);
        for node in nodes {
            self.cluster.pid(node)?.map(unlink_shared_memory).transpose()?;
        }
        started.map(|()| skew)
    }
}
