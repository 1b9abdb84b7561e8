//! Reads. Each call or iterator sees one view, however many requests it takes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plait_model::query::{Detail, File, Stat};
use plait_model::{CutName, Deps, Path, Position, View, limits};
use plait_protocol::Error;
use plait_protocol::session::Lease;
use plait_protocol::wire::client::{At, Call, Content, Read, Response, Value};

use crate::early::read_call;
use crate::port::{Calling, Machine, unexpected};
use crate::{EarlyCut, Result, Session};

/// How many requests of one long read are under way at once.
const READ_AHEAD: usize = 4;

/// Reads at one fixed view, or else each at the session's latest.
///
/// It holds a lease on its view, which keeps space from being reclaimed until it and its clones are dropped.
#[derive(Clone)]
pub struct Reader {
    session: Session,
    view: Option<View>,
    /// The cut of a fixed early view, of which `view` is only the published part.
    early: Option<EarlyCut>,
    pub(crate) lease: Option<Lease>,
    /// The views that its responses came from, during [`Self::at_one_view`].
    seen: Option<Arc<Mutex<Vec<ViewName>>>>,
}

/// A published cut, and the session's own writes beyond it.
pub(crate) type ViewName = (Option<CutName>, Vec<Position>);

/// A file's bytes in order, in chunks of a few MiB.
pub struct Download {
    pub stat: Stat,
    pub chunks: BoxStream<'static, Result<Bytes>>,
}

impl Reader {
    pub(crate) fn pinned(session: &Session, view: View) -> Self {
        Self { lease: Some(session.lease(Some(view.cut.clone()))), ..Self::kept(session, view) }
    }

    pub(crate) fn pinned_early(session: &Session, view: View, early: Option<EarlyCut>) -> Self {
        Self { early, ..Self::pinned(session, view) }
    }

    /// At a view that a snapshot or history keeps.
    pub(crate) fn kept(session: &Session, view: View) -> Self {
        Self { session: session.clone(), view: Some(view), early: None, lease: None, seen: None }
    }

