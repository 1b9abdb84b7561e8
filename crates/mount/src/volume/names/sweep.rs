//! A program such as `rm -r` removes a directory's files in the order of its listing. So the next name is claimed while
//! the last one's removal is being synced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use plait_client::{Claim, Path};
use tokio::sync::oneshot;

use crate::cache::parent_of;
use crate::errors::Result;
use crate::volume::Volume;

/// Removals that are further apart are no sweep.
const GAP: Duration = Duration::from_millis(100);
/// How long others may have to wait for a name that the program does not remove after all.
const UNUSED: Duration = Duration::from_millis(10);

/// Takes the channel on which the claim is to be handed over. Dropping it gives the claim up.
type Offer = oneshot::Sender<oneshot::Sender<Result<Claim>>>;

struct Sweep {
    last: Instant,
    /// The directory's files, from the second removal on.
    files: Option<Vec<Path>>,
    next: Option<(Path, Option<Offer>)>,
}

/// By directory.
#[derive(Default)]
pub struct Sweeps(Mutex<BTreeMap<Path, Sweep>>);

impl Sweeps {
    /// Gives up the claims at or below `top`.
    pub fn end_within(&self, top: &Path) {
        for sweep in self.0.lock().values_mut() {
            sweep.next.take_if(|(path, _)| path == top || path.below(top).is_some());
        }
    }
}

impl Volume {
    /// [`Self::reserve`] for a file that is to be removed.
    pub(super) async fn reserve_in_sweep(self: &Arc<Self>, path: &Path) -> Result<Claim> {
        let (dir, (taker, taken)) = (parent_of(path), oneshot::channel());
        let expected = self.names.sweeps.0.lock().get_mut(&dir).and_then(|sweep| sweep.next.take());
        let offer = expected.filter(|(expected, _)| expected == path).map(|(_, offer)| offer);
        let was_expected = offer.is_some();
        drop(offer.flatten().map(move |offer| offer.send(taker)));
        let claim = match taken.await {
            Ok(claim) => claim?,
            Err(_) => self.reserve(path, false).await?,
        };
        self.expect_after(dir, path, was_expected);
        Ok(claim)
    }

    fn expect_after(self: &Arc<Self>, dir: Path, path: &Path, claims: bool) {
        let (now, mut sweeps) = (self.now(), self.names.sweeps.0.lock());
        sweeps.retain(|_, sweep| now.at < sweep.last + GAP);
        let Some(sweep) = sweeps.get_mut(&dir) else {
            return drop(sweeps.insert(dir, Sweep { last: now.at, files: None, next: None }));
        };
        let files = sweep.files.get_or_insert_with(|| {
            let listed = self.state.lock().cache.children(&dir, now).unwrap_or_default();
            listed.into_iter().filter(|stat| !stat.is_dir()).map(|stat| stat.path).collect()
        });
        let next = files.get(files.partition_point(|file| file <= path));
        sweep.next =
            next.map(|next| (next.clone(), claims.then(|| self.offer_claim(next.clone())).flatten()));
        sweep.last = now.at;
    }

    fn offer_claim(self: &Arc<Self>, path: Path) -> Option<Offer> {
        // It must come before the pin of the call that takes the offer.
        let pin = self.pin_path(&path).now_or_never()?;
        let (volume, (offer, taker)) = (self.clone(), oneshot::channel::<oneshot::Sender<_>>());
        tokio::spawn(async move {
            let taker = async { tokio::time::timeout(UNUSED, taker).await.map_err(drop)?.map_err(drop) };
            let claim = async {
                let _pin = pin;
                Ok(volume.ask_to_reserve(&path, false).await)
            };
            if let Ok((taker, claim)) = futures::try_join!(taker, claim) {
                _ = taker.send(claim);
            }
        });
        Some(offer)
    }
}
