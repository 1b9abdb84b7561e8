//! A file's bytes without a descriptor, which a forked child may have closed.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr, slice};

pub struct Mapped {
    start: *mut libc::c_void,
    len: usize,
}

// SAFETY: the bytes are only read.
unsafe impl Send for Mapped {}
unsafe impl Sync for Mapped {}

impl Mapped {
    /// The file must have no name and no other descriptor, so that nobody changes it.
    pub fn new(file: File) -> io::Result<Self> {
        let len = file.metadata()?.len() as usize;
        // SAFETY: the kernel chooses the address.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), len, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0)
        };
        if start == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(Self { start, len }) }
    }

    /// What it has of the range.
    pub fn read(&self, offset: u64, len: u64) -> &[u8] {
        let within = |at: u64| at.min(self.len as u64) as usize;
        // SAFETY: the mapping lasts as long as `self`.
        let all = unsafe { slice::from_raw_parts(self.start.cast(), self.len) };
        &all[within(offset)..within(offset.saturating_add(len))]
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        // SAFETY: no slice of it is left.
        unsafe { libc::munmap(self.start, self.len) };
    }
}
