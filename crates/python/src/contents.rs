//! The bytes of a file that is open for writing.
//!
//! What is written at the end streams to the site. What overwrites earlier bytes goes to a local spool, as does
//! everything in a file that can be read too. A table says where each part of the file is.

use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::PathBuf;

use futures::future::{BoxFuture, FutureExt};
use plait_client::{Error, Extent, Session, Upload};
use plait_model::limits;
use tempfile::SpooledTempFile;

use crate::sent::SentCopy;
use crate::streams::feed;

/// A shorter hole is sent as zeros, which keeps a scattered file in few pieces.
const SHORTEST_HOLE: u64 = 64 << 10;

/// Each part of a file that streams, and the hole before it, is a piece of its record.
const MOST_PARTS: usize = 400_000;

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// From this offset of the stream.
    Stream(u64),
    /// The spool has the bytes at their offset in the file.
    Spool,
}

impl Source {
    fn after(self, skipped: u64) -> Self {
        match self {
            Self::Stream(at) => Self::Stream(at + skipped),
            Self::Spool => Self::Spool,
        }
    }
}

pub struct Contents {
    session: Session,
    /// It has the first `sent` bytes of the stream, and `tail` has the rest.
    pub upload: Option<Upload>,
    /// It has the upload meanwhile. If its caller is interrupted, the next one carries it on.
    sending: Option<BoxFuture<'static, (Upload, Result<(), Error>)>>,
    sent: u64,
    sent_copy: Option<SentCopy>,
    tail: Vec<u8>,
    /// How long the tail may get.
    buffer: usize,
    spool: SpooledTempFile,
    /// The end and the source of each part, by its start. Between them are holes.
    parts: BTreeMap<u64, (u64, Source)>,
    is_readable: bool,
    assembled: Option<Result<(), Error>>,
    pub is_changed: bool,
    pub len: u64,
    pub position: u64,
}

fn local(error: std::io::Error) -> Error {
    Error::Local(format!("the temporary copy of a file that is being written failed: {error}"))
}

fn check_size(size: u64) -> Result<(), Error> {
    match size > limits::FILE {
        true => Err(Error::Invalid(format!("a file may be {} bytes long", limits::FILE))),
        false => Ok(()),
    }
}

impl Contents {
    /// Up to `buffer` bytes stay in memory before any go to the site or to a temporary file.
    pub fn new(session: Session, is_readable: bool, buffer: usize) -> Self {
        Self {
            session,
            upload: None,
            sending: None,
            sent: 0,
            sent_copy: None,
            tail: Vec::new(),
            buffer: buffer.max(limits::BLOCK),
            spool: SpooledTempFile::new(buffer),
            parts: BTreeMap::new(),
            is_readable,
            assembled: None,
            is_changed: false,
            len: 0,
            position: 0,
        }
    }

    fn streams(&self) -> bool {
        !self.is_readable && self.position >= self.len
    }

    /// Whether a write of `len` bytes takes so little time that other threads can wait for it.
    pub fn is_quick(&self, len: usize) -> bool {
        len <= limits::BLOCK && (!self.streams() || self.tail.len() + len < self.buffer)
    }

    pub async fn write(&mut self, mut data: &[u8]) -> Result<(), Error> {
        check_size(self.position.saturating_add(data.len() as u64))?;
        if data.is_empty() {
            return Ok(());
        }
        if !self.is_readable && self.parts.len() >= MOST_PARTS {
            let advice = "open it with \"+\" in its mode to write more";
            return Err(Error::Invalid(format!(
                "a file may be written in {MOST_PARTS} scattered parts; {advice}"
            )));
        }
        self.is_changed = true;
        if !self.streams() {
            return self.overwrite(data);
        }
        while !data.is_empty() {
            let (now, later) = data.split_at(data.len().min(self.buffer - self.tail.len()));
            self.note(now.len(), Source::Stream(self.sent + self.tail.len() as u64));
            self.tail.extend_from_slice(now);
            data = later;
            if self.tail.len() == self.buffer {
                self.send_tail().await?;
            }
        }
        Ok(())
    }

