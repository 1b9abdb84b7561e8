//! A cluster's certificate authority. Its certificates are valid from 1975 to 4096, rcgen's default:
//! an expiry is one of their terms, which the nodes hold against the site's clock.

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::Ed25519KeyPair;
use plait_model::NodeId;
use plait_model::access::{FormerKeys, Terms};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ED25519, SanType, SigningKey,
};

use super::identity::{FORMERLY, Identity, NODES_ONLY};
use super::peer::{self, Peer};

pub(crate) struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

fn name_of(key: &KeyPair) -> String {
    key.public_key_raw().iter().take(8).map(|byte| format!("{byte:02x}")).collect()
}

impl Authority {
    pub fn generate() -> Result<Self, rcgen::Error> {
        Self::with_key(KeyPair::generate_for(&PKCS_ED25519)?)
    }

    pub fn from_pem(key: &str) -> Result<Self, rcgen::Error> {
        Self::with_key(KeyPair::from_pem(key)?)
    }

    /// The private key, from which all else follows.
    pub fn to_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    fn with_key(key: KeyPair) -> Result<Self, rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Plait cluster {}", name_of(&key)));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(params, key), certificate })
    }

    /// A line for nodes' key files, by which they still know the data directories of this authority's time.
    pub fn as_former(&self) -> String {
        format!("{FORMERLY}{}\n", name_of(self.issuer.key()))
    }

    /// A line for nodes' key files, by which they refuse this authority's clients.
    pub fn as_for_nodes_only(&self) -> String {
        format!("{NODES_ONLY}{}\n", name_of(self.issuer.key()))
    }

    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// A new key and its certificate.
    pub fn issue_node(&self, node: NodeId, site: &str, terms: &Terms) -> Result<String, rcgen::Error> {
        let mut params = CertificateParams::new([peer::node_name(node), peer::site_name(site)])?;
        params.extended_key_usages.push(ServerAuth);
        self.issue(params, &Peer::Node(node), terms)
    }

    /// New credentials that can dial but never serve.
    pub fn issue_client(&self, principal: &str, admin: bool, terms: &Terms) -> Result<String, rcgen::Error> {
        self.issue(CertificateParams::default(), &Peer::Client { principal: principal.into(), admin }, terms)
    }

    /// The list, with this authority's signature.
    pub fn sign(&self, list: FormerKeys) -> Result<FormerKeys, rcgen::Error> {
        let key = self.issuer.key();
        let signer =
            key.public_key_raw().try_into().map_err(|_| rcgen::Error::UnsupportedSignatureAlgorithm)?;
        Ok(FormerKeys { signer, signature: key.sign(&list.signed_bytes())?, ..list })
    }

    /// The same credentials under a certificate which shows that their holder has this authority's key. `None` if
    /// another has issued them.
    pub fn endorse(&self, identity: &Identity) -> Result<Option<Identity>, Box<dyn std::error::Error>> {
        if identity.issuer() != name_of(self.issuer.key()) {
            return Ok(None);
        }
        let uris = identity.peer().uris(&identity.credential().terms);
        let uris = [&uris[..], &[peer::HOLDS_AUTHORITY.into()]].concat();
        let key = KeyPair::try_from(identity.private_key())?;
        Ok(Some(identity.with_certificate(self.certify(CertificateParams::default(), uris, &key)?.into())?))
    }

    fn issue(&self, params: CertificateParams, peer: &Peer, terms: &Terms) -> Result<String, rcgen::Error> {
        // OpenSSL 3.0, and so curl, cannot read the later form of key file that rcgen would write.
        let key = Ed25519KeyPair::generate_pkcs8v1(&SystemRandom::new());
        let key = KeyPair::try_from(key.map_err(|_| rcgen::Error::RingUnspecified)?.as_ref())?;
        Ok(key.serialize_pem() + &self.certify(params, peer.uris(terms).into(), &key)?.pem())
    }

    fn certify(
        &self,
        mut params: CertificateParams,
        uris: Vec<String>,
        key: &KeyPair,
    ) -> Result<Certificate, rcgen::Error> {
        params.distinguished_name.push(DnType::CommonName, &uris[0]);
        for uri in uris {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages.push(ClientAuth);
        params.use_authority_key_identifier_extension = true;
        params.signed_by(key, &self.issuer)
    }
}
