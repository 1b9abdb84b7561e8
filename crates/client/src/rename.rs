//! Renames and copies: they read a view, then write records that name the same stored bytes.

mod claimed;
mod concatenation;
mod links;
mod moving_out;
mod own_put;
pub(crate) mod parts;
mod removal;
mod replica;
mod writers;

use std::collections::BTreeSet;

use plait_model::access::Voucher;
use plait_model::change::{Moved, MovedData, meta_bytes};
use plait_model::late::{Departure, Target, Unlisted};
use plait_model::lost::vacant;
use plait_model::origin::Identity;
use plait_model::query::{Detail, File, Stat};
use plait_model::resend;
use plait_model::ties::Ties;
use plait_model::{Attrs, Change, Kind, OrderKey, Path, Piece, limits, mode, origin, path};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::{Edit, Read};

pub use self::claimed::{Rename, RenameRules, Renamed};
pub use self::concatenation::Concatenation;
use self::links::Links;
pub use self::removal::Removal;
use crate::port::unexpected;
use crate::{Pending, Place, Reader, Result, Session, gate};

/// A long change goes out in operations of about this size.
const DRAFT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relocation {
    Copy,
    /// A copy that is no more open to others than the record of this kind and mode, which it replaces.
    CopyOver(Kind, u16),
    /// Either of those two, but with the present as its mtime.
    NewCopy(Option<(Kind, u16)>),
    /// A copy that has the identity of its source.
    Link,
    /// Likewise, and it expects a [vacant] path.
    NewLink,
    Rename,
    /// It does nothing unless the source exists, and neither path is or was a directory's.
    RenameIfFile,
}

impl Relocation {
    fn keeps_source(self) -> bool {
        matches!(self, Self::Copy | Self::CopyOver(..) | Self::NewCopy(_)) || self.links()
    }

    fn links(self) -> bool {
        matches!(self, Self::Link | Self::NewLink)
    }

    /// A write that the target has missed may belong among those that it has, unless a plain file is renamed for the first time.
    fn lists_writes_of(self, source: &Stat) -> bool {
        let has_moved = source.lineage.origin.is_some() || !source.ties.names().is_empty();
        source.kind == Kind::File && (self.links() || (has_moved && !self.keeps_source()))
    }

    fn attrs_of(self, source: &Stat, to: &Path, links: &mut Links) -> Attrs {
        let mut attrs = source.attrs();
        attrs.mtime.take_if(|_| matches!(self, Self::NewCopy(_)));
        if let Some(digests) = &source.digests {
            plait_model::digests::insert(&mut attrs.meta, digests);
        }
        if let Some(identity) = source.identity_abroad().filter(|_| self.links() || !self.keeps_source()) {
            let identity = Identity { is_link: identity.is_link || self.links(), ..identity }.renamed(to);
            origin::insert(&mut attrs.meta, identity, source.writers.home);
            let ties = if self.links() { links.link(source, to) } else { links.rename(source, to) };
            ties.insert(&mut attrs.meta);
        }
        attrs
    }

    /// The source's top, with the mode that it gets at the target.
    fn narrow(self, mut top: File) -> File {
        if let Self::CopyOver(kind, old) | Self::NewCopy(Some((kind, old))) = self
            && kind == top.stat.kind
        {
            top.stat.mode = mode::narrow(top.stat.mode, old);
        }
        top
    }
}

/// A change, and the vouchers for its pieces.
type Vouched = (Change, Vec<Voucher>);

/// It fixes the view, and is all that a file needs.
struct FirstRead {
    view: Reader,
    layout: Option<File>,
    /// [`MovedData::losses`], from before it.
    losses: u32,
}

/// The edits of one atomic change.
#[derive(Default)]
struct Plan {
    drafts: Vec<Draft>,
    room: usize,
    /// The directories that it takes, each with the numbers of the draft and the edit that put it.
    dirs: Vec<(Stat, usize, usize)>,
    /// The empty directory whose record it replaces.
    replaced: Option<Path>,
    /// [`MovedData::losses`], from before the view was read.
    losses: u32,
    links: Links,
    /// It has come to a directory's entries, whose new paths its view shows as vacant.
    is_below_top: bool,
}

/// It takes nothing, but it dates the parent, and tells programs that are inside that the directory has gone.
fn bare_departure() -> Change {
    Change::Departed(Departure { is_last: true, ..Departure::default() }.into())
}

