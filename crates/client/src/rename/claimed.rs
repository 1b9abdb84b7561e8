//! The rename that mounts, Python and the command share. It is ordered with every claimed change of name at the site.
//!
//! Its caller takes turns with it: after [`Rename::claim`] or [`Rename::recover`] the caller checks whatever else
//! must hold, and then calls [`Rename::commit`]. Once it is done, [`Rename::finish`] tells the site.

mod rivals;

use futures::future::try_join_all;
use plait_model::query::Stat;
use plait_model::{OrderKey, Path};
use plait_protocol::wire::locks::{LEASE, Span};
use plait_protocol::{Error, Now};
use tokio::runtime::Handle;

use super::own_put::Untouched;
use super::writers::{PATIENCE, if_prompt, outermost};
use super::{FirstRead, Relocation};
use crate::locks::Wants;
use crate::port::unexpected;
use crate::read_leases::Recalled;
use crate::{Claim, Result, Session};

#[derive(Clone, Copy, Default)]
pub struct RenameRules {
    /// What the caller has found at the source. If the other kind is there by now, it fails with [`Error::Stale`].
    pub is_dir: bool,
    /// It fails with [`Error::Exists`] rather than replace anything.
    pub is_exclusive: bool,
    /// It waits for all that the site has acknowledged at its names, also if only an absent node can tell, or an early
    /// session's inputs have yet to arrive. Otherwise it takes those writes for another site's, except
    /// an early session's change to either name of a directory.
    pub is_patient: bool,
    /// The caller neither writes nor reads at the two paths from the claim to the commit. So those can be read beside the claim.
    pub reads_ahead: bool,
}

pub enum Renamed {
    /// With the key by which the files begin at the target, unless the two paths are one.
    Done(Option<OrderKey>),
    /// The claim was lost, as in a restart of the site. [`Rename::recover`] goes on from here.
    Interrupted,
}

/// What tells whether a rename that was sent has taken effect.
struct Sent {
    key: OrderKey,
    /// The first thing that it moves.
    first: Stat,
}

/// What was read beside the claim.
enum Ahead {
    Layout(FirstRead),
    OwnPut(Untouched),
}

/// A rename under way. It holds its claim until it is finished or dropped.
pub struct Rename {
    session: Session,
    from: Path,
    to: Path,
    rules: RenameRules,
    claim: Option<Claim>,
    /// That of the [links](Session::claim_links) that it moves. Two names that moved at once would each tell the other's old path.
    links: Option<Claim>,
    sent: Vec<Sent>,
    /// The old paths of all that its last attempt has moved.
    sources: Vec<Path>,
    /// When it asked for the claim under which it made that attempt.
    claimed: Now,
    /// That claim has been lost, and [`Self::claim`] is a later one.
    is_recovered: bool,
    ahead: Option<Ahead>,
}

impl Rename {
    /// Waits until no other claim can change either name, a directory above one or, for a directory, a name below.
    /// Later views have all such changes so far.
    pub async fn claim(session: &Session, from: Path, to: Path, rules: RenameRules) -> Result<Self> {
        session.check_writable()?;
        let (from, to) = (Path::file(from)?, Path::file(to)?);
        if rules.is_exclusive && !rules.is_dir {
            session.await_returned(std::slice::from_ref(&to)).await?;
        }
        let mut rename = Self {
            session: session.clone(),
            from,
            to,
            rules,
            claim: None,
            links: None,
            sent: Vec::new(),
            sources: Vec::new(),
            claimed: session.port().now(),
            is_recovered: false,
            ahead: None,
        };
        rename.acquire().await.map(|()| rename)
    }

    /// What it holds at present.
    pub fn held(&self) -> Option<&Claim> {
        self.claim.as_ref()
    }

    /// See [`Claim::is_news`].
    pub fn is_news(&self) -> bool {
        self.claim.as_ref().is_none_or(Claim::is_news)
    }