    /// The fixed view, unless it is an early one. Its string opens the same view at any site.
    pub fn view(&self) -> Option<&View> {
        self.view.as_ref().filter(|_| self.early.is_none())
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn is_fixed(&self) -> bool {
        self.view.is_some()
    }

    /// The same reader over another session on the container, which is then the one that sees the bytes.
    pub fn through(&self, session: Session) -> Self {
        Self { session, ..self.clone() }
    }

    /// Makes one request at its view.
    pub(crate) async fn ask(&self, read: Read) -> Result<Value> {
        self.clone().request(read).await
    }

    /// Makes one request, and fixes the view if the response says that more will follow.
    pub(crate) async fn request(&mut self, read: Read) -> Result<Value> {
        self.finish(self.start(read)).await
    }

    fn start(&self, read: Read) -> Calling {
        let at = self.view.clone().map_or(At::Latest, At::Pinned);
        self.session.call(read_call(at, read, self.early.clone(), None))
    }

    async fn finish(&mut self, calling: Calling) -> Result<Value> {
        let Response { value, view, early, mark, ahead, .. } = calling.await?;
        if let Some(seen) = &self.seen {
            seen.lock().unwrap_or_else(PoisonError::into_inner).push((mark, ahead));
        }
        if let Some(view) = view.filter(|_| self.view.is_none()) {
            *self = Self::pinned_early(&self.session, view, early);
        }
        if let Some(check) = self.check_answer(&value) {
            check.await?;
        }
        Ok(value)
    }

    async fn pin(&mut self) -> Result<()> {
        if self.view.is_none() {
            self.request(Read::View).await?;
        }
        Ok(())
    }

    /// This reader if its view is fixed, or else one at the present view.
    pub async fn fixed(&self) -> Result<Self> {
        let mut reader = self.clone();
        reader.pin().await.map(|()| reader)
    }

    /// Makes several reads that all see one view. They are made again, at a fixed one, if the session's view has
    /// moved among them.
    pub async fn at_one_view<T, F: Future<Output = Result<T>>>(&self, read: impl Fn(Self) -> F) -> Result<T> {
        if self.is_fixed() || self.seen.is_some() {
            return read(self.clone()).await;
        } else if !self.session.is_early() {
            let (result, views) = self.noting_views(&read).await;
            if views.is_sorted_by(|one, next| one == next) {
                return result;
            }
        }
        read(self.fixed().await?).await
    }

    /// Also gives the view that each response came from.
    pub(crate) async fn noting_views<F: Future>(
        &self,
        read: impl FnOnce(Self) -> F,
    ) -> (F::Output, Vec<ViewName>) {
        let seen = Arc::default();
        let result = read(Self { seen: Some(Arc::clone(&seen)), ..self.clone() }).await;
        (result, std::mem::take(&mut seen.lock().unwrap_or_else(PoisonError::into_inner)))
    }

    /// Asks about `paths` a page at a time, all at one view.
    pub(crate) async fn each_page<T>(
        &mut self,
        paths: Vec<Path>,
        mut page: usize,
        ask: impl Fn(Vec<Path>) -> Read,
        open: impl Fn(Value) -> Option<Vec<T>>,
    ) -> Result<Vec<T>> {
        if paths.len() == 1 {
            return open(self.request(ask(paths)).await?).ok_or_else(unexpected);
        } else if paths.len() <= page {
            match self.request(ask(paths.clone())).await? {
                Value::AskFewer(most) => page = most as usize,
                value => return open(value).ok_or_else(unexpected),
            }
        }
        self.pin().await?;
        let mut items = Vec::with_capacity(paths.len());
        // Where the files have much metadata, the rest is asked for in smaller pages.
        while items.len() < paths.len() {
            let pages = paths[items.len()..].chunks(page.max(1));
            let requests: Vec<_> = pages.map(|paths| (self.clone(), ask(paths.to_vec()))).collect();
            let requests =
                requests.into_iter().map(|(mut reader, read)| async move { reader.request(read).await });
            let mut values = stream::iter(requests.collect::<Vec<_>>()).buffered(READ_AHEAD);
            while let Some(value) = values.try_next().await? {
                if let Value::AskFewer(most) = value {
                    page = most as usize;
                    break;
                }
                items.extend(open(value).filter(|items| !items.is_empty()).ok_or_else(unexpected)?);
            }
        }
        Ok(items)
    }

    /// The start of a range of each file: as much as fits the replies.
    async fn starts(&mut self, paths: Vec<Path>, offset: u64, len: u64) -> Result<Vec<Option<Content>>> {
        let open = |value| if let Value::Contents(contents) = value { Some(contents) } else { None };
        self.each_page(paths, 256, |paths| Read::Get { paths, offset, len }, open).await
    }

    /// Reads a range of each file whole. What did not fit the first replies is asked for again.
    async fn contents(&mut self, paths: Vec<Path>, offset: u64, len: u64) -> Result<Vec<Option<Content>>> {
        let mut contents = self.starts(paths, offset, len).await?;
        let to_come = contents.iter().flatten().map(|content| content.lacking(offset, len));
        if to_come.fold(0, u64::saturating_add) > limits::IN_MEMORY {
            let most = limits::IN_MEMORY;
            return Err(Error::Invalid(format!(
                "one read may return {most} bytes; stream it, or read ranges"
            )));
        }
        loop {
            let lacking = |content: &&mut Content| content.lacking(offset, len) > 0;
            let (untouched, begun): (Vec<_>, Vec<_>) =
                contents.iter_mut().flatten().filter(lacking).partition(|content| content.data.is_empty());
            for content in begun {
                let from = offset + content.data.len() as u64;
                let (lacking, path) = (content.lacking(offset, len), &content.stat.path);
                let mut whole = Vec::from(std::mem::take(&mut content.data));
                whole.try_reserve_exact(lacking as usize).map_err(|_| {
                    Error::Invalid(format!(
                        "{path:?} does not fit this process's memory; stream it, or read ranges"
                    ))
                })?;
                let mut rest = self.rest(path.clone(), from, from + lacking);
                while let Some(chunk) = rest.try_next().await? {
                    whole.extend_from_slice(&chunk);
                }
                content.data = whole.into();
            }
            if untouched.is_empty() {
                return Ok(contents);
            }
            let paths = untouched.iter().map(|content| content.stat.path.clone()).collect();
            for (content, again) in untouched.into_iter().zip(self.starts(paths, offset, len).await?) {
                *content = again.ok_or_else(unexpected)?;
            }
        }
    }

    /// The bytes `from..to` of a file that has them at this reader's fixed view.
    fn rest(&self, path: Path, from: u64, to: u64) -> BoxStream<'static, Result<Bytes>> {
        let reader = self.clone();
        let span = move |start: u64| {
            let (mut reader, path) = (reader.clone(), path.clone());
            async move {
                let len = (to - start).min(limits::REPLY as u64);
                let mut span = BytesMut::new();
                loop {
                    let done = span.len() as u64;
                    let content =
                        reader.starts(vec![path.clone()], start + done, len - done).await?.pop().flatten();
                    match content
                        .map(|content| content.data)
                        .filter(|data| !data.is_empty())
                        .ok_or_else(unexpected)?
                    {
                        data if data.len() as u64 == len => return Ok(data),
                        data => span.extend_from_slice(&data),
                    }
                    if span.len() as u64 >= len {
                        return Ok(span.freeze());
                    }
                }
            }
        };
        stream::iter((from..to).step_by(limits::REPLY)).map(span).buffered(READ_AHEAD).boxed()
    }

