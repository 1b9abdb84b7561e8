//! Moves the backlog into the session, and reports what became of each operation.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;
use std::time::Instant;

use fuser::Errno;
use futures::FutureExt;
use plait_client::{Attrs, Error, Kind, Path, Pending, Session, Write, Written};
use plait_model::change::Amendment;
use plait_model::{Change, OrderKey};
use tokio::sync::oneshot;

use super::fence::Loss;
use super::{Progress, WriteState};
use crate::backlog::{Edit, Next, Op, Seq, Target, Witness};
use crate::errors::{Result, errno};
use crate::inodes::Link;
use crate::predict::UNSTAMPED;
use crate::volume::{State, Volume};

struct Sent {
    seq: Seq,
    target: Target,
    witness: Witness,
    len: usize,
    /// `None` if it was never given to the session.
    pending: Option<Pending>,
}

impl Volume {
    /// Queues an operation, and makes it visible in this mount. With `born`, it is for only the file that began there.
    pub(in crate::volume) fn queue(
        &self,
        state: &mut State,
        path: &Path,
        born: Option<OrderKey>,
        witness: Witness,
        edit: Edit,
    ) -> Result<Seq> {
        self.queue_at(state, &Target::only(path, born), witness, edit)
    }

    fn queue_at(&self, state: &mut State, target: &Target, witness: Witness, edit: Edit) -> Result<Seq> {
        state.writes.check_open()?;
        let inode = witness.ino().map(|ino| state.inodes.get(ino)).transpose()?;
        if let Some(refused) = inode.as_ref().and_then(|inode| inode.writes.refused()) {
            return Err(refused);
        }
        let changes_bytes = !matches!(edit, Edit::SetAttrs { .. });
        let fills = edit.fills();
        if let (Some(ino), Edit::Truncate(0)) = (witness.ino(), &edit) {
            state.writes.fence.drop_unreported(ino);
        }
        let predict = |(path, born)| match born {
            Some(born) => (path, state.cache.predict_in(path, born, &edit)),
            None => (path, state.cache.predict(path, &edit)),
        };
        let predictions: Vec<_> = target.names().map(predict).collect();
        let seq = state.writes.backlog.push(target.clone(), witness, edit);
        predictions.into_iter().for_each(|(path, prediction)| state.cache.write(path, seq, prediction));
        if let Some(inode) = inode {
            inode.writes.note_queued(seq, target.born.is_none(), fills);
            inode.open.version.take_if(|_| changes_bytes);
            inode.open.is_unfinished |= changes_bytes;
        }
        self.writes.queued.notify_one();
        Ok(seq)
    }

    /// Queues a change through an open file. It is one operation on all of its names.
    pub(in crate::volume) fn queue_for(&self, state: &mut State, ino: u64, edit: Edit) -> Result<()> {
        let (inode, rewrites) = (state.inodes.get(ino)?, edit == Edit::Rewrite);
        let target = if rewrites { inode.target_of_rewrite() } else { inode.target() };
        self.queue_at(state, &target, Witness::File(ino), edit)?;
        if rewrites {
            state.inodes.get(ino)?.rewrite(&target);
        }
        Ok(())
    }

    /// Queues an operation at once. The future gives its outcome.
    pub(in crate::volume) fn commit(
        &self,
        state: &mut State,
        path: &Path,
        born: Option<OrderKey>,
        edit: Edit,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.commit_at(state, &Target::only(path, born), edit)
    }

    pub(in crate::volume) fn commit_at(
        &self,
        state: &mut State,
        target: &Target,
        edit: Edit,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (caller, outcome) = oneshot::channel();
        let queued = self
            .queue_at(state, target, Witness::Caller(caller), edit)
            .map(|seq| state.writes.backlog.hurry(seq));
        async move {
            queued?;
            outcome.await.unwrap_or(Err(Errno::EIO))
        }
    }

    async fn reach(&self, seq: Seq, stage: impl Fn(&Progress) -> Seq) {
        if stage(&self.writes.progress.borrow()) < seq {
            self.state.lock().writes.backlog.hurry(seq);
            self.writes.queued.notify_one();
            let _ = self.writes.progress.subscribe().wait_for(|progress| stage(progress) >= seq).await;
        }
    }

    pub(in crate::volume) async fn stamped(&self, seq: Seq) {
        self.reach(seq, |progress| progress.sent).await;
    }

    pub(in crate::volume) async fn acknowledged(&self, seq: Seq) {
        let Progress { sent, acknowledged } = self.writes.progress();
        if acknowledged < seq && seq <= sent {
            self.session.uncork();
        }
        self.reach(seq, |progress| progress.acknowledged).await;
    }

    pub(in crate::volume) async fn room(&self) {
        let mut progress = self.writes.progress.subscribe();
        while !self.state.lock().writes.backlog.has_room() {
            let _ = progress.changed().await;
        }
    }

