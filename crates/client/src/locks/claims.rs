//! Claims, which order the changes of name at a site.
//!
//! A claim locks the names that change, and shares the [tree](super::trees) of every directory above them. One that moves,
//! replaces or removes a directory has that directory's tree alone. All of its locks are asked for at once. If one is
//! busy, it keeps only those that come earlier in the order of paths while it waits, so no two claims wait for each other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use plait_model::{Attrs, Cut, CutName, Path, path};
use plait_protocol::session::Notice;
use plait_protocol::wire::client::{At, Call, Read, Response, Value};
use plait_protocol::wire::locks::{Grant, LockKey, LockKind, LockResult, Span};
use plait_protocol::{Error, Now};

use super::trees::{Share, Whole};
use super::{Marks, are_covered, contended, lock_result};
use crate::port::{Machine, unexpected};
use crate::{Changes, Reader, Result, Session};

/// The locks that a change of name needs, in the order in which everybody waits for them.
#[derive(Default)]
pub(crate) struct Wants(BTreeMap<(Path, LockKind), Span>);

impl Wants {
    /// Keeps the directories above `path` where they are.
    fn above(mut self, path: &Path) -> Self {
        for dir in path::ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok()) {
            self.0.entry((dir, LockKind::Tree)).or_insert(Span::whole(false));
        }
        self
    }

    pub fn name(mut self, path: &Path, span: Span) -> Self {
        self.0.insert((path.clone(), LockKind::Name), span);
        self.above(path)
    }

    pub fn names(&self) -> Vec<Path> {
        self.0.keys().filter(|(_, kind)| *kind == LockKind::Name).map(|(path, _)| path.clone()).collect()
    }

    /// Keeps every name below `dir` as it is.
    pub fn tree(mut self, dir: &Path) -> Self {
        self.0.insert((dir.clone(), LockKind::Tree), Span::whole(true));
        self
    }
}

/// The cuts that have all that a lock's earlier holders wrote, or `None` if it was not granted.
pub(super) type Granted = Option<Vec<CutName>>;

/// Another caller of the session may hold the lock, and have lost it. That passes once it has given it up.
pub(super) fn granted(answer: Result<Response>) -> Result<Granted> {
    match answer.and_then(lock_result) {
        Ok(LockResult::Yes { enough }) => Ok(Some(enough)),
        Ok(_) | Err(Error::LockLost) => Ok(None),
        Err(error) => Err(error),
    }
}

/// The lock on one name.
struct Name {
    session: Session,
    grant: Grant,
    span: Span,
}

impl Name {
    fn new(session: Session, key: LockKey, span: Span) -> Self {
        session.0.trees.add_claimer(key);
        Self { session, grant: Grant { key, version: 0 }, span }
    }
}

impl Drop for Name {
    fn drop(&mut self) {
        self.session.0.trees.remove_claimer(self.grant.key);
        if self.session.port().inspect(|machine| machine.holds(self.grant)) {
            drop(self.session.unlock(self.grant.key, Vec::new()));
        }
    }
}

/// One lock of a claim. Dropping it gives up whatever it has.
enum Part {
    Name(Name),
    Share(Share),
    Whole(Whole),
}

impl Part {
    fn new(session: &Session, (path, kind): &(Path, LockKind), span: Span) -> Self {
        let (session, key) = (session.clone(), LockKey::new(*kind, path));
        match kind {
            LockKind::Tree if span.exclusive => Self::Whole(Whole::new(session, key)),
            LockKind::Tree => Self::Share(Share::new(session, key)),
            _ if span == Span::SHARED_NAME => Self::Share(Share::new(session, key)),
            _ => Self::Name(Name::new(session, key, span)),
        }
    }

    async fn attempt(&mut self, deadline: Now) -> Result<Granted> {
        match self {
            Self::Name(name) => {
                let granting;
                (granting, name.grant.version) = name.session.attempt(name.grant.key, name.span, deadline);
                granted(granting.await)
            }
            Self::Share(share) => share.attempt(deadline).await,
            Self::Whole(whole) => whole.attempt(deadline).await,
        }
    }

    fn release(self, notice: Notice) -> BoxFuture<'static, Result<()>> {
        match self {
            Self::Name(name) => name.session.release(name.grant.key, Vec::new(), notice).boxed(),
            Self::Share(share) => share.release(notice),
            Self::Whole(whole) => whole.release().boxed(),
        }
    }
}

/// Lets the writes to a claimed name pass the session's renames that wait for it.
struct Pass(Session, Path);

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.0.gate.remove_claimed(&self.1);
    }
}

