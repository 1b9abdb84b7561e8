//! A file's bytes at one view.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use plait_client::{Error, Path, Reader, Session, Stat};

use crate::aliases;
use crate::blocks::Blocks;
use crate::errors::{Result, errno};

/// A file up to this long is fetched whole.
pub const SMALL: u64 = 256 << 10;

enum Source {
    Whole(Bytes),
    Pinned(Mutex<Reader>),
}

pub struct Version {
    pub stat: Stat,
    source: Source,
}

impl Version {
    /// `None` if there is no file at the path. `size` is what it is thought to be.
    pub async fn take(session: &Session, path: &Path, size: u64) -> Result<Option<Self>> {
        let take = async {
            if size <= SMALL {
                let content = session.latest().read(path, 0, Some(SMALL)).await?;
                if content.stat.size <= SMALL {
                    return Ok(Self { stat: content.stat, source: Source::Whole(content.data) });
                }
            }
            let view = session.view().await?;
            Ok(Self { stat: view.stat(path).await?, source: Source::Pinned(view.into()) })
        };
        match take.await {
            Err(Error::NotFound(_)) if aliases::original(path).is_some() => {
                let view = session.view().await.map_err(errno)?;
                let stat = aliases::find(&view, path).await.map_err(errno)?;
                Ok(stat.map(|stat| Self { stat, source: Source::Pinned(view.into()) }))
            }
            Err(Error::NotFound(_) | Error::IsDirectory(_)) => Ok(None),
            taken => taken.map(Some).map_err(errno),
        }
    }

    /// A small file that has been read before.
    pub fn recall(blocks: &Blocks, stat: Stat) -> Option<Self> {
        let mut parts = (stat.size <= SMALL).then(|| blocks.get(&stat, 0..stat.size))??;
        let data = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        Some(Self { stat, source: Source::Whole(data) })
    }

    pub fn remember(&self, blocks: &Blocks) {
        if let Source::Whole(data) = &self.source {
            blocks.insert(&self.stat, 0, data);
        }
    }

    /// Whether it has the bytes of the file that `stat` describes.
    pub fn matches(&self, stat: &Stat) -> bool {
        self.stat.lineage == stat.lineage && self.stat.size == stat.size
    }

    pub fn is_pinned(&self) -> bool {
        matches!(self.source, Source::Pinned(_))
    }

    /// Reads at another view from now on, in which the file has the same bytes.
    pub fn move_to(&self, view: Reader) {
        if let Source::Pinned(pinned) = &self.source {
            *pinned.lock() = view;
        }
    }

    pub async fn read(self: Arc<Self>, range: Range<u64>, through: Option<Session>) -> Result<Bytes> {
        let (start, end) = (range.start.min(self.stat.size), range.end.min(self.stat.size));
        match &self.source {
            _ if start >= end => Ok(Bytes::new()),
            Source::Whole(data) => Ok(data.slice(start as usize..end as usize)),
            Source::Pinned(view) => {
                let view =
                    through.map_or_else(|| view.lock().clone(), |session| view.lock().through(session));
                let hidden = aliases::original(&self.stat.path).filter(|_| aliases::is_alias(&self.stat));
                Ok(view
                    .read(hidden.as_ref().unwrap_or(&self.stat.path), start, Some(end - start))
                    .await
                    .map_err(errno)?
                    .data)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use plait_client::Kind;

    use super::*;
    use crate::inodes::Inodes;

    #[test]
    fn an_unlinked_file_is_not_read_from_a_version_that_lacks_its_end() {
        for (size, is_readable) in [(3, true), (4, false)] {
            let (mut inodes, path) = (Inodes::new(1), Path::file("f").unwrap());
            let file = |size| Stat { kind: Kind::File, size, ..Stat::implicit_dir(path.clone()) };
            let (ino, inode) = inodes.remember(&file(size));
            inode.open.version =
                Some(Arc::new(Version { stat: file(3), source: Source::Whole("old".into()) }));
            inodes.unlink(&path);
            assert_eq!(inodes.get(ino).unwrap().readable().is_ok(), is_readable);
        }
    }
}