impl Plan {
    fn push(&mut self, path: Path, change: Change) -> Result<()> {
        change.check().map_err(Error::Invalid)?;
        let meta = match &change {
            Change::Put { attrs, .. }
            | Change::PutInParts { attrs, .. }
            | Change::PutAndResend { attrs, .. } => meta_bytes(&attrs.meta) + Ties::stored_bytes(&attrs.meta),
            Change::SetAttrs { meta, .. } => meta.values().flatten().map(String::len).sum(),
            _ => 0,
        };
        let sessions = change.moved().map_or(0, |moved| moved.seen.len());
        let ranges = change.moved_data().map_or(0, |moved_data| moved_data.ranges.len());
        let size = path.as_bytes().len() + meta + 32 * (1 + change.pieces().len() + sessions + ranges);
        // It stays with the put before it, so that no loss of a batch takes a file from both of its paths.
        if size > self.room && change.moved().is_none() {
            self.drafts.push(Draft::default());
            self.room = DRAFT_BYTES;
        }
        self.room = self.room.saturating_sub(size);
        self.drafts.last_mut().expect("one was just added").edits.push(Edit { path, change });
        Ok(())
    }

    async fn add(&mut self, view: &Reader, file: File, to: Path, kind: Relocation) -> Result<()> {
        let File { stat, pieces, moved, vouchers } = view.whole_layout(file).await?;
        let mut attrs = kind.attrs_of(&stat, &to, &mut self.links);
        if self.is_below_top || kind == Relocation::NewLink {
            vacant::insert(&mut attrs.meta, &pieces);
        }
        let (is_one_put, mut listed) = (stat.lineage.writes == 1 && moved.through >= stat.lineage.born, None);
        if kind.lists_writes_of(&stat) && !is_one_put && moved.seen.len() <= parts::MOST_SEEN {
            listed = view.listing_put(&stat.path, attrs.clone()).await?;
        }
        let changed = stat.last.filter(|&last| Some(last) != stat.lineage.born);
        let bytes = listed.as_ref().map_or(changed.filter(|_| !is_one_put), |&(_, unlisted)| unlisted);
        let listed = listed.map(|(put, _)| put);
        let named = listed.as_ref().map_or(&pieces[..], |(put, _)| put.pieces());
        let departures = (!kind.keeps_source())
            .then(|| parts::departures(&stat, moved, &MovedData::of(named, self.losses)));
        let target = Target { path: to.clone(), born: None, unlisted: Unlisted { bytes, attrs: changed } };
        let lead = |it: Change| if stat.kind == Kind::File { it.leading_to(target.clone()) } else { it };
        let mut departures: Vec<_> = departures.into_iter().flatten().map(lead).collect();
        let mut arrivals = listed.map_or_else(|| parts::arrivals(attrs, pieces, vouchers), |put| vec![put]);
        let too_long = |_| Error::Invalid(format!("{:?} has too many pieces to rename or copy", stat.path));
        let last = u8::try_from(arrivals.len().max(departures.len()) - 1).map_err(too_long)?;
        if last > 0 && stat.kind == Kind::File {
            parts::tie(&mut arrivals, &mut departures, last);
        }
        let (mut arrivals, mut departures) = (arrivals.into_iter(), departures.into_iter());
        let (put, vouchers) = arrivals.next().expect("a file begins with a put");
        self.push(to.clone(), put)?;
        let number = self.drafts.len() - 1;
        self.drafts[number].vouchers.extend(vouchers);
        self.dirs.extend(stat.is_dir().then(|| (stat.clone(), number, self.drafts[number].edits.len() - 1)));
        departures.next().map_or(Ok(()), |change| self.push(stat.path.clone(), change))?;
        for part in 1..=last {
            let ((arrival, vouchers), departure) = (arrivals.next().unzip(), departures.next());
            let changes = [(&to, arrival), (&stat.path, departure)].into_iter();
            let edits = changes
                .filter_map(|(path, change)| Some(Edit { path: path.clone(), change: change? }))
                .collect();
            self.drafts.push(Draft {
                edits,
                vouchers: vouchers.unwrap_or_default(),
                part,
                ..Draft::default()
            });
            self.room = 0;
        }
        Ok(())
    }

    /// Gives those of `dirs` a departure that have no record yet.
    fn leave_implicit(&mut self, mut dirs: BTreeSet<Vec<u8>>) -> Result<()> {
        self.drafts
            .iter()
            .flat_map(|draft| &draft.edits)
            .for_each(|edit| _ = dirs.remove(edit.path.as_bytes()));
        for dir in dirs {
            if self.room == 0 {
                self.drafts.push(Draft::default());
                self.room = DRAFT_BYTES;
            }
            self.push(Path::file(dir)?, bare_departure())?;
        }
        Ok(())
    }

