//! A view has only what is published, so it may show a link or a file whose removal has returned.
//!
//! The claim of a name brings the last change of that name, but none of a link on its way, and a refusal claims nothing.
//! So a writer believes neither until it has looked again, with all that the site has acknowledged.

use plait_model::Path;
use plait_protocol::Error;

use crate::{Place, Reader, Result, Session};

/// Whether what has a name, or lies on its way, can be the cause.
pub fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::IsDirectory(_) | Error::Exists(_) | Error::Invalid(_)) || error.leads_nowhere()
}

pub(super) fn is_linked(place: &Place) -> bool {
    place.linked.is_some()
}

impl Session {
    /// Makes later views have the changes of name that have returned. A link may lead through any.
    pub(super) async fn await_names(&self) -> Result<()> {
        self.await_present(&[Path::default()]).await
    }

    /// Looks again if the first look is refused, or finds something that `is_doubtful`.
    pub(super) async fn look_checked<T, F: Future<Output = Result<Vec<T>>>>(
        &self,
        look: impl Fn(Reader) -> F,
        is_doubtful: fn(&T) -> bool,
    ) -> Result<Vec<T>> {
        self.await_abandoned().await?;
        let first = look(self.latest()).await;
        if !first.as_ref().map_or_else(is_refusal, |found| found.iter().any(is_doubtful)) {
            return first;
        }
        self.await_names().await?;
        look(self.latest()).await
    }
}
