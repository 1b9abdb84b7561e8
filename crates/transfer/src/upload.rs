//! From local files into a container.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path as LocalPath, PathBuf};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use plait_client::{Attrs, Bytes, Kind, Meta, Path, Session, Upload};
use tokio::io::{AsyncRead, AsyncReadExt};
use walkdir::WalkDir;

use crate::batch::{self, AT_ONCE, Work, blocking};
use crate::extras::Source;
use crate::merge::Merge;
use crate::remote::put_batch;
use crate::{Error, Options, Progress, Result, compare, metadata};

/// How many entries the walk finds at a time.
const STRIDE: usize = 1024;
const READ: usize = 1 << 20;

struct Entry {
    local: PathBuf,
    path: Path,
    attrs: Attrs,
    size: u64,
}

/// Copies the local file or directory `from` to `to`. Of all symbolic links, only `from` is followed.
pub async fn upload(
    session: &Session,
    from: &LocalPath,
    to: &Path,
    options: Options,
    progress: &Progress,
) -> Result<()> {
    // What is still under way after a refusal must not be sent, and meet the next call.
    let session = &session.in_order();
    let status = tokio::fs::metadata(from).await.map_err(Error::at(from))?;
    let kind = if status.is_dir() { Kind::Directory } else { Kind::File };
    let merge = &Merge::new(session, to, kind, Source::Local(from), options).await?;
    let (root, top, notes) = (from.to_owned(), merge.top().clone(), progress.clone());
    if !status.is_dir() {
        // A pipe or a device that is named outright is read to its end.
        let attrs =
            if status.is_file() { attrs(Kind::File, from, &status, progress) } else { Attrs::default() };
        progress
            .settle(put_stream(merge, Entry { local: root, path: top, attrs, size: 0 }, progress).await)?;
        return progress.finish();
    }
    let walk = WalkDir::new(from.join("")).min_depth(usize::from(top.is_root())).into_iter();
    let walk = walk.map(move |found| match found {
        Ok(found) => describe(found.into_path(), &root, &top, &notes),
        Err(error) => {
            let path = error.path().unwrap_or(&root).into();
            Err(Error::Local { path, cause: error.into_io_error().unwrap_or(io::ErrorKind::Other.into()) })
        }
    });
    let strides = stream::unfold(walk, |mut walk| {
        blocking(move || {
            let entries: Vec<_> = walk.by_ref().take(STRIDE).collect();
            (!entries.is_empty()).then_some((entries, walk))
        })
    });
    let size = |entry: &Result<Entry>| entry.as_ref().map_or(0, |entry| entry.size);
    let work = strides.flat_map(|entries| stream::iter(batch::divide(entries, size))).map(Ok);
    work.try_for_each_concurrent(AT_ONCE, |work| async {
        match work {
            Work::Batch(batch) => {
                put_batch(merge, batch.into_iter().map(|entry| read(entry?)), progress).await
            }
            Work::Stream(entry) => progress.settle(put_stream(merge, entry?, progress).await),
        }
    })
    .await?;
    merge.finish(progress).await?;
    progress.finish()
}

fn describe(local: PathBuf, root: &LocalPath, top: &Path, progress: &Progress) -> Result<Entry> {
    let metadata = fs::symlink_metadata(&local).map_err(Error::at(&local))?;
    let (kind, size) = match metadata.file_type() {
        kind if kind.is_file() => (Kind::File, metadata.len()),
        kind if kind.is_dir() => (Kind::Directory, 0),
        kind if kind.is_symlink() => (Kind::Symlink, 0),
        kind if kind.is_fifo() => (Kind::Fifo, 0),
        _ => return Err(Error::at(&local)(io::Error::other("a socket or a device cannot be copied"))),
    };
    let path = match local.strip_prefix(root).expect("the walk stays below its root").as_os_str().as_bytes() {
        [] => top.clone(),
        rest => top.join(rest).map_err(plait_client::Error::from)?,
    };
    Ok(Entry { attrs: attrs(kind, &local, &metadata, progress), local, path, size })
}

fn attrs(kind: Kind, local: &LocalPath, status: &Metadata, progress: &Progress) -> Attrs {
    let mtime = metadata::mtime(status);
    let meta = if kind == Kind::Symlink { Ok(Meta::new()) } else { metadata::read(local) };
    let meta = meta.map_err(|cause| progress.note_stripped(Error::at(local)(cause))).unwrap_or_default();
    Attrs { kind, mode: Some((status.mode() & 0o7777) as u16), mtime: Some(mtime), meta }
}

fn read(Entry { local, path, attrs, .. }: Entry) -> Result<(Path, Attrs, Bytes)> {
    let data = match attrs.kind {
        Kind::File => fs::read(&local),
        Kind::Symlink => fs::read_link(&local).map(|target| target.into_os_string().into_vec()),
        Kind::Directory | Kind::Fifo | Kind::Socket => Ok(Vec::new()),
    };
    Ok((path, attrs, data.map_err(Error::at(&local))?.into()))
}

async fn put_stream(merge: &Merge<'_>, entry: Entry, progress: &Progress) -> Result<()> {
    let admitted = merge.admit_one(&entry.path, entry.attrs).await?;
    if merge.has(&admitted, entry.size, compare::local(&entry.local)).await {
        return Ok(());
    }
    let file = tokio::fs::File::open(&entry.local).await.map_err(Error::at(&entry.local))?;
    let staged = stage(merge.session, file, &entry.local, progress).await?;
    merge.commit(staged, &entry.path, admitted.attrs).await
}

/// Reads `source` to its end into one write, which the caller commits. Errors call the source `name`.
pub async fn stage(
    session: &Session,
    mut source: impl AsyncRead + Unpin,
    name: &LocalPath,
    progress: &Progress,
) -> Result<Upload> {
    let (mut upload, mut data) = (session.upload(), Vec::new());
    loop {
        // The next part is read while this one is sent.
        let (mut next, mut part) = (Vec::with_capacity(READ), (&mut source).take(READ as u64));
        let reading = part.read_to_end(&mut next).map_err(Error::at(name));
        let (len, ()) = futures::try_join!(reading, upload.write(data.into()).err_into())?;
        progress.add_bytes(len);
        if len < READ {
            upload.write(next.into()).await?;
            return Ok(upload);
        }
        data = next;
    }
}
