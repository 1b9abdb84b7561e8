//! Gives each name of a hard link the writes that only others have.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use plait_model::query::{File, Stat};
use plait_model::ties::Relisting;
use plait_model::{Change, Path, Piece, limits};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;

use super::edit_of;
use crate::port::unexpected;
use crate::{Claim, FileName, Reader, Result, Session};

/// Tells names of each other that were made at the same moment, so that they need no third to find each other.
fn introductions(names: &[Stat]) -> Vec<Edit> {
    let introduce = |name: &Stat| {
        let mut relisting = Relisting::default();
        let is_unknown = |other: &&Stat| other.path != name.path && !name.ties.names().contains(&other.path);
        names.iter().filter(is_unknown).for_each(|other| relisting.new.add_name(other.path.clone()));
        (!relisting.new.names().is_empty()).then(|| edit_of(name, relisting.to_change()))
    };
    let all_fit = names.iter().all(|name| name.ties.unlisted == 0);
    names.iter().filter(|_| all_fit).filter_map(introduce).collect()
}

fn have_same_writes(names: &[Stat]) -> bool {
    names.iter().all(|name| name.history() == names[0].history())
}

impl Reader {
    /// All names of the first of these files that is still there.
    async fn names_of(&self, files: &[FileName]) -> Result<Vec<Stat>> {
        let likely = Vec::from_iter(files.iter().map(|(path, _)| path.clone()));
        for (path, born) in files {
            let names = self.hard_links(path, &likely).await?;
            if names.first().is_some_and(|own| own.lineage.continues(*born)) {
                return Ok(names);
            }
        }
        Ok(Vec::new())
    }

