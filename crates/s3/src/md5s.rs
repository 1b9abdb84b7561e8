//! The MD5 of a small object whose ETag is none. rclone and s3cmd ask for such an object's metadata, and compare only
//! sizes if they find no MD5 there.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use plait_client::{Error, Kind, Meta, Path, Reader, Stat};
use plait_model::Container;
use quick_cache::sync::Cache;
use s3s::crypto::{Checksum as _, Md5};

use crate::error::Result;
use crate::object::{CLIENTS_CHECKSUMS, Object};

/// In bytes. A longer file would make each `HeadObject` slow.
const LONGEST: u64 = 8 << 20;
const REMEMBERED: usize = 1 << 16;

/// A hash of the path stands for that, so all entries are small.
type Version = (Container, u64, u64, u64);

static KNOWN: LazyLock<Cache<Version, Sum>> = LazyLock::new(|| Cache::new(REMEMBERED));

#[derive(Clone, Copy)]
pub struct Sum([u8; 16]);

impl Sum {
    /// What the object's writer has stored stays.
    pub fn add_to(self, meta: &mut Meta) {
        let values = [BASE64_STANDARD.encode(self.0), format!("md5:{}", hex::encode(self.0))];
        for (name, value) in CLIENTS_CHECKSUMS.into_iter().zip(values) {
            meta.entry(name.into()).or_insert(value);
        }
    }
}

/// A link has none: a client that took it for a copy of its file would move the file there by deleting it.
fn is_needed(object: &Object) -> bool {
    let Stat { kind, size, .. } = object.stat;
    kind == Kind::File && size <= LONGEST && object.digests.etag.contains('-') && !object.is_linked()
}

fn version(container: &Container, stat: &Stat) -> Version {
    (container.clone(), plait_model::path::hash("", stat.path.as_bytes()), stat.lineage.digest, stat.size)
}

/// If the file has changed since `reader` found it, `object` becomes the version that was read.
pub async fn of(reader: &Reader, object: &mut Object) -> Result<Option<Sum>> {
    let container = reader.session().container();
    if !is_needed(object) {
        return Ok(None);
    } else if let Some(sum) = KNOWN.get(&version(container, &object.stat)) {
        return Ok(Some(sum));
    }
    match read(reader, &object.stat.path).await {
        Ok((stat, sum)) => {
            *object = stat.into();
            Ok(is_needed(object).then(|| {
                KNOWN.insert(version(container, &object.stat), sum);
                sum
            }))
        }
        Err(Error::Lost(_) | Error::NotFound(_) | Error::IsDirectory(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

async fn read(reader: &Reader, path: &Path) -> plait_client::Result<(Stat, Sum)> {
    let mut file = reader.download(path, 0, Some(LONGEST)).await?;
    if file.stat.kind != Kind::File {
        return Err(Error::NotFound(path.clone()));
    }
    let mut md5 = Md5::new();
    while let Some(chunk) = file.chunks.try_next().await? {
        let feed = move || {
            md5.update(&chunk);
            md5
        };
        md5 = tokio::task::spawn_blocking(feed).await.expect("hashing does not panic");
    }
    Ok((file.stat, Sum(md5.finalize())))
}
