//! Terms in certificates, and keys that change under open connections.

mod common;

use std::{collections::BTreeSet, sync::Arc};

use common::deployment;
use plait_model::access::{Credential, Policy, Right, Subject, Terms};
use plait_model::{Container, NodeId, SiteId};
use plait_net::config::ClientConfig;
use plait_net::deploy::{Deployment, load_as_operator};
use plait_net::tls::{self, Acceptor, Dialer, Identity, Peer, Stream, is_rejection};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair, PKCS_ED25519, SanType};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const ARDEN_0: NodeId = NodeId { site: SiteId(0), number: 0 };
const ARDEN_1: NodeId = NodeId { site: SiteId(0), number: 1 };

fn node(deployment: &Deployment, node: NodeId) -> Identity {
    Identity::load(&deployment.node_key_file(node)).unwrap()
}

/// The dialler's end, and the end and the view of `server`, which is arden-0.
async fn connect(dialler: &Identity, server: &Identity) -> (Stream, std::io::Result<(Stream, Peer)>) {
    let listener = tls::listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, dialer) = (listener.local_addr().unwrap().to_string(), Dialer::new(dialler));
    let accept = async { Acceptor::new(server).accept(listener.accept().await?.0).await };
    let (dialled, accepted) = tokio::join!(dialer.to_node(&address, ARDEN_0), accept);
    (dialled.unwrap(), accepted)
}

/// Credentials that the directory's authority signs with exactly these names.
fn with_uris(dir: &std::path::Path, uris: &[&str]) -> Result<Identity, String> {
    let read = |name: &str| std::fs::read_to_string(dir.join(name)).unwrap();
    let (signer, key) =
        (KeyPair::from_pem(&read("authority.key")).unwrap(), KeyPair::generate_for(&PKCS_ED25519).unwrap());
    let cluster: String = signer.public_key_raw()[..8].iter().map(|byte| format!("{byte:02x}")).collect();
    let (mut authority, mut params) = (CertificateParams::default(), CertificateParams::default());
    authority.distinguished_name.push(DnType::CommonName, format!("Plait cluster {cluster}"));
    params.subject_alt_names.extend(uris.iter().map(|&uri| SanType::URI(uri.try_into().unwrap())));
    params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    let certificate = params.signed_by(&key, &Issuer::new(authority, signer)).unwrap();
    let node = read("arden-0/node.pem");
    Identity::from_pem(
        &[&key.serialize_pem(), &certificate.pem(), &node[node.rfind("-----BEGIN").unwrap()..]].concat(),
    )
}

#[tokio::test]
async fn a_certificate_without_terms_has_every_container_until_its_name_is_revoked() {
    let dir = deployment();
    let server = node(&Deployment::open(dir.path()).unwrap(), ARDEN_0);
    let (_, accepted) = connect(&with_uris(dir.path(), &["plait:client/kim"]).unwrap(), &server).await;
    let (stream, peer) = accepted.unwrap();
    assert_eq!(peer, Peer::Client { principal: "kim".into(), admin: false });
    assert_eq!(stream.credential().terms.right(&Container::try_from("any").unwrap()), Some(Right::Write));
    let policy = Policy { revoked_before: [(peer.subject(), 1)].into(), ..Policy::default() };
    assert!(policy.revokes(&peer.subject(), stream.credential()));
}

#[test]
fn stored_terms_stay_readable_and_unreadable_ones_allow_nothing() {
    const SAMPLE: &str = "plait:terms/AQcBCQECAWEAAsOpAZUlOos";
    let dir = deployment();
    let grants =
        [("a", Right::Read), ("é", Right::Write)].map(|(name, right)| (name.try_into().unwrap(), right));
    let terms = Terms { issued: 7, expires: Some(9), grants: Some(grants.into()) };
    assert_eq!(format!("plait:terms/{terms}"), SAMPLE);
    assert_eq!(with_uris(dir.path(), &["plait:limited/kim", SAMPLE]).unwrap().credential().terms, terms);
    assert!(with_uris(dir.path(), &["plait:limited/kim"]).is_err());
    assert!(with_uris(dir.path(), &["plait:client/kim", &SAMPLE[..20]]).is_err());
}

#[tokio::test]
async fn revoking_the_earlier_keys_of_a_node_ends_their_connections() {
    let dir = deployment();
    let deployment = Deployment::open(dir.path()).unwrap();
    let [server, renewed, stolen] = [ARDEN_0, ARDEN_1, ARDEN_1].map(|id| node(&deployment, id));
    let (mut dialled, accepted) = connect(&stolen, &server).await;
    deployment.renew_nodes(&[ARDEN_1]).unwrap();
    assert!(renewed.renew(&server).is_err());
    renewed.renew(&node(&deployment, ARDEN_1)).unwrap();

    let revoked_before = [(Subject::Node(ARDEN_1), renewed.credential().terms.issued)].into();
    server.enforce(Arc::new(Policy { revoked_before, ..Policy::default() }));
    dialled.write_u8(1).await.and(dialled.flush().await).unwrap();
    assert_eq!(
        accepted.unwrap().0.read_u8().await.unwrap_err().kind(),
        std::io::ErrorKind::ConnectionAborted
    );
    assert!(is_rejection(&connect(&stolen, &server).await.1.unwrap_err()));
    assert_eq!(connect(&renewed, &server).await.1.unwrap().1, Peer::Node(ARDEN_1));
}

