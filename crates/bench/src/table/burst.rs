//! A burst of four times a thin link, for a remote reader of part of it: with early views, and without.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::channel::mpsc;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use plait_client::{Options, Session};

use super::rig::Rig;
use super::site::{CONTAINER, PATIENCE, Site};
use super::thin::{LINK_BYTES, LINK_MBIT};
use crate::{Latency, noise};

const PERCENTS: [u64; 3] = [1, 10, 100];

/// Numbered files that are written at an even pace.
#[derive(Clone, Copy)]
struct Output {
    dir: &'static str,
    sizes: (u64, u64),
    count: u64,
    began: Instant,
    time: Duration,
}

/// Spreads consecutive numbers evenly over `0..range`.
fn scatter(number: u64, range: u64) -> u64 {
    ((number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * range) >> 32
}

impl Output {
    fn new(dir: &'static str, sizes: (u64, u64), bytes_per_s: f64, time: Duration) -> Self {
        let count = (bytes_per_s * time.as_secs_f64()) as u64 / u64::midpoint(sizes.0, sizes.1);
        Self { dir, sizes, count, began: Instant::now(), time }
    }

    fn due(self, number: u64) -> Instant {
        self.began + self.time.mul_f64(number as f64 / self.count as f64)
    }

    fn path(self, number: u64) -> String {
        format!("{}/{number}", self.dir)
    }

    fn data(self, number: u64) -> Vec<u8> {
        noise::make(number, (self.sizes.0 + scatter(number * 7, self.sizes.1 - self.sizes.0)) as usize)
    }

    async fn write(self, site: &Site, writers: &[Session]) -> Result<()> {
        let file = move |number| (self.path(number), self.data(number));
        site.put_paced(writers, self.count, move |number| self.due(number), file).await?;
        site.with_each(writers, |session, _| async move { Ok(session.close().await?) }).await.map(drop)
    }

    /// Watches for every name and verifies a share of the files. Gives the lags of names and of bytes.
    async fn read(self, session: &Session, percent: u64) -> Result<(Latency, Latency)> {
        let ((chosen, wanted), mut names, mut bytes) =
            (mpsc::unbounded(), Latency::default(), Latency::default());
        let watching = async {
            let (chosen, mut watch) = (chosen, session.watch(self.dir)?);
            while names.count() < self.count {
                for event in watch.next_batch(None).await? {
                    let name = event.path.as_bytes().rsplit(|&byte| byte == b'/').next();
                    let number = str::from_utf8(name.unwrap_or_default())?.parse()?;
                    names.record(self.due(number).elapsed());
                    if scatter(number, 100) < percent {
                        chosen.unbounded_send(number)?;
                    }
                }
            }
            anyhow::Ok(())
        };
        let get = async |numbers: Vec<u64>| {
            let files = session.latest().get_many(numbers.iter().map(|&number| self.path(number))).await?;
            for (&number, data) in numbers.iter().zip(files) {
                ensure!(
                    data.context("a file is missing")? == self.data(number),
                    "file {number} has wrong bytes"
                );
            }
            Ok(numbers)
        };
        let getting = async {
            let mut got = wanted.ready_chunks(32).map(get).buffer_unordered(4);
            while let Some(numbers) = got.try_next().await? {
                numbers.into_iter().for_each(|number| bytes.record(self.due(number).elapsed()));
            }
            Ok(())
        };
        tokio::try_join!(watching, getting)?;
        Ok((names, bytes))
    }
}

/// One burst from Arden to Brisk, with a reader for each of `percents`, beside a light ordinary pair.
async fn measure(rig: &Rig<'_>, what: &str, writers: u64, early: bool, percents: &[u64]) -> Result<()> {
    let cluster = rig.two_sites(vec![150.0], Some(LINK_MBIT.into()))?;
    let (arden, brisk, time) = (cluster.site("arden")?, cluster.site("brisk")?, rig.window());
    let open = |early| {
        let options = Options { timeout: PATIENCE, early, ..Options::default() };
        Session::connect_with(&brisk.config, CONTAINER, options)
    };
    let (readers, bystander) =
        (try_join_all(percents.iter().map(|_| open(early))).await?, open(false).await?);
    let (writers, light_writer) = (arden.sessions(writers).await?, arden.sessions(1).await?);
    let burst = Output::new("burst", (4 << 10, 64 << 10), 4.0 * LINK_BYTES, time);
    let light = Output::new("light", (4 << 10, 4 << 10), LINK_BYTES / 50.0, time);
    let (lags, (_, beside), (all, _), ..) = tokio::try_join!(
        try_join_all(readers.iter().zip(percents).map(|(reader, &percent)| burst.read(reader, percent))),
        light.read(&bystander, 100),
        burst.read(&bystander, 0),
        burst.write(&arden, &writers),
        light.write(&arden, &light_writer),
    )?;
    let what = format!("a burst from {what}, {} views", if early { "early" } else { "ordinary" });
    for (percent, (names, bytes)) in percents.iter().zip(lags) {
        rig.say(format!("{what}, reading {percent}%: lag of names, most"), names.ms(1.0), "ms")?;
        rig.say("  lag of bytes, p50", bytes.ms(0.5), "ms")?;
        rig.say("  lag of bytes, p99", bytes.ms(0.99), "ms")?;
    }
    rig.say("  an ordinary reader of a light writer: lag p99", beside.ms(0.99), "ms")?;
    rig.say("  an ordinary reader of the burst: lag, most", all.ms(1.0), "ms")
}

pub async fn compare(rig: &Rig<'_>, what: &str, writers: u64) -> Result<()> {
    // Ordinary readers add nothing to the link, so they share a burst.
    measure(rig, what, writers, false, &PERCENTS).await?;
    for percent in PERCENTS {
        measure(rig, what, writers, true, &[percent]).await?;
    }
    Ok(())
}
