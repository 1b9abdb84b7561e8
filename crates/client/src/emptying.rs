//! Truncating an open file to nothing, so that all its appends can be freed.

use plait_model::change::Amendment;
use plait_model::{Change, OrderKey, Path};

use crate::{Pending, Result, Session};

impl Session {
    /// Queues the truncation of only the file that began at `born`.
    pub async fn start_emptying(&self, path: &Path, born: OrderKey) -> Result<Pending> {
        self.start_change(path, Change::ToFile { born, amendment: Amendment::TruncateToZero { seen: None } })
            .await
    }
}
