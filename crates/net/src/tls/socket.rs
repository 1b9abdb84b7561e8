//! The socket under a connection: TCP, or a Unix socket within one machine.

use std::ffi::c_int;
use std::io::{self, IoSlice};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::TcpKeepalive;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Sleep, sleep};

use super::congestion::Congestion;
use super::watch::{Reading, Watched};

/// A connection whose other end stays silent, or reads nothing, for this long is closed.
pub const DEAD: Duration = Duration::from_secs(20);
const PROBE: Duration = Duration::from_secs(5);
/// TCP doubles its wait between retransmissions, so a link can stay mute for as long again as a
/// partition lasted. Linux 6.15 and later can cap the wait.
const LONGEST_RETRANSMISSION_MS: c_int = 2000;
const TCP_RTO_MAX_MS: c_int = 44;
const FIRST_WINDOW: c_int = 1 << 20;
const LARGEST_WINDOW: c_int = 0xffff << 14;
const LINK_BUFFER: c_int = 8 << 20;
const CLIENT_READ: usize = 32 << 10;
/// The kernel lowers this to `net.core.wmem_max`.
const LOCAL_BUFFER: usize = 1 << 20;

/// Reads ahead, because rustls asks for only 4 KiB at a time. The buffer exists only while it holds
/// bytes, so an idle connection costs nothing.
#[derive(Debug)]
pub(super) struct Socket {
    watched: Watched,
    kind: Kind,
    congestion: Congestion,
    read_size: usize,
    ahead: Vec<u8>,
    taken: usize,
}

#[derive(Debug)]
enum Kind {
    Client,
    /// Between two nodes.
    Link,
    /// With the time left for the other end to read on, while it does not. TCP keeps that itself.
    Local(Option<Pin<Box<Sleep>>>),
}

fn advise(socket: &impl AsRawFd, level: c_int, option: c_int, value: c_int) {
    let len = size_of::<c_int>() as _;
    // SAFETY: the socket is open, and the call only reads the one integer.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), len) };
}

/// Raising the low-water mark grows the receive buffer and, unlike SO_RCVBUF, leaves it free to grow further.
fn grow_buffer(socket: &impl AsRawFd, bytes: c_int) {
    advise(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes);
    advise(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
}

/// A connection offers its listener's window until large packets come, whatever buffer it gets later. Over a long path,
/// the usual 64 KiB cost a burst two round trips.
pub(super) fn widen_first_windows(listener: &impl AsRawFd) {
    grow_buffer(listener, FIRST_WINDOW);
    // Older kernels take the mark as the limit of every window.
    advise(listener, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, LARGEST_WINDOW);
}

impl Socket {
    pub fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        let socket = socket2::Socket::from(tcp.into_std()?);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAD / 2).with_interval(PROBE))?;
        socket.set_tcp_user_timeout(Some(DEAD))?;
        Ok(Self::of(socket, Kind::Client))
    }

    pub fn local(unix: UnixStream) -> io::Result<Self> {
        let socket = socket2::Socket::from(unix.into_std()?);
        socket.set_send_buffer_size(LOCAL_BUFFER)?;
        Ok(Self::of(socket, Kind::Local(None)))
    }

    fn of(socket: socket2::Socket, kind: Kind) -> Self {
        let watched = Watched::new(socket, matches!(kind, Kind::Local(_)));
        Self {
            watched,
            kind,
            congestion: Congestion::default(),
            read_size: CLIENT_READ,
            ahead: Vec::new(),
            taken: 0,
        }
    }

    /// This end's address and the other's, if it is TCP.
    pub fn ends(&self) -> Option<[SocketAddr; 2]> {
        let socket = &self.watched.socket;
        let [own, other] = [socket.local_addr(), socket.peer_addr()].map(|end| {
            let end = end.ok()?.as_socket()?;
            Some(SocketAddr::new(end.ip().to_canonical(), end.port()))
        });
        Some([own?, other?])
    }

    pub fn set_reading(&mut self, reading: Reading) {
        self.watched.reading = reading;
    }

    pub fn choose_congestion_control(&mut self, cross_site: bool) {
        self.congestion = Congestion::choose(&self.watched.socket, cross_site);
    }

    /// Prepares for bulk traffic.
    pub fn link_nodes(&mut self, read_size: usize) {
        (self.kind, self.read_size) = (Kind::Link, read_size);
        let socket = &self.watched.socket;
        advise(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, LONGEST_RETRANSMISSION_MS);
        // BBR takes a small first window for the path's capacity, and needs seconds to recover.
        grow_buffer(socket, LINK_BUFFER);
        // On a slow link, megabytes queued in the kernel would hold up every urgent message.
        let _ = socket.set_tcp_notsent_lowat(2 * read_size as u32);
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.ahead.is_empty() {
            let is_link = matches!(this.kind, Kind::Link);
            // A link has no replies to carry its acknowledgements, so Linux would send one for each
            // message. It forgets this advice whenever one falls due.
            let prepare = |socket: &socket2::Socket| {
                if is_link {
                    advise(socket, libc::IPPROTO_TCP, libc::TCP_QUICKACK, 0);
                }
            };
            this.ahead = ready!(this.watched.poll_receive(cx, this.read_size, prepare))?;
        }
        let end = this.ahead.len().min(this.taken + out.remaining());
        out.put_slice(&this.ahead[this.taken..end]);
        this.taken = end;
        if end == this.ahead.len() {
            (this.ahead, this.taken) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { congestion, watched, .. } = &mut *self;
        congestion.before_sending(&watched.socket);
        let sent = self.watched.poll_send(cx, slices);
        if let Kind::Local(patience) = &mut self.kind {
            if sent.is_pending() {
                ready!(patience.get_or_insert_with(|| Box::pin(sleep(DEAD))).as_mut().poll(cx));
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            *patience = None;
        }
        sent
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.watched.socket.shutdown(Shutdown::Write))
    }
}
