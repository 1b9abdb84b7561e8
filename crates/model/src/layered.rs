//! A sorted map whose copies share the entries that seldom change.
//!
//! A cut names every lane that there has ever been, and only a few still grow. Copying, comparing or
//! patching two maps on one base costs only what differs from it. The base never shows in a result.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::{fmt, iter::Peekable, slice, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

#[derive(Clone)]
pub struct Layered<K, V> {
    /// Sorted.
    base: Option<Arc<[(K, V)]>>,
    /// These take the place of the base's.
    top: BTreeMap<K, V>,
    /// Keys of the base that neither the map nor `top` has.
    hidden: BTreeSet<K>,
}

/// How to make one map from another.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound(deserialize = "K: Ord + Deserialize<'de>, V: Deserialize<'de>"))]
pub struct Patch<K, V> {
    /// The keys to drop; `None` to start from nothing.
    dropped: Option<BTreeSet<K>>,
    set: BTreeMap<K, V>,
}

impl<K, V> Patch<K, V> {
    pub(crate) fn entries_mut(&mut self) -> btree_map::IterMut<'_, K, V> {
        self.set.iter_mut()
    }
}

impl<K, V> Layered<K, V> {
    pub const fn new() -> Self {
        Self { base: None, top: BTreeMap::new(), hidden: BTreeSet::new() }
    }
}

impl<K: Ord + Copy, V: Clone + PartialEq> Layered<K, V> {
    pub(crate) fn base_len(&self) -> usize {
        self.base().len()
    }

    /// How many entries a copy costs.
    pub fn unshared(&self) -> usize {
        self.top.len() + self.hidden.len()
    }

    fn base(&self) -> &[(K, V)] {
        self.base.as_deref().unwrap_or_default()
    }

    fn in_base(&self, key: &K) -> Option<&V> {
        let base = self.base.as_deref()?;
        base.binary_search_by_key(key, |&(key, _)| key).ok().map(|at| &base[at].1)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.top.get(key).or_else(|| self.in_base(key).filter(|_| !self.hidden.contains(key)))
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn len(&self) -> usize {
        let shadowed =
            self.base.iter().flat_map(|_| self.top.keys()).filter(|key| self.in_base(key).is_some());
        self.base().len() + self.top.len() - self.hidden.len() - shadowed.count()
    }

    pub fn is_empty(&self) -> bool {
        self.top.is_empty() && self.base().len() == self.hidden.len()
    }

    pub fn iter(&self) -> Iter<'_, K, V> {
        Iter { base: self.base().iter(), top: self.top.iter().peekable(), hidden: &self.hidden }
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.hidden.remove(&key);
        self.top.insert(key, value);
    }

