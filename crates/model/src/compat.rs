//! Special cases for what earlier releases have stored.

use crate::topology::Lost;

impl Lost {
    /// Whether a release before 0.6.0 declared it. Those stored no time.
    pub fn is_undated(&self) -> bool {
        self.time == 0
    }
}

/// Version 1 of a file's ties ended before their last two fields, and a relisting was two of them.
pub(crate) mod ties_of_version_1 {
    use crate::ties::{History, Relisting, Root, Ties};
    use crate::{OrderKey, Path, codec};

    type Fields = (Vec<Root>, bool, Vec<Path>, bool);

    fn convert((roots, lacks_roots, names, lacks_names): Fields) -> Ties {
        Ties {
            roots,
            lacks_roots,
            names,
            unlisted: if lacks_names { u32::MAX } else { 0 },
            ..Ties::default()
        }
    }

    impl Ties {
        /// Its puts brought no history, so that of a linked name begins with this put.
        pub fn begin_history(&mut self, put: OrderKey) {
            if !self.names.is_empty() {
                // One rename may have moved several names, which had parted.
                let since = xxhash_rust::xxh3::xxh3_64(&codec::encode(&(put, &self.names)));
                self.history.get_or_insert(History { since, writes: 1, digest: since });
            }
        }
    }

    pub fn ties(stored: &[u8]) -> Option<Ties> {
        codec::unwrap(1, stored, "a file's ties").ok().map(convert)
    }

    pub fn relisting(stored: &[u8]) -> Option<Relisting> {
        let (gone, new) = codec::unwrap(1, stored, "a file's ties").ok()?;
        Some(Relisting { gone: convert(gone), new: convert(new) })
    }
}

/// Whether this is the one number that directories of version 6 have in the place of a file's identity.
pub(crate) fn is_identity_of_version_6(value: &str) -> bool {
    value.len() == 16 && u64::from_str_radix(value, 16).is_ok()
}
