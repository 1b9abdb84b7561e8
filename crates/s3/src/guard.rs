//! The checks of a request's signature that `s3s` does not make. They come before it sees the request.

use std::borrow::Cow;

use hyper::{Method, Request, header};

use crate::error::{Result, ensure, error};

/// A week, as in S3.
const LONGEST_PRESIGNED: u32 = 7 * 24 * 3600;
/// `s3s` takes a repeated header for a missing one.
const SINGLE: [&str; 5] =
    ["authorization", "x-amz-content-sha256", "x-amz-date", "x-amz-decoded-content-length", "x-amz-trailer"];
const NOT_VERSION_4: &str = "The authorization mechanism you have provided is not supported. Please use \
                             AWS4-HMAC-SHA256. In boto3, that is Config(signature_version='s3v4').";

/// What a signature says that it covers. `s3s` then finds out whether it does.
struct Coverage<'a> {
    credential: Cow<'a, str>,
    headers: Cow<'a, str>,
}

pub fn check<B>(request: &Request<B>) -> Result<()> {
    let headers = request.headers();
    let text = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    for name in SINGLE {
        ensure!(headers.get_all(name).iter().nth(1).is_none(), InvalidRequest, "{name} is given twice");
    }
    if request.method() == Method::POST {
        // It would read the whole form into memory, before any check of who sent it.
        let is_form =
            text("content-type").is_some_and(|kind| kind.to_lowercase().contains("multipart/form-data"));
        ensure!(!is_form, NotImplemented, "uploads by a form are not supported; use a presigned PUT");
        let is_chunked = text("x-amz-content-sha256").is_some_and(|it| it.starts_with("STREAMING-"));
        ensure!(!is_chunked, NotImplemented, "only a PUT may have an aws-chunked body");
    }
    let Coverage { credential, headers: signed } =
        match (presigned(request)?, headers.get(header::AUTHORIZATION)) {
            (Some(coverage), None) => coverage,
            (None, Some(authorization)) => authorized(authorization.to_str().unwrap_or_default())?,
            (None, None) => return Err(error!(AccessDenied, "every request must be signed")),
            (Some(_), Some(_)) => {
                return Err(error!(InvalidArgument, "a request may have only one signature"));
            }
        };
    ensure!(credential.ends_with("/s3/aws4_request"), AccessDenied, "the signature is not for S3");
    let must_be_signed = |name: &&str| name.starts_with("x-amz-") && *name != "x-amz-content-sha256";
    for name in headers.keys().map(|name| name.as_str()).filter(must_be_signed).chain(["host"]) {
        ensure!(signed.split(';').any(|it| it == name), AccessDenied, "the header {name} is not signed");
    }
    // It would leave such a value out of what it verifies.
    let unreadable = headers.iter().find(|(_, value)| str::from_utf8(value.as_bytes()).is_err());
    unreadable.map_or(Ok(()), |(name, _)| Err(error!(InvalidArgument, "the header {name} is not UTF-8")))
}

fn presigned<B>(request: &Request<B>) -> Result<Option<Coverage<'_>>> {
    let (mut is_signed, mut credential, mut headers, mut lifetime) = Default::default();
    for (name, value) in form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes()) {
        match &*name {
            "Signature" => return Err(error!(InvalidRequest, "{NOT_VERSION_4}")),
            "X-Amz-Signature" => is_signed = true,
            "X-Amz-Credential" => credential = value,
            "X-Amz-SignedHeaders" => headers = value,
            "X-Amz-Expires" => lifetime = value.parse::<u32>().ok(),
            _ => {}
        }
    }
    let is_brief = lifetime.is_some_and(|seconds| seconds <= LONGEST_PRESIGNED);
    ensure!(
        is_brief || !is_signed,
        AccessDenied,
        "a presigned URL may last 0 to {LONGEST_PRESIGNED} seconds"
    );
    Ok(bool::then_some(is_signed, Coverage { credential, headers }))
}

/// The fields must come in their usual order, so that `s3s` reads the same ones.
fn authorized(authorization: &str) -> Result<Coverage<'_>> {
    let fields = authorization.strip_prefix("AWS4-HMAC-SHA256 ");
    let mut fields = fields.ok_or_else(|| error!(InvalidRequest, "{NOT_VERSION_4}"))?.split(',');
    let mut next = |name| fields.next()?.trim().strip_prefix(name);
    match (next("Credential="), next("SignedHeaders="), next("Signature="), next("")) {
        (Some(credential), Some(headers), Some(_), None) => {
            Ok(Coverage { credential: credential.into(), headers: headers.into() })
        }
        _ => {
            Err(error!(AuthorizationHeaderMalformed, "it must have Credential, SignedHeaders and Signature"))
        }
    }
}
