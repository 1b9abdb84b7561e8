//! What became of a file or a directory that a program still uses.

use plait_model::late::{Fate, Fills};
use plait_model::query::Detail;
use plait_model::{OrderKey, Path, Time};
use plait_protocol::wire::client::{At, Call, Read, Value};

use crate::port::{Machine, unexpected};
use crate::{Result, Session};

impl Session {
    /// Whether any of these writes is void, whatever has become of the file since.
    pub(crate) async fn is_any_void(&self, path: &Path, fills: Fills) -> Result<bool> {
        let read = Read::AnyVoid { path: path.clone(), fills };
        match self.call(Call::Read { at: At::Latest, read }).await?.value {
            Value::AnyVoid(is_void) => Ok(is_void),
            _ => Err(unexpected()),
        }
    }

    /// What has happened to the directory at `path` after `since`, whatever is there now.
    pub async fn fate_of_dir(&self, path: &Path, since: OrderKey) -> Result<Fate> {
        self.fate(path, since, None).await
    }

    /// The oldest of the first few things below `dir`, and where it began.
    pub async fn tenant_of(&self, dir: &Path) -> Result<Option<(Path, OrderKey)>> {
        let page = self.latest().listing(dir.clone(), true, Detail::Stat).briefly().next_page().await?;
        let tenants = page.into_iter().filter_map(|stat| Some((stat.path, stat.lineage.born?)));
        Ok(tenants.min_by_key(|&(_, born)| born))
    }

    /// Until when there has been something at `path`, ever since `since`. What the site has forgotten does not count.
    pub async fn occupied_until(&self, path: &Path, since: OrderKey) -> Result<OrderKey> {
        self.lifespan(path, false, since).await
    }

    /// Whether there was something at or below `dir` all the time from `since` to `until`. Every shard may read all that it has there.
    pub async fn was_never_empty(&self, dir: &Path, mut since: OrderKey, until: OrderKey) -> Result<bool> {
        while since < until {
            match self.lifespan(dir, true, since).await? {
                end if end > since => since = end,
                _ => match self.occupied_until(dir, since).await? {
                    end if end > since => since = end,
                    _ => return Ok(false),
                },
            }
        }
        Ok(true)
    }

    async fn lifespan(&self, path: &Path, below: bool, since: OrderKey) -> Result<OrderKey> {
        let read = Read::Lifespan { path: path.clone(), below, since };
        match self.call(Call::Read { at: At::Latest, read }).await?.value {
            Value::Lifespan(end) => Ok(end),
            _ => Err(unexpected()),
        }
    }

    /// No lower than the key of anything that the session has seen or written.
    pub fn highest_key(&self) -> OrderKey {
        OrderKey { session: u64::MAX, ..self.port().inspect(Machine::last_key) }
    }

    /// The time that a write would get now.
    pub async fn site_time(&self) -> Result<Time> {
        self.learn_time().await?;
        let now = self.port().now();
        Ok(self.port().inspect(|machine| machine.site_time(now)))
    }

    /// How far the session's last write may be stamped ahead of the site's clock.
    pub fn lead(&self) -> std::time::Duration {
        let now = self.port().now();
        self.port().inspect(|machine| machine.lead(now))
    }

    /// Makes the next write sort after those that the site's other sessions have finished. It asks only if all answers
    /// so far were too slow to tell the site's clock.
    pub async fn catch_up_with_clock(&self) -> Result<()> {
        if self.port().inspect(Machine::may_lag) {
            self.call(Call::Time { is_first: false }).await?;
        }
        Ok(())
    }

    /// How long the file is after its operations up to `key`, with those that have arrived late.
    pub async fn size_after(&self, path: &Path, key: OrderKey) -> Result<u64> {
        let read = Read::SizeAfter { path: path.clone(), key };
        match self.call(Call::Read { at: At::Latest, read }).await?.value {
            Value::Size(size) => Ok(size),
            _ => Err(unexpected()),
        }
    }

    /// What has become of the file that began at `born`, and of this write to it.
    pub async fn fate(&self, path: &Path, born: OrderKey, write: Option<OrderKey>) -> Result<Fate> {
        let read = Read::Fate { path: path.clone(), born, write };
        match self.call(Call::Read { at: At::Latest, read }).await?.value {
            Value::Fate(fate) => Ok(fate),
            _ => Err(unexpected()),
        }
    }
}
