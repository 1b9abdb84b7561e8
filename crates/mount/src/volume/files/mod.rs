//! Open files: their handles, and the kernel's pages of them.

mod appends;
mod ends;
mod holes;
mod mappings;
mod open;
mod page_reads;
mod pages;
mod read;
mod shifts;
mod size;
mod whole;
mod write;

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use plait_model::OrderKey;
use rustc_hash::{FxHashMap, FxHashSet};

use self::appends::HeldAppend;
use self::mappings::Resizings;

pub use self::holes::LARGE as SPARSE;
use self::page_reads::PageReads;
use self::pages::Pages;
use self::shifts::Bookmark;
use crate::blocks::Blocks;
use crate::cache::Asked;
use crate::read_ahead::ReadAhead;
use crate::scratch::ScratchDir;
use crate::sizes::Emptier;
use crate::streams::Streams;
use crate::turns::Turns;
use crate::volume::{State, Volume};
use crate::writes::Rests;

/// What all open files use.
pub struct Files {
    /// Without one, a file that has no name cannot be written.
    scratch: Option<ScratchDir>,
    /// The session's news up to which the kernel's pages are known to be current.
    pages_checked: tokio::sync::Mutex<u64>,
    /// Held shared while a mapping's changes are being queued.
    writing_back: tokio::sync::RwLock<()>,
    /// For each inode, to prove the kernel's size.
    proofs: Turns,
    resizings: Resizings,
    /// The open files that have been written through, by address.
    writers: Mutex<FxHashMap<usize, Weak<OpenFile>>>,
    /// The inodes that are open for writing.
    open_writers: Mutex<FxHashSet<u64>>,
    held: HeldAppend,
    page_reads: PageReads,
    streams: Arc<Streams>,
    pub(super) blocks: Arc<Blocks>,
}

impl Files {
    pub fn new(streams: Streams) -> Self {
        Self {
            scratch: ScratchDir::open().ok(),
            pages_checked: Default::default(),
            writing_back: Default::default(),
            proofs: Turns::default(),
            resizings: Resizings::default(),
            writers: Mutex::default(),
            open_writers: Mutex::default(),
            held: HeldAppend::default(),
            page_reads: PageReads::default(),
            streams: Arc::new(streams),
            blocks: Arc::default(),
        }
    }

    pub fn scratch(&self) -> Option<&ScratchDir> {
        self.scratch.as_ref()
    }
}

impl Volume {
    pub(super) fn open_writers(&self) -> Vec<u64> {
        self.files.open_writers.lock().iter().copied().collect()
    }
}

/// Their part of the [`State`].
#[derive(Default)]
pub struct FileState {
    /// By inode, for the files that are open for reading.
    pages: FxHashMap<u64, Pages>,
}

/// Keeps its inode open until it is dropped.
pub struct OpenFile {
    pub(in crate::volume) volume: Arc<Volume>,
    pub ino: u64,
    pub writes: bool,
    /// No program has it, and it is kept for a second try.
    keeper: Option<Arc<()>>,

    /// It was opened with `O_TRUNC`.
    truncates: bool,
    emptier: Mutex<Option<Emptier>>,
    /// It was opened with `O_APPEND`.
    pub appends: bool,
    /// The inode's takeovers when it was opened. After another, its offsets mean nothing.
    takeovers: u64,
    /// The key of the inode's last write by then.
    since: Option<OrderKey>,
    /// It has written at an offset, or set the size.
    has_placed: AtomicBool,
    /// Its last write at an offset, unless it [shares](Self::shares) the file. The highest number once one was refused.
    placed: AtomicU64,
    ahead: Mutex<ReadAhead>,
    /// When the site last showed nothing beyond the kernel's end of the file.
    end_asked: Mutex<Option<Asked>>,
    bookmark: Mutex<Option<Bookmark>>,
    elsewhere: whole::Elsewhere,
    pub rests: Rests,
}

impl OpenFile {
    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    /// A request has come through it, so the kernel has finished opening it.
    pub fn note_request(&self) {
        *self.emptier.lock() = None;
    }

    /// Whether the kernel may have sent an append with this offset.
    pub fn may_end_at(&self, offset: u64) -> bool {
        self.volume
            .state
            .lock()
            .inodes
            .get(self.ino)
            .map_or(true, |inode| inode.open.sizes.may_append_at(offset))
    }

    /// Comes before the kernel hears that a write up to `end` has worked.
    pub fn note_written(&self, end: u64) {
        if let Ok(inode) = self.volume.state.lock().inodes.get(self.ino) {
            inode.open.sizes.wrote(end);
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.volume.files.writers.lock().remove(&self.address());
        let State { inodes, files: FileState { pages }, .. } = &mut *self.volume.state.lock();
        let Ok(inode) = inodes.get(self.ino) else { return };
        inode.open.drop_handle(self.writes);
        if self.writes && inode.open.writers() == 0 {
            self.volume.files.open_writers.lock().remove(&self.ino);
        }
        if inode.open.handles() == 0 {
            pages.remove(&self.ino);
            let is_named = inode.is_named();
            inode.open.version.take_if(|_| is_named);
        }
        self.volume.note_closed(inodes, self.ino);
        inodes.forget(self.ino, 0);
    }
}