    async fn acquire(&mut self) -> Result<()> {
        let Self { session, from, to, rules, .. } = &*self;
        // Two directories that went to one name would mix.
        let (timeout, is_patient) = (session.1.timeout, rules.is_patient || rules.is_dir);
        let target = match rules.is_exclusive {
            true => Span::whole(true),
            false if is_patient => Span::RESERVATION,
            false => Span::PROMPT_RESERVATION,
        };
        let wants = |source| {
            let names = Wants::default().name(from, source).name(to, target);
            if rules.is_dir { names.tree(from).tree(to) } else { names }
        };
        let patience = if is_patient { timeout } else { PATIENCE.min(timeout / 2) };
        let (ends, moves) = ([from.clone(), to.clone()], session.0.trees.moves());
        let reads_ahead = rules.reads_ahead && !rules.is_dir && !rules.is_exclusive && !session.is_early();
        let read = || async {
            if reads_ahead && let Some(file) = session.find_own_put(&ends).await {
                return Ok(Some(Ahead::OwnPut(file)));
            } else if reads_ahead && session.is_writing_at(&ends) {
                _ = session.port().drain(patience).await;
            }
            let is_quiet = reads_ahead && !session.is_writing_at(&ends);
            Ok(if is_quiet { session.read_ends(ends.clone()).await.ok().map(Ahead::Layout) } else { None })
        };
        let (claim, ahead) = match session.acquire_beside(wants(Span::RESERVATION), patience, read).await {
            Err(Error::Unavailable(_)) if !is_patient => {
                (session.acquire(wants(Span::PROMPT_RESERVATION), timeout - patience).await?, None)
            }
            acquired => acquired?,
        };
        // No grant tells of the session's own moves of directories.
        let is_current = |ahead: &Ahead| {
            let is_met = match ahead {
                Ahead::Layout(read) => read.view.view().is_some_and(|view| claim.is_met_by(&view.cut)),
                Ahead::OwnPut(file) => claim.is_covered_by(file.mark.as_slice()),
            };
            is_met && session.0.trees.moves() == moves
        };
        (self.ahead, self.claim) = (ahead.filter(is_current), Some(claim));
        // No voter group knows the names in a directory.
        match self.rules {
            RenameRules { is_dir: false, .. } => Ok(()),
            RenameRules { is_patient: true, .. } => self.session.await_site().await,
            _ => self.session.await_tree(&self.from).await,
        }
    }

    /// By the rules of `rename(2)`.
    async fn check_ends(&self) -> Result<()> {
        let found = self.session.latest().stat_many([&self.from, &self.to]).await?;
        let [source, target] = <[_; 2]>::try_from(found).map_err(|_| unexpected())?;
        let (is_dir, to) = (source.ok_or(Error::NotFound(self.from.clone()))?.is_dir(), self.to.clone());
        match target {
            _ if is_dir != self.rules.is_dir => Err(Error::Stale(self.from.clone())),
            Some(_) if self.rules.is_exclusive => Err(Error::Exists(to)),
            Some(target) if is_dir && !target.is_dir() => Err(Error::NotDirectory(to)),
            Some(target) if !is_dir && target.is_dir() => Err(Error::IsDirectory(to)),
            _ => Ok(()),
        }
    }

    /// Shows `each` what it is about to move, and moves it, with all that the site's writers have had confirmed through
    /// open files. Once it is done, the claim has ended.
    pub async fn commit(&mut self, mut each: impl FnMut(&Stat) -> Result<()>) -> Result<Renamed> {
        let is_plain = !self.rules.is_dir && !self.rules.is_exclusive;
        // Most files need no check but their own read.
        if is_plain && let Some(renamed) = self.write(Relocation::RenameIfFile, &mut each).await? {
            return Ok(renamed);
        }
        match self.write(Relocation::Rename, &mut each).await? {
            Some(renamed) => Ok(renamed),
            None => Ok(Renamed::Done(None)),
        }
    }

