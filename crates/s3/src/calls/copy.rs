//! Copying an object. Within a bucket the copy names the same stored bytes.

use std::ops::Range;

use futures::TryStreamExt;
use hyper::HeaderMap;
use plait_client::{Kind, Reader, Upload, Write};
use plait_model::Container;
use s3s::dto::{CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopySource, MetadataDirective};
use s3s::{S3Request, S3Response};

use super::{flush_if_asked, reply};
use crate::bucket::{self, Bucket};
use crate::checksum::{Algorithm, Checksum, with_checksum};
use crate::conditions::Conditions;
use crate::error::{Result, ensure, error};
use crate::key::Key;
use crate::object::{Digests, Object, timestamp};
use crate::{metadata, receive};

/// An object at a fixed view.
pub struct Source {
    bucket: Container,
    key: Key,
    view: Reader,
    pub object: Object,
}

impl Source {
    /// It is read with the rights of the user who copies.
    pub async fn find(target: &Bucket<'_>, source: &CopySource, headers: &HeaderMap) -> Result<Self> {
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(error!(NotImplemented, "access points are not supported"));
        };
        ensure!(
            version_id.as_deref().is_none_or(|id| id == "null"),
            NotImplemented,
            "objects have no versions"
        );
        let (bucket, key) = (target.sibling(bucket).await?, Key::parse(key)?);
        let view = bucket.reader.fresh().await?.fixed().await?;
        let Some(object) = bucket::find(&view, &key).await? else { return Err(bucket.lacks_key().await) };
        Conditions::of_copy_source(headers).check(Some(&object))?;
        Ok(Self { bucket: bucket.name, key, view, object })
    }

    /// Stores some of its bytes again.
    pub async fn stage(
        &self,
        upload: &mut Upload,
        span: Range<u64>,
        algorithm: Option<Algorithm>,
    ) -> Result<Digests> {
        let download = bucket::open(&self.view, &self.key, span.start, Some(span.end - span.start)).await?;
        let download = download.ok_or_else(|| error!(NoSuchKey, "the source has gone"))?;
        Ok(receive::stage(upload, download.chunks.err_into(), algorithm).await?.0)
    }
}

pub async fn copy(
    bucket: Bucket<'_>,
    request: S3Request<CopyObjectInput>,
) -> Result<S3Response<CopyObjectOutput>> {
    let S3Request { input, headers, .. } = request;
    let key = Key::parse(&input.key)?;
    let algorithm = input.checksum_algorithm.map(|name| Algorithm::parse(name.as_str())).transpose()?;
    let source = Source::find(&bucket, &input.copy_source, &headers).await?;
    let Object { stat, digests } = &source.object;
    let (kind, is_beside) = (key.kind_for(stat.size)?, source.bucket == bucket.name);
    let meta = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
        Some(MetadataDirective::REPLACE) => metadata::from_request(&headers, input.metadata)?,
        Some(MetadataDirective::COPY) | None => {
            let changes = !is_beside || source.key != key || algorithm.is_some();
            ensure!(changes, InvalidRequest, "a copy of an object to itself must change its metadata");
            stat.meta.clone()
        }
        Some(other) => return Err(error!(InvalidArgument, "{other:?} is no metadata directive")),
    };
    let mut digests = Digests { upload: None, ..digests.clone() };
    let algorithm = algorithm.filter(|&new| digests.checksum.as_ref().is_none_or(|old| old.algorithm != new));
    let shared = match is_beside && algorithm.is_none() && (kind, stat.kind) == (Kind::File, Kind::File) {
        true => source.view.concatenation(std::slice::from_ref(&stat.path)).await?,
        false => None,
    };

    let writer = bucket.writer(if shared.is_some() { 0 } else { stat.size }).await?;
    let (session, target) = (&writer.session, (&key, &Conditions::of(&headers)));
    let written = if let Some(shared) = shared {
        bucket
            .put(&writer, target, |old| shared.copy(session, &key.path, digests.attrs(kind, meta, old)))
            .await?
    } else {
        let mut upload = session.upload();
        digests.checksum =
            source.stage(&mut upload, 0..stat.size, algorithm).await?.checksum.or(digests.checksum);
        let put = |old: Option<&_>| Write::Put(digests.attrs(kind, meta, old));
        bucket.put(&writer, target, |old| upload.commit(&key.path, put(old))).await?
    };
    flush_if_asked(&headers, &writer).await?;
    let result = CopyObjectResult {
        e_tag: digests.etag(),
        last_modified: Some(timestamp(written.time)),
        checksum_type: digests.checksum.as_ref().map(Checksum::kind),
        ..Default::default()
    };
    reply(CopyObjectOutput {
        copy_object_result: Some(with_checksum!(digests.checksum, result)),
        ..Default::default()
    })
}
