//! Batches a machine's writes, and times each from when it was due until two disks have it and all before it.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::link::{LONGEST, Link, give_way};
use crate::clock::Clock;
use crate::handoff::outcome::Tally;
use crate::handoff::plan::Plan;
use crate::handoff::workload::{Workload, WriteId};
use crate::limit::{Log, outcome};
use crate::noise;

/// A batch that is not on two disks by then goes to the second partner too.
const HEDGE_AFTER: Duration = Duration::from_millis(6);
const SHIPMENT_GAP: Duration = Duration::from_millis(20);

/// Runs of bytes to store or send, each with its batch's number.
type Runs = Receiver<(u32, usize)>;

struct Batch {
    number: u32,
    len: usize,
    made: Duration,
    dues: Vec<Duration>,
    is_hedged: bool,
}

#[derive(Default)]
struct Lane {
    unsealed: VecDeque<Batch>,
    /// The last batch that each has synced: the first partner, the second, and this machine.
    synced: [u32; 3],
    tally: Tally,
}

impl Lane {
    const OWN_DISK: usize = 2;

    fn is_on_two_disks(&self, batch: &Batch) -> bool {
        let [first, second, own] = self.synced.map(|last| last >= batch.number);
        u8::from(first) + u8::from(second && batch.is_hedged) + u8::from(own) >= 2
    }

    fn note_sync(&mut self, disk: usize, number: u32, now: Duration) {
        self.synced[disk] = number;
        while self.unsealed.front().is_some_and(|batch| self.is_on_two_disks(batch))
            && let Some(Batch { len, dues, .. }) = self.unsealed.pop_front()
        {
            for &due in &dues {
                self.tally.ack.record(now, now - due, now - due.max(self.tally.last_ack));
            }
            self.tally.acked += dues.len() as u64;
            self.tally.bytes += len as u64;
            self.tally.last_ack = now;
        }
    }

    /// The oldest batch that should go to the second partner now.
    fn hedge(&mut self, now: Duration) -> Option<(u32, usize)> {
        let is_late = |batch: &Batch| now >= batch.made + HEDGE_AFTER && !self.is_on_two_disks(batch);
        let place = self.unsealed.iter().position(|batch| !batch.is_hedged && is_late(batch))?;
        let batch = &mut self.unsealed[place];
        batch.is_hedged = true;
        Some((batch.number, batch.len))
    }
}

pub struct Author<'a> {
    plan: &'a Plan,
    part: u32,
    clock: Clock,
    batch_gap: Duration,
    noise: Vec<u8>,
    lane: Mutex<Lane>,
}

impl<'a> Author<'a> {
    pub fn new(plan: &'a Plan, part: u32, clock: Clock, batch_gap: Duration) -> Self {
        Self {
            plan,
            part,
            clock,
            batch_gap,
            noise: noise::make(rand::random(), LONGEST),
            lane: Mutex::default(),
        }
    }

    pub fn run(self, dir: &Path, partners: [Link; 2], keepers: [Link; 2]) -> Result<Tally> {
        let (this, log) = (&self, Log::new(dir, OFlags::empty(), u64::MAX)?);
        thread::scope(|scope| {
            for (disk, partner) in partners.iter().enumerate() {
                scope.spawn(move || partner.answers().for_each(|number| this.note_sync(disk, number)));
            }
            let (to_disk, runs) = mpsc::channel();
            let storing = scope.spawn(move || this.store(log, runs));
            let shipping = keepers.map(|keeper| scope.spawn(move || this.ship(keeper)));
            let offered = this.offer(&partners, move |run| Ok(to_disk.send(run)?));
            let finished = partners.each_ref().map(Link::finish);
            shipping.into_iter().chain([storing]).try_for_each(outcome).and(offered)?;
            anyhow::Ok(finished.into_iter().collect::<Result<(), _>>()?)
        })?;
        let lane = self.lane.into_inner();
        ensure!(lane.unsealed.is_empty(), "the partners did not answer every batch");
        Ok(lane.tally)
    }

