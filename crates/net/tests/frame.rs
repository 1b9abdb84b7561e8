use std::io::ErrorKind;

use bytes::Bytes;
use futures::FutureExt;
use plait_model::limits;
use plait_net::frame::{Reader, Writer};
use tokio::io::{AsyncWriteExt, duplex};

async fn encoded(messages: &[&str]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut writer = Writer::new(&mut bytes);
    messages.iter().for_each(|message| writer.push(message).unwrap());
    writer.flush().await.unwrap();
    bytes
}

#[tokio::test]
async fn messages_of_any_size_cross_pipes_of_any_width() {
    let sizes = [0, 1, 8185, 8186, 8187, 5, 70_000, 262_144, 3, 3 << 20, 4096, 4096, 300_000];
    let messages = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Bytes>());
    for width in [7, 4096, 8192, 100_000, 8 << 20] {
        let (near, far) = duplex(width);
        let send = async {
            let mut writer = Writer::new(near);
            for pair in messages.chunks(2) {
                pair.iter().for_each(|message| writer.push(message).unwrap());
                writer.flush().await.unwrap();
                assert_eq!(writer.pending(), 0);
            }
        };
        let receive = async {
            let (mut reader, mut received) = (Reader::new(far), Vec::new());
            while let Some(message) = reader.next::<Bytes>().await.unwrap() {
                received.push(message);
            }
            received
        };
        assert!(tokio::join!(send, receive).1 == messages, "width {width}");
    }
}

#[tokio::test]
async fn cancelled_reads_and_flushes_lose_nothing() {
    let (near, far) = duplex(3);
    let (mut writer, mut reader) = (Writer::new(near), Reader::new(far));
    writer.push("the first message").unwrap();
    assert!(writer.flush().now_or_never().is_none());
    writer.push("the second").unwrap();
    let mut received = Vec::new();
    while received.len() < 2 {
        writer.flush().now_or_never();
        received.extend(reader.next::<String>().now_or_never().map(|message| message.unwrap().unwrap()));
        tokio::task::yield_now().await;
    }
    assert_eq!(received, ["the first message", "the second"]);
}

#[tokio::test]
async fn buffered_gives_only_whole_messages_and_a_torn_end_is_an_error() {
    let bytes = encoded(&["a", "b", "torn"]).await;
    let mut reader = Reader::new(&bytes[..bytes.len() - 1]);
    assert_eq!(reader.buffered::<String>().unwrap(), None);
    assert_eq!(reader.next::<String>().await.unwrap().unwrap(), "a");
    assert_eq!(reader.buffered::<String>().unwrap().unwrap(), "b");
    assert_eq!(reader.buffered::<String>().unwrap(), None);
    assert_eq!(reader.next::<String>().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn an_oversized_length_is_refused_before_its_bytes_arrive() {
    let (mut near, far) = duplex(64);
    near.write_u32_le(limits::FRAME as u32 + 1).await.unwrap();
    assert_eq!(Reader::new(far).next::<Bytes>().await.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_message_of_another_type_is_an_error() {
    let bytes = encoded(&["text"]).await;
    assert_eq!(Reader::new(&bytes[..]).next::<bool>().await.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn an_oversized_message_is_refused_and_the_others_are_sent() {
    let mut bytes = Vec::new();
    let mut writer = Writer::new(&mut bytes);
    writer.push("before").unwrap();
    assert_eq!(
        writer.push(&Bytes::from(vec![0; limits::FRAME])).unwrap_err().kind(),
        ErrorKind::InvalidInput
    );
    writer.push("after").unwrap();
    writer.flush().await.unwrap();
    assert_eq!(bytes, encoded(&["before", "after"]).await);
}

#[tokio::test]
async fn raw_messages_keep_their_place_among_the_others() {
    let sizes = [0, 1, 8187, 8188, 8191, 8192, 70_000, 5, 3 << 20].into_iter().chain([9000; 100]);
    let raw: Vec<Bytes> = sizes.map(|size| (size..2 * size).map(|at| (at % 251) as u8).collect()).collect();
    for (width, at_once) in [(7, 1), (4096, 2), (100_000, 200), (8 << 20, 200)] {
        let (near, far) = duplex(width);
        let send = async {
            let mut writer = Writer::new(near);
            for group in raw.chunks(at_once) {
                for bytes in group {
                    writer.push_raw(bytes.clone()).unwrap();
                    writer.push(&bytes.len()).unwrap();
                    // A flush that is cancelled half way.
                    _ = (at_once == 2).then(|| writer.flush().now_or_never());
                }
                writer.flush().await.unwrap();
                assert_eq!(writer.pending(), 0);
            }
        };
        let receive = async {
            let mut reader = Reader::new(far);
            for bytes in &raw {
                assert!(reader.next_raw().await.unwrap() == bytes, "width {width}");
                assert_eq!(reader.next().await.unwrap(), Some(bytes.len()));
            }
            assert_eq!(reader.next_raw().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        };
        tokio::join!(send, receive);
    }
}

#[tokio::test]
async fn a_raw_message_that_is_cut_short_or_too_long_is_an_error() {
    for (length, kind) in [(9, ErrorKind::UnexpectedEof), (u32::MAX, ErrorKind::InvalidData)] {
        let bytes = [&length.to_le_bytes()[..], b"short"].concat();
        assert_eq!(Reader::new(&bytes[..]).next_raw().await.unwrap_err().kind(), kind);
    }
}