    /// The caller must fill an entry that is vacant.
    pub fn entry(&mut self, key: K) -> btree_map::Entry<'_, K, V> {
        if !self.hidden.remove(&key)
            && let Some(value) = self.in_base(&key).filter(|_| !self.top.contains_key(&key)).cloned()
        {
            self.top.insert(key, value);
        }
        self.top.entry(key)
    }

    pub fn remove(&mut self, key: &K) {
        self.top.remove(key);
        if self.in_base(key).is_some() {
            self.hidden.insert(*key);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&K, &V) -> bool) {
        *self =
            self.iter().filter(|(key, value)| keep(key, value)).map(|(key, it)| (*key, it.clone())).collect();
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn shares_base_with(&self, other: &Self) -> bool {
        self.base.as_ref().zip(other.base.as_ref()).is_some_and(|(ours, theirs)| Arc::ptr_eq(ours, theirs))
    }

    /// The same map as one base, for its copies to share.
    pub fn shared(&self) -> Self {
        let base = self.iter().map(|(key, value)| (*key, value.clone())).collect();
        Self { base: Some(base), ..Self::default() }
    }

    /// Moves over to `other`'s base if that is larger than its own, and so newer, and it has most of those keys.
    pub fn share_with(&mut self, other: &Self) {
        let size = other.base_len();
        if size > self.base_len() && 2 * (self.base_len() + self.top.len()) > size {
            let mut new = Self { base: other.base.clone(), ..Self::new() };
            let gone: Vec<_> = new.keys().filter(|key| !self.contains_key(key)).copied().collect();
            new.top = self.differing(&new).map(|(key, value)| (*key, value.clone())).collect();
            new.hidden = gone.into_iter().collect();
            *self = new;
        }
    }

    /// Its entries that `other` lacks or has with another value, in no order.
    pub fn differing<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a K, &'a V)> {
        let shares = self.shares_base_with(other);
        let walks =
            !shares && self.top.len() + self.base().len() >= (other.top.len() + other.base().len()) / 8;
        // Walking both side by side is quicker than looking each key up, unless the other is much larger.
        let mut theirs = other.iter().peekable();
        let all = (!shares).then(|| self.iter()).into_iter().flatten().filter(move |&(key, value)| {
            if !walks {
                return other.get(key) != Some(value);
            }
            while theirs.next_if(|&(other, _)| other < key).is_some() {}
            theirs.peek() != Some(&(key, value))
        });
        let changed = shares.then(|| {
            let theirs = other.top.keys().chain(&other.hidden).filter(|key| !self.top.contains_key(key));
            self.top.iter().chain(theirs.filter_map(|key| Some((key, self.get(key)?))))
        });
        all.chain(changed.into_iter().flatten().filter(|&(key, value)| other.get(key) != Some(value)))
    }

    pub fn patch_from(&self, old: &Self) -> Patch<K, V> {
        let owned = |(key, value): (&K, &V)| (*key, value.clone());
        let len = self.len();
        if old.len() < 2 * len {
            let gone = old.differing(self).map(|(key, _)| *key).filter(|key| !self.contains_key(key));
            let (dropped, set): (BTreeSet<_>, BTreeMap<_, _>) =
                (gone.collect(), self.differing(old).map(owned).collect());
            if dropped.len() + set.len() < len {
                return Patch { dropped: Some(dropped), set };
            }
        }
        Patch { dropped: None, set: self.iter().map(owned).collect() }
    }

    pub fn patched(&self, Patch { dropped, set }: Patch<K, V>) -> Self {
        let Some(dropped) = dropped else { return set.into() };
        let mut new = self.clone();
        dropped.iter().for_each(|key| new.remove(key));
        set.into_iter().for_each(|(key, value)| new.insert(key, value));
        new
    }
}

#[derive(Clone)]
pub struct Iter<'a, K, V> {
    base: slice::Iter<'a, (K, V)>,
    top: Peekable<btree_map::Iter<'a, K, V>>,
    hidden: &'a BTreeSet<K>,
}

impl<'a, K: Ord, V> Iterator for Iter<'a, K, V> {
    type Item = (&'a K, &'a V);

    fn next(&mut self) -> Option<Self::Item> {
        while let Some((key, value)) = self.base.as_slice().first() {
            if let Some(upper) = self.top.next_if(|&(upper, _)| upper <= key) {
                if upper.0 == key {
                    self.base.next();
                }
                return Some(upper);
            }
            self.base.next();
            if !self.hidden.contains(key) {
                return Some((key, value));
            }
        }
        self.top.next()
    }
}

impl<'a, K: Ord + Copy, V: Clone + PartialEq> IntoIterator for &'a Layered<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<K, V> Default for Layered<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K, V> From<BTreeMap<K, V>> for Layered<K, V> {
    fn from(top: BTreeMap<K, V>) -> Self {
        Self { base: None, top, hidden: BTreeSet::new() }
    }
}

impl<K: Ord, V, const N: usize> From<[(K, V); N]> for Layered<K, V> {
    fn from(entries: [(K, V); N]) -> Self {
        entries.into_iter().collect()
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for Layered<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        BTreeMap::from_iter(entries).into()
    }
}

impl<K: Ord + Copy, V: Clone + PartialEq> PartialEq for Layered<K, V> {
    fn eq(&self, other: &Self) -> bool {
        if self.shares_base_with(other) {
            self.differing(other).chain(other.differing(self)).next().is_none()
        } else {
            self.iter().eq(other)
        }
    }
}

impl<K: Ord + Copy, V: Clone + Eq> Eq for Layered<K, V> {}

impl<K: Ord + Copy + fmt::Debug, V: Clone + PartialEq + fmt::Debug> fmt::Debug for Layered<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self).finish()
    }
}

impl<K: Ord + Copy + Serialize, V: Clone + PartialEq + Serialize> Serialize for Layered<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Ord + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for Layered<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from)
    }
}
