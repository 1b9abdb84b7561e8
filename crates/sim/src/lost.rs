//! What `plait lost` gives, held against the oracle.

use bytes::Bytes;
use futures::TryStreamExt;
use plait_client::{Error, LostWrite, Result};
use plait_model::SiteId;

use crate::oracle::Listed;
use crate::{Client, Sim};

impl Client {
    /// The lost writes, each with its copy unless the bytes are out of reach.
    pub async fn lost(&self) -> Result<Vec<(LostWrite, Option<Bytes>)>> {
        let (mut lost, mut all) = (self.session.lost().await?, Vec::new());
        for write in lost.rest().await? {
            let copy = async { lost.download(&write).await?.chunks.try_collect::<Vec<_>>().await };
            let copy = match copy.await {
                Err(Error::Unavailable(_) | Error::Lost(_)) => None,
                chunks => Some(chunks?.concat().into()),
            };
            all.push((write, copy));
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
            let entry = |(LostWrite { path, time, group, .. }, copy)| Listed { path, time, group, copy };
            let listed: Vec<_> = client.lost().await?.into_iter().map(entry).collect();
            Ok::<_, Error>(self.world().oracle.mislisted(&view, &listed))
        };
        let checked = async || attempt().await.map_err(|error| error.to_string())?.map_or(Ok(()), Err);
        self.insist("lost writes", checked).await;
    }
}
