//! Writes. Only the delete of a late file reads first, and each is atomic whatever its size.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use plait_model::access::Voucher;
use plait_model::byte_mask::ByteMask;
use plait_model::change::{Amendment, Payload};
use plait_model::compression::looks_compressible;
use plait_model::{Attrs, Change, Kind, Moved, OrderKey, Path, Piece, late, limits};
use plait_protocol::Error;
use plait_protocol::session::{Draft, Lease, Outcome};
use plait_protocol::wire::client::Edit;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::port::{self, Awaited, Machine};
use crate::{Result, Session};

/// What to do with a run of bytes.
#[derive(Clone, Debug)]
pub enum Write {
    /// Replace the whole file.
    Put(Attrs),
    Append,
    At(u64),
    /// At `offset` or at the end, and only in the file that began at `born`. See [`Change::ToFile`].
    ToFile {
        born: OrderKey,
        offset: Option<u64>,
    },
    /// The same, for only some of the bytes. See [`Reader::patch`](crate::Reader::patch).
    Patch {
        born: OrderKey,
        offset: u64,
        byte_mask: Box<ByteMask>,
    },
}

impl Write {
    pub fn put() -> Self {
        Write::Put(Attrs::default())
    }

    fn change(self, pieces: Vec<Piece>) -> Change {
        match self {
            Write::Put(attrs) => Change::Put { attrs, pieces },
            Write::Append => Change::Append { pieces },
            Write::At(offset) => Change::WriteAt { offset, pieces },
            Write::ToFile { born, offset } => {
                offset.map_or(Write::Append, Write::At).change(pieces).to_file(born)
            }
            Write::Patch { born, offset, byte_mask } => {
                Change::ToFile { born, amendment: Amendment::Patch { offset, pieces, byte_mask } }
            }
        }
    }
}

/// A write's bytes, compressed and checksummed if they fit one block. That is most of a writer's work, and
/// any thread may do it ahead of [`Session::start_prepared`].
pub struct Prepared(Form);

enum Form {
    Short(Option<Payload>),
    Long(Bytes),
}

impl Prepared {
    pub fn new(data: Bytes) -> Self {
        Self(if data.len() <= limits::BLOCK { Form::Short(last_block(data)) } else { Form::Long(data) })
    }
}

fn last_block(data: Bytes) -> Option<Payload> {
    (!data.is_empty()).then(|| Payload::new(data))
}

/// A queued write, which has its place in the session's order. Awaiting it waits for the acknowledgement.
#[must_use = "a write is only safe once this has resolved"]
pub struct Pending(Awaited, OrderKey);

impl Pending {
    /// Its place among all writes. The time is the mtime that it gives a file.
    pub fn key(&self) -> OrderKey {
        self.1
    }

    async fn staged(&mut self) -> Result<(Piece, Option<Voucher>)> {
        match port::outcome((&mut self.0).await)? {
            Outcome::Acknowledged(Some(piece)) => Ok(piece),
            _ => Err(port::unexpected()),
        }
    }
}

impl Future for Pending {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        self.0.poll_unpin(context).map(|received| port::outcome(received).map(drop))
    }
}

/// A run of a file's bytes, for [`Upload::arrange`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Extent {
    /// These of the bytes that the upload was given.
    Written(Range<u64>),
    Zeros(u64),
}

/// One write of any size, fed bit by bit and never held whole. Nothing shows until [`Upload::commit`].
pub struct Upload {
    session: Session,
    /// Blocks that other threads are compressing. They come after those in `staging`.
    packing: VecDeque<JoinHandle<Payload>>,
    staging: VecDeque<Pending>,
    pieces: Vec<(Piece, Option<Voucher>)>,
    /// Keeps what is staged, once anything is.
    lease: Option<Lease>,
    /// Less than a block, or the last whole one, which may travel with the commit.
    rest: Bytes,
    gathering: BytesMut,
    /// A call failed or was dropped halfway, so bytes may be missing.
    torn: bool,
}

