//! The names in certificates.
//!
//! Every certificate has a URI that says who holds it, and may have a second with its terms and a third
//! for [`Credential::holds_authority`]. A node's also has two DNS names, for itself and for its site, which dialers ask for. They are never looked up.

use std::fmt;

use plait_model::access::{Credential, KeyId, Subject, Terms};
use plait_model::{NodeId, SiteId};
use rustls::pki_types::CertificateDer;

pub(super) const HOLDS_AUTHORITY: &str = "plait:authority";

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Node(NodeId),
    Client { principal: String, admin: bool },
}

impl Peer {
    pub fn subject(&self) -> Subject {
        match self {
            Self::Node(node) => Subject::Node(*node),
            Self::Client { principal, .. } => Subject::Client(principal.clone()),
        }
    }

    /// Credentials with grants have a name of their own kind, which a node that knows no terms refuses.
    pub(super) fn uris(&self, terms: &Terms) -> [String; 2] {
        let name = match self {
            Self::Node(node) => format!("plait:node/{node}"),
            Self::Client { principal, admin: true } => format!("plait:admin/{principal}"),
            Self::Client { principal, .. } if terms.grants.is_some() => format!("plait:limited/{principal}"),
            Self::Client { principal, .. } => format!("plait:client/{principal}"),
        };
        [name, format!("plait:terms/{terms}")]
    }
}

/// All that a certificate says.
#[derive(Clone, Debug)]
pub(super) struct Holder {
    pub peer: Peer,
    pub credential: Credential,
    /// The authority's name, as it is encoded.
    pub issuer: Vec<u8>,
}

impl Holder {
    /// Reads the certificate without verifying it.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let mut uris = certificate.valid_uri_names();
        let name = uris.next()?.split_once('/')?;
        let terms: Terms = match uris.next() {
            Some(uri) => uri.strip_prefix("plait:terms/")?.parse().ok()?,
            None => Terms::default(),
        };
        let peer = match (name, terms.grants.is_some()) {
            (("plait:node", node), false) => Peer::Node(parse_node(node)?),
            (("plait:admin", name), false) => Peer::Client { principal: name.into(), admin: true },
            (("plait:client", name), false) | (("plait:limited", name), true) => {
                Peer::Client { principal: name.into(), admin: false }
            }
            _ => return None,
        };
        let public = certificate.subject_public_key_info();
        let key = KeyId(u64::from_be_bytes(*public.last_chunk::<32>()?.first_chunk()?));
        let credential = Credential { key, terms, holds_authority: uris.next() == Some(HOLDS_AUTHORITY) };
        Some(Self { peer, credential, issuer: certificate.issuer().into() })
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "node {node}"),
            Self::Client { principal, .. } => write!(f, "client {principal:?}"),
        }
    }
}

pub(super) fn node_name(node: NodeId) -> String {
    format!("node-{}-{}.plait.invalid", node.site.0, node.number)
}

pub(crate) fn site_name(site: &str) -> String {
    format!("{site}-site.plait.invalid")
}

/// Reads a node's id as it is displayed.
pub(crate) fn parse_node(text: &str) -> Option<NodeId> {
    let (site, number) = text.split_once('.')?;
    Some(NodeId { site: SiteId(site.parse().ok()?), number: number.parse().ok()? })
}
