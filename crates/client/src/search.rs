//! Finding files, adding up their sizes, and listing containers. All shards work at once, at one view.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plait_model::access::Usage;
use plait_model::query::Stat;
use plait_model::search::{Filter, Goal, Search, Searched};
use plait_model::{Container, Path, ShardId, path};
use plait_protocol::Error;
use plait_protocol::wire::client::{Read, Value};

use crate::port::unexpected;
use crate::{Reader, Result, Session};

/// Pages of files, in no order, each with what was looked at for it. After an error it asks for that page again.
pub type Matches = BoxStream<'static, Result<(Vec<Stat>, Usage)>>;

/// What lies in each folder and below it, by its path. Directories do not count as files.
pub type Sums = BTreeMap<Path, Usage>;

impl Reader {
    /// Whether the view has a write to the container. Deleted files count.
    pub async fn has_container(&self) -> Result<bool> {
        // A snapshot is only made of a container that exists, and need not keep the records of deleted files.
        if self.session().0.snapshot.get().is_some_and(|(name, _)| !name.starts_with('@')) {
            return Ok(true);
        }
        match self.ask(Read::Exists).await? {
            Value::Written(exists) => Ok(exists),
            _ => Err(unexpected()),
        }
    }

    /// With a `user`, only the matches that she was the last to change.
    async fn search_page(
        &self,
        shard: ShardId,
        search: Box<Search>,
        user: Option<&String>,
    ) -> Result<Searched> {
        let Value::Searched(mut page) = self.ask(Read::Search(shard, search)).await? else {
            return Err(Error::Unavailable("the index was split anew during the search".into()));
        };
        if user.is_some() {
            let logs: Vec<_> = page.matches.iter().filter_map(|(_, log)| *log).collect();
            let users = self.authors(logs.into_iter()).await?;
            page.matches.retain(|(_, log)| log.and_then(|log| users[&log].as_ref()) == user);
        }
        Ok(*page)
    }

    async fn search_pages(
        &self,
        dir: &Path,
        goal: Goal,
        user: Option<String>,
    ) -> Result<BoxStream<'static, Result<Searched>>> {
        let first = Box::new(Search { dir: dir.clone(), after: None, goal });
        let ask = Read::Search(ShardId { of: 0, number: 0 }, first.clone());
        let Value::Shards(shards) = self.ask(ask).await? else { return Err(unexpected()) };
        let pages = |shard| {
            stream::unfold(Some((self.clone(), first.clone(), user.clone())), move |next| async move {
                let (view, mut search, user) = next?;
                let page = view.search_page(shard, search.clone(), user.as_ref()).await;
                if let Ok(page) = &page {
                    search.after.clone_from(&page.until);
                }
                let goes_on = page.is_err() || search.after.is_some();
                Some((page, goes_on.then_some((view, search, user))))
            })
            .boxed()
        };
        Ok(stream::select_all(ShardId::all(shards).map(pages)).boxed())
    }

    /// Adds up `top`, and the folders down to `depth` levels below it. `report` hears of each page.
    pub async fn sums(&self, top: &Stat, depth: u8, report: impl Fn(Usage)) -> Result<Sums> {
        if !top.is_dir() {
            return Ok([(top.path.clone(), Usage { bytes: top.size, files: 1 })].into());
        }
        let mut sums = Sums::from([(top.path.clone(), Usage::default())]);
        let mut pages = self.fixed().await?.search_pages(&top.path, Goal::Sums { depth }, None).await?;
        while let Some(page) = pages.try_next().await? {
            report(page.looked_at);
            for (folder, usage) in page.sums {
                let between = path::ancestors(folder.as_bytes()).chain([folder.as_bytes()]);
                let between = between.filter(|dir| dir.len() > top.path.as_bytes().len());
                for dir in between.chain([top.path.as_bytes()]) {
                    let sum = sums.entry(Path::dir(dir)?).or_default();
                    *sum = *sum + usage;
                }
            }
        }
        Ok(sums)
    }

    /// The files at and below `top` that pass `filter`, and that `user` was the last to change.
    pub async fn search(&self, top: Stat, filter: Filter, user: Option<String>) -> Result<Matches> {
        let passes = filter.compile().map_err(Error::Invalid)?(&top);
        let view = self.fixed().await?;
        if !top.is_dir() {
            let is_users = user.is_none() || view.last_change(&top).await?.is_some_and(|it| it.user == user);
            let found = Vec::from_iter((is_users && passes).then_some(top));
            return Ok(stream::iter([Ok((found, Usage::default()))]).boxed());
        }
        let pages =
            view.search_pages(&top.path, Goal::Matches { filter, with_logs: user.is_some() }, user).await?;
        Ok(pages
            .map_ok(|page| (page.matches.into_iter().map(|(stat, _)| stat).collect(), page.looked_at))
            .boxed())
    }
}

impl Session {
    /// The containers that have been written to, and that the credentials may read.
    /// The session must be on one that is not placed. Those that are placed only at other sites are left out.
    pub async fn containers(&self) -> Result<BTreeSet<Container>> {
        let (mut all, topology) = futures::try_join!(self.containers_in_its_zone(true), self.topology())?;
        all.retain(|container| topology.zone_of(container.as_str()) == self.zone());
        for zone in self.placed_zones().await? {
            all.extend(zone.containers_in_its_zone(true).await?);
        }
        Ok(all)
    }

    /// Unless `only_shown`, it has all that [were written](Self::was_written).
    pub async fn containers_in_its_zone(&self, only_shown: bool) -> Result<BTreeSet<Container>> {
        self.await_returned(&[]).await?;
        match self.latest().ask(Read::Containers { only_shown }).await? {
            Value::Containers(all) => Ok(all.into_iter().collect()),
            _ => Err(unexpected()),
        }
    }
}
