//! The start of an encoded [`Change`](crate::Change), which says what it does. The variants are in the same order.

use serde::Deserialize;

use crate::OrderKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Verb {
    Put,
    Append,
    WriteAt,
    Truncate,
    Delete,
    SetAttrs,
    MovedAway,
    ToFile {
        born: OrderKey,
        how: Amends,
    },
    Rewrite,
    /// [`Self::of`] gives this and the next in their plain forms.
    Departed,
    RewriteAs,
    EnsureDir,
    /// This too comes out as moved away.
    DepartedWith,
    Unsaved,
    Dismiss,
    /// These come out as a put, and as moved away.
    PutInParts,
    DepartedInParts,
    /// And this as [`Self::EnsureDir`].
    SetDir,
    /// And this as [`Self::Delete`].
    DeleteFile,
    /// And these as moved away, and as a put.
    DepartedTo,
    PutAndResend,
    /// And this as an append.
    Resend,
}

/// The start of an [`Amendment`](crate::change::Amendment).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Amends {
    Append,
    WriteAt,
    Truncate { size: u64 },
    SetAttrs,
    Patch,
    Empty,
    Clear,
    StartOver,
    TruncateToZero,
    Rewrite,
    Resend,
}

impl Verb {
    /// Not in its plain form.
    pub fn as_stored(stored: &[u8]) -> Option<Self> {
        Some(postcard::take_from_bytes(crate::stored::split(stored).1).ok()?.0)
    }

    pub fn of(stored: &[u8]) -> Option<Self> {
        Some(match Self::as_stored(stored)? {
            Verb::DeleteFile => Verb::Delete,
            Verb::Departed | Verb::DepartedWith | Verb::DepartedInParts | Verb::DepartedTo => Verb::MovedAway,
            Verb::PutInParts | Verb::PutAndResend => Verb::Put,
            Verb::Resend => Verb::Append,
            Verb::RewriteAs => Verb::Rewrite,
            Verb::SetDir => Verb::EnsureDir,
            verb => verb,
        })
    }

    /// Whether it can make, replace or remove a file that its writer has not seen. A write by path reads nothing.
    pub fn may_change_names(self) -> bool {
        !matches!(self, Verb::SetAttrs | Verb::ToFile { .. } | Verb::Rewrite)
    }
}

impl Amends {
    /// See [`Change::has_offset`](crate::Change::has_offset).
    pub fn has_offset(self) -> bool {
        matches!(self, Amends::WriteAt | Amends::Patch | Amends::Truncate { size: 1.. } | Amends::StartOver)
    }
}
