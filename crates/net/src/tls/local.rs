//! A client on its node's machine moves from TLS to a Unix socket, where a message costs a fraction as much.
//!
//! The handshake has proved both credentials. From its keys each end derives the name of a socket that serves
//! only this connection, and a proof for each to give there. These also depend on the kernel, the network
//! namespace and the two addresses, so ends with anything between them never meet, and stay with TLS.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::LazyLock;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio_rustls::TlsStream;

use super::socket::Socket;

const LABEL: &[u8] = b"EXPORTER-plait-local";

type Proof = [u8; 16];

static BOOT: LazyLock<Option<String>> =
    LazyLock::new(|| std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());

/// What only the two ends of one connection know.
pub struct Meeting {
    /// In the abstract namespace.
    name: String,
    clients: Proof,
    nodes: Proof,
}

/// A Unix socket whose other end has given its proof.
pub struct Met(pub(super) Socket);

fn may_be_one_machine([own, other]: &[SocketAddr; 2]) -> bool {
    own.ip() == other.ip() || other.ip().is_loopback()
}

impl Meeting {
    /// `None` if the ends are plainly on different machines.
    pub(super) fn of(stream: &TlsStream<Socket>) -> Option<Self> {
        let mut ends = stream.get_ref().0.ends().filter(may_be_one_machine)?;
        ends.sort();
        let network = std::fs::read_link("/proc/thread-self/ns/net").ok()?;
        let place = format!("{} {} {} {}", BOOT.as_ref()?, network.display(), ends[0], ends[1]);
        let mut secrets = [Proof::default(); 3];
        let (output, place) = (secrets.as_flattened_mut(), Some(place.as_bytes()));
        match stream {
            TlsStream::Client(it) => it.get_ref().1.export_keying_material(output, LABEL, place).ok()?,
            TlsStream::Server(it) => it.get_ref().1.export_keying_material(output, LABEL, place).ok()?,
        };
        let [name, clients, nodes] = secrets;
        Some(Self { name: format!("\0plait/{:032x}", u128::from_be_bytes(name)), clients, nodes })
    }

    /// The node's part. It listens from this call on, and takes one caller, so a proof can be guessed only once.
    pub fn host(self) -> impl Future<Output = io::Result<Met>> {
        let listener = UnixListener::bind(&self.name);
        async move {
            // The name stays taken meanwhile. Otherwise a caller could take it, and pass on the client's proof.
            let listener = listener?;
            let mut socket = Socket::local(listener.accept().await?.0)?;
            expect(&mut socket, self.clients).await?;
            socket.write_all(&self.nodes).await?;
            Ok(Met(socket))
        }
    }

    /// The client's part, once the node listens.
    pub async fn attend(self) -> io::Result<Met> {
        let mut socket = Socket::local(UnixStream::connect(&self.name).await?)?;
        socket.write_all(&self.clients).await?;
        expect(&mut socket, self.nodes).await?;
        Ok(Met(socket))
    }
}

async fn expect(socket: &mut Socket, proof: Proof) -> io::Result<()> {
    let mut given = Proof::default();
    socket.read_exact(&mut given).await?;
    if given == proof { Ok(()) } else { Err(io::Error::new(ErrorKind::PermissionDenied, "a wrong proof")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn meet(case: &str, clients: u8, nodes: u8) -> [bool; 2] {
        let name = format!("\0plait/test-{}-{case}", std::process::id());
        let hosting = Meeting { name: name.clone(), clients: [1; _], nodes: [2; _] }.host();
        let attending = Meeting { name, clients: [clients; _], nodes: [nodes; _] }.attend();
        let (node, client) = tokio::join!(hosting, attending);
        [node.is_ok(), client.is_ok()]
    }

    #[tokio::test]
    async fn each_end_needs_the_proof_of_the_other() {
        assert_eq!(meet("both", 1, 2).await, [true, true]);
        assert_eq!(meet("client", 9, 2).await, [false, false]);
        assert_eq!(meet("node", 1, 9).await, [true, false]);
    }

    #[tokio::test]
    async fn a_caller_without_a_proof_cannot_take_the_name() {
        let name = format!("\0plait/test-{}-early", std::process::id());
        let hosting = Meeting { name: name.clone(), clients: [1; _], nodes: [2; _] }.host();
        let _early = UnixStream::connect(&name).await.unwrap();
        tokio::select! {
            biased;
            _ = hosting => panic!("it did not wait for a proof"),
            taken = async {
                // Each turn lets the runtime tell the listener of its caller.
                for _ in 0..10 {
                    tokio::task::yield_now().await;
                }
                UnixListener::bind(&name)
            } => assert_eq!(taken.unwrap_err().kind(), ErrorKind::AddrInUse),
        }
    }
}
