//! Answers the kernel's reads of pages, so that no page is newer than another that it still has.
//!
//! A read that would show something new first has all older pages dropped, and such reads take turns. The kernel locks
//! the pages that it is reading, and dropping waits for those. So the reads that wait are left out, and each new one
//! starts the dropping over. That ends, since none of them is answered meanwhile.
//!
//! The mount must know of every locked page, so it has the kernel send these reads in the foreground. Of those in the
//! background it would hold some back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use futures::FutureExt;
use futures::future::join_all;
use plait_model::Ranges;
use tokio::sync::watch;

use super::pages::FileVersion;
use super::shifts::Delivery;
use crate::errors::{Result, ensure};
use crate::version::Version;
use crate::volume::{OpenFile, Volume};

/// The kernel splits a longer read-ahead into requests of this length, and locks the pages of all before the first.
const LONGEST: u64 = 1 << 20;
/// How long a read waits for the kernel to take a lower size. An earlier change of that may be waiting for the read.
const SHORTENS_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct PageReads {
    /// The reads that have no version yet, each with its inode.
    waiting: watch::Sender<Vec<(u64, Range<u64>)>>,
    /// The session's news up to which a read has found all pages current.
    turn: tokio::sync::Mutex<u64>,
}

struct Waiting<'a>(&'a PageReads, (u64, Range<u64>));

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0
            .waiting
            .send_modify(|all| _ = all.iter().position(|it| *it == self.1).map(|at| all.remove(at)));
    }
}

struct Dropping<'a>(&'a Volume, u64);

impl Drop for Dropping<'_> {
    fn drop(&mut self) {
        self.0.with_pages(self.1, |pages| pages.end_dropping());
    }
}

/// The parts of the file that no waiting read has locked.
fn unlocked(waiting: &[(u64, Range<u64>)], ino: u64) -> Ranges {
    let page = rustix::param::page_size() as u64;
    let own = waiting.iter().filter(|(other, _)| *other == ino);
    let locked = own.map(|(_, range)| range.start / page * page..range.end.next_multiple_of(page));
    Ranges::union(locked.collect()).gaps(0..i64::MAX as u64)
}

impl Volume {
    /// Drops the file's pages, but for those of waiting reads.
    async fn drop_around_reads(self: &Arc<Self>, ino: u64) {
        let is_mapped = self.with_pages(ino, |pages| pages.may_be_changed()) == Some(true);
        if let Some((root, path)) =
            self.root.get().zip(self.path_of(ino).ok().flatten()).filter(|_| is_mapped)
        {
            // Dropping would write them back one at a time.
            root.write_back(&path).await;
        }
        let mut waiting = self.files.page_reads.waiting.subscribe();
        let noted = self.with_pages(ino, |pages| pages.begin_dropping());
        let _dropping = Dropping(self, ino);

        loop {
            let parts = unlocked(&waiting.borrow(), ino);
            let to_drop = parts.clone();
            let dropped = self.notify(move |_, kernel| {
                for part in to_drop.iter() {
                    _ = kernel.inval_inode(INodeNo(ino), part.start as i64, (part.end - part.start) as i64);
                }
            });
            tokio::select! {
                () = dropped => break,
                () = waiting.wait_for(|all| unlocked(all, ino) != parts).map(drop) => {}
            }
        }
        self.with_pages(ino, |pages| pages.note_dropped(noted.unwrap_or(0)));
    }

    /// Brings another file than the one that is read up to date.
    async fn renew_pages(self: &Arc<Self>, ino: u64) {
        let Some(now) = self.pages_due(ino).await else { return };
        if self.with_pages(ino, |pages| pages.are_from(now)) == Some(false) {
            self.drop_around_reads(ino).await;
        }
        if let Some((_, size)) = now {
            let mut waiting = self.files.page_reads.waiting.subscribe();
            // Raising the size can wait for a read, and no part of it can be left out.
            tokio::select! {
                () = self.tell_size(ino, size) => {}
                _ = waiting.wait_for(|all| all.iter().any(|(other, _)| *other == ino)) => {}
            }
        }
    }

    /// The version from which to answer a read of these pages. From then on they count as the kernel's.
    async fn version_for_pages(self: &Arc<Self>, ino: u64, range: Range<u64>) -> Result<Arc<Version>> {
        let reads = &self.files.page_reads;
        reads.waiting.send_modify(|all| all.push((ino, range.clone())));
        let may_lock_more = range.end - range.start >= LONGEST && !self.session.is_snapshot();
        let mut waiting = Some(Waiting(reads, (ino, range)));
        let state_of = |version: &Version| -> FileVersion { (version.stat.lineage, version.stat.size) };

        let version = self.version_now(ino).await?;
        // With the state locked, so that no dropping begins in between and leaves this read out.
        let is_shown =
            |pages: &mut super::Pages| pages.has_only(state_of(&version)) && waiting.take().is_some();
        if self.with_pages(ino, is_shown) == Some(true) {
            return Ok(version);
        }

        // No program hears of a read-ahead that fails. The kernel then asks for the page that it needs.
        ensure(!may_lock_more, Errno::EAGAIN)?;
        let mut checked = reads.turn.lock().await;
        let news = self.news();
        let version = self.version_now(ino).await?;
        let now = state_of(&version);
        if *checked < self.news() {
            let is_alone = self.state.lock().files.pages.len() == 1;
            let others = if is_alone { Vec::new() } else { self.maybe_behind().await };
            let others =
                others.into_iter().filter(|&other| other != ino).map(|other| self.renew_pages(other));
            let own = async {
                if self.with_pages(ino, |pages| pages.are_from(Some(now))) == Some(false) {
                    self.drop_around_reads(ino).await;
                }
            };
            futures::join!(join_all(others), own);
            *checked = news;
        }
        // What the mount has written itself leaves no page out of date, but only a state tells that they are current.
        if self.with_pages(ino, |pages| pages.add_state(now)) == Some(true) {
            let volume = self.clone();
            tokio::spawn(async move { volume.check_pages(ino).await });
        }
        drop(waiting);
        Ok(version)
    }
}

impl OpenFile {
    pub async fn read_pages(&self, range: Range<u64>, splices: bool) -> Result<Vec<Bytes>> {
        let (volume, ino) = (&self.volume, self.ino);
        let _reading = self.begin_reading();
        // A write to the file waits for this, with its lock held.
        if volume.end_append_if(|held| held == ino) {
            volume.await_append(0).await;
        }
        let delivery = if splices { Delivery::Spliced } else { Delivery::Mapped };
        let (parts, _) =
            self.fetch(range.clone(), volume.version_for_pages(ino, range.clone()), delivery).await?;
        let end = range.start + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        if end < range.end && volume.may_be_too_long(ino) {
            // It would fill the rest with zeros.
            _ = tokio::time::timeout(SHORTENS_WITHIN, volume.start_proof(ino, 0)).await;
        }
        self.note_given(range, &parts).map(|()| parts)
    }
}