    async fn send_tail(&mut self) -> Result<(), Error> {
        self.finish_sending().await?;
        self.buffer = limits::BLOCK;
        let tail = std::mem::replace(&mut self.tail, Vec::with_capacity(self.buffer));
        let copy = if self.sent == 0 { SentCopy::new() } else { self.sent_copy.take() };
        self.sent_copy = copy.and_then(|copy| copy.extend(&tail));
        self.sent += tail.len() as u64;
        let mut upload = self.upload.take().unwrap_or_else(|| self.session.awaited().upload());
        let sending = async move {
            let sent = upload.write(tail.into()).await;
            (upload, sent)
        };
        self.sending = Some(sending.boxed());
        self.finish_sending().await
    }

    async fn finish_sending(&mut self) -> Result<(), Error> {
        let Some(sending) = &mut self.sending else { return Ok(()) };
        let (upload, sent) = sending.await;
        (self.upload, self.sending) = (Some(upload), None);
        sent
    }

    fn overwrite(&mut self, data: &[u8]) -> Result<(), Error> {
        let end = self.position + data.len() as u64;
        if let Some((start, &(part_end, source))) = self.parts.range(..=self.position).next_back()
            && let Source::Stream(at) = source.after(self.position - start)
            && let Some(at) = at.checked_sub(self.sent)
            && end <= part_end
        {
            self.tail[at as usize..][..data.len()].copy_from_slice(data);
            self.position = end;
            return Ok(());
        }
        self.spool.seek(SeekFrom::Start(self.position)).map_err(local)?;
        self.spool.write_all(data).map_err(local)?;
        self.note(data.len(), Source::Spool);
        Ok(())
    }

    /// Records where the `len` bytes at the position are, and moves past them.
    fn note(&mut self, len: usize, source: Source) {
        let (start, end) = (self.position, self.position + len as u64);
        if start < self.len {
            self.forget(start..end);
        }
        match self.parts.range_mut(..start).next_back() {
            Some((from, before)) if before.0 == start && before.1.after(start - from) == source => {
                before.0 = end
            }
            _ => drop(self.parts.insert(start, (end, source))),
        }
        (self.position, self.len) = (end, self.len.max(end));
    }

    fn forget(&mut self, range: Range<u64>) {
        for at in [range.start, range.end] {
            if let Some((&start, part)) = self.parts.range_mut(..at).next_back()
                && part.0 > at
            {
                let rest = (std::mem::replace(&mut part.0, at), part.1.after(at - start));
                self.parts.insert(at, rest);
            }
        }
        while let Some((&start, _)) = self.parts.range(range.clone()).next() {
            self.parts.remove(&start);
        }
    }

    pub fn truncate(&mut self, len: u64) -> Result<(), Error> {
        check_size(len)?;
        self.forget(len..u64::MAX);
        self.is_changed |= len != self.len;
        self.len = len;
        Ok(())
    }

    /// How many bytes a read of `most` would give.
    pub fn available(&self, most: u64) -> usize {
        self.len.saturating_sub(self.position).min(most) as usize
    }

    /// Fills `zeros`, which is as long as [`Self::available`] says. The file must be readable.
    pub fn read(&mut self, zeros: &mut [u8]) -> Result<(), Error> {
        let (from, to) = (self.position, self.position + zeros.len() as u64);
        for (&start, &(end, _)) in self.parts.range(..to).rev().take_while(|(_, part)| part.0 > from) {
            let (start, end) = (start.max(from), end.min(to));
            self.spool.seek(SeekFrom::Start(start)).map_err(local)?;
            self.spool
                .read_exact(&mut zeros[(start - from) as usize..(end - from) as usize])
                .map_err(local)?;
        }
        self.position = to;
        Ok(())
    }

    /// Copies the parts that it still has to a local file, each at its offset, and says where they are.
    pub fn keep_locally(&mut self) -> String {
        let mut copied = self.copy_parts();
        if copied.is_err() && self.sent_copy.take().is_some() {
            // The rest may fit.
            copied = self.copy_parts();
        }
        let has_streamed = |part: &(u64, Source)| matches!(part.1, Source::Stream(at) if at < self.sent);
        let which = match self.sent_copy.is_none() && self.parts.values().any(has_streamed) {
            true => "those that had not been sent, with zeros for the others",
            false => "them all",
        };
        match copied {
            Ok(path) => format!("The local file {path:?} has {which}"),
            Err(error) => format!("A local copy failed too: {error}"),
        }
    }

