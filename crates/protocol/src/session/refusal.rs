//! What a session does when a node refuses one of its writes.

use plait_model::Time;

use super::Session;
use super::reclaim::{ends_of, is_reclaimable};
use crate::Error;
use crate::wire::client::{Op, Request, Seq};

impl<W> Session<W> {
    /// For an owner that decides for itself which later writes a failed one rules out.
    ///
    /// A refusal of a write that may be partly stored then fails all queued writes, and the session
    /// goes on in a new log, as a successor with its [`Self::bequest`] would.
    pub fn outlast_refusals(&mut self) {
        self.outlasts_refusals = true;
    }

    /// The caller of the claimed rename with this time has found it done, or else has given up on it. Later writes must
    /// then not pass it.
    pub fn end_rename(&mut self, time: Time, is_done: bool) {
        if self.outbox.end_rename(time) && !is_done && !self.outlasts_refusals {
            self.end(Error::Ended("a rename was interrupted, and may yet take effect".into()));
        }
    }

    /// Whether the claimed rename with this time has been refused, though some node may have stored it.
    pub fn may_have_renamed(&self, time: Time) -> bool {
        self.outbox.is_set_aside(time)
    }

    pub(super) fn refused(&mut self, seq: Seq, mut error: Error, elsewhere: bool) {
        self.outbox.rewind(seq);
        // An owner that outlasts refusals also outlasts a site that waits, and so does a claimed creation or removal.
        let is_patient = |op: &Op| is_reclaimable(op) && ends_of(op).is_none();
        let waits = self.outlasts_refusals || self.outbox.unsent().is_some_and(is_patient);
        if elsewhere || (waits && matches!(error, Error::Unavailable(_))) {
            return self.leave(&error.to_string());
        } else if error == Error::LockLost && self.begin_reclaim() {
            return;
        }
        if self.outbox.is_in_doubt() && !(self.is_reader && matches!(error, Error::Denied(_))) {
            // Its caller claims the names again, and looks whether it took effect. Until that call has returned, no other
            // write has an order with it.
            if !self.outbox.set_rename_aside(&error) {
                return self.give_up(error);
            }
            error = Error::LockLost;
        }
        let dropped = self.outbox.drop_refused(&error);
        self.past.restore(dropped.deps);
        self.requests.push_back(Request::Resume);
        if let Some((_, dir)) = self.not_empty.take_if(|(removal, _)| *removal == seq) {
            self.fail_waiting(|waiting| waiting.own && waiting.seq == seq, &Error::NotEmpty(dir));
        }
        self.fail_waiting(|waiting| waiting.own && dropped.seqs.binary_search(&waiting.seq).is_ok(), &error);
        self.wake_acknowledged(&[], &[]);
    }

    /// The refused write can be neither stored nor ruled out, so no write may follow it in its log.
    fn give_up(&mut self, error: Error) {
        let (reason, same_kind): (_, fn(String) -> Error) = match error {
            Error::NoSpace(reason) => (reason, Error::NoSpace),
            Error::OverQuota(reason) => (reason, Error::OverQuota),
            Error::Expired(reason) if self.outlasts_refusals => (reason, Error::Expired),
            Error::Expired(reason) => {
                let reason =
                    format!("{reason}; an earlier node may have stored it, so the session has ended");
                self.fail_waiting(|_| true, &Error::Expired(reason.clone()));
                return self.end(Error::Ended(reason));
            }
            Error::LockLost if self.outlasts_refusals => (error.to_string(), |_| Error::LockLost),
            Error::Denied(_) => return self.end(error),
            _ => {
                return self
                    .end(Error::Ended(format!("a write that may be partly stored was refused: {error}")));
            }
        };
        let in_doubt = format!("{reason}; the last writes may be partly stored");
        if !self.outlasts_refusals {
            return self.end(Error::EndedNoSpace(format!("{in_doubt}, so the session has ended")));
        }
        let error = same_kind(in_doubt);
        self.fail_waiting(|_| true, &error);
        self.locks.given_up = self.locks.given_up.or(self.outbox.first());
        self.past.restore(self.outbox.clear(&error));
        self.leave(&reason);
    }
}
