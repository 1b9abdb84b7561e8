//! An object's headers as a file's metadata, and back.

use hyper::HeaderMap;
use hyper::header::{self, HeaderName, HeaderValue};
use plait_client::Meta;
use s3s::dto::Metadata;

use crate::error::{Result, ensure};

/// Bytes of users' names and values. S3 allows 2 KiB.
const MOST_BYTES: usize = 8 << 10;
/// Python's HTTP client refuses a response with over 100 headers.
const MOST_NAMES: usize = 80;
const DEFAULT_TYPE: HeaderValue = HeaderValue::from_static("binary/octet-stream");

/// The headers that are stored, with their keys. Users' keys come in lower case, so they never meet these.
static STORED: [(HeaderName, &str); 6] = [
    (header::CACHE_CONTROL, "Cache-Control"),
    (header::CONTENT_DISPOSITION, "Content-Disposition"),
    (header::CONTENT_ENCODING, "Content-Encoding"),
    (header::CONTENT_LANGUAGE, "Content-Language"),
    (header::CONTENT_TYPE, "Content-Type"),
    (header::EXPIRES, "Expires"),
];

pub fn from_request(headers: &HeaderMap, user: Option<Metadata>) -> Result<Meta> {
    let mut meta: Meta = user.into_iter().flatten().collect();
    ensure!(
        meta.len() <= MOST_NAMES && plait_model::change::meta_bytes(&meta) <= MOST_BYTES,
        MetadataTooLarge,
        "user metadata may have {MOST_NAMES} names and {MOST_BYTES} bytes"
    );
    for (name, key) in &STORED {
        let Some(value) = headers.get(name) else { continue };
        let mut value = String::from_utf8_lossy(value.as_bytes()).into_owned();
        // That one tells how the request was sent.
        if name == header::CONTENT_ENCODING {
            let others: Vec<_> = value.split(',').filter(|it| it.trim() != "aws-chunked").collect();
            value = others.join(",").trim().into();
        }
        if !value.is_empty() {
            meta.insert(key.to_string(), value);
        }
    }
    Ok(meta)
}

/// Adds the stored headers, and returns the user metadata. Like S3, it counts the entries that no header can carry.
pub fn to_response(mut meta: Meta, headers: &mut HeaderMap) -> Metadata {
    headers.insert(header::CONTENT_TYPE, DEFAULT_TYPE);
    let (mut user, mut bytes, mut missing) = (Metadata::default(), 0, 0);
    for (name, key) in &STORED {
        match meta.remove(*key).map(HeaderValue::try_from) {
            Some(Ok(value)) if value.len() <= MOST_BYTES => _ = headers.insert(name, value),
            Some(_) => missing += 1,
            None => {}
        }
    }
    // Of two names that differ only in case, the one in lower case comes first.
    for (name, value) in meta.into_iter().rev() {
        let (name, size) = (name.to_ascii_lowercase(), name.len() + value.len());
        let fits = bytes + size <= MOST_BYTES && user.len() < MOST_NAMES;
        if fits && HeaderName::try_from(&name).is_ok() && !user.contains_key(&name) {
            bytes += size;
            user.insert(name, value);
        } else {
            missing += 1;
        }
    }
    if missing > 0 {
        headers.insert("x-amz-missing-meta", missing.into());
    }
    user
}
