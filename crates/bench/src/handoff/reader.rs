//! Readers, which learn of other sites' files only by watching or listing, and note when they had the right bytes.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use plait_client::{Event, Followed, Path, Session, Share, Token, View};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::finder::{Finder, QUIET, has_reached};
use super::run::Run;
use super::workload::{File, SharedCheck, TEMPORARY, WriteId};
use crate::clock::Stamp;

const DERIVED: &str = "derived";
const FILES_PER_READ: usize = 64;
const READS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub id: WriteId,
    /// By its number at its site.
    pub reader: u32,
    /// When a watch or follow reported it, or a write before it to the same file.
    pub noticed: Stamp,
    pub at: Stamp,
}

/// What the readers of one part share.
#[derive(Default)]
pub struct Lookout {
    pub sightings: Mutex<Vec<Sighting>>,
    /// Set when the run's last write is known. Readers then catch up with it and stop.
    pub finish: OnceLock<Token>,
}

/// A derived output names its inputs, each with the length that was read.
type Inputs = Vec<(Path, u64)>;

#[derive(Clone)]
pub struct Reader {
    run: Arc<Run>,
    lookout: Arc<Lookout>,
    session: Session,
    number: u32,
    local_writers: Range<u32>,
}

impl Reader {
    pub fn new(run: Arc<Run>, lookout: Arc<Lookout>, session: Session, number: u32) -> Self {
        let local_writers = run.plan.writers_of(run.plan.parts_at(run.site));
        Self { run, lookout, session, number, local_writers }
    }

    /// Whether the reader with this number writes outputs that depend on what it read.
    pub fn derives(number: u32) -> bool {
        number.is_multiple_of(10)
    }

    pub async fn run(self) -> Result<()> {
        tokio::try_join!(self.discover(), self.check_derived()).map(drop)
    }

    async fn discover(&self) -> Result<()> {
        let (plan, last) = (&self.run.plan, &self.lookout.finish);
        let mut finder = Finder::new(&self.session, &plan.sample(), self.number)?;
        let (mut reads, mut follows, mut followed) = (JoinSet::new(), JoinSet::new(), Vec::new());
        let mut outputs = 0;
        while let Some(events) = finder.next(last.get(), plan.patience()).await? {
            let (mut files, noticed) = (Vec::new(), self.run.clock.now().into());
            for Event { path, stat } in events {
                match stat.and(self.run.workload.file_named(path.as_bytes())) {
                    Some(File::Private(id)) if self.local_writers.contains(&id.writer) => {}
                    Some(File::Private(id)) => files.push((path, id)),
                    Some(File::Shared(number)) if followed.contains(&number) => {}
                    Some(File::Shared(number)) => {
                        followed.push(number);
                        follows.spawn(self.clone().follow(path, number));
                    }
                    None if plan.load.workflow && path.as_bytes().ends_with(TEMPORARY.as_bytes()) => {}
                    None => self.run.wrong(format_args!("a watch gave {path:?}, which no writer changed so")),
                }
            }
            for files in files.chunks(FILES_PER_READ) {
                if reads.len() == READS_AT_ONCE {
                    reads.join_next().await.transpose()?.transpose()?;
                }
                outputs += 1;
                reads.spawn(self.clone().read(files.to_vec(), noticed, outputs));
            }
        }
        reads.join_all().await.into_iter().chain(follows.join_all().await).collect()
    }

    fn saw(&self, writes: Vec<WriteId>, noticed: Stamp) {
        let at = self.run.clock.now().into();
        let remote = writes.into_iter().filter(|id| !self.local_writers.contains(&id.writer));
        self.lookout.sightings.lock().extend(remote.map(|id| Sighting {
            id,
            reader: self.number,
            noticed,
            at,
        }));
    }

    async fn read(self, files: Vec<(Path, WriteId)>, noticed: Stamp, output: u64) -> Result<()> {
        let paths: Vec<_> = files.iter().map(|(path, _)| path.clone()).collect();
        let mut inputs = Inputs::new();
        for ((path, id), data) in files.into_iter().zip(self.session.latest().get_many(paths).await?) {
            let data = data.unwrap_or_default();
            match self.run.workload.check_private(id, &data) {
                Some(writes) => self.saw(writes, noticed),
                None => self.run.wrong(format_args!("a reader got wrong bytes from {path:?}")),
            }
            inputs.push((path, data.len() as u64));
        }
        if Self::derives(self.number) {
            let path = format!("{DERIVED}/{}/{}-{output}", self.run.site_name(), self.number);
            self.session.put(path, postcard::to_stdvec(&inputs)?).await?;
        }
        Ok(())
    }

    async fn follow(self, path: Path, number: u32) -> Result<()> {
        let (mut follow, workload) = (self.session.follow(&path)?, &self.run.workload);
        let mut check = SharedCheck::new(workload, number);
        loop {
            let finish = self.lookout.finish.get();
            if let Some(token) = finish {
                self.session.wait_for(token, self.run.plan.patience()).await?;
            }
            let writes = match follow.next(Some(QUIET)).await? {
                Some(Followed::Data(data)) => check.feed(workload, &data),
                Some(Followed::Restart) => None,
                None if finish.is_some() => return Ok(()),
                None => continue,
            };
            let Some(writes) = writes else {
                self.run.wrong(format_args!("a follower got wrong bytes from {path:?}"));
                return Ok(());
            };
            self.saw(writes, self.run.clock.now().into());
        }
    }

    /// Checks that the cut which first shows another site's derived output has all of its inputs.
    async fn check_derived(&self) -> Result<()> {
        if !Self::derives(self.number) {
            return Ok(());
        }
        let share = Share { number: self.number / 10, of: self.run.plan.load.readers.div_ceil(10), salt: 0 };
        let mut watch = self.session.watch(DERIVED)?.share(share);
        let own = format!("{DERIVED}/{}/", self.run.site_name());
        let (mut outputs, mut reached) = (Vec::new(), None);
        while !has_reached(&watch, self.lookout.finish.get()) {
            let paths = watch.next_batch(Some(QUIET)).await?.into_iter().map(|event| event.path);
            outputs.extend(paths.filter(|path| !path.as_bytes().starts_with(own.as_bytes())));
            // A cut's changes may take several batches.
            let before = std::mem::replace(&mut reached, watch.reached().cloned());
            if let Some(cut) = reached.clone().filter(|_| reached != before && !outputs.is_empty()) {
                self.check_inputs(View { cut, ahead: Vec::new() }, std::mem::take(&mut outputs)).await?;
            }
        }
        Ok(())
    }

    async fn check_inputs(&self, view: View, outputs: Vec<Path>) -> Result<()> {
        let view = self.session.view_at(view, self.run.plan.patience()).await?;
        let mut inputs = Inputs::new();
        for (path, data) in outputs.iter().zip(view.get_many(outputs.clone()).await?) {
            match data.and_then(|data| postcard::from_bytes::<Inputs>(&data).ok()) {
                Some(named) => inputs.extend(named),
                None => self.run.wrong(format_args!("{path:?} is missing or damaged")),
            }
        }
        let paths: Vec<_> = inputs.iter().map(|(path, _)| path.clone()).collect();
        for ((path, len), stat) in inputs.into_iter().zip(view.stat_many(paths).await?) {
            if stat.is_none_or(|stat| stat.size < len) {
                self.run.wrong(format_args!("an output showed before its input {path:?}"));
            }
        }
        self.run.tally.lock().dependencies_checked += outputs.len() as u64;
        Ok(())
    }
}