/// The right to change some names. Its [`Hold`](super::Hold) says whom it keeps out, and whether writes fail if it is lost.
/// Dropping this gives it up, once the writes so far are acknowledged.
#[derive(Default)]
pub struct Claim {
    parts: Vec<Part>,
    enough: Vec<CutName>,
    is_news: bool,
    passes: Vec<Pass>,
    /// The directories that the writes under it bring into being.
    pub(crate) new_dirs: Vec<Path>,
    /// Its part of the session's [`BulkLocks`](super::BulkLocks).
    pub(crate) budget: Option<tokio::sync::OwnedSemaphorePermit>,
}

impl Claim {
    /// Whether answers from before the claim may lack a change to its names, or to a directory above them.
    pub fn is_news(&self) -> bool {
        self.is_news
    }

    /// Keeps the same directories in place. Meanwhile the session's other claims below them seldom need to ask for that.
    pub fn shares(&self) -> Self {
        let share = |part: &Part| match part {
            Part::Share(share) if !share.is_of_name() => Some(Part::Share(share.duplicate())),
            _ => None,
        };
        Self { parts: self.parts.iter().filter_map(share).collect(), ..Self::default() }
    }

    /// Succeeds only if nobody else has had the right in the meantime. The sole claim of one name also does if its change
    /// stands. Any other that was lost has its names announced, and fails with [`Error::LockLost`].
    pub async fn release(self) -> Result<()> {
        self.end(Notice::AfterWrites).await
    }

    /// Likewise, for a holder whose writes are acknowledged. It waits for no others of the session.
    pub async fn release_acknowledged(self) -> Result<()> {
        self.end(Notice::Now).await
    }

    /// Likewise, but it fails if the claim was lost, whatever has become of the change.
    pub async fn release_unbroken(mut self) -> Result<()> {
        self.passes.clear();
        self.release_acknowledged().await
    }

    /// Like [`Self::release_acknowledged`], and it [tells mounts](Session::tell_mounts) of its names, unless the session
    /// does that when it publishes.
    pub async fn finish(self) -> Result<()> {
        let session = self.passes.first().map(|Pass(session, _)| session.clone());
        let Some(session) = session.filter(|it| !it.0.untold.is_kept()) else {
            return self.release_acknowledged().await;
        };
        let mut changes = Changes::default();
        self.passes.iter().for_each(|Pass(_, path)| changes.add(path, true));
        self.new_dirs.iter().for_each(|dir| changes.add(dir, false));
        futures::join!(self.release_acknowledged(), session.tell_mounts(&changes)).0
    }

    async fn end(self, notice: Notice) -> Result<()> {
        if let Some(Pass(session, _)) = self.passes.first() {
            session.0.untold.note_new_dirs(&self.new_dirs);
        }
        let creates =
            self.parts.iter().any(|it| matches!(it, Part::Name(name) if name.span == Span::whole(true)));
        let is_shared = self.parts.iter().any(|it| matches!(it, Part::Share(share) if share.is_of_name()));
        let released =
            join_all(self.parts.into_iter().map(|part| part.release(notice)).collect::<Vec<_>>()).await;
        match (released.into_iter().collect(), &self.passes[..]) {
            (Err(Error::LockLost), [Pass(session, path)]) if !is_shared => {
                session.confirm_change(path, creates).await
            }
            (Err(Error::LockLost), passes) => {
                let announcing: Vec<_> =
                    passes.iter().map(|Pass(session, path)| session.announce(path)).collect();
                try_join_all(announcing).await.and(Err(Error::LockLost))
            }
            (released, _) => released,
        }
    }

    /// Whether a read at this cut has what the earlier holders wrote.
    pub(crate) fn is_met_by(&self, cut: &Cut) -> bool {
        self.enough.iter().all(|&name| cut.covers_name(name))
    }

    pub(crate) fn for_writes_to(mut self, session: &Session, name: &Path) -> Self {
        session.0.gate.add_claimed(name.clone());
        self.passes.push(Pass(session.clone(), name.clone()));
        self
    }

    /// Takes in a cut that its holder's look must cover too. `marks` are from before the claim.
    pub(super) fn needs(&mut self, cut: CutName, marks: &Marks) {
        self.enough.push(cut);
        self.is_news |= !marks.cover(&[cut]);
    }

    pub(crate) fn is_covered_by(&self, marks: &[CutName]) -> bool {
        !marks.is_empty() && are_covered(&self.enough, marks)
    }
}

impl Session {
    /// For a write that was acknowledged before its claim turned out to be lost. Of two creators, one finds the other's file.
    async fn confirm_change(&self, path: &Path, creates: bool) -> Result<()> {
        self.announce(path).await?;
        if !creates {
            return Ok(());
        }
        let _alone = self
            .acquire(Wants([((path.clone(), LockKind::Name), Span::RESERVATION)].into()), self.1.timeout)
            .await?;
        let read = Read::Stat(vec![path.clone()]);
        let Value::Stats(found) = self.call(Call::Read { at: At::Latest, read }).await?.value else {
            return Err(unexpected());
        };
        let began = found.into_iter().flatten().find_map(|stat| stat.lineage.born.or(stat.last));
        if began.is_some_and(|key| key.session == self.id()) { Ok(()) } else { Err(Error::LockLost) }
    }

