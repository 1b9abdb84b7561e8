//! How a multipart upload is stored: as files in its bucket's reserved directory, which every endpoint sees.
//!
//! `uploads/ID` is empty, and has the object's key and metadata. Its parts are `parts/ID/NUMBER`.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use plait_client::{Hold, Meta, Path, Reader, Stat};
use plait_model::{Change, Time};

use crate::checksum::Algorithm;
use crate::error::{Error, Result, error};
use crate::key::reserved_path;
use crate::object::Object;
use crate::sessions::WriteSession;

pub const MOST_PARTS: i32 = 10_000;

/// Keys in the metadata of `uploads/ID`. Users' keys come in lower case.
const KEY: &str = "Key";
const ALGORITHM: &str = "Checksum-Algorithm";
const OF_BYTES: &str = "Full-Object-Checksum";
/// Each part has this one too.
const SITE: &str = "Site";

/// The metadata of a part.
pub fn written_at(site: &str) -> Meta {
    [(SITE.into(), site.into())].into()
}

/// Where an upload's record or part was written, unless that was before 0.13.0.
pub fn site_of(file: &Stat) -> Option<&str> {
    file.meta.get(SITE).map(String::as_str)
}

pub fn uploads_dir() -> Path {
    reserved_path("uploads")
}

pub fn parts_dir() -> Path {
    reserved_path("parts")
}

pub fn no_such_upload() -> Error {
    error!(NoSuchUpload, "there is no such upload; it may have been completed or aborted")
}

fn last_name(path: &Path) -> Option<&str> {
    str::from_utf8(path.as_bytes()).ok()?.rsplit('/').next()
}

/// 32 hexadecimal digits. Those of later uploads sort later.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploadId(String);

impl UploadId {
    pub fn new(time: Time) -> Self {
        Self(format!("{time:016x}{:016x}", rand::random::<u64>()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let is_id = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        if is_id { Ok(Self(text.into())) } else { Err(no_such_upload()) }
    }

    /// From the path of its record, or of its parts' directory.
    pub fn at(path: &Path) -> Option<Self> {
        Self::parse(last_name(path)?).ok()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// For whoever completes or aborts the upload.
    pub fn claim(&self) -> (Path, Hold) {
        (self.record(), Hold::Exclusive)
    }

    pub fn record(&self) -> Path {
        reserved_path(&format!("uploads/{}", self.0))
    }

    pub fn part(&self, number: i32) -> Path {
        reserved_path(&format!("parts/{}/{number:05}", self.0))
    }

    pub async fn parts(&self, reader: &Reader) -> Result<BTreeMap<i32, Object>> {
        let files = reader.list(reserved_path(&format!("parts/{}", self.0)), false)?.collect().await?;
        let numbered = |file: Stat| Some((last_name(&file.path)?.parse().ok()?, file.into()));
        Ok(files.into_iter().filter_map(numbered).collect())
    }

    /// The upload, if it is under way and is for this key.
    pub async fn find(&self, reader: &Reader, key: &str) -> Result<Option<Upload>> {
        let record = reader.stat_many([self.record()]).await?.pop().flatten();
        Ok(record.and_then(Upload::from_record).filter(|upload| upload.key == key))
    }

    /// For the holder of the claim. The record goes first, so no upload is left with only some of its parts.
    pub async fn delete(&self, writer: &WriteSession) -> Result<()> {
        let (session, mut queued) = (writer.session.in_order(), Vec::new());
        let parts = self.parts(&session.latest()).await?;
        queued.push(session.start_change(self.record(), Change::Delete).await?);
        for part in parts.values() {
            queued.push(session.start_change(&part.stat.path, Change::Delete).await?);
        }
        Ok(try_join_all(queued).await.map(drop)?)
    }
}

pub struct Upload {
    pub key: String,
    /// That of the object.
    pub meta: Meta,
    pub algorithm: Option<Algorithm>,
    /// The object's checksum is to be of its bytes, and not of its parts' checksums.
    pub is_of_bytes: bool,
}

impl Upload {
    pub fn from_record(Stat { mut meta, .. }: Stat) -> Option<Self> {
        let algorithm = meta.remove(ALGORITHM).and_then(|name| Algorithm::parse(&name).ok());
        meta.remove(SITE);
        Some(Self { key: meta.remove(KEY)?, algorithm, is_of_bytes: meta.remove(OF_BYTES).is_some(), meta })
    }

    pub fn into_record(self, site: &str) -> Meta {
        let mut meta = self.meta;
        meta.extend(written_at(site));
        meta.insert(KEY.into(), self.key);
        meta.extend(self.algorithm.map(|algorithm| (ALGORITHM.into(), algorithm.name().as_str().into())));
        meta.extend(self.is_of_bytes.then(|| (OF_BYTES.into(), "true".into())));
        meta
    }

    pub fn checksum_type(&self) -> Option<s3s::dto::ChecksumType> {
        self.algorithm.map(|_| crate::checksum::kind(self.is_of_bytes))
    }
}
