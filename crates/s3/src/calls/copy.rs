//! Copying an object. Within a bucket the copy names the same stored bytes.

use std::ops::Range;

use futures::TryStreamExt;
use futures::future::Either;
use hyper::HeaderMap;
use plait_client::{Attrs, Concatenation, Hold, Kind, Meta, Pending, Reader, Stat, Upload};
use plait_model::{Container, mode};
use s3s::dto::{CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopySource, MetadataDirective};
use s3s::{S3Request, S3Response};

use super::{flush_if_asked, reply};
use crate::bucket::{self, Bucket, Replaced, admit_put, start_put};
use crate::checksum::{Algorithm, Checksum, with_checksum};
use crate::conditions::Conditions;
use crate::error::{Result, ensure, error};
use crate::key::Key;
use crate::object::{Digests, Object, timestamp};
use crate::sessions::WriteSession;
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
        let (bucket, key) = (&bucket, &key);
        let find = |reader: Reader| async move {
            Self::at(bucket, key.clone(), reader.fixed().await?, headers).await
        };
        bucket.reader.fresh(&key.path).await?.whole(find).await
    }

    async fn at(bucket: &Bucket<'_>, key: Key, view: Reader, headers: &HeaderMap) -> Result<Self> {
        let Some(object) = bucket::find(&view, &key).await? else { return Err(bucket.lacks_key().await) };
        Conditions::of_copy_source(headers).check(Some(&object))?;
        // A copy is of the file, also if the key leads there through a link.
        Ok(Self { bucket: bucket.name.clone(), key, view, object: object.stat.into() })
    }

    /// Stores some of its bytes again.
    pub async fn stage(
        &self,
        upload: &mut Upload,
        span: Range<u64>,
        algorithm: Option<Algorithm>,
    ) -> Result<Digests> {
        let download = bucket::open(&self.view, &self.key, span.start, Some(span.end - span.start)).await?;
        let (_, chunks) = download.ok_or_else(|| error!(NoSuchKey, "the source has gone"))?;
        Ok(receive::stage(upload, chunks.err_into(), algorithm).await?.0)
    }
}

/// What a request asks for.
struct Request<'a> {
    bucket: &'a Bucket<'a>,
    key: Key,
    /// In the place of the source's.
    meta: Option<Meta>,
    algorithm: Option<Algorithm>,
}

/// A copy that only lacks its put.
struct Ready {
    bytes: Either<Concatenation, Upload>,
    kind: Kind,
    meta: Meta,
    digests: Digests,
    /// Of the source, if that is a file.
    mode: Option<u16>,
}

impl Request<'_> {
    /// Stages the bytes through `writer`, unless the copy can share them.
    async fn prepare(&self, source: Source, writer: &WriteSession) -> Result<Ready> {
        let Object { stat, digests, .. } = &source.object;
        let (kind, mut digests) =
            (self.key.kind_for(stat.size)?, Digests { upload: None, ..digests.clone() });
        let algorithm =
            self.algorithm.filter(|&new| digests.checksum.as_ref().is_none_or(|old| old.algorithm != new));
        let are_files = (kind, stat.kind) == (Kind::File, Kind::File);
        let shared = match source.bucket == self.bucket.name && algorithm.is_none() && are_files {
            true => source.view.concatenation(std::slice::from_ref(&stat.path)).await?,
            false => None,
        };
        let bytes = match shared {
            Some(shared) => Either::Left(shared),
            None => {
                // A staged block would make the container, and with it the bucket.
                self.bucket.existing().await?;
                let mut upload = writer.session.upload();
                digests.checksum =
                    source.stage(&mut upload, 0..stat.size, algorithm).await?.checksum.or(digests.checksum);
                Either::Right(upload)
            }
        };
        Ok(Ready {
            bytes,
            kind,
            digests,
            mode: are_files.then_some(stat.mode),
            meta: self.meta.clone().unwrap_or_else(|| source.object.into_meta()),
        })
    }
}

impl Ready {
    /// The copy is no more open to others than its source.
    fn attrs(&self, replaced: Option<&Stat>) -> Attrs {
        let attrs = self.digests.attrs(self.kind, self.meta.clone(), replaced);
        let narrowed =
            self.mode.map(|source| mode::narrow(attrs.mode.unwrap_or(self.kind.default_mode()), source));
        Attrs { mode: narrowed.or(attrs.mode), ..attrs }
    }

    async fn start(self, writer: &WriteSession, key: &Key, old: Replaced) -> plait_client::Result<Pending> {
        let attrs = self.attrs(old.record.as_ref());
        match self.bytes {
            Either::Left(shared) => shared.copy(&writer.session, &key.path, old.bind(attrs)).await,
            Either::Right(upload) => start_put(writer, upload, key, attrs, old).await,
        }
    }
}

pub async fn copy(
    bucket: Bucket<'_>,
    request: S3Request<CopyObjectInput>,
) -> Result<S3Response<CopyObjectOutput>> {
    let (S3Request { input, headers, .. }, bucket) = (request, &bucket);
    let (key, headers, conditions) = (Key::parse(&input.key)?, &headers, &Conditions::of(&headers));
    let algorithm = input.checksum_algorithm.map(|name| Algorithm::parse(name.as_str())).transpose()?;
    let source = Source::find(bucket, &input.copy_source, headers).await?;
    let is_beside = source.bucket == bucket.name;
    let meta = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
        Some(MetadataDirective::REPLACE) => Some(metadata::from_request(headers, input.metadata)?),
        Some(MetadataDirective::COPY) | None => {
            let changes = !is_beside || source.key != key || algorithm.is_some();
            ensure!(changes, InvalidRequest, "a copy of an object to itself must change its metadata");
            None
        }
        Some(other) => return Err(error!(InvalidArgument, "{other:?} is no metadata directive")),
    };
    let copy = &Request { bucket, key, meta, algorithm };
    let writer =
        &*bucket.writer(if is_beside && algorithm.is_none() { 0 } else { source.object.stat.size }).await?;
    let target @ (key, _) = (&copy.key, conditions);
    let (digests, written) = if is_beside && [&source.key.path, &source.object.stat.path].contains(&&key.path)
    {
        // It would bring the old bytes back over another's put, so it reads them again under its claim.
        let hold = if conditions.bind_writes() { Hold::Exclusive } else { Hold::Prompt };
        let admit = |view, seen| async move { admit_put(&view, &seen, target).await };
        let put = |mut old: Replaced| async move {
            let view = writer.session.view().await?;
            if old.condition.is_none() {
                old.condition = Some(view.seen(&key.path).await?.1);
            }
            let source = Source::at(bucket, source.key, view, headers).await?;
            let ready = copy.prepare(source, writer).await?;
            Ok((ready.digests.clone(), bucket::written(ready.start(writer, key, old)).await?))
        };
        Box::pin(bucket.change(writer, key, &[(key.path.clone(), hold)], admit, put)).await?
    } else {
        let ready = copy.prepare(source, writer).await?;
        (ready.digests.clone(), bucket.put(writer, target, |old| ready.start(writer, key, old)).await?)
    };
    flush_if_asked(headers, writer).await?;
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
