//! The rules for what programs in several mounts contend for: open files, names and locks.

use std::collections::BTreeMap;

use plait_model::late;
use rustc_hash::{FxHashMap, FxHashSet};

use super::load::History;
use super::report::{Place, Report};
use crate::Rule;
use crate::history::{Contest, Ending, Micros, Stamp, Writer, seconds};
use crate::layout::{DUELS, ROTATED};

type Cells = [Option<Stamp>];

/// A refusal is logged after the look that follows it, which may take a mount's time-out.
const REFUSED_WITHIN: Micros = 30_000_000;

pub fn check_contests(history: &History, destroyed: &[String], report: &mut Report) {
    check_incarnations(history, report);
    check_creators(history, destroyed, report);
    check_kept(history, destroyed, report);
    check_claims(history, report);
    check_locks(history, report);
    check_tallies(history, report);
}

/// Every file is its creator's first cell, and then only cells that were meant for that same file.
/// A late file has only the latter, and holes.
fn check_incarnations(history: &History, report: &mut Report) {
    for (at, writer, contest) in &history.contests {
        let Contest::Saw { path, cells, .. } = contest else { continue };
        let place = &history.sessions[writer].place;
        if path.starts_with(ROTATED) {
            continue;
        }
        let is_duel = path.starts_with(DUELS);
        let first = cells.first().copied().flatten();
        let belongs = |(seq, cell): (u32, &Option<Stamp>)| {
            let seq = if is_duel { seq } else { seq.min(1) };
            first.is_some_and(|first| *cell == Some(Stamp { seq, ..first }))
        };
        report.count(Rule::Incarnation);
        let is_one_file = match (late::hash_in(path.as_bytes()), cells.last()) {
            // Any of its cells may have been declared lost.
            _ if history.restore.as_ref().is_some_and(|restore| restore.is_declared(place, *at)) => {
                let mut writers = cells.iter().flatten().map(|cell| cell.writer);
                writers.next().is_none_or(|first| writers.all(|writer| writer == first))
            }
            (Some(_), Some(Some(last))) => last.seq == 1 && cells.iter().flatten().all(|cell| cell == last),
            _ => (0..).zip(cells).all(belongs) && (is_duel || !cells.is_empty()),
        };
        if !is_one_file {
            report.violate(Rule::Incarnation, || {
                format!("at {}, at {}, {path} is no one file: {cells:?}", place.site, seconds(*at))
            });
        }
    }
}

struct Creator {
    name: Writer,
    cells: u32,
    /// `None` if it failed, or if what it wrote may be lost.
    ending: Option<Ending>,
}

/// Of a path's creators, one's whole file is in every final state.
fn check_creators(history: &History, destroyed: &[String], report: &mut Report) {
    let (mut endings, mut finals) = (FxHashMap::default(), FxHashMap::<_, &Cells>::default());
    for (at, writer, contest) in &history.contests {
        let session = &history.sessions[writer];
        match contest {
            Contest::Created { creator, ending } => {
                let may_perish = history.restore.as_ref().is_some_and(|it| it.endangers(session, Some(*at)));
                if !may_perish && !destroyed.contains(&session.place.site) {
                    endings.insert(*creator, *ending);
                }
            }
            Contest::Saw { path, cells, is_final: true } => drop(finals.insert((path, *writer), cells)),
            _ => {}
        }
    }
    let mut duels = BTreeMap::<_, Vec<_>>::new();
    for (_, _, contest) in &history.contests {
        if let Contest::Creating { path, creator, cells } = contest {
            let creator = Creator { name: *creator, cells: *cells, ending: endings.get(creator).copied() };
            duels.entry(path).or_default().push(creator);
        }
    }
    let readers =
        history.sessions.iter().filter(|(_, it)| it.is_finished && !destroyed.contains(&it.place.site));
    let readers: Vec<_> = readers.collect();
    for (path, creators) in duels {
        for (reader, session) in &readers {
            let cells = finals.get(&(path, **reader));
            let first = cells.and_then(|cells| *cells.first()?);
            let winner = creators.iter().find(|it| first.is_some_and(|first| first.writer == it.name));
            let is_whole = match (winner, cells) {
                (Some(winner), Some(cells)) => {
                    winner.ending.is_none() || cells.len() == winner.cells as usize
                }
                _ => creators.iter().any(|creator| creator.ending.is_none()),
            };
            let site = &session.place.site;
            report.count(Rule::Creators);
            if !is_whole {
                report.violate(Rule::Creators, || {
                    let all: Vec<_> = creators.iter().map(|it| (it.name, it.cells, it.ending)).collect();
                    format!("{path} ends at {site} as {cells:?}, the whole file of none of {all:x?}")
                });
            }
            if cells != finals.get(&(path, *readers[0].0)) {
                report.violate(Rule::Converge, || {
                    format!("{path} ends as {cells:?} at {site}, and not everywhere")
                });
            }
        }
    }
}

/// Every synced write through an open file is in some file of every final state, however that was renamed.
fn check_kept(history: &History, destroyed: &[String], report: &mut Report) {
    let mut finals = FxHashSet::default();
    for (_, reader, contest) in &history.contests {
        if let Contest::Saw { cells, is_final: true, .. } = contest {
            finals.extend(cells.iter().flatten().map(|cell| (*reader, *cell)));
        }
    }
    let is_whole = |place: &Place| {
        !destroyed.contains(&place.site)
            && history.restore.as_ref().is_none_or(|restore| !restore.is_declared(place, Micros::MAX))
    };
    let readers: Vec<_> =
        history.sessions.iter().filter(|(_, it)| it.is_finished && is_whole(&it.place)).collect();
    for (at, writer, contest) in &history.contests {
        let (Contest::Appended { cell }, session) = (contest, &history.sessions[writer]) else { continue };
        if !is_whole(&session.place)
            || history.restore.as_ref().is_some_and(|it| it.endangers(session, Some(*at)))
        {
            continue;
        }
        for (reader, last) in &readers {
            report.count(Rule::Kept);
            if !finals.contains(&(**reader, *cell)) {
                report.violate(Rule::Kept, || {
                    let (there, here) = (&session.place.site, &last.place.site);
                    format!(
                        "{cell:?} was synced at {there} at {}, and ends in no file at {here}",
                        seconds(*at)
                    )
                });
            }
        }
    }
}

