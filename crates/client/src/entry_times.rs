//! A directory's mtime, which no record holds: it is derived from its entries, by all shards.

use plait_model::query::{Entries, Stat};
use plait_model::{Path, limits};
use plait_protocol::wire::client::{Read, Value};

use crate::{Reader, Result};

impl Reader {
    /// What each directory's mtime is made of.
    pub async fn entry_times(&self, dirs: Vec<Path>) -> Result<Vec<Entries>> {
        let open = |value| if let Value::EntryTimes(times) = value { Some(times) } else { None };
        self.clone().each_page(dirs, limits::DIRS, Read::EntryTimes, open).await
    }

    /// Makes the mtime of each directory among `stats` follow its entries. A stat or a listing alone does not.
    pub async fn add_entry_times(&self, stats: &mut [Stat]) -> Result<()> {
        let dirs: Vec<_> = stats.iter_mut().filter(|stat| stat.is_dir()).collect();
        if !dirs.is_empty() {
            let times = self.entry_times(dirs.iter().map(|dir| dir.path.clone()).collect()).await?;
            dirs.into_iter().zip(times).for_each(|(dir, time)| dir.follow_entries(time));
        }
        Ok(())
    }
}
