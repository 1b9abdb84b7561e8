//! One connection across the WAN.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use plait_net::tls::DEAD;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::daemon::Daemon;

/// The most that is read at once.
const CHUNK: usize = 256 << 10;
/// The least that a connection sends in its turn on a capped link.
const PACKET: usize = 1500;
/// The most that one connection has in flight each way, like a TCP window.
const WINDOW: usize = 32 << 20;
/// Bytes a second that the window of an uncapped connection allows for.
const FASTEST: f64 = 1e9;
/// How far ahead a connection books a capped link, so that a late timer does not leave it idle.
const AHEAD: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct Conditions {
    pub delay: Duration,
    /// Bytes a second.
    pub rate: Option<f64>,
    /// Whether that is for the whole link, or for each connection.
    pub shared: bool,
    pub blocked: bool,
}

/// What all connections from one site to another share.
#[derive(Default)]
pub struct Link {
    busy_until: Mutex<Option<Instant>>,
    delivered: AtomicU64,
}

impl Link {
    pub fn delivered(&self) -> u64 {
        self.delivered.load(Relaxed)
    }

    /// Queues `bytes` behind everyone else's, and says when the last of them leaves.
    fn book(&self, bytes: usize, rate: f64) -> Instant {
        let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
        let start = busy_until.unwrap_or(now).max(now);
        *busy_until.insert(start + Duration::from_secs_f64(bytes as f64 / rate))
    }
}

/// One direction of a route.
#[derive(Clone)]
pub struct Way {
    pub link: Arc<Link>,
    pub conditions: watch::Receiver<Conditions>,
    /// The nodes that may send this way. Those of a site can share a route.
    pub senders: Arc<[Daemon]>,
    /// Their processes when the connection began.
    pub began_with: Vec<Option<u32>>,
}

impl Way {
    /// Waits out any partition. It fails if that has outlasted a sender, whose bytes nobody would send again.
    async fn open(&mut self) -> io::Result<Conditions> {
        let was_blocked = self.conditions.borrow().blocked;
        let conditions = *self.conditions.wait_for(|now| !now.blocked).await.map_err(io::Error::other)?;
        if was_blocked && self.processes() != self.began_with {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(conditions)
    }

    fn processes(&self) -> Vec<Option<u32>> {
        self.senders.iter().map(|sender| sender.pid().ok()?).collect()
    }

    /// Returns once a partition has lasted so long that both ends of a real connection would give up.
    async fn dead(mut self) {
        while self.conditions.wait_for(|now| now.blocked).await.is_ok() {
            if !matches!(timeout(DEAD, self.open()).await, Ok(Ok(_))) {
                return;
            }
        }
    }
}

/// Carries `near` to `target`. A partition is silent: nothing passes, not even a close or a refusal.
pub async fn relay(mut near: TcpStream, target: String, [mut out, mut back]: [Way; 2]) -> io::Result<()> {
    (out.began_with, back.began_with) = (out.processes(), back.processes());
    let dead = [out.clone().dead(), back.clone().dead()].map(Box::pin);
    let carry = async {
        // TCP's own handshake takes a round trip.
        let (there, home) = (out.open().await?, back.open().await?);
        pause_until(Instant::now() + there.delay + home.delay).await;
        let mut far = TcpStream::connect(target).await?;
        for socket in [&near, &far] {
            socket.set_nodelay(true)?;
            if there.rate.is_some() {
                // Left to grow, the kernel's buffer would add seconds of queue to a slow link.
                SockRef::from(socket).set_recv_buffer_size(CHUNK)?;
            }
        }
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        let (there, home) = tokio::join!(pump(from_near, to_far, out), pump(from_far, to_near, back));
        there.and(home)
    };
    tokio::select! {
        biased;
        _ = futures::future::select_all(dead) => Err(io::ErrorKind::TimedOut.into()),
        outcome = carry => outcome,
    }
}

/// Moves one direction's bytes until its end, which is delayed like them.
async fn pump(mut source: ReadHalf<'_>, mut sink: WriteHalf<'_>, mut way: Way) -> io::Result<()> {
    let Conditions { delay, rate, .. } = way.open().await?;
    let in_flight = rate.unwrap_or(FASTEST) * (delay + 2 * AHEAD).as_secs_f64();
    let window = Semaphore::new((in_flight as usize + 2 * CHUNK).min(WINDOW));
    // The window bounds this queue.
    let (sender, mut queue) = mpsc::unbounded_channel::<(Instant, Bytes, _)>();

    let (window, mut entrance) = (&window, way.clone());
    let take = async move {
        let (mut buffer, own) = (BytesMut::new(), Link::default());
        loop {
            // A millisecond's worth at a time makes the connections of a capped link take turns.
            let rate = entrance.open().await?.rate;
            let turn = rate.map_or(CHUNK, |rate| ((rate / 1e3) as usize).clamp(PACKET, CHUNK));
            if buffer.capacity() < CHUNK / 16 {
                buffer.reserve(CHUNK);
            }
            // A reset travels as the end of the stream.
            let length = source.read_buf(&mut (&mut buffer).limit(turn)).await.unwrap_or(0);
            let room = window.acquire_many(length as u32).await.map_err(io::Error::other)?;
            let Conditions { delay, rate, shared, .. } = entrance.open().await?;
            let link = if shared { &entrance.link } else { &own };
            let leaves = rate.map_or_else(Instant::now, |rate| link.book(length, rate));
            if sender.send((leaves + delay, buffer.split().freeze(), room)).is_err() || length == 0 {
                return io::Result::Ok(());
            }
            pause_until(leaves - AHEAD).await;
        }
    };
    let give = async {
        while let Some((arrives, bytes, _room)) = queue.recv().await {
            pause_until(arrives).await;
            way.open().await?;
            way.link.delivered.fetch_add(bytes.len() as u64, Relaxed);
            sink.write_all(&bytes).await?;
        }
        sink.shutdown().await
    };
    tokio::try_join!(take, give).map(drop)
}

/// Unlike a timer, this takes no time if `then` has passed.
async fn pause_until(then: Instant) {
    if then > Instant::now() {
        sleep_until(then).await;
    }
}