    /// The entries' records are new at the target, so each directory takes its time along.
    async fn keep_dir_times(mut self, view: &Reader) -> Result<Self> {
        let mut dirs: Vec<_> = self.dirs.iter().map(|(dir, ..)| dir.clone()).collect();
        view.add_entry_times(&mut dirs).await?;
        for (dir, &(_, draft, edit)) in dirs.iter().zip(&self.dirs) {
            if let Change::Put { attrs, .. } = &mut self.drafts[draft].edits[edit].change {
                attrs.mtime = Some(dir.mtime);
            }
        }
        Ok(self)
    }
}

async fn plan(
    mut plan: Plan,
    view: &Reader,
    from: &Path,
    to: &Path,
    kind: Relocation,
    mut each: impl FnMut(&Stat) -> Result<()>,
) -> Result<Plan> {
    let mut children = view.listing(from.clone(), true, Detail::Layout);
    let mut occupants = view.listing(to.clone(), true, Detail::Stat);
    let (top, target, mut child, occupant) = futures::try_join!(
        view.layout(from.clone()),
        view.file(Read::Pieces { path: to.clone(), offset: 0, len: 0 }),
        children.next_file(),
        occupants.next()
    )?;
    if top.is_none() && child.is_none() {
        return Err(Error::NotFound(from.clone()));
    } else if from == to {
        return Ok(plan);
    } else if to.below(from).is_some()
        && (child.is_some() || top.as_ref().is_some_and(|top| top.stat.is_dir()))
    {
        return Err(Error::Invalid(format!("cannot put the directory {from:?} inside itself")));
    } else if occupant.is_some() {
        return Err(Error::NotEmpty(to.clone()));
    } else if top
        .as_ref()
        .zip(target.as_ref())
        .is_some_and(|(top, old)| old.stat.is_dir() && !top.stat.is_dir())
    {
        return Err(Error::IsDirectory(to.clone()));
    }
    let keep_source = kind.keeps_source();
    let replaces_dir = !keep_source && target.as_ref().is_some_and(|old| old.stat.is_dir());
    plan.replaced = replaces_dir.then(|| to.clone());
    let moves_implicit = top.is_none() && !keep_source;
    match top {
        Some(file) => {
            each(&file.stat)?;
            plan.add(view, kind.narrow(file), to.clone(), kind).await?
        }
        // The source has no record to put in the place of the directory's own.
        None if matches!(kind, Relocation::CopyOver(..) | Relocation::NewCopy(Some(_)))
            && target.as_ref().is_some_and(|old| old.stat.is_dir()) => {}
        None if target.is_some() => plan.push(to.clone(), Change::Delete)?,
        None => {}
    }
    let (mut count, mut dirs) = (0, BTreeSet::new());
    plan.is_below_top = true;
    while let Some(file) = child {
        count += 1;
        if count > limits::RENAME {
            return Err(Error::Invalid(format!("one rename or copy may take {} files", limits::RENAME)));
        }
        let target = to.join(file.stat.path.below(from).unwrap_or_default())?;
        let above = path::ancestors(file.stat.path.as_bytes());
        for dir in above.take_while(|dir| !keep_source && dir.len() >= from.as_bytes().len()) {
            if !dirs.insert(dir.to_vec()) {
                break;
            }
        }
        each(&file.stat)?;
        plan.add(view, file, target, kind).await?;
        child = children.next_file().await?;
    }
    plan.leave_implicit(dirs)?;
    if moves_implicit && target.is_none() {
        // It takes nothing, and dates the parent.
        plan.push(to.clone(), Change::MovedAway(Moved::default()))?;
    }
    plan.keep_dir_times(view).await
}

impl Reader {
    /// Takes away what this fixed view shows. That can uncover writes which it lacks, so its lease must keep those.
    pub(crate) fn removal(&self, path: &Path, change: Change) -> Draft {
        Draft {
            edits: vec![Edit { path: path.clone(), change }],
            lease: self.lease.clone(),
            ..Draft::default()
        }
    }

