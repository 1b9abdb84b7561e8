//! Writing a local file so that a failure shows.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::mpsc;

use tempfile::TempPath;

/// The least hole that file systems make.
const PAGE: usize = 4096;

/// NFS and others report a full disk or quota only here, and dropping a file ignores that.
pub fn close(file: impl Into<OwnedFd>) -> io::Result<()> {
    Ok(nix::unistd::close(file.into())?)
}

/// Held by whatever may have a partial file, on any thread.
#[derive(Clone)]
pub struct Writing {
    _held: mpsc::Sender<()>,
}

/// Dropping it waits until every [`Writing`] is gone, so that the process may end at once afterwards.
pub struct Writers(mpsc::Receiver<()>);

impl Writers {
    pub fn new() -> (Self, Writing) {
        let (sender, receiver) = mpsc::channel();
        (Self(receiver), Writing { _held: sender })
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        let _ = self.0.recv();
    }
}

/// A new file that is written from its start, with holes for whole pages of zeros. Dropping it deletes it.
pub struct Partial {
    file: File,
    path: TempPath,
    len: u64,
    ends_in_hole: bool,
    _writing: Writing,
}

impl Partial {
    pub fn new((file, path): (File, TempPath), writing: Writing) -> Self {
        Self { file, path, len: 0, ends_in_hole: false, _writing: writing }
    }

    pub fn close(self) -> io::Result<TempPath> {
        if self.ends_in_hole {
            self.file.set_len(self.len)?;
        }
        close(self.file).map(|()| self.path)
    }
}

impl Write for Partial {
    /// Takes one run of data or of zeros.
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let is_hole = |page: &[u8]| page == [0; PAGE];
        self.ends_in_hole = data.get(..PAGE).is_some_and(is_hole);
        let run = data.chunks(PAGE).take_while(|page| is_hole(page) == self.ends_in_hole);
        let len = run.map(<[u8]>::len).sum();
        if !self.ends_in_hole {
            self.file.write_all_at(&data[..len], self.len)?;
        }
        self.len += len as u64;
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zeros_come_back_wherever_they_lie() {
        let (zeros, ones) = (vec![0; 3 * PAGE], vec![1; PAGE + 1]);
        for parts in [[&zeros, &zeros], [&zeros, &ones], [&ones, &zeros], [&ones, &vec![0; 2 * PAGE - 1]]] {
            let whole = [&parts[0][..], parts[1]].concat();
            for writes in [&parts[..], &[&whole]] {
                let (_writers, writing) = Writers::new();
                let mut partial = Partial::new(tempfile::NamedTempFile::new().unwrap().into_parts(), writing);
                writes.iter().for_each(|data| partial.write_all(data).unwrap());
                assert_eq!(std::fs::read(partial.close().unwrap()).unwrap(), whole);
            }
        }
    }
}
