//! The S3 endpoint's splitting of `aws-chunked` bodies. What it accepts has the same data as before, however it arrived.
#![no_main]

use plait_s3::chunks::Splitter;

/// The chunks and the trailers of a whole body.
fn decode(mut body: &[u8]) -> Option<(Vec<&[u8]>, &[u8])> {
    let mut chunks = Vec::new();
    loop {
        let end = body.windows(2).position(|pair| pair == b"\r\n")?;
        let digits = body[..end].split(|&byte| byte == b';').next()?;
        let size = usize::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
        let (chunk, rest) = body[end + 2..].split_at_checked(size)?;
        if size == 0 {
            return Some((chunks, rest));
        }
        chunks.push(chunk);
        body = rest.strip_prefix(b"\r\n")?;
    }
}

libfuzzer_sys::fuzz_target!(|input: (bool, u8, &[u8])| {
    let (is_signed, step, body) = (input.0, usize::from(input.1) + 1, input.2);
    let (mut splitter, mut output) = (Splitter::new(is_signed), Vec::new());
    let is_taken = body.chunks(step).all(|part| splitter.push(part.to_vec().into(), &mut output).is_ok());
    if is_taken && splitter.is_complete() {
        let output = output.concat();
        let [(before, trailers), (after, kept)] = [body, &output].map(|it| decode(it).unwrap());
        assert_eq!((before.concat(), trailers), (after.concat(), kept));
        assert!(if is_signed { output == body } else { after.iter().all(|chunk| chunk.len() <= step) });
    }
});
