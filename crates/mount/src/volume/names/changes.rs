//! A change of a file by its path claims that name, and the file's links if it has others. Only then does it look at the
//! file. So no rename, link or removal at the site comes between the look and the write.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use futures::future::{join_all, try_join_all};
use plait_client::{Claim, Error, Hold, Path};

use super::claims::{Borrowed, UNUSED};
use crate::errors::{Result, ensure, errno, warn};
use crate::volume::Volume;

/// The leads over the site's clock that a change waits out. Its release takes longer than a shorter one, and only a wrong
/// clock gives a longer.
const LEADS: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(500);

/// It is empty for a file that needs none.
#[derive(Default)]
pub struct ChangeClaim {
    own: Vec<Claim>,
    /// A new file's stands in for those.
    creators: Option<Borrowed>,
}

impl Volume {
    /// Also brings the pinned inode up to date, and gives it all of its file's names. `empties` if that is for `O_TRUNC`.
    pub(in crate::volume) async fn claim_to_change(
        self: &Arc<Self>,
        ino: u64,
        hold: Hold,
        empties: bool,
    ) -> Result<ChangeClaim> {
        self.recount_links(ino).await?;
        while let Some(path) = self.path_of(ino)?.filter(|path| !path.is_root()) {
            if let creators @ Some(_) = self.borrow_claim(ino) {
                self.look_to_change(ino, &path).await?;
                self.check_linked_names(ino, empties, None).await?;
                return Ok(ChangeClaim { own: Vec::new(), creators });
            }
            let name = self.claim_name_of(ino, &path, hold).await?;
            let is_taken = self.look(&path, |_, found| found.is_some()).await?;
            let own = self.state.lock().inodes.get(ino).map(|it| it.is_named().then(|| it.stat.clone()))?;
            if let Some(own) = own.filter(|own| own.path == path) {
                let links = self.session.claim_links(&own).await.map_err(errno)?;
                self.check_linked_names(ino, empties, links.as_ref()).await?;
                return Ok(ChangeClaim { own: [name].into_iter().chain(links).collect(), creators: None });
            } else if is_taken {
                self.keep_for_second_try(path, hold, name);
            }
        }
        Ok(ChangeClaim::default())
    }

    async fn claim_name_of(&self, ino: u64, path: &Path, hold: Hold) -> Result<Claim> {
        let kept = self.names.second_tries.lock().remove(path).filter(|&(_, kept, _)| kept == hold);
        if let Some((.., claim)) = kept {
            return Ok(claim);
        }
        let names = [(path.clone(), hold)];
        let claiming = async { self.session.claim_without_look(&names).await.map_err(errno) };
        let (claim, ()) = futures::try_join!(claiming, self.look_to_change(ino, path))?;
        if claim.is_news() {
            self.state.lock().cache.doubt(path);
        }
        Ok(claim)
    }

    /// The kernel is about to try the file that has taken the name. It tries only once, so that one must stay.
    fn keep_for_second_try(self: &Arc<Self>, path: Path, hold: Hold, claim: Claim) {
        self.names.second_tries.lock().insert(path, (Instant::now(), hold, claim));
        let volume = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(UNUSED).await;
            volume.names.second_tries.lock().retain(|_, (since, ..)| since.elapsed() < UNUSED);
        });
    }

    /// A change must sort after those that other mounts have made, and would be void if one has replaced the file.
    async fn look_to_change(&self, ino: u64, path: &Path) -> Result<()> {
        if self.is_unsaved(ino) { Ok(()) } else { self.catch_up_to_change(path).await }
    }

    /// Follows the change, once that is queued.
    pub(in crate::volume) async fn release_changed(
        &self,
        ino: u64,
        ChangeClaim { own, creators }: ChangeClaim,
    ) -> Result<()> {
        if own.is_empty() && creators.is_none() {
            return Ok(());
        }
        let last = self.state.lock().writes.last();
        self.stamped(last).await;
        // A grant can put the stamp ahead, and another mount's next append would then sort before a truncation.
        let lead = self.session.lead();
        if LEADS.contains(&lead) {
            tokio::time::sleep(lead).await;
        }
        let released = match creators {
            Some(claim) => claim.release().await,
            None => join_all(own.into_iter().map(Claim::release)).await.into_iter().collect(),
        };
        match released {
            Err(Error::LockLost) => self.check_names_stayed(ino).await,
            released => released.map_err(errno),
        }
    }

    async fn check_names_stayed(&self, ino: u64) -> Result<()> {
        let names = || {
            self.state
                .lock()
                .inodes
                .get(ino)
                .map(|it| (it.is_named(), it.stat.ties.names().to_vec(), it.links()))
        };
        let (before, targets) = (names()?, self.state.lock().inodes.get(ino)?.targets());
        try_join_all(targets.iter().map(|(path, _)| self.meet_renames_at(path)).collect::<Vec<_>>()).await?;
        self.look_at_all_names(ino).await?;
        ensure(names()? == before, Errno::EIO).inspect_err(|_| {
            warn(format!(
                "a change of {:?} was held up, and may have missed a rename or a link",
                targets[0].0
            ));
        })
    }
}
