//! The console's HTTP: who may ask, and what each address gives.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::{Bytes, Frame};
use hyper::header::{self, HeaderName};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use maud::{Html, html};
use percent_encoding::percent_decode_str;
use plait_client::Error;
use plait_net::config::ClientConfig;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::page::Links;
use super::sampler::Observed;
use super::{files, overview};
use crate::remote::{ANY_CONTAINER, Remote, connect};

const TIMEOUT: Duration = Duration::from_secs(10);
const TEXT: &str = "text/plain; charset=utf-8";
const HEADERS: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, "default-src 'none'; style-src 'self'; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

type Chunks<T> = stream::BoxStream<'static, Result<T, Error>>;
type Response = hyper::Response<StreamBody<Chunks<Frame<Bytes>>>>;

pub struct Server {
    config: ClientConfig,
    observed: watch::Receiver<Observed>,
    /// Every address starts with it. Comparing two takes the same time wherever they differ.
    token: blake3::Hash,
}

impl Server {
    pub fn new(config: ClientConfig, observed: watch::Receiver<Observed>) -> Self {
        Self { config, observed, token: blake3::Hash::from_bytes(rand::random()) }
    }

    pub fn root(&self) -> String {
        format!("/{}/", self.token)
    }

    pub async fn run(self, listener: TcpListener) -> Result<()> {
        let server = Arc::new(self);
        loop {
            let ((socket, _), server) = (listener.accept().await?, server.clone());
            let answer = service_fn(move |request: Request<_>| {
                let server = server.clone();
                async move { Ok::<_, Infallible>(server.answer(&request.into_parts().0).await) }
            });
            tokio::spawn(
                http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(socket), answer),
            );
        }
    }

    /// The address after the token. Another site's page can reach loopback under a name of its own, so the host counts too.
    fn admit<'a>(&self, request: &'a Parts) -> Option<&'a str> {
        let host = Authority::try_from(request.headers.get(header::HOST)?.as_bytes()).ok()?;
        let (token, rest) = request.uri.path().strip_prefix('/')?.split_once('/')?;
        let is_local = matches!(host.host(), "127.0.0.1" | "localhost");
        (is_local && blake3::Hash::from_hex(token).ok()? == self.token).then_some(rest)
    }

    async fn answer(&self, request: &Parts) -> Response {
        let Some(address) = self.admit(request) else {
            return text(StatusCode::FORBIDDEN, TEXT, "Use the address that `plait console` printed.\n");
        };
        if request.method != Method::GET {
            return text(StatusCode::METHOD_NOT_ALLOWED, TEXT, "The console only reads.\n");
        }
        let links = Links(self.root());
        self.route(&links, address).await.unwrap_or_else(|error| {
            let status = match error.downcast_ref() {
                Some(Error::Denied(_)) => StatusCode::FORBIDDEN,
                Some(Error::Unavailable(_)) => StatusCode::SERVICE_UNAVAILABLE,
                _ => StatusCode::NOT_FOUND,
            };
            let is_missing = matches!(error.downcast_ref(), Some(Error::NotFound(_)));
            let content = html! {
                p.bad { (format!("{error:#}")) }
                @if let Some(name) = address.strip_prefix("files/").filter(|_| is_missing) {
                    a href={ (links.0) "history/" (name) } { "Its history" }
                }
            };
            self.page(status, &links, false, content)
        })
    }

    async fn route(&self, links: &Links, address: &str) -> Result<Response> {
        let content = match address.split_once('/').unwrap_or((address, "")) {
            ("", "") => {
                return Ok(self.page(
                    StatusCode::OK,
                    links,
                    true,
                    overview::draw(links, &self.observed.borrow()),
                ));
            }
            ("style.css", "") => return Ok(text(StatusCode::OK, "text/css", include_str!("style.css"))),
            ("files", "") => {
                files::containers(links, &connect(&self.config, ANY_CONTAINER, TIMEOUT).await?).await?
            }
            (view, name) => {
                let remote = Remote::parse(OsStr::from_bytes(&Cow::from(percent_decode_str(name))))?;
                let session = connect(&self.config, &remote.container.to_string(), TIMEOUT).await?;
                let reader = session.view().await?;
                match view {
                    "files" => files::entry(links, &reader, &remote).await?,
                    "after" => files::next_page(links, &reader, &remote).await?,
                    "history" => files::history(links, &reader, &remote, usize::MAX).await?,
                    "conflicts" => files::conflicts(links, &reader, &remote).await?,
                    "download" => return Ok(download(reader.open(remote.file()?, 0, None).await?.chunks)),
                    _ => match view.strip_prefix("history-").map(str::parse) {
                        Some(Ok(count)) => files::history(links, &reader, &remote, count).await?,
                        _ => bail!("there is no such page"),
                    },
                }
            }
        };
        Ok(self.page(StatusCode::OK, links, false, content))
    }

    fn page(&self, status: StatusCode, links: &Links, refreshes: bool, content: Html) -> Response {
        text(
            status,
            "text/html; charset=utf-8",
            links.page(&self.config.site, refreshes, content).into_string(),
        )
    }
}

fn text(status: StatusCode, kind: &str, text: impl Into<Bytes>) -> Response {
    respond(status, kind, stream::iter([Ok(text.into())]).boxed())
}

/// A browser must never show a user's file as a page of the console.
fn download(chunks: Chunks<Bytes>) -> Response {
    let mut response = respond(StatusCode::OK, "application/octet-stream", chunks);
    response
        .headers_mut()
        .insert(header::CONTENT_DISPOSITION, header::HeaderValue::from_static("attachment"));
    response
}

fn respond(status: StatusCode, kind: &str, chunks: Chunks<Bytes>) -> Response {
    let head = hyper::Response::builder().status(status).header(header::CONTENT_TYPE, kind);
    let head = HEADERS.into_iter().fold(head, |head, (name, value)| head.header(name, value));
    head.body(StreamBody::new(chunks.map_ok(Frame::data).boxed())).expect("the headers are valid")
}
