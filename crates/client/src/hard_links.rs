//! Hard links. Each name is a file of its own at the site, and [lists](plait_model::ties) the others.
//!
//! A change is one operation on all of them: it has one key and one copy of its bytes, and is taken or refused whole. So the
//! names have the same [history](Stat::history) in every view, unless a writer did not know of one.
//!
//! Whoever changes a linked file or its list by what it has read, first claims its own name and then the file's *links*.
//! That claim goes by the file's identity, so all names have the same. Its holder waits for no other.

mod catch_up;
mod recount;
mod removals;

use std::collections::BTreeSet;

use bytes::Bytes;
use plait_model::change::Amendment;
use plait_model::query::Stat;
use plait_model::ties::Relisting;
use plait_model::{Change, OrderKey, Path};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;
use plait_protocol::wire::locks::Span;

pub use self::recount::ManyNames;
pub use self::removals::{Handover, Leaving};
use crate::locks::Wants;
use crate::{Claim, Pending, Reader, Result, Session};

/// The claims of links are those of names in this directory.
const LINKS: &str = "claims of hard links";

/// The name whose claim is that of the file's links, if it lists others.
fn name_of_links(file: &Stat) -> Result<Option<Path>> {
    let identity = file.identity().filter(|_| !file.ties.names().is_empty());
    Ok(identity.map(|it| Path::file(format!("{LINKS}/{:x}", it.root))).transpose()?)
}

/// Whether a file has no names but these, if `removed` others have gone since there were too many to list.
pub fn are_all_names(names: &[Stat], removed: u32) -> bool {
    let known = names.len() + removed as usize;
    names
        .iter()
        .all(|Stat { ties, .. }| ties.unlisted == 0 || ties.names().len() + (ties.unlisted as usize) < known)
}

/// For only the file that has the name now.
fn edit_of(name: &Stat, change: Change) -> Edit {
    Edit { path: name.path.clone(), change: change.to_file(name.lineage.opening().unwrap_or_default()) }
}

impl Reader {
    /// The file at `path`, and then its other names: those among `likely`, and all that any of them lists.
    pub async fn hard_links(&self, path: &Path, likely: &[Path]) -> Result<Vec<Stat>> {
        let (mut names, mut seen) = (Vec::<Stat>::new(), BTreeSet::new());
        let mut next: Vec<_> = [path].into_iter().chain(likely).cloned().collect();
        loop {
            next.retain(|name| seen.insert(name.clone()));
            if next.is_empty() {
                return Ok(names);
            }
            for found in self.stat_many(std::mem::take(&mut next)).await?.into_iter().flatten() {
                if names.first().map_or(found.path == *path, |own| found.is_link_of(own)) {
                    next.extend_from_slice(found.ties.names());
                    names.push(found);
                }
            }
        }
    }

    /// It costs nothing for a file that was never linked.
    async fn other_names(&self, file: &Stat) -> Result<Vec<Stat>> {
        let Stat { path, ties, .. } = file;
        if ties.names().is_empty() {
            return Ok(Vec::new());
        }
        let names = self.hard_links(path, ties.names()).await?;
        if !are_all_names(&names, 0) {
            return Err(Error::Invalid(format!("{path:?} has too many hard links to be changed in place")));
        }
        Ok(names.into_iter().skip(1).collect())
    }

    /// Comes before a change of a file's bytes, which would reach only this name.
    pub async fn refuse_hard_link(&self, file: &Stat) -> Result<()> {
        match self.other_names(file).await?.first() {
            None => Ok(()),
            Some(Stat { path: other, .. }) => Err(Error::Invalid(format!(
                "{:?} is a hard link to {other:?}; change it through a mount, or replace it with a copy",
                file.path
            ))),
        }
    }
}

