//! Finds what the lanes' files hold, and makes it durable: after a kill, some may be in memory only.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::{fs, io, path::Path, sync::Arc};

use plait_model::{LaneId, Offset, Ranges};

use crate::error::{Error, is_shortage};
use crate::scan::{self, Scanner, Survey};
use crate::scrap::{self, Scrap};
use crate::{directory, lane::Lane, pack, reserve, segment::Segment};

pub fn lanes(dir: &Path) -> Result<Vec<Lane>, Error> {
    let (mut lanes, found) = (BTreeMap::new(), names(dir).map_err(Error::at(dir))?);
    let ids = found.iter().filter_map(|name| name.parse().ok().filter(|id: &LaneId| id.to_string() == *name));
    for id in ids {
        recover_lane(lanes.entry(id).or_insert_with(|| Lane::new(dir, id)))?;
    }
    let folder = dir.join(scrap::FOLDER);
    if folder.exists() {
        let names = names(&folder).map_err(Error::at(&folder))?;
        for (id, scrap) in names.iter().filter_map(|name| Scrap::named(&folder, name)) {
            lanes.entry(id).or_insert_with(|| Lane::new(dir, id)).scraps.add(scrap);
        }
    }
    directory::sync(dir).map_err(Error::at(dir))?;
    Ok(lanes.into_values().collect())
}

/// Segments overlap in a backup that was made more than once. The later one, or that with the higher mark, is held.
fn recover_lane(lane: &Lane) -> Result<(), Error> {
    let failed = Error::at(&lane.dir);
    let names = names(&lane.dir).map_err(failed)?;
    names.iter().try_for_each(|name| pack::keep::recover(lane, name)).map_err(failed)?;
    let mut kept: Vec<Arc<Segment>> = Vec::new();
    for segment in names.iter().rev().filter_map(|name| Segment::named(&lane.dir, name)).map(Arc::new) {
        let next = kept.last();
        // A file system without a journal can keep both names of a renamed file, and count only one.
        if next.is_some_and(|next| is_same_file(next, &segment)) {
            continue;
        }
        let limit = next.map_or(Offset::MAX, |next| next.start);
        let held = recover_segment(lane, &segment, limit).map_err(Error::at(&segment.path()))?;
        held.iter().for_each(|range| lane.hold(&segment, range));
        kept.extend((!held.is_empty()).then_some(segment));
    }
    for segment in kept {
        let renamed = segment.rename(|| lane.held_in(&segment).run_from(segment.start));
        renamed.or_else(|error| if is_shortage(&error) { Ok(false) } else { Err(error) }).map_err(failed)?;
    }
    directory::sync(&lane.dir).map_err(failed)
}

fn is_same_file(one: &Segment, other: &Segment) -> bool {
    matches!((one.metadata(), other.metadata()), (Ok(one), Ok(other)) if one.ino() == other.ino())
}

/// Returns what `segment` holds below `limit`, and deletes it if that is nothing. Its other bytes become a scrap,
/// since a torn tail cannot be told from the damaged last copy of something.
fn recover_segment(lane: &Lane, segment: &Segment, limit: Offset) -> io::Result<Ranges> {
    let (start, end) = (segment.start, segment.start + segment.metadata()?.len());
    let file = match segment.open() {
        Err(error) if scan::is_refusal(&error) && segment.with_path(|it| fs::File::open(it)).is_err() => None,
        file => Some(file?),
    };
    let Survey { sound, marred } = match &file {
        Some(file) => survey(lane.id, segment, file, end)?,
        None => Survey { marred: (start..end).into(), ..Survey::default() },
    };
    let held: Ranges = sound.within(start..limit).collect();
    let rest = Ranges::union(sound.without(&held).iter().chain(marred.iter()).collect());
    let is_blank_after = rest.end() <= held.end();
    if !segment.keep_as_scrap(lane, rest) {
        return Ok(held);
    }
    if held.is_empty() {
        segment.remove()?;
    } else if let Some(file) = file.filter(|_| is_blank_after && held.end() < end) {
        file.set_len(held.end() - start)?;
        directory::settle(&file)?;
    }
    Ok(held)
}

/// Reads only what lies beyond the mark.
fn survey(lane: LaneId, segment: &Segment, file: &fs::File, end: Offset) -> io::Result<Survey> {
    if reserve::has_spare(&file.metadata()?) {
        reserve::give_back(file)?;
    }
    // A file that ends before its mark was truncated, so the mark is void.
    let trusted = if segment.mark() <= end { segment.mark() } else { segment.start };
    let mut survey = Survey::default();
    if trusted < end {
        directory::settle(file)?;
        let scanner = Scanner::new(segment.with_path(scan::open_uncached)?, segment.start, scan::AT_ONCE)?;
        survey = scanner.survey(lane, &(trusted..end).into(), drop)?;
    }
    survey.sound.insert(segment.start..trusted);
    Ok(survey)
}

fn names(dir: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = entries.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}
