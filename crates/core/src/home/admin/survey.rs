//! Reads which containers the rest of a lane writes, for an operator who is about to let that in.

use std::collections::BTreeSet;

use plait_model::batch::Outline;
use plait_model::disk::{Job, JobId};
use plait_model::{Container, LaneId, Offset, Ranges};

use crate::state::context::Context;

const READ_BYTES: usize = 1 << 20;

struct Reading {
    start: (LaneId, Offset),
    containers: BTreeSet<Container>,
    read: Ranges,
    /// How far the disk had the lane when it was first asked, since a live author goes on.
    end: Offset,
    job: Option<JobId>,
}

/// It reads on between questions, and forgets what it has told.
#[derive(Default)]
pub struct Surveyor(Option<Reading>);

impl Surveyor {
    /// The containers of the disk's batches from `start` on, once it has read them all.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        start @ (lane, _): (LaneId, Offset),
    ) -> Option<BTreeSet<Container>> {
        self.0.take_if(|reading| reading.start != start);
        let (end, (containers, read, job)) =
            (cx.disk().held.get(&lane).map_or(0, Ranges::end), Default::default());
        self.0.get_or_insert(Reading { start, containers, read, end, job }).go_on(cx);
        Some(self.0.take_if(|reading| reading.unread(cx).is_empty())?.containers)
    }

    pub fn outlines_read(&mut self, cx: &mut Context, job: JobId, outlines: &[Outline]) {
        let Some(reading) = self.0.as_mut().filter(|reading| reading.job == Some(job)) else { return };
        reading.job = None;
        for outline in outlines {
            let chunks = outline.decode().into_iter().flat_map(|index| index.chunks);
            reading.containers.extend(chunks.filter_map(|it| Container::try_from(it.container).ok()));
            reading.read.insert(outline.header.start..outline.header.end());
        }
        // After a failed read, the next question tries again.
        if !outlines.is_empty() {
            reading.go_on(cx);
        }
    }
}

impl Reading {
    fn unread(&self, cx: &Context) -> Ranges {
        let (lane, from) = self.start;
        let held =
            cx.disk().held.get(&lane).into_iter().flat_map(|held| held.within(from..self.end.max(from)));
        held.collect::<Ranges>().without(&self.read)
    }

    fn go_on(&mut self, cx: &mut Context) {
        if self.job.is_none()
            && let Some(range) = self.unread(cx).iter().next()
        {
            let id = *self.job.insert(cx.next_id());
            cx.submit(Job::ReadOutlines { id, lane: self.start.0, range, budget: READ_BYTES });
        }
    }
}
