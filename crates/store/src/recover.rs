//! Finds what the lanes' files hold, and makes it durable: after a kill, some may be in memory only.

use std::{fs, io, iter, path::Path, sync::Arc};

use plait_model::{LaneId, Offset, Ranges};

use crate::error::{Error, is_shortage};
use crate::{directory, lane::Lane, pack, reserve, scan, segment::Segment};

pub fn lanes(dir: &Path) -> Result<Vec<Lane>, Error> {
    let mut lanes = Vec::new();
    for name in names(dir).map_err(Error::at(dir))? {
        let Some(id) = name.parse().ok().filter(|id: &LaneId| id.to_string() == name) else { continue };
        let lane = Lane::new(dir, id);
        recover_lane(&lane)?;
        lanes.push(lane);
    }
    directory::sync(dir).map_err(Error::at(dir))?;
    Ok(lanes)
}

fn recover_lane(lane: &Lane) -> Result<(), Error> {
    let failed = Error::at(&lane.dir);
    let names = names(&lane.dir).map_err(failed)?;
    names.iter().try_for_each(|name| pack::keep::recover(lane, name)).map_err(failed)?;
    let mut segments: Vec<_> = names.iter().filter_map(|name| Segment::named(&lane.dir, name)).collect();
    // A file system without a journal can keep both names of a renamed file.
    segments.dedup_by_key(|segment| segment.start);
    let mut next_start = Offset::MAX;
    for segment in segments.into_iter().rev().map(Arc::new) {
        let held = recover_segment(lane.id, &segment, next_start).map_err(Error::at(&segment.path()))?;
        if !held.is_empty() {
            held.iter().for_each(|range| lane.hold(&segment, range));
            next_start = segment.start;
        }
    }
    directory::sync(&lane.dir).map_err(failed)
}

/// Returns what `segment` holds below `limit`, and deletes it if that is nothing. Bytes that the disk refuses to
/// read are not held, but stay: the fault may pass, and a start after a power cut may find no other copy.
fn recover_segment(lane: LaneId, segment: &Segment, limit: Offset) -> io::Result<Ranges> {
    let (start, mark) = (segment.start, segment.mark());
    let metadata = segment.metadata()?;
    if reserve::has_spare(&metadata) {
        reserve::give_back(&segment.open()?)?;
    }
    let end = limit.min(start + metadata.len());
    // A file that ends before its mark was truncated, so the mark is void.
    let trusted = if mark <= end { mark } else { start };
    let (mut held, mut had_errors) = (Ranges::default(), false);
    if trusted < end {
        let file = segment.open()?;
        directory::settle(&file)?;
        scan::Survey { sound: held, had_errors } =
            scan::survey(lane, segment, &iter::once(trusted..end).collect(), scan::AT_ONCE)?;
        let sound_end = held.end().max(trusted);
        if had_errors {
            tracing::warn!(path = ?segment.path(), "cannot read all of a segment");
        } else if sound_end < end {
            tracing::info!(%lane, from = sound_end, bytes = end - sound_end, "trimming a torn tail");
            file.set_len(sound_end - start)?;
            directory::settle(&file)?;
        }
    }
    held.insert(start..trusted);
    if held.is_empty() && !had_errors {
        fs::remove_file(segment.path())?;
    } else if let Err(error) = segment.rename(|| held.run_from(start))
        && !is_shortage(&error)
    {
        return Err(error);
    }
    Ok(held)
}

fn names(dir: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = entries.collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}
