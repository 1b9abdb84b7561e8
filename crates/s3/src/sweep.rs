//! Frees abandoned multipart uploads. Every endpoint does so in all buckets that one of its users may write.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use plait_client::Reader;
use plait_model::access::Right;

use crate::bucket::Bucket;
use crate::calls::containers;
use crate::error::Result;
use crate::sessions::Sessions;
use crate::uploads::{UploadId, parts_dir, uploads_dir};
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
    let reader = bucket.reader.fresh().await?;
    let mut ids = BTreeSet::new();
    for dir in [uploads_dir(), parts_dir()] {
        let entries = reader.list(dir, false)?.collect().await?;
        ids.extend(entries.iter().filter_map(|entry| UploadId::at(&entry.path)));
    }
    for id in &ids {
        if is_abandoned(&reader, id, abandon_after).await? {
            let writer = bucket.writer(0).await?;
            writer.exclusively(&[id.record()], id.delete(&writer)).await?;
            tracing::info!(bucket = %bucket.name, upload = id.as_str(), "aborted an abandoned upload");
        }
    }
    Ok(())
}

/// Every part follows from its upload's record. So parts without one came as the upload ended.
async fn is_abandoned(reader: &Reader, id: &UploadId, abandon_after: Duration) -> Result<bool> {
    let Some(record) = reader.stat_many([id.record()]).await?.pop().flatten() else { return Ok(true) };
    let now = Duration::from_nanos(reader.session().site_time().await?);
    let is_old = |mtime: i64| now.saturating_sub(Duration::from_nanos(mtime.max(0) as u64)) > abandon_after;
    Ok(is_old(record.mtime) && id.parts(reader).await?.values().all(|part| is_old(part.stat.mtime)))
}
