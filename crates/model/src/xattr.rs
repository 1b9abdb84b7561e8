//! Metadata as extended attributes: `user.NAME` is the key `NAME`.

use std::ffi::OsStr;

use base64::prelude::{BASE64_STANDARD, Engine};

pub const NAMESPACE: &str = "user.";
/// Metadata is text, so other values are stored as this and their base64.
const BINARY: &str = "base64:";

pub fn key_of(name: &OsStr) -> Option<&str> {
    name.to_str()?.strip_prefix(NAMESPACE)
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
