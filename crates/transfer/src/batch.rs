//! Small files travel in batches, and each large one alone as a stream.

use std::collections::HashSet;

use futures::stream::{self, Stream};
use futures::{StreamExt, TryStreamExt};
use plait_client::{Bytes, Path, Reader, Stat};
use plait_model::limits;
use plait_model::path::ancestors;

use crate::{Error, Progress, Result};

/// How many batches and streams are under way at once.
pub const AT_ONCE: usize = 16;
/// The most bytes in a file that travels in a batch.
pub const SMALL: u64 = limits::BLOCK as u64;
const BATCH_FILES: usize = 256;
const BATCH_BYTES: u64 = 2 << 20;

pub enum Work<T> {
    Batch(Vec<T>),
    Stream(T),
}

pub fn divide<T>(files: impl IntoIterator<Item = T>, size: impl Fn(&T) -> u64) -> Vec<Work<T>> {
    let (mut work, mut batch, mut bytes) = (Vec::new(), Vec::new(), 0);
    for file in files {
        if size(&file) > SMALL {
            work.push(Work::Stream(file));
            continue;
        }
        bytes += size(&file);
        batch.push(file);
        if batch.len() == BATCH_FILES || bytes >= BATCH_BYTES {
            work.push(Work::Batch(std::mem::take(&mut batch)));
            bytes = 0;
        }
    }
    work.extend((!batch.is_empty()).then_some(Work::Batch(batch)));
    work
}

/// `top` and, if it is a directory, all below it, in pages. A directory comes before what it holds.
pub fn list_tree(
    view: &Reader,
    top: Stat,
    progress: &Progress,
) -> Result<impl Stream<Item = Result<Vec<Stat>>> + use<>> {
    if top.hides_file() {
        leave_out_hidden(&top.path, progress)?;
    }
    let listing = top.is_dir().then(|| view.list(&top.path, true)).transpose()?;
    let pages =
        stream::try_unfold((listing, view.clone(), progress.clone()), |(listing, view, progress)| async {
            let Some(mut listing) = listing else { return Ok::<_, Error>(None) };
            let mut page = listing.next_page().await?;
            if page.is_empty() {
                return Ok(None);
            }
            for path in hidden(&view, &page).await? {
                page.retain(|stat| stat.path != path);
                leave_out_hidden(&path, &progress)?;
            }
            Ok(Some((page, (Some(listing), view, progress))))
        });
    let view = view.clone();
    Ok(stream::iter([Ok(vec![top])]).chain(pages).and_then(move |mut page| {
        let view = view.clone();
        async move {
            view.check_whole(page.iter().collect()).await?;
            Ok(view.add_entry_times(&mut page).await.map(|()| page)?)
        }
    }))
}

/// The copy goes on, and fails at its end.
fn leave_out_hidden(path: &Path, progress: &Progress) -> Result<()> {
    let cause = format!("the file {path:?} is hidden by a directory of the same name");
    progress.settle(Err(plait_client::Error::Invalid(cause).into()))
}

pub fn divide_pages(pages: impl Stream<Item = Result<Vec<Stat>>>) -> impl Stream<Item = Result<Work<Stat>>> {
    pages.map_ok(|page| stream::iter(divide(page, |stat| stat.size)).map(Ok)).try_flatten()
}

/// The files in a page of a recursive listing that have others below them.
async fn hidden(view: &Reader, page: &[Stat]) -> Result<Vec<Path>> {
    let above: HashSet<_> = page.iter().flat_map(|stat| ancestors(stat.path.as_bytes())).collect();
    let files = page.iter().filter(|stat| !stat.is_dir()).map(|stat| stat.path.clone());
    let (mut hidden, mut others): (Vec<_>, Vec<_>) = files.partition(|path| above.contains(path.as_bytes()));
    // Only these can have something below them on a later page.
    others.retain(|path| page.last().is_some_and(|last| last.path.as_bytes().starts_with(path.as_bytes())));
    hidden
        .extend(view.stat_many(others).await?.into_iter().flatten().filter(Stat::is_dir).map(|dir| dir.path));
    Ok(hidden)
}

/// Pairs each file of a batch with its bytes.
pub async fn fetch(view: &Reader, batch: Vec<Stat>) -> Result<Vec<(Stat, Bytes)>> {
    let paths: Vec<Path> = batch.iter().filter(|stat| stat.size > 0).map(|stat| stat.path.clone()).collect();
    let mut contents = view.get_many(paths).await?.into_iter();
    let pair = |stat: Stat| match if stat.size > 0 { contents.next().flatten() } else { Some(Bytes::new()) } {
        Some(data) => Ok((stat, data)),
        None => Err(plait_client::Error::NotFound(stat.path).into()),
    };
    batch.into_iter().map(pair).collect()
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_file_travels_once_and_batches_stay_small() {
        let sizes: Vec<u64> = (0..3000).map(|n| [0, 4096, SMALL, SMALL + 1, 0][n % 5 * (n / 1500)]).collect();
        let mut count = 0;
        for work in divide(sizes.clone(), |&size| size) {
            match work {
                Work::Stream(size) => {
                    assert!(size > SMALL);
                    count += 1;
                }
                Work::Batch(batch) => {
                    assert!(batch.len() <= BATCH_FILES && batch.iter().sum::<u64>() < BATCH_BYTES + SMALL);
                    count += batch.len();
                }
            }
        }
        assert_eq!(count, sizes.len());
    }
}
