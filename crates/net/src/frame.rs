//! Messages on a byte stream: a four-byte little-endian length, then that much postcard or, for bulk data, raw bytes.
//!
//! A node holds thousands of mostly idle connections, so both ends give large buffers back as soon
//! as they are empty.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::{BufMut, Bytes};
use plait_model::{bounded, codec, limits};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const HEADER: usize = size_of::<u32>();
/// The most that an idle reader or writer keeps.
const IDLE: usize = 8 << 10;
/// How far a reader's buffer grows beyond the bytes that have arrived, unless it is doubling.
const BULK: usize = 256 << 10;
/// Messages are gathered up to this size for one write to the socket.
const GATHER: usize = 256 << 10;
/// The most that a writer reserves because its last flush was large.
const FORESEEN: usize = 4 << 20;
/// A message this short cannot decode to much, and an ordinary write is shorter.
const HARMLESS: usize = limits::BLOCK + (16 << 10);
/// Raw messages of this size and more are sent from where they are.
const WORTH_SPARING: usize = 8 << 10;
/// The most pieces in one write to the socket.
const SLICES: usize = 64;

fn ended_in_a_message() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the stream ended in a message")
}

fn too_large(kind: ErrorKind, length: usize) -> io::Error {
    io::Error::new(kind, format!("a message of {length} bytes is over the limit of {}", limits::FRAME))
}

pub struct Reader<R> {
    source: R,
    buffer: Vec<u8>,
    /// Where the next message starts in `buffer`.
    start: usize,
    /// Longer messages are decoded within [`limits::DECODED`].
    trusted_length: usize,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(source: R) -> Self {
        Self { source, buffer: Vec::new(), start: 0, trusted_length: limits::FRAME }
    }

    /// A reader for a peer that may craft its messages to take memory.
    pub fn wary(source: R) -> Self {
        Self { trusted_length: HARMLESS, ..Self::new(source) }
    }

    /// The next message, or `None` if the stream ends between two. Cancelling it loses nothing.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(Some(message));
            }
            if !self.fill().await? {
                return Ok(None);
            }
        }
    }

    /// Reads what [`Writer::push_raw`] has sent, straight into memory of its own. It believes the length, so it is only
    /// for peers that are trusted. Cancelling it leaves the stream in the middle of a message.
    pub async fn next_raw(&mut self) -> io::Result<Bytes> {
        while self.announced().is_none() && self.fill().await? {}
        let length = self.announced().ok_or_else(ended_in_a_message)?;
        if length > limits::FRAME {
            return Err(too_large(ErrorKind::InvalidData, length));
        }
        let (mut bytes, arrived) = (Vec::with_capacity(length), &self.unread()[HEADER..]);
        bytes.extend_from_slice(&arrived[..length.min(arrived.len())]);
        self.start += HEADER + bytes.len();
        if self.unread().is_empty() {
            // A buffer that is left full would grow.
            self.buffer.clear();
            self.start = 0;
        }
        while let missing @ 1.. = length - bytes.len() {
            if self.source.read_buf(&mut (&mut bytes).limit(missing)).await? == 0 {
                return Err(ended_in_a_message());
            }
        }
        Ok(bytes.into())
    }

    /// Waits for the next message to begin, and passes over it if it is empty. Says whether it was.
    pub async fn skip_empty(&mut self) -> io::Result<bool> {
        while self.announced().is_none() && self.fill().await? {}
        let is_empty = self.announced() == Some(0);
        self.start += if is_empty { HEADER } else { 0 };
        Ok(is_empty)
    }

    /// Reads more, and says whether the stream goes on.
    async fn fill(&mut self) -> io::Result<bool> {
        match poll_fn(|cx| self.poll_fill(cx)).await {
            Ok(1..) => Ok(true),
            // TLS reports a close without its farewell this way. Lengths already reveal truncation.
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
            _ if self.unread().is_empty() => Ok(false),
            _ => Err(ended_in_a_message()),
        }
    }

    /// The next message if all of it has been read already. This does no I/O.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some(length) = self.announced() else { return Ok(None) };
        if length > limits::FRAME {
            return Err(too_large(ErrorKind::InvalidData, length));
        }
        let Some(body) = self.unread().get(HEADER..HEADER + length) else { return Ok(None) };
        let message = if length > self.trusted_length {
            bounded::decode(body, limits::DECODED).map_err(|e| io::Error::new(ErrorKind::InvalidData, e))?
        } else {
            codec::decode(body, "message").map_err(|e| io::Error::new(ErrorKind::InvalidData, e))?
        };
        self.start += HEADER + length;
        Ok(Some(message))
    }

    /// The rest of the stream, from the start of the next message.
    pub fn into_rest(self) -> impl AsyncRead + Unpin {
        io::Cursor::new(self.unread().to_vec()).chain(self.source)
    }

    fn unread(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    fn announced(&self) -> Option<usize> {
        self.unread().first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
    }

    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.make_room();
        let read = pin!(self.source.read_buf(&mut self.buffer)).poll(cx);
        if read.is_pending() && self.buffer.is_empty() && self.buffer.capacity() > IDLE {
            self.buffer = Vec::new();
        }
        read
    }

    fn make_room(&mut self) {
        let full = self.buffer.len() == self.buffer.capacity();
        self.buffer.drain(..self.start);
        self.start = 0;
        let held = self.buffer.len();
        if self.buffer.capacity() == 0 {
            self.buffer.reserve_exact(IDLE);
        } else if full && (held == self.buffer.capacity() || self.buffer.capacity() < BULK) {
            // A length is only a claim, so the buffer at most doubles on the strength of it.
            let missing = self.announced().map_or(0, |length| (HEADER + length).saturating_sub(held));
            let step = if missing < IDLE { BULK.min(3 * self.buffer.capacity()) } else { BULK };
            self.buffer.reserve_exact(missing.min(held).max(step));
        }
    }
}

