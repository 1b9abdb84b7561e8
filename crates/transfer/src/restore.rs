//! Brings back what a container had at an earlier time. It copies the bytes, since history may free them at any moment.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;

use futures::{StreamExt, TryStreamExt, future};
use plait_client::{Error, Kind, Last, Path, Place, Prepared, Reader, Session, Stat, Write};

use crate::batch::{self, AT_ONCE, Work, blocking};
use crate::merge::set_mtimes;
use crate::{Progress, Result};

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
    /// The files with hard links that are being restored, by a hash of where they began.
    linked: HashMap<u64, Vec<Stat>>,
    /// Their other names, each after the first.
    links: Vec<(Path, Path)>,
    /// The wanted paths at which somebody else has made a file since.
    taken: BTreeSet<Path>,
}

struct Restoring<'a> {
    past: &'a Reader,
    session: Session,
    overwrites: bool,
    /// Nothing was left of the tree, so all of it is wanted.
    is_gone: bool,
    progress: &'a Progress,
    notes: Mutex<Notes>,
}

/// Puts `top` and all below it back as `past` shows them, where they are missing. It replaces a file only if it
/// `overwrites`, and removes none.
pub async fn restore(
    past: &Reader,
    top: Stat,
    session: &Session,
    overwrites: bool,
    progress: &Progress,
) -> Result<Restored> {
    let place = session.look_up(vec![top.path.clone()], Last::Keep).await?.remove(0);
    let is_gone = occupant(&top.path, place)?.is_none();
    let restoring = &Restoring {
        past,
        session: session.in_order(),
        overwrites,
        is_gone,
        progress,
        notes: Mutex::default(),
    };
    let wanted = batch::list_tree(past, top, progress)?.and_then(|page| restoring.wanted(page)).boxed();
    batch::divide_pages(wanted).try_for_each_concurrent(AT_ONCE, |work| restoring.copy(work)).await?;
    restoring.finish().await
}

fn occupant(path: &Path, place: plait_client::Result<Place>) -> Result<Option<Stat>> {
    match place {
        Ok(place) if place.path == *path => Ok(place.stat),
        _ => Err(Error::Invalid(format!("{path:?} now lies below a file or a link")).into()),
    }
}

/// A restored file is a new one, so only its attributes can tell that it has been restored already.
fn is_alike(old: &Stat, now: &Stat) -> bool {
    (old.attrs(), old.size) == (now.attrs(), now.size)
}

