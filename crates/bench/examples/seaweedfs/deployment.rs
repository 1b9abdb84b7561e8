//! Three sites on loopback. Each has a master, two volume servers that both hold every file, and a filer.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use async_process::{Child, Command};
use plait_dev::{ports, wan};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::http::Http;

pub const SITES: usize = 3;
/// The other sites are joined through the first, since `filer.sync` must not form a loop.
const ROUND_TRIPS_MS: [(usize, u64); 2] = [(1, 40), (2, 90)];
const STARTS_WITHIN: Duration = Duration::from_secs(90);

#[derive(Clone, Copy)]
struct Server {
    http: SocketAddr,
    grpc: SocketAddr,
}

impl Server {
    /// As SeaweedFS writes it.
    fn address(self) -> String {
        format!("{}.{}", self.http, self.grpc.port())
    }
}

/// Dropping it ends its processes and deletes their files.
pub struct Deployment {
    pub filers: Vec<SocketAddr>,
    processes: Vec<Child>,
    weed: PathBuf,
    dir: TempDir,
}

impl Deployment {
    pub async fn start(weed: &Path, dir: &Path) -> Result<Self> {
        let dir = tempfile::tempdir_in(dir.canonicalize().with_context(|| format!("cannot use {dir:?}"))?)?;
        // Each process starts in a folder of its own.
        let weed = if weed.components().count() > 1 { std::path::absolute(weed)? } else { weed.into() };
        let mut this = Self { filers: Vec::new(), processes: Vec::new(), weed, dir };
        let mut filers = Vec::new();
        for _ in 0..SITES {
            filers.push(this.start_site().await?);
        }
        for (site, round_trip_ms) in ROUND_TRIPS_MS {
            this.copy(filers[0], filers[site], Duration::from_millis(round_trip_ms))?;
            this.copy(filers[site], filers[0], Duration::from_millis(round_trip_ms))?;
        }
        this.filers = filers.iter().map(|filer| filer.http).collect();
        for (site, &filer) in this.filers.iter().enumerate() {
            let path = format!("/bench/site{site}/ready");
            Http::connect(filer).await?.put_and_sync(&path, b"ready".into()).await?;
            for &other in &this.filers {
                await_page(other, &path).await?;
            }
        }
        Ok(this)
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().map(Child::id)
    }

    async fn start_site(&mut self) -> Result<Server> {
        let master = self.serve("master -mdir=. -peers=none -telemetry=false -defaultReplication=001")?;
        await_page(master.http, "/cluster/status").await?;
        let led = format!("-master={}", master.address());
        for _ in 0..2 {
            self.serve(&format!("volume {led} -dir=. -max=64 -index=memory"))?;
        }
        let filer = self.serve(&format!("filer {led} -defaultStoreDir=. -localSocket=filer.sock"))?;
        // A new master would make writers wait before it added volumes by itself.
        await_page(master.http, "/vol/grow?replication=001&count=4").await?;
        await_page(filer.http, "/").await?;
        Ok(filer)
    }

    /// The copier runs at the receiving site.
    fn copy(&mut self, from: Server, to: Server, round_trip: Duration) -> Result<()> {
        let far = self.claim()?;
        wan::delay(far.http, from.http, round_trip)?;
        wan::delay(far.grpc, from.grpc, round_trip)?;
        self.spawn(&format!(
            "filer.sync -isActivePassive -a={} -a.filerProxy -a.path=/bench -b={} -b.path=/bench \
             -concurrency=1024 -chunkConcurrency=1024",
            far.address(),
            to.address()
        ))
    }

    fn claim(&self) -> Result<Server> {
        let addresses = ports::claim(self.dir.path(), 2)?;
        Ok(Server { http: addresses[0], grpc: addresses[1] })
    }

    fn serve(&mut self, words: &str) -> Result<Server> {
        let server = self.claim()?;
        let (ip, http, grpc) = (server.http.ip(), server.http.port(), server.grpc.port());
        self.spawn(&format!("{words} -ip={ip} -ip.bind={ip} -port={http} -port.grpc={grpc}"))?;
        Ok(server)
    }

    /// The environment is cleared, so that no proxy or cloud setting applies.
    fn spawn(&mut self, words: &str) -> Result<()> {
        let home = self.dir.path().join(self.processes.len().to_string());
        fs::create_dir(&home)?;
        let log = File::create(home.join("log"))?;
        let mut command = Command::new(&self.weed);
        command.arg("-logtostderr=true").args(words.split(' ')).current_dir(&home).kill_on_drop(true);
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.envs([("HOME", &home), ("TMPDIR", &home)]);
        command.envs([("GOGC", "800"), ("GOMAXPROCS", "8"), ("AWS_EC2_METADATA_DISABLED", "true")]);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.processes.push(command.spawn().with_context(|| format!("cannot run {:?}", self.weed))?);
        Ok(())
    }
}

async fn await_page(server: SocketAddr, path: &str) -> Result<()> {
    let began = Instant::now();
    loop {
        let page = async { Http::connect(server).await?.get(path).await?.context("it is not found") };
        match page.await {
            Err(_) if began.elapsed() < STARTS_WITHIN => sleep(Duration::from_millis(100)).await,
            page => return page.map(drop).with_context(|| format!("{server} does not serve {path}")),
        }
    }
}
