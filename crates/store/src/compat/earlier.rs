//! A look at a data directory before its upgrade, after which its release can still open it.

use std::fs::File;
use std::path::Path;

use plait_model::disk::Recovered;

use crate::register::Registers;
use crate::{Error, Owner, directory, identity};

/// It keeps the directory locked.
pub struct Earlier {
    pub version: u8,
    /// What its slots have, and nothing of its lanes.
    pub stored: Recovered,
    _lock: File,
}

impl Earlier {
    /// `None` unless an earlier release was the last to open the directory, for this owner.
    pub fn open(dir: &Path, owner: &Owner) -> Result<Option<Self>, Error> {
        let Some(version) = identity::earlier_version(dir, owner) else { return Ok(None) };
        let lock = directory::lock(dir)?;
        Ok(Some(Self { version, stored: Registers::open(dir, None)?.1, _lock: lock }))
    }
}