    fn copy_parts(&mut self) -> std::io::Result<PathBuf> {
        let mut copy = tempfile::Builder::new().prefix("plait-unsaved-").tempfile()?;
        for (&start, &(end, source)) in &self.parts {
            match source {
                Source::Stream(at) => {
                    if let Some(sent) = self.sent_copy.as_mut().filter(|_| at < self.sent) {
                        copy.seek(SeekFrom::Start(start))?;
                        sent.copy_to(at..self.sent.min(at + end - start), copy.as_file_mut())?;
                    }
                    let [from, to] = [at, at + end - start].map(|it| it.saturating_sub(self.sent));
                    copy.seek(SeekFrom::Start(end - (to - from)))?;
                    copy.write_all(&self.tail[from as usize..to as usize])?;
                }
                Source::Spool => {
                    copy.seek(SeekFrom::Start(self.spool.seek(SeekFrom::Start(start))?))?;
                    std::io::copy(&mut (&mut self.spool).take(end - start), &mut copy)?;
                }
            }
        }
        copy.as_file().set_len(self.len)?;
        copy.as_file().sync_all()?;
        Ok(copy.keep()?.1)
    }

    /// Leaves the whole file in `upload`. A file that has streamed gets one try, which must not be dropped halfway.
    /// Any other starts afresh.
    pub async fn assemble(&mut self) -> Result<(), Error> {
        if self.sent == 0 {
            self.upload = Some(self.session.awaited().upload());
        } else if let Some(outcome) = &self.assembled {
            return outcome.clone();
        }
        let outcome = self.send_parts().await;
        self.assembled.insert(outcome).clone()
    }

    async fn send_parts(&mut self) -> Result<(), Error> {
        self.finish_sending().await?;
        let Some(upload) = &mut self.upload else { return Ok(()) };
        feed(upload, &self.tail).await?;
        let mut plan = Plan { given: self.sent + self.tail.len() as u64, extents: Vec::new() };
        let mut done = 0;
        for (&start, &(end, source)) in &self.parts {
            plan.add_hole(upload, start - done).await?;
            match source {
                Source::Stream(at) => plan.add(at..at + end - start),
                Source::Spool => {
                    self.spool.seek(SeekFrom::Start(start)).map_err(local)?;
                    for at in (start..end).step_by(limits::BLOCK) {
                        let mut block = vec![0; limits::BLOCK.min((end - at) as usize)];
                        self.spool.read_exact(&mut block).map_err(local)?;
                        plan.send(upload, block).await?;
                    }
                }
            }
            done = end;
        }
        plan.add_hole(upload, self.len - done).await?;
        if plan.is_in_order() { upload.settle().await } else { upload.arrange(&plan.extents).await }
    }
}

/// How the bytes that an upload is given make up the file.
struct Plan {
    given: u64,
    extents: Vec<Extent>,
}

impl Plan {
    fn add(&mut self, range: Range<u64>) {
        match self.extents.last_mut() {
            Some(Extent::Written(last)) if last.end == range.start => last.end = range.end,
            _ => self.extents.push(Extent::Written(range)),
        }
    }

    async fn send(&mut self, upload: &mut Upload, data: Vec<u8>) -> Result<(), Error> {
        let start = self.given;
        self.given += data.len() as u64;
        self.add(start..self.given);
        upload.write(data.into()).await
    }

    async fn add_hole(&mut self, upload: &mut Upload, len: u64) -> Result<(), Error> {
        match len {
            0 => {}
            1..SHORTEST_HOLE => self.send(upload, vec![0; len as usize]).await?,
            _ => self.extents.push(Extent::Zeros(len)),
        }
        Ok(())
    }

    fn is_in_order(&self) -> bool {
        match &self.extents[..] {
            [] => self.given == 0,
            extents => extents == [Extent::Written(0..self.given)],
        }
    }
}
