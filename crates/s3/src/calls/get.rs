//! Reading an object, or only its headers.

use std::ops;

use futures::{StreamExt, TryStreamExt};
use http_body_util::StreamBody;
use hyper::HeaderMap;
use hyper::body::Frame;
use hyper::header::{self, HeaderValue, IntoHeaderName};
use s3s::dto::*;
use s3s::{Body, S3Request, S3Response};

use super::reply;
use crate::bucket::{self, Bucket, Chunks};
use crate::conditions::{self, Conditions};
use crate::error::{Error, Result, ensure, error};
use crate::key::Key;
use crate::object::Object;
use crate::{md5s, metadata};

/// What `GetObject` and `HeadObject` have in common.
struct Wanted<'a> {
    key: &'a str,
    range: Option<Range>,
    part: Option<i32>,
    headers: &'a HeaderMap,
    query: Option<&'a str>,
    has_body: bool,
}

struct Found {
    headers: HeaderMap,
    metadata: Option<Metadata>,
    content_range: Option<String>,
    body: Body,
}

fn set(headers: &mut HeaderMap, name: impl IntoHeaderName, value: impl TryInto<HeaderValue>) {
    if let Ok(value) = value.try_into() {
        headers.insert(name, value);
    }
}

fn with_headers(mut error: Error, headers: HeaderMap) -> Error {
    error.0.set_headers(headers);
    error
}

impl Wanted<'_> {
    /// The bytes to send, unless that is the whole object.
    fn span(&self, object: &Object) -> Result<Option<ops::Range<u64>>> {
        let size = object.stat.size;
        if let Some(number) = self.part {
            let unknown =
                || error!(NotImplemented, "the object's parts differ too often in size; read ranges");
            let parts = object.parts().ok_or_else(unknown)?;
            let part = usize::try_from(number).ok().and_then(|number| parts.get(number.checked_sub(1)?));
            let part = part.ok_or_else(|| error!(InvalidPart, "the object has {} parts", parts.len()))?;
            return Ok(Some(part.clone()));
        }
        let if_range = self.headers.get(header::IF_RANGE).map(|it| it.to_str().unwrap_or_default());
        let range = self.range.filter(|_| if_range.is_none_or(|it| conditions::is_same(it, object)));
        match range.map(|range| range.check(size)) {
            None => Ok(None),
            Some(Ok(span)) if !span.is_empty() => Ok(Some(span)),
            Some(_) => {
                let mut headers = HeaderMap::new();
                set(&mut headers, header::CONTENT_RANGE, format!("bytes */{size}"));
                Err(with_headers(error!(InvalidRange, "the object has {size} bytes"), headers))
            }
        }
    }

    /// One read, unless it takes the object's attributes to tell where the bytes begin.
    async fn open(&self, bucket: &Bucket<'_>) -> Result<Option<(Object, Chunks)>> {
        let Ok(key) = Key::parse(self.key) else { return bucket.existing().await.map(|_| None) };
        bucket.reader.fresh(&key.path).await?.whole(|reader| self.open_at(reader, key.clone())).await
    }

    async fn open_at(&self, reader: plait_client::Reader, key: Key) -> Result<Option<(Object, Chunks)>> {
        let is_plain = self.part.is_none() && !self.headers.contains_key(header::IF_RANGE);
        let (reader, offset, len) = match self.range {
            _ if !self.has_body => (reader, 0, Some(0)),
            None if is_plain => (reader, 0, None),
            Some(Range::Int { first, last }) if is_plain => {
                (reader, first, last.map(|last| last - first + 1))
            }
            _ => {
                let view = reader.fixed().await?;
                let Some(object) = Box::pin(bucket::find(&view, &key)).await? else { return Ok(None) };
                let span = self.span(&object).unwrap_or(Some(0..0)).unwrap_or(0..object.stat.size);
                (view, span.start, Some(span.end - span.start))
            }
        };
        bucket::open(&reader, &key, offset, len).await
    }

    async fn read(&self, bucket: &Bucket<'_>) -> Result<Found> {
        ensure!(
            self.range.is_none() || self.part.is_none(),
            InvalidRequest,
            "give a range or a part, not both"
        );
        let Some((mut object, chunks)) = self.open(bucket).await? else {
            return Err(bucket.lacks_key().await);
        };
        let md5 = match self.has_body {
            true => None,
            false => Box::pin(md5s::of(&bucket.reader.latest(), &mut object)).await?,
        };
        let (mut headers, mut date) = (HeaderMap::with_capacity(8), Vec::new());
        _ = object.modified().format(TimestampFormat::HttpDate, &mut date);
        set(&mut headers, header::LAST_MODIFIED, date);
        set(&mut headers, header::ETAG, format!("\"{}\"", object.digests.etag));
        if !Conditions::of(self.headers).admit_read(&object)? {
            return Err(with_headers(error!(NotModified, "Not Modified"), headers));
        }
        let (span, size) = (self.span(&object)?, object.stat.size);
        let len = span.as_ref().map_or(size, |span| span.end - span.start);
        set(&mut headers, header::CONTENT_LENGTH, len);
        set(&mut headers, header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        set(&mut headers, "x-plait-mtime", object.stat.mtime);
        if self.part.is_some() && !object.digests.parts.is_empty() {
            set(&mut headers, "x-amz-mp-parts-count", object.parts().map_or(0, |parts| parts.len()));
        }
        const MODE: &str = "x-amz-checksum-mode";
        let wants_checksum =
            self.headers.contains_key(MODE) || self.query.is_some_and(|it| it.contains(MODE));
        if let Some(checksum) = object.digests.checksum.take().filter(|_| wants_checksum && len == size) {
            set(&mut headers, "x-amz-checksum-type", checksum.kind().as_str());
            set(&mut headers, checksum.algorithm.header(), checksum.value);
        }
        let mut meta = object.into_meta();
        md5.inspect(|md5| md5.add_to(&mut meta));
        Ok(Found {
            metadata: Some(metadata::to_response(meta, &mut headers)),
            headers,
            content_range: span
                .filter(|_| len > 0)
                .map(|it| format!("bytes {}-{}/{size}", it.start, it.end - 1)),
            body: Body::http_body_unsync(StreamBody::new(chunks.map_ok(Frame::data).boxed())),
        })
    }
}

