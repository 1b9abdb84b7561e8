//! The workload through S3. A client sends each request to any of its site's endpoints, and carries nothing from one to
//! the next. It is held to all that a session is promised, and each of its writes counts as published.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::{Response, StatusCode};
use plait_client::{Bytes, Kind, Stat};
use plait_dev::{S3Client, S3Settings};
use rand::prelude::*;
use rusty_s3::S3Action;
use rusty_s3::actions::CreateMultipartUpload;

use super::Process;
use crate::Rule;
use crate::history::{Event, File, Op, Outcome, Read, Round, Scope, Stamp, Step, Via, Writer};
use crate::layout::{self, DELETED, HEADER, LOGS, META_KEY, REGISTERS, SHEETS};

const META_HEADER: &str = "x-amz-meta-write";

/// The response to a request that failed, or else why there was none.
type Failure = Result<Box<Response<Bytes>>>;

struct Client<'a> {
    process: &'a Process,
    settings: &'a S3Settings,
    http: S3Client,
    rng: &'a mut StdRng,
    writer: Writer,
    round: Round,
    seq: u32,
}

/// One client after another. A write that failed may take effect after later ones, so it ends its client.
pub async fn work(
    process: Arc<Process>,
    env_file: PathBuf,
    mut rng: StdRng,
    pace: Duration,
    end: Instant,
) -> Result<()> {
    let settings = &S3Settings::load(&env_file, &process.container)?;
    while process.goes_on(end) {
        let until = end.min(Instant::now() + Duration::from_millis(rng.random_range(0..20_000)));
        let (http, writer) = (S3Client::default(), process.enrol(0, false)?);
        let mut client =
            Client { process: &process, settings, http, rng: &mut rng, writer, round: 0, seq: 0 };
        let created =
            client.send(settings.endpoints[0].create_bucket(&settings.credentials), Bytes::new()).await;
        let mut goes_on = client.outcome(created.map(drop))? == Outcome::Acked;
        while goes_on && process.goes_on(until) {
            goes_on = client.act().await?;
            tokio::time::sleep(pace).await;
        }
        tokio::time::sleep(pace).await;
    }
    Ok(())
}

fn stat_of(path: &str, response: &Response<Bytes>) -> Result<Stat> {
    let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
    Ok(Stat {
        kind: Kind::File,
        size: header("content-length").unwrap_or_default().parse()?,
        mtime: header("x-plait-mtime").unwrap_or_default().parse()?,
        meta: header(META_HEADER).map(|value| (META_KEY.into(), value.into())).into_iter().collect(),
        ..Stat::implicit_dir(plait_client::Path::file(path)?)
    })
}

impl<'a> Client<'a> {
    fn step(&self, step: Step) -> Result<()> {
        self.process.log.add(self.writer, [Event::Step(self.round, step)])
    }

