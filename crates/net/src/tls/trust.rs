//! What a process presents and accepts. A node changes both while it runs.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use plait_model::access::{Credential, FormerKeys, Policy};
use rustls::{CertificateError, ClientConfig, ServerConfig};

use super::peer::{Holder, Peer};

pub(super) struct Keys {
    pub credential: Credential,
    /// Their names, as they are encoded.
    pub authorities: Vec<Vec<u8>>,
    /// Those of them whose clients are admitted.
    pub of_clients: Vec<Vec<u8>>,
    /// The authorities' public keys.
    pub signers: Vec<[u8; 32]>,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

#[derive(Clone)]
pub(super) struct State {
    pub keys: Arc<Keys>,
    pub policy: Arc<Policy>,
    /// What a client goes by in place of a policy.
    pub former_keys: Arc<BTreeSet<FormerKeys>>,
}

pub(super) struct Trust {
    state: RwLock<State>,
    changes: AtomicU64,
}

impl Trust {
    pub fn new(keys: Arc<Keys>) -> Self {
        let state = State { keys, policy: Arc::default(), former_keys: Arc::default() };
        Self { state: RwLock::new(state), changes: AtomicU64::new(1) }
    }

    pub fn state(&self) -> State {
        self.state.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn change(&self, edit: impl FnOnce(&mut State)) {
        edit(&mut self.state.write().unwrap_or_else(PoisonError::into_inner));
        self.changes.fetch_add(1, Ordering::Release);
    }
}

/// The other end of a connection, which is judged again whenever the trust has changed.
pub(super) struct Remote {
    pub holder: Holder,
    trust: Arc<Trust>,
    /// How many changes there had been when it last passed; zero during the handshake.
    judged: u64,
}

impl Remote {
    pub fn new(holder: Holder, trust: Arc<Trust>) -> io::Result<Self> {
        let mut remote = Self { holder, trust, judged: 0 };
        remote.check().map(|()| remote)
    }

    /// A client's revocation is left to the protocol, which can tell it why. A node's counts only once it is for good:
    /// it could otherwise cut the links that would bring word that its author is revoked.
    pub fn check(&mut self) -> io::Result<()> {
        let changes = self.trust.changes.load(Ordering::Acquire);
        if changes == self.judged {
            return Ok(());
        }
        let (State { keys, policy, former_keys }, Holder { peer, credential, issuer }) =
            (self.trust.state(), &self.holder);
        let is_node = matches!(peer, Peer::Node(_));
        let trusted = if is_node { &keys.authorities } else { &keys.of_clients };
        let flaw = if !trusted.contains(issuer) {
            CertificateError::UnknownIssuer
        } else if let Peer::Node(node) = *peer
            && (policy.revokes_for_good(&peer.subject(), credential)
                || former_keys.iter().any(|list| list.lists(node, credential)))
        {
            CertificateError::Revoked
        } else {
            self.judged = changes;
            return Ok(());
        };
        if self.judged > 0 {
            // This is no rejection yet: the peer has most likely got a new key, and can connect with that.
            return Err(io::Error::new(
                io::ErrorKind::ConnectionAborted,
                "the peer's key has been withdrawn",
            ));
        }
        Err(io::Error::new(io::ErrorKind::PermissionDenied, rustls::Error::InvalidCertificate(flaw)))
    }
}
