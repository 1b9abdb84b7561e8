//! From a container into local files.

use std::io::Write;
use std::path::Path as LocalPath;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{TryFutureExt, TryStreamExt};
use plait_client::{Bytes, Download, Reader, Stat};

use crate::batch::{self, AT_ONCE, Work, blocking};
use crate::destination::Destination;
use crate::extras::{self, Source};
use crate::sink::Writers;
use crate::symlinks::{self, Symlink};
use crate::target::Target;
use crate::{Compare, Error, Options, Progress, Result, close, compare};

/// Copies `top`, as `view` shows it, to the local path `to`. Nothing outside `to` is written, whatever
/// links the container or the destination holds. If `to` is a link, only the caller's own is followed.
///
/// Dropping it waits for the local writes that are under way, and leaves no partial file.
pub async fn download(
    view: &Reader,
    top: Stat,
    to: &LocalPath,
    options: Options,
    progress: &Progress,
) -> Result<()> {
    let (named, kind) = (to.to_owned(), top.kind);
    let root = match blocking(move || Target::open(&named, kind)).await.map_err(Error::at(to))? {
        Target::At(root) => root,
        Target::Through(sink) => {
            let sink = pour(view.download(&top.path, 0, None).await?.chunks, sink, to, progress).await?;
            return close(sink).map_err(Error::at(to)).and_then(|()| progress.settle(Ok(())));
        }
    };
    let from = top.path.clone();
    let source = Source::Remote(view, &from);
    let is_merging = top.is_dir() && root.symlink_metadata().is_ok_and(|existing| existing.is_dir());
    if options.delete && is_merging {
        extras::delete_local(&root, &source).await?;
    }
    let compare = if is_merging { options.compare } else { Compare::Never };
    let (_writers, writing) = Writers::new();
    let destination = &Arc::new(Destination::new(root, &top, writing, progress)?);
    let store = |work: Work<Stat>| async {
        let destination = destination.clone();
        match work {
            Work::Batch(batch) => {
                let (files, progress) = (batch::fetch(view, batch).await?, progress.clone());
                blocking(move || {
                    files.iter().try_for_each(|(stat, data)| {
                        if compare == Compare::Bytes && destination.has(stat, data) {
                            return progress.settle(Ok(()));
                        }
                        progress.add_bytes(data.len());
                        progress.settle(destination.store(stat, data))
                    })
                })
                .await
            }
            Work::Stream(stat) => {
                progress.settle(store_stream(view, stat, destination, compare, progress).await)
            }
        }
    };
    let pages = batch::list_tree(view, top, progress)?;
    let pages = pages.inspect_ok(|page| page.iter().for_each(|stat| destination.expect(stat)));
    batch::divide_pages(pages).try_for_each_concurrent(AT_ONCE, store).await?;
    for (stat, text) in destination.take_postponed() {
        let (path, text, destination) = (destination.locate(&stat), Bytes::from(text), destination.clone());
        let link = Symlink { source, name: stat.path.below(&from).unwrap_or_default(), text: &text };
        progress.settle(match link.destroys_local(&path).await? {
            true => Err(symlinks::refuse_local(&path)),
            false => blocking(move || destination.make_link(&stat, &text)).await,
        })?;
    }
    let destination = destination.clone();
    blocking(move || destination.finish()).await?;
    progress.finish()
}

async fn store_stream(
    view: &Reader,
    stat: Stat,
    destination: Arc<Destination>,
    compare: Compare,
    progress: &Progress,
) -> Result<()> {
    let (path, there, wanted) = (destination.locate(&stat), destination.clone(), stat.clone());
    if compare == Compare::Bytes
        && blocking(move || there.is_alike(&wanted)).await
        && compare::are_same(compare::stored(view, &stat.path), compare::local(&path)).await
    {
        return Ok(());
    }
    let chunks = view.download(&stat.path, 0, None).await?.chunks;
    install(Download { stat, chunks }, destination, progress).await
}

/// Copies a stream to the local path `to`, as [`download`] does a file.
pub async fn save(file: Download, to: &LocalPath) -> Result<()> {
    let (named, progress) = (to.to_owned(), &Progress::default());
    match blocking(move || Target::open(&named, file.stat.kind)).await.map_err(Error::at(to))? {
        Target::Through(sink) => close(pour(file.chunks, sink, to, progress).await?).map_err(Error::at(to)),
        Target::At(root) => {
            let (_writers, writing) = Writers::new();
            let destination = Arc::new(Destination::new(root, &file.stat, writing, progress)?);
            install(file, destination, progress).await
        }
    }
}

async fn install(file: Download, destination: Arc<Destination>, progress: &Progress) -> Result<()> {
    let (path, Download { stat, chunks }) = (destination.locate(&file.stat), file);
    let file = pour(chunks, destination.begin(&path).map_err(Error::at(&path))?, &path, progress).await?;
    blocking(move || destination.complete(file, &stat, &path).map_err(Error::at(&path))).await
}

async fn pour<W: Write + Send + 'static>(
    mut chunks: BoxStream<'static, plait_client::Result<Bytes>>,
    mut sink: W,
    name: &LocalPath,
    progress: &Progress,
) -> Result<W> {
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
