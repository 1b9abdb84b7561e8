//! The calls that are supported, and what each may carry. Anything else is refused, so that nothing is ignored.

use hyper::HeaderMap;
use s3s::S3Result;
use s3s::access::{S3Access, S3AccessContext};

use crate::checksum::Algorithm;
use crate::error::{Result, ensure, error};

/// Asks for a write to be on disk at another site before the reply.
pub const FLUSH: &str = "x-plait-flush";

/// A name that ends in `*` stands for all that start with the rest.
type Names = &'static [&'static str];

const ANY_CALLS_PARAMETERS: Names = &[
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
    "x-id",
];
/// Nobody is billed, and a client may always be given less than `x-amz-te` admits.
const ANY_CALLS_HEADERS: Names = &[
    "x-amz-date",
    "x-amz-content-sha256",
    "x-amz-user-agent",
    "x-amz-api-version",
    "x-amz-request-payer",
    "x-amz-te",
];
const READ: Names = &[
    "if-match",
    "if-none-match",
    "if-modified-since",
    "if-unmodified-since",
    "if-range",
    "x-amz-checksum-mode",
];
const WRITE: Names = &["if-match", "if-none-match", FLUSH];
const NEW_OBJECT: Names = &["x-amz-meta-*", "x-amz-checksum-algorithm"];
/// These bring in the header of each [`Algorithm`].
const CHECKSUMS: Names = &["x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm"];
const STREAM: Names = &["x-amz-decoded-content-length", "x-amz-trailer"];
const SOURCE: Names = &[
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-unmodified-since",
];
/// No object has tags or annotations, so a copy is the same with them and without.
const DIRECTIVES: Names =
    &["x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-object-annotation-directive"];

/// A call's own parameters and headers.
fn allowed(call: &str) -> Option<(Names, &'static [Names])> {
    Some(match call {
        "ListBuckets" => (&["prefix", "max-buckets", "continuation-token"], &[]),
        "CreateBucket" | "DeleteBucket" => (&[], &[&[FLUSH]]),
        "HeadBucket" => (&[], &[]),
        "GetBucketLocation" => (&["location"], &[]),
        "GetBucketVersioning" => (&["versioning"], &[]),
        "ListObjects" => (&["prefix", "delimiter", "encoding-type", "max-keys", "marker"], &[]),
        "ListObjectsV2" => (
            &[
                "list-type",
                "prefix",
                "delimiter",
                "encoding-type",
                "max-keys",
                "continuation-token",
                "start-after",
                "fetch-owner",
            ],
            &[],
        ),
        "ListObjectVersions" => (
            &[
                "versions",
                "prefix",
                "delimiter",
                "encoding-type",
                "max-keys",
                "key-marker",
                "version-id-marker",
            ],
            &[],
        ),
        "GetObject" => (
            &[
                "partNumber",
                "response-cache-control",
                "response-content-disposition",
                "response-content-encoding",
                "response-content-language",
                "response-content-type",
                "response-expires",
                "x-amz-checksum-mode",
            ],
            &[READ],
        ),
        "HeadObject" => (&["partNumber", "x-amz-checksum-mode"], &[READ]),
        "GetObjectTagging" => (&["tagging"], &[]),
        "PutObject" => (&[], &[WRITE, NEW_OBJECT, CHECKSUMS, STREAM]),
        "CopyObject" => (&[], &[WRITE, NEW_OBJECT, SOURCE, DIRECTIVES]),
        "DeleteObject" => (&[], &[&["if-match", FLUSH]]),
        "DeleteObjects" => (&["delete"], &[CHECKSUMS, &[FLUSH, "x-amz-bypass-governance-retention"]]),
        "CreateMultipartUpload" => (&["uploads"], &[NEW_OBJECT, &["x-amz-checksum-type"]]),
        "UploadPart" => (&["uploadId", "partNumber"], &[CHECKSUMS, STREAM]),
        "UploadPartCopy" => (&["uploadId", "partNumber"], &[SOURCE, &["x-amz-copy-source-range"]]),
        "CompleteMultipartUpload" => {
            (&["uploadId"], &[WRITE, CHECKSUMS, &["x-amz-checksum-type", "x-amz-mp-object-size"]])
        }
        "AbortMultipartUpload" => (&["uploadId"], &[]),
        "ListParts" => (&["uploadId", "max-parts", "part-number-marker"], &[]),
        "ListMultipartUploads" => (
            &[
                "uploads",
                "prefix",
                "delimiter",
                "encoding-type",
                "max-uploads",
                "key-marker",
                "upload-id-marker",
            ],
            &[],
        ),
        _ => return None,
    })
}

/// Whether a header or a parameter asks only for what is so anyway.
fn is_default(name: &str, value: &[u8]) -> bool {
    matches!(
        (name, value),
        ("x-amz-acl", b"" | b"private" | b"bucket-owner-full-control")
            | ("x-amz-storage-class", b"STANDARD")
            | ("x-amz-object-ownership", b"BucketOwnerEnforced")
            | ("x-amz-bucket-object-lock-enabled", b"false" | b"False")
            | ("x-amz-tagging" | "x-amz-security-token", b"")
            | ("versionId", b"null")
            | ("X-Amz-Content-Sha256", b"UNSIGNED-PAYLOAD")
    )
}

fn has(names: Names, name: &str) -> bool {
    names.iter().any(|it| it.strip_suffix('*').map_or(*it == name, |start| name.starts_with(start)))
}

fn check(call: &str, query: &str, headers: &HeaderMap) -> Result<()> {
    let (parameters, groups) =
        allowed(call).ok_or_else(|| error!(NotImplemented, "{call} is not supported"))?;
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        let is_known = has(ANY_CALLS_PARAMETERS, &name) || has(parameters, &name);
        let passes = is_known || is_default(&name, value.as_bytes());
        ensure!(passes, NotImplemented, "{call} does not support the parameter {name:?}");
    }
    for (name, value) in headers {
        let name = name.as_str();
        let passes = !has(&["x-amz-*", "x-plait-*", "if-*"], name)
            || has(ANY_CALLS_HEADERS, name)
            || groups.iter().any(|names| has(names, name))
            || (groups.contains(&CHECKSUMS) && Algorithm::ALL.iter().any(|it| it.header() == name))
            || is_default(name, value.as_bytes());
        ensure!(passes, NotImplemented, "{call} does not support the header {name}");
    }
    Ok(())
}

pub struct Support;

#[async_trait::async_trait]
impl S3Access for Support {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        request.credentials().ok_or_else(|| error!(AccessDenied, "every request must be signed"))?;
        Ok(check(request.s3_op().name(), request.uri().query().unwrap_or_default(), request.headers())?)
    }
}
