//! Brings back what a container had at an earlier time. It copies the bytes, since history may free them at any moment.
//!
//! A first look at a path only spares needless copying. What decides is the look under the path's claim, once the bytes are at hand.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Mutex;

use futures::{StreamExt, TryStreamExt, future};
use plait_client::{Claim, Error, Hold, Kind, Last, Path, Reader, Session, Stat, Upload};
use plait_model::OrderKey;
use plait_model::path::ancestors;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::batch::{self, AT_ONCE, Work};
use crate::merge::{set_mtimes, start_dir};
use crate::{Compare, Progress, Result, compare};

/// How many names it holds at a time. Each can take two of the session's locks.
const CLAIMS: usize = 2048;

/// Counts of files, links and directories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restored {
    pub restored: u64,
    /// Those whose path has something else now, which stays.
    pub kept: u64,
}

#[derive(Default)]
struct Notes {
    counts: Restored,
    /// The mtime of each directory, which filling it moves.
    dir_times: Vec<(Path, Option<i64>)>,
    /// The wanted names of each file with hard links, by a hash of where it began. All but the first wait for the end.
    linked: HashMap<u64, Vec<Vec<Stat>>>,
    /// The put that has brought back such a name.
    puts: HashMap<Path, OrderKey>,
}

struct Restoring<'a> {
    past: &'a Reader,
    session: Session,
    top: Path,
    overwrites: bool,
    progress: &'a Progress,
    claims: Semaphore,
    notes: Mutex<Notes>,
}

/// Puts `top`, all below it and the directories above it back as `past` shows them, where they are missing. It replaces a
/// file only if it `overwrites`, and removes none. A link that has not changed since stands for what it led to.
pub async fn restore(
    past: &Reader,
    mut top: Stat,
    session: &Session,
    overwrites: bool,
    progress: &Progress,
) -> Result<Restored> {
    if top.kind == Kind::Symlink && session.latest().stat_many([&top.path]).await? == [Some(top.clone())] {
        top = past.through_link(top).await?;
    }
    let restoring = &Restoring {
        past,
        session: session.in_order(),
        top: top.path.clone(),
        overwrites,
        progress,
        claims: Semaphore::new(CLAIMS),
        notes: Mutex::default(),
    };
    if restoring.occupants(std::slice::from_ref(&top)).await?.remove(0)?.is_none() {
        restoring.make_parents().await?;
    }
    let wanted = batch::list_tree(past, top, progress)?.and_then(|page| restoring.begin(page)).boxed();
    batch::divide_pages(wanted).try_for_each_concurrent(AT_ONCE, |work| restoring.copy(work)).await?;
    restoring.finish().await
}

fn is_alike(old: &Stat, now: &Stat) -> bool {
    Compare::Bytes.is_alike(now, &old.attrs(), old.size)
}

