//! What a new connection between sites costs: its handshakes, and TCP's slow start.

use std::time::Duration;

use plait_protocol::Now;
use rustc_hash::FxHashMap;

use crate::world::agenda::Pipe;

/// Round trips for TCP and TLS.
const HANDSHAKES: u32 = 2;
/// What Linux's send buffer lets a connection have in flight.
const LARGEST_WINDOW: f64 = 3e6;

struct Connection {
    /// Those of the two processes that it joins.
    lives: [u32; 2],
    opens: Now,
    window: f64,
}

pub struct Tcp {
    first_window: f64,
    connections: FxHashMap<Pipe, Connection>,
}

impl Tcp {
    pub fn new(packet_bytes: u32) -> Self {
        Self { first_window: 10.0 * f64::from(packet_bytes), connections: FxHashMap::default() }
    }

    /// When the connection is open, and how long it takes for these bytes. Its window doubles in each busy round trip.
    pub fn send(
        &mut self,
        now: Now,
        (pipe, lives): (Pipe, [u32; 2]),
        trip: Duration,
        bytes: usize,
    ) -> (Now, Duration) {
        let new = || Connection { lives, opens: now + HANDSHAKES * trip, window: self.first_window };
        let connection = self.connections.entry(pipe).or_insert_with(new);
        if connection.lives != lives {
            *connection = new();
        }
        let (bytes, before) = (bytes as f64, connection.window);
        connection.window = LARGEST_WINDOW.min(before + bytes);
        let trips =
            (connection.window / before).log2() + (before + bytes - connection.window) / LARGEST_WINDOW;
        (connection.opens, trip.mul_f64(trips))
    }
}
