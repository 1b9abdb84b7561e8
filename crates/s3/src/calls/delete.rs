//! Deleting one object, or many.

use futures::future::join_all;
use plait_model::Change;
use s3s::dto::{self, *};
use s3s::{S3Request, S3Response};

use super::{flush_if_asked, reply};
use crate::body::Receipt;
use crate::bucket::{Bucket, Ordering, record_at};
use crate::conditions::Conditions;
use crate::error::{Error, Result, ensure};
use crate::key::{Key, is_marker};
use crate::receive::Expected;
use crate::sessions::{Seen, WriteSession};
use crate::xml;

const MOST_KEYS: usize = 1000;

/// As in S3, a missing object is no error. A directory that is no object goes only if it is empty.
async fn delete(
    bucket: &Bucket<'_>,
    (writer, seen): (&WriteSession, &Seen),
    key: &Key,
    conditions: &Conditions,
) -> Result<()> {
    let applies = match record_at(seen, key)? {
        // An earlier put may still be on its way, from another site or from a request that failed.
        None => !key.is_dir,
        Some(old) if key.is_dir && old.is_dir() && !is_marker(old) => {
            bucket.reader.latest().list(&key.path, true)?.resume(None, 1).next().await?.is_none()
        }
        Some(old) => old.is_dir() == key.is_dir,
    };
    if !applies {
        return conditions.check(None);
    }
    let ordering = Ordering::of(writer, key, conditions).await?;
    let start = writer.session.start_change(&key.path, Change::Delete);
    bucket.change(writer, (key, ordering), start).await.map(drop)
}

pub async fn one(
    bucket: Bucket<'_>,
    request: S3Request<DeleteObjectInput>,
) -> Result<S3Response<DeleteObjectOutput>> {
    let (key, writer) = (Key::parse(&request.input.key)?, bucket.writer(0).await?);
    let seen = bucket.prepare(&writer, &[&key]).await?;
    delete(&bucket, (&writer, &seen), &key, &Conditions::of(&request.headers)).await?;
    flush_if_asked(&request.headers, &writer).await?;
    reply(DeleteObjectOutput::default())
}

async fn delete_listed(
    bucket: &Bucket<'_>,
    prepared: (&WriteSession, &Seen),
    object: &ObjectIdentifier,
) -> Result<()> {
    ensure!(
        object.version_id.as_deref().is_none_or(|id| id == "null"),
        NotImplemented,
        "objects have no versions"
    );
    let is_by_etag = object.size.is_none() && object.last_modified_time.is_none();
    ensure!(is_by_etag, NotImplemented, "only an ETag can be a delete's condition");
    let matches = object.e_tag.as_ref().map(|etag| etag.value().into());
    delete(bucket, prepared, &Key::parse(&object.key)?, &Conditions { matches, ..Conditions::default() })
        .await
}

pub async fn many(
    bucket: Bucket<'_>,
    request: S3Request<DeleteObjectsInput>,
) -> Result<S3Response<DeleteObjectsOutput>> {
    let posted = request.extensions.get::<Receipt>().map(Receipt::take_posted).unwrap_or_default();
    Expected::of(&request.headers)?.verify(&posted)?;
    let Delete { objects, quiet } = request.input.delete;
    let is_xml = objects.iter().all(|object| xml::can_carry(&object.key));
    ensure!(is_xml, MalformedXML, "XML cannot carry a control character, so give that key to DeleteObject");
    ensure!(objects.len() <= MOST_KEYS, MalformedXML, "one request may delete {MOST_KEYS} keys");
    let keys: Vec<_> = objects.iter().filter_map(|object| Key::parse(&object.key).ok()).collect();
    let writer = bucket.writer(0).await?;
    let seen = bucket.prepare(&writer, &Vec::from_iter(&keys)).await?;
    let deletes: Vec<_> =
        objects.iter().map(|object| delete_listed(&bucket, (&writer, &seen), object)).collect();
    let (outcomes, mut deleted, mut errors) = (join_all(deletes).await, Vec::new(), Vec::new());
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
