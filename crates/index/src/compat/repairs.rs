//! Before 0.5.0 a put with lost bytes replaced its file like any other, and users could repair it in place.
//!
//! An undated loss does not say whether such a release declared it. So the writes through open files decide: each
//! names the file that its writer saw.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::{Change, OrderKey, SiteId};

use crate::record::Record;
use crate::version::Version;

/// What has followed at a path, on the way down its records.
#[derive(Default)]
pub struct Repairs {
    /// The earliest beginning that a write has named.
    earliest: Option<OrderKey>,
    /// The lowest record that empties a file.
    emptied: Option<OrderKey>,
    /// For each lost beginning whose file was written to later than any before it: the last such write, and the sites of all.
    used: BTreeMap<OrderKey, (OrderKey, BTreeSet<SiteId>)>,
}

impl Repairs {
    /// Takes a record that is neither masked nor a rename.
    pub fn pass(&mut self, record: &Record) {
        if matches!(record.change, Change::Truncate { size: 0 } | Change::Rewrite) {
            self.emptied = Some(record.key);
        }
        let Some(born) = record.to_file else { return };
        if self.earliest.is_none_or(|earliest| born <= earliest) {
            self.earliest = Some(born);
            if record.is_orphan {
                self.used.entry(born).or_insert((record.key, BTreeSet::new()));
            }
        }
        if let Some((_, sites)) = self.used.get_mut(&born) {
            sites.extend(record.positions().map(|position| position.lane.author().site));
        }
    }

    /// Whether this metadata-only put replaces the file before it all the same. A patch from the site that lost the bytes
    /// shows nothing, since it may be older than the loss.
    pub fn uphold(&self, put: &Record) -> bool {
        put.undated_loss.zip(self.used.get(&put.key)).is_some_and(|(loser, (last, sites))| {
            sites.iter().any(|&site| site != loser) || self.emptied.is_some_and(|emptied| emptied <= *last)
        })
    }
}

/// Whether a record above all of `version` may change which of its puts are upheld.
pub fn may_overturn(record: &Record, version: &Version) -> bool {
    let born = record.to_file.filter(|&born| Some(born) <= version.undated_put);
    born.is_some() && born != version.floor && (record.is_orphan || born < version.floor)
}
