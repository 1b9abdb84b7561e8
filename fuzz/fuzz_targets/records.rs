//! Batches, index entries, changes, credentials' terms, tokens and cut strings. Checksums are made right, to reach what lies behind.
#![no_main]

use plait_fuzz::{LANE, read_everything};
use plait_index::Replica;
use plait_model::access::{FormerKeys, Terms};
use plait_model::batch::{Batch, BatchIndex, HEADER};
use plait_model::text::{Token, Views};
use plait_model::{LaneId, View, codec, entry, stored};

fn batch(bytes: &[u8]) {
    _ = Batch::parse_run(bytes.to_vec().into(), LaneId(0), 0);
    let Ok(index) = codec::decode::<BatchIndex>(bytes, "index") else { return };
    let built = Batch::finish(LANE, 0, vec![0; HEADER], &index);
    let outline = Batch::parse(&built.bytes, LANE, 0).unwrap().outline();
    let mut encoded = Vec::new();
    entry::of_batch(&outline.decode().unwrap(), 1).for_each(|it| codec::encode_into(&it, &mut encoded));
    entries(&encoded);
}

fn entries(bytes: &[u8]) {
    let replica = Replica::in_memory();
    if replica.apply(LANE, u64::MAX, bytes).is_ok() {
        _ = read_everything(&replica);
    }
}

fn strings(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    _ = (text.parse::<Token>(), text.parse::<Views>(), text.parse::<FormerKeys>());
    if let Ok(views) = codec::decode::<Views>(bytes, "views") {
        assert_eq!(views.to_string().parse(), Ok(views));
    }
    if let Ok(keys) = codec::decode::<FormerKeys>(bytes, "keys") {
        assert_eq!(keys.to_string().parse(), Ok(keys));
    }
    if let Ok(token) = codec::decode::<Token>(bytes, "token") {
        assert_eq!(token.to_string().parse(), Ok(token));
    }
    if let Ok(view) = codec::decode::<View>(bytes, "view") {
        assert_eq!(view.to_string().parse(), Ok(view));
    }
}

fn change(bytes: &[u8]) {
    if let Ok(change) = stored::decode(bytes) {
        let mut again = Vec::new();
        stored::encode_into(&change, &mut again);
        assert_eq!(stored::decode(&again), Ok(change));
    }
}

fn terms(bytes: &[u8]) {
    if let Ok(terms) = codec::decode::<Terms>(bytes, "terms") {
        assert_eq!(terms.to_string().parse(), Ok(terms));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => batch(bytes),
    [1, bytes @ ..] => entries(bytes),
    [2, bytes @ ..] => strings(bytes),
    [3, bytes @ ..] => change(bytes),
    [4, bytes @ ..] => terms(bytes),
    _ => {}
});
