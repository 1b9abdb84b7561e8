//! Stored and printed forms come back as they were. Damaged ones are refused, and never cause a panic.

use bytes::Bytes;
use plait_model::batch::{Batch, BatchIndex, Chunk, HEADER, Header, Hint, Part, Record};
use plait_model::query::{Answer, Ask};
use plait_model::text::Token;
use plait_model::{Attrs, Change, Cut, LaneId, Topology, View, change::Payload, codec, entry};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::values::{cut, deps, token, view};

const LANE: LaneId = LaneId(77);

fn put(data: &[u8], offset: u64) -> Change {
    let attrs = Attrs { meta: [("step".into(), "align".into())].into(), ..Attrs::default() };
    Change::Put { attrs, pieces: vec![Payload::new(Bytes::copy_from_slice(data)).stored_at(LANE, offset)] }
}

fn batch() -> impl Strategy<Value = Batch> {
    (0..1u64 << 50, vec(any::<u8>(), 0..100), deps(), any::<u64>()).prop_map(|(start, data, deps, time)| {
        let change = codec::encode(&put(&data, start + HEADER as u64));
        let records = vec![Record { path: b"dir/file", time, change: &change }];
        let chunk = Chunk {
            log: 1,
            session: 2,
            container: "c",
            principal: plait_model::batch::Opener::Unnamed,
            time,
            part: Part::Whole,
            deps,
            records,
        };
        let index = BatchIndex {
            sealed: Some(7),
            stagers: None,
            follows: (time % 7 < 3).then_some(9),
            topology: 1,
            chunks: vec![chunk],
            hints: vec![Hint { container: "c", dir: b"dir" }],
            claims: Some(Vec::new()),
            unproven: if time % 2 == 0 { Vec::new() } else { vec![1] },
            cleared: if time % 3 == 0 { Vec::new() } else { vec![(1, 7)] },
            staged: put(&data, start)
                .pieces()
                .iter()
                .filter_map(|it| it.block())
                .skip(time as usize % 5)
                .collect(),
        };
        Batch::finish(LANE, start, [&[0; HEADER], &data[..]].concat(), &index)
    })
}

/// Valid encodings with a few bytes changed, which get much further into a decoder than noise does.
fn mutated() -> impl Strategy<Value = Vec<u8>> {
    let valid = prop_oneof![
        batch().prop_map(|batch| batch.bytes.to_vec()),
        batch().prop_map(|batch| batch.outline().index.to_vec()),
        view().prop_map(|view| codec::encode(&view)),
        any::<u64>().prop_map(|offset| codec::encode(&put(b"data", offset))),
    ];
    (valid, vec(any::<(Index, u8)>(), 1..4)).prop_map(|(mut bytes, edits)| {
        for (at, byte) in edits {
            *at.get_mut(&mut bytes) = byte;
        }
        bytes
    })
}

/// Whatever decodes must mean the same after a second trip.
macro_rules! assert_stable {
    ($bytes:expr, $($kind:ty),+) => {$(
        if let Ok(value) = codec::decode::<$kind>($bytes, "value") {
            let again = codec::encode(&value);
            prop_assert_eq!(&codec::encode(&codec::decode::<$kind>(&again, "value").unwrap()), &again);
        }
    )+};
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn decoders_survive_any_bytes(bytes in prop_oneof![mutated(), vec(any::<u8>(), 0..200), vec(0..4u8, 0..40)]) {
        assert_stable!(&bytes, Cut, View, Token, Change, Topology, Ask, Answer, BatchIndex);
        _ = plait_model::stored::decode(&bytes).map(|change| change.check());
        _ = codec::decode::<Topology>(&bytes, "topology").map(|topology| topology.check());
        prop_assert!(entry::decode_all(&bytes).count() <= bytes.len());
        prop_assert!(Batch::parse(&bytes.into(), LaneId(78), 0).is_err());
    }

    #[test]
    fn a_batch_comes_back_only_at_its_own_place(batch in batch()) {
        let Header { start, .. } = batch.header;
        prop_assert_eq!(Batch::parse(&batch.bytes, LANE, start).unwrap().header, batch.header);
        prop_assert!(Batch::parse(&batch.bytes, LANE, start + 1).is_err());
        prop_assert!(Batch::parse(&batch.bytes, LaneId(78), start).is_err());
        let outline = batch.outline();
        let index = outline.decode().unwrap();
        let claims = index.claims.iter().flat_map(codec::encode);
        let mut rest = codec::encode(&(&index.unproven, index.sealed.unwrap()));
        let optional = [codec::encode(&index.cleared), codec::encode(&index.staged), codec::encode(&index.follows.unwrap_or(0))];
        rest.extend(optional[..optional.iter().rposition(|it| it[..] != [0]).map_or(0, |last| last + 1)].concat());
        prop_assert_eq!(codec::encode(&index).into_iter().chain(claims).chain(rest).collect::<Vec<_>>(), outline.index);
    }

    #[test]
    fn a_changed_or_shortened_batch_is_refused(batch in batch(), at: Index, flip in 1..=255u8) {
        let (mut bytes, start) = (batch.bytes.to_vec(), batch.header.start);
        prop_assert!(Batch::parse(&batch.bytes.slice(..at.index(bytes.len())), LANE, start).is_err());
        *at.get_mut(&mut bytes) ^= flip;
        prop_assert!(Batch::parse_run(bytes.into(), LANE, start).is_err());
    }

    #[test]
    fn a_wrapped_value_needs_its_version_and_every_byte(cut in cut(), at: Index, flip in 1..=255u8) {
        let mut bytes = codec::wrap(1, &cut);
        prop_assert_eq!(codec::unwrap(1, &bytes, "cut"), Ok(cut));
        prop_assert!(codec::unwrap::<Cut>(2, &bytes, "cut").is_err());
        *at.get_mut(&mut bytes) ^= flip;
        prop_assert!(codec::unwrap::<Cut>(1, &bytes, "cut").is_err());
    }

    #[test]
    fn tokens_and_views_survive_a_text_file(token in token(), view in view()) {
        prop_assert_eq!(format!("\u{feff} {token}\r\n").parse(), Ok(token.clone()));
        prop_assert!(token.to_string().parse::<View>().is_err() && view.to_string().parse::<Token>().is_err());
        prop_assert_eq!(format!("\u{feff} {view}\r\n").parse(), Ok(view));
    }

    #[test]
    fn a_mistyped_or_shortened_view_is_refused(view in view(), at: Index, typo in "[!-~é]") {
        let text = view.to_string();
        let at = at.index(text.len());
        let mistyped = [&text[..at], &typo, &text[at + 1..]].concat();
        prop_assert_eq!(mistyped.parse::<View>().is_ok(), mistyped == text);
        prop_assert!(text[..at].parse::<View>().is_err());
    }

    #[test]
    fn arbitrary_text_is_no_token_or_view(text in "(tok_|cut_)?([A-Za-z0-9_-]{0,60}|.{0,20})") {
        prop_assert!(text.parse::<Token>().is_err() && text.parse::<View>().is_err());
    }
}