    /// Waits for all operations so far, and returns the number of the last.
    pub async fn drain(&self) -> Seq {
        let last = self.state.lock().writes.backlog.last();
        self.acknowledged(last).await;
        last
    }

    /// Takes no more writes, waits for those so far, and describes the first that was refused.
    pub async fn close(&self) -> Option<String> {
        let _no_rename = self.pin_all().await;
        self.state.lock().writes.closed = true;
        self.drain().await;
        self.state.lock().writes.refusal.clone()
    }

    pub async fn pump(self: Arc<Self>) {
        let mut sent = VecDeque::<Sent>::new();
        self.session.outlast_refusals();
        let mut series = self.session.in_order();
        loop {
            if series.refusal().is_some() {
                // The fence must know of every refusal before another write goes out.
                while !sent.is_empty() {
                    let outcome = oldest_outcome(&mut sent).await;
                    self.settle(&mut sent, outcome);
                }
                series = self.session.in_order();
            }
            while let Some(outcome) = oldest_outcome(&mut sent).now_or_never() {
                self.settle(&mut sent, outcome);
            }
            let next = self.state.lock().writes.backlog.next(Instant::now());
            let until = match next {
                Next::Send(op) => {
                    sent.push_back(self.send(&series, op).await);
                    continue;
                }
                Next::LingerUntil(until) => Some(until),
                Next::Idle => None,
            };
            let lingered = async { tokio::time::sleep_until(until?.into()).map(Some).await };
            tokio::select! {
                outcome = oldest_outcome(&mut sent) => self.settle(&mut sent, outcome),
                () = self.writes.queued.notified() => {}
                Some(()) = lingered => {}
            }
        }
    }

    async fn send(&self, series: &Session, op: Op) -> Sent {
        let (begins_file, changes_names, fills) = (op.begins_file(), op.changes_names(), op.edit.fills());
        let has_offset = matches!(op.edit, Edit::WriteAt(..) | Edit::Patch(..) | Edit::Truncate(1..));
        let stopped = {
            let State { inodes, writes: WriteState { fence, .. }, .. } = &mut *self.state.lock();
            // What was accepted for a file that someone else has ended is void or late, and no loss that stops others.
            let inode = op.witness.ino().and_then(|ino| inodes.get(ino).ok());
            let inode = inode.filter(|inode| op.born.is_none() || !matches!(inode.link, Link::Stale));
            inode.and_then(|inode| inode.writes.refused()).or(fence.stops(&op))
        };
        let Op { seq, path, witness, edit, born, linked_names, .. } = op;
        let session = if matches!(witness, Witness::Nobody) { &self.session } else { series };
        let awaited = self.state.lock().writes.backlog.is_awaited(seq).then(|| session.awaited());
        let session = awaited.as_ref().unwrap_or(session);
        let unfinished =
            (witness.ino().is_some() && !matches!(edit, Edit::SetAttrs { .. })).then(|| session.unfinished());
        let session = unfinished.as_ref().unwrap_or(session);
        let target = Target { path: path.clone(), born, linked_names };
        let mut sent = Sent { seq, target, witness, len: edit.len(), pending: None };
        if let Some(code) = stopped {
            let cause = std::io::Error::from_raw_os_error(code.code()).to_string().to_lowercase();
            self.lose(&mut sent, format!("an earlier write was refused: {cause}"), code);
        } else {
            if born.is_some()
                && matches!(edit, Edit::Append(_))
                && !sent.witness.ino().is_some_and(|ino| self.has_claim(ino))
            {
                self.follow_truncations(seq, &path).await;
            }
            let mode =
                sent.witness.ino().and_then(|ino| Some(self.state.lock().inodes.get(ino).ok()?.stat.mode));
            let started = match (&sent.witness, edit) {
                (_, Edit::Rewrite) if let Some(mode) = mode.filter(|_| born.is_none()) => {
                    session.start_change(&path, Change::RewriteAs { mode }).await
                }
                (Witness::Nobody, Edit::Put(Attrs { kind: Kind::Directory, mtime: Some(mtime), .. }, _)) => {
                    session.start_keeping_dir(&path, mtime).await
                }
                // A new file's first bytes are likely to follow. At the latest it goes out when its claim ends.
                (&Witness::File(ino), edit)
                    if born.is_none()
                        && self.has_claim(ino)
                        && let Some(change) = edit.as_creation() =>
                {
                    session.start_corked(&path, change).await
                }
                (_, edit) => Self::start(session, &sent.target, edit).await,
            };
            match started {
                Ok(started) => {
                    let key = sent.pending.insert(started).key();
                    let State { cache, inodes, writes: WriteState { backlog, .. }, .. } =
                        &mut *self.state.lock();
                    for (path, _) in sent.target.names() {
                        cache.stamp(path, seq, key);
                        if cache.is_begun_by(path, seq) {
                            inodes.stamp(path, key);
                        }
                    }
                    if let Some(inode) = sent.witness.ino().and_then(|ino| inodes.get(ino).ok()) {
                        let names = sent.target.names().map(|(path, born)| (path, born.unwrap_or(key)));
                        let written = Written { starts_over: begins_file, fills, has_offset };
                        inode.writes.file.note_write(names, key, written);
                    }
                    if changes_names {
                        cache.name_changed(&path, key.time);
                    }
                    if begins_file {
                        backlog.stamp(&path, key);
                    }
                }
                Err(error) => self.lose(&mut sent, error.to_string(), errno(error)),
            }
        }
        self.writes.progress.send_modify(|progress| progress.sent = seq);
        sent
    }

