//! Stages an object's bytes as they come, and holds them to what the request says of them.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::future::{self, Either};
use futures::{Stream, TryStreamExt};
use hyper::HeaderMap;
use plait_client::Upload;
use plait_model::limits;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::StreamingBlob;
use s3s::{StdError, TrailingHeaders};

use crate::checksum::{Algorithm, Checksum, Hasher};
use crate::error::{Error, Result, ensure, error};
use crate::object::Digests;

/// What one write can carry.
pub const LARGEST_OBJECT: u64 = ((limits::PIECES - 2) * limits::BLOCK) as u64;
/// Another thread hashes a piece of this size, while the next is read.
const HASHED_APART: usize = 64 << 10;

struct Hashers(Md5, Option<Hasher>);

impl Hashers {
    fn new(algorithm: Option<Algorithm>) -> Box<Self> {
        Box::new(Self(Md5::new(), algorithm.map(Hasher::new)))
    }

    fn fed(mut self: Box<Self>, data: &[u8]) -> Box<Self> {
        self.0.update(data);
        self.1.iter_mut().for_each(|hasher| hasher.update(data));
        self
    }

    fn finish(self) -> Digests {
        Digests {
            etag: hex::encode(self.0.finalize()),
            checksum: self.1.map(Hasher::finish),
            ..Digests::default()
        }
    }
}

/// Returns the length too.
pub async fn stage(
    upload: &mut Upload,
    mut source: impl Stream<Item = Result<Bytes>> + Unpin,
    algorithm: Option<Algorithm>,
) -> Result<(Digests, u64)> {
    let (mut hashing, mut len) = (Either::Left(future::ok(Hashers::new(algorithm))), 0);
    loop {
        let next = source.try_next().await?;
        let hashers = hashing.await.map_err(|cause| error!(InternalError, "{cause}"))?;
        let Some(data) = next else { return Ok((hashers.finish(), len)) };
        len += data.len() as u64;
        hashing = match data.clone() {
            data if data.len() < HASHED_APART => Either::Left(future::ok(hashers.fed(&data))),
            data => Either::Right(tokio::task::spawn_blocking(move || hashers.fed(&data))),
        };
        upload.write(data).await?;
    }
}

/// The length of a request's body, without the framing of its chunks.
pub fn stated_len(content_length: Option<i64>, headers: &HeaderMap) -> Result<u64> {
    let decoded = headers.get("x-amz-decoded-content-length").and_then(|it| it.to_str().ok()?.parse().ok());
    let len = decoded.or(content_length.and_then(|len| u64::try_from(len).ok()));
    let len = len.ok_or_else(|| error!(MissingContentLength, "the request must state its body's length"))?;
    ensure!(len <= LARGEST_OBJECT, EntityTooLarge, "an object may have {LARGEST_OBJECT} bytes");
    Ok(len)
}

/// What a request's headers say of its body.
pub struct Expected {
    /// In hexadecimal.
    md5: Option<String>,
    algorithm: Option<Algorithm>,
    checksum: Option<Checksum>,
    has_trailer: bool,
}

impl Expected {
    pub fn of(headers: &HeaderMap) -> Result<Self> {
        let md5 = headers.get("content-md5").map(|text| BASE64_STANDARD.decode(text).unwrap_or_default());
        ensure!(
            md5.as_ref().is_none_or(|it| it.len() == 16),
            InvalidDigest,
            "Content-MD5 is no MD5 in base64"
        );
        let (checksum, has_trailer) = (Checksum::stated(headers)?, headers.contains_key("x-amz-trailer"));
        let algorithm = checksum.as_ref().map(|checksum| checksum.algorithm);
        let mut expected = Self { md5: md5.map(hex::encode), algorithm, checksum, has_trailer };
        for name in ["x-amz-trailer", "x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm"] {
            if let Some(value) = headers.get(name) {
                expected.require(Algorithm::parse(value.to_str().unwrap_or_default())?)?;
            }
        }
        Ok(expected)
    }

    /// Has this checksum computed. The request may name no other.
    pub fn require(&mut self, algorithm: Algorithm) -> Result<()> {
        let named = *self.algorithm.get_or_insert(algorithm);
        let [named, other] = [named, algorithm].map(Algorithm::header);
        ensure!(named == other, InvalidRequest, "the checksums {named} and {other} do not go together");
        Ok(())
    }

    /// Stages a body of `len` bytes. The upload may be committed only if this succeeds.
    pub async fn receive(
        mut self,
        upload: &mut Upload,
        (body, len): (Option<StreamingBlob>, u64),
        trailers: Option<TrailingHeaders>,
    ) -> Result<Digests> {
        let (body, mut left) = (body.unwrap_or_else(|| s3s::Body::empty().into()), len);
        let within_len = |data: Bytes| {
            let rest = left.checked_sub(data.len() as u64).map(|rest| left = rest);
            future::ready(rest.map(|()| data).ok_or_else(|| error!(IncompleteBody, "the body is too long")))
        };
        let (digests, got) = stage(upload, body.map_err(broken).and_then(within_len), self.algorithm).await?;
        ensure!(got == len, IncompleteBody, "the body has {got} of {len} bytes");
        let trailers = trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
        self.check(&digests)?;
        self.checksum = Checksum::stated(&trailers)?;
        ensure!(
            self.checksum.is_some() == self.has_trailer,
            InvalidRequest,
            "the trailer is not as announced"
        );
        self.check(&digests).map(|()| digests)
    }

    /// For a body that is not stored.
    pub fn verify(self, body: &[u8]) -> Result<()> {
        self.check(&Hashers::new(self.algorithm).fed(body).finish())
    }

    fn check(&self, digests: &Digests) -> Result<()> {
        let has_md5 = self.md5.as_ref().is_none_or(|md5| *md5 == digests.etag);
        ensure!(has_md5, BadDigest, "the body does not have the stated MD5");
        let has_checksum = self.checksum.is_none() || self.checksum == digests.checksum;
        ensure!(has_checksum, BadDigest, "the body does not have the stated checksum");
        Ok(())
    }
}

fn broken(cause: StdError) -> Error {
    unsigned(&*cause).unwrap_or_else(|| error!(IncompleteBody, "{cause}"))
}

/// The error for a body that is not the one that was signed. `s3s` keeps the types of those private.
pub fn unsigned(cause: &dyn std::error::Error) -> Option<Error> {
    let text = cause.to_string();
    if text.ends_with("SignatureMismatch") {
        return Some(error!(SignatureDoesNotMatch, "a chunk of the body has a wrong signature"));
    }
    let mut error = error!(BadDigest, "the body does not have the stated x-amz-content-sha256");
    error.0.set_code(s3s::S3ErrorCode::Custom("XAmzContentSHA256Mismatch".into()));
    error.0.set_status_code(hyper::StatusCode::BAD_REQUEST);
    text.ends_with("Sha256Mismatch").then_some(error)
}
