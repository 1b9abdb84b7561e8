//! Beginning a multipart upload, giving it parts, and aborting it.

use futures::TryFutureExt;
use plait_client::{Attrs, Bytes, Kind, Write};
use s3s::dto::*;
use s3s::{S3Request, S3Response};

use super::copy::Source;
use super::reply;
use crate::bucket::{Bucket, replaced_by, tombstone};
use crate::checksum::{Algorithm, with_checksum};
use crate::error::{Result, ensure, error};
use crate::key::Key;
use crate::metadata;
use crate::object::{Digests, timestamp};
use crate::receive::{Expected, stated_len};
use crate::sessions::WriteSession;
use crate::uploads::{self, MOST_PARTS, Upload, UploadId, no_such_upload};
use crate::xml;

pub async fn create(
    bucket: Bucket<'_>,
    request: S3Request<CreateMultipartUploadInput>,
) -> Result<S3Response<CreateMultipartUploadOutput>> {
    let S3Request { input, headers, .. } = request;
    let (key, meta) = (Key::parse(&input.key)?, metadata::from_request(&headers, input.metadata)?);
    key.kind_for(1)?;
    let algorithm = input.checksum_algorithm.map(|name| Algorithm::parse(name.as_str())).transpose()?;
    let is_of_bytes = match (input.checksum_type.as_ref().map(ChecksumType::as_str), algorithm) {
        (None, _) => algorithm == Some(Algorithm::Crc64Nvme),
        (Some(ChecksumType::FULL_OBJECT), Some(algorithm)) if algorithm.crc().is_some() => true,
        (Some(ChecksumType::COMPOSITE), Some(algorithm)) if algorithm != Algorithm::Crc64Nvme => false,
        _ => return Err(error!(InvalidRequest, "the checksum's type does not go with its algorithm")),
    };
    let writer = bucket.writer(0).await?;
    let id = UploadId::new(writer.session.site_time().await?);
    let upload = Upload { key: input.key.clone(), meta, algorithm, is_of_bytes };
    let checksum_type = upload.checksum_type();
    let (attrs, key) = (Attrs { meta: upload.into_record(bucket.site()), ..Attrs::default() }, &key);
    let admit = |_, seen| async move { replaced_by(&seen, key).map(drop) };
    let put = |()| writer.session.put_with(id.record(), Bytes::new(), attrs).err_into();
    bucket.change(&writer, key, &[], admit, put).await?;
    reply(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: xml::echo(input.key),
        upload_id: Some(id.as_str().into()),
        checksum_algorithm: algorithm.map(Algorithm::name),
        checksum_type,
        ..Default::default()
    })
}

/// Where a part goes.
struct Slot<'a> {
    bucket: &'a Bucket<'a>,
    key: &'a str,
    id: UploadId,
    number: i32,
}

impl<'a> Slot<'a> {
    fn new(bucket: &'a Bucket<'a>, key: &'a str, id: &str, number: i32) -> Result<Self> {
        ensure!((1..=MOST_PARTS).contains(&number), InvalidArgument, "parts are numbered 1 to {MOST_PARTS}");
        Ok(Self { bucket, key, id: UploadId::parse(id)?, number })
    }

    async fn upload(&self) -> Result<Upload> {
        match self.id.find(&self.bucket.reader.fresh(&tombstone()).await?, self.key).await? {
            Some(upload) => Ok(upload),
            None => Err(self.bucket.lacks(no_such_upload()).await),
        }
    }

    /// The upload may have ended while the bytes came.
    async fn fill(
        &self,
        writer: &WriteSession,
        staged: plait_client::Upload,
        digests: &Digests,
    ) -> Result<Timestamp> {
        futures::try_join!(self.upload(), async { Ok(writer.catch_up().await?) })?;
        // The object may turn out to be private.
        let attrs = Attrs {
            mode: Some(0o600),
            ..digests.attrs(Kind::File, uploads::written_at(self.bucket.site()), None)
        };
        let pending = staged.commit(self.id.part(self.number), Write::Put(attrs)).await?;
        let written = timestamp(pending.key().time);
        pending.await?;
        Ok(writer.publish().await.map(|()| written)?)
    }
}

pub async fn put_part(
    bucket: Bucket<'_>,
    request: S3Request<UploadPartInput>,
) -> Result<S3Response<UploadPartOutput>> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let slot = Slot::new(&bucket, &input.key, &input.upload_id, input.part_number)?;
    let (len, mut expected) = (stated_len(input.content_length, &headers)?, Expected::of(&headers)?);
    let writer = bucket.writer(len).await?;
    if let Some(algorithm) = slot.upload().await?.algorithm {
        expected.require(algorithm)?;
    }
    let mut staged = writer.session.upload();
    let digests = expected.receive(&mut staged, (input.body, len), trailing_headers).await?;
    slot.fill(&writer, staged, &digests).await?;
    reply(with_checksum!(digests.checksum, UploadPartOutput { e_tag: digests.etag(), ..Default::default() }))
}

/// The bytes are read and stored again, since the part needs an MD5 of its own.
pub async fn copy_part(
    bucket: Bucket<'_>,
    request: S3Request<UploadPartCopyInput>,
) -> Result<S3Response<UploadPartCopyOutput>> {
    let S3Request { input, headers, .. } = request;
    let slot = Slot::new(&bucket, &input.key, &input.upload_id, input.part_number)?;
    let algorithm = slot.upload().await?.algorithm;
    let source = Source::find(&bucket, &input.copy_source, &headers).await?;
    let size = source.object.stat.size;
    let span = match input.copy_source_range.as_deref().map(Range::parse) {
        None => 0..size,
        Some(Ok(Range::Int { first, last: Some(last) })) => first..last + 1,
        Some(_) => return Err(error!(InvalidArgument, "the source's range must be bytes=FIRST-LAST")),
    };
    ensure!(span.end <= size, InvalidRange, "the source has {size} bytes");
    let writer = bucket.writer(span.end - span.start).await?;
    let mut staged = writer.session.upload();
    let source_mode = Some(source.object.stat.mode);
    let digests = Digests { source_mode, ..source.stage(&mut staged, span, algorithm).await? };
    let last_modified = Some(slot.fill(&writer, staged, &digests).await?);
    let result = CopyPartResult { e_tag: digests.etag(), last_modified, ..Default::default() };
    reply(UploadPartCopyOutput {
        copy_part_result: Some(with_checksum!(digests.checksum, result)),
        ..Default::default()
    })
}

pub async fn abort(
    bucket: Bucket<'_>,
    request: S3Request<AbortMultipartUploadInput>,
) -> Result<S3Response<AbortMultipartUploadOutput>> {
    let writer = bucket.writer(0).await?;
    bucket.existing().await?;
    let id = UploadId::parse(&request.input.upload_id)?;
    let (id, key) = (&id, &request.input.key);
    let find = |view| async move { id.find(&view, key).await?.ok_or_else(no_such_upload) };
    writer.change(&[id.claim()], find, |_| id.delete(&writer)).await?;
    reply(AbortMultipartUploadOutput::default())
}
