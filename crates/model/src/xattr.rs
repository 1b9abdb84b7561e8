//! Metadata as extended attributes: `user.NAME` is the key `NAME`.

use std::ffi::OsStr;

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::{Container, Path};

pub const NAMESPACE: &str = "user.";
/// A mount of a container's present answers it for each file and directory, with its [`place`]. It is not listed.
pub const PLACE: &str = "user.plait.place";
/// Metadata is text, so other values are stored as this and their base64.
const BINARY: &str = "base64:";

pub fn key_of(name: &OsStr) -> Option<&str> {
    name.to_str()?.strip_prefix(NAMESPACE)
}

/// `CONTAINER/PATH`.
pub fn place(container: &Container, path: &Path) -> Vec<u8> {
    [container.as_str().as_bytes(), b"/", path.as_bytes()].concat()
}

/// The path, if the place is in `container`.
pub fn parse_place(place: &[u8], container: &Container) -> Option<Path> {
    Path::dir(place.strip_prefix(container.as_str().as_bytes())?.strip_prefix(b"/")?).ok()
}

pub fn decode(text: &str) -> Vec<u8> {
    text.strip_prefix(BINARY)
        .and_then(|rest| BASE64_STANDARD.decode(rest).ok())
        .unwrap_or_else(|| text.into())
}

pub fn encode(value: &[u8]) -> String {
    match str::from_utf8(value) {
        Ok(text) if decode(text) == value => text.into(),
        _ => format!("{BINARY}{}", BASE64_STANDARD.encode(value)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_value_comes_back_and_text_is_stored_as_it_is() {
        for value in [&b""[..], b"text", b"\xff\x00", b"base64:AAAA", b"base64:!"] {
            assert_eq!(decode(&encode(value)), value);
        }
        assert_eq!(encode(b"text"), "text");
    }
}
