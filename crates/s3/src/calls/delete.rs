//! Deleting one object, or many.

use std::collections::BTreeSet;

use futures::future::join_all;
use plait_client::{Path, Reader, Removal, Stat};
use plait_model::path::ancestors;
use s3s::dto::{self, *};
use s3s::{S3Request, S3Response};

use super::{flush_if_asked, reply};
use crate::body::Receipt;
use crate::bucket::{self, Bucket, hold_for, record_at};
use crate::conditions::Conditions;
use crate::error::{Error, Result, ensure};
use crate::key::{Key, is_marker};
use crate::receive::Expected;
use crate::sessions::{Seen, WriteSession, records};
use crate::xml;

const MOST_KEYS: usize = 1000;
const CDATA: &[u8] = b"<![CDATA[";

enum Deletion {
    Nothing,
    /// An earlier put may still be on its way, from another site or from a request that failed.
    AnyFile,
    /// It spares what another site has put there meanwhile.
    Only(Box<Removal>),
}

/// As in S3, a missing object is no error. A directory that is no object goes only if it is empty.
async fn decide(view: &Reader, seen: &Seen, key: &Key, conditions: &Conditions) -> Result<Deletion> {
    let old = record_at(seen, key)?;
    if !key.is_dir && !conditions.bind_writes() {
        return Ok(if old.is_some_and(Stat::is_dir) { Deletion::Nothing } else { Deletion::AnyFile });
    }
    let object = bucket::find(view, key).await?;
    conditions.check(object.as_ref())?;
    let is_bare_dir = key.is_dir && old.is_some_and(Stat::is_dir);
    if object.is_none()
        && (!is_bare_dir || view.list(&key.path, true)?.resume(None, 1).next().await?.is_some())
    {
        return Ok(Deletion::Nothing);
    }
    Ok(view.removal_of(&key.path).await?.map_or(Deletion::Nothing, |removal| Deletion::Only(removal.into())))
}

async fn delete(
    bucket: &Bucket<'_>,
    writer: &WriteSession,
    key: &Key,
    conditions: &Conditions,
) -> Result<()> {
    let write = |deletion| async move {
        match deletion {
            Deletion::Nothing => Ok(()),
            Deletion::AnyFile => Ok(writer.session.delete_file(&key.path).await?),
            Deletion::Only(removal) => Ok(removal.start(&writer.session).await?.await?),
        }
    };
    let decide = |view, seen| async move { Box::pin(decide(&view, &seen, key, conditions)).await };
    bucket.change(writer, key, &[hold_for(key, conditions)], decide, write).await
}

/// A client that deletes a tree names its directories too, with or without a `/`. Those that are empty by now go, the
/// innermost first.
async fn delete_emptied(bucket: &Bucket<'_>, writer: &WriteSession, deleted: &BTreeSet<Path>) -> Result<()> {
    let above =
        deleted.iter().flat_map(|path| ancestors(path.as_bytes())).filter_map(|dir| Path::file(dir).ok());
    let dirs: BTreeSet<_> = above.filter(|dir| deleted.contains(dir)).collect();
    if dirs.is_empty() {
        return Ok(());
    }
    let seen = records(&writer.session.latest(), dirs.iter().cloned().collect()).await?;
    for path in dirs.into_iter().rev() {
        if seen.get(&path).is_some_and(|dir| dir.is_dir() && !is_marker(dir)) {
            delete(bucket, writer, &Key { path, is_dir: true }, &Conditions::default()).await?;
        }
    }
    Ok(())
}

pub async fn one(
    bucket: Bucket<'_>,
    request: S3Request<DeleteObjectInput>,
) -> Result<S3Response<DeleteObjectOutput>> {
    let (key, writer) = (Key::parse(&request.input.key)?, bucket.writer(0).await?);
    delete(&bucket, &writer, &key, &Conditions::of(&request.headers)).await?;
    flush_if_asked(&request.headers, &writer).await?;
    reply(DeleteObjectOutput::default())
}

async fn delete_listed(bucket: &Bucket<'_>, writer: &WriteSession, object: &ObjectIdentifier) -> Result<()> {
    ensure!(
        object.version_id.as_deref().is_none_or(|id| id == "null"),
        NotImplemented,
        "objects have no versions"
    );
    let is_by_etag = object.size.is_none() && object.last_modified_time.is_none();
    ensure!(is_by_etag, NotImplemented, "only an ETag can be a delete's condition");
    let matches = object.e_tag.as_ref().map(|etag| etag.value().into());
    delete(bucket, writer, &Key::parse(&object.key)?, &Conditions { matches, ..Conditions::default() }).await
}

pub async fn many(
    bucket: Bucket<'_>,
    request: S3Request<DeleteObjectsInput>,
) -> Result<S3Response<DeleteObjectsOutput>> {
    let posted = request.extensions.get::<Receipt>().map(Receipt::take_posted).unwrap_or_default();
    Expected::of(&request.headers)?.verify(&posted)?;
    // `s3s` drops such a section, which would leave another object's key.
    ensure!(
        !posted.windows(CDATA.len()).any(|it| it == CDATA),
        NotImplemented,
        "write keys without CDATA sections"
    );
    let Delete { objects, quiet } = request.input.delete;
    let is_xml = objects.iter().all(|object| xml::can_carry(&object.key));
    ensure!(is_xml, MalformedXML, "XML cannot carry a control character, so give that key to DeleteObject");
    ensure!(objects.len() <= MOST_KEYS, MalformedXML, "one request may delete {MOST_KEYS} keys");
    let writer = bucket.writer(0).await?;
    bucket.existing().await?;
    let deletes: Vec<_> = objects.iter().map(|object| delete_listed(&bucket, &writer, object)).collect();
    let (outcomes, mut deleted, mut errors) = (join_all(deletes).await, Vec::new(), Vec::new());
    let gone = objects.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
    let gone = gone.filter_map(|(object, _)| Some(Key::parse(&object.key).ok()?.path)).collect();
    delete_emptied(&bucket, &writer, &gone).await?;
    for (ObjectIdentifier { key, version_id, .. }, outcome) in objects.into_iter().zip(outcomes) {
        match outcome {
            Ok(()) if quiet == Some(true) => {}
            Ok(()) => deleted.push(DeletedObject { key: Some(key), version_id, ..Default::default() }),
            Err(Error(error)) => {
                let (code, message) = (Some(error.code().as_str().into()), error.message().map(Into::into));
                errors.push(dto::Error { key: Some(key), version_id, code, message });
            }
        }
    }
    flush_if_asked(&request.headers, &writer).await?;
    reply(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
}