    async fn have_same_bytes(&self, one: &Stat, other: &Stat) -> Result<bool> {
        if one.size != other.size {
            return Ok(false);
        }
        for offset in (0..one.size).step_by(limits::REPLY) {
            let read = |stat: &'_ Stat| self.read(stat.path.clone(), offset, Some(limits::REPLY as u64));
            let (one, other) = futures::try_join!(read(one), read(other))?;
            if one.data != other.data {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn layout_of(&self, name: &Stat) -> Result<File> {
        self.whole_layout(self.layout(name.path.clone()).await?.ok_or_else(unexpected)?).await
    }
}

impl Session {
    /// Gives those of `names` that are one file with the first the union of their writes. Gives the paths that it has changed.
    pub async fn unite_links(&self, names: &[Stat]) -> Result<Vec<Path>> {
        let Some(first) = names.first() else { return Ok(Vec::new()) };
        if !names.iter().any(|name| name.is_link_of(first) && name.history() != first.history()) {
            return Ok(Vec::new());
        }
        self.check_writable()?;
        let (view, likely) = (self.view().await?, Vec::from_iter(names.iter().map(|name| name.path.clone())));
        Ok(self.catch_up_names(&view, &view.hard_links(&first.path, &likely).await?).await?.changed)
    }

    /// Gives all names of the first of these files that is still there, as they were, and the paths that it has changed.
    /// The caller may have the claim of its `links`. The union of the names' writes needs none.
    pub(crate) async fn level_links(
        &self,
        files: &[FileName],
        links: Option<&Claim>,
    ) -> Result<(Vec<Stat>, Vec<Path>)> {
        let names = self.latest().names_of(files).await?;
        if have_same_writes(&names) && introductions(&names).is_empty() {
            return Ok((names, Vec::new()));
        }
        let view = self.view().await?;
        let names = view.names_of(files).await?;
        let mut caught_up = self.catch_up_names(&view, &names).await?;
        if caught_up.apart.is_empty() && introductions(&names).is_empty() {
            return Ok((names, caught_up.changed));
        }
        let claim = if links.is_none() { self.claim_links(&names[0]).await? } else { None };
        let mending = async {
            let view = self.view().await?;
            let mut names = view.names_of(files).await?;
            let mut again = self.catch_up_names(&view, &names).await?;
            if !again.apart.is_empty() && names[0].ties.unlisted == 0 {
                // A rename that crossed the file's first link has made another file, which no name lists.
                names = view.hard_links(&names[0].path, &[]).await?;
                again.apart = self.catch_up_names(&view, &names).await?.apart;
            }
            caught_up.changed.extend(again.changed);
            caught_up.changed.extend(match again.apart.is_empty() {
                true => self.relist(introductions(&names)).await?,
                false => self.level_bases(&view, &mut names, &again.apart).await?,
            });
            Ok((names, caught_up.changed))
        };
        Claim::during(claim, mending).await
    }

    /// For names that no resend can bring together: the first, and those that are `apart` from it. Each gets the bytes of the
    /// one that has had the most writes. One that would lose bytes of its own becomes a separate file, and leaves `names`.
    async fn level_bases(&self, view: &Reader, names: &mut Vec<Stat>, apart: &[Path]) -> Result<Vec<Path>> {
        let rank = |name: &&Stat| (name.history().writes, Reverse(name.lineage.born));
        let Some(fullest) = names.iter().max_by_key(rank).cloned() else { return Ok(Vec::new()) };
        let (source, mut changed) = (view.layout_of(&fullest).await?, Vec::new());
        let is_due = |name: &&mut Stat| {
            name.history() != fullest.history()
                && (apart.contains(&name.path) || apart.contains(&fullest.path))
        };
        for name in names.iter_mut().filter(is_due) {
            let (target, mut relisting, mut drafts) =
                (view.layout_of(name).await?, Relisting::default(), Vec::new());
            let loses_nothing = match name.history().since == fullest.history().since {
                true => is_behind(&target, &source),
                false => view.have_same_bytes(name, &fullest).await?,
            };
            if loses_nothing {
                (relisting.new.history, drafts) = (Some(fullest.history()), overwrite(&target, &source));
            } else {
                name.ties.branch = fullest.history().digest.wrapping_add(name.ties.branch);
                relisting.new.branch = name.ties.branch;
                tracing::warn!(
                    "{:?} and {:?} were changed apart, and are two files now",
                    name.path,
                    fullest.path
                );
            }
            drafts.push(Draft { edits: vec![edit_of(name, relisting.to_change())], ..Draft::default() });
            for (part, draft) in drafts.iter_mut().enumerate() {
                let too_long = |_| Error::Invalid(format!("{:?} has too many pieces to link", fullest.path));
                (draft.part, draft.lease) = (part.try_into().map_err(too_long)?, view.lease.clone());
            }
            self.queue_whole(drafts, self.1.timeout).await?.await?;
            changed.push(name.path.clone());
        }
        let branch = names[0].ties.branch;
        names.retain(|name| name.ties.branch == branch);
        Ok(changed)
    }
}

/// Whether `target` has nothing that `source` has not had too.
fn is_behind(target: &File, source: &File) -> bool {
    let blocks = |file: &File| file.pieces.iter().filter_map(Piece::block).collect::<BTreeSet<_>>();
    target.stat.history().writes < source.stat.history().writes
        && (target.stat.lineage.writes == 1 || blocks(target).is_subset(&blocks(source)))
}

/// The parts of a change that gives `target` the bytes and the mtime of `source`, and stores no data.
fn overwrite(target: &File, source: &File) -> Vec<Draft> {
    let draft =
        |change, vouchers| Draft { edits: vec![edit_of(&target.stat, change)], vouchers, ..Draft::default() };
    let blocks = |pieces: &[Piece]| pieces.iter().filter_map(Piece::block).count();
    let (same, rest) =
        source.pieces.split_at(source.pieces.iter().zip(&target.pieces).take_while(|(a, b)| a == b).count());
    let (mut offset, mut vouchers) =
        (Piece::total_size(same), source.vouchers.iter().copied().skip(blocks(same)));
    let mut drafts = Vec::new();
    for pieces in rest.chunks(limits::PIECES) {
        let vouchers = vouchers.by_ref().take(blocks(pieces)).collect();
        drafts.push(draft(Change::WriteAt { offset, pieces: pieces.into() }, vouchers));
        offset += Piece::total_size(pieces);
    }
    let mtime = Change::SetAttrs { mode: None, mtime: Some(source.stat.mtime), meta: Default::default() };
    drafts.extend([Change::Truncate { size: offset }, mtime].map(|change| draft(change, Vec::new())));
    drafts
}
