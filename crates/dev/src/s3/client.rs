//! A bare S3 client, for the history checker and the benchmark. It never repeats a request.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Request, Response, Uri, header};
use hyper_util::rt::TokioIo;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use tokio::net::TcpStream;

const SIGNED_FOR: Duration = Duration::from_secs(3600);

/// One bucket, through each of the endpoints that a file like `SITE.s3.env` names.
pub struct S3Settings {
    pub endpoints: Vec<Bucket>,
    pub credentials: Credentials,
}

impl S3Settings {
    pub fn load(file: &Path, bucket: &str) -> Result<Self> {
        let text =
            std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        let value = |name: &str| {
            let found = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
            found.map(String::from).with_context(|| format!("{} has no {name}", file.display()))
        };
        let through = |url: &str| {
            Ok(Bucket::new(url.parse()?, UrlStyle::Path, bucket.to_owned(), value("AWS_REGION")?)?)
        };
        Ok(Self {
            endpoints: value("PLAIT_S3_ENDPOINTS")?.split(',').map(through).collect::<Result<_>>()?,
            credentials: Credentials::new(value("AWS_ACCESS_KEY_ID")?, value("AWS_SECRET_ACCESS_KEY")?),
        })
    }
}

/// It keeps one plain HTTP connection to each endpoint.
#[derive(Default)]
pub struct S3Client(Vec<(String, SendRequest<Full<Bytes>>)>);

impl S3Client {
    pub async fn send<'a>(&mut self, action: impl S3Action<'a>, body: Bytes) -> Result<Response<Bytes>> {
        let (head, body) = self.start(action, body).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }

    /// The response must be read or dropped before the next request.
    pub async fn start<'a, A: S3Action<'a>>(
        &mut self,
        mut action: A,
        body: Bytes,
    ) -> Result<Response<Incoming>> {
        let url = Uri::try_from(String::from(action.sign(SIGNED_FOR)))?;
        let (host, path) = url.authority().zip(url.path_and_query()).context("a signed URL is incomplete")?;
        let request = Request::builder().method(A::METHOD.to_str()).uri(path.clone());
        let request =
            action.headers_mut().iter().fold(request, |request, (name, value)| request.header(name, value));
        let request = request.header(header::HOST, host.as_str()).body(Full::new(body))?;
        let (host, mut connection) = self.take_connection(host.as_str()).await?;
        let response = connection.send_request(request).await?;
        self.0.push((host, connection));
        Ok(response)
    }

    async fn take_connection(&mut self, host: &str) -> Result<(String, SendRequest<Full<Bytes>>)> {
        if let Some(at) = self.0.iter().position(|(known, _)| known == host)
            && let mut kept = self.0.swap_remove(at)
            && kept.1.ready().await.is_ok()
        {
            return Ok(kept);
        }
        let stream = TcpStream::connect(host).await.with_context(|| format!("cannot connect to {host}"))?;
        stream.set_nodelay(true)?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok((host.into(), sender))
    }
}
