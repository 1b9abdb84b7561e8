//! A name leaves its path only once the file's other names have its writes. Their writer may know of no other name, and
//! could not find them afterwards. It can only ask history whether they had all its writes by then.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::history::{Action, AsOf};
use plait_model::lifespan::NEVER;
use plait_model::query::Stat;
use plait_model::{OrderKey, Path, limits};
use plait_protocol::Error;
use plait_protocol::wire::client::{Read, Value};

use crate::port::unexpected;
use crate::{Result, Session};

impl Session {
    /// Catches up the names that lack writes of these `files`, and adds them to `changed`. The caller has claimed the links.
    pub(crate) async fn hand_to_other_names(&self, files: &[Stat], changed: &mut Vec<Path>) -> Result<()> {
        for files in files.chunks(limits::PATHS) {
            let listed: BTreeSet<_> = files.iter().flat_map(|file| file.ties.names()).cloned().collect();
            let found = self.latest().stat_many(listed).await?;
            let found: BTreeMap<_, _> = found.iter().flatten().map(|name| (&name.path, name)).collect();
            for file in files {
                let lags = |name: &&Stat| {
                    let (its, own) = (name.history(), file.history());
                    name.is_link_of(file) && its.since == own.since && its.writes < own.writes
                };
                if !file.ties.names().iter().filter_map(|name| found.get(name)).any(lags) {
                    continue;
                }
                let view = self.view().await?;
                let mut names = view.hard_links(&file.path, file.ties.names()).await?;
                changed.extend(names.iter().map(|name| name.path.clone()));
                for name in self.level(&view, &mut names).await? {
                    futures::try_join!(self.announce(&name), self.recall(&name, None, Default::default()))?;
                }
            }
        }
        Ok(())
    }

    /// The file that began at `born`, and then its other names, just before it left `path` after this `write`. Nothing if
    /// it has not, or if history cannot tell.
    pub async fn last_names(&self, path: &Path, born: OrderKey, write: OrderKey) -> Result<Vec<Stat>> {
        let finding = async {
            let Some(end) = self.end_after(path, write).await? else { return Ok(Vec::new()) };
            let then = AsOf::stamp(end.time - 1);
            let is_own = |file: &Stat| file.lineage.born <= Some(born) && file.ties.unlisted == 0;
            let Some(own) = self.stat_as_of(path, then).await?.filter(is_own) else { return Ok(Vec::new()) };
            let mut names = vec![own.clone()];
            for name in own.ties.names() {
                names.extend(self.stat_as_of(name, then).await?.filter(|name| name.is_link_of(&own)));
            }
            Ok(names)
        };
        match finding.await {
            Err(Error::Expired(_)) => Ok(Vec::new()),
            found => found,
        }
    }

    /// The first change after `key` that took away or replaced what was at `path`.
    async fn end_after(&self, path: &Path, key: OrderKey) -> Result<Option<OrderKey>> {
        use Action::{Append, Attributes, Truncate, Write};
        let (mut end, mut next) = (None, Some(NEVER));
        while let Some(last) = next.filter(|&last| last > key) {
            let page = self.latest().steps_from(path, last, limits::PAGE).await?;
            let ends =
                page.steps.iter().filter(|it| !matches!(it.action, Append | Write | Truncate | Attributes));
            (end, next) = (ends.map(|it| it.key).filter(|&it| it > key).min().or(end), page.rest);
        }
        Ok(end)
    }

    async fn stat_as_of(&self, path: &Path, as_of: AsOf) -> Result<Option<Stat>> {
        match self.port().read_as_of(Read::Stat(vec![path.clone()]), as_of, self.1.timeout).await?.value {
            Value::Stats(mut found) => Ok(found.pop().flatten()),
            _ => Err(unexpected()),
        }
    }
}
