//! A token and a flush for all that any session has had acknowledged in the container at this site.

use std::time::Duration;

use plait_protocol::Error;
use plait_protocol::wire::client::Call;

use crate::{Result, Session, Token};

impl Session {
    /// Its site's number in its zone.
    pub fn site_id(&self) -> Option<plait_model::SiteId> {
        self.port().inspect(crate::port::Machine::site)
    }

    /// Makes the session see, and depend on, every write to the container that its site has acknowledged.
    async fn gather(&self, timeout: Duration) -> Result<()> {
        self.port().drain(timeout).await?;
        self.port().call(Call::Gather, timeout).await.map(drop)
    }

    /// Makes later views have all that [`Self::site_token`] would name, but for writes that wait for
    /// another site's data.
    pub async fn await_site(&self) -> Result<()> {
        self.port().drain(self.1.timeout).await?;
        self.port().call(Call::GatherUnheld, self.1.timeout).await.map(drop)
    }

    /// Like [`Self::token`], but it also names all writes to the container that this site has acknowledged
    /// to any session. It fails while nodes on two machines are silent.
    pub async fn site_token(&self, timeout: Duration) -> Result<Token> {
        self.gather(timeout).await?;
        self.token().await
    }

    /// Like [`Self::flush`], for all that [`Self::site_token`] would name.
    pub async fn flush_site(&self, timeout: Duration) -> Result<()> {
        let began = self.port().now();
        self.gather(timeout).await.map_err(|error| Error::Flush(error.to_string()))?;
        self.flush(timeout.saturating_sub(self.port().now() - began)).await
    }
}
