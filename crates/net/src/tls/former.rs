//! Asking a node which keys are no longer nodes'.
//!
//! The answer is signed by the authority and names nothing but nodes and keys. So it needs no TLS, which would cost a
//! node several times as much for each session.

use std::collections::BTreeSet;
use std::io;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use plait_model::access::FormerKeys;
use plait_model::{bounded, codec, limits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::trust::Trust;
use super::{Acceptor, Dialer, HANDSHAKE, too_slow};

/// No TLS record begins with it. The answer is a set of lists, up to the end of the stream.
const QUESTION: u8 = 0xf0;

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
}

impl Acceptor {
    /// Answers a new connection if it asks for the former keys. Whether it did.
    pub async fn tell_former_keys(&self, tcp: &mut TcpStream) -> io::Result<bool> {
        let exchange = async {
            let mut first = [0];
            if tcp.peek(&mut first).await? == 0 || first != [QUESTION] {
                return Ok(false);
            }
            tcp.read_u8().await?;
            tcp.write_all(&codec::encode(&self.0.state().policy.former_keys)).await.map(|()| true)
        };
        timeout(HANDSHAKE, exchange).await.map_err(|_| too_slow())?
    }
}
