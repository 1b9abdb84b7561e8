//! Finds every state in which a power loss could leave a directory. This program's `fsync` and `fdatasync`
//! take the place of the C library's, so the store runs unchanged.
//!
//! A file keeps the bytes of its last sync. Until its directory is synced, it may have any name that it has
//! had since the last time, or none if it is new or deleted, whatever became of the other files.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_long};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use walkdir::WalkDir;

/// Files, by their paths below the directory.
pub type Image = BTreeMap<PathBuf, Arc<[u8]>>;

struct Inode {
    /// Keeps its number from being used again.
    _open: File,
    synced: Arc<[u8]>,
    name: Option<PathBuf>,
    possible_names: BTreeSet<Option<PathBuf>>,
}

#[derive(Default)]
struct Watch {
    inodes: BTreeMap<u64, Inode>,
    images: BTreeSet<Image>,
}

static WATCHES: Mutex<BTreeMap<PathBuf, Watch>> = Mutex::new(BTreeMap::new());

impl Watch {
    fn look(&mut self, root: &Path) {
        self.inodes.values_mut().for_each(|inode| inode.name = None);
        for entry in WalkDir::new(root).into_iter().flatten().filter(|entry| entry.file_type().is_file()) {
            let Ok(file) = File::open(entry.path()) else { continue };
            let number = file.metadata().unwrap().ino();
            let new = Inode { _open: file, synced: [].into(), name: None, possible_names: [None].into() };
            self.inodes.entry(number).or_insert(new).name =
                Some(entry.path().strip_prefix(root).unwrap().into());
        }
        self.inodes.values_mut().for_each(|inode| _ = inode.possible_names.insert(inode.name.clone()));
    }

    fn lose_power(&mut self) {
        let mut images = vec![Image::new()];
        for inode in self.inodes.values() {
            let with = |image: &Image, name: &Option<PathBuf>| {
                image
                    .clone()
                    .into_iter()
                    .chain(name.clone().map(|name| (name, inode.synced.clone())))
                    .collect()
            };
            let each = |image| inode.possible_names.iter().map(move |name| with(image, name));
            images = images.iter().flat_map(each).collect();
        }
        self.images.extend(images);
    }

    fn sync(&mut self, root: &Path, path: &Path) {
        if let Some(inode) = self.inodes.get_mut(&path.metadata().unwrap().ino()) {
            inode.synced = fs::read(path).unwrap().into();
        }
        let is_here = |name: &PathBuf| root.join(name).parent() == Some(path);
        for inode in
            self.inodes.values_mut().filter(|inode| inode.possible_names.iter().flatten().any(is_here))
        {
            inode.possible_names = [inode.name.clone()].into();
        }
    }
}

/// What a power loss at any moment of `work` could leave in `dir`, all of which counts as durable before.
pub fn losses_during(dir: &Path, work: impl FnOnce()) -> BTreeSet<Image> {
    let (root, mut watch) = (dir.canonicalize().unwrap(), Watch::default());
    watch.look(&root);
    WalkDir::new(&root).into_iter().for_each(|entry| watch.sync(&root, entry.unwrap().path()));
    WATCHES.lock().insert(root.clone(), watch);
    work();
    let mut watch = WATCHES.lock().remove(&root).unwrap();
    watch.look(&root);
    watch.lose_power();
    watch.images
}

pub fn restore(image: &Image, dir: &Path) {
    for (name, bytes) in image {
        fs::create_dir_all(dir.join(name).with_file_name("")).unwrap();
        fs::write(dir.join(name), bytes).unwrap();
    }
}

fn sync(call: c_long, descriptor: c_int) -> c_int {
    if let Ok(path) = fs::canonicalize(format!("/proc/self/fd/{descriptor}")) {
        if let Some(code) = crate::full::failure_of(&path) {
            // SAFETY: it is this thread's own `errno`.
            unsafe { *libc::__errno_location() = code };
            return -1;
        }
        for (root, watch) in WATCHES.lock().iter_mut().filter(|(root, _)| path.starts_with(root)) {
            watch.look(root);
            watch.lose_power();
            watch.sync(root, &path);
        }
    }
    // SAFETY: both calls take a descriptor and touch no memory.
    unsafe { libc::syscall(call, descriptor) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync(libc::SYS_fdatasync, descriptor)
}
