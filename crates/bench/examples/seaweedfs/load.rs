//! Writers create files as fast as the other sites take them in. Readers then get other sites' files.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use plait_bench::handoff::Size;
use plait_bench::{Figure, Latency, noise, usage};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::deployment::{Deployment, SITES};
use crate::http::Http;

const WRITERS: usize = 192;
/// Writers wait while this many files are not yet readable at both other sites.
const WINDOW: usize = 4096;
/// One file in this many is followed to the other sites, and stands for them all.
const SAMPLE: u32 = 128;
const ARRIVES_WITHIN: Duration = Duration::from_secs(60);

struct Run {
    size: Size,
    filers: Vec<SocketAddr>,
    end: Instant,
    window: Semaphore,
    acknowledged: AtomicU32,
    /// How many files each writer has made.
    files: [AtomicU32; WRITERS],
    acknowledgements: Mutex<Latency>,
    visibility: Mutex<Latency>,
}

impl Run {
    /// The path and the bytes of a writer's file. The writer is at the site `writer % SITES`.
    fn file(&self, writer: usize, number: u32) -> (String, Vec<u8>) {
        let path = format!("/bench/site{}/task{writer}/part{}/{number}", writer % SITES, number / 256);
        let key = (writer as u64) << 32 | u64::from(number);
        (path, noise::make(key, self.size.bytes(|| Xoshiro256PlusPlus::seed_from_u64(!key).random())))
    }

    async fn write(self: Arc<Self>, writer: usize) -> Result<()> {
        let (mut filer, mut followers) = (Http::connect(self.filers[writer % SITES]).await?, JoinSet::new());
        while Instant::now() < self.end
            && let Ok(turn) = timeout_at(self.end, self.window.acquire()).await
        {
            turn?.forget();
            let number = self.files[writer].fetch_add(1, Relaxed);
            let ((path, data), sent) = (self.file(writer, number), Instant::now());
            filer.put_and_sync(&path, data).await?;
            self.acknowledgements.lock().record(sent.elapsed());
            if self.acknowledged.fetch_add(1, Relaxed) % SAMPLE == SAMPLE - 1 {
                followers.spawn(self.clone().follow(writer, number));
            }
        }
        let arrived = timeout(ARRIVES_WITHIN, followers.join_all()).await;
        arrived.context("a file never reached the other sites")?.into_iter().collect()
    }

    async fn follow(self: Arc<Self>, writer: usize, number: u32) -> Result<()> {
        let ((path, data), acknowledged) = (self.file(writer, number), Instant::now());
        for hop in 1..SITES {
            let mut filer = Http::connect(self.filers[(writer + hop) % SITES]).await?;
            while filer.get(&path).await?.is_none_or(|found| found != data) {
                sleep(Duration::from_millis(20).max(acknowledged.elapsed() / 10)).await;
            }
        }
        self.visibility.lock().record(acknowledged.elapsed());
        self.window.add_permits(SAMPLE as usize);
        Ok(())
    }

    /// Returns how many gets were right. A file that has not arrived yet is not counted.
    async fn read(self: Arc<Self>, reader: usize, end: Instant) -> Result<u32> {
        let (mut filer, mut gets) = (Http::connect(self.filers[reader % SITES]).await?, 0);
        while Instant::now() < end {
            let writer = rand::random_range(0..WRITERS);
            let files = self.files[writer].load(Relaxed);
            if writer % SITES != reader % SITES && files > 0 {
                let (path, data) = self.file(writer, rand::random_range(0..files));
                let Some(found) = filer.get(&path).await? else { continue };
                ensure!(found == data, "{path} has the wrong bytes");
                gets += 1;
            }
        }
        Ok(gets)
    }
}

pub async fn measure(deployment: &Deployment, size: Size, time: Duration) -> Result<Vec<Figure>> {
    let cpu_s = || deployment.pids().filter_map(usage::sample).map(|(cpu_s, _)| cpu_s).sum::<f64>();
    let (cpu_before, began) = (cpu_s(), Instant::now());
    let run = Arc::new(Run {
        size,
        filers: deployment.filers.clone(),
        end: began + time,
        window: Semaphore::new(WINDOW),
        acknowledged: 0.into(),
        files: [const { AtomicU32::new(0) }; WRITERS],
        acknowledgements: Mutex::default(),
        visibility: Mutex::default(),
    });
    let writers: JoinSet<_> = (0..WRITERS).map(|writer| run.clone().write(writer)).collect();
    sleep_until(run.end).await;
    let (writes, cpu_s) = (f64::from(run.acknowledged.load(Relaxed)), cpu_s() - cpu_before);
    writers.join_all().await.into_iter().collect::<Result<()>>()?;

    let (reading, began) = (time / 4, Instant::now());
    let readers: JoinSet<_> = (0..WRITERS).map(|reader| run.clone().read(reader, began + reading)).collect();
    let gets = readers.join_all().await.into_iter().sum::<Result<u32>>()?;
    let figure = |what, value, unit| Figure::new(format!("SeaweedFS, {}: {what}", size.name()), value, unit);
    Ok(vec![
        figure("sustained writes", writes / time.as_secs_f64(), "/s"),
        figure("ack p99", run.acknowledgements.lock().ms(0.99), "ms"),
        figure("visibility p99", run.visibility.lock().ms(0.99), "ms"),
        figure("per server CPU-s", writes / cpu_s, ""),
        figure("verified gets", f64::from(gets) / reading.as_secs_f64(), "/s"),
    ])
}
