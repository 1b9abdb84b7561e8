//! A file's size at a point of its history, by which a reader tells whether a late append has moved its bytes.

use std::ops::ControlFlow::{Break, Continue};

use plait_model::{OrderKey, Position};

use crate::error::Result;
use crate::history::Reader;
use crate::version::Wanted;

/// The size of the file before its first change above `key`, or zero if there is no file.
pub fn size_after(now: Reader, name: &[u8], key: OrderKey, decided_by: &mut Vec<Position>) -> Result<u64> {
    let version = now.version(name)?;
    decided_by.extend(&version.positions);
    let Some(mut size) = version.state.inode.as_ref().map(|inode| inode.size) else { return Ok(0) };
    now.replay(name, &version, Wanted::KeysFrom(key), |record, edit, _| {
        let Some(edit) = edit.filter(|_| record.key > key) else { return Ok(Continue(())) };
        size = edit.was;
        Ok(Break(()))
    })?;
    Ok(size)
}