impl Upload {
    /// If this fails or is dropped before it ends, the upload can no longer be committed.
    pub async fn write(&mut self, mut data: Bytes) -> Result<()> {
        self.check_whole()?;
        self.torn = true;
        while !data.is_empty() {
            if self.rest.len() == limits::BLOCK {
                self.pack().await?;
            }
            if self.rest.is_empty() && self.gathering.is_empty() {
                self.rest = data.split_to(data.len().min(limits::BLOCK));
                continue;
            }
            self.gathering.extend_from_slice(&std::mem::take(&mut self.rest));
            self.gathering
                .extend_from_slice(&data.split_to(data.len().min(limits::BLOCK - self.gathering.len())));
            if self.gathering.len() == limits::BLOCK {
                self.rest = self.gathering.split().freeze();
            }
        }
        self.torn = false;
        Ok(())
    }

    fn check_whole(&self) -> Result<()> {
        match self.torn {
            true => Err(Error::Invalid("an earlier part of this write failed; start it again".into())),
            false => Ok(()),
        }
    }

    /// Sends a whole block on its way. One thread compresses slower than a node takes bytes, so several do.
    async fn pack(&mut self) -> Result<()> {
        const THREADS: usize = 4;
        if self.pieces.len() + self.staging.len() + self.packing.len() + 2 > limits::PIECES {
            let most = limits::PIECES * limits::BLOCK;
            return Err(Error::Invalid(format!("one write may carry {most} bytes; append the rest")));
        }
        self.stage_packed(THREADS - 1).await?;
        let block = std::mem::take(&mut self.rest);
        // A session over a port need not have a runtime.
        if let Ok(runtime) = Handle::try_current()
            && looks_compressible(&block)
        {
            self.packing.push_back(runtime.spawn_blocking(|| Payload::new(block)));
            return Ok(());
        }
        self.stage_packed(0).await?;
        self.stage(Payload::new(block)).await
    }

    /// Stages the oldest blocks of `packing`, until `left` remain.
    async fn stage_packed(&mut self, left: usize) -> Result<()> {
        while self.packing.len() > left
            && let Some(oldest) = self.packing.pop_front()
        {
            self.stage(oldest.await.map_err(|error| Error::Local(error.to_string()))?).await?;
        }
        Ok(())
    }

    /// Waits until `left` blocks of `staging` remain. However that ends, those still continue `pieces`.
    async fn await_staged(&mut self, left: usize) -> Result<()> {
        while self.staging.len() > left {
            let staged = self.staging[0].staged().await;
            self.staging.pop_front();
            self.pieces.push(staged.inspect_err(|_| self.staging.clear())?);
        }
        Ok(())
    }

    async fn stage(&mut self, payload: Payload) -> Result<()> {
        // Enough to keep the session's window full.
        const IN_FLIGHT: usize = 32;
        self.await_staged(IN_FLIGHT - 1).await?;
        let lease = Some(self.lease.get_or_insert_with(|| self.session.lease(None)).clone());
        let staged_before = ((self.pieces.len() + self.staging.len()) * limits::BLOCK) as u64;
        let draft = Draft { payload: Some(payload), lease, staged_before, ..Draft::default() };
        self.staging.push_back(self.session.queue(draft).await?);
        Ok(())
    }

    /// Waits until the site has every block that is on its way.
    pub async fn settle(&mut self) -> Result<()> {
        self.check_whole()?;
        self.torn = true;
        self.stage_packed(0).await?;
        self.await_staged(0).await?;
        self.torn = false;
        Ok(())
    }

    /// Another upload of the same bytes, which are not sent again. A writer can so outlast a failed commit.
    pub async fn duplicate(&mut self) -> Result<Self> {
        self.settle().await?;
        Ok(Self {
            pieces: self.pieces.clone(),
            lease: self.lease.clone(),
            rest: self.rest.clone(),
            gathering: self.gathering.clone(),
            ..self.session.upload()
        })
    }

    /// Like [`Self::settle`], and it leaves no block to travel with the commit.
    pub(crate) async fn stage_all(&mut self) -> Result<()> {
        self.check_whole()?;
        self.torn = true;
        if !self.gathering.is_empty() {
            self.rest = self.gathering.split().freeze();
        }
        if !self.rest.is_empty() {
            self.pack().await?;
        }
        self.stage_packed(0).await?;
        self.await_staged(0).await?;
        self.torn = false;
        Ok(())
    }

