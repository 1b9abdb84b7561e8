//! Putting an object in one request.

use plait_model::limits;
use s3s::dto::{PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Response};

use super::{flush_if_asked, reply};
use crate::bucket::{Bucket, start_put};
use crate::checksum::{Checksum, with_checksum};
use crate::conditions::Conditions;
use crate::error::Result;
use crate::key::Key;
use crate::metadata;
use crate::receive::{Expected, stated_len};

pub async fn put(
    bucket: Bucket<'_>,
    request: S3Request<PutObjectInput>,
) -> Result<S3Response<PutObjectOutput>> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let (key, len) = (Key::parse(&input.key)?, stated_len(input.content_length, &headers)?);
    let (kind, meta) = (key.kind_for(len)?, metadata::from_request(&headers, input.metadata)?);
    let (expected, writer) = (Expected::of(&headers)?, bucket.writer(len).await?);
    if len > limits::BLOCK as u64 {
        bucket.existing().await?;
    }
    let mut upload = writer.session.upload();
    let digests = expected.receive(&mut upload, (input.body, len), trailing_headers).await?;
    let target = (&key, &Conditions::of(&headers));
    bucket
        .put(&writer, target, |old| {
            start_put(&writer, upload, &key, digests.attrs(kind, meta, old.record.as_ref()), old)
        })
        .await?;
    flush_if_asked(&headers, &writer).await?;
    let checksum_type = digests.checksum.as_ref().map(Checksum::kind);
    let output = PutObjectOutput { e_tag: digests.etag(), checksum_type, ..Default::default() };
    reply(with_checksum!(digests.checksum, output))
}
