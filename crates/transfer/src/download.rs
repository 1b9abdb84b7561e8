//! From a container into local files.

use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path as LocalPath;
use std::sync::Arc;

use futures::{TryFutureExt, TryStreamExt};
use plait_client::{Kind, Reader, Stat};

use crate::batch::{self, AT_ONCE, Work, blocking};
use crate::destination::Destination;
use crate::extras::{self, Source};
use crate::{Compare, Error, Options, Progress, Result, close};

/// Copies `top`, as `view` shows it, to the local path `to`. Nothing outside `to` is written, whatever
/// links the container or the destination holds.
pub async fn download(
    view: &Reader,
    top: Stat,
    to: &LocalPath,
    options: Options,
    progress: &Progress,
) -> Result<()> {
    if !top.is_dir() && to.as_os_str().as_bytes().ends_with(b"/") {
        return Err(Error::at(to)(std::io::Error::other("a file cannot take the name of a directory")));
    }
    // The caller's own choice of a link, a pipe or a device is written through, as `cp` does.
    let existing = tokio::fs::metadata(to).await.ok();
    if top.kind == Kind::File && existing.as_ref().is_some_and(|existing| !existing.is_file()) {
        let sink = tokio::fs::File::options().write(true).open(to).await.map_err(Error::at(to))?;
        let sink = pour(view, &top, sink.into_std().await, to, progress).await?;
        return close(sink).map_err(Error::at(to)).and_then(|()| progress.settle(Ok(())));
    }
    let follow = existing.is_some() && matches!(top.kind, Kind::File | Kind::Directory);
    let root = if follow { fs::canonicalize(to) } else { std::path::absolute(to) }.map_err(Error::at(to))?;
    let is_merging = top.is_dir() && existing.is_some_and(|existing| existing.is_dir());
    if options.delete && is_merging {
        extras::delete_local(&root, &Source::Remote(view, &top.path)).await?;
    }
    let compare = if is_merging { options.compare } else { Compare::Never };
    let destination = &Arc::new(Destination::new(root, &top, progress)?);
    let store = |work: Work<Stat>| async {
        let destination = destination.clone();
        match work {
            Work::Batch(batch) => {
                let batch = changed(view, batch, &destination, compare, progress).await?;
                let (files, progress) = (batch::fetch(view, batch).await?, progress.clone());
                blocking(move || {
                    files.iter().try_for_each(|(stat, data)| {
                        progress.add_bytes(data.len());
                        progress.settle(destination.store(stat, data))
                    })
                })
                .await
            }
            Work::Stream(stat) => {
                match changed(view, vec![stat], &destination, compare, progress).await?.pop() {
                    Some(stat) => progress.settle(store_stream(view, stat, destination, progress).await),
                    None => Ok(()),
                }
            }
        }
    };
    let pages = batch::list_tree(view, top, progress)?;
    let pages = pages.inspect_ok(|page| page.iter().for_each(|stat| destination.expect(stat)));
    batch::divide_pages(pages).try_for_each_concurrent(AT_ONCE, store).await?;
    let destination = destination.clone();
    blocking(move || destination.finish()).await?;
    progress.finish()
}

/// Those of `files` that the destination does not have already.
async fn changed(
    view: &Reader,
    files: Vec<Stat>,
    destination: &Arc<Destination>,
    compare: Compare,
    progress: &Progress,
) -> Result<Vec<Stat>> {
    if compare == Compare::Never {
        return Ok(files);
    }
    let destination = destination.clone();
    let pair = move |stat| (destination.alike(&stat, compare), stat);
    let files: Vec<_> = blocking(move || files.into_iter().map(pair).collect()).await;
    let comparisons = files.into_iter().map(|(alike, stat)| async move {
        let Some((span, local)) = alike else { return Ok(Some(stat)) };
        match view.checksums(&stat.path, span).await? == Some(local) {
            true => progress.settle(Ok(())).map(|()| None),
            false => Ok(Some(stat)),
        }
    });
    Ok(futures::future::try_join_all(comparisons.collect::<Vec<_>>()).await?.into_iter().flatten().collect())
}

async fn store_stream(
    view: &Reader,
    stat: Stat,
    destination: Arc<Destination>,
    progress: &Progress,
) -> Result<()> {
    let path = destination.locate(&stat);
    let file =
        pour(view, &stat, destination.begin(&path).map_err(Error::at(&path))?, &path, progress).await?;
    blocking(move || destination.complete(file, &stat, &path).map_err(Error::at(&path))).await
}

async fn pour<W: Write + Send + 'static>(
    view: &Reader,
    stat: &Stat,
    mut sink: W,
    name: &LocalPath,
    progress: &Progress,
) -> Result<W> {
    let mut chunks = view.download(&stat.path, 0, None).await?.chunks;
    let mut next = chunks.try_next().await?;
    while let Some(chunk) = next {
        progress.add_bytes(chunk.len());
        let writing = blocking(move || sink.write_all(&chunk).map(|()| sink)).map_err(Error::at(name));
        // The write ends even if the fetch fails, so that a partial file is gone before the error is out.
        let (written, fetched) = futures::join!(writing, chunks.try_next());
        (sink, next) = (written?, fetched?);
    }
    Ok(sink)
}
