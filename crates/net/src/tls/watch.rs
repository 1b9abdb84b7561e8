//! Waiting for a socket. The runtime hears only of what somebody waits for, since each event wakes a thread.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::task::{Context, Poll, ready};

use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{self, Handle};

/// When a connection is read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reading {
    /// Whenever bytes arrive, which wakes its task.
    OnArrival,
    /// Until it has given all that has arrived. It is then [`Self::Stopped`].
    Once,
    /// A read waits, and nothing wakes it.
    Stopped,
}

/// A socket that does not block. One task must do both its reading and its writing.
#[derive(Debug)]
pub(super) struct Watched {
    /// Comes before the socket, so that it ends before that is closed.
    watch: Option<(AsyncFd<RawFd>, Interest, runtime::Id)>,
    pub socket: socket2::Socket,
    pub reading: Reading,
    /// A Unix socket reports room whenever the other end reads. TCP does so only after it was full.
    reports_every_read: bool,
    is_full: bool,
}

impl Watched {
    pub fn new(socket: socket2::Socket, reports_every_read: bool) -> Self {
        Self { watch: None, socket, reading: Reading::OnArrival, reports_every_read, is_full: false }
    }

    /// Has the caller's runtime watch for what matters now: another runtime would have to wake this one.
    fn update(&mut self, cx: &Context) -> io::Result<()> {
        let wanted = match (self.reading, self.is_full) {
            (Reading::OnArrival, false) if self.reports_every_read => Some(Interest::READABLE),
            (Reading::OnArrival, _) => Some(Interest::READABLE | Interest::WRITABLE),
            (_, is_full) => is_full.then_some(Interest::WRITABLE),
        };
        let wanted = wanted.map(|interest| (interest, Handle::current().id()));
        if wanted != self.watch.as_ref().map(|&(_, interest, runtime)| (interest, runtime)) {
            if self.watch.take().is_some() {
                // The task may have been waiting there for the other direction.
                cx.waker().wake_by_ref();
            }
            if let Some((interest, runtime)) = wanted {
                // SAFETY: the socket is never replaced, and is closed only after the watch has ended.
                let watch = unsafe { AsyncFd::register_with_interest(self.socket.as_raw_fd(), interest) }?;
                self.watch = Some((watch, interest, runtime));
            }
        }
        Ok(())
    }

    /// Up to `most` bytes, and none at the end of the stream. `prepare` runs before each attempt.
    pub fn poll_receive(
        &mut self,
        cx: &mut Context,
        most: usize,
        prepare: impl Fn(&socket2::Socket),
    ) -> Poll<io::Result<Vec<u8>>> {
        self.update(cx)?;
        loop {
            let readiness = match (self.reading, &self.watch) {
                (Reading::Stopped, _) => return Poll::Pending,
                (Reading::OnArrival, Some((watch, ..))) => Some(ready!(watch.poll_read_ready(cx))?),
                _ => None,
            };
            prepare(&self.socket);
            let mut bytes = Vec::with_capacity(most);
            let received = recv(&self.socket, spare_capacity(&mut bytes), RecvFlags::empty());
            let is_empty = received == Err(rustix::io::Errno::WOULDBLOCK);
            if is_empty || (1..most).contains(&bytes.len()) {
                match readiness {
                    Some(mut readiness) => readiness.clear_ready(),
                    None => self.reading = Reading::Stopped,
                }
            }
            if !is_empty {
                return Poll::Ready(received.map(|_| bytes).map_err(Into::into));
            }
        }
    }

    pub fn poll_send(&mut self, cx: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        loop {
            if self.is_full {
                self.update(cx)?;
            }
            let readiness = match self.watch.as_ref().filter(|_| self.is_full) {
                Some((watch, ..)) => Some(ready!(watch.poll_write_ready(cx))?),
                None => None,
            };
            let sent = self.socket.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL);
            self.is_full = sent.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            if !self.is_full {
                return Poll::Ready(sent);
            } else if let Some(mut readiness) = readiness {
                readiness.clear_ready();
            }
        }
    }
}
