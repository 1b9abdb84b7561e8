//! A session's leases: the views and the staged data that the floor must not pass.
//!
//! The retention window covers the first moments of each, so one message now and then renews them all.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::{collections::VecDeque, time::Duration};

use plait_model::retained::Claim;
use plait_model::{Cut, Piece};

use super::{Link, Series, Session};
use crate::Now;
use crate::wire::client::{Request, Seq, lease_term};

/// Lasts until its last clone is dropped.
#[derive(Clone, Debug)]
pub struct Lease(Arc<Mutex<Claim>>, Option<Series>);

impl Lease {
    fn claim(&self) -> MutexGuard<'_, Claim> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The blocks that are staged under it, and their commit, are a series.
    pub(super) fn series(&self) -> Option<Series> {
        self.1.clone()
    }

    pub(super) fn cut(&self) -> Option<Arc<Cut>> {
        self.claim().cut.clone()
    }
}

#[derive(Default)]
pub struct Leases {
    all: Vec<Weak<Mutex<Claim>>>,
    /// Those of unacknowledged operations.
    writing: VecDeque<(Seq, Lease)>,
    /// How often the home node wants to hear of them.
    pub renewal: Duration,
    /// When it last did.
    renewed: Option<Now>,
    /// Since when it has known of some.
    since: Option<Now>,
}

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.since.is_none()
    }

    pub fn hold_for(&mut self, seq: Seq, lease: Option<Lease>) {
        self.writing.extend(lease.map(|lease| (seq, lease)));
    }

    /// The operations before `first_open` are settled, and some of them staged these pieces.
    pub fn settle(&mut self, first_open: Seq, staged: &[(Seq, Piece)]) {
        while let Some((seq, lease)) = self.writing.pop_front_if(|(seq, _)| *seq < first_open) {
            if let Some((_, Piece::Data { block, .. })) = staged.iter().find(|staged| staged.0 == seq) {
                lease.claim().stage(block.lane, block.offset);
            }
        }
    }

    /// What to tell the home node, if that is due.
    fn renew(&mut self, now: Now) -> Option<Request> {
        if self.all.is_empty() {
            // The node then knows of none, so it must hear of the next at once.
            self.renewed = None;
            return self.since.take().map(|_| Request::Lease(Claim::default(), Duration::ZERO));
        } else if self.renewed.is_some_and(|at| now < at + self.renewal) {
            return None;
        }
        let mut all = Claim::default();
        self.all.iter().filter_map(Weak::upgrade).for_each(|claim| all.merge(&Lease(claim, None).claim()));
        self.renewed = (!all.is_empty()).then_some(now);
        self.renewed.map(|_| Request::Lease(all, now - *self.since.get_or_insert(now)))
    }
}

impl<W> Session<W> {
    /// Keeps `cut` readable, or else what is staged under the lease.
    pub fn lease(&mut self, now: Now, cut: Option<Arc<Cut>>) -> Lease {
        self.begin_waiting(now);
        let series = cut.is_none().then(Series::default);
        let lease = Lease(Arc::new(Mutex::new(Claim { cut, ..Claim::default() })), series);
        self.leases.all.push(Arc::downgrade(&lease.0));
        lease
    }

    /// How often leases are renewed, which is a small part of the retention window.
    pub fn lease_renewal(&self) -> Duration {
        self.leases.renewal
    }

    /// For a lease on a view that the retention window may be about to leave.
    pub fn renew_leases_now(&mut self, now: Now) {
        self.leases.renewed = None;
        self.tend_leases(now);
    }

    pub(super) fn tend_leases(&mut self, now: Now) {
        self.leases.settle(self.outbox.first().unwrap_or(Seq::MAX), &[]);
        self.leases.all.retain(|lease| lease.strong_count() > 0);
        self.patience.most_for_leases =
            (!self.leases.all.is_empty()).then(|| lease_term(self.leases.renewal) / 2);
        if self.link == Link::Up {
            self.requests.extend(self.leases.renew(now));
        }
    }
}