#[tokio::test]
async fn after_the_switch_the_old_authority_speaks_for_nodes_and_for_no_client() {
    let dir = deployment();
    let mut deployment = Deployment::open(dir.path()).unwrap();
    let old_key = std::fs::read(dir.path().join("authority.key")).unwrap();
    deployment.step_authority().unwrap();
    deployment.renew_nodes(&[ARDEN_1]).unwrap();
    deployment.step_authority().unwrap();
    deployment.renew_nodes(&[ARDEN_0]).unwrap();
    let server = node(&deployment, ARDEN_0);
    assert!(connect(&node(&deployment, ARDEN_1), &server).await.1.is_ok());

    // Its holder has added the new authority's certificate, which is no secret.
    std::fs::write(dir.path().join("authority.key"), old_key).unwrap();
    let pem = std::fs::read_to_string(deployment.node_key_file(ARDEN_0)).unwrap();
    std::fs::write(deployment.node_key_file(ARDEN_0), &pem[..pem.rfind("-----BEGIN").unwrap()]).unwrap();
    let kim = with_uris(dir.path(), &["plait:client/kim"]).unwrap();
    assert!(is_rejection(&connect(&kim, &server).await.1.unwrap_err()));
}

#[test]
fn a_node_knows_every_name_that_its_cluster_has_had() {
    let dir = deployment();
    let (mut deployment, mut names) = (Deployment::open(dir.path()).unwrap(), BTreeSet::new());
    for _ in 0..7 {
        let (name, aliases) = node(&deployment, ARDEN_0).cluster();
        assert!(names.iter().all(|earlier| *earlier == name || aliases.contains(earlier)));
        names.insert(name);
        deployment.step_authority().unwrap();
        deployment.renew_nodes(&[ARDEN_0]).unwrap();
    }
    assert_eq!(names.len(), 3);
}

/// Whether `client` takes `server` for arden-0, once it has asked `witness`.
async fn accepts(client: &Identity, server: &Identity, witness: &Identity) -> bool {
    let listener = tls::listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, dialer) = (listener.local_addr().unwrap().to_string(), Dialer::new(client));
    let tell =
        async { Acceptor::new(witness).tell_former_keys(&mut listener.accept().await?.0, |_| true).await };
    let (asked, told) = tokio::join!(dialer.ask_for_former_keys(&address), tell);
    assert!(asked.is_ok() && told.unwrap());
    let accept = async { Acceptor::new(server).accept(listener.accept().await?.0).await };
    tokio::join!(dialer.to_node(&address, ARDEN_0), accept).0.is_ok()
}

#[tokio::test]
async fn a_client_refuses_the_former_keys_that_its_authority_has_signed() {
    let (dir, foreign) = (deployment(), deployment());
    let [ours, theirs] = [&dir, &foreign].map(|it| Deployment::open(it.path()).unwrap());
    let client = |name: &str| ClientConfig::load(&dir.path().join(name)).unwrap().identity;
    let (former, witness) = (node(&ours, ARDEN_0), node(&ours, ARDEN_1));
    ours.renew_nodes(&[ARDEN_0]).unwrap();
    let present = node(&ours, ARDEN_0);
    for deployment in [&ours, &theirs] {
        let mut register = deployment.register().unwrap();
        register.withdraw(ARDEN_0, Some(present.credential().terms.issued));
        register.save().unwrap();
    }
    let mut altered = ours.policy().unwrap().former_keys.first().unwrap().clone();
    altered.issued_before.insert(ARDEN_1, 1);
    for unsigned in
        [theirs.policy().unwrap(), Policy { former_keys: Arc::new([altered].into()), ..Policy::default() }]
    {
        witness.enforce(unsigned.into());
        assert!(accepts(&client("arden.toml"), &former, &witness).await);
    }
    ours.issue("arden", "kim", false, Terms::default(), &dir.path().join("later.toml")).unwrap();
    assert!(!accepts(&client("later.toml"), &former, &witness).await);
    witness.enforce(ours.policy().unwrap().into());
    assert!(!accepts(&client("arden.toml"), &former, &witness).await);
    assert!(accepts(&client("arden.toml"), &present, &witness).await);
}

#[tokio::test]
async fn only_a_directory_with_the_authoritys_key_shows_that() {
    let (dir, foreign) = (deployment(), deployment());
    let (server, file) =
        (node(&Deployment::open(dir.path()).unwrap(), ARDEN_0), dir.path().join("arden.admin.toml"));
    let plain = ClientConfig::load(&file).unwrap().identity.credential();
    assert!(!plain.holds_authority);
    for (used, holds_authority) in [(&dir, true), (&foreign, false)] {
        let operator = load_as_operator(used.path(), &file).unwrap().identity;
        let (stream, _) = connect(&operator, &server).await.1.unwrap();
        assert_eq!(*stream.credential(), Credential { holds_authority, ..plain.clone() });
    }
}
