//! Where names lead, and a claim under which that stays so.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::Path;
use plait_model::path::ancestors;
use plait_protocol::Error;

use super::Purpose;
use super::checked::{is_linked, is_refusal};
use crate::locks::BulkLocks;
use crate::port::unexpected;
use crate::walk::{Name, Place};
use crate::{Claim, Hold, Reader, Result, Session};

/// A name, what its writer is going to do there, and how it holds the path that the name leads to.
pub type Wanted<'a> = (&'a [u8], Purpose, Hold);

/// The directories that writes to these places would bring into being.
async fn new_dirs(view: &Reader, places: &[Place], purposes: &[Purpose]) -> Result<BTreeSet<Path>> {
    let mut dirs = BTreeSet::new();
    for (place, &purpose) in places.iter().zip(purposes).filter(|(place, _)| place.stat.is_none()) {
        dirs.extend((purpose == Purpose::Directory).then(|| place.path.clone()));
        dirs.extend(ancestors(place.path.as_bytes()).filter_map(|dir| Path::file(dir).ok()));
    }
    let found = if dirs.is_empty() { Vec::new() } else { view.stat_many(dirs.clone()).await? };
    Ok(dirs.into_iter().zip(found).filter(|(_, stat)| stat.is_none()).map(|(dir, _)| dir).collect())
}

impl Session {
    /// How many locks of one kind a claim of these names may take, unless there are links.
    pub fn locks_for(wanted: &[Wanted<'_>]) -> usize {
        wanted.iter().flat_map(|&(name, ..)| ancestors(name).chain([name])).collect::<BTreeSet<_>>().len()
    }

    /// Whether the names are few enough for [`Self::claim_places`].
    pub fn can_claim_at_once(wanted: &[Wanted<'_>]) -> bool {
        Self::locks_for(wanted) <= BulkLocks::MOST
    }

    /// Like [`Self::places`], under a claim of the paths. It also claims each directory that the writes would make, so that
    /// nobody gives its name to a file or a link meanwhile.
    pub async fn claim_places(&self, wanted: &[Wanted<'_>]) -> Result<(Claim, Vec<Place>)> {
        let names = wanted.iter().map(|(name, purpose, _)| Name::parse(name, purpose.last()));
        let names = &names.collect::<Result<Vec<_>>>()?;
        let purposes = &Vec::from_iter(wanted.iter().map(|&(_, purpose, _)| purpose));
        if !Self::can_claim_at_once(wanted) {
            return Err(Error::Invalid(format!(
                "one claim may have {} names and directories",
                BulkLocks::MOST
            )));
        }
        let budget =
            if wanted.len() > 1 { Some(self.0.trees.bulk.take(Self::locks_for(wanted)).await) } else { None };
        self.await_abandoned().await?;
        // Only a look tells what to claim. The first guess is that there is no link, and that the directories exist.
        let (mut paths, mut dirs) =
            (Vec::from_iter(names.iter().map(|name| name.path.clone())), BTreeSet::new());
        let deadline = self.port().now().saturating_add(self.1.timeout);
        let mut is_checked = false;
        while self.port().now() < deadline {
            let mut holds: BTreeMap<_, _> =
                paths.iter().cloned().zip(wanted.iter().map(|&(.., hold)| hold)).collect();
            holds.retain(|path, _| !path.is_root());
            let written: Vec<_> = holds.keys().cloned().collect();
            holds.extend(dirs.iter().cloned().map(|dir| (dir, Hold::Loose)));
            let claimed_dirs = &dirs;
            let look = |view: Reader| async move {
                let places = view.places(names, purposes).await?;
                let needed = new_dirs(&view, &places, purposes).await?;
                // A crowd that fills one new directory stops taking turns as soon as that exists.
                if claimed_dirs.is_subset(&needed) {
                    Ok((places, needed))
                } else {
                    Err(Error::Exists(Path::default()))
                }
            };
            match self.claim_for_writes(&Vec::from_iter(holds), &written, look).await {
                Ok((mut claim, (places, needed))) => {
                    let found = Vec::from_iter(places.iter().map(|place| place.path.clone()));
                    let is_doubtful = !is_checked && places.iter().any(is_linked);
                    if !is_doubtful && (&found, &needed) == (&paths, &dirs) {
                        (claim.budget, claim.new_dirs) = (budget, needed.into_iter().collect());
                        return Ok((claim, places));
                    }
                    _ = claim.release_acknowledged().await;
                    (paths, dirs) = (found, needed);
                    if is_doubtful {
                        self.await_names().await?;
                        is_checked = true;
                    }
                }
                Err(Error::Exists(path)) if path.is_root() && !dirs.is_empty() => dirs.clear(),
                Err(error) if !is_checked && is_refusal(&error) => {
                    self.await_names().await?;
                    is_checked = true;
                }
                Err(error) => return Err(error),
            }
        }
        Err(Error::Unavailable("time ran out while other sessions kept changing where the name leads".into()))
    }

    /// Makes `write` at the place of one name, under its claim.
    pub async fn write_in_place<F: Future<Output = Result<()>>>(
        &self,
        wanted @ (.., hold): Wanted<'_>,
        write: impl FnOnce(Place) -> F,
    ) -> Result<()> {
        let (claim, mut places) = self.claim_places(&[wanted]).await?;
        match write(places.pop().ok_or_else(unexpected)?).await {
            Err(error) => Err(claim.give_up(error).await),
            // It stands whatever has become of the claim.
            Ok(()) if matches!(hold, Hold::Shared | Hold::Loose) => claim.finish().await.or(Ok(())),
            Ok(()) => claim.finish().await,
        }
    }
}