impl Restoring<'_> {
    fn notes(&self) -> std::sync::MutexGuard<'_, Notes> {
        self.notes.lock().expect("no holder panics")
    }

    /// Those of a page that are to be copied.
    async fn wanted(&self, mut page: Vec<Stat>) -> Result<Vec<Stat>> {
        page.retain(|stat| stat.last.is_some());
        let paths: Vec<_> = page.iter().map(|stat| stat.path.clone()).collect();
        let places = match self.is_gone || paths.is_empty() {
            true => paths.into_iter().map(|path| Ok(Place { path, stat: None, linked: None })).collect(),
            false => self.session.look_up(paths, Last::Keep).await?,
        };
        let mut wanted = Vec::new();
        for (old, place) in page.into_iter().zip(places) {
            match occupant(&old.path, place).and_then(|now| self.replaces(&old, now)) {
                Ok(replaces) => wanted.extend((replaces && !self.is_further_link(&old)).then_some(old)),
                Err(error) => self.progress.settle(Err(error))?,
            }
        }
        Ok(wanted)
    }

    fn replaces(&self, old: &Stat, now: Option<Stat>) -> Result<bool> {
        let Some(now) = now else { return Ok(true) };
        match (old.is_dir(), now.is_dir()) {
            (true, true) if now.last.is_none() => Ok(!now.hides_file()),
            (true, true) => Ok(self.overwrites && (old.mode, &old.meta) != (now.mode, &now.meta)),
            _ if !self.overwrites => {
                self.notes().counts.kept += u64::from(!is_alike(old, &now));
                Ok(false)
            }
            (false, true) => Err(Error::IsDirectory(now.path).into()),
            (true, false) => Err(Error::NotDirectory(now.path).into()),
            (false, false) => Ok(*old != now),
        }
    }

    /// Keeps it for the end if it is another name of a file that is being restored.
    fn is_further_link(&self, file: &Stat) -> bool {
        let Some(identity) = file.identity().filter(|_| file.ties != Default::default()) else {
            return false;
        };
        let Notes { linked, links, .. } = &mut *self.notes();
        let known = linked.entry(identity.root).or_default();
        let first = known
            .iter()
            .find(|first| first.is_akin_to(file) && is_alike(first, file))
            .map(|it| it.path.clone());
        known.extend(first.is_none().then(|| file.clone()));
        first.map(|first| links.push((first, file.path.clone()))).is_some()
    }

    /// Looks again, just before the puts: copying a tree can take hours.
    async fn taken_meanwhile(&self, files: Vec<&Stat>) -> Result<BTreeSet<Path>> {
        let mut taken = BTreeSet::new();
        if self.overwrites || files.is_empty() {
            return Ok(taken);
        }
        let paths: Vec<_> = files.iter().map(|stat| stat.path.clone()).collect();
        let places = self.session.look_up(paths, Last::Keep).await?;
        for (old, place) in files.into_iter().zip(places) {
            match occupant(&old.path, place).and_then(|now| self.replaces(old, now)) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => self.progress.settle(Err(error))?,
            }
            taken.insert(old.path.clone());
        }
        self.notes().taken.extend(taken.iter().cloned());
        Ok(taken)
    }

    async fn copy(&self, work: Work<Stat>) -> Result<()> {
        let mut queued = Vec::new();
        match work {
            Work::Batch(batch) => {
                let mut files = batch::fetch(self.past, batch).await?;
                let taken = self.taken_meanwhile(files.iter().map(|(stat, _)| stat).collect()).await?;
                files.retain(|(stat, _)| !taken.contains(&stat.path));
                let prepare =
                    move || Vec::from_iter(files.into_iter().map(|(stat, data)| (stat, Prepared::new(data))));
                for (stat, data) in blocking(prepare).await {
                    self.progress.add_bytes(stat.size as usize);
                    queued
                        .push(self.session.start_prepared(&stat.path, Write::Put(stat.attrs()), data).await?);
                    self.notes()
                        .dir_times
                        .extend((stat.kind == Kind::Directory).then_some((stat.path, Some(stat.mtime))));
                }
            }
            Work::Stream(stat) => {
                let (mut chunks, mut upload) =
                    (self.past.download(&stat.path, 0, None).await?.chunks, self.session.upload());
                while let Some(chunk) = chunks.try_next().await? {
                    self.progress.add_bytes(chunk.len());
                    upload.write(chunk).await?;
                }
                if self.taken_meanwhile(vec![&stat]).await?.is_empty() {
                    queued.push(upload.commit(&stat.path, Write::Put(stat.attrs())).await?);
                }
            }
        }
        future::try_join_all(queued).await?.into_iter().try_for_each(|()| self.count())
    }

    fn count(&self) -> Result<()> {
        self.notes().counts.restored += 1;
        self.progress.settle(Ok(()))
    }

    async fn finish(&self) -> Result<Restored> {
        let links = std::mem::take(&mut self.notes().links);
        for (first, name) in links {
            if self.notes().taken.contains(&first) {
                let why = format!(
                    "{name:?} was a link to {first:?}, which has just been made anew; restore it again"
                );
                self.progress.settle(Err(Error::Invalid(why).into()))?;
                continue;
            }
            self.session.link_checked(first, name, |_| Ok(())).await?;
            self.count()?;
        }
        let dir_times = std::mem::take(&mut self.notes().dir_times);
        set_mtimes(&self.session, &dir_times).await?;
        self.progress.finish().map(|()| self.notes().counts)
    }
}