impl Session {
    /// The site's one right to change the file under all its names, if it lists others. Later views have all such changes so far.
    pub async fn claim_links(&self, file: &Stat) -> Result<Option<Claim>> {
        let Some(name) = name_of_links(file)? else { return Ok(None) };
        let claim = self.acquire(Wants::default().name(&name, Span::CREATION), self.1.timeout).await?;
        let names = file.ties.names().iter().chain([&file.path]);
        Ok(Some(names.fold(claim, |claim, name| claim.for_writes_to(self, name))))
    }

    /// The names of a linked `file`, with all links and removals that the site's mounts have finished.
    pub async fn current_hard_links(&self, file: &Stat, likely: &[Path]) -> Result<Vec<Stat>> {
        let look = async || self.latest().hard_links(&file.path, likely).await;
        let Some(links) = name_of_links(file)? else { return look().await };
        let (is_behind, names) = futures::try_join!(self.await_closed(&links), look())?;
        if is_behind { look().await } else { Ok(names) }
    }

    /// Like [`Self::claim_links`], for all files at once.
    pub(crate) async fn claim_all_links(&self) -> Result<Claim> {
        let all = Path::file(LINKS)?;
        let claim = self.acquire(Wants::default().tree(&all), self.1.timeout).await?;
        self.await_tree(&all).await.map(|()| claim)
    }

    /// Queues a change through an open file. Each of its names is given with where the file began there. `data` becomes
    /// the amendment's pieces.
    pub async fn start_amending(
        &self,
        (path, born): (&Path, OrderKey),
        other_names: &[(Path, OrderKey)],
        amendment: Amendment,
        data: Bytes,
    ) -> Result<Pending> {
        let change = |pieces| {
            let mut change = Change::ToFile { born, amendment };
            if let Some(own) = change.pieces_mut() {
                *own = pieces;
            }
            change
        };
        let mut upload = self.upload();
        upload.write(data).await?;
        let mut draft = upload.into_draft(path, change).await?;
        for (path, born) in other_names {
            draft
                .edits
                .push(Edit { path: path.clone(), change: draft.edits[0].change.clone().to_file(*born) });
        }
        self.queue(Draft { vouchers: draft.vouchers.repeat(draft.edits.len()), ..draft }).await
    }

    /// Changes what is at the path of `file`, which the caller has claimed, and that file under its other names.
    pub(crate) async fn change_all_names(&self, file: &Stat, change: Change) -> Result<()> {
        self.recount_links(file, &mut ManyNames::default()).await?;
        let links = self.claim_links(file).await?;
        let changing = async {
            let mut edits = vec![Edit { path: file.path.clone(), change: change.clone() }];
            edits.extend(
                self.latest().other_names(file).await?.iter().map(|name| edit_of(name, change.clone())),
            );
            self.queue(Draft { edits, ..Draft::default() }).await?.await
        };
        Claim::during(links, changing).await
    }

    /// Comes before `file` is linked as `new`. If its list is full, the names that have gone are taken from all lists.
    pub async fn make_room_for_name(&self, file: &Stat, new: &Path) -> Result<()> {
        if file.ties.unlisted > 0 || [new, &file.path].iter().all(|name| file.ties.has_room_for(name)) {
            return Ok(());
        }
        let names = self.view().await?.hard_links(&file.path, file.ties.names()).await?;
        let shorten = |name: &Stat| {
            let mut relisting = Relisting::default();
            let gone = name.ties.names().iter().filter(|listed| names.iter().all(|it| it.path != **listed));
            gone.for_each(|gone| relisting.gone.add_name(gone.clone()));
            (!relisting.gone.names().is_empty()).then(|| edit_of(name, relisting.to_change()))
        };
        self.relist(names.iter().filter_map(shorten).collect()).await.map(drop)
    }

    async fn relist(&self, edits: Vec<Edit>) -> Result<Vec<Path>> {
        let paths = edits.iter().map(|edit| edit.path.clone()).collect();
        if !edits.is_empty() {
            self.queue(Draft { edits, ..Draft::default() }).await?.await?;
        }
        Ok(paths)
    }
}
