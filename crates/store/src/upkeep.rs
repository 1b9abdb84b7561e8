//! The store's standing tasks: space reports, the patrol of file sizes, the scrub, salvage and the probe.

use std::{io::ErrorKind, iter, sync::Arc, time::Duration};

use crate::lane::{Extent, Lane};
use crate::{disk::Disk, pack, reserve, salvage, scan, space::NEARLY_FULL, stall, verify, write};

const TICK: Duration = Duration::from_secs(1);
const TICK_WHEN_NEARLY_FULL: Duration = Duration::from_millis(100);
const PATROLLED_PER_TICK: usize = 64;
/// A segment that rests this long gets its mark, and the next start need not read it.
const IDLE: Duration = Duration::from_secs(30);

pub fn start(disk: &Arc<Disk>) {
    for task in [watch, scrub, salvage::run, stall::probe] {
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
    let mut pause = Duration::ZERO;
    while rate > 0 && disk.rest(pause) {
        // A pass takes the files that there are when it begins, so that new ones cannot keep it from ending.
        let (mut cursor, mut checks) = (None, Vec::<Box<dyn Fn()>>::new());
        while let Some((lane, extent)) = disk.next_extent(&mut cursor) {
            checks.push(Box::new(move || verify::check(disk, &lane, extent.segment.clone(), &pace)));
        }
        for (lane, pack) in disk.all_packs() {
            checks.push(Box::new(move || pack::check::now(disk, &lane, &pack, &pace)));
        }
        // A node that restarts more often than a pass takes must not always read the same files.
        let first = if pause.is_zero() { rand::random_range(0..=checks.len()) } else { 0 };
        checks.rotate_left(first);
        checks.iter().take_while(|_| disk.rest(Duration::ZERO)).for_each(|check| check());
        pause = disk.options.scrub_pause;
    }
}
