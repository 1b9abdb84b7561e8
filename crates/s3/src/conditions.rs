//! `If-Match` and its relatives, by the rules of RFC 9110.

use hyper::HeaderMap;
use s3s::dto::{Timestamp, TimestampFormat};

use crate::error::{Result, ensure, error};
use crate::object::Object;

#[derive(Default)]
pub struct Conditions {
    pub matches: Option<String>,
    pub none_matches: Option<String>,
    pub modified_since: Option<Timestamp>,
    pub unmodified_since: Option<Timestamp>,
}

/// Whether a list of ETags has the object's. S3's clients may leave out the quotes.
fn lists(list: &str, object: &Object, admits_weak: bool) -> bool {
    list.split(',').map(str::trim).any(|tag| {
        let tag = tag.strip_prefix("W/").filter(|_| admits_weak).unwrap_or(tag);
        tag == "*" || tag.trim_matches('"') == object.digests.etag
    })
}

fn date(text: &str) -> Option<Timestamp> {
    Timestamp::parse(TimestampFormat::HttpDate, text).ok()
}

/// Whether the object is still the one that an `If-Range` names.
pub fn is_same(if_range: &str, object: &Object) -> bool {
    date(if_range).map_or_else(
        || lists(if_range, object, false),
        |date| date == object.modified() && object.is_unmodified_since(&date),
    )
}

impl Conditions {
    pub fn of(headers: &HeaderMap) -> Self {
        Self::named(headers, ["if-match", "if-none-match", "if-modified-since", "if-unmodified-since"])
    }

    pub fn of_copy_source(headers: &HeaderMap) -> Self {
        let names = [
            "x-amz-copy-source-if-match",
            "x-amz-copy-source-if-none-match",
            "x-amz-copy-source-if-modified-since",
            "x-amz-copy-source-if-unmodified-since",
        ];
        Self::named(headers, names)
    }

    fn named(headers: &HeaderMap, names: [&str; 4]) -> Self {
        let text = |name| {
            let values = headers.get_all(name).iter().map(|it| String::from_utf8_lossy(it.as_bytes()));
            values.map(String::from).reduce(|list, next| format!("{list},{next}"))
        };
        let [matches, none_matches, modified, unmodified] = names.map(text);
        let [modified_since, unmodified_since] = [modified, unmodified].map(|text| date(&text?));
        Self { matches, none_matches, modified_since, unmodified_since }
    }

    /// Whether a write has to look first.
    pub fn bind_writes(&self) -> bool {
        self.matches.is_some() || self.none_matches.is_some()
    }

    /// Whether a write may replace nothing.
    pub fn wants_vacancy(&self) -> bool {
        self.none_matches.iter().flat_map(|list| list.split(',')).any(|tag| tag.trim() == "*")
    }

    /// False if the client has this version already.
    pub fn admit_read(&self, object: &Object) -> Result<bool> {
        let holds = match (&self.matches, &self.unmodified_since) {
            (Some(list), _) => lists(list, object, false),
            (None, since) => since.as_ref().is_none_or(|since| object.is_unmodified_since(since)),
        };
        ensure!(holds, PreconditionFailed, "the object is not the one that the request expects");
        Ok(match (&self.none_matches, &self.modified_since) {
            (Some(list), _) => !lists(list, object, true),
            (None, since) => since.as_ref().is_none_or(|since| !object.is_unmodified_since(since)),
        })
    }

    /// For a write, or for the source of a copy.
    pub fn check(&self, object: Option<&Object>) -> Result<()> {
        match object {
            Some(object) if !self.admit_read(object)? => {
                Err(error!(PreconditionFailed, "the key has an object that the request rules out"))
            }
            None if self.matches.is_some() => Err(error!(NoSuchKey, "there is no object to match")),
            _ => Ok(()),
        }
    }
}
