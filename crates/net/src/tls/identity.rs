//! One process's credentials.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use plait_model::access::{Credential, Policy};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::peer::{Holder, Peer};
use super::trust::{Keys, Trust};
use crate::config::{ConfigError, Source};

/// Begins a line of a key file that names an authority which the cluster has dropped.
pub(crate) const FORMERLY: &str = "Formerly ";
/// Begins a line of a node's key file that names an authority whose clients it refuses.
pub(crate) const NODES_ONLY: &str = "Nodes only ";

/// An authority's name is the last word of its subject.
fn name_of(subject: &[u8]) -> String {
    let word = subject.rsplit(|byte| !byte.is_ascii_alphanumeric()).next().unwrap_or_default();
    String::from_utf8_lossy(word).into_owned()
}

/// A private key, its certificate and the authorities that it trusts. Clones share them.
#[derive(Clone)]
pub struct Identity {
    peer: Peer,
    /// The names of the authorities that the cluster has dropped.
    former: Vec<String>,
    pub(super) trust: Arc<Trust>,
}

impl Identity {
    /// Reads a private key, its certificate, and after that those of one or more authorities.
    pub fn from_pem(pem: &str) -> Result<Self, String> {
        // Pasting indents it.
        let pem = pem.lines().map(str::trim).collect::<Vec<_>>().join("\n");
        Self::parse(&pem).map_err(|cause| format!("unusable credentials: {cause}"))
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::from_pem(&Source::read(path)?.text).map_err(|cause| ConfigError::new(path, cause))
    }

    /// Who the certificate says that this is.
    pub fn peer(&self) -> &Peer {
        &self.peer
    }

    pub fn credential(&self) -> Credential {
        self.trust.state().keys.credential.clone()
    }

    /// A cluster is named after its authority. These are that name, and those of its other and earlier authorities.
    pub fn cluster(&self) -> (String, Vec<String>) {
        let mut names: Vec<_> = self.trust.state().keys.authorities.iter().map(|it| name_of(it)).collect();
        names.extend(self.former.iter().cloned());
        (names.remove(0), names)
    }

    /// Uses the keys of `new` from now on, and ends the connections to peers that those do not trust.
    pub fn renew(&self, new: &Identity) -> Result<(), String> {
        if new.peer != self.peer {
            return Err(format!("these are the credentials of {}, not of {}", new.peer, self.peer));
        }
        let keys = new.trust.state().keys;
        self.trust.change(|state| state.keys = keys);
        Ok(())
    }

    /// Refuses the nodes whose certificates `policy` revokes, on open connections too.
    pub fn enforce(&self, policy: Arc<Policy>) {
        self.trust.change(|state| state.policy = policy);
    }

    /// The one that is enforced.
    pub fn policy(&self) -> Arc<Policy> {
        self.trust.state().policy
    }

    fn parse(text: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let pem = text.as_bytes();
        let named = |mark: &'static str| text.lines().filter_map(move |line| line.strip_prefix(mark));
        let former = named(FORMERLY).map(Into::into).collect();
        let key = PrivateKeyDer::pem_slice_iter(pem).next().ok_or("there is no private key")??;
        let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
        let Some((own, trusted @ [_, ..])) = certificates.split_first() else {
            return Err("there must be two certificates, the holder's and then the authority's".into());
        };
        let Holder { peer, credential, .. } =
            Holder::of(own).ok_or("the first certificate names no node or client")?;
        let mut roots = RootCertStore::empty();
        trusted.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let authorities: Vec<_> = roots.roots.iter().map(|root| root.subject.to_vec()).collect();
        let mut of_clients = authorities.clone();
        of_clients.retain(|subject| named(NODES_ONLY).all(|name| name != name_of(subject)));
        let roots = Arc::new(roots);
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![
                cipher_suite::TLS13_AES_128_GCM_SHA256,
                cipher_suite::TLS13_AES_256_GCM_SHA384,
            ],
            kx_groups: vec![kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![own.clone()], key)?;
        server.alpn_protocols = vec![super::HTTP.into()];
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        let keys =
            Keys { credential, authorities, of_clients, client: Arc::new(client), server: Arc::new(server) };
        Ok(Self { peer, former, trust: Arc::new(Trust::new(Arc::new(keys))) })
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.peer).finish()
    }
}
