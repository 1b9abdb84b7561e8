//! Extended attributes: `user.NAME` is the key `NAME` of the file's metadata.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Duration;

use fuser::{AccessFlags, Errno, XattrFlags};
use plait_client::{Error, Hold};
use plait_model::limits;
use plait_model::xattr::{NAMESPACE, PLACE, decode, encode, key_of, place};

use super::ownership::OWNER;
use super::writes::Intent;
use super::{Changes, Volume};
use crate::errors::{Result, ensure, errno};
use crate::inodes::ROOT;

/// On the root, a token that names all that the mount has written and read so far.
const TOKEN: &str = "plait.token";
/// On the root, followed by a token. It is empty, and reading it waits until the mount shows what that names.
const AFTER: &str = "plait.after.";

/// The token that reading this attribute waits for.
pub fn awaited_by(ino: u64, name: &OsStr) -> Option<&str> {
    key_of(name).filter(|_| ino == ROOT)?.strip_prefix(AFTER)
}

impl Volume {
    /// Fails once none of the token's data has arrived for `timeout`.
    pub async fn show_token(self: &Arc<Self>, token: &str, timeout: Duration) -> Result<()> {
        let token = token.parse().ok().filter(|_| !self.session.is_snapshot()).ok_or(Errno::EINVAL)?;
        match self.session.wait_while_arriving(&token, timeout, |_, _| ()).await {
            Err(Error::Timeout(_)) => return Err(Errno::ETIMEDOUT),
            shown => shown.map_err(errno)?,
        }
        // The session has now seen the token's last write, which voids the older answers.
        tokio::time::timeout(timeout, self.showing(async {})).await.map_err(|_| Errno::EIO)
    }

    pub async fn get_xattr(self: &Arc<Self>, ino: u64, name: &OsStr) -> Result<Vec<u8>> {
        let key = key_of(name).ok_or(Errno::ENOTSUP)?;
        if name == PLACE {
            let path = self.path_of(ino)?.filter(|_| !self.session.is_snapshot());
            return Ok(place(self.session.container(), &path.ok_or(Errno::ENODATA)?));
        } else if ino == ROOT && key == TOKEN {
            self.write_back_mappings(None).await;
            self.drain().await;
            // A token starts the next step, as a marker does.
            self.admit(Intent::Change).await?;
            return Ok(self.session.token().await.map_err(errno)?.to_string().into_bytes());
        }
        self.getattr(ino).await?.stat.meta.get(key).map(|text| decode(text)).ok_or(Errno::ENODATA)
    }

    /// The names, each followed by a NUL.
    pub async fn list_xattrs(&self, ino: u64) -> Result<Vec<u8>> {
        let keys =
            self.getattr(ino).await?.stat.meta.into_keys().filter(|key| !key.contains('\0') && key != OWNER);
        Ok(keys.flat_map(|key| format!("{NAMESPACE}{key}\0").into_bytes()).collect())
    }

    /// Removes it if there is no `value`.
    pub async fn set_xattr(
        self: &Arc<Self>,
        ino: u64,
        name: &OsStr,
        value: Option<&[u8]>,
        flags: XattrFlags,
    ) -> Result<()> {
        let key = key_of(name).filter(|_| ino != ROOT).ok_or(Errno::ENOTSUP)?;
        ensure(key != OWNER && name != PLACE, Errno::EPERM)?;
        let (_pin, claim, node) = self.prepare_change(ino, Some(Hold::Loose)).await?;
        self.permit(&node.stat, AccessFlags::W_OK)?;
        let (meta, value) = (&node.stat.meta, value.map(encode));
        if meta.contains_key(key) {
            ensure(!flags.contains(XattrFlags::XATTR_CREATE), Errno::EEXIST)?;
        } else {
            ensure(!flags.contains(XattrFlags::XATTR_REPLACE), Errno::ENODATA)?;
        }
        // A rename carries all of it in one operation.
        let others =
            meta.iter().filter(|(other, _)| *other != key).map(|(key, value)| key.len() + value.len());
        let fits = |value: &String| others.sum::<usize>() + key.len() + value.len() <= limits::META;
        ensure(value.as_ref().is_none_or(fits), Errno::ENOSPC)?;
        self.change(&node, Changes { meta: [(key.into(), value)].into(), ..Changes::default() }, claim)
            .await
            .map(drop)
    }
}