    /// Later views have what the earlier holders of these locks wrote.
    pub(crate) async fn acquire(&self, wants: Wants, timeout: Duration) -> Result<Claim> {
        Ok(self.acquire_beside(wants, timeout, || async { Ok(()) }).await?.0)
    }

    /// `beside` goes on during each attempt, and can fail the claim. Its last result comes with that.
    pub(crate) async fn acquire_beside<T, F: Future<Output = Result<T>>>(
        &self,
        Wants(wants): Wants,
        timeout: Duration,
        beside: impl Fn() -> F,
    ) -> Result<(Claim, T)> {
        let (deadline, marks) =
            (self.port().now().saturating_add(timeout), self.port().inspect(Machine::marks));
        let mut claim = Claim::default();
        let (mut busy, mut attempts) = (None, 0);
        loop {
            let rest = wants.iter().skip(claim.parts.len()).map(|(lock, &span)| Part::new(self, lock, span));
            let mut parts: Vec<_> = busy.take().map_or_else(|| rest.collect(), |busy| vec![busy]);
            let asking = join_all(parts.iter_mut().map(|part| part.attempt(deadline)).collect::<Vec<_>>());
            // The order matters. No grant names the session's own writes, but it asks for a name only once those of its
            // earlier holder are acknowledged, and so in any view that it asks for afterwards.
            let (answers, result) = futures::try_join!(asking.map(Ok), async { beside().await })?;
            for (part, answer) in parts.into_iter().zip(answers) {
                let Some(enough) = answer? else {
                    busy = Some(part);
                    break;
                };
                claim.parts.push(part);
                claim.enough.extend(enough);
            }
            if claim.parts.len() == wants.len() {
                claim.is_news = !claim.is_covered_by(&marks);
                return Ok((claim, result));
            } else if busy.is_some() {
                self.back_off(attempts).await?;
                attempts += 1;
                if self.port().now() >= deadline {
                    return Err(contended());
                }
            }
        }
    }

    /// Fails with [`Error::Exists`] if there is something at `path`, also by a plain write that has returned. Waits while
    /// another caller has a claim to it, or is moving a directory above it.
    pub async fn claim(&self, path: impl AsRef<[u8]>) -> Result<Claim> {
        let path = &Path::file(path)?;
        self.check_writable()?;
        Ok(self.claim_vacant(path, Span::whole(true)).await?.for_writes_to(self, path))
    }

    /// Like [`Self::claim`], for a file that need not be the only one made there. It does not wait for an early session
    /// or an absent node, and no write fails if it is lost.
    pub async fn claim_loosely(&self, path: &Path) -> Result<Claim> {
        self.claim_vacant(path, Span::CREATION).await
    }

    async fn claim_vacant(&self, path: &Path, span: Span) -> Result<Claim> {
        let look = |view: Reader| async move {
            let found = view.stat_many([path]).await?.pop().flatten();
            found.map_or(Ok(()), |_| Err(Error::Exists(path.clone())))
        };
        Ok(self.acquire_and_look(Wants::default().name(path, span), look).await?.0)
    }

    /// Like [`Self::claim`], whatever is at the path. Later views have what earlier holders put there, as far as the
    /// nodes that answer know, so it is for removing and moving and not for creating.
    pub async fn reserve(&self, path: &Path) -> Result<Claim> {
        let wants = Wants::default().name(path, Span::RESERVATION);
        Ok(self.acquire(wants, self.1.timeout).await?.for_writes_to(self, path))
    }

    /// Like [`Self::reserve`], and no other claim changes a name below `dir` meanwhile. [`Self::await_site`] shows what
    /// earlier ones did.
    pub async fn reserve_dir(&self, dir: &Path) -> Result<Claim> {
        let wants = Wants::default().name(dir, Span::RESERVATION).tree(dir);
        Ok(self.acquire(wants, self.1.timeout).await?.for_writes_to(self, dir))
    }

    /// Keeps the directories above `path` where they are, for a write that need not be alone at that name.
    pub async fn hold_dirs_above(&self, path: &Path) -> Result<Claim> {
        self.acquire(Wants::default().above(path), self.1.timeout).await
    }

    /// Like [`Self::put_with`], but of all sessions of the site that create a path at once, only one succeeds.
    /// It replaces no write that it has not seen.
    pub async fn create(&self, path: impl AsRef<[u8]>, data: impl Into<Bytes>, attrs: Attrs) -> Result<()> {
        self.port().drain(self.1.timeout).await?;
        let claim = self.claim(&path).await?;
        self.put_with(path, data, crate::Condition::default().bind(attrs)).await?;
        claim.finish().await
    }
}