    /// The put that lists the latest writes of the file at `path`, and [`Unlisted::bytes`]. `None` if that is too
    /// much for one record.
    async fn listing_put(
        &self,
        path: &Path,
        mut attrs: Attrs,
    ) -> Result<Option<(Vouched, Option<OrderKey>)>> {
        let writes = self.writes(path, resend::LISTED, true).await?.ok_or_else(unexpected)?;
        let mut ties = Ties::take(&mut attrs.meta);
        ties.history = Some(writes.history);
        ties.insert(&mut attrs.meta);
        let put = writes.put(attrs).filter(|put| put.check().is_ok());
        Ok(put
            .map(|put| (writes.vouchers.of(&put), put))
            .map(|(vouchers, put)| ((put, vouchers), writes.unlisted)))
    }

    /// Adds the rest of a long file's layout to its start, which this fixed view gave.
    pub(crate) async fn whole_layout(&self, mut file: File) -> Result<File> {
        let (mut offset, mut has_more_sessions) =
            (Piece::total_size(&file.pieces), file.moved.seen.len() >= limits::LAYOUT);
        while offset < file.stat.size || has_more_sessions {
            let after = file.moved.seen.last().map(|key| key.session).filter(|_| has_more_sessions);
            let read = Read::MoreLayout { path: file.stat.path.clone(), offset, after };
            let goes_on = |more: &File| !more.pieces.is_empty() || offset >= file.stat.size;
            let more = self.file(read).await?.filter(goes_on).ok_or_else(unexpected)?;
            offset += Piece::total_size(&more.pieces);
            has_more_sessions = more.moved.seen.len() >= limits::MORE_LAYOUT;
            file.pieces.extend(more.pieces);
            file.vouchers.extend(more.vouchers);
            file.moved.seen.extend(more.moved.seen);
        }
        Ok(file)
    }
}

impl Session {
    /// Moves a file or a directory atomically, as the session's view shows it, and replaces a file at
    /// the target. A concurrent write that the view lacks stays at the old path or, if it came through an open file,
    /// in a [late file](plait_model::late). It takes no claim, so to the site's other sessions it is like another site's
    /// rename. [`Self::mv`] and [`Rename`] are ordered with their changes of name.
    pub async fn rename(&self, from: impl AsRef<[u8]>, to: impl AsRef<[u8]>) -> Result<()> {
        self.relocate(from.as_ref(), to.as_ref(), Relocation::Rename, |_| Ok(())).await.map(drop)
    }

    /// Like [`Self::rename`], but keeps the source. No data is copied.
    pub async fn copy(&self, from: impl AsRef<[u8]>, to: impl AsRef<[u8]>) -> Result<()> {
        self.copy_checked(from, to, |_| Ok(())).await.map(drop)
    }

    /// Like [`Self::copy`], but writes nothing if `check` refuses one of the files that it is about to copy.
    /// Gives the key with which the files begin at the target, unless the two paths are one.
    pub async fn copy_checked(
        &self,
        from: impl AsRef<[u8]>,
        to: impl AsRef<[u8]>,
        check: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        self.relocate(from.as_ref(), to.as_ref(), Relocation::Copy, check).await
    }

    /// Like [`Self::copy_checked`], but the copy has the [identity](Stat::identity) of its source, and so its locks.
    pub async fn link_checked(
        &self,
        from: impl AsRef<[u8]>,
        to: impl AsRef<[u8]>,
        check: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        self.relocate(from.as_ref(), to.as_ref(), Relocation::Link, check).await
    }

    /// Like [`Self::link_checked`], for a path that should be vacant. A file that it replaces all the same is [kept](vacant).
    pub async fn link_as_new(
        &self,
        from: &Path,
        to: &Path,
        check: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        self.relocate(from.as_bytes(), to.as_bytes(), Relocation::NewLink, check).await
    }

    /// Copies the file that the fixed `view` has at `from`. The copy has the present as its mtime, and is no more open to
    /// others than what it replaces.
    pub async fn copy_as_new(&self, view: &Reader, from: Path, to: Place) -> Result<()> {
        let old = to.stat.filter(|old| old.last.is_some()).map(|old| (old.kind, old.mode));
        let (to, mut view) = (to.path, view.clone());
        let layout = view.request_file(Read::PlainLayout { from: from.clone(), to: to.clone() }).await?;
        let (read, ends) = (FirstRead { view, layout, losses: 0 }, [from.as_bytes(), to.as_bytes()]);
        let kind = Relocation::NewCopy(old);
        match self.start_relocating(async { Ok(()) }, Some(read), ends, kind, |_| Ok(())).await? {
            Some(pending) => pending.await,
            None => Ok(()),
        }
    }

