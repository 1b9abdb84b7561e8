//! One process's credentials.

use std::error::Error;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use ::aws_lc_rs::hmac;
use plait_model::access::{Credential, FormerKeys, Policy};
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
/// Begins a line of a client's credentials that has the authority's list of former keys.
pub(crate) const FORMER_KEYS: &str = "Former keys ";

/// An authority's name is the last word of its subject.
fn name_of(subject: &[u8]) -> String {
    let word = subject.rsplit(|byte| !byte.is_ascii_alphanumeric()).next().unwrap_or_default();
    String::from_utf8_lossy(word).into_owned()
}

/// All that a key file has but for its holder's certificate.
struct KeyFile {
    key: PrivateKeyDer<'static>,
    trusted: Vec<CertificateDer<'static>>,
    /// The names of the authorities that the cluster has dropped.
    dropped: Vec<String>,
    /// And of those whose clients are refused.
    for_nodes_only: Vec<String>,
    former_keys: Vec<FormerKeys>,
}

/// A private key, its certificate and the authorities that it trusts. Clones share them.
#[derive(Clone)]
pub struct Identity {
    peer: Peer,
    /// The name of the authority that has issued it.
    issuer: String,
    file: Arc<KeyFile>,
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

    /// A secret that every holder of the private key can compute, and that tells nothing of the key.
    pub fn derive_secret(&self, purpose: &str) -> Vec<u8> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.file.key.secret_der());
        hmac::sign(&key, purpose.as_bytes()).as_ref().into()
    }

    /// A cluster is named after its authority. These are that name, and those of its other and earlier authorities.
    pub fn cluster(&self) -> (String, Vec<String>) {
        let mut names: Vec<_> = self.trust.state().keys.authorities.iter().map(|it| name_of(it)).collect();
        names.extend(self.file.dropped.iter().cloned());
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

    /// Refuses the nodes on the list too, if one of its authorities has signed that.
    pub fn refuse(&self, list: FormerKeys) {
        self.trust.learn(list);
    }

    pub(super) fn issuer(&self) -> &str {
        &self.issuer
    }

    pub(super) fn private_key(&self) -> &PrivateKeyDer<'static> {
        &self.file.key
    }

    /// `own` is another certificate of the same key.
    pub(super) fn with_certificate(&self, own: CertificateDer<'static>) -> Result<Self, Box<dyn Error>> {
        Self::new(own, self.file.clone())
    }

    fn parse(text: &str) -> Result<Self, Box<dyn Error>> {
        let pem = text.as_bytes();
        let named = |mark: &'static str| text.lines().filter_map(move |line| line.strip_prefix(mark));
        let key = PrivateKeyDer::pem_slice_iter(pem).next().ok_or("there is no private key")??;
        let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
        let Some((own, trusted @ [_, ..])) = certificates.split_first() else {
            return Err("there must be two certificates, the holder's and then the authority's".into());
        };
        let [dropped, for_nodes_only] =
            [FORMERLY, NODES_ONLY].map(|mark| named(mark).map(Into::into).collect());
        let former_keys = named(FORMER_KEYS).map(str::parse).collect::<Result<_, _>>()?;
        Self::new(
            own.clone(),
            KeyFile { key, trusted: trusted.into(), dropped, for_nodes_only, former_keys }.into(),
        )
    }

    fn new(own: CertificateDer<'static>, file: Arc<KeyFile>) -> Result<Self, Box<dyn Error>> {
        let KeyFile { key, trusted, for_nodes_only, former_keys, .. } = &*file;
        let Holder { peer, credential, issuer } =
            Holder::of(&own).ok_or("the first certificate names no node or client")?;
        let mut roots = RootCertStore::empty();
        trusted.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let authorities: Vec<_> = roots.roots.iter().map(|root| root.subject.to_vec()).collect();
        let mut of_clients = authorities.clone();
        of_clients.retain(|subject| !for_nodes_only.contains(&name_of(subject)));
        let signers =
            roots.roots.iter().filter_map(|it| it.subject_public_key_info.last_chunk().copied()).collect();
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
            .with_single_cert(vec![own], key.clone_key())?;
        server.alpn_protocols = vec![super::HTTP.into()];
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        let (client, server) = (Arc::new(client), Arc::new(server));
        let trust =
            Trust::new(Arc::new(Keys { credential, authorities, of_clients, signers, client, server }));
        former_keys.iter().for_each(|list| trust.learn(list.clone()));
        Ok(Self { peer, issuer: name_of(&issuer), file, trust: Arc::new(trust) })
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.peer).finish()
    }
}