/// One maker of a name succeeds, and the others then see it.
fn check_claims(history: &History, report: &mut Report) {
    let mut winners = FxHashMap::default();
    for (at, writer, contest) in &history.contests {
        let place = &history.sessions[writer].place;
        let complaint = match contest {
            Contest::Won { name, since } => winners
                .insert(name, *since..*at)
                .filter(|other| !history.has_lapsed(place, other.start.min(*since)..other.end.max(*at)))
                .map(|other| format!("{name} was made at {} and at {}", seconds(other.end), seconds(*at))),
            Contest::Refused { name, is_shown } => (!is_shown
                && !history.has_lapsed(place, at.saturating_sub(REFUSED_WITHIN)..*at))
            .then(|| format!("{name} existed at {}, and then did not show", seconds(*at))),
            _ => continue,
        };
        report.count(Rule::Exclusive);
        complaint.into_iter().for_each(|text| report.violate(Rule::Exclusive, || text));
    }
}

/// A `stat` has every append that any mount of the site had synced before it began.
fn check_tallies(history: &History, report: &mut Report) {
    let mut synced = BTreeMap::<_, Vec<_>>::new();
    for (at, writer, contest) in &history.contests {
        if let Contest::Tallied { path } = contest {
            synced.entry((path, &history.sessions[writer].place)).or_default().push(*at);
        }
    }
    synced.values_mut().for_each(|times| times.sort_unstable());
    for (at, writer, contest) in &history.contests {
        let (Contest::Counted { path, size, since }, place) = (contest, &history.sessions[writer].place)
        else {
            continue;
        };
        let Some(times) = synced
            .get(&(path, place))
            .filter(|times| times[0] < *since && !history.has_lapsed(place, times[0]..*at))
        else {
            continue;
        };
        let due = times.partition_point(|time| time < since) as u64;
        report.count(Rule::CloseToOpen);
        if *size < due {
            report.violate(Rule::CloseToOpen, || {
                format!("{path} had {size} bytes at {}, after {due} had been synced", seconds(*since))
            });
        }
    }
}

struct Hold {
    name: Writer,
    /// It got the lock between these two.
    asked: Micros,
    granted: Micros,
    saw: Option<Writer>,
    /// When it began and ended an `fsync` that succeeded, which says that it still had the lock.
    synced: Option<(Micros, Micros)>,
}

fn check_locks(history: &History, report: &mut Report) {
    let mut syncs = FxHashMap::default();
    for (at, _, contest) in &history.contests {
        if let Contest::Synced { hold, since } = contest {
            syncs.insert(*hold, (*since, *at));
        }
    }
    let mut locks = BTreeMap::<_, Vec<_>>::new();
    for (at, writer, contest) in &history.contests {
        if let Contest::Locked { ref lock, hold, asked, saw } = *contest {
            let hold = Hold { name: hold, asked, granted: *at, saw, synced: syncs.get(&hold).copied() };
            locks.entry((lock, &history.sessions[writer].place)).or_default().push(hold);
        }
    }
    for ((lock, place), mut holds) in locks {
        holds.sort_by_key(|hold| hold.granted);
        check_holds(history, lock, place, &holds, report);
    }
}

fn check_holds(history: &History, lock: &str, place: &Place, holds: &[Hold], report: &mut Report) {
    let grants: FxHashMap<_, _> = holds.iter().map(|hold| (hold.name, hold.granted)).collect();
    let synced: Vec<_> = holds.iter().filter_map(|hold| Some((hold, hold.synced?))).collect();
    for hold in holds {
        let mut earlier = synced[..synced.partition_point(|(it, _)| it.granted < hold.granted)].iter().rev();
        // One that never synced may have been stopped, and have logged its grant long after it had lost it.
        let Some((last, (sync_began, _))) =
            earlier.find(|(_, (_, ended))| hold.synced.is_some() || *ended < hold.asked)
        else {
            continue;
        };
        // A write that a restore had hidden may come back.
        let is_endangered =
            |granted: &Micros| history.restore.as_ref().is_some_and(|it| it.backup < *granted);
        let seen = hold.saw.and_then(|saw| grants.get(&saw)).copied().filter(is_endangered);
        if history.has_lapsed(place, seen.map_or(last.asked, |seen| seen.min(last.asked))..hold.granted) {
            continue;
        }
        report.count(Rule::Locks);
        // Only a holder that never synced can have come in between.
        let saw_enough = hold.saw.is_some_and(|saw| {
            // Times of another machine's holds cannot be compared.
            grants.get(&saw).is_none_or(|granted| *granted >= last.granted)
        });
        let flaw = match (hold.granted < *sync_began, saw_enough) {
            (true, _) => "both had it at once",
            (_, false) => "the later did not see the earlier's write",
            _ => continue,
        };
        report.violate(Rule::Locks, || {
            let describe =
                |it: &Hold| format!("{:x} (at {}, saw {:x?})", it.name, seconds(it.granted), it.saw);
            format!("{lock} went to {} and to {}: {flaw}", describe(last), describe(hold))
        });
    }
}