    /// Makes the upload consist of `extents`, in that order. A writer can so change bytes that it has sent.
    pub async fn arrange(&mut self, extents: &[Extent]) -> Result<()> {
        self.stage_all().await?;
        self.torn = true;
        let mut starts = vec![0];
        for (piece, _) in &self.pieces {
            starts.push(starts[starts.len() - 1] + piece.size());
        }
        let mut arranged = Vec::new();
        for extent in extents {
            match extent.clone() {
                Extent::Zeros(len) => arranged.push((Piece::Zeros(len), None)),
                Extent::Written(Range { mut start, end }) => {
                    while start < end {
                        let at = starts.partition_point(|&it| it <= start) - 1;
                        let beyond = || Error::Invalid("an extent lies beyond the bytes written".into());
                        let (piece, voucher) = self.pieces.get(at).ok_or_else(beyond)?;
                        let len = end.min(starts[at + 1]) - start;
                        arranged.push((piece.slice(start - starts[at], len), *voucher));
                        start += len;
                    }
                }
            }
        }
        (self.pieces, self.torn) = (arranged, false);
        Ok(())
    }

    /// Queues the operation that makes the bytes part of `path`, all at once.
    pub async fn commit(self, path: impl AsRef<[u8]>, write: Write) -> Result<Pending> {
        self.store(path, |pieces| write.change(pieces)).await
    }

    pub(crate) fn session(&self) -> &Session {
        &self.session
    }

    /// Gives up all from the first byte that may be missing.
    pub(crate) fn mend(&mut self) {
        if std::mem::take(&mut self.torn) {
            (self.packing, self.rest, self.gathering) = Default::default();
        }
    }

    /// Writes all that `source` gives, and returns its length.
    pub(crate) async fn write_from(&mut self, source: impl AsyncRead) -> Result<u64> {
        let mut total = 0;
        tokio::pin!(source);
        loop {
            let mut block = Vec::with_capacity(limits::BLOCK);
            let read = source.as_mut().take(limits::BLOCK as u64).read_to_end(&mut block).await;
            total += read.map_err(|error| Error::Local(error.to_string()))? as u64;
            let last = block.len() < limits::BLOCK;
            self.write(block.into()).await?;
            if last {
                return Ok(total);
            }
        }
    }

    pub(crate) async fn store(
        self,
        path: impl AsRef<[u8]>,
        change: impl FnOnce(Vec<Piece>) -> Change,
    ) -> Result<Pending> {
        let session = self.session.clone();
        session.queue(self.into_draft(path, change).await?).await
    }

    pub(crate) async fn into_draft(
        mut self,
        path: impl AsRef<[u8]>,
        change: impl FnOnce(Vec<Piece>) -> Change,
    ) -> Result<Draft> {
        self.check_whole()?;
        self.stage_packed(0).await?;
        self.await_staged(0).await?;
        let last = if self.gathering.is_empty() { self.rest } else { self.gathering.freeze() };
        let vouchers = self.pieces.iter().filter_map(|&(_, voucher)| voucher).collect();
        let pieces = self.pieces.into_iter().map(|(piece, _)| piece).collect();
        let draft = draft(path, change(pieces), last_block(last))?;
        Ok(Draft { lease: self.lease, vouchers, ..draft })
    }
}

fn draft(path: impl AsRef<[u8]>, change: Change, payload: Option<Payload>) -> Result<Draft> {
    let path = Path::file(path)?;
    change.check().map_err(Error::Invalid)?;
    Ok(Draft { edits: vec![Edit { path, change }], payload, ..Draft::default() })
}

impl Session {
    /// Queues an operation once the window has room and no rename holds its path.
    pub(crate) async fn queue(&self, draft: Draft) -> Result<Pending> {
        self.queue_corked(draft).await.inspect(|_| self.uncork())
    }

    async fn queue_corked(&self, draft: Draft) -> Result<Pending> {
        if !draft.edits.is_empty() || draft.payload.is_some() {
            self.check_writable()?;
        }
        if !draft.edits.is_empty() {
            self.learn_time().await?;
        }
        while !self.port().inspect(Machine::has_room)? {
            let room = self.port().room.notified();
            if !self.port().inspect(Machine::has_room)? {
                room.await;
            }
        }
        self.queue_closings(&draft.edits);
        Ok(self.0.gate.pass(draft, |draft| self.stamp([draft], self.1.timeout)).await)
    }