    /// `None` if it has found nothing to do.
    pub(crate) async fn write(
        &mut self,
        kind: Relocation,
        mut each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<Renamed>> {
        let mut linked = None;
        self.links = None;
        let renamed = self.attempt(kind, &mut each, &mut linked).await;
        self.links = match linked.take() {
            None => return renamed,
            Some(_) if self.rules.is_dir => Some(self.session.claim_all_links().await?),
            Some(file) => self.session.claim_links(&file).await?,
        };
        let renamed = self.attempt(kind, &mut each, &mut linked).await;
        if let Some(links) = self.links.take().filter(|_| !matches!(renamed, Err(Error::Unavailable(_)))) {
            _ = links.release().await;
        }
        renamed
    }

    /// It writes nothing if it finds a `linked` file, and has no claim of links yet.
    async fn attempt(
        &mut self,
        kind: Relocation,
        mut each: impl FnMut(&Stat) -> Result<()>,
        linked: &mut Option<Stat>,
    ) -> Result<Option<Renamed>> {
        let (ahead, session, mut first, mut sources) = (self.ahead.take(), &self.session, None, Vec::new());
        let check = || async { if kind == Relocation::Rename { self.check_ends().await } else { Ok(()) } };
        let note = |stat: &Stat| {
            if !stat.ties.names().is_empty() && self.links.is_none() {
                *linked = Some(stat.clone());
                return Err(unexpected());
            }
            first.get_or_insert_with(|| stat.clone());
            sources.push(stat.path.clone());
            each(stat)
        };
        let ends = [self.from.as_bytes(), self.to.as_bytes()];
        let is_own_put = matches!(ahead, Some(Ahead::OwnPut(_)));
        let started = match ahead {
            Some(Ahead::OwnPut(file)) if session.can_move(&file) => {
                session.start_moving(file, &self.to, note).await.map(Some)
            }
            Some(Ahead::Layout(read)) => {
                Box::pin(session.start_relocating(check(), Some(read), ends, kind, note)).await
            }
            _ => Box::pin(session.start_relocating(check(), None, ends, kind, note)).await,
        };
        let outcome = match started {
            _ if linked.is_some() => return Ok(None),
            Ok(None) => return Ok(None),
            Ok(Some(pending)) => {
                let key = pending.key();
                self.sent.extend(first.map(|first| Sent { key, first }));
                (self.sources, self.is_recovered) = (sources, false);
                pending.await.map(|()| key)
            }
            Err(error) => Err(error),
        };
        match outcome {
            Err(Error::Expired(_)) if is_own_put => Ok(Some(Renamed::Interrupted)),
            outcome => self.conclude(outcome).await,
        }
    }

    async fn conclude(&mut self, outcome: Result<OrderKey>) -> Result<Option<Renamed>> {
        match outcome {
            Ok(key) => Ok(Some(self.done(key))),
            // A lost lock on a file refuses every write until its holder gives it up.
            Err(Error::LockLost) if self.session.confirm_locks().await.is_ok() => {
                Ok(Some(Renamed::Interrupted))
            }
            Err(error) => {
                // A drop would only queue the release, and the program may end next.
                if let Some(claim) = self.claim.take_if(|_| !matches!(error, Error::Unavailable(_))) {
                    _ = claim.release().await;
                }
                Err(self.failure(error))
            }
        }
    }

    /// Claims the names again, and finds out what became of the rename. It is done if it took effect, and otherwise still
    /// [`Renamed::Interrupted`], for the caller to check and commit again.
    pub async fn recover(&mut self) -> Result<Renamed> {
        (self.claim, self.rules.reads_ahead) = (None, false);
        let asked = self.session.port().now();
        self.acquire().await?;
        self.session.await_tree(&self.from).await?;
        self.is_recovered = true;
        for number in 0..self.sent.len() {
            let Sent { key, first } = &self.sent[number];
            let target =
                first.path.below(&self.from).map_or(Ok(self.to.clone()), |rest| self.to.join(rest))?;
            let found = self.session.latest().stat_many([&first.path, &target]).await?;
            let born = |end: usize| found.get(end)?.as_ref()?.lineage.born;
            if born(1) == Some(*key) {
                return Ok(self.done(*key));
            } else if born(0) != first.lineage.born {
                return Err(self.in_doubt());
            }
        }
        // The looks have done without such a node. An attempt that it brings back would show after the session's later writes.
        let may_be_stored =
            |sent: &Sent| self.session.port().inspect(|it| it.may_have_renamed(sent.key.time));
        if self.sent.iter().any(may_be_stored) && !self.session.status().await?.vouched_over.is_empty() {
            return Err(self.in_doubt());
        }
        self.claimed = asked;
        Ok(Renamed::Interrupted)
    }

    /// Commits it, for a caller that has nothing to check.
    pub(crate) async fn complete(&mut self, mut last: Renamed, may_repeat: bool) -> Result<()> {
        let deadline = self.session.port().now().saturating_add(self.session.1.timeout);
        while let Renamed::Interrupted = last {
            if self.session.port().now() >= deadline {
                return Err(self.in_doubt());
            }
            last = match self.recover().await? {
                Renamed::Interrupted if !may_repeat => return Err(self.in_doubt()),
                Renamed::Interrupted => self.commit(|_| Ok(())).await?,
                done => done,
            };
        }
        self.finish().await
    }

    fn in_doubt(&self) -> Error {
        Error::Unavailable(format!(
            "the rename of {:?} was interrupted, and may have taken effect",
            self.from
        ))
    }

    /// A refusal may be the effect of an earlier attempt.
    fn failure(&self, error: Error) -> Error {
        let may_follow = matches!(error, Error::NotFound(_) | Error::Exists(_) | Error::NotEmpty(_));
        if may_follow && !self.sent.is_empty() { self.in_doubt() } else { error }
    }

    /// Where those ask who wait for a directory's claim, or look below it.
    fn tops(&self) -> Vec<Path> {
        let mut tops = vec![outermost(&self.from), outermost(&self.to)];
        tops.dedup();
        tops.retain(|_| self.rules.is_dir && !self.sent.is_empty());
        tops
    }

    fn end_attempts(&self, is_done: bool) {
        for Sent { key, .. } in &self.sent {
            self.session.port().act(|machine, _| machine.end_rename(key.time, is_done));
        }
    }

    fn done(&self, key: OrderKey) -> Renamed {
        self.end_attempts(true);
        Renamed::Done(Some(key))
    }

    /// Ends the claim of a rename that is done, and so announces it. It fails if the claim was lost on the way, and another
    /// session has changed the same files without seeing the rename.
    pub async fn finish(&mut self) -> Result<()> {
        self.end_attempts(true);
        let changed = Recalled { is_dir: self.rules.is_dir, is_moved: true };
        let recalling = self.session.recall(&self.from, Some(&self.to), changed);
        let is_suspect = self.is_recovered || !self.end_claim().await?;
        let outcome = if is_suspect { self.check_for_rivals().await } else { Ok(()) };
        recalling.await.and(outcome)
    }

    /// Whoever claims the names after this finds the rename, and whoever had them before is found here.
    async fn check_for_rivals(&mut self) -> Result<()> {
        let may_have_expired = self.session.port().now() >= self.claimed + LEASE;
        if self.claim.is_none() {
            (self.rules.reads_ahead, self.rules.is_exclusive) = (false, false);
            self.acquire().await?;
        }
        let key = self.sent.last().map(|sent| sent.key).unwrap_or_default();
        let mut contested = rivals::taken_again(&self.session, &self.sources, key).await?;
        if contested.is_none() && may_have_expired {
            contested = rivals::replaced(&self.session, &self.to, key).await?;
        }
        self.end_claim().await?;
        contested.map_or(Ok(()), |path| {
            Err(Error::Unavailable(format!(
                "the rename of {:?} was held up, and another session changed {path:?} meanwhile; {:?} may have a copy",
                self.from, self.to
            )))
        })
    }

    /// Whether the claim has held.
    async fn end_claim(&mut self) -> Result<bool> {
        let session = self.session.clone();
        let announce = |names: Vec<Path>| {
            try_join_all(names.iter().map(|name| session.announce(name)).collect::<Vec<_>>())
        };
        // Appenders below would wait for an early session's backlog. To them, its rename is then another site's.
        if self.rules.is_dir && (self.rules.is_patient || session.await_arrival(PATIENCE).await.is_ok()) {
            announce(self.tops()).await.map(drop).or_else(unless_lost)?;
        }
        if let Some(claim) = self.claim.take()
            && let Err(error) = claim.release_acknowledged().await
        {
            unless_lost(error)?;
            announce(vec![self.from.clone(), self.to.clone()]).await.map(drop).or_else(unless_lost)?;
            return Ok(false);
        }
        Ok(true)
    }
}

fn unless_lost(error: Error) -> Result<()> {
    if error == Error::LockLost { Ok(()) } else { Err(error) }
}

/// A directory's claim ends after its announcement, even if the caller has given up.
impl Drop for Rename {
    fn drop(&mut self) {
        self.end_attempts(false);
        let (session, tops, claim) = (self.session.clone(), self.tops(), self.claim.take());
        if let Ok(runtime) = Handle::try_current()
            && claim.is_some()
            && !tops.is_empty()
            && !session.is_early()
        {
            runtime.spawn(async move {
                if_prompt(try_join_all(tops.iter().map(|top| session.announce(top)))).await;
                drop(claim);
            });
        }
    }
}