    async fn start(session: &Session, target: &Target, edit: Edit) -> plait_client::Result<Pending> {
        let (path, no_file) = (&target.path, || Error::NotFound(target.path.clone()));
        let Some(born) = target.born else {
            let change = |change| session.start_change(path, change);
            return match edit {
                Edit::Put(attrs, _) if attrs.kind == Kind::Directory => {
                    change(Change::set_dir(attrs, None)).await
                }
                Edit::Put(attrs, data) => session.start(path, Write::Put(attrs), data).await,
                Edit::Append(data) => session.start(path, Write::Append, data).await,
                Edit::WriteAt(offset, data) => session.start(path, Write::At(offset), data).await,
                Edit::Patch(..) => Err(no_file()),
                Edit::Truncate(size) => change(Change::Truncate { size }).await,
                Edit::SetAttrs { mode, mtime, meta } => change(Change::SetAttrs { mode, mtime, meta }).await,
                Edit::Rewrite => change(Change::Rewrite).await,
                Edit::Delete => change(Change::Delete).await,
                Edit::RemoveDir(seen) => change(Change::MovedAway(seen)).await,
            };
        };
        let (pieces, nothing) = (Vec::new(), Vec::new());
        let (amendment, data) = match edit {
            _ if target.names().any(|(_, born)| born == UNSTAMPED) => return Err(no_file()),
            Edit::Append(data) => (Amendment::Append { pieces }, data),
            Edit::WriteAt(offset, data) => (Amendment::WriteAt { offset, pieces }, data),
            Edit::Patch(offset, data, byte_mask) => (Amendment::Patch { offset, pieces, byte_mask }, data),
            Edit::Truncate(0) => (Amendment::TruncateToZero { seen: None }, nothing),
            Edit::Truncate(size) => (Amendment::Truncate { size }, nothing),
            Edit::SetAttrs { mode, mtime, meta } => (Amendment::SetAttrs { mode, mtime, meta }, nothing),
            Edit::Rewrite => (Amendment::Rewrite { seen: None }, nothing),
            Edit::Put(..) | Edit::Delete | Edit::RemoveDir(_) => return Err(no_file()),
        };
        session.start_amending((path, born), &target.linked_names, amendment, data.into()).await
    }

    fn settle(&self, sent: &mut VecDeque<Sent>, outcome: plait_client::Result<()>) {
        let Some(mut sent) = sent.pop_front() else { return };
        if let Err(error) = outcome {
            self.lose(&mut sent, error.to_string(), errno(error));
        } else if let Witness::Caller(caller) = sent.witness {
            _ = caller.send(Ok(()));
        }
        self.writes.progress.send_modify(|progress| progress.acknowledged = sent.seq);
        self.state.lock().cache.make_room(sent.seq);
    }

    fn lose(&self, sent: &mut Sent, cause: String, errno: Errno) {
        if let Some(ino) = sent.witness.ino() {
            let fence = &mut self.state.lock().writes.fence;
            for (path, born) in sent.target.names() {
                let born = born.filter(|_| born != UNSTAMPED);
                fence.raise(
                    path,
                    Loss { ino, born, len: sent.len, errno, is_told: false, at: Instant::now() },
                );
            }
        }
        self.report(&sent.target.path, std::mem::take(&mut sent.witness), cause, errno);
    }

    pub(in crate::volume) fn refuse(&self, path: &Path, witness: Witness, error: Error) {
        self.report(path, witness, error.to_string(), errno(error));
    }

    pub(super) fn report(&self, path: &Path, witness: Witness, cause: String, code: Errno) {
        let acknowledged = self.writes.progress().acknowledged;
        let mut state = self.state.lock();
        state.cache.clear(acknowledged);
        state.writes.refusals += 1;
        match witness {
            Witness::Caller(caller) => drop(caller.send(Err(code))),
            Witness::File(ino) => {
                let refusal = format!("{path:?}: {cause}");
                if state.inodes.get(ino).ok().is_none_or(|inode| inode.writes.refuse(code)) {
                    tracing::error!("a write was not saved: {refusal}");
                }
                state.writes.refusal.get_or_insert(refusal);
            }
            Witness::Nobody => {}
        }
    }
}

async fn oldest_outcome(sent: &mut VecDeque<Sent>) -> plait_client::Result<()> {
    match sent.front_mut() {
        Some(Sent { pending: Some(pending), .. }) => pending.await,
        Some(_) => Ok(()),
        None => pending().await,
    }
}
