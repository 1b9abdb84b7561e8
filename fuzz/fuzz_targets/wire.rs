//! Frames and every message type: decoding never panics, and what decodes survives another trip.
#![no_main]

use futures::executor::block_on;
use plait_model::codec;
use plait_net::frame::Reader;
use plait_protocol::wire::client::{Reply, Request};
use plait_protocol::wire::patcher::Frame;
use serde::{Serialize, de::DeserializeOwned};

fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(message) = codec::decode::<T>(bytes, "message") {
        let canonical = codec::encode(&message);
        assert_eq!(codec::encode(&codec::decode::<T>(&canonical, "message").unwrap()), canonical);
    }
    let mut frames = Reader::new(bytes);
    while let Ok(Some(_)) = block_on(frames.next::<T>()) {}
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => decode::<Request>(bytes),
    [1, bytes @ ..] => decode::<Reply>(bytes),
    [2, bytes @ ..] => decode::<Frame>(bytes),
    _ => {}
});
