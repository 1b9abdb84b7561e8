//! Completing a multipart upload. One atomic change gives the object its parts' stored bytes, and removes the upload.

use std::collections::BTreeMap;

use plait_client::{Hold, Kind};
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart};
use s3s::{S3Request, S3Response};

use super::{flush_if_asked, reply};
use crate::bucket::{self, Bucket, admit_put};
use crate::checksum::{Algorithm, Checksum, field, with_checksum};
use crate::conditions::Conditions;
use crate::error::{Result, ensure, error};
use crate::key::Key;
use crate::object::{Digests, Object};
use crate::sessions::{Seen, WriteSession};
use crate::uploads::{Upload, UploadId, no_such_upload};
use crate::xml;

/// Of all parts but the last, as in S3.
const SMALLEST_PART: u64 = 5 << 20;

struct Completion {
    id: UploadId,
    key: Key,
    conditions: Conditions,
    listed: Vec<CompletedPart>,
    checksum: Option<Checksum>,
    input: CompleteMultipartUploadInput,
}

/// Takes the parts that the request lists out of those that are stored.
fn select(listed: &[CompletedPart], stored: &mut BTreeMap<i32, Object>) -> Result<Vec<Object>> {
    let mut parts = Vec::new();
    for mut wanted in listed.iter().cloned() {
        let number = wanted.part_number.unwrap_or_default();
        let is_it = |part: &Object| {
            let own = part.digests.checksum.as_ref();
            let agrees = |algorithm| {
                let stated = field!(wanted, algorithm).take().map(|value| Checksum { algorithm, value });
                stated.is_none_or(|stated| Some(&stated) == own)
            };
            Algorithm::ALL.into_iter().all(agrees) && wanted.e_tag == part.digests.etag()
        };
        let part = stored.remove(&number).filter(is_it);
        parts.push(part.ok_or_else(|| error!(InvalidPart, "part {number} is missing, or has other bytes"))?);
    }
    let are_large = parts.iter().rev().skip(1).all(|part| part.stat.size >= SMALLEST_PART);
    ensure!(are_large, EntityTooSmall, "every part but the last must have {SMALLEST_PART} bytes");
    Ok(parts)
}

impl Completion {
    /// The MD5 of the parts' MD5s, and their number.
    fn etag(&self) -> String {
        let mut md5 = Md5::new();
        let etags = self.listed.iter().flat_map(|part| &part.e_tag);
        etags.for_each(|etag| md5.update(&hex::decode(etag.value()).unwrap_or_else(|_| etag.value().into())));
        format!("{}-{}", hex::encode(md5.finalize()), self.listed.len())
    }

    /// The object's digests, if it is as the request says.
    fn digests(&self, upload: &Upload, parts: &[Object]) -> Result<Digests> {
        let sizes: Vec<_> = parts.iter().map(|part| part.stat.size).collect();
        let size = sizes.iter().copied().fold(0, u64::saturating_add);
        let has_size = self.input.mpu_object_size.is_none_or(|stated| stated as u64 == size);
        ensure!(has_size, InvalidRequest, "the parts have {size} bytes");
        let has_type =
            self.input.checksum_type.is_none() || self.input.checksum_type == upload.checksum_type();
        ensure!(
            has_type || upload.algorithm.is_none(),
            BadDigest,
            "the upload began with another type of checksum"
        );

        // A client that named no algorithm at first can still state a CRC of all the bytes.
        let algorithm = upload.algorithm.or(self.checksum.as_ref().map(|stated| stated.algorithm));
        let checksum = algorithm.and_then(|algorithm| {
            let all = parts.iter().map(|part| {
                Some((part.digests.checksum.as_ref().filter(|it| it.algorithm == algorithm)?, part.stat.size))
            });
            let all: Vec<_> = all.collect::<Option<_>>()?;
            match upload.is_of_bytes || upload.algorithm.is_none() {
                true => Checksum::combined(algorithm, &all),
                false => Some(Checksum::composite(algorithm, &all)),
            }
        });
        if let Some(Checksum { algorithm, value }) = &self.checksum {
            let is_it = |own: &Checksum| own.value == *value || own.value.split('-').next() == Some(value);
            let agrees = checksum.as_ref().is_some_and(|own| own.algorithm == *algorithm && is_it(own));
            ensure!(agrees, BadDigest, "the parts do not have the stated checksum");
        }
        Ok(Digests {
            etag: self.etag(),
            checksum,
            upload: Some(self.id.as_str().into()),
            parts: Digests::runs(&sizes),
            source_mode: None,
        })
    }

