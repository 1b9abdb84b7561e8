//! The client's errors as S3's.

use hyper::StatusCode;
use plait_client::Error as ClientError;
use s3s::{S3Error, S3ErrorCode};

#[derive(Debug)]
pub struct Error(pub S3Error);

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error with one of S3's codes, and a formatted message.
macro_rules! error {
    ($code:ident, $($message:tt)+) => {
        $crate::error::Error(s3s::S3Error::with_message(s3s::S3ErrorCode::$code, format!($($message)+)))
    };
}

/// Returns such an error unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($error:tt)+) => {
        if !$condition {
            return Err($crate::error::error!($($error)+));
        }
    };
}

pub(crate) use {ensure, error};

impl From<ClientError> for Error {
    fn from(cause: ClientError) -> Self {
        use ClientError::*;
        let custom = |name: &'static str, status| (S3ErrorCode::Custom(name.into()), Some(status));
        let (code, status) = match cause {
            Denied(_) => (S3ErrorCode::AccessDenied, None),
            Invalid(_) => (S3ErrorCode::InvalidRequest, None),
            OverQuota(_) => custom("QuotaExceeded", StatusCode::FORBIDDEN),
            NoSpace(_) | EndedNoSpace(_) => custom("InsufficientStorage", StatusCode::INSUFFICIENT_STORAGE),
            Unavailable(_) | Timeout(_) | Ended(_) | Expired(_) | Flush(_) | LockLost => {
                (S3ErrorCode::ServiceUnavailable, None)
            }
            _ => (S3ErrorCode::InternalError, None),
        };
        let mut error = S3Error::with_message(code, cause.to_string());
        status.into_iter().for_each(|status| error.set_status_code(status));
        if error.status_code().is_some_and(|status| status.is_server_error()) {
            tracing::warn!(%cause, "a request failed");
        }
        Self(error)
    }
}

impl From<Error> for S3Error {
    fn from(Error(error): Error) -> Self {
        error
    }
}
