//! The mount's writes to one file, for as long as they can still turn out to be refused or void.

use std::time::{Duration, Instant};

use fuser::Errno;
use plait_client::OpenFile;

use crate::backlog::{Edit, Seq};

/// How often a file that is being written is checked for having been replaced, removed or renamed by someone else.
const CHECK_EVERY: Duration = Duration::from_millis(100);

pub struct Unconfirmed {
    /// Its last queued operation.
    written: Seq,
    /// Other mounts' opens wait for the operations up to here.
    announced: Seq,
    /// Any rename that missed one of those up to here is in the session's view.
    met: Seq,
    /// The site has been asked about the file since it acknowledged those up to here.
    looked_at: Seq,
    /// Those up to here were followed by an `fsync`, a `close` or an unlock, so others may do with it as they like.
    handed_over: Seq,
    /// The last one that a full site would refuse, and so take back what `stat` showed.
    filled: Seq,
    /// A write was refused. All later ones fail too, until it is closed.
    refused: Option<Errno>,
    /// The operation by which this mount began it, if it did.
    begun: Seq,
    /// Since it was opened for writing or renamed, it has had a write that is void if someone else has ended it.
    is_amended: bool,
    /// When a write may next ask the site whether someone has. `None` while one does.
    check_at: Option<Instant>,
    /// Those that the session has stamped.
    pub file: OpenFile,
    /// It was offered bytes after someone else had ended it.
    is_filled_late: bool,
}

impl Default for Unconfirmed {
    fn default() -> Self {
        Self {
            written: 0,
            announced: 0,
            met: 0,
            looked_at: 0,
            handed_over: 0,
            filled: 0,
            refused: None,
            begun: 0,
            is_amended: false,
            check_at: Some(Instant::now() + CHECK_EVERY),
            file: OpenFile::default(),
            is_filled_late: false,
        }
    }
}

impl Unconfirmed {
    pub fn written(&self) -> Seq {
        self.written
    }

    pub fn announced(&self) -> Seq {
        self.announced
    }

    pub fn looked_at(&self) -> Seq {
        self.looked_at
    }

    pub fn handed_over(&self) -> Seq {
        self.handed_over
    }

    pub fn filled(&self) -> Seq {
        self.filled
    }

    pub fn begun(&self) -> Seq {
        self.begun
    }

    pub fn refused(&self) -> Option<Errno> {
        self.refused
    }

    pub fn is_amended(&self) -> bool {
        self.is_amended
    }

    /// Whether all the bytes that it was given have been handed over.
    pub fn is_handed_over(&self) -> bool {
        self.filled <= self.handed_over && !self.is_filled_late
    }

    /// Forgets what became of its earlier writers' operations.
    pub fn start_afresh(&mut self) {
        (self.refused, self.is_amended, self.is_filled_late) = (None, false, false);
        self.file.start_afresh();
    }

    pub fn note_queued(&mut self, seq: Seq, begins: bool, fills: bool) {
        self.written = seq;
        self.begun = if begins { seq } else { self.begun };
        self.is_amended |= seq != self.begun;
        if fills {
            self.note_filled(seq);
        }
    }

    pub fn note_filled(&mut self, seq: Seq) {
        self.filled = seq;
    }

    /// Follows an edit that was offered after someone else had ended the file.
    pub(super) fn note_late(&mut self, edit: &Edit) {
        self.is_filled_late |= edit.fills();
    }

    /// A rename's own record has all that was written.
    pub(super) fn note_carried(&mut self) {
        self.is_amended = false;
        self.note_shared(self.written);
    }

    /// All names have the writes up to `written`.
    pub fn note_shared(&mut self, written: Seq) {
        if written >= self.written {
            self.file.note_confirmed(self.file.last_write());
        }
    }

    /// True if it is the first refusal.
    pub fn refuse(&mut self, errno: Errno) -> bool {
        self.refused.replace(errno).is_none()
    }

    pub fn announce(&mut self, written: Seq) {
        self.announced = written.max(self.announced);
    }

    /// They are announced too.
    pub fn meet(&mut self, written: Seq) {
        self.announce(written);
        self.met = written.max(self.met);
    }

    /// Whether a rename that the session has not seen may have missed one of its writes.
    pub fn may_miss_a_rename(&self) -> bool {
        self.is_amended && self.refused.is_none() && self.met < self.written
    }

    pub fn note_look(&mut self, written: Seq) {
        self.looked_at = written.max(self.looked_at);
    }

    pub fn hand_over(&mut self, written: Seq) {
        self.handed_over = written.max(self.handed_over);
        self.note_shared(written);
    }

    /// True if it is time to ask the site about the file. The caller then does, and calls [`Self::end_check`].
    pub fn begin_check(&mut self) -> bool {
        self.is_amended && self.check_at.take_if(|at| *at <= Instant::now()).is_some()
    }

    pub fn end_check(&mut self) {
        self.check_at = Some(Instant::now() + CHECK_EVERY);
    }
}
