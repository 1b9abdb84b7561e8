//! What a session shows to prove that an id or a block is its own.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Block, Container, Deps, SessionId, Time};

pub(super) fn first_word(hash: blake3::Hash) -> u64 {
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Chosen at random by each session, and told only to its home nodes. Readers see the id that follows
/// from it, and cannot work back from that to write under another session's order keys.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionKey(pub u64);

impl SessionKey {
    pub fn id(self) -> SessionId {
        first_word(blake3::hash(&self.0.to_le_bytes()))
    }
}

/// A node's word that a block belongs to a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher(#[serde(with = "postcard::fixint::le")] pub u64);

/// A node's word that operations could have this time, which holds after its clock has gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub until: Time,
    proof: Voucher,
}

/// A node's word that its site had shown these writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    pub deps: Deps,
    pub proof: Voucher,
}

/// A key that all nodes share, so that each takes the others' vouchers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Secret {
    pub made: Time,
    pub key: [u8; 32],
}

impl Secret {
    pub fn vouch(&self, container: &Container, block: &Block) -> Voucher {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        postcard::to_io(&(block, container), &mut hasher).expect("hashing cannot fail");
        Voucher(first_word(hasher.finalize()))
    }

    pub fn show(&self, deps: &Deps) -> Voucher {
        let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key("plait shown", &self.key));
        postcard::to_io(deps, &mut hasher).expect("hashing cannot fail");
        Voucher(first_word(hasher.finalize()))
    }

    pub fn allow(&self, until: Time) -> Allowance {
        let key = blake3::derive_key("plait allowance", &self.key);
        Allowance { until, proof: Voucher(first_word(blake3::keyed_hash(&key, &until.to_le_bytes()))) }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Secret").field("made", &self.made).finish_non_exhaustive()
    }
}
