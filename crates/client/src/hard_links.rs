//! Hard links. Each name is a file of its own at the site, and [lists](plait_model::ties) the others.
//!
//! A change is one operation on all of them: it has one key and one copy of its bytes, and is taken or refused whole. So the
//! names have the same [history](Stat::history) in every view, unless a writer did not know of one.
//!
//! Whoever changes a linked file or its list by what it has read, first claims its own name and then the file's *links*.
//! That claim goes by the file's identity, so all names have the same. Its holder waits for no other.

mod departures;
mod recount;
mod removals;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bytes::Bytes;
use plait_model::change::Amendment;
use plait_model::query::{File, Stat};
use plait_model::ties::Relisting;
use plait_model::{Change, OrderKey, Path, Piece, limits};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::Edit;
use plait_protocol::wire::locks::Span;

pub use self::recount::ManyNames;
use crate::locks::Wants;
use crate::port::unexpected;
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

/// Whether these names of one file have had the same writes, and know of each other.
pub fn are_level(names: &[Stat]) -> bool {
    names.iter().all(|name| name.history() == names[0].history()) && introductions(names).is_empty()
}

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

    /// Gives all `names` of a hard link the bytes of the one that has had the most writes in the fixed `view`. One that
    /// would lose bytes of its own becomes a separate file instead, and leaves `names`. Gives the paths that it has changed.
    /// The caller has [claimed the links](Self::claim_links) before it took the view.
    pub async fn level(&self, view: &Reader, names: &mut Vec<Stat>) -> Result<Vec<Path>> {
        let rank = |name: &&Stat| (name.history().writes, Reverse(name.lineage.born));
        let Some(fullest) = names.iter().max_by_key(rank).cloned() else { return Ok(Vec::new()) };
        if names.iter().all(|name| name.history() == fullest.history()) {
            return self.relist(introductions(names)).await;
        }
        let (source, mut changed) = (view.layout_of(&fullest).await?, Vec::new());
        for name in names.iter_mut().filter(|name| name.history() != fullest.history()) {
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
            self.copy_pieces(view, &fullest.path, drafts).await?;
            changed.push(name.path.clone());
        }
        let branch = names[0].ties.branch;
        names.retain(|name| name.ties.branch == branch);
        Ok(changed)
    }

    /// Makes one change of these parts, whose pieces `source` has in the fixed `view`.
    async fn copy_pieces(&self, view: &Reader, source: &Path, mut drafts: Vec<Draft>) -> Result<()> {
        for (part, draft) in drafts.iter_mut().enumerate() {
            let too_long = |_| Error::Invalid(format!("{source:?} has too many pieces to link"));
            (draft.part, draft.lease) = (part.try_into().map_err(too_long)?, view.lease.clone());
        }
        self.queue_whole(drafts, self.1.timeout).await?.await
    }
}

/// Whether `target` has nothing that `source` has not had too. Whoever writes to a name knows of the older ones.
fn is_behind(target: &File, source: &File) -> bool {
    let blocks = |file: &File| file.pieces.iter().filter_map(Piece::block).collect::<BTreeSet<_>>();
    target.stat.history().writes < source.stat.history().writes
        && (source.stat.lineage.born < target.stat.lineage.born
            || target.stat.lineage.writes == 1
            || blocks(target).is_subset(&blocks(source)))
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
