//! Asking a node which keys are no longer nodes'.
//!
//! The answer is signed by the authority and names nothing but nodes and keys. So it needs no TLS, which would cost a
//! node several times as much for each session.

use std::collections::BTreeSet;
use std::io;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use plait_model::access::{Credential, FormerKeys};
use plait_model::{NodeId, bounded, codec, limits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::trust::Trust;
use super::{Acceptor, Dialer, HANDSHAKE, Peer, Stream, too_slow};

/// No TLS record begins with it. The answer is a set of lists, up to the end of the stream.
const QUESTION: u8 = 0xf0;
/// Addresses follow it, up to the end of the stream. The answer has a byte for each: 1 if it is or was a node's.
const ABOUT_ADDRESSES: u8 = 0xf1;
const MOST_ADDRESSES: usize = 16;
const ADDRESS_BYTES: usize = 300 * MOST_ADDRESSES;

/// What a node has presented.
pub struct NodeKey(NodeId, Credential);

impl Stream {
    pub fn node_key(&self) -> io::Result<NodeKey> {
        let Peer::Node(node) = self.1.holder.peer else { return Err(io::Error::other("it is no node")) };
        Ok(NodeKey(node, self.credential().clone()))
    }
}

impl Trust {
    /// Refuses the keys on the list from now on, if a trusted authority has signed it.
    pub(super) fn learn(&self, list: FormerKeys) {
        let state = self.state();
        let is_signed = || {
            UnparsedPublicKey::new(&ED25519, list.signer)
                .verify(&list.signed_bytes(), &list.signature)
                .is_ok()
        };
        if !state.former_keys.contains(&list) && state.keys.signers.contains(&list.signer) && is_signed() {
            self.change(|state| _ = std::sync::Arc::make_mut(&mut state.former_keys).insert(list));
        }
    }
}

impl Dialer {
    /// Asks `address`, whoever is there. Connections to the keys that it lists then fail, also those that are open.
    pub async fn ask_for_former_keys(&self, address: &str) -> io::Result<()> {
        let mut tcp = TcpStream::connect(&self.names.resolve(address).await?[..]).await?;
        tcp.write_u8(QUESTION).await?;
        let mut answer = Vec::new();
        tcp.take(limits::POLICY as u64).read_to_end(&mut answer).await?;
        let lists: BTreeSet<FormerKeys> =
            bounded::decode(&answer, 8 * limits::POLICY).map_err(|_| io::ErrorKind::InvalidData)?;
        lists.into_iter().for_each(|list| self.trust.learn(list));
        Ok(())
    }

    pub fn is_former(&self, NodeKey(node, credential): &NodeKey) -> bool {
        self.trust.state().former_keys.iter().any(|list| list.lists(*node, credential))
    }

    /// Those of the first `others` that the node at `address` has never heard of. There are none if it does not know
    /// itself by that address either: the caller then has names of its own for the nodes.
    pub async fn ask_for_strangers(&self, address: &str, others: Vec<String>) -> io::Result<Vec<String>> {
        let asked: Vec<_> = [address.into()].into_iter().chain(others).take(MOST_ADDRESSES).collect();
        let mut tcp = TcpStream::connect(&self.names.resolve(address).await?[..]).await?;
        tcp.write_all(&[&[ABOUT_ADDRESSES], asked.join("\n").as_bytes()].concat()).await?;
        tcp.shutdown().await?;
        let mut known = vec![0; asked.len()];
        tcp.read_exact(&mut known).await?;
        let strangers = asked.into_iter().zip(&known).filter(|(_, it)| **it < known[0]);
        Ok(strangers.map(|(address, _)| address).collect())
    }
}

impl Acceptor {
    /// Answers a new connection if it has one of these questions. Whether it did.
    pub async fn tell_former_keys(
        &self,
        tcp: &mut TcpStream,
        knows_address: impl Fn(&str) -> bool,
    ) -> io::Result<bool> {
        let exchange = async {
            let mut first = [0];
            if tcp.peek(&mut first).await? == 0 || !matches!(first, [QUESTION | ABOUT_ADDRESSES]) {
                return Ok(false);
            }
            let answer = if tcp.read_u8().await? == QUESTION {
                codec::encode(&self.0.state().policy.former_keys)
            } else {
                let mut addresses = String::new();
                tcp.take(ADDRESS_BYTES as u64).read_to_string(&mut addresses).await?;
                addresses.lines().take(MOST_ADDRESSES).map(|it| knows_address(it).into()).collect()
            };
            tcp.write_all(&answer).await.map(|()| true)
        };
        timeout(HANDSHAKE, exchange).await.map_err(|_| too_slow())?
    }
}
