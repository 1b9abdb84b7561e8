//! Frees its site's abandoned multipart uploads. Every endpoint does so in all buckets that one of its users may write.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use plait_client::{Reader, Stat};
use plait_model::access::Right;

use crate::bucket::{Bucket, tombstone};
use crate::calls::containers;
use crate::error::Result;
use crate::sessions::Sessions;
use crate::uploads::{UploadId, parts_dir, site_of, uploads_dir};
use crate::users::Users;

pub async fn run(sessions: Arc<Sessions>, users: Users, abandon_after: Duration) {
    let pause = (abandon_after / 4).clamp(Duration::from_millis(250), Duration::from_secs(3600));
    loop {
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        let mut swept = HashSet::new();
        for user in users.all() {
            // A user may have been revoked, and another can then do it.
            for name in containers(&sessions, &user).await.unwrap_or_default() {
                if user.terms.right(&name) == Some(Right::Write)
                    && !swept.contains(&name)
                    && let Ok(bucket) = Bucket::open(&sessions, user.clone(), name.as_str()).await
                    && sweep(&bucket, abandon_after).await.is_ok()
                {
                    swept.insert(name);
                }
            }
        }
    }
}

async fn sweep(bucket: &Bucket<'_>, abandon_after: Duration) -> Result<()> {
    let reader = bucket.reader.fresh(&tombstone()).await?;
    let mut ids = BTreeSet::new();
    for dir in [uploads_dir(), parts_dir()] {
        let entries = reader.list(dir, false)?.collect().await?;
        ids.extend(entries.iter().filter_map(|entry| UploadId::at(&entry.path)));
    }
    for id in &ids {
        let is_abandoned = |view| async move { is_abandoned(&view, bucket.site(), id, abandon_after).await };
        if is_abandoned(reader.clone()).await? {
            let writer = &bucket.writer(0).await?;
            let abort = |is_abandoned| async move {
                if is_abandoned {
                    id.delete(writer).await?;
                    tracing::info!(bucket = %bucket.name, upload = id.as_str(), "aborted an abandoned upload");
                }
                Ok(())
            };
            writer.change(&[id.claim()], is_abandoned, abort).await?;
        }
    }
    Ok(())
}

/// Only the site that took an upload's last part can tell that no more are coming. Every part follows from its upload's
/// record, so parts without one came as the upload ended.
async fn is_abandoned(reader: &Reader, site: &str, id: &UploadId, abandon_after: Duration) -> Result<bool> {
    let Some(record) = reader.stat_many([id.record()]).await?.pop().flatten() else { return Ok(true) };
    let now = Duration::from_nanos(reader.session().site_time().await?);
    let is_old =
        |file: &Stat| now.saturating_sub(Duration::from_nanos(file.mtime.max(0) as u64)) > abandon_after;
    if !is_old(&record) {
        return Ok(false);
    }
    let parts = id.parts(reader).await?;
    let last = parts.values().map(|part| &part.stat).max_by_key(|part| part.mtime).unwrap_or(&record);
    Ok(is_old(last) && site_of(last) == Some(site))
}
