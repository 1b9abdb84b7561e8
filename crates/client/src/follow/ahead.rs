//! What a follow has read and not yet given.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Followed;
use crate::Result;

pub enum Item {
    Restart,
    Data(Bytes),
    /// Bytes of a file that a put of some bytes began and another put ended. It may be a log or a status file.
    Version(Bytes),
}

#[derive(Default)]
pub struct Ahead(pub VecDeque<Result<Item>>);

impl Ahead {
    /// A caller that `is_behind` gets all the versions that wait in one piece, followed by their restarts. It could
    /// otherwise never catch up with a file that is rewritten more often than it calls.
    pub fn take(&mut self, is_behind: bool) -> Result<Option<Followed>> {
        Ok(self.0.pop_front().transpose()?.map(|item| match item {
            Item::Restart => Followed::Restart,
            Item::Version(first) if is_behind => Followed::Data(self.join_versions(first.into())),
            Item::Version(data) | Item::Data(data) => Followed::Data(data),
        }))
    }

    fn join_versions(&mut self, mut joined: Vec<u8>) -> Bytes {
        let mut goes_on = true;
        self.0.retain(|item| {
            goes_on &= matches!(item, Ok(Item::Restart | Item::Version(_)));
            let (Ok(Item::Version(data)), true) = (item, goes_on) else { return true };
            joined.extend_from_slice(data);
            false
        });
        joined.into()
    }
}
