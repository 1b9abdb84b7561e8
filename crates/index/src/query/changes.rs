//! The difference between two cuts, for watches.

use std::ops::Range;
use std::sync::Arc;

use plait_model::gaps::{Gap, MOST_GAPS};
use plait_model::page::Page;
use plait_model::query::{Event, Share};
use plait_model::unfinished::is_closing;
use plait_model::{Position, path};
use rustc_hash::FxHashMap;

use super::page::{Pager, item_bytes};
use crate::error::Result;

use crate::history::Reader;
use crate::key;
use crate::recent::{Difference, Recent, Scope};
use crate::version::Version;

/// Divisions that one call keeps at a time.
const DIVISIONS: usize = 64;
/// Scopes that one call picks out separately. Sorting all names once costs about as much as so many.
const SCOPES: usize = 32;

/// What a watcher is told of one path, and the positions that decided it.
#[derive(Clone, Default)]
struct Report {
    event: Option<Event>,
    decided_by: Vec<Position>,
}

impl Report {
    fn add_to(&self, pager: &mut Pager<Event>) {
        pager.looked(&self.decided_by);
        if let Some(event) = &self.event {
            pager.push(event.clone(), item_bytes(&event.path, event.stat.as_ref(), &[]));
        }
    }
}

/// A stretch of the difference, and the salt and count of shares that it is dealt into. Watchers that
/// split one folder between them hash each name once.
type Division = (Range<usize>, u64, u32);

/// By name.
type Reports = FxHashMap<Box<[u8]>, Report>;

/// A difference, and how it has been dealt out.
struct Sifted {
    difference: Arc<Difference>,
    divisions: FxHashMap<Division, Vec<(u32, usize)>>,
}

/// The work that the watchers in one call share.
pub struct Watchers<'a> {
    now: Reader<'a>,
    before: Option<Reader<'a>>,
    recent: &'a Recent,
    sifted: FxHashMap<Scope, Option<Sifted>>,
    reports: Reports,
}

impl<'a> Watchers<'a> {
    pub fn new(now: Reader<'a>, before: Option<Reader<'a>>, recent: &'a Recent) -> Self {
        Self { now, before, recent, sifted: FxHashMap::default(), reports: Reports::default() }
    }

    /// Every path of the container that has been written, but for those in the gaps.
    pub fn written(&mut self, mut pager: Pager<Event>, gaps: &[Gap]) -> Result<Page<Event>> {
        let (now, Some(before)) = (self.now, self.before) else { return pager.finish(None) };
        let since = &before.sight.view.cut;
        let gap_at = |name: &[u8]| gaps.iter().take(MOST_GAPS).find(|gap| gap.contains(key::path_of(name)));
        let add = |pager: &mut Pager<Event>, name: &[u8], version: Arc<Version>| -> Result<()> {
            Report { decided_by: version.positions.clone(), event: Some(event(now, name, version)?) }
                .add_to(pager);
            Ok(())
        };
        let (from, to) = pager.keys();
        let scope = Scope { prefix: key::below(pager.container, b""), share: None };
        let Some(difference) = self.recent.difference(&scope, since, now.sight.view) else {
            return pager.walk(now.table, |pager, name, cursor| {
                let version = gap_at(name).is_none().then(|| now.version_at(name, cursor)).transpose()?;
                // The removal of an implicit directory decides no version.
                let is_new = |it: &Arc<Version>| {
                    it.state.inode.is_none() || !it.positions.iter().all(|&at| since.contains(at))
                };
                if let Some(version) = version.filter(is_new) {
                    return add(pager, name, version);
                }
                pager.looked(&[]);
                Ok(())
            });
        };
        let (mut at, end) = (difference.rank(&from), difference.rank(&to));
        while at < end {
            let name = difference.name(at);
            at += 1;
            if let Some(gap) = gap_at(name) {
                at = at.max(
                    gap.before
                        .as_ref()
                        .map_or(end, |path| difference.rank(&key::name(pager.container, path))),
                );
                continue;
            }
            add(&mut pager, name, now.version(name)?)?;
            if pager.is_full() {
                return pager.finish((at < end).then_some(name));
            }
        }
        pager.finish(None)
    }