pub async fn get(
    bucket: Bucket<'_>,
    request: S3Request<GetObjectInput>,
) -> Result<S3Response<GetObjectOutput>> {
    let GetObjectInput { ref key, range, part_number: part, .. } = request.input;
    let wanted =
        Wanted { key, range, part, headers: &request.headers, query: request.uri.query(), has_body: true };
    let Found { mut headers, metadata, content_range, body } = wanted.read(&bucket).await?;
    // `s3s` sets the headers that the request dictates, unless these have them.
    if let Some(query) = wanted.query.filter(|query| query.contains("response-")) {
        for (name, _) in form_urlencoded::parse(query.as_bytes()) {
            name.strip_prefix("response-").and_then(|name| headers.remove(name));
        }
    }
    let output = GetObjectOutput { body: Some(body.into()), metadata, content_range, ..Default::default() };
    Ok(S3Response::with_headers(output, headers))
}

pub async fn head(
    bucket: Bucket<'_>,
    request: S3Request<HeadObjectInput>,
) -> Result<S3Response<HeadObjectOutput>> {
    let HeadObjectInput { ref key, range, part_number: part, .. } = request.input;
    let wanted =
        Wanted { key, range, part, headers: &request.headers, query: request.uri.query(), has_body: false };
    let Found { headers, metadata, content_range, .. } = wanted.read(&bucket).await?;
    Ok(S3Response::with_headers(HeadObjectOutput { metadata, content_range, ..Default::default() }, headers))
}

/// No object has any. Clients ask before they copy one in parts.
pub async fn tags(
    bucket: Bucket<'_>,
    request: S3Request<GetObjectTaggingInput>,
) -> Result<S3Response<GetObjectTaggingOutput>> {
    let key = Key::parse(&request.input.key)?;
    match bucket::find(&bucket.reader.fresh(&key.path).await?, &key).await? {
        Some(_) => reply(GetObjectTaggingOutput::default()),
        None => Err(bucket.lacks_key().await),
    }
}
