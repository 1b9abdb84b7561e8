//! Times any S3 store: small puts and gets, listings and large objects. Every answer is checked.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::BodyExt;
use plait_dev::{S3Client, S3Settings};
use rand::prelude::*;
use rand_distr::Zipf;
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action};

use crate::{Figure, Latency, Pool, fresh_name, noise};

const SMALL: usize = 4 << 10;
const LARGE: usize = 64 << 20;
const LARGE_AT_ONCE: usize = 8;
/// Each client of the small puts has a folder of its own, of which so many are listed.
const LISTED: usize = 16;

#[derive(Clone, clap::Args)]
pub struct Settings {
    /// The store's endpoints and keys, in the form of a dev cluster's SITE.s3.env
    env_file: PathBuf,
    /// Connections that each make one request after another
    #[arg(long, value_name = "N", default_value_t = 192, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    /// How long they put, and how long they get
    #[arg(long, value_name = "S", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
}

struct Store {
    settings: S3Settings,
    /// Makes the bytes of each run new.
    salt: u64,
}

/// A folder, and a number in it.
type Name = (usize, u64);

struct Client {
    store: Arc<Store>,
    number: usize,
    http: S3Client,
}

async fn send<'a>(http: &mut S3Client, action: impl S3Action<'a>, body: Bytes) -> Result<Bytes> {
    let response = http.send(action, body).await?;
    ensure!(response.status().is_success(), "{}: {:?}", response.status(), response.body());
    Ok(response.into_body())
}

fn key((folder, number): Name) -> String {
    format!("run/{folder:05}/{number:09}")
}

impl Store {
    fn access(&self, client: usize) -> (&Bucket, Option<&Credentials>) {
        let S3Settings { endpoints, credentials } = &self.settings;
        (&endpoints[client % endpoints.len()], Some(credentials))
    }

    fn bytes(&self, (folder, number): Name, len: usize) -> Bytes {
        noise::make(self.salt ^ (folder as u64) << 40 ^ number, len).into()
    }
}

impl Client {
    async fn put(&mut self, name: Name, data: Bytes) -> Result<()> {
        let (bucket, credentials) = self.store.access(self.number);
        send(&mut self.http, bucket.put_object(credentials, &key(name)), data).await.map(drop)
    }

    async fn get(&mut self, name: Name, expected: Bytes) -> Result<()> {
        let ((bucket, credentials), key) = (self.store.access(self.number), key(name));
        let mut response = self.http.start(bucket.get_object(credentials, &key), Bytes::new()).await?;
        ensure!(response.status().is_success(), "{key}: {}", response.status());
        let mut rest = Some(&expected[..]);
        while let Some(frame) = response.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            rest = rest.and_then(|rest| rest.strip_prefix(&data[..]));
        }
        ensure!(rest.is_some_and(<[u8]>::is_empty), "{key} has wrong bytes");
        Ok(())
    }

    /// Lists the first keys of the bucket, which must be these. Only the requests are timed.
    async fn list(&mut self, names: impl Iterator<Item = Name>) -> Result<Latency> {
        let (bucket, credentials) = self.store.access(self.number);
        let (mut names, mut token, mut latency) = (names.peekable(), None::<String>, Latency::default());
        while names.peek().is_some() {
            let mut action = bucket.list_objects_v2(credentials);
            if latency.count() > 0 {
                action.with_continuation_token(token.context("the listing lacks keys")?);
            }
            let began = Instant::now();
            let page = send(&mut self.http, action, Bytes::new()).await?;
            latency.record(began.elapsed());
            let page = ListObjectsV2::parse_response(str::from_utf8(&page)?)?;
            for (listed, name) in page.contents.iter().zip(&mut names) {
                let is_right =
                    listed.key.replace("%2F", "/") == key(name) && listed.size == Some(SMALL as u64);
                ensure!(is_right, "{} is listed in the place of {}", listed.key, key(name));
            }
            token = page.next_continuation_token;
        }
        Ok(latency)
    }
}

#[derive(Clone)]
enum Work {
    /// Each client fills a folder, from this one on.
    Put(usize),
    /// The first names are the most likely, if there is a distribution.
    Get(Arc<[Name]>, Option<Zipf<f64>>),
}

struct Run<'a> {
    store: Arc<Store>,
    pool: Pool,
    print: &'a dyn Fn(Figure) -> Result<()>,
}

