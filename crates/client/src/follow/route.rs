//! Where a followed name leads, and where it has led between two looks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use plait_model::query::{GrowthCursor, Stat};
use plait_model::{Kind, OrderKey, Path};
use plait_protocol::wire::client::{Read, Value};
use plait_protocol::{Error, Now};

use crate::port::unexpected;
use crate::stepping::{Reached, Seen, finish};
use crate::walk::{Known, Name};
use crate::{Last, Place, Reader, Result, Session};

/// A link's targets, by the keys of their puts.
type Targets = BTreeMap<OrderKey, Bytes>;

/// The way from a name to its file, in one view.
#[derive(Default)]
pub struct Route {
    /// The name itself, if it leads nowhere.
    pub path: Path,
    pub exists: bool,
    /// Those on the way, each with its last change.
    links: BTreeMap<Path, Option<OrderKey>>,
}

impl Route {
    pub async fn find(name: &Path, reader: &Reader) -> Result<Self> {
        let mut known = Known::default();
        let (path, exists) = match locate(name, &reader.fixed().await?, &mut known).await? {
            Ok(place) => (place.path, place.stat.is_some()),
            Err(Error::NotFound(_) | Error::NotDirectory(_)) => (name.clone(), false),
            Err(error) => return Err(error),
        };
        let links = known.stats.into_values().flatten().filter(|stat| stat.kind == Kind::Symlink);
        Ok(Self { path, exists, links: links.map(|link| (link.path, link.last)).collect() })
    }
}

async fn locate(name: &Path, reader: &Reader, known: &mut Known) -> Result<Result<Place>> {
    let name = Name::parse(name.as_bytes(), Last::Follow)?;
    reader.follow_links_from(&[name], known).await?.pop().ok_or_else(unexpected)
}

/// The time between two looks at a name.
pub struct Interval<'a> {
    pub session: &'a Session,
    pub since: &'a Reached,
    pub until: &'a Seen,
    /// At `until`.
    pub reader: &'a Reader,
}

impl Interval<'_> {
    /// Where `name` led after each move of a link, in order. It fails as expired if some moves may be forgotten.
    pub async fn paths(&self, name: &Path, old: &Route, new: &Route) -> Result<Vec<Path>> {
        let (mut pasts, mut paths, mut time) = (BTreeMap::<Path, Targets>::new(), Vec::new(), None);
        let mut unasked: BTreeSet<_> = old.links.keys().chain(new.links.keys()).cloned().collect();
        if !unasked.contains(name) {
            // Its last appends have expired too, and tell of it.
            match self.targets(name).await {
                Err(Error::Expired(_)) => {}
                targets => _ = pasts.insert(name.clone(), targets?),
            }
        }
        loop {
            for link in std::mem::take(&mut unasked) {
                pasts.insert(link.clone(), self.targets(&link).await?);
            }
            if let Some(time) = time {
                let mut known = links_at(&pasts, time);
                let place = locate(name, self.reader, &mut known).await?;
                unasked.extend(known.targets.into_keys().filter(|link| !pasts.contains_key(link)));
                if !unasked.is_empty() {
                    continue;
                }
                paths.extend(place.ok().map(|place| place.path));
            }
            // The earlier look may have seen a move of the session's own before its cut had that.
            let next_move = |(link, targets): (&Path, &Targets)| {
                let after = time.max(old.links.get(link).copied().flatten()).unwrap_or_default();
                targets.range(after..).map(|(&key, _)| key).find(|&key| key > after)
            };
            time = pasts.iter().filter_map(next_move).min();
            if time.is_none() {
                return Ok(paths);
            }
        }
    }

    /// The links that were put at a path. If there are any, the one before them has the least key.
    async fn targets(&self, link: &Path) -> Result<Targets> {
        let (mut targets, mut from) = (Targets::new(), Some(GrowthCursor::of_links()));
        while from.is_some() {
            let read = |since, wait| Read::Growth { path: link.clone(), since, from, wait };
            let asking = self.session.step(Some(self.since), Some(self.until.clone()), Now::MAX, read);
            let (Value::Grew { data, next }, _) = finish(asking).await? else { return Err(unexpected()) };
            if !data.is_empty() {
                targets.insert(next.unwrap_or_default().key, data);
            }
            from = next;
        }
        Ok(targets)
    }
}

/// The links that have moved, as they were at `time`.
fn links_at(pasts: &BTreeMap<Path, Targets>, time: OrderKey) -> Known {
    let mut known = Known::default();
    for (link, targets) in pasts.iter().filter(|(_, targets)| !targets.is_empty()) {
        let target = targets.range(..=time).next_back().map(|(_, target)| target);
        let stat = target.map(|_| Stat { kind: Kind::Symlink, ..Stat::implicit_dir(link.clone()) });
        known.stats.insert(link.clone(), stat);
        known.targets.extend(target.map(|target| (link.clone(), target.clone())));
    }
    known
}