    /// Reads up to `len` bytes from `offset`, with the file's attributes at the same view.
    pub async fn read(&self, path: impl AsRef<[u8]>, offset: u64, len: Option<u64>) -> Result<Content> {
        let path = Path::file(path)?;
        let mut contents = self.clone().contents(vec![path.clone()], offset, len.unwrap_or(u64::MAX)).await?;
        regular(contents.pop().flatten(), path)
    }

    pub async fn get(&self, path: impl AsRef<[u8]>) -> Result<Bytes> {
        Ok(self.read(path, 0, None).await?.data)
    }

    /// Reads whole files at one view; `None` for a missing one or a directory.
    pub async fn get_many<P: AsRef<[u8]>>(
        &self,
        paths: impl IntoIterator<Item = P>,
    ) -> Result<Vec<Option<Bytes>>> {
        let contents = self.read_many(paths, 0, None).await?.into_iter();
        Ok(contents
            .map(|content| content.filter(|content| !content.stat.is_dir()).map(|content| content.data))
            .collect())
    }

    /// Reads the same range of each file at one view, with its attributes.
    pub async fn read_many<P: AsRef<[u8]>>(
        &self,
        paths: impl IntoIterator<Item = P>,
        offset: u64,
        len: Option<u64>,
    ) -> Result<Vec<Option<Content>>> {
        let paths = paths.into_iter().map(Path::file).collect::<Result<_, _>>()?;
        self.clone().contents(paths, offset, len.unwrap_or(u64::MAX)).await
    }

    /// Streams a file of any size from one view.
    pub async fn download(&self, path: impl AsRef<[u8]>, offset: u64, len: Option<u64>) -> Result<Download> {
        let (mut reader, path, len) = (self.clone(), Path::file(path)?, len.unwrap_or(u64::MAX));
        let content =
            regular(reader.starts(vec![path.clone()], offset, len).await?.pop().flatten(), path.clone())?;
        let from = offset + content.data.len() as u64;
        let rest = reader.rest(path, from, from + content.lacking(offset, len));
        let first = Some(content.data).filter(|data| !data.is_empty()).map(Ok);
        Ok(Download { stat: content.stat, chunks: stream::iter(first).chain(rest).boxed() })
    }

    /// Describes a file or a directory. Where both have the path, it is the directory.
    pub async fn stat(&self, path: impl AsRef<[u8]>) -> Result<Stat> {
        let path = Path::dir(path)?;
        self.stat_many([&path]).await?.pop().flatten().ok_or(Error::NotFound(path))
    }

