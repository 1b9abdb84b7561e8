//! What the put of a writer who has looked first says that it replaces.
//!
//! Such a put is the base of its file. The path's records that it has not seen apply on top of it, in the order of their
//! keys, also those below its own. Like a file's [ties](crate::ties), it is stored as metadata that no reader is shown.

use serde::{Deserialize, Serialize};

use crate::{Attrs, Meta, Moved, OrderKey, codec};

/// It sorts early, so it stays in the put of a file whose metadata takes several records.
const KEY: &str = "\0seen";
const VERSION: u8 = 1;

/// The default has seen no file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The records without a condition: all up to the last put or delete, and above that by session.
    pub seen: Moved,
    /// The latest put with a condition. It stands for the earlier ones, so a busy key's conditions stay short.
    pub follows: Option<OrderKey>,
}

impl Condition {
    /// The most sessions that it names. All that the others wrote before its last write counts as seen.
    pub const SESSIONS: usize = 1024;

    pub fn expects_no_file(&self) -> bool {
        *self == Self::default()
    }

    /// Gives a put with these attributes the condition.
    pub fn bind(&self, mut attrs: Attrs) -> Attrs {
        attrs.meta.insert(KEY.into(), codec::to_hex(VERSION, self));
        attrs
    }

    /// `None` for a user's metadata.
    pub(crate) fn parse(name: &str, value: &str) -> Option<Self> {
        let bytes = (name == KEY && value.len() <= 64 * Self::SESSIONS).then(|| codec::from_hex(value))??;
        codec::unwrap(VERSION, &bytes, "a condition").ok()
    }

    pub fn of(meta: &Meta) -> Option<Self> {
        Self::parse(KEY, meta.get(KEY)?)
    }

    pub fn take(meta: &mut Meta) -> Option<Self> {
        Self::of(meta).inspect(|_| _ = meta.remove(KEY))
    }
}