    /// Makes a write that starts now sort after all that was published a second ago.
    pub(crate) async fn learn_time(&self) -> Result<()> {
        let now = self.port().now();
        match self.port().inspect(|machine| machine.time_call(now)) {
            Some(call) => self.call(call).await.map(drop),
            None => Ok(()),
        }
    }

    pub(crate) fn queue_now(
        &self,
        drafts: impl IntoIterator<Item = Draft>,
        timeout: std::time::Duration,
    ) -> Pending {
        let pending = self.stamp(drafts, timeout);
        self.uncork();
        pending
    }

    fn stamp(&self, drafts: impl IntoIterator<Item = Draft>, timeout: std::time::Duration) -> Pending {
        let (waiter, awaited) = oneshot::channel();
        let note = |draft: &Draft| self.1.writer.iter().for_each(|writer| writer.note(&draft.edits));
        let drafts = drafts.into_iter().inspect(note).map(|draft| Draft {
            series: self.1.series.clone(),
            is_awaited: self.1.is_awaited,
            is_unfinished: self.1.is_unfinished,
            ..draft
        });
        let drafts =
            drafts.inspect(|draft| self.0.untold.note(if draft.snapshot { &[] } else { &draft.edits }));
        let key = self.port().step(|machine, now| {
            machine.write(now, drafts, now.saturating_add(timeout), waiter);
            machine.last_key()
        });
        Pending(awaited, key)
    }

    pub fn upload(&self) -> Upload {
        let (packing, staging, pieces) = Default::default();
        Upload {
            session: self.clone(),
            packing,
            staging,
            pieces,
            lease: None,
            rest: Bytes::new(),
            gathering: BytesMut::new(),
            torn: false,
        }
    }

    /// Queues a write without waiting for its acknowledgement, which is how to pipeline. It waits only
    /// while 8 MiB are unacknowledged, and for the staging of data longer than a block.
    pub async fn start(
        &self,
        path: impl AsRef<[u8]>,
        write: Write,
        data: impl Into<Bytes>,
    ) -> Result<Pending> {
        self.start_prepared(path, write, Prepared::new(data.into())).await
    }

    /// Like [`Self::start`], for a caller that compresses many small files on several threads.
    pub async fn start_prepared(
        &self,
        path: impl AsRef<[u8]>,
        write: Write,
        data: Prepared,
    ) -> Result<Pending> {
        let data = match data.0 {
            Form::Short(payload) => return self.queue(draft(path, write.change(Vec::new()), payload)?).await,
            Form::Long(data) => data,
        };
        draft(&path, write.clone().change(Vec::new()), None)?;
        let mut upload = self.upload();
        upload.write(data).await?;
        upload.commit(path, write).await
    }

    /// Like [`Self::start`], for a change without data: a delete, a truncation or new attributes.
    pub async fn start_change(&self, path: impl AsRef<[u8]>, change: Change) -> Result<Pending> {
        if change.is_delete() && late::hash_in(path.as_ref()).is_some() {
            return self.start_deleting_late(Path::file(path)?).await;
        }
        self.queue(draft(path, change, None)?).await
    }

    /// Gives a change its place in the order, but leaves it to go out with the session's next request. So it can share a
    /// sync with a write that is about to follow. The caller must see to that request, or call [`Self::uncork`].
    pub async fn start_corked(&self, path: &Path, change: Change) -> Result<Pending> {
        self.queue_corked(draft(path, change, None)?).await
    }

    /// Sends all that is queued.
    pub fn uncork(&self) {
        self.port().wake();
    }

    /// More writes may reach a late file that sort before any delete, and nobody has seen those yet.
    async fn start_deleting_late(&self, path: Path) -> Result<Pending> {
        if self.port().inspect(|machine| machine.paths_under_way().any(|other| *other == path)) {
            self.port().drain(self.1.timeout).await?;
        }
        match self.latest().removal_of(&path).await? {
            Some(removal) => removal.start(self).await,
            None => self.queue(draft(path, Change::MovedAway(Moved::default()), None)?).await,
        }
    }

    /// Queues a record for a directory that exists only through its files. No quota or full site refuses that.
    pub async fn start_keeping_dir(&self, path: &Path, mtime: i64) -> Result<Pending> {
        self.start_change(path, Change::EnsureDir { mtime: Some(mtime) }).await
    }

