//! What `plait lost` gives, held against the oracle.

use bytes::Bytes;
use futures::TryStreamExt;
use plait_client::{Error, LostCopy, LostWrite, Result};
use plait_model::SiteId;

use crate::oracle::Listed;
use crate::{Client, Sim};

impl Client {
    /// The lost writes, each with its copy unless the bytes are out of reach.
    pub async fn lost(&self) -> Result<Vec<(LostWrite, Option<Bytes>)>> {
        Ok(self.lost_in_full().await?.into_iter().map(|(write, copy, _)| (write, copy)).collect())
    }

    /// Also gives whether each copy passes for whole.
    pub async fn lost_in_full(&self) -> Result<Vec<(LostWrite, Option<Bytes>, bool)>> {
        let (mut lost, mut all) = (self.session.lost().await?, Vec::new());
        for write in lost.rest().await? {
            let copy = async {
                let LostCopy { file, missing } = lost.download(&write).await?;
                let chunks: Vec<_> = file.chunks.try_collect().await?;
                Ok((Some(chunks.concat().into()), missing.check().is_ok()))
            };
            let (copy, is_whole) = match copy.await {
                Err(Error::Unavailable(_)) => (None, false),
                copy => copy?,
            };
            all.push((write, copy, is_whole));
        }
        Ok(all)
    }
}

impl Sim {
    /// Requires that the site lists each acknowledged write that does not show and was not overwritten, and no other.
    pub async fn check_lost(&self, site: SiteId) {
        let attempt = async || {
            let client = self.open(self.any_node_of(site)).await?;
            let view = client.session.view().await?.view().cloned().expect("it is not early");
            let entry = |(LostWrite { path, time, group, .. }, copy, is_whole)| Listed {
                path,
                time,
                group,
                copy,
                is_whole,
            };
            let listed: Vec<_> = client.lost_in_full().await?.into_iter().map(entry).collect();
            Ok::<_, Error>(self.world().oracle.mislisted(&view, &listed))
        };
        let checked = async || attempt().await.map_err(|error| error.to_string())?.map_or(Ok(()), Err);
        self.insist("lost writes", checked).await;
    }
}
