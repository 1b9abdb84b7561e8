//! The [condition](plait_model::condition) of a put that is to replace only what its writer has seen.

use plait_model::Path;
use plait_model::condition::Condition;
use plait_model::query::Stat;
use plait_protocol::Error;
use plait_protocol::wire::client::{Read, Value};

use crate::port::unexpected;
use crate::{Reader, Result};

impl Reader {
    /// The record at `path`, and the condition for replacing it.
    pub async fn seen(&self, path: &Path) -> Result<(Option<Stat>, Condition)> {
        match self.clone().request(Read::Seen(path.clone())).await? {
            Value::Seen(stat, condition) => Ok((stat.map(|stat| *stat), condition)),
            _ => Err(unexpected()),
        }
    }

    /// The condition for replacing what an earlier look has `found`. [`Error::Stale`] if that has changed since.
    pub async fn condition_for(&self, found: Option<&Stat>) -> Result<Condition> {
        let Some(found) = found else { return Ok(Condition::default()) };
        match self.seen(&found.path).await? {
            (Some(now), condition) if (now.last, now.lineage) == (found.last, found.lineage) => Ok(condition),
            _ => Err(Error::Stale(found.path.clone())),
        }
    }
}
