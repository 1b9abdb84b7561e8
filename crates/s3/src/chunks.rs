//! Bounds the chunks of an `aws-chunked` body, since `s3s` holds each one whole in memory.
//!
//! Some clients send a whole object as one unsigned chunk. That is split into smaller ones. A signed chunk cannot be
//! split, so a long one is refused.

use bytes::Bytes;

/// Clients sign chunks of 64 KiB to 1 MiB.
pub const LONGEST_SIGNED: u64 = 16 << 20;
/// A size, a signature and the end of the line.
const LONGEST_LINE: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Size,
    /// With the bytes that are left of the chunk.
    Data(u64),
    EndOfData,
    Trailers,
}

pub struct Splitter {
    is_signed: bool,
    state: State,
    line: Vec<u8>,
}

impl Splitter {
    pub fn new(is_signed: bool) -> Self {
        Self { is_signed, state: State::Size, line: Vec::new() }
    }

    /// Takes the next bytes of the body. No unsigned chunk in `output` is longer than `input`.
    pub fn push(&mut self, mut input: Bytes, output: &mut impl Extend<Bytes>) -> Result<(), &'static str> {
        if self.is_signed {
            output.extend([input.clone()]);
        }
        let is_signed = self.is_signed;
        let mut emit = |parts: &[Bytes]| output.extend(parts.iter().filter(|_| !is_signed).cloned());
        while !input.is_empty() {
            match self.state {
                State::Trailers => emit(&[std::mem::take(&mut input)]),
                State::Data(left) => {
                    let data = input.split_to(left.min(input.len() as u64) as usize);
                    let left = left - data.len() as u64;
                    self.state = if left == 0 { State::EndOfData } else { State::Data(left) };
                    emit(&[format!("{:x}\r\n", data.len()).into(), data, "\r\n".into()]);
                }
                State::EndOfData => match self.take_line(&mut input)? {
                    Some(line) if line.is_empty() => self.state = State::Size,
                    Some(_) => return Err("a chunk is longer than it says"),
                    None => {}
                },
                State::Size => match self.take_line(&mut input)?.as_deref().map(size_in).transpose()? {
                    Some(0) => {
                        self.state = State::Trailers;
                        emit(&["0\r\n".into()]);
                    }
                    Some(size) if is_signed && size > LONGEST_SIGNED => {
                        return Err("a signed chunk may have 16 MiB");
                    }
                    Some(size) => self.state = State::Data(size),
                    None => {}
                },
            }
        }
        Ok(())
    }

    /// Whether the body may end here.
    pub fn is_complete(&self) -> bool {
        self.state == State::Trailers
    }

    /// The line without its end, once all of it has come.
    fn take_line(&mut self, input: &mut Bytes) -> Result<Option<Vec<u8>>, &'static str> {
        let len = input.iter().position(|&byte| byte == b'\n').map_or(input.len(), |at| at + 1);
        if self.line.len() + len > LONGEST_LINE {
            return Err("a line between chunks is too long");
        }
        self.line.extend_from_slice(&input.split_to(len));
        let line = self.line.strip_suffix(b"\r\n").map(Vec::from);
        Ok(line.inspect(|_| self.line.clear()))
    }
}

/// Only plain digits pass, so that `s3s` cannot read another size from the same line.
fn size_in(line: &[u8]) -> Result<u64, &'static str> {
    let digits = line.split(|&byte| byte == b';').next().unwrap_or_default();
    let is_plain = digits.iter().all(u8::is_ascii_hexdigit)
        && !line.contains(&b'\n')
        && (digits.len() <= 8 || digits[0] != b'0');
    let size = str::from_utf8(digits).ok().and_then(|digits| u64::from_str_radix(digits, 16).ok());
    size.filter(|_| is_plain).ok_or("a chunk does not start with its size")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn split(is_signed: bool, body: &[u8], step: usize) -> Result<(Vec<u8>, bool), &'static str> {
        let (mut splitter, mut output) = (Splitter::new(is_signed), Vec::new());
        body.chunks(step).try_for_each(|input| splitter.push(input.to_vec().into(), &mut output))?;
        Ok((output.concat(), splitter.is_complete()))
    }

    #[test]
    fn an_unsigned_chunk_is_split_as_it_arrives() {
        let (output, is_complete) = split(false, b"7\r\nGATTACA\r\n0\r\nsum:1\r\n\r\n", 6).unwrap();
        assert_eq!((&output[..], is_complete), (&b"3\r\nGAT\r\n4\r\nTACA\r\n0\r\nsum:1\r\n\r\n"[..], true));
    }

    #[test]
    fn broken_bodies_are_told_from_whole_ones() {
        assert!(!split(false, b"1\r\nA\r\n", 99).unwrap().1);
        for body in ["1\r\nAC\r\n", "+1\r\nA\r\n", "\r\n", "000000001\r\n", "1000001;chunk-signature=0\r\n"] {
            assert!(split(true, body.as_bytes(), 99).is_err(), "{body:?}");
        }
        assert!(split(false, &[b'1'; 200], 1).is_err());
    }

    proptest! {
        #[test]
        fn a_signed_body_passes_unchanged(chunks: Vec<Vec<u8>>, step in 1..200usize) {
            let framed = |it: &Vec<u8>| [format!("{:x};chunk-signature=0\r\n", it.len()).as_bytes(), it, b"\r\n"].concat();
            let body: Vec<_> = chunks.iter().chain([&Vec::new()]).flat_map(framed).collect();
            prop_assert_eq!(split(true, &body, step), Ok((body.clone(), true)));
        }
    }
}