impl Run<'_> {
    fn client(&self, number: usize) -> Client {
        Client { store: self.store.clone(), number, http: S3Client::default() }
    }

    /// Returns how many requests each client made.
    async fn small(&self, what: &str, clients: usize, time: Duration, work: Work) -> Result<Vec<u64>> {
        let began = Instant::now();
        let repeat = |number| {
            let (mut client, work, mut latency) = (self.client(number), work.clone(), Latency::default());
            async move {
                while latency.count() == 0 || began.elapsed() < time {
                    let sent = Instant::now();
                    match &work {
                        Work::Put(first) => {
                            let name = (first + number, latency.count());
                            client.put(name, client.store.bytes(name, SMALL)).await?
                        }
                        Work::Get(names, ranks) => {
                            let rank = ranks.map(|ranks| ranks.sample(&mut rand::rng()) as usize - 1);
                            let name = names[rank.unwrap_or(rand::random_range(..names.len()))];
                            client.get(name, client.store.bytes(name, SMALL)).await?
                        }
                    }
                    latency.record(sent.elapsed());
                }
                Ok(latency)
            }
        };
        let each = self.pool.each(clients, repeat).await?;
        let (seconds, counts) = (began.elapsed().as_secs_f64(), each.iter().map(Latency::count).collect());
        let all: Latency = each.into_iter().sum();
        (self.print)(Figure::new(what, all.count() as f64 / seconds, "/s"))?;
        (self.print)(Figure::new(format!("{what}: p99"), all.ms(0.99), "ms")).map(|()| counts)
    }

    /// Making the bytes is not timed, and they are compared as they come.
    async fn large(&self, clients: usize, folder: usize) -> Result<()> {
        let all: Vec<_> =
            (0..clients).map(|number| self.store.bytes((folder, number as u64), LARGE)).collect();
        for (verb, is_put) in [("puts", true), ("gets", false)] {
            let began = Instant::now();
            let once = |number: usize| {
                let (mut client, name, data) =
                    (self.client(number), (folder, number as u64), all[number].clone());
                async move { if is_put { client.put(name, data).await } else { client.get(name, data).await } }
            };
            self.pool.each(clients, once).await?;
            let rate = (clients * LARGE) as f64 / 1e6 / began.elapsed().as_secs_f64();
            (self.print)(Figure::new(format!("64 MiB {verb}, {clients} at once"), rate, "MB/s"))?;
        }
        Ok(())
    }
}

/// It leaves a new bucket behind.
pub async fn run(settings: Settings, pool: Pool, print: &dyn Fn(Figure) -> Result<()>) -> Result<()> {
    let (clients, time) = (usize::from(settings.clients), Duration::from_secs(settings.seconds));
    let settings = S3Settings::load(&settings.env_file, &format!("bench-{}", fresh_name()))?;
    send(&mut S3Client::default(), settings.endpoints[0].create_bucket(&settings.credentials), Bytes::new())
        .await?;
    let run = Run { store: Store { settings, salt: rand::random() }.into(), pool, print };

    let lone = run.small("4 KiB puts, one client", 1, time / 5, Work::Put(clients)).await?[0];
    let names = (0..lone).map(|number| (clients, number)).collect();
    run.small("4 KiB gets, one client", 1, time / 5, Work::Get(names, None)).await?;

    let counts = run.small("4 KiB puts", clients, time, Work::Put(0)).await?;
    let folders =
        || counts.iter().enumerate().map(|(folder, &count)| (0..count).map(move |number| (folder, number)));
    let mut names: Vec<_> = folders().flatten().collect();
    names.shuffle(&mut rand::rng());
    let (ranks, names) = (Zipf::new(names.len() as f64, 1.0)?, Arc::<[_]>::from(names));
    run.small("4 KiB gets", clients, time, Work::Get(names.clone(), None)).await?;
    run.small("4 KiB gets by Zipf(1)", clients, time / 2, Work::Get(names, Some(ranks))).await?;

    let pages = run.client(0).list(folders().take(LISTED).flatten()).await?;
    print(Figure::new("a page of 1,000 keys", pages.mean_ms(), "ms"))?;
    run.large(1, clients + 1).await?;
    run.large(LARGE_AT_ONCE, clients + 2).await
}