    /// Fails as a write of `len` bytes would for lack of room, up to a block. It changes no file.
    pub async fn try_room(&self, len: usize) -> Result<()> {
        let payload = Some(Payload::new(vec![0; len.clamp(1, limits::BLOCK)].into()));
        self.queue(Draft { payload, ..Draft::default() }).await?.await
    }

    /// Streams `source` into one atomic write, and returns its length once it is acknowledged.
    pub async fn write_from(
        &self,
        path: impl AsRef<[u8]>,
        write: Write,
        source: impl AsyncRead,
    ) -> Result<u64> {
        draft(&path, write.clone().change(Vec::new()), None)?;
        let mut upload = self.awaited().upload();
        let total = upload.write_from(source).await?;
        upload.commit(path, write).await?.await.map(|()| total)
    }

    pub async fn put(&self, path: impl AsRef<[u8]>, data: impl Into<Bytes>) -> Result<()> {
        self.put_with(path, data, Attrs::default()).await
    }

    pub async fn put_with(&self, path: impl AsRef<[u8]>, data: impl Into<Bytes>, attrs: Attrs) -> Result<()> {
        self.awaited().start(path, Write::Put(attrs), data).await?.await
    }

    /// Puts the files in order, pipelined, and returns when all are acknowledged.
    pub async fn put_many<P: AsRef<[u8]>, D: Into<Bytes>>(
        &self,
        files: impl IntoIterator<Item = (P, D)>,
    ) -> Result<()> {
        let (session, mut pending) = (self.in_order(), VecDeque::<Pending>::new());
        for (path, data) in files {
            while let Some(result) = pending.front_mut().and_then(FutureExt::now_or_never) {
                result?;
                pending.pop_front();
            }
            pending.push_back(session.start(path, Write::put(), data).await?);
        }
        for write in pending {
            write.await?;
        }
        Ok(())
    }

    pub async fn append(&self, path: impl AsRef<[u8]>, data: impl Into<Bytes>) -> Result<()> {
        self.awaited().start(path, Write::Append, data).await?.await
    }

    pub async fn write_at(&self, path: impl AsRef<[u8]>, offset: u64, data: impl Into<Bytes>) -> Result<()> {
        self.awaited().start(path, Write::At(offset), data).await?.await
    }

    pub async fn truncate(&self, path: impl AsRef<[u8]>, size: u64) -> Result<()> {
        let path = Path::file(path)?;
        match self.awaited().start_change(&path, Change::Truncate { size }).await?.await {
            // It might have made a file. Emptying one that exists always works.
            Err(error @ Error::OverQuota(_)) if size == 0 => {
                let found = self.latest().stat_many([&path]).await?.pop().flatten();
                let born = found.and_then(|found| found.lineage.opening()).ok_or(error)?;
                self.start_emptying(&path, born).await?.await
            }
            outcome => outcome,
        }
    }

    /// Deletes the file or empty-directory record at `path`, if there is one, and nothing below it.
    pub async fn delete(&self, path: impl AsRef<[u8]>) -> Result<()> {
        self.awaited().start_change(path, Change::Delete).await?.await
    }

    /// Like [`Self::delete`], but it spares a directory, also one that the site has not seen.
    pub async fn delete_file(&self, path: impl AsRef<[u8]>) -> Result<()> {
        self.awaited().start_change(path, Change::DeleteFile).await?.await
    }

    /// Makes a directory that exists even while it is empty, unless another kind of file has the path.
    pub async fn mkdir(&self, path: impl AsRef<[u8]>, mode: Option<u16>) -> Result<()> {
        self.awaited()
            .start_change(path, Change::SetDir { mode, mtime: None, meta: BTreeMap::new() })
            .await?
            .await
    }

    pub async fn symlink(&self, path: impl AsRef<[u8]>, target: impl Into<Bytes>) -> Result<()> {
        self.put_with(path, target, Attrs { kind: Kind::Symlink, ..Attrs::default() }).await
    }

    /// Changes the attributes of a file, if it exists. A `None` in `meta` removes that key.
    pub async fn set_attrs(
        &self,
        path: impl AsRef<[u8]>,
        mode: Option<u16>,
        mtime: Option<i64>,
        meta: BTreeMap<String, Option<String>>,
    ) -> Result<()> {
        self.awaited().start_change(path, Change::SetAttrs { mode, mtime, meta }).await?.await
    }
}
