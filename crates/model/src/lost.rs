//! Writes that are stored and do not show, as `plait lost` lists them.

pub mod salvaged;
pub mod vacant;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::page::Item;
use crate::{Attrs, Change, LaneId, LogId, Meta, Offset, OrderKey, Path, Piece, Position, SessionId, Time};
use crate::{codec, limits};

/// The index keeps a container's unsaved files in a container of their own, whose name starts with this.
pub const UNSAVED: &str = ".unsaved/";
/// The bytes in a reason.
pub const WHY: usize = 1 << 10;

const PATH_KEY: &str = "path";
const WHY_KEY: &str = "why";

/// The bytes of a file that its program did not save. Its record has a path that no other has, and changes no file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsaved {
    /// Where it would have gone.
    pub path: Path,
    pub why: String,
    pub pieces: Vec<Piece>,
}

impl Unsaved {
    /// The path of a new record. Later ones sort first.
    pub fn record(time: Time, unique: u64, session: SessionId) -> Path {
        Path::file(format!("{:016x}{unique:016x}{session:016x}", !time)).expect("digits make a path")
    }

    /// Whether the session may use that path. At any other it could replace someone else's file.
    pub fn is_record_of(record: &Path, session: SessionId) -> bool {
        record.as_bytes().ends_with(format!("{session:016x}").as_bytes())
    }

    /// What it does among the unsaved files. Metadata is text, so each byte of the path becomes a character.
    pub fn into_put(self) -> Change {
        let path = self.path.as_bytes().iter().copied().map(char::from).collect();
        let meta = [(PATH_KEY.into(), path), (WHY_KEY.into(), self.why)].into();
        Change::Put { attrs: Attrs { meta, ..Attrs::default() }, pieces: self.pieces }
    }

    /// The path and the reason in the metadata of such a put.
    pub fn parse(mut meta: Meta) -> Option<(Path, String)> {
        let path: Vec<u8> = meta.get(PATH_KEY)?.chars().map(|c| c.try_into().ok()).collect::<Option<_>>()?;
        Some((Path::file(path).ok()?, meta.remove(WHY_KEY)?))
    }

    pub fn check(&self) -> Result<(), String> {
        if self.path.is_root() {
            Err("the root cannot be written".into())
        } else if self.why.len() > WHY {
            Err(format!("a reason may be {WHY} bytes long"))
        } else {
            Ok(())
        }
    }
}

/// Which of a path's writes are listed and copied as one. Appends have no offset, so they are set apart from other writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Group {
    Unsaved,
    /// One session's void writes to the file that began at `born`.
    Void {
        session: SessionId,
        born: OrderKey,
        appends: bool,
    },
    /// A write by path, some of whose bytes were declared lost.
    Partial(OrderKey),
    /// One session's writes in logs that the cut holds back. After its own put, its appends go with that.
    Held {
        session: SessionId,
        appends: bool,
    },
    /// The file that the put with this key replaced, though that expected a [vacant] path.
    Displaced(OrderKey),
    /// What the change with this key left of the path, outside its container's zone.
    Misplaced(OrderKey),
    /// The put with this key and a [condition](crate::condition), which lost to another site's that had not seen it.
    Beaten(OrderKey),
}

/// Takes a group off the list, unless it has writes after `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dismissal {
    pub group: Group,
    pub through: Time,
}

/// What a group's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// A whole file.
    File,
    Directory,
    /// The target of a symbolic link.
    Symlink,
    /// Appends, one after another.
    Appends,
    /// Writes at their offsets, with zeros between them.
    Writes,
    /// There are none.
    Delete,
    Attributes,
    Snapshot,
}

impl Form {
    pub fn name(self) -> &'static str {
        match self {
            Self::File => "file",
            Self::Directory => "directory",
            Self::Symlink => "symlink",
            Self::Appends => "appends",
            Self::Writes => "writes",
            Self::Delete => "delete",
            Self::Attributes => "attributes",
            Self::Snapshot => "snapshot",
        }
    }
}

/// One group, as a shard tells of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// The path of its records.
    pub record: Path,
    pub group: Group,
    pub form: Form,
    pub size: u64,
    /// Its log is held back.
    pub is_held: bool,
    /// Its writes name lost bytes, which the copy lacks.
    pub has_gaps: bool,
    /// Where its first write is.
    pub position: Position,
    /// Of its last.
    pub time: Time,
    /// For an unsaved file, its path and its writer's reason.
    pub unsaved: Option<(Path, String)>,
}

impl Hidden {
    pub fn id(&self) -> Id {
        Id::of(&self.record, self.group, self.time)
    }
}

impl Id {
    pub fn of(record: &Path, group: Group, through: Time) -> Self {
        Self { group: xxhash_rust::xxh3::xxh3_64(&codec::encode(&(record, group))), through }
    }
}

/// Names a group's writes up to a time, so that a dismissal spares later ones. It is the same at every site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id {
    /// A hash, which stays while the group grows.
    pub group: u64,
    pub through: Time,
}

impl Id {
    pub fn parse(text: &str) -> Option<Self> {
        let number = |digits: &str| u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16);
        let (group, through) = text.split_once('-')?;
        Some(Self { group: number(group)?, through: number(through)? })
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}", self.group, self.through)
    }
}

impl Item for Hidden {
    fn path(&self) -> &Path {
        &self.record
    }
}

/// What no node has of the lanes that have ended. The copy of a held-back write leaves it out.
pub type Gaps = Vec<(LaneId, Range<Offset>)>;

/// How much of a range to read. One piece that no site has fails a read, so a copy goes past that piece by piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pieces {
    All,
    First,
    FirstAsZeros,
}

impl Pieces {
    pub fn select(self, pieces: &mut Vec<Piece>) {
        if self != Self::All {
            pieces.truncate(1);
        }
        if let (Self::FirstAsZeros, [first]) = (self, &mut pieces[..]) {
            *first = Piece::Zeros(first.size());
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostQuery {
    /// A page of the unsaved files.
    Unsaved { after: Option<Path> },
    /// A page of the other groups.
    Hidden { after: Option<Path>, gaps: Gaps },
    /// A range of a group's bytes, as a file.
    Bytes { record: Path, group: Group, offset: u64, len: u64, gaps: Gaps, pieces: Pieces },
    /// Who opened each of up to [`Self::LOGS`] logs of the container.
    Authors(Vec<(LaneId, LogId)>),
    /// The pieces from `offset` on of a put with lost bytes, for a write to name. There are none if only history keeps them.
    Layout { record: Path, group: Group, offset: u64 },
}

impl LostQuery {
    pub const LOGS: usize = limits::PATHS;
    /// The most [`Gaps`] in a query.
    pub const GAPS: usize = 4096;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unsaved_file_keeps_a_path_that_is_not_text() {
        let path = Path::file(b"caf\xc3\xa9/\xff\n").unwrap();
        let put = Unsaved { path: path.clone(), why: "é".into(), pieces: Vec::new() }.into_put();
        let Change::Put { attrs, .. } = put else { panic!("{put:?}") };
        assert_eq!(Unsaved::parse(attrs.meta), Some((path, "é".into())));
    }
}