    fn endpoint(&mut self) -> &'a rusty_s3::Bucket {
        &self.settings.endpoints[self.rng.random_range(..self.settings.endpoints.len())]
    }

    async fn send(&mut self, action: impl S3Action<'_>, body: Bytes) -> Result<Response<Bytes>, Failure> {
        let response = self.http.send(action, body).await.map_err(Err)?;
        if response.status().is_success() { Ok(response) } else { Err(Ok(response.into())) }
    }

    /// Records a failure. The verifier holds "unavailable" against the faults.
    fn outcome(&self, result: Result<(), Failure>) -> Result<Outcome> {
        let Err(failure) = result else { return Ok(Outcome::Acked) };
        let error = format!("{:?}", failure.as_ref().map(|response| response.body()));
        let failed = |error| Event::Failed { call: "request to S3".into(), error };
        let (outcome, event) = match failure.map(|response| response.status()) {
            Ok(StatusCode::SERVICE_UNAVAILABLE) => (Outcome::Raised, failed(format!("Unavailable({error})"))),
            // The status is the same whether or not a node may have stored it.
            Ok(StatusCode::INSUFFICIENT_STORAGE) => (Outcome::Raised, failed(format!("NoSpace({error})"))),
            Ok(StatusCode::FORBIDDEN) if error.contains("QuotaExceeded") => {
                (Outcome::OverQuota, failed(format!("OverQuota({error})")))
            }
            _ => (Outcome::Raised, Event::Broke(Rule::Errors, format!("a request to S3 failed: {error}"))),
        };
        self.process.log.add(self.writer, [event]).map(|()| outcome)
    }

    /// Returns whether the client can go on.
    async fn act(&mut self) -> Result<bool> {
        self.round = self.process.exchange.round().saturating_sub(self.rng.random_ratio(1, 5).into());
        let file = match self.rng.random_range(0..4) {
            0 => File::Log(self.rng.random_range(1..LOGS)),
            1 => File::Sheet(self.rng.random_range(..SHEETS)),
            _ => File::Register(self.rng.random_range(..REGISTERS)),
        };
        self.read(file).await?;
        if self.rng.random_ratio(1, 3) {
            let number = self.rng.random_range(..REGISTERS);
            let deletes = DELETED.contains(&number) && self.rng.random();
            if self.write(File::Register(number), deletes).await? == Outcome::Raised {
                return Ok(false);
            }
            self.read(File::Register(number)).await?;
        }
        Ok(true)
    }

    async fn read(&mut self, file: File) -> Result<()> {
        let path = layout::path(self.round, file);
        let get = self.endpoint().get_object(Some(&self.settings.credentials), &path);
        let shown = match self.send(get, Bytes::new()).await {
            Ok(response) => {
                layout::decode(file, &stat_of(&path, &response)?, Some(response.body())).map(Some)
            }
            Err(Ok(response)) if response.status() == StatusCode::NOT_FOUND => Ok(None),
            Err(failure) => return self.outcome(Err(failure)).map(drop),
        };
        match shown.map(|shown| Vec::from_iter(shown.map(|shown| (file, shown)))) {
            Ok(files) => {
                self.step(Step::Read(Read { via: Via::Latest, scope: Scope::Files(vec![file]), files }))
            }
            Err(reason) => self
                .process
                .log
                .add(self.writer, [Event::Broke(Rule::Intact, format!("{reason} (read through S3)"))]),
        }
    }

    async fn write(&mut self, file: File, deletes: bool) -> Result<Outcome> {
        self.seq += 1;
        let (seq, path) = (self.seq, layout::path(self.round, file));
        self.step(Step::Write { seq, op: if deletes { Op::Delete(file) } else { Op::Put(file) } })?;
        let result = if deletes {
            let delete = self.endpoint().delete_object(Some(&self.settings.credentials), &path);
            self.send(delete, Bytes::new()).await.map(drop)
        } else {
            self.put(&path).await
        };
        let outcome = self.outcome(result)?;
        self.step(Step::Done { seq, outcome })?;
        self.process.log.add(self.writer, (outcome == Outcome::Acked).then_some(Event::Published { seq }))?;
        Ok(outcome)
    }

    /// One in five is a multipart upload.
    async fn put(&mut self, path: &str) -> Result<(), Failure> {
        let (stamp, keys) = (Stamp { writer: self.writer, seq: self.seq }, Some(&self.settings.credentials));
        let most = if self.rng.random_ratio(1, 100) { 600 << 10 } else { 1 << 10 };
        let len = self.rng.random_range(HEADER..most);
        let (meta, data) = (layout::meta(stamp, len), layout::payload(stamp, len).into());
        if self.rng.random_ratio(4, 5) {
            let mut put = self.endpoint().put_object(keys, path);
            put.headers_mut().insert(META_HEADER, &meta[META_KEY]);
            return self.send(put, data).await.map(drop);
        }
        let mut create = self.endpoint().create_multipart_upload(keys, path);
        create.headers_mut().insert(META_HEADER, &meta[META_KEY]);
        let created = self.send(create, Bytes::new()).await?;
        let upload = CreateMultipartUpload::parse_response(&String::from_utf8_lossy(created.body()));
        let upload = upload.map_err(|flaw| Err(flaw.into()))?;
        let part = self.endpoint().upload_part(keys, path, 1, upload.upload_id());
        let part = self.send(part, data).await?;
        let etag = part.headers().get("etag").and_then(|etag| etag.to_str().ok());
        let complete =
            self.endpoint().complete_multipart_upload(keys, path, upload.upload_id(), etag.into_iter());
        self.send(complete.clone(), complete.body().map_err(|flaw| Err(flaw.into()))?.into()).await.map(drop)
    }
}