pub struct Writer<W> {
    sink: W,
    /// What goes before `buffer`: raw messages, and what was pushed before each.
    ahead: VecDeque<Bytes>,
    buffer: Vec<u8>,
    /// How much of `buffer` the sink has taken.
    sent: usize,
    /// The size of the last flush, which the next is likely to resemble.
    foreseen: usize,
}

impl<W: AsyncWrite + Unpin> Writer<W> {
    pub fn new(sink: W) -> Self {
        Self { sink, ahead: VecDeque::new(), buffer: Vec::new(), sent: 0, foreseen: 0 }
    }

    /// Adds a message to the next flush. One that is too large is refused, and leaves the stream usable.
    pub fn push<T: Serialize + ?Sized>(&mut self, message: &T) -> io::Result<()> {
        if self.buffer.capacity() == 0 {
            self.buffer.reserve(self.foreseen);
        }
        let at = self.buffer.len();
        self.buffer.extend([0; HEADER]);
        codec::encode_into(message, &mut self.buffer);
        let length = self.buffer.len() - at - HEADER;
        if length > limits::FRAME {
            self.buffer.truncate(at);
            self.buffer.shrink_to_fit();
            return Err(too_large(ErrorKind::InvalidInput, length));
        }
        self.buffer[at..at + HEADER].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(())
    }

    /// Like [`Self::push`] for bytes that need no encoding, and without copying them.
    pub fn push_raw(&mut self, bytes: Bytes) -> io::Result<()> {
        if bytes.len() > limits::FRAME {
            return Err(too_large(ErrorKind::InvalidInput, bytes.len()));
        }
        self.buffer.extend((bytes.len() as u32).to_le_bytes());
        if bytes.len() < WORTH_SPARING {
            self.buffer.extend_from_slice(&bytes);
        } else {
            self.ahead.extend([Bytes::copy_from_slice(&self.buffer[self.sent..]), bytes]);
            self.buffer.clear();
            self.sent = 0;
        }
        Ok(())
    }

    /// Bytes pushed and not yet sent.
    pub fn pending(&self) -> usize {
        self.ahead.iter().map(Bytes::len).sum::<usize>() + self.buffer.len() - self.sent
    }

    /// Whether more should be pushed before the next flush, if there is more.
    pub fn has_room(&self) -> bool {
        self.pending() < GATHER
    }

    /// Sends all that was pushed. If it is cancelled, the next call carries on.
    pub async fn flush(&mut self) -> io::Result<()> {
        while !self.ahead.is_empty() {
            let slices: Vec<_> = self.ahead.iter().take(SLICES).map(|bytes| IoSlice::new(bytes)).collect();
            let mut taken @ 1.. = self.sink.write_vectored(&slices).await? else {
                return Err(ErrorKind::WriteZero.into());
            };
            while let Some(whole) = self.ahead.pop_front_if(|bytes| bytes.len() <= taken) {
                taken -= whole.len();
            }
            self.ahead.front_mut().into_iter().for_each(|begun| *begun = begun.slice(taken..));
        }
        while self.pending() > 0 {
            match self.sink.write(&self.buffer[self.sent..]).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                taken => self.sent += taken,
            }
        }
        if self.sent > 0 {
            self.foreseen = self.sent.min(FORESEEN).next_power_of_two();
            self.sent = 0;
            self.buffer.clear();
            if self.buffer.capacity() > IDLE {
                self.buffer = Vec::new();
            }
        }
        self.sink.flush().await
    }

    /// Sends all that was pushed, then ends the stream in this direction.
    pub async fn shutdown(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.sink.shutdown().await
    }
}
