//! A key can have characters that XML 1.0 cannot carry, even as references.

fn is_illegal(char: char) -> bool {
    matches!(char, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}')
}

pub fn can_carry(text: &str) -> bool {
    !text.contains(is_illegal)
}

/// A reply's copy of the request's key. It is left out if the client could not parse the reply with it.
pub fn echo(key: String) -> Option<String> {
    can_carry(&key).then_some(key)
}

/// Writes such characters as references, as S3 does, which lenient parsers take. So too a carriage return, which every
/// parser would read as a line feed. It leaves objects alone, since those are streams.
pub fn escape(body: &mut s3s::Body) {
    let needs_reference = |char| char == '\r' || is_illegal(char);
    let bytes = body.bytes().unwrap_or_default();
    let Some(xml) = str::from_utf8(&bytes).ok().filter(|xml| xml.contains(needs_reference)) else { return };
    let mut escaped = String::with_capacity(xml.len());
    for char in xml.chars() {
        match needs_reference(char) {
            true => escaped += &format!("&#x{:x};", u32::from(char)),
            false => escaped.push(char),
        }
    }
    *body = escaped.into();
}
