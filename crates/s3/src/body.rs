//! A request's body on its way to `s3s`. It must keep coming, and its chunks are bounded.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::{Method, Request, header};
use parking_lot::Mutex;
use tokio::time::{Sleep, sleep, timeout};

use crate::chunks::Splitter;
use crate::error::{Error, error};

/// A silent upload would hold back reclaiming.
const SILENCE: Duration = Duration::from_secs(60);
/// How long the rest of a refused body is read and dropped. Most clients read no reply before they have sent all.
const DRAIN: Duration = Duration::from_secs(10);

/// What became of the body. It is an extension of the request.
#[derive(Clone, Default)]
pub struct Receipt(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    fault: Option<Error>,
    posted: Vec<u8>,
}

impl Receipt {
    /// Why the body broke off. `s3s` would call that an internal error.
    pub fn take_fault(&self) -> Option<Error> {
        self.0.lock().fault.take()
    }

    /// The bytes of a `POST`, which `s3s` parses without a look at their checksum.
    pub fn take_posted(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock().posted)
    }
}

struct Watched {
    /// `None` once it has ended.
    incoming: Option<Incoming>,
    splitter: Option<Splitter>,
    ready: VecDeque<Bytes>,
    silence: Option<Pin<Box<Sleep>>>,
    receipt: Receipt,
    is_post: bool,
    /// The client sends nothing until it is asked to.
    is_withheld: bool,
}

pub fn watch(request: Request<Incoming>) -> (Request<s3s::Body>, Receipt) {
    let (mut head, incoming) = request.into_parts();
    let receipt = Receipt::default();
    let is_post = head.method == Method::POST;
    if is_post {
        head.extensions.insert(receipt.clone());
    }
    let payload = head.headers.get("x-amz-content-sha256").map(|value| value.as_bytes());
    let streaming = payload.and_then(|payload| payload.strip_prefix(b"STREAMING-"));
    let body = match incoming.is_end_stream() {
        true => s3s::Body::empty(),
        false => s3s::Body::http_body(Watched {
            incoming: Some(incoming),
            splitter: streaming.map(|kind| Splitter::new(!kind.starts_with(b"UNSIGNED"))),
            ready: VecDeque::new(),
            silence: None,
            receipt: receipt.clone(),
            is_post,
            is_withheld: head.headers.contains_key(header::EXPECT),
        }),
    };
    (Request::from_parts(head, body), receipt)
}

impl Watched {
    /// Adds to `ready`, or finds the end.
    fn poll_more(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.is_withheld = false;
        let Some(incoming) = &mut self.incoming else { return Poll::Ready(Ok(())) };
        let Poll::Ready(frame) = Pin::new(incoming).poll_frame(context) else {
            ready!(self.silence.get_or_insert_with(|| Box::pin(sleep(SILENCE))).as_mut().poll(context));
            return Poll::Ready(Err(error!(RequestTimeout, "nothing of the body came for {SILENCE:?}")));
        };
        self.silence = None;
        let frame = frame.transpose().map_err(|cause| error!(IncompleteBody, "{cause}"))?;
        match (frame.map(|frame| frame.into_data().unwrap_or_default()), &mut self.splitter) {
            (None, Some(splitter)) if !splitter.is_complete() => {
                return Poll::Ready(Err(error!(IncompleteBody, "the body ends before its last chunk")));
            }
            (None, _) => self.incoming = None,
            (Some(data), Some(splitter)) => {
                splitter.push(data, &mut self.ready).map_err(|flaw| error!(InvalidRequest, "{flaw}"))?
            }
            (Some(data), None) => {
                if self.is_post {
                    self.receipt.0.lock().posted.extend_from_slice(&data);
                }
                self.ready.push_back(data);
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Body for Watched {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        while self.ready.is_empty() && self.incoming.is_some() {
            if let Err(fault) = ready!(self.poll_more(context)) {
                self.receipt.0.lock().fault = Some(fault);
                self.ready.clear();
                return Poll::Ready(Some(Err(io::ErrorKind::InvalidData.into())));
            }
        }
        Poll::Ready(self.ready.pop_front().map(|data| Ok(Frame::data(data))))
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.as_ref().filter(|_| self.splitter.is_none()).map(Body::size_hint).unwrap_or_default()
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        if let Some(mut rest) = self.incoming.take().filter(|rest| !rest.is_end_stream() && !self.is_withheld)
        {
            tokio::spawn(timeout(DRAIN, async move { while let Some(Ok(_)) = rest.frame().await {} }));
        }
    }
}
