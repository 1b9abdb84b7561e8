//! Truncating an open file to nothing, so that all its bytes can be freed.

use plait_model::change::Amendment;
use plait_model::query::Stat;
use plait_model::{Change, OrderKey, Path};
use plait_protocol::wire::client::{At, Call, Read, Response, Value};

use crate::port::unexpected;
use crate::{Pending, Result, Session};

impl Session {
    /// Queues the truncation of only the file that began at `born`. It first asks which writes that file has.
    pub async fn start_emptying(&self, path: &Path, born: OrderKey) -> Result<Pending> {
        let call = Call::Read { at: At::Latest, read: Read::Stat(vec![path.clone()]) };
        let Response { value: Value::Stats(stats), decided_by: seen, .. } = self.call(call).await? else {
            return Err(unexpected());
        };
        let is_it = |stat: &Stat| !stat.is_dir() && stat.lineage.continues(born);
        let amendment = match stats.iter().flatten().any(is_it) {
            true => Amendment::Empty { seen },
            false => Amendment::Truncate { size: 0 },
        };
        self.start_change(path, Change::ToFile { born, amendment }).await
    }
}
