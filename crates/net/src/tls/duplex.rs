//! A connection between a client and its node, which a reader and a writer in one task share.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use super::Stream;
use super::local::{Meeting, Met};
use super::socket::Socket;
use super::trust::Remote;
use super::watch::Reading;

trait Io: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Io for T {}

enum Way {
    Tls(Box<TlsStream<Socket>>),
    Local(Socket),
}

struct State {
    way: Way,
    remote: Box<Remote>,
}

impl State {
    fn io(&mut self) -> Pin<&mut dyn Io> {
        Pin::new(match &mut self.way {
            Way::Tls(stream) => &mut **stream,
            Way::Local(socket) => socket,
        })
    }
}

/// Clones are the same connection.
#[derive(Clone)]
pub struct Duplex(Arc<Mutex<State>>);

impl From<Stream> for Duplex {
    fn from(Stream(stream, remote): Stream) -> Self {
        Self(Arc::new(Mutex::new(State { way: Way::Tls(stream), remote })))
    }
}

impl Duplex {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Where to find the other end, if it may be on this machine.
    pub fn meeting(&self) -> Option<Meeting> {
        match &self.state().way {
            Way::Tls(stream) => Meeting::of(stream),
            Way::Local(_) => None,
        }
    }

    /// Carries on there, and closes the TCP connection. Nothing may be on its way.
    pub fn move_to(&self, Met(socket): Met) {
        self.state().way = Way::Local(socket);
    }

    pub fn set_reading(&self, reading: Reading) {
        match &mut self.state().way {
            Way::Tls(stream) => stream.get_mut().0.set_reading(reading),
            Way::Local(socket) => socket.set_reading(reading),
        }
    }
}

impl AsyncRead for Duplex {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut state = self.state();
        state.remote.check()?;
        state.io().poll_read(cx, out)
    }
}

impl AsyncWrite for Duplex {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut state = self.state();
        state.remote.check()?;
        state.io().poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.state().io().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.state().io().poll_shutdown(cx)
    }
}
