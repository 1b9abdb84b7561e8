//! What the fold needs of a put with a [condition](plait_model::condition), beyond the [walk](crate::walk).
//!
//! The highest such put applies first. The records below it that it has not seen follow, so they make a [run](crate::resent).

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::OrderKey;
use plait_model::condition::Condition;
use plait_model::incarnation::{are_aliases, around};

use crate::record::Record;

/// The highest put with a condition above a version's floor.
#[derive(Clone, Debug)]
pub struct Base {
    pub key: OrderKey,
    pub condition: Arc<Condition>,
    /// Otherwise a put that it has not seen has replaced it.
    pub applies: bool,
    /// The records below it that apply.
    unseen: Arc<BTreeSet<OrderKey>>,
}

impl Base {
    pub fn of(record: &Record) -> Option<Self> {
        let condition = record.binding()?.clone();
        Some(Self { key: record.key, condition, applies: true, unseen: Arc::default() })
    }

    /// Takes a record below it that applies.
    pub fn pass(&mut self, record: &Record) {
        Arc::make_mut(&mut self.unseen).insert(record.key);
        self.applies &= record.is_metadata_only || !crate::fold::resets(&record.change);
    }

    pub fn is_alone(&self) -> bool {
        self.applies && self.unseen.is_empty()
    }

    /// Whether a write that names `born` may be for the present file, as far as it can tell.
    pub fn admits(&self, born: OrderKey) -> bool {
        let is_named = |&key: &OrderKey| are_aliases(key, born);
        match is_named(&self.key) {
            true => self.applies,
            false => born > self.key || self.unseen.range(around(born)).any(is_named),
        }
    }
}

/// Whether the record is a put with a condition that does not apply.
pub fn is_beaten(record: &Record, base: Option<&Base>) -> bool {
    record.binding().is_some() && base.is_none_or(|base| base.key != record.key || !base.applies)
}

/// Moves a put with a condition before the records below it. They come oldest first.
pub fn put_first(records: &mut Vec<Record>) {
    let Some(at) = records.iter().position(|record| record.binding().is_some()) else { return };
    let mut put = records.remove(at);
    let first_write = records[..at].iter().position(Record::may_begin_or_continue);
    put.begins = first_write.map_or(put.key, |first| records[first].key);
    // A change of attributes that found no file is none of the new file's.
    let idle = if put.condition.as_ref().is_some_and(|it| it.expects_no_file()) {
        first_write.unwrap_or(at)
    } else {
        0
    };
    for record in &mut records[..idle] {
        record.leave_out();
    }
    records.insert(0, put);
}