    fn note_sync(&self, disk: usize, number: u32) {
        let mut lane = self.lane.lock();
        lane.note_sync(disk, number, self.clock.now());
    }

    fn sleep_until(&self, time: Duration) {
        thread::sleep(self.clock.left_until(time));
    }

    fn offer(&self, partners: &[Link; 2], store: impl Fn((u32, usize)) -> Result<()>) -> Result<()> {
        let (workload, writers) = (Workload::new(self.plan), self.plan.writers_of(self.part..self.part + 1));
        let due = |id| workload.due(self.plan, id).filter(|&due| due < self.plan.window());
        let mut next: Vec<_> = writers.map(|writer| WriteId { writer, seq: 0 }).collect();
        let (mut number, mut now) = (0, Duration::ZERO);
        while next.iter().any(|&id| due(id).is_some()) {
            self.sleep_until(now + self.batch_gap);
            now = self.clock.now();
            let (mut dues, mut len) = (Vec::new(), 0);
            for id in &mut next {
                while let Some(due) = due(*id).filter(|&due| due <= now && len < LONGEST / 2) {
                    dues.push(due);
                    len += workload.op(*id).len;
                    id.seq += 1;
                }
            }
            if !dues.is_empty() {
                number += 1;
                self.lane.lock().unsealed.push_back(Batch { number, len, made: now, dues, is_hedged: false });
                store((number, len))?;
                partners[0].send(number, &self.noise[..len])?;
            }
            while let Some((number, len)) = { self.lane.lock().hedge(now) } {
                partners[1].send(number, &self.noise[..len])?;
            }
        }
        Ok(())
    }

    fn store(&self, mut log: Log, runs: Runs) -> Result<()> {
        while let Ok((mut number, mut len)) = runs.recv() {
            for more in runs.try_iter() {
                (number, len) = (more.0, len + more.1);
            }
            self.pieces(len).try_for_each(|piece| log.append(piece))?;
            self.note_sync(Lane::OWN_DISK, number);
        }
        Ok(())
    }

    /// Sends another site what has been acknowledged, until nothing more will be.
    fn ship(&self, keeper: Link) -> Result<()> {
        give_way()?;
        let (mut shipped, mut due) = (0, SHIPMENT_GAP.mul_f64(rand::random()));
        let (window, mut is_last) = (self.plan.window(), false);
        while !is_last {
            self.sleep_until(due);
            let (lane, now) = (self.lane.lock(), self.clock.now());
            let is_settled = lane.unsealed.is_empty() && now > window + SHIPMENT_GAP;
            is_last = is_settled || now > window + self.plan.patience();
            let len = lane.tally.bytes - shipped;
            drop(lane);
            self.pieces(len as usize).try_for_each(|piece| keeper.send(0, piece))?;
            (shipped, due) = (shipped + len, now + SHIPMENT_GAP);
        }
        Ok(())
    }

    fn pieces(&self, len: usize) -> impl Iterator<Item = &[u8]> {
        (0..len).step_by(LONGEST).map(move |from| &self.noise[..LONGEST.min(len - from)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_counts_once_two_disks_have_it_and_all_before() {
        let (mut lane, now) = (Lane::default(), Duration::ZERO);
        let batch = |number| Batch { number, len: 1, made: now, dues: vec![now], is_hedged: false };
        lane.unsealed.extend([batch(1), batch(2)]);
        lane.note_sync(Lane::OWN_DISK, 2, now);
        assert_eq!((lane.hedge(now), lane.tally.acked), (None, 0));
        assert_eq!(lane.hedge(HEDGE_AFTER), Some((1, 1)));
        // The second partner was never sent the second batch.
        lane.note_sync(1, 2, now);
        assert_eq!(lane.tally.acked, 1);
        lane.note_sync(0, 2, now);
        assert_eq!(lane.tally.acked, 2);
    }
}
