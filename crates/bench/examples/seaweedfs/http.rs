//! One HTTP connection, with one request at a time.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

pub struct Http(SendRequest<Full<Bytes>>);

impl Http {
    pub async fn connect(address: SocketAddr) -> Result<Self> {
        let tcp = TcpStream::connect(address).await?;
        tcp.set_nodelay(true)?;
        let (sender, connection) = handshake(TokioIo::new(tcp)).await?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }

    pub async fn get(&mut self, path: &str) -> Result<Option<Bytes>> {
        self.ask(Method::GET, path, Bytes::new()).await
    }

    pub async fn put_and_sync(&mut self, path: &str, data: Vec<u8>) -> Result<()> {
        let answer = self.ask(Method::PUT, &format!("{path}?fsync=true"), data.into()).await?;
        ensure!(answer.is_some(), "cannot put {path}");
        Ok(())
    }

    /// `None` if the path is not found.
    async fn ask(&mut self, method: Method, path: &str, body: Bytes) -> Result<Option<Bytes>> {
        let request = Request::builder().method(method).uri(path).header(HOST, "localhost");
        let request = request.header(CONTENT_TYPE, "application/octet-stream").body(Full::new(body))?;
        self.0.ready().await?;
        let (head, body) = self.0.send_request(request).await?.into_parts();
        let (status, body) = (head.status, body.collect().await?.to_bytes());
        ensure!(status.is_success() || status == StatusCode::NOT_FOUND, "{path} gave {status}: {body:?}");
        Ok(status.is_success().then_some(body))
    }
}
