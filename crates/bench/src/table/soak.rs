//! Writes and deletes many times what a small cluster holds, while its nodes crash and restart.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use plait_dev::{Cluster, Options, Program};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::churn::{Churn, FILES, Progress};
use super::footprint::{disk_use, largest_node_bytes};
use super::site::Site;
use crate::limit::COPIES;
use crate::{Figure, Pool};

const WINDOW: Duration = Duration::from_secs(2);
/// The cluster has settled once its disks have not shrunk for this long.
const STILL: Duration = Duration::from_secs(15);
const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Soak {
    /// A folder for the temporary cluster
    dir: PathBuf,
    /// Each of the nine nodes' disks, in MiB
    #[arg(long, value_name = "N", default_value_t = 256, value_parser = value_parser!(u64).range(16..=1 << 20))]
    disk_mib: u64,
    /// Mount a tmpfs of that size for each node, rather than give it a space limit; needs root
    #[arg(long)]
    tmpfs: bool,
    /// How many times the cluster's capacity to write
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u64).range(1..=1000))]
    times: u64,
    /// Files a second
    #[arg(long, value_name = "R", default_value_t = 5000, value_parser = value_parser!(u64).range(10..=1_000_000))]
    rate: u64,
}

/// A tmpfs, until it is dropped.
struct Mounted(PathBuf);

impl Mounted {
    fn at(dir: &Path, mib: u64) -> Result<Self> {
        std::fs::create_dir_all(dir)?;
        let size = format!("size={mib}m,mode=700");
        let status = Command::new("mount").args(["-t", "tmpfs", "-o", &size, "plait"]).arg(dir).status()?;
        ensure!(status.success(), "cannot mount a tmpfs at {}", dir.display());
        Ok(Self(dir.into()))
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        // It reports its own errors.
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

struct Run<'a> {
    cluster: Cluster,
    sites: Vec<Site>,
    progress: Arc<Progress>,
    print: &'a dyn Fn(Figure) -> Result<()>,
}

impl Soak {
    pub async fn run(
        &self,
        program: Program,
        pool: Pool,
        print: &dyn Fn(Figure) -> Result<()>,
    ) -> Result<()> {
        std::fs::create_dir_all(&self.dir)?;
        let dir = tempfile::Builder::new().prefix("plait-soak-").tempdir_in(&self.dir)?;
        let mut options = Options::default();
        options.settings.retention = Some(WINDOW);
        options.settings.space_limit = (!self.tmpfs).then_some(self.disk_mib << 20);
        let cluster = Cluster::create(dir.path(), &options, program)?.down_on_drop();
        let nodes = cluster.nodes()?;
        let mount = |node: &String| Mounted::at(&cluster.data_dir(node), self.disk_mib);
        let _disks = nodes.iter().filter(|_| self.tmpfs).map(mount).collect::<Result<Vec<_>>>()?;
        cluster.up()?;

        let capacity =
            (((nodes.len() as u64 * self.disk_mib) << 20) as f64 / COPIES) as u64 / FILES.size as u64;
        let churn = Churn { writers: 24, rate: self.rate, files: self.times * capacity, live: capacity / 8 };
        let run = Run { sites: Site::all_of(&cluster, &pool)?, cluster, progress: Arc::default(), print };
        run.say("the cluster's capacity", (capacity * FILES.size as u64) as f64 / MIB, "MiB")?;
        let disturb = async {
            for (time, node) in (1..self.times).zip(nodes.iter().cycle().step_by(4)) {
                while run.progress.written.load(Relaxed) < time * capacity {
                    sleep(Duration::from_millis(100)).await;
                }
                run.sample(&format!("{time}x written")).await?;
                block_in_place(|| run.cluster.kill(node).and_then(|()| run.cluster.start(node)))?;
            }
            Ok(())
        };
        tokio::try_join!(churn.run(&run.sites, &run.progress), disturb)?;
        run.sample(&format!("{}x written", self.times)).await?;
        run.conclude(churn.live / churn.writers * churn.writers).await
    }
}

impl Run<'_> {
    fn say(&self, what: impl Into<String>, value: f64, unit: &'static str) -> Result<()> {
        (self.print)(Figure::new(what, value, unit))
    }

    async fn sample(&self, when: &str) -> Result<()> {
        let memory = largest_node_bytes(&self.cluster)?;
        let reader = self.sites[0].connect().await?.view().await?;
        self.say(format!("{when}: all disks"), disk_use(&self.cluster, "")? as f64 / MIB, "MiB")?;
        self.say("  largest node's memory", memory as f64 / MIB, "MiB")?;
        self.say("  entries in a cut", reader.view().map_or(0, |view| view.cut.entries()) as f64, "")
    }

    async fn conclude(&self, live: u64) -> Result<()> {
        let (mut least, mut shrank) = (u64::MAX, Instant::now());
        while shrank.elapsed() < STILL {
            let used = disk_use(&self.cluster, "")?;
            if used < least {
                (least, shrank) = (used, Instant::now());
            }
            sleep(Duration::from_millis(500)).await;
        }
        self.sample("settled").await?;
        let Progress { written, sessions, refused } = &*self.progress;
        let (data, deleted) = ((live * FILES.size as u64) as f64 * COPIES, written.load(Relaxed) - live);
        self.say("  of the disks, the data of the files that exist", data / MIB, "MiB")?;
        self.say("files deleted", deleted as f64, "")?;
        for (what, data) in [("lanes", data), ("index", 0.0)] {
            let each = (disk_use(&self.cluster, what)? as f64 - data) / deleted as f64 / COPIES;
            self.say(format!("  left of each, in each copy of the {what}"), each, "bytes")?;
        }
        self.say("sessions", sessions.load(Relaxed) as f64, "")?;
        self.say("steps that found no room, and waited", refused.load(Relaxed) as f64, "")
    }
}
