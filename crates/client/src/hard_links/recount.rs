//! A name lists only its newest others, and counts the rest. Nothing tells it when those go, so only a listing of the
//! container can find out which are left.

use std::collections::BTreeMap;

use plait_model::query::Stat;
use plait_model::ties::{MOST_NAMES, Relisting, Ties};
use plait_model::{Path, limits};
use plait_protocol::wire::client::Edit;

use super::{are_all_names, edit_of};
use crate::{Claim, Result, Session};

/// Names of the files that had too many at the last listing, by their roots. While those stay, it needs no other.
#[derive(Default)]
pub struct ManyNames(BTreeMap<u64, Vec<Path>>);

impl Session {
    /// Comes before a change of `file`, and before its caller claims anything. If it has had too many names to list and
    /// may have few enough by now, this lists them afresh, along with those of every other such file. True if it has.
    pub async fn recount_links(&self, file: &Stat, many: &mut ManyNames) -> Result<bool> {
        let Some(identity) = file.identity().filter(|_| file.ties.unlisted > 0) else { return Ok(false) };
        let likely = many.0.get(&identity.root).cloned().unwrap_or_default();
        let is_due = async || {
            let names = self.view().await?.hard_links(&file.path, &likely).await?;
            Result::<_>::Ok(!are_all_names(&names, 0) && fit(&names))
        };
        if !is_due().await? {
            return Ok(false);
        }
        let links = self.claim_all_links().await?;
        let recounting = async {
            // Another session may have had the claim for the same purpose.
            if is_due().await? {
                *many = self.recount_all().await?;
            }
            Ok(true)
        };
        Claim::during(Some(links), recounting).await
    }

    async fn recount_all(&self) -> Result<ManyNames> {
        let mut listing = self.view().await?.list(Path::default(), true)?;
        let mut by_root = BTreeMap::<_, Vec<Vec<Stat>>>::new();
        while let Some(name) = listing.next().await? {
            let Some(identity) = name.identity().filter(|_| !name.ties.names().is_empty()) else { continue };
            let files = by_root.entry(identity.root).or_default();
            match files.iter_mut().find(|names| names[0].is_link_of(&name)) {
                Some(names) if names.len() > MOST_NAMES + 1 => {}
                Some(names) => names.push(name),
                None => files.push(vec![name]),
            }
        }
        let (mut many, mut edits) = (ManyNames::default(), Vec::new());
        for (root, files) in by_root {
            for names in files {
                if !fit(&names) {
                    many.0.entry(root).or_default().extend(names.into_iter().map(|name| name.path));
                } else if names.iter().any(|name| name.ties.unlisted > 0) {
                    edits.extend(names.iter().map(|name| correction(name, &names)));
                }
                if edits.len() >= limits::PATHS {
                    self.relist(std::mem::take(&mut edits)).await?;
                }
            }
        }
        self.relist(edits).await.map(|_| many)
    }
}

/// What `name` lists if it is told of all `names`.
fn list_of(name: &Stat, names: &[Stat]) -> Ties {
    let mut ties = Ties::default();
    names.iter().filter(|other| other.path != name.path).for_each(|other| ties.add_name(other.path.clone()));
    ties
}

/// Whether each can list all the others.
fn fit(names: &[Stat]) -> bool {
    let shortest = names.iter().min_by_key(|name| name.path.as_bytes().len());
    shortest.is_none_or(|name| list_of(name, names).unlisted == 0)
}

fn correction(name: &Stat, names: &[Stat]) -> Edit {
    let mut relisting = Relisting { new: list_of(name, names), ..Relisting::default() };
    if names.len() > 1 {
        name.ties.names().iter().for_each(|listed| relisting.gone.add_name(listed.clone()));
    }
    relisting.gone.unlisted = u32::MAX;
    edit_of(name, relisting.to_change())
}
