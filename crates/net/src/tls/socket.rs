//! The TCP connection under TLS.

use std::ffi::c_int;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::{Pin, pin};
use std::sync::Once;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

/// A connection whose other end stays silent, or reads nothing, for this long is closed.
pub const DEAD: Duration = Duration::from_secs(20);
const PROBE: Duration = Duration::from_secs(5);
/// TCP doubles its wait between retransmissions, so a link can stay mute for as long again as a
/// partition lasted. Linux 6.15 and later can cap the wait.
const LONGEST_RETRANSMISSION_MS: c_int = 2000;
const TCP_RTO_MAX_MS: c_int = 44;
const FIRST_WINDOW: c_int = 8 << 20;
const CLIENT_READ: usize = 32 << 10;

/// Reads ahead, because rustls asks for only 4 KiB at a time. The buffer exists only while it holds
/// bytes, so an idle connection costs nothing.
#[derive(Debug)]
pub(super) struct Socket {
    tcp: TcpStream,
    /// The one that watches it.
    runtime: runtime::Id,
    /// Between two nodes.
    is_link: bool,
    read_size: usize,
    ahead: Vec<u8>,
    taken: usize,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        let options = SockRef::from(&tcp);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAD / 2).with_interval(PROBE))?;
        options.set_tcp_user_timeout(Some(DEAD))?;
        Ok(Self {
            tcp,
            runtime: Handle::current().id(),
            is_link: false,
            read_size: CLIENT_READ,
            ahead: Vec::new(),
            taken: 0,
        })
    }

    /// The connection, watched by the caller's runtime: the one before would have to wake this one.
    fn here(&mut self) -> Pin<&mut TcpStream> {
        let runtime = Handle::current().id();
        if self.runtime != runtime
            && let Ok(tcp) =
                self.tcp.as_fd().try_clone_to_owned().and_then(|fd| TcpStream::from_std(fd.into()))
        {
            (self.tcp, self.runtime) = (tcp, runtime);
        }
        Pin::new(&mut self.tcp)
    }

    /// BBR keeps a long, lossy path full. Inside a site its pacing would only delay bursts.
    pub fn choose_congestion_control(&self, cross_site: bool) {
        static WARNING: Once = Once::new();
        let chosen = SockRef::from(&self.tcp).set_tcp_congestion(if cross_site { b"bbr" } else { b"cubic" });
        if let Err(error) = chosen
            && cross_site
        {
            WARNING.call_once(|| {
                tracing::warn!(
                    %error,
                    "cannot use BBR, so links to other sites that lose packets will be slow: load the module \
                     tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control"
                );
            });
        }
    }

    /// Prepares for bulk traffic.
    pub fn link_nodes(&mut self, read_size: usize) {
        (self.is_link, self.read_size) = (true, read_size);
        self.advise(libc::IPPROTO_TCP, TCP_RTO_MAX_MS, LONGEST_RETRANSMISSION_MS);
        // BBR takes a small first window for the path's capacity, and needs seconds to recover. Raising
        // the low-water mark grows the buffer and, unlike SO_RCVBUF, leaves it free to grow further.
        self.advise(libc::SOL_SOCKET, libc::SO_RCVLOWAT, FIRST_WINDOW);
        self.advise(libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
        // On a slow link, megabytes queued in the kernel would hold up every urgent message.
        let _ = SockRef::from(&self.tcp).set_tcp_notsent_lowat(2 * read_size as u32);
    }

    fn advise(&self, level: c_int, option: c_int, value: c_int) {
        let len = size_of::<c_int>() as _;
        // SAFETY: the socket is open, and the call only reads the one integer.
        unsafe { libc::setsockopt(self.tcp.as_raw_fd(), level, option, (&raw const value).cast(), len) };
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.ahead.is_empty() {
            ready!(this.here().poll_read_ready(cx))?;
            if this.is_link {
                // A link has no replies to carry its acknowledgements, so Linux would send one for each
                // message. It forgets this advice whenever one falls due.
                this.advise(libc::IPPROTO_TCP, libc::TCP_QUICKACK, 0);
            }
            let mut ahead = Vec::with_capacity(this.read_size);
            ready!(pin!(this.tcp.read_buf(&mut ahead)).poll(cx))?;
            this.ahead = ahead;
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
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.here().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