    pub(crate) async fn relocate(
        &self,
        from: &[u8],
        to: &[u8],
        kind: Relocation,
        each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<OrderKey>> {
        drop(self.0.gate.take_turn([Path::dir(from)?, Path::dir(to)?]).await);
        let Some(pending) = self.start_relocating(async { Ok(()) }, None, [from, to], kind, each).await?
        else {
            return Ok(None);
        };
        let key = pending.key();
        pending.await.map(|()| Some(key))
    }

    fn is_writing_at(&self, ends: &[Path; 2]) -> bool {
        self.port().inspect(|machine| machine.paths_under_way().any(|path| gate::touches(ends, path)))
    }

    async fn read_ends(&self, [from, to]: [Path; 2]) -> Result<FirstRead> {
        let (losses, mut view) = (self.port().inspect(|machine| machine.losses()), self.latest());
        let layout = view.request_file(Read::PlainLayout { from, to }).await?;
        Ok(FirstRead { view, layout, losses })
    }

    /// `check` goes on beside the first read, unless that was made `ahead`.
    async fn start_relocating(
        &self,
        check: impl Future<Output = Result<()>>,
        ahead: Option<FirstRead>,
        [from, to]: [&[u8]; 2],
        kind: Relocation,
        mut each: impl FnMut(&Stat) -> Result<()>,
    ) -> Result<Option<Pending>> {
        self.check_writable()?;
        let (from, to) = (Path::file(Path::dir(from)?)?, Path::file(Path::dir(to)?)?);
        let ends = [from.clone(), to.clone()];
        let _hold = self.0.gate.hold(ends.clone()).await;
        // The view must have the session's writes there, or a pipelined one would stay behind.
        if ahead.is_none() && self.is_writing_at(&ends) {
            self.port().drain(self.1.timeout).await?;
        }
        let read = async { if let Some(read) = ahead { Ok(read) } else { self.read_ends(ends).await } };
        let ((), FirstRead { view, layout, losses }, ()) =
            futures::try_join!(check, read, self.learn_time())?;
        let mut blank = Plan { losses, links: Links::new(from.clone(), to.clone()), ..Plan::default() };
        let mut whole = match layout {
            // Only the shards that own the two paths have been asked.
            Some(file) if from != to => {
                each(&file.stat)?;
                blank.add(&view, kind.narrow(file), to, kind).await.map(|()| blank)?
            }
            _ if kind == Relocation::RenameIfFile => return Ok(None),
            _ => plan(blank, &view, &from, &to, kind, each).await?,
        };
        std::mem::take(&mut whole.links)
            .into_changes()
            .try_for_each(|(path, change)| whole.push(path, change))?;
        let Plan { mut drafts, replaced, .. } = whole;
        drafts.iter_mut().for_each(|draft| draft.lease.clone_from(&view.lease));
        if drafts.is_empty() {
            return Ok(None);
        }
        if let Some(path) = replaced {
            // It must sort before the new directory's record, so it is an operation of its own.
            let draft = Draft { edits: vec![Edit { path, change: bare_departure() }], ..Draft::default() };
            self.queue_whole(vec![draft], self.1.timeout).await?.await?;
        }
        let parts = drafts.iter().filter(|draft| draft.part > 0).count();
        let timeout = self.1.timeout.saturating_mul(1 + (drafts.len() / 256 + parts / 2) as u32);
        self.queue_whole(drafts, timeout).await.map(Some)
    }

    /// Queues one atomic change.
    pub(crate) async fn queue_whole(
        &self,
        drafts: Vec<Draft>,
        timeout: std::time::Duration,
    ) -> Result<Pending> {
        let _shut = self.0.gate.shut().await;
        // A change in several parts may follow nothing that is unacknowledged.
        if drafts.len() > 1 {
            self.port().drain(self.1.timeout).await?;
        }
        Ok(self.awaited().queue_now(drafts, timeout))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_leaves_its_old_path_in_the_operation_that_gives_it_the_new_one() {
        let mut plan = Plan::default();
        for number in 0..100_000 {
            let path = |dir| Path::file(format!("{dir}/{number}")).unwrap();
            plan.push(path("to"), Change::Put { attrs: Attrs::default(), pieces: Vec::new() }).unwrap();
            plan.push(path("from"), Change::MovedAway(Moved::default())).unwrap();
        }
        assert!(plan.drafts.len() > 20);
        assert!(plan.drafts.iter().all(|draft| draft.edits.len() % 2 == 0));
    }
}
