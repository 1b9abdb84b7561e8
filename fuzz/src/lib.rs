//! What several fuzz targets share.

use std::path::{Path, PathBuf};
use std::{fs, sync::Arc};

use arbitrary::Arbitrary;
use plait_index::Replica;
use plait_model::query::{Answer, Ask, Detail, Query};
use plait_model::{Cut, LaneCut, LaneId};

pub const LANE: LaneId = LaneId(0xabc);
pub const CONTAINER: &str = "c";

/// Asks each kind of query, at the replica's frontier.
pub fn read_everything(replica: &Replica) -> Result<Vec<Answer>, plait_index::Error> {
    let lanes = replica.frontier().into_iter().map(|(lane, upto)| (lane, LaneCut { upto, held: [].into() }));
    let view = Arc::new(Cut { lanes: lanes.collect(), ..Cut::default() }).into();
    let (root, path) = (plait_model::Path::default, || plait_model::Path::file("0").unwrap());
    let queries = [
        Query::List { dir: root(), recursive: true, after: None, limit: 4096, detail: Detail::Layout },
        Query::List { dir: root(), recursive: false, after: None, limit: 4096, detail: Detail::Stat },
        Query::Changes { dir: root(), gaps: None, share: None, after: None, limit: 4096 },
        Query::File { path: path(), detail: Detail::Range { offset: 1, len: 4096 } },
        Query::Growth { path: path(), from: None, prepared_floor: None },
    ];
    let asks = queries.map(|query| Ask { container: CONTAINER.try_into().unwrap(), query });
    replica.answer(&view, None, &[], &asks)
}

/// One way in which a disk spoils a file.
#[derive(Arbitrary, Debug)]
pub enum Harm {
    Flip {
        at: u16,
        bit: u8,
    },
    /// Counted from the file's end, where tables keep their contents.
    Overwrite {
        back: u16,
        bytes: Vec<u8>,
    },
    Zero {
        at: u16,
        len: u16,
    },
    Misplace {
        from: u16,
        to: u16,
        len: u16,
    },
    Truncate {
        len: u16,
    },
    Extend {
        bytes: Vec<u8>,
    },
    Delete,
}

impl Harm {
    fn apply(&self, file: &mut Vec<u8>) {
        let size = file.len();
        let span = |at: usize, len: usize| at % size.max(1)..size.min(at % size.max(1) + len);
        match *self {
            Harm::Flip { at, bit } => {
                file[span(at.into(), 1)].iter_mut().for_each(|it| *it ^= 1 << (bit % 8))
            }
            Harm::Overwrite { back, ref bytes } => {
                let span = span(size.saturating_sub(back.into()), bytes.len());
                file[span.clone()].copy_from_slice(&bytes[..span.len()]);
            }
            Harm::Zero { at, len } => file[span(at.into(), len.into())].fill(0),
            Harm::Misplace { from, to, len } => {
                let to = span(to.into(), len.into());
                file.copy_within(span(from.into(), to.len()), to.start);
            }
            Harm::Truncate { len } => file.truncate(len.into()),
            Harm::Extend { ref bytes } => file.extend(bytes),
            Harm::Delete => {}
        }
    }
}

/// A folder's files, by their relative paths.
pub struct Snapshot(Vec<(PathBuf, Vec<u8>)>);

impl Snapshot {
    pub fn of(dir: &Path) -> Self {
        let (mut files, mut paths) = (Vec::new(), vec![dir.to_owned()]);
        while let Some(path) = paths.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
                Err(_) => files.push((path.strip_prefix(dir).unwrap().into(), fs::read(&path).unwrap())),
            }
        }
        files.sort();
        Self(files)
    }

    /// A copy in which each harm is done to the file with its number.
    pub fn harmed(&self, harms: &[(u8, Harm)]) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        for (number, (path, bytes)) in self.0.iter().enumerate() {
            let (path, mut bytes) = (dir.path().join(path), bytes.clone());
            let mut own = harms.iter().filter(|(file, _)| usize::from(*file) % self.0.len() == number);
            own.clone().for_each(|(_, harm)| harm.apply(&mut bytes));
            if !own.any(|(_, harm)| matches!(harm, Harm::Delete)) {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, bytes).unwrap();
            }
        }
        dir
    }
}
