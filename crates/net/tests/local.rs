mod common;

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use plait_net::config::{ClientConfig, NodeConfig};
use plait_net::deploy;
use plait_net::frame::{Reader, Writer};
use plait_net::tls::{self, Acceptor, Dialer, Duplex, Reading};
use tokio::net::TcpStream;

/// A node's end and a client's, with or without a relay between them.
async fn connect(is_relayed: bool) -> (Duplex, Duplex) {
    let dir = common::deployment();
    let node = NodeConfig::load(&deploy::node_file(dir.path(), "arden-0")).unwrap().identity;
    let client = ClientConfig::load(&deploy::client_file(dir.path(), "arden")).unwrap().identity;
    let [listener, relay] = [(); 2].map(|()| tls::listen("127.0.0.1:0".parse().unwrap()).unwrap());
    let direct = listener.local_addr().unwrap();
    let address = if is_relayed { relay.local_addr().unwrap() } else { direct }.to_string();
    tokio::spawn(async move {
        let mut near = relay.accept().await?.0;
        tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(direct).await?).await
    });
    let accepting = async { Acceptor::new(&node).accept(listener.accept().await?.0).await };
    let dialer = Dialer::new(&client);
    let ((accepted, _), dialled) = tokio::try_join!(accepting, dialer.to_site(&address, "arden")).unwrap();
    (accepted.into(), dialled.into())
}

async fn connect_locally() -> (Duplex, Duplex) {
    let (node, client) = connect(false).await;
    let hosting = node.meeting().unwrap().host();
    let met = tokio::try_join!(hosting, client.meeting().unwrap().attend()).unwrap();
    node.move_to(met.0);
    client.move_to(met.1);
    (node, client)
}

fn message(size: usize) -> Bytes {
    (0..size).map(|at| (at % 251) as u8).collect()
}

/// Sends more than the sockets hold while it receives as much.
async fn swap(end: Duplex) {
    let (mut input, mut output, sent) = (Reader::new(end.clone()), Writer::new(end), message(9 << 20));
    output.push(&sent).unwrap();
    let ((), received) = tokio::try_join!(output.flush(), input.next::<Bytes>()).unwrap();
    assert!(received == Some(sent));
}

async fn swap_both((node, client): (Duplex, Duplex)) {
    tokio::try_join!(tokio::spawn(swap(node)), tokio::spawn(swap(client))).unwrap();
}

#[tokio::test]
async fn the_ends_of_a_connection_within_a_machine_carry_on_over_a_unix_socket() {
    swap_both(connect_locally().await).await;
}

#[tokio::test]
async fn ends_with_a_relay_between_them_never_meet_and_keep_their_connection() {
    let (node, client) = connect(true).await;
    let _hosting = node.meeting().unwrap().host();
    assert!(client.meeting().unwrap().attend().await.is_err());
    swap_both((node, client)).await;
}

#[tokio::test]
async fn a_stopped_connection_is_read_only_when_asked_and_loses_nothing() {
    let (node, client) = connect_locally().await;
    let (mut input, mut output) = (Reader::new(node.clone()), Writer::new(client));
    let mut send = async |number: u32| {
        output.push(&number).unwrap();
        output.flush().await.unwrap();
    };
    node.set_reading(Reading::Stopped);
    send(1).await;
    assert!(input.next::<u32>().now_or_never().is_none());
    node.set_reading(Reading::Once);
    assert_eq!(input.next::<u32>().now_or_never().unwrap().unwrap(), Some(1));
    send(2).await;
    assert!(input.next::<u32>().now_or_never().is_none());
    node.set_reading(Reading::OnArrival);
    assert_eq!(input.next::<u32>().await.unwrap(), Some(2));
}

#[tokio::test]
async fn a_local_end_that_reads_nothing_is_given_up() {
    let (node, _client) = connect_locally().await;
    let mut output = Writer::new(node);
    output.push(&message(9 << 20)).unwrap();
    let flushed = tokio::time::timeout(tls::DEAD + Duration::from_secs(120), output.flush()).await;
    assert_eq!(flushed.unwrap().unwrap_err().kind(), std::io::ErrorKind::TimedOut);
}