    pub fn changes(&mut self, mut pager: Pager<Event>, share: Option<Share>) -> Result<Page<Event>> {
        let (now, before) = (self.now, self.before);
        let own = key::name(pager.container, pager.dir.as_bytes());
        let scope = Some(Scope { prefix: own[..own.len() - 1].to_vec(), share })
            .filter(|scope| self.sifted.len() < SCOPES || self.sifted.contains_key(scope));
        let sift = |scope: &Scope| {
            let difference = self.recent.difference(scope, &before?.sight.view.cut, now.sight.view)?;
            Some(Sifted { difference, divisions: FxHashMap::default() })
        };
        let sifted = self.sifted.entry(scope.unwrap_or_default()).or_insert_with_key(sift);
        let share = share.unwrap_or(Share { number: 0, of: 1, salt: 0 });
        let is_shared = |name: &[u8]| share.includes(key::container_of(name), key::path_of(name));

        let is_touched = |names: &Difference| names.rank(&own) < names.rank(&key::past(&own));
        if !pager.dir.is_root()
            && pager.is_above_after(pager.dir.as_bytes())
            && is_shared(&own)
            && sifted.as_ref().is_none_or(|sifted| is_touched(&sifted.difference))
        {
            report((before, now), &own, now.version(&own)?)?.add_to(&mut pager);
            if pager.is_full() {
                return pager.finish(Some(&own));
            }
        }

        let Some(sifted) = sifted else {
            return pager.walk(now.table, |pager, name, cursor| {
                let wanted =
                    is_shared(name).then(|| report((before, now), name, now.version_at(name, cursor)?));
                wanted.transpose()?.unwrap_or_default().add_to(pager);
                Ok(())
            });
        };
        sifted.page(now, before, &mut self.reports, pager, share)
    }
}

impl Sifted {
    fn page(
        &mut self,
        now: Reader,
        before: Option<Reader>,
        reports: &mut Reports,
        mut pager: Pager<Event>,
        share: Share,
    ) -> Result<Page<Event>> {
        let (difference, (from, to)) = (&*self.difference, pager.keys());
        let (first, end) = (difference.rank(&from), difference.rank(&to));
        let most = now.tuning.page_paths.min(pager.limit.saturating_mul(share.of.max(1) as usize));
        let stretch = first..end.min(first + most);
        if self.divisions.len() >= DIVISIONS {
            self.divisions.clear();
        }
        let dealt = self.divisions.entry((stretch.clone(), share.salt, share.of)).or_insert_with(|| {
            let hash = |name| path::hash(key::container_of(name), key::path_of(name));
            let deal = |at| (share.arc_of(hash(difference.name(at))), at);
            let mut dealt: Vec<_> = stretch.clone().map(deal).collect();
            dealt.sort_unstable();
            dealt
        });
        let own = &dealt[dealt.partition_point(|&(arc, _)| Some(arc) < share.arc())..];
        for &(_, at) in own.iter().take_while(|&&(arc, _)| Some(arc) == share.arc()) {
            let name = difference.name(at);
            if !reports.contains_key(name) {
                reports.insert(name.into(), report((before, now), name, now.version(name)?)?);
            }
            reports[name].add_to(&mut pager);
            if pager.is_full() {
                return pager.finish((at + 1 < end).then_some(name));
            }
        }
        pager.finish((stretch.end < end).then(|| difference.name(stretch.end - 1)))
    }
}

fn report((before, now): (Option<Reader>, Reader), name: &[u8], version: Arc<Version>) -> Result<Report> {
    let changed = match before {
        Some(before) if !has_changed(before, name, &version)? => return Ok(Report::default()),
        Some(_) => true,
        None => version.state.inode.is_some(),
    };
    let mut report = Report { event: None, decided_by: version.positions.clone() };
    if changed {
        report.event = Some(event(now, name, version)?);
    }
    Ok(report)
}

fn event(now: Reader, name: &[u8], version: Arc<Version>) -> Result<Event> {
    let path = key::checked_path(name)?;
    Ok(Event { stat: now.stat_of(version, path.clone()), path })
}

fn has_changed(before: Reader, name: &[u8], version: &Version) -> Result<bool> {
    let since = &before.sight.view.cut;
    if version.positions.iter().all(|&position| since.contains(position)) {
        return Ok(false);
    }
    // A file's newest record is its last operation, so a new one settles it without a second fold.
    let newest = version.tail.iter().rfind(|record| !is_closing(&record.change));
    if version.state.inode.is_some() && newest.is_some_and(|newest| !newest.is_in(since)) {
        return Ok(true);
    }

    Ok(before.version(name)?.state.inode != version.state.inode || before.pruned.has_passed(since))
}
