//! Finds the puts with a [condition](plait_model::condition) that have lost to one which had not seen them.
//!
//! Each such put names the one that it follows. A loser lies between a put and the one that this names, and no other
//! names it. Both stay whatever happens at the path later, until the loser is dismissed. The winner keeps its bytes too,
//! since it may pass for a loser once the puts above it are pruned.

use std::collections::BTreeSet;

use plait_model::change::Verb;
use plait_model::{OrderKey, Position};

use crate::error::Result;
use crate::key;
use crate::record::{self, Record};
use crate::table::{Cursor, Table};
use crate::walk::{Fate, Walk};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Uncontested,
    /// Over the put with this key.
    Winner(OrderKey),
    /// And it may have beaten another.
    Loser(Option<OrderKey>),
}

/// Takes records in the order of the table.
#[derive(Default)]
pub struct Rivals {
    name: Vec<u8>,
    /// The last put with a condition, and its standing, which its other copies share.
    last: Option<(OrderKey, Standing)>,
    /// The next one, if that put has not seen it and none follows it.
    missed: Option<OrderKey>,
    /// What the puts so far follow, and the walk has not come to.
    followed: BTreeSet<OrderKey>,
}

impl Rivals {
    /// Only the puts whose position `counts` take part.
    pub fn pass(
        &mut self,
        table: &dyn Table,
        name: &[u8],
        record: &Record,
        counts: impl Fn(Position) -> bool,
    ) -> Result<Standing> {
        let Some(condition) = record.binding().filter(|_| record.positions().any(&counts)) else {
            return Ok(Standing::Uncontested);
        };
        if self.name != name {
            *self = Self { name: name.into(), ..Self::default() };
        } else if let Some((_, standing)) = self.last.filter(|(key, _)| *key == record.key) {
            return Ok(standing);
        }
        self.followed.remove(&record.key);
        let is_loser = self.missed == Some(record.key);
        self.followed.extend(condition.follows);
        self.missed =
            missed_by(table, name, record, counts)?.filter(|missed| !self.followed.contains(missed));
        let standing = match (is_loser, self.missed) {
            (true, missed) => Standing::Loser(missed),
            (false, Some(missed)) => Standing::Winner(missed),
            (false, None) => Standing::Uncontested,
        };
        Ok(self.last.insert((record.key, standing)).1)
    }
}

/// The next put with a condition below this one, if this has not seen it and no record between the two has ended it.
fn missed_by(
    table: &dyn Table,
    name: &[u8],
    put: &Record,
    counts: impl Fn(Position) -> bool,
) -> Result<Option<OrderKey>> {
    let (mut from, mut walk, follows) =
        (name.to_vec(), Walk::default(), put.condition.as_ref().and_then(|it| it.follows));
    walk.pass(put);
    key::push_order(&mut from, put.key);
    let mut cursor = Cursor::name_from(table, name, &from)?;
    while let Some((row, value)) = cursor.row() {
        let (key, position) = key::parse_record(row)?;
        if Some(key) <= walk.floor.max(walk.deleted).max(follows) {
            break;
        } else if key < put.key
            && counts(position)
            && matches!(record::verb(value), Some(Verb::Put | Verb::Delete | Verb::MovedAway))
            && Record::decode(key, position, value).is_some_and(|it| walk.pass(&it) == Fate::Beaten)
        {
            // A site's claims put its own in order. What lay between two of those has been pruned.
            let site = |at: Position| at.lane.author().site;
            return Ok(put.positions().all(|own| site(own) != site(position)).then_some(key));
        }
        cursor.advance()?;
    }
    Ok(None)
}
