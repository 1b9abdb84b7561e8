//! How a reader learns of files: by a watch, or by listing its folder again and again.

use std::collections::HashMap;
use std::time::Duration;

use plait_client::{Event, Path, Result, Session, Token, Watch};
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::plan::Sample;
use super::workload::DATA;

/// An idle reader looks this often whether the run has finished.
pub const QUIET: Duration = Duration::from_secs(1);
const LIST_EVERY: Duration = Duration::from_millis(200);

pub enum Finder {
    Watch(Box<Watch>),
    List { session: Session, folder: String, ticks: Interval, sizes: HashMap<Path, u64>, is_done: bool },
}

/// Whether `watch` has reported all up to the run's `last` write.
pub fn has_reached(watch: &Watch, last: Option<&Token>) -> bool {
    last.zip(watch.reached()).is_some_and(|(token, cut)| token.position.is_none_or(|it| cut.contains(it)))
}

impl Finder {
    /// Every other reader of a folder lists it.
    pub fn new(session: &Session, sample: &Sample, reader: u32) -> Result<Self> {
        Ok(match sample.folder(reader) {
            None => Self::Watch(session.watch(DATA)?.share(sample.share(reader)).into()),
            Some(folder) if reader.is_multiple_of(2) => Self::Watch(session.watch(folder)?.into()),
            Some(folder) => {
                let mut ticks = interval(LIST_EVERY);
                ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
                Self::List { session: session.clone(), folder, ticks, sizes: HashMap::new(), is_done: false }
            }
        })
    }

    /// `None` once all up to the run's `last` write has been reported.
    pub async fn next(&mut self, last: Option<&Token>, patience: Duration) -> Result<Option<Vec<Event>>> {
        match self {
            Self::Watch(watch) if has_reached(watch, last) => Ok(None),
            Self::Watch(watch) => watch.next_batch(Some(QUIET)).await.map(Some),
            Self::List { is_done: true, .. } => Ok(None),
            Self::List { session, folder, ticks, sizes, is_done } => {
                ticks.tick().await;
                if let Some(token) = last {
                    session.wait_for(token, patience).await?;
                    *is_done = true;
                }
                let mut stats = session.latest().list(&*folder, true)?.collect().await?;
                stats.retain(|stat| sizes.insert(stat.path.clone(), stat.size) != Some(stat.size));
                Ok(Some(
                    stats
                        .into_iter()
                        .map(|stat| Event { path: stat.path.clone(), stat: Some(stat) })
                        .collect(),
                ))
            }
        }
    }
}
