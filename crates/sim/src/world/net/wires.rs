//! Passes each message between nodes through both ends of its connection, as real nodes do.

use std::convert::Infallible;

use plait_model::{Cut, NodeId, codec};
use plait_protocol::wire::patcher::Patcher;
use plait_protocol::wire::peer::{Channel, Message};
use rustc_hash::FxHashMap;

type Way = (NodeId, NodeId, Channel);

/// The ends of each connection, and the lives of the two processes that it joins.
#[derive(Default)]
pub struct Wires(FxHashMap<Way, ([u32; 2], [Patcher; 2])>);

impl Wires {
    /// The message as a receiver with the cut `own` gets it, and its bytes on the wire.
    pub fn pass(&mut self, (way, lives): (Way, [u32; 2]), message: Message, own: &Cut) -> (Message, usize) {
        let (joined, ends) = self.0.entry(way).or_default();
        if *joined != lives || way.2 == Channel::Lasting {
            (*joined, *ends) = (lives, Default::default());
        }
        // Runs of batches take long to encode, and have nothing to patch.
        if matches!(message, Message::Copy { .. } | Message::Shipped { .. } | Message::Fetched { .. }) {
            let size = codec::size(&message);
            return (message, size);
        }
        let (whole, mut bytes) = (codec::encode(&message), Vec::new());
        let Ok(()) = ends[0].send(message, |frame| {
            codec::encode_into(frame, &mut bytes);
            Ok::<_, Infallible>(())
        });
        let message = ends[1].open(codec::decode(&bytes, "frame").expect("it was just encoded"), own);
        assert!(codec::encode(&message) == whole, "a message changed on its way: {message:?}");
        (message, bytes.len())
    }
}
