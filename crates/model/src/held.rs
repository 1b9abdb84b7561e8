//! The logs that a cut holds back in one lane. They can be many, and few of them change from one cut to the next.

use std::ops::{Deref, DerefMut};
use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::layered::{Iter, Layered};
use crate::{LogId, Offset};

type Map = Layered<LogId, Offset>;

static NONE: Map = Layered::new();

/// A map from each to its offset. Copies share it, and a changed copy most of it.
#[derive(Clone, Default)]
pub struct Held(Option<Arc<Map>>);

impl Held {
    /// Whether one is a copy of the other. They may be equal otherwise too.
    pub fn is_copy_of(&self, other: &Held) -> bool {
        std::ptr::eq::<Map>(&**self, &**other)
    }
}

fn is_overgrown(map: &Map) -> bool {
    map.unshared() > 64 + map.base_len() / 16
}

impl Deref for Held {
    type Target = Map;

    fn deref(&self) -> &Map {
        self.0.as_deref().unwrap_or(&NONE)
    }
}

impl DerefMut for Held {
    fn deref_mut(&mut self) -> &mut Map {
        let map = self.0.get_or_insert_default();
        if is_overgrown(map) {
            *map = Arc::new(map.shared());
        }
        Arc::make_mut(map)
    }
}

impl From<Map> for Held {
    fn from(map: Map) -> Self {
        Self((!map.is_empty()).then(|| Arc::new(if is_overgrown(&map) { map.shared() } else { map })))
    }
}

impl<const N: usize> From<[(LogId, Offset); N]> for Held {
    fn from(entries: [(LogId, Offset); N]) -> Self {
        Map::from(entries).into()
    }
}

impl FromIterator<(LogId, Offset)> for Held {
    fn from_iter<I: IntoIterator<Item = (LogId, Offset)>>(entries: I) -> Self {
        Map::from_iter(entries).into()
    }
}

impl<'a> IntoIterator for &'a Held {
    type Item = (&'a LogId, &'a Offset);
    type IntoIter = Iter<'a, LogId, Offset>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for Held {
    fn eq(&self, other: &Self) -> bool {
        self.is_copy_of(other) || **self == **other
    }
}

impl Eq for Held {}

impl fmt::Debug for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for Held {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Held {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Map::deserialize(deserializer).map(Self::from)
    }
}