impl Restoring<'_> {
    fn notes(&self) -> std::sync::MutexGuard<'_, Notes> {
        self.notes.lock().expect("no holder panics")
    }

    /// What has the path of each now.
    async fn occupants(&self, files: &[Stat]) -> Result<Vec<Result<Option<Stat>>>> {
        let paths: Vec<_> = files.iter().map(|stat| stat.path.clone()).collect();
        let places = self.session.look_up(paths.clone(), Last::Keep).await?;
        let occupants = paths.into_iter().zip(places).map(|(path, place)| match place {
            Ok(place) if place.path == path => Ok(place.stat),
            _ => Err(Error::Invalid(format!("{path:?} now lies below a file or a link")).into()),
        });
        Ok(occupants.collect())
    }

    /// Without their records, the directories above the top would come back open to all.
    async fn make_parents(&self) -> Result<()> {
        let above: Vec<_> = ancestors(self.top.as_bytes()).filter_map(|dir| Path::file(dir).ok()).collect();
        let (then, now) =
            (self.past.stat_many(above.clone()).await?, self.session.latest().stat_many(above).await?);
        let has_record =
            |dir: &Option<Stat>| dir.as_ref().is_some_and(|dir| dir.is_dir() && dir.last.is_some());
        let (mut dirs, mut reopened) = (Vec::new(), Vec::new());
        for pair in then.into_iter().zip(now).filter(|(then, _)| has_record(then)) {
            match pair {
                (Some(then), None) => dirs.push(then),
                // A later write has brought it back with the default mode. It is in use, so it is only closed again.
                (Some(then), Some(now)) if now.last.is_none() => {
                    let mode = plait_model::mode::narrow(now.mode, then.mode);
                    reopened.extend((mode != now.mode).then_some(Stat { mode, ..now }));
                }
                _ => {}
            }
        }
        self.past.add_entry_times(&mut dirs).await?;
        self.session.latest().add_entry_times(&mut reopened).await?;
        dirs.extend(reopened);
        self.copy(Work::Batch(dirs)).await
    }

    /// Makes the directories of a page, so that no file shows in one that lacks its mode. Gives the files to copy.
    async fn begin(&self, mut page: Vec<Stat>) -> Result<Vec<Stat>> {
        page.retain(|stat| stat.last.is_some());
        let occupants = self.occupants(&page).await?;
        let (mut wanted, mut alike) = (Vec::new(), Vec::new());
        for (old, now) in page.into_iter().zip(occupants) {
            match now {
                Ok(Some(now)) if now == old => {}
                Ok(Some(now)) if is_alike(&old, &now) => alike.push(old),
                now => wanted.extend(self.admits(&old, now)?.then_some(old)),
            }
        }
        // A restored file is a new one, so only its bytes can tell that it has been restored already.
        for old in compare::differing(self.past, &self.session.latest(), alike).await? {
            wanted.extend(self.replaces_changed().then_some(old));
        }
        let (dirs, mut files): (Vec<_>, Vec<_>) = wanted.into_iter().partition(Stat::is_dir);
        for work in batch::divide(dirs, |_| 0) {
            self.copy(work).await?;
        }
        files.retain(|file| !self.is_further_link(file));
        Ok(files)
    }

    fn replaces_changed(&self) -> bool {
        self.notes().counts.kept += u64::from(!self.overwrites);
        self.overwrites
    }

    /// Whether `old` may take its path from what is there `now`. If not, that is counted or reported.
    fn admits(&self, old: &Stat, now: Result<Option<Stat>>) -> Result<bool> {
        let replaces = |now: Stat| match (old.is_dir(), now.is_dir()) {
            (true, true) if now.last.is_none() => Ok(!now.hides_file()),
            (true, true) => Ok(self.overwrites && (old.mode, &old.meta) != (now.mode, &now.meta)),
            (false, true) if self.overwrites => Err(Error::IsDirectory(now.path).into()),
            (true, false) if self.overwrites => Err(Error::NotDirectory(now.path).into()),
            _ => Ok(self.replaces_changed()),
        };
        now.and_then(|now| now.map_or(Ok(true), replaces))
            .or_else(|error| self.progress.settle(Err(error)).map(|()| false))
    }

    /// Keeps it for the end if it is another name of a file that is being restored, with the same bytes.
    fn is_further_link(&self, file: &Stat) -> bool {
        let Some(identity) = file.identity().filter(|_| !file.ties.names().is_empty()) else { return false };
        let mut notes = self.notes();
        let known = notes.linked.entry(identity.root).or_default();
        let is_same = |first: &Stat| {
            first.is_link_of(file) && first.history() == file.history() && is_alike(first, file)
        };
        let found = known.iter().position(|names| is_same(&names[0]));
        match found {
            Some(at) => known[at].push(file.clone()),
            None => known.push(vec![file.clone()]),
        }
        found.is_some()
    }

    /// Holds their paths, and keeps files and links from the names above. Later looks also have the plain writes that have returned.
    async fn claim(&self, files: &[Stat]) -> Result<(Claim, SemaphorePermit<'_>)> {
        // What is written under it follows all that has been read of the past.
        self.session.carry_on_from(self.past.session()).await?;
        let mut holds = BTreeMap::new();
        for Stat { path, .. } in files {
            for dir in ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok()) {
                holds.entry(dir).or_insert(Hold::Shared);
            }
            holds.insert(path.clone(), Hold::Prompt);
        }
        let room =
            self.claims.acquire_many(holds.len().min(CLAIMS) as u32).await.expect("it is never closed");
        let (claim, ()) = self.session.claim_and_look(&Vec::from_iter(holds), |_| future::ok(())).await?;
        self.session.await_tree(&self.top).await?;
        Ok((claim, room))
    }

    async fn stage(&self, work: Work<Stat>) -> Result<(Vec<Stat>, Vec<Upload>)> {
        let mut staged = Vec::new();
        match work {
            Work::Batch(batch) => {
                for (stat, data) in batch::fetch(self.past, batch).await? {
                    let mut upload = self.session.upload();
                    self.progress.add_bytes(data.len());
                    upload.write(data).await?;
                    staged.push((stat, upload));
                }
            }
            Work::Stream(stat) => {
                let (mut chunks, mut upload) =
                    (self.past.download(&stat.path, 0, None).await?.chunks, self.session.upload());
                while let Some(chunk) = chunks.try_next().await? {
                    self.progress.add_bytes(chunk.len());
                    upload.write(chunk).await?;
                }
                upload.settle().await?;
                staged.push((stat, upload));
            }
        }
        Ok(staged.into_iter().unzip())
    }

    async fn copy(&self, work: Work<Stat>) -> Result<()> {
        let (mut files, mut uploads) = self.stage(work).await?;
        let depth = files.iter().map(|file| ancestors(file.path.as_bytes()).count()).max().unwrap_or(0);
        while !files.is_empty() {
            let count = (CLAIMS / (depth + 1)).clamp(1, files.len());
            let (claim, _room) = self.claim(&files[..count]).await?;
            let outcome = self.commit(files.drain(..count).collect(), uploads.drain(..count).collect()).await;
            release(claim, outcome).await?;
        }
        Ok(())
    }

    /// The paths of those that another restore has brought back meanwhile.
    async fn back_already(
        &self,
        files: &[Stat],
        occupants: &[Result<Option<Stat>>],
    ) -> Result<HashSet<Path>> {
        let mut alike = Vec::new();
        for (old, now) in files.iter().zip(occupants) {
            alike.extend(matches!(now, Ok(Some(now)) if is_alike(old, now)).then(|| old.clone()));
        }
        let mut paths: HashSet<_> = alike.iter().map(|old| old.path.clone()).collect();
        for old in compare::differing(self.past, &self.session.latest(), alike).await? {
            paths.remove(&old.path);
        }
        Ok(paths)
    }

    /// The caller has claimed the paths.
    async fn commit(&self, files: Vec<Stat>, uploads: Vec<Upload>) -> Result<()> {
        let (occupants, mut queued) = (self.occupants(&files).await?, Vec::new());
        let back = self.back_already(&files, &occupants).await?;
        for ((old, upload), now) in files.into_iter().zip(uploads).zip(occupants) {
            let seen = now.as_ref().ok().cloned().flatten();
            if back.contains(&old.path) || !self.admits(&old, now)? {
                continue;
            } else if old.is_dir() {
                queued.push(start_dir(&self.session, &old.path, old.attrs(), seen.as_ref()).await?);
                self.notes().dir_times.push((old.path, Some(old.mtime)));
                continue;
            }
            let put = upload.commit_replica(&old.path, old.attrs(), !self.overwrites).await?;
            self.notes().puts.extend((!old.ties.names().is_empty()).then_some((old.path, put.key())));
            queued.push(put);
        }
        future::try_join_all(queued).await?.into_iter().try_for_each(|()| self.count())
    }

    /// Links `name` to the restored `first`. False if it needs a copy instead, since `first` was kept or has changed again.
    async fn link(&self, first: &Stat, name: &Stat) -> Result<bool> {
        let Some(put) = self.notes().puts.get(&first.path).copied() else { return Ok(false) };
        let is_as_restored =
            |now: &Stat| now.lineage.born == Some(put) && now.lineage.writes == 1 && is_alike(first, now);
        let check = |now: &Stat| is_as_restored(now).then_some(()).ok_or(Error::Stale(now.path.clone()));
        let ends = [first.clone(), name.clone()];
        let (claim, _room) = self.claim(&ends).await?;
        let linking = async {
            let mut occupants = self.occupants(&ends).await?;
            if !matches!(occupants.remove(0), Ok(Some(now)) if is_as_restored(&now)) {
                return Ok(false);
            }
            let is_back = !self.back_already(&ends[1..], &occupants).await?.is_empty();
            if is_back || !self.admits(name, occupants.remove(0))? {
                return Ok(true);
            }
            let linked = match self.overwrites {
                true => self.session.link_checked(&first.path, &name.path, check).await,
                false => self.session.link_as_new(&first.path, &name.path, check).await,
            };
            match linked {
                Ok(_) => self.count().map(|()| true),
                Err(Error::Stale(_) | Error::NotFound(_)) => Ok(false),
                Err(error) => Err(error.into()),
            }
        };
        let outcome = linking.await;
        release(claim, outcome).await
    }

    fn count(&self) -> Result<()> {
        self.notes().counts.restored += 1;
        self.progress.settle(Ok(()))
    }

    async fn finish(&self) -> Result<Restored> {
        let linked: Vec<_> = std::mem::take(&mut self.notes().linked).into_values().flatten().collect();
        for names in linked {
            let mut first = &names[0];
            for name in &names[1..] {
                if !self.link(first, name).await? {
                    self.copy(Work::Stream(name.clone())).await?;
                    first = name;
                }
            }
        }
        let dir_times = std::mem::take(&mut self.notes().dir_times);
        set_mtimes(&self.session, &dir_times).await?;
        self.progress.finish().map(|()| self.notes().counts)
    }
}

async fn release<T>(claim: Claim, outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(crate::Error::Remote(error)) => Err(claim.give_up(error).await.into()),
        outcome => claim.release_acknowledged().await.map_err(Into::into).and(outcome),
    }
}
