//! The store's standing tasks: space reports, the patrol of file sizes, and the scrub.

use std::{io::ErrorKind, iter, sync::Arc, time::Duration};

use crate::lane::{Extent, Lane};
use crate::{disk::Disk, pack, reserve, scan, space::NEARLY_FULL, verify, write};

const TICK: Duration = Duration::from_secs(1);
const TICK_WHEN_NEARLY_FULL: Duration = Duration::from_millis(100);
const PATROLLED_PER_TICK: usize = 64;
/// A segment that rests this long gets its mark, and the next start need not read it.
const IDLE: Duration = Duration::from_secs(30);

pub fn start(disk: &Arc<Disk>) {
    for task in [watch, scrub] {
        let shared = disk.clone();
        disk.background.run(move || task(&shared));
    }
}

fn watch(disk: &Arc<Disk>) {
    let (mut cursor, mut packs) = (None, Vec::new());
    loop {
        pack::spare::adjust(disk);
        disk.adjust_ballast();
        let nearly_full = disk.report_space().is_some_and(|free| free < NEARLY_FULL);
        if !disk.rest(if nearly_full { TICK_WHEN_NEARLY_FULL } else { TICK }) {
            return;
        }
        for (lane, extent) in iter::from_fn(|| disk.next_extent(&mut cursor)).take(PATROLLED_PER_TICK) {
            patrol(disk, &lane, extent, nearly_full);
        }
        if packs.is_empty() {
            packs = disk.all_packs();
        }
        for (lane, pack) in iter::from_fn(|| packs.pop()).take(PATROLLED_PER_TICK) {
            pack::check::patrol(disk, &lane, pack);
        }
    }
}

/// Notices a deleted or truncated file long before the scrub would, and tidies one that rests.
fn patrol(disk: &Arc<Disk>, lane: &Arc<Lane>, Extent { segment, end, written }: Extent, nearly_full: bool) {
    let Some(file) = segment.metadata().ok().filter(|file| segment.reaches(file.len(), end)) else {
        return verify::check(disk, lane, segment, scan::AT_ONCE);
    };
    let idle = written.elapsed() > IDLE;
    if idle {
        disk.update_mark(lane, &segment);
    }
    if (idle || nearly_full) && reserve::has_spare(&file) {
        write::add_work(disk, lane, |work| work.resting.push(segment));
    }
}

fn scrub(disk: &Arc<Disk>) {
    let rate = disk.options.scrub_bytes_per_s;
    let pace = |bytes: usize| {
        let open = disk.rest(Duration::from_secs_f64(bytes as f64 / rate as f64));
        if open { Ok(()) } else { Err(ErrorKind::Interrupted.into()) }
    };
    let (mut cursor, mut pause) = (None, Duration::ZERO);
    while rate > 0 && disk.rest(pause) {
        pause = match disk.next_extent(&mut cursor) {
            Some((lane, extent)) => {
                verify::check(disk, &lane, extent.segment, &pace);
                Duration::ZERO
            }
            None => {
                disk.all_packs().iter().for_each(|(lane, pack)| pack::check::now(disk, lane, pack, &pace));
                disk.options.scrub_pause
            }
        };
    }
}
