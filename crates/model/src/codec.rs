//! The one encoding (postcard) and the one checksum (CRC-32C) of all stored and wire formats.

use serde::{Deserialize, Serialize};

/// Bytes that do not decode, or fail their checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("damaged {0}")]
pub struct Damaged(pub &'static str);

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("encoding into memory cannot fail");
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(value, &mut out);
    out
}

/// How many bytes [`encode`] would give.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

/// Decodes all of `bytes`; `what` names the thing in the error.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &'static str) -> Result<T, Damaged> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Damaged(what)),
    }
}

/// Encodes `value` between a format version and a checksum, to stand alone in a file or a string.
pub fn wrap<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let mut out = vec![version];
    encode_into(value, &mut out);
    out.extend(checksum(&out).to_le_bytes());
    out
}

/// The inverse of [`wrap`].
pub fn unwrap<'a, T: Deserialize<'a>>(
    version: u8,
    bytes: &'a [u8],
    what: &'static str,
) -> Result<T, Damaged> {
    match bytes.split_last_chunk() {
        Some((body @ [found, value @ ..], sum)) if checksum(body) == u32::from_le_bytes(*sum) => {
            if *found != version {
                return Err(Damaged("or newer format version"));
            }
            decode(value, what)
        }
        _ => Err(Damaged(what)),
    }
}

/// Serializes a borrowed slice as one run of bytes rather than byte by byte.
pub(crate) fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// A [wrapped](wrap) value as text, for metadata.
pub fn to_hex(version: u8, value: &impl Serialize) -> String {
    wrap(version, value).iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn from_hex(text: &str) -> Option<Vec<u8>> {
    let byte = |at: usize| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    (0..text.len()).step_by(2).map(byte).collect()
}
