//! Has responses spell `ETag` as S3 does. htslib finds that header in no other case, and then aborts its upload.

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Empty;
use hyper::Request;
use hyper::client::conn::http1;
use hyper::http::Extensions;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The extensions for a response. hyper takes a spelling only from a message that it has parsed, as a proxy needs.
pub fn extensions() -> Result<Extensions> {
    let (ours, mut theirs) = tokio::io::duplex(1024);
    futures::executor::block_on(async {
        let (mut sender, connection) =
            http1::Builder::new().preserve_header_case(true).handshake(TokioIo::new(ours)).await?;
        let answer = async {
            theirs.read_u8().await?;
            theirs.write_all(b"HTTP/1.1 204 No Content\r\nETag: 0\r\nConnection: close\r\n\r\n").await
        };
        let asking = sender.send_request(Request::new(Empty::<Bytes>::new()));
        Ok(futures::join!(asking, connection, answer).0?.into_parts().0.extensions)
    })
}
