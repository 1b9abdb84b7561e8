//! Which files a copy of a tree may leave as they are.
//!
//! Only the bytes can tell. A file that cannot be read counts as different, and so is copied or fails to be.

use std::path::{Path as LocalPath, PathBuf};
use std::pin::pin;

use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use plait_client::{Attrs, Bytes, Path, Reader, Stat};
use tokio::io::AsyncReadExt;

use crate::batch::{self, AT_ONCE, Work};
use crate::{Error, Result};

const READ: usize = 1 << 20;

/// What becomes of a file whose copy is there already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compare {
    /// It is left if the copy has its attributes and all its bytes.
    #[default]
    Bytes,
    /// Every file is copied.
    Never,
}

impl Compare {
    /// Whether `old` may stay if it has the same bytes.
    pub(crate) fn is_alike(self, old: &Stat, attrs: &Attrs, size: u64) -> bool {
        self == Self::Bytes && !old.is_dir() && old.size == size && old.attrs() == *attrs
    }
}

pub fn stored(view: &Reader, path: &Path) -> impl Stream<Item = Result<Bytes>> {
    view.download(path, 0, None).map_ok(|download| download.chunks).try_flatten_stream().err_into()
}

pub fn local(path: &LocalPath) -> impl Stream<Item = Result<Bytes>> + use<> {
    let next = |mut file: tokio::fs::File| async move {
        let mut data = Vec::with_capacity(READ);
        let len = (&mut file).take(READ as u64).read_to_end(&mut data).await?;
        Ok((len > 0).then(|| (data.into(), file)))
    };
    let name = PathBuf::from(path);
    let chunks = tokio::fs::File::open(name.clone()).map_ok(move |file| stream::try_unfold(file, next));
    chunks.try_flatten_stream().map_err(move |cause| Error::at(&name)(cause))
}

pub async fn are_same(
    one: impl Stream<Item = Result<Bytes>>,
    other: impl Stream<Item = Result<Bytes>>,
) -> bool {
    let (mut one, mut other) = (pin!(one), pin!(other));
    let (mut left, mut right) = (Some(Bytes::new()), Some(Bytes::new()));
    loop {
        match (&mut left, &mut right) {
            (Some(data), _) if data.is_empty() => match one.try_next().await {
                Ok(next) => left = next,
                Err(_) => return false,
            },
            (_, Some(data)) if data.is_empty() => match other.try_next().await {
                Ok(next) => right = next,
                Err(_) => return false,
            },
            (Some(left), Some(right)) => {
                let len = left.len().min(right.len());
                if left.split_to(len) != right.split_to(len) {
                    return false;
                }
            }
            (left, right) => return left == right,
        }
    }
}

/// Those of `files`, which are in `view`, whose paths have other bytes in `other`.
pub async fn differing(view: &Reader, other: &Reader, files: Vec<Stat>) -> Result<Vec<Stat>> {
    let compare = |work: Work<Stat>| async move {
        match work {
            Work::Batch(batch) => {
                let paths: Vec<_> = batch.iter().map(|stat| stat.path.clone()).collect();
                let mut others = other.get_many(paths).await.unwrap_or_default().into_iter();
                let files = batch::fetch(view, batch).await?.into_iter();
                let files = files.filter(|(_, data)| others.next().flatten().as_ref() != Some(data));
                Ok(files.map(|(stat, _)| stat).collect())
            }
            Work::Stream(stat) => {
                let is_same = are_same(stored(view, &stat.path), stored(other, &stat.path)).await;
                Ok(Vec::from_iter((!is_same).then_some(stat)))
            }
        }
    };
    stream::iter(batch::divide(files, |stat| stat.size)).map(compare).buffered(AT_ONCE).try_concat().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_count_and_their_parts_do_not() {
        let same = |one: &[&'static str], other: &[&'static str]| {
            let chunks = |parts: &[&'static str]| {
                stream::iter(parts.iter().map(|&it| Ok(it.into())).collect::<Vec<_>>())
            };
            futures::executor::block_on(are_same(chunks(one), chunks(other)))
        };
        assert!(same(&["ab", "", "c"], &["a", "bc", ""]) && same(&[], &[""]));
        assert!(!same(&["ab", "c"], &["abd"]) && !same(&["ab"], &["ab", "c"]) && !same(&["a"], &[]));
    }
}
