//! What watches and follows share. The client holds the cut that it has reached, so any node can take over at any moment.

use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, Deps, View};
use plait_protocol::session::Bookmark;
use plait_protocol::wire::client::{At, Read, Value};
use plait_protocol::{Error, Now};

use crate::early::read_call;
use crate::port::{Calling, unexpected};
use crate::{EarlyCut, Result, Session};

/// A node holds a request this long while nothing changes.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A view, and in an early session the cut that it is the published part of.
pub(crate) type Seen = (View, Option<EarlyCut>);

/// The same, to compare later ones with.
#[derive(Clone)]
pub(crate) struct Reached {
    pub bookmark: Bookmark,
    pub early: Option<EarlyCut>,
}

pub(crate) async fn finish(calling: Calling) -> Result<(Value, Seen)> {
    let response = calling.await?;
    Ok((response.value, (response.view.ok_or_else(unexpected)?, response.early)))
}

impl Session {
    pub(crate) fn for_stepping(&self) -> Result<Self> {
        let refusal =
            || Error::Invalid("a snapshot never changes, so it cannot be watched or followed".into());
        if self.is_snapshot() { Err(refusal()) } else { Ok(self.clone()) }
    }

    pub(crate) fn reach(&self, (view, early): Seen) -> Reached {
        Reached { bookmark: self.port().act(|machine, now| machine.bookmark(now, view.cut)), early }
    }

    pub(crate) fn quiet_until(&self, quiet: Option<Duration>) -> Now {
        quiet.map_or(Now::MAX, |quiet| self.port().now().saturating_add(quiet))
    }

    /// Asks for the difference between `since` and `pinned`, or else waits until `deadline` for a cut that has one.
    pub(crate) fn step(
        &self,
        since: Option<&Reached>,
        pinned: Option<Seen>,
        deadline: Now,
        read: impl FnOnce(Option<Arc<Cut>>, Duration) -> Read,
    ) -> Calling {
        let (at, pinned, wait) = match pinned {
            Some((view, early)) => (At::Pinned(view), early, Duration::ZERO),
            None => {
                let wait = deadline.saturating_sub(self.port().now()).min(LONGEST_WAIT);
                (At::Published(Deps::default()), None, wait)
            }
        };
        let read = read(since.map(|it| it.bookmark.cut().clone()), wait);
        let call = read_call(at, read, pinned, since.and_then(|it| it.early.clone()));
        self.port().call(call, self.1.timeout.saturating_add(wait))
    }
}