    pub async fn stat_many<P: AsRef<[u8]>>(
        &self,
        paths: impl IntoIterator<Item = P>,
    ) -> Result<Vec<Option<Stat>>> {
        let paths = paths.into_iter().map(Path::dir).collect::<Result<_, _>>()?;
        let open = |value| if let Value::Stats(stats) = value { Some(stats) } else { None };
        self.clone().each_page(paths, limits::PATHS, Read::Stat, open).await
    }

    /// Lists what lies below `dir`, sorted by path. A flat listing has the children, directories
    /// included; a recursive one has all files, and the directories that were made explicitly.
    pub fn list(&self, dir: impl AsRef<[u8]>, recursive: bool) -> Result<Listing> {
        Ok(self.listing(Path::dir(dir)?, recursive, Detail::Stat))
    }

    pub(crate) fn listing(&self, dir: Path, recursive: bool, detail: Detail) -> Listing {
        let (after, page) = (Some(None), VecDeque::new());
        Listing {
            reader: self.clone(),
            dir,
            recursive,
            detail,
            after,
            limit: FIRST_PAGE,
            page,
            ahead: None,
            has_begun: false,
        }
    }

    pub(crate) async fn layout(&self, path: Path) -> Result<Option<File>> {
        self.file(Read::Layout(path)).await
    }

    pub(crate) async fn file(&self, read: Read) -> Result<Option<File>> {
        self.clone().request_file(read).await
    }

    /// A [`Read::Layout`] fixes the view, which keeps the bytes that it names.
    pub(crate) async fn request_file(&mut self, read: Read) -> Result<Option<File>> {
        match self.request(read).await? {
            Value::Layout(file) => Ok(file.map(|file| *file)),
            _ => Err(unexpected()),
        }
    }
}

fn regular(content: Option<Content>, path: Path) -> Result<Content> {
    match content {
        Some(content) if content.stat.is_dir() => Err(Error::IsDirectory(path)),
        content => content.ok_or(Error::NotFound(path)),
    }
}

/// Pages start small, so that the first comes quickly, and grow.
const FIRST_PAGE: u32 = 256;

/// The entries of a directory at one view, fetched a page at a time.
pub struct Listing {
    reader: Reader,
    dir: Path,
    recursive: bool,
    detail: Detail,
    /// Where the next page starts; the outer `None` after the last.
    after: Option<Option<Path>>,
    limit: u32,
    page: VecDeque<File>,
    /// The request for the next page, which the shards work on while this one is merged and used.
    ahead: Option<Calling>,
    has_begun: bool,
}

impl Listing {
    /// Makes the first page as short as the shards give one.
    pub(crate) fn briefly(self) -> Self {
        Self { limit: 1, ..self }
    }

    /// Leaves out the paths up to `after`, and asks for about so many `entries` at first.
    pub fn resume(self, after: Option<Path>, entries: usize) -> Self {
        Self { after: Some(after), limit: entries.clamp(1, limits::PAGE) as u32, ..self }
    }

    fn ask(&self, after: Option<Path>) -> Calling {
        let Self { recursive, detail, limit, .. } = *self;
        self.reader.start(Read::List { dir: self.dir.clone(), recursive, after, limit, detail })
    }

    async fn fill(&mut self) -> Result<()> {
        while self.page.is_empty()
            && let Some(after) = self.after.clone()
        {
            let calling = self.ahead.take().unwrap_or_else(|| self.ask(after));
            let Value::List(pages) = self.reader.finish(calling).await? else { return Err(unexpected()) };
            self.limit = (self.limit * 4).min(limits::PAGE as u32);
            // Many callers stop after one page.
            let reads_on = std::mem::replace(&mut self.has_begun, true);
            let ahead = pages.until().filter(|_| reads_on).map(|until| self.ask(Some(until.clone())));
            if ahead.is_some() {
                // The transport may share this thread.
                tokio::task::yield_now().await;
            }
            let page = pages.merge().map_err(|_| unexpected())?;
            if self.detail == Detail::Layout {
                self.reader.check_whole(page.items.iter().map(|file| &file.stat).collect()).await?;
            }
            (self.page, self.after, self.ahead) = (page.items.into(), page.until.map(Some), ahead);
        }
        Ok(())
    }

