//! Work on trees that touches no local file.

use std::collections::HashSet;

use futures::{TryStreamExt, future};
use plait_client::{Attrs, Bytes, Kind, Path, Prepared, Reader, Session, Stat};
use plait_model::Change;
use plait_model::path::ancestors;

use crate::batch::{self, AT_ONCE, Work, blocking};
use crate::extras::Source;
use crate::merge::{Admitted, Merge, Small, start_dir};
use crate::{Error, Options, Progress, Result, compare};

/// Copies `top`, as `view` shows it, to `to` in the session's container.
pub async fn copy_between(
    view: &Reader,
    top: Stat,
    session: &Session,
    to: &Path,
    options: Options,
    progress: &Progress,
) -> Result<()> {
    let (from, session) = (&top.path.clone(), &session.in_order());
    let merge = &Merge::new(session, to, top.kind, Source::Remote(view, from), options).await?;
    let to = merge.top();
    let target = |stat: &Stat| {
        let path = stat.path.below(from).map_or(Ok(to.clone()), |rest| to.join(rest));
        path.map_err(|error| Error::Remote(error.into()))
    };
    let copy_stream = async |stat: Stat| {
        let path = target(&stat)?;
        let file = merge.admit_one(&path, stat.attrs()).await?;
        if merge.has(&file, stat.size, compare::stored(view, &stat.path)).await {
            return Ok(());
        }
        let (mut chunks, mut upload) = (view.download(&stat.path, 0, None).await?.chunks, session.upload());
        while let Some(chunk) = chunks.try_next().await? {
            progress.add_bytes(chunk.len());
            upload.write(chunk).await?;
        }
        session.carry_on_from(view.session()).await?;
        merge.commit(upload, &path, file.attrs).await
    };
    let copy = |work: Work<Stat>| async {
        match work {
            Work::Batch(mut batch) => {
                // An implicit directory stays implicit, and a container's root has no record.
                batch.retain(|stat| stat.last.is_some() && !(to.is_root() && stat.path == *from));
                let files = batch::fetch(view, batch).await?.into_iter();
                session.carry_on_from(view.session()).await?;
                let files = files.map(|(stat, data)| Ok((target(&stat)?, stat.attrs(), data)));
                put_batch(merge, files.collect::<Vec<_>>(), progress).await
            }
            Work::Stream(stat) => progress.settle(copy_stream(stat).await),
        }
    };
    batch::divide_pages(batch::list_tree(view, top, progress)?)
        .try_for_each_concurrent(AT_ONCE, copy)
        .await?;
    session.carry_on_from(view.session()).await?;
    if options.is_rollback {
        reset_once_implicit(view, session, to).await?;
    }
    merge.finish(progress).await?;
    progress.finish()
}

/// Gives the default mode, and no metadata, to the directories at and below `top` that had no record in the `past`.
async fn reset_once_implicit(past: &Reader, session: &Session, top: &Path) -> Result<()> {
    let (mut listing, mut page) =
        (session.latest().list(top, true)?, session.latest().stat_many([top]).await?);
    while !page.is_empty() {
        let dirs = Vec::from_iter(page.into_iter().flatten().filter(|it| it.is_dir() && it.last.is_some()));
        let earlier = past.stat_many(Vec::from_iter(dirs.iter().map(|dir| dir.path.clone()))).await?;
        for (now, then) in dirs.into_iter().zip(earlier) {
            if let Some(then) = then.filter(|then| then.last.is_none())
                && (then.mode, &then.meta) != (now.mode, &now.meta)
            {
                start_dir(session, &now.path, Attrs { mtime: None, ..then.attrs() }, Some(&now))
                    .await?
                    .await?;
            }
        }
        page = listing.next_page().await?.into_iter().map(Some).collect();
    }
    Ok(())
}

/// Takes and compresses `files` on another thread, makes the directories among them, and then puts the others.
pub(crate) async fn put_batch(
    merge: &Merge<'_>,
    files: impl IntoIterator<Item = Result<(Path, Attrs, Bytes)>> + Send + 'static,
    progress: &Progress,
) -> Result<()> {
    let prepare = |(path, attrs, data): (_, _, Bytes)| (path, attrs, data.clone(), Prepared::new(data));
    let taken: Vec<_> = blocking(move || files.into_iter().map(|file| file.map(prepare)).collect()).await;
    let (mut wanted, mut files) = (Vec::new(), Vec::new());
    for file in taken {
        match file {
            Ok((path, attrs, data, prepared)) => {
                wanted.push((path.clone(), attrs));
                files.push((path, data, prepared));
            }
            Err(error) => progress.settle(Err(error))?,
        }
    }
    let admitted = merge.admit(wanted).await?;
    let are_there =
        merge.has_each(admitted.iter().zip(files.iter().map(|(_, data, _)| data)).collect()).await;
    let (mut dirs, mut small) = (Vec::new(), Vec::new());
    for (((path, data, prepared), file), is_there) in files.into_iter().zip(admitted).zip(are_there) {
        match file {
            Ok(file) if merge.postpones(&file, &data).await? => {}
            Ok(file) if file.hides_file() => {}
            Ok(Admitted { attrs, old }) if attrs.kind == Kind::Directory => {
                dirs.push(start_dir(merge.session, &path, attrs, old.as_ref()).await?)
            }
            Ok(Admitted { attrs, .. }) if !is_there => small.push(Small { path, attrs, data, prepared }),
            outcome => progress.settle(outcome.map(drop))?,
        }
    }
    for pending in dirs {
        progress.settle(pending.await.map_err(Into::into))?;
    }
    merge.put_small(small, progress).await
}

/// Deletes `top` and all that one view shows below it. Each deletion is atomic, and the whole is not.
pub async fn remove_tree(session: &Session, top: &Path, progress: &Progress) -> Result<()> {
    let mut listing = session.latest().list(top, true)?;
    let mut page = listing.next_page().await?;
    let delete = async |paths: Vec<Path>| {
        let mut queued = Vec::with_capacity(paths.len());
        for path in paths {
            queued.push(session.start_change(path, Change::Delete).await?);
        }
        future::try_join_all(queued).await
    };
    let (mut dirs, mut implicit) = (HashSet::new(), Vec::new());
    while !page.is_empty() {
        for stat in &page {
            let above = ancestors(stat.path.as_bytes()).filter_map(|dir| Path::file(dir).ok());
            implicit.extend(above.take_while(|dir| dir.below(top).is_some() && dirs.insert(dir.clone())));
            dirs.extend(stat.is_dir().then(|| stat.path.clone()));
        }
        let paths = page.into_iter().map(|stat| stat.path).collect();
        let (deleted, next) = futures::try_join!(delete(paths), listing.next_page())?;
        deleted.into_iter().try_for_each(|()| progress.settle(Ok(())))?;
        page = next;
    }
    // By these records a mount tells such a directory from its successor.
    delete(implicit).await?;
    if !top.is_root() {
        session.delete_unseen(top.clone()).await?;
    }
    Ok(())
}
