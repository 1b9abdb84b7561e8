//! Reads and writes of many names that a caller lists, each in a few round trips.
//!
//! A write of a list has the effect of its items one after another, or changes nothing and says so. The caller then
//! makes them one by one, and so learns which is refused.

use std::collections::{BTreeMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use plait_client::{
    Attrs, Bytes, Claim, Hold, Kind, Last, Place, Purpose, Reader, Result, Session, Stat, Write, is_refusal,
};
use plait_model::Change;
use plait_model::path::ancestors;

/// How many requests are under way at once.
const AT_ONCE: usize = 32;

/// The bytes of each name from an offset, up to a length. The view must be fixed.
pub async fn read_ranges(view: &Reader, ranges: &[(&[u8], u64, Option<u64>)]) -> Result<Vec<Result<Bytes>>> {
    let mut alike = BTreeMap::<_, Vec<usize>>::new();
    for (number, &(_, offset, len)) in ranges.iter().enumerate() {
        alike.entry((offset, len)).or_default().push(number);
    }
    let read = |((offset, len), numbers): (_, Vec<usize>)| async move {
        let names: Vec<_> = numbers.iter().map(|&number| ranges[number].0.to_vec()).collect();
        Ok::<_, plait_client::Error>(numbers.into_iter().zip(view.fetch_many(names, offset, len).await?))
    };
    let found: Vec<_> = stream::iter(alike).map(read).buffer_unordered(AT_ONCE).try_collect().await?;
    let in_order = BTreeMap::from_iter(found.into_iter().flatten()).into_values();
    Ok(in_order.map(|content| Ok(content?.data)).collect())
}

/// Puts files in order, none more open to others than what it replaces, and makes the directories that are missing.
/// Whether it did.
pub async fn save_all(session: &Session, entries: Vec<(Bytes, Attrs, Bytes)>) -> Result<bool> {
    let targets: Vec<_> = entries.iter().map(|(name, attrs, _)| (&name[..], attrs.kind)).collect();
    let Some((claim, places)) = places(session, &targets).await? else { return Ok(false) };
    let puts = places.into_iter().zip(entries).map(|(place, (_, attrs, data))| (place, attrs, data));
    release_after(claim, put_all(session, puts.collect()).await.map(|()| true)).await
}

/// Copies what each source leads to at the fixed `view`, in any order, and dates the copies now. For a directory it only
/// makes one. Whether it did.
pub async fn copy_all(
    session: &Session,
    view: &Reader,
    sources: &[&[u8]],
    targets: &[&[u8]],
) -> Result<bool> {
    let found = unless_refused(view.find_many(sources, Last::Follow).await)?;
    let Some(Ok(sources)) = found.map(Result::<Vec<_>>::from_iter) else { return Ok(false) };
    let targets: Vec<_> = targets.iter().zip(&sources).map(|(&name, source)| (name, source.kind)).collect();
    let Some((claim, places)) = places(session, &targets).await? else { return Ok(false) };
    release_after(claim, copy_to(session, view, sources, places).await).await
}

async fn copy_to(session: &Session, view: &Reader, sources: Vec<Stat>, places: Vec<Place>) -> Result<bool> {
    let read: HashSet<_> = sources.iter().map(|source| &source.path).collect();
    if places.iter().any(|place| read.contains(&place.path)) {
        return Ok(false);
    }
    let (dirs, files): (Vec<_>, Vec<_>) =
        sources.into_iter().zip(places).partition(|(source, _)| source.is_dir());
    let dir = Attrs { kind: Kind::Directory, ..Attrs::default() };
    put_all(session, dirs.into_iter().map(|(_, place)| (place, dir.clone(), Bytes::new())).collect()).await?;
    // What is still under way after a refusal must not be sent, and meet the next call.
    let session = session.in_order();
    let copies: Vec<_> =
        files.into_iter().map(|(source, place)| session.copy_as_new(view, source.path, place)).collect();
    stream::iter(copies).buffer_unordered(AT_ONCE).try_collect().await.map(|()| true)
}

async fn put_all(session: &Session, puts: Vec<(Place, Attrs, Bytes)>) -> Result<()> {
    let (session, mut queued) = (session.in_order(), Vec::new());
    for (place, attrs, data) in puts {
        if attrs.kind != Kind::Directory {
            queued.push(session.start(&place.path, Write::Put(place.narrow(attrs)), data).await?);
        } else if place.stat.is_none() {
            queued.push(session.start_change(&place.path, Change::set_dir(attrs, None)).await?);
        }
    }
    for pending in queued {
        pending.await?;
    }
    Ok(())
}

/// The writes stand whatever has become of their claim.
async fn release_after<T>(claim: Claim, outcome: Result<T>) -> Result<T> {
    match outcome {
        Ok(done) => claim.release_acknowledged().await.or(Ok(())).map(|()| done),
        Err(error) => Err(claim.give_up(error).await),
    }
}

fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_refusal(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Where each belongs, under a claim. `None` if one is refused, or if a file among them is in another's way.
async fn places(session: &Session, targets: &[(&[u8], Kind)]) -> Result<Option<(Claim, Vec<Place>)>> {
    let purpose = |kind| if kind == Kind::Directory { Purpose::Directory } else { Purpose::File };
    let wanted = Vec::from_iter(targets.iter().map(|&(name, kind)| (name, purpose(kind), Hold::Shared)));
    let Some((claim, places)) = unless_refused(session.claim_places(&wanted).await)? else { return Ok(None) };
    let (dirs, files): (Vec<_>, Vec<_>) =
        places.iter().zip(targets).partition(|(_, it)| it.1 == Kind::Directory);
    let taken: HashSet<_> = files.iter().map(|(file, _)| file.path.as_bytes()).collect();
    let is_blocked = |dir: &[u8]| ancestors(dir).chain([dir]).any(|path| taken.contains(path));
    if taken.len() < files.len() || dirs.iter().any(|(dir, _)| is_blocked(dir.path.as_bytes())) {
        return release_after(claim, Ok(None)).await;
    }
    Ok(Some((claim, places)))
}