    pub(crate) async fn next_file(&mut self) -> Result<Option<File>> {
        self.fill().await?;
        Ok(self.page.pop_front())
    }

    pub async fn next(&mut self) -> Result<Option<Stat>> {
        Ok(self.next_file().await?.map(|file| file.stat))
    }

    /// The next entries; none at the end.
    pub async fn next_page(&mut self) -> Result<Vec<Stat>> {
        self.fill().await?;
        Ok(self.page.drain(..).map(|file| file.stat).collect())
    }

    pub async fn collect(mut self) -> Result<Vec<Stat>> {
        let mut all = Vec::new();
        while let Some(stat) = self.next().await? {
            all.push(stat);
        }
        Ok(all)
    }
}

impl Session {
    /// Reads, each at the newest view at the time.
    pub fn latest(&self) -> Reader {
        Reader {
            session: self.clone(),
            view: self.0.snapshot.get().map(|(_, view)| view.clone()),
            early: None,
            lease: None,
            seen: None,
        }
    }

    /// Fixes the present view.
    pub async fn view(&self) -> Result<Reader> {
        self.latest().fixed().await
    }

    /// Opens a view from any session at any site, once this site has it. The session does not move back.
    ///
    /// [`Error::Expired`] if it is older than the retention window, and no lease has kept it.
    pub async fn view_at(&self, view: View, timeout: Duration) -> Result<Reader> {
        if self.0.snapshot.get().is_some_and(|(_, kept)| *kept == view) {
            return Ok(self.latest());
        } else if self.is_snapshot() && self.moment().is_none() {
            return Err(Error::Invalid("give a snapshot or a cut, not both".into()));
        }
        let deps = Deps { positions: view.ahead.clone(), whole: Some(view.cut.clone()) };
        self.await_published(deps, "the cut", timeout).await?;
        if self.moment().is_some() {
            return Ok(Reader::kept(self, view));
        }
        let mut reader = Reader::pinned(self, view);
        self.port().act(Machine::renew_leases_now);
        if let Some(abridged) = reader.view().filter(|it| it.cut.retired != 0) {
            // Credentials that only read get it back whole, since the floor does not wait for them.
            let again = self.call(Call::Read { at: At::Pinned(abridged.clone()), read: Read::View }).await?;
            if let Some(whole) = again.view.filter(|it| it.cut.retired == 0) {
                reader = Reader::pinned(self, whole);
                self.port().act(Machine::renew_leases_now);
            }
        }
        reader.request(Read::Nothing).await.map(|_| reader)
    }

    /// Makes later views include all that the site has published by now. It waits for a round of the site.
    pub async fn refresh(&self) -> Result<()> {
        let early = self.is_early().then(EarlyCut::default);
        self.call(read_call(At::Latest, Read::Nothing, early, None)).await.map(drop)
    }

    /// Makes `read` beside a call that may move the session to a newer cut, and again if it has moved.
    pub async fn read_beside<F: Future>(
        &self,
        moving: impl Future<Output = Result<()>>,
        read: impl Fn() -> F,
    ) -> Result<F::Output> {
        let views = self.horizon().views;
        let ((), found) = futures::try_join!(moving, async { Ok(read().await) })?;
        Ok(if self.horizon().views == views { found } else { read().await })
    }

    /// [`Reader::get`] at the latest view.
    pub async fn get(&self, path: impl AsRef<[u8]>) -> Result<Bytes> {
        self.latest().get(path).await
    }

    /// [`Reader::stat`] at the latest view.
    pub async fn stat(&self, path: impl AsRef<[u8]>) -> Result<Stat> {
        self.latest().stat(path).await
    }
}
