//! Streams the copy of a lost write, and notes the bytes that no site has.

use std::sync::{Arc, Mutex};

use futures::{StreamExt, TryStreamExt, stream};
use plait_model::lost::{Gaps, LostQuery, Pieces};
use plait_model::{Kind, Ranges, View, late, limits};
use plait_protocol::Error;
use plait_protocol::wire::client::{Content, Value};

use super::{LostWrite, LostWrites, Misplaced, ask, reasons};
use crate::port::unexpected;
use crate::{Download, Reader, Result, Stat};

const WINDOW: u64 = limits::REPLY as u64;
/// The most ranges that an error names.
const NAMED: usize = 8;

/// What is left of a lost write.
pub struct LostCopy {
    /// It has the mode of a late file, since the original may have been private.
    pub file: Download,
    pub missing: MissingBytes,
}

/// What a copy lacks, as far as it has been read.
#[derive(Clone)]
pub struct MissingBytes {
    /// The listing has said that it lacks some.
    are_listed: bool,
    found: Arc<Mutex<Ranges>>,
}

impl MissingBytes {
    /// Fails unless the copy is whole. It comes after the copy's last byte.
    pub fn check(&self) -> Result<()> {
        let found = self.found.lock().expect("nothing panics under it");
        let named = found.iter().take(NAMED).map(|range| format!("{} to {}", range.start, range.end - 1));
        let named =
            Vec::from_iter(named.chain(found.iter().nth(NAMED).map(|_| "and more".into()))).join(", ");
        let zeros = format!("no site has {} of its bytes, so it has zeros for them ({named})", found.bytes());
        let listed = "bytes that were declared lost are zeros in it, or are left out".to_owned();
        let flaws = [(!found.is_empty()).then_some(zeros), self.are_listed.then_some(listed)];
        match Vec::from_iter(flaws.into_iter().flatten()).join("; ") {
            flaws if flaws.is_empty() => Ok(()),
            flaws => Err(Error::Lost(format!("the copy has only what survives: {flaws}"))),
        }
    }
}

impl LostCopy {
    /// Its chunks end in an error unless the copy is whole.
    pub fn checked(self) -> Download {
        let Self { file: Download { stat, chunks }, missing } = self;
        let end = stream::once(async move { missing.check() }).try_filter_map(|()| async { Ok(None) });
        Download { stat, chunks: chunks.chain(end).boxed() }
    }
}

struct Source {
    reader: Reader,
    view: View,
    gaps: Gaps,
    write: LostWrite,
    offset: u64,
    /// Some bytes before this are gone, so it reads piece by piece.
    suspect_until: u64,
    missing: MissingBytes,
}

impl Source {
    async fn read(&self, pieces: Pieces) -> Result<Content> {
        let (record, group, gaps) = (self.write.record.clone(), self.write.group, self.gaps.clone());
        let query = LostQuery::Bytes { record, group, offset: self.offset, len: WINDOW, gaps, pieces };
        let Value::Contents(mut contents) = ask(&self.reader, &self.view, query).await? else {
            return Err(unexpected());
        };
        contents.pop().flatten().ok_or_else(|| Error::Invalid("the write is no longer listed".into()))
    }

    async fn next(&mut self) -> Result<Content> {
        let content = loop {
            let pieces = if self.offset < self.suspect_until { Pieces::First } else { Pieces::All };
            match self.read(pieces).await {
                Err(Error::Lost(_)) if pieces == Pieces::All => {
                    self.suspect_until = self.offset.saturating_add(WINDOW)
                }
                Err(Error::Lost(_)) => {
                    let zeros = self.read(Pieces::FirstAsZeros).await?;
                    self.missing
                        .found
                        .lock()
                        .expect("nothing panics under it")
                        .insert(self.offset..self.offset + zeros.data.len() as u64);
                    break zeros;
                }
                content => break content?,
            }
        };
        self.offset += content.data.len() as u64;
        Ok(content)
    }
}

impl LostWrites {
    /// Streams the copy of one of these.
    pub async fn download(&self, write: &LostWrite) -> Result<LostCopy> {
        let lost = std::iter::successors(Some(self), |it| it.rest.as_deref())
            .find(|it| it.session().source() == write.source)
            .unwrap_or(self);
        let missing = MissingBytes { are_listed: reasons::tells_of_gaps(&write.why), found: Arc::default() };
        if let Some(misplaced) = &write.misplaced {
            let mut file = match misplaced {
                Misplaced::File => lost.reader.download(&write.path, 0, None).await?,
                Misplaced::Kept(view) => {
                    Reader::kept(lost.session(), view.clone()).download(&write.path, 0, None).await?
                }
                Misplaced::Delete | Misplaced::Snapshot(_) => {
                    let stat = Stat::implicit_dir(write.path.clone());
                    Download { stat, chunks: stream::empty().boxed() }
                }
            };
            (file.stat.kind, file.stat.mode) = (Kind::File, late::MODE);
            return Ok(LostCopy { file, missing });
        }
        let mut source = Source {
            reader: lost.reader.clone(),
            view: lost.view.clone(),
            gaps: lost.gaps.clone(),
            write: write.clone(),
            offset: 0,
            suspect_until: 0,
            missing: missing.clone(),
        };
        let Content { mut stat, data } = source.next().await?;
        (stat.path, stat.mode, stat.mtime) =
            (write.path.clone(), late::MODE, write.time.try_into().unwrap_or(i64::MAX));
        stat.meta.clear();
        let size = stat.size;
        let rest = stream::try_unfold(source, move |mut source| async move {
            if source.offset >= size {
                return Ok(None);
            }
            let data = Some(source.next().await?.data).filter(|data| !data.is_empty());
            Ok(Some((data.ok_or_else(unexpected)?, source)))
        });
        let first = Some(data).filter(|data| !data.is_empty()).map(Ok);
        Ok(LostCopy { file: Download { stat, chunks: stream::iter(first).chain(rest).boxed() }, missing })
    }
}