    /// For the holder of the upload's claim.
    async fn run(&self, writer: &WriteSession, seen: Seen) -> Result<Digests> {
        let view = writer.session.view().await?;
        let (upload, mut stored, present) = futures::try_join!(
            self.id.find(&view, &self.input.key),
            self.id.parts(&view),
            bucket::find(&view, &self.key)
        )?;
        let Some(upload) = upload else {
            // The reply to an earlier attempt may have been lost.
            let is_own =
                |it: &Digests| it.upload.as_deref() == Some(self.id.as_str()) && it.etag == self.etag();
            return present.map(|object| object.digests).filter(is_own).ok_or_else(no_such_upload);
        };
        let is_in_order = self.listed.is_sorted_by(|one, next| one.part_number < next.part_number);
        ensure!(is_in_order, InvalidPartOrder, "the parts must be listed in rising order");
        let parts = select(&self.listed, &mut stored)?;
        let digests = self.digests(&upload, &parts)?;
        let replaced = admit_put(&view, &seen, (&self.key, &self.conditions)).await?;
        let mut attrs = digests.attrs(Kind::File, upload.meta, replaced.record.as_ref());
        for source in parts.iter().filter_map(|part| part.digests.source_mode) {
            attrs.mode =
                Some(plait_model::mode::narrow(attrs.mode.unwrap_or(Kind::File.default_mode()), source));
        }

        let paths: Vec<_> = parts.into_iter().map(|part| part.stat.path).collect();
        let whole = view.concatenation(&paths).await?;
        let whole = whole.ok_or_else(|| error!(EntityTooLarge, "an object may have about 250 GiB"))?;
        let unused: Vec<_> =
            stored.into_values().map(|part| part.stat.path).chain([self.id.record()]).collect();
        whole.rename(&writer.session, &self.key.path, replaced.bind(attrs), unused).await?.await?;
        Ok(digests)
    }
}

pub async fn complete(
    bucket: Bucket<'_>,
    request: S3Request<CompleteMultipartUploadInput>,
) -> Result<S3Response<CompleteMultipartUploadOutput>> {
    let S3Request { mut input, headers, uri, .. } = request;
    let listed = input.multipart_upload.take().and_then(|upload| upload.parts).unwrap_or_default();
    ensure!(!listed.is_empty(), MalformedXML, "the request lists no part");
    let (id, key) = (UploadId::parse(&input.upload_id)?, Key::parse(&input.key)?);
    let (conditions, checksum) = (Conditions::of(&headers), Checksum::stated(&headers)?);
    let writer = bucket.writer(0).await?;
    let names = [id.claim(), (key.path.clone(), Hold::Exclusive)];
    let completion = Completion { id, key, conditions, listed, checksum, input };
    let digests = bucket
        .change(
            &writer,
            &completion.key,
            &names,
            |_, seen| async { Ok(seen) },
            |seen| completion.run(&writer, seen),
        )
        .await?;
    flush_if_asked(&headers, &writer).await?;
    let output = CompleteMultipartUploadOutput {
        bucket: Some(completion.input.bucket),
        key: xml::echo(completion.input.key),
        location: Some(uri.path().into()),
        e_tag: digests.etag(),
        checksum_type: digests.checksum.as_ref().map(Checksum::kind),
        ..Default::default()
    };
    reply(with_checksum!(digests.checksum, output))
}
