//! Congestion control. BBR keeps a long, lossy path full. Inside a site its pacing would only delay bursts.
//!
//! Every 10 s, BBR sends next to nothing for 200 ms and a round trip, to empty its queue and time the path. It then
//! catches up only slowly, since it takes the rate that it was given for the path's. A connection that keeps up with
//! its sender has no such queue. So it restarts BBR before then, which keeps its window and allows three times its rate.

use std::ffi::c_int;
use std::os::fd::AsRawFd;
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::Socket;

const RESTART_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Congestion {
    /// When BBR last started, if the socket uses it.
    started: Option<Instant>,
}

fn has_sent_all(socket: &Socket) -> bool {
    let mut unsent: c_int = 0;
    // SAFETY: the socket is open, and the call only writes the one integer.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCOUTQNSD as _, &raw mut unsent) == 0 && unsent == 0 }
}

impl Congestion {
    pub fn choose(socket: &Socket, cross_site: bool) -> Self {
        static WARNING: Once = Once::new();
        let chosen = socket.set_tcp_congestion(if cross_site { b"bbr" } else { b"cubic" });
        if let Err(error) = &chosen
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
        Self { started: (cross_site && chosen.is_ok()).then(Instant::now) }
    }

    pub fn before_sending(&mut self, socket: &Socket) {
        if self.started.is_some_and(|at| at.elapsed() > RESTART_EVERY) && has_sent_all(socket) {
            // Linux ignores a change to the same algorithm. Reno is always allowed.
            let _ = socket.set_tcp_congestion(b"reno");
            *self = Self::choose(socket, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn bbr_restarts_only_on_a_connection_that_keeps_up() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = Socket::from(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        socket.set_nonblocking(true).unwrap();
        let has_bbr = Congestion::choose(&socket, true).started.is_some();
        let restarts = || {
            let started = Some(Instant::now() - 2 * RESTART_EVERY);
            let mut congestion = Congestion { started };
            congestion.before_sending(&socket);
            assert_eq!(socket.tcp_congestion().unwrap().starts_with(b"bbr"), has_bbr);
            congestion.started != started
        };
        assert!(restarts());
        while socket.send(&[0; 1 << 16]).is_ok() {}
        assert!(!restarts());
    }
}
