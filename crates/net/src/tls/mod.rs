//! Mutually authenticated TLS 1.3 under one certificate authority per cluster.
//!
//! A certificate says who its holder is, never where it runs or when, so addresses may change and
//! clocks may be wrong.

mod authority;
mod congestion;
mod duplex;
mod former;
mod identity;
mod local;
mod peer;
mod socket;
mod trust;
mod watch;

use std::io::{self, ErrorKind, IoSlice};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use plait_model::access::Credential;
use plait_model::{NodeId, SiteId};
use rustls::pki_types::ServerName;
use rustls::{AlertDescription as Alert, CertificateError};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

pub(crate) use authority::Authority;
pub use duplex::Duplex;
pub use former::NodeKey;
pub(crate) use identity::FORMER_KEYS;
pub use identity::Identity;
pub use local::{Meeting, Met};
pub use peer::Peer;
pub(crate) use peer::{parse_node, site_name};
pub use socket::DEAD;
use socket::Socket;
use trust::{Remote, Trust};
pub use watch::Reading;

use crate::names::Names;

/// Long enough for a one-core node to greet thousands of clients that arrive together.
const HANDSHAKE: Duration = Duration::from_secs(20);
/// How long a refused peer gets to read why.
const LINGER: Duration = Duration::from_secs(1);
/// Bytes that a link between nodes moves in one system call.
const NODE_IO: usize = 256 << 10;
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65535;
/// How a peer asks for HTTP in the handshake. Plait's own connections ask for nothing.
const HTTP: &[u8] = b"http/1.1";

/// An authenticated connection, whichever end opened it.
pub struct Stream(Box<TlsStream<Socket>>, Box<Remote>);

impl Stream {
    fn new(stream: impl Into<TlsStream<Socket>>, trust: &Arc<Trust>) -> io::Result<Self> {
        let stream = Box::new(stream.into());
        let holder =
            stream.get_ref().1.peer_certificates().and_then(|chain| peer::Holder::of(chain.first()?));
        let holder = holder.ok_or_else(|| io::Error::other("the certificate names no node or client"))?;
        Ok(Self(stream, Box::new(Remote::new(holder, trust.clone())?)))
    }

    /// What the other end presented.
    pub fn credential(&self) -> &Credential {
        &self.1.holder.credential
    }

    pub fn is_http(&self) -> bool {
        self.0.get_ref().1.alpn_protocol() == Some(HTTP)
    }

    /// Prepares a connection that another site opened for bulk traffic the other way.
    pub fn will_send_far(&mut self) {
        self.0.get_mut().0.choose_congestion_control(true);
    }
}

impl std::fmt::Debug for Stream {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Stream").field(&self.1.holder.peer).finish()
    }
}

impl AsyncRead for Stream {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.1.check()?;
        Pin::new(&mut *self.0).poll_read(cx, out)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.1.check()?;
        Pin::new(&mut *self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.1.check()?;
        Pin::new(&mut *self.0).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_shutdown(cx)
    }
}

/// Listens on `address`, even while connections of an earlier process linger there. `[::]` is every
/// interface of both families, or of IPv4 on a kernel that has no other.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    listen_with_usual_window(address).inspect(socket::widen_first_windows)
}

/// For a caller that will shrink its connections' buffers. They would drop what a wider window had let in.
pub fn listen_with_usual_window(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() } {
        Err(error)
            if error.raw_os_error() == Some(libc::EAFNOSUPPORT) && address.ip() == Ipv6Addr::UNSPECIFIED =>
        {
            return listen((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        socket => socket?,
    };
    if address.is_ipv6() {
        socket2::SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[derive(Clone)]
pub struct Acceptor(Arc<Trust>);

impl Acceptor {
    pub fn new(identity: &Identity) -> Self {
        Self(identity.trust.clone())
    }

    /// Completes the handshake on a new connection, and says who is at the other end.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<(Stream, Peer)> {
        let acceptor = TlsAcceptor::from(self.0.state().keys.server.clone());
        let handshake = acceptor.accept(Socket::new(tcp)?).into_fallible();
        let stream = match timeout(HANDSHAKE, handshake).await.map_err(|_| too_slow())? {
            Ok(stream) => stream,
            Err((error, mut socket)) => {
                // Closing with unread input would reset the connection, and could destroy the alert.
                let _ = socket.shutdown().await;
                let _ = timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
                return Err(error);
            }
        };
        let mut stream = Stream::new(stream, &self.0)?;
        let peer = stream.1.holder.peer.clone();
        if let (Peer::Node(_), TlsStream::Server(stream)) = (&peer, &mut *stream.0) {
            let (socket, connection) = stream.get_mut();
            socket.link_nodes(NODE_IO);
            connection.set_buffer_limit(Some(NODE_IO));
        }
        Ok((stream, peer))
    }
}

#[derive(Clone)]
pub struct Dialer {
    trust: Arc<Trust>,
    /// The site of the node that dials.
    site: Option<SiteId>,
    http: bool,
    names: Arc<Names>,
}

impl Dialer {
    pub fn new(identity: &Identity) -> Self {
        let site = if let Peer::Node(node) = identity.peer() { Some(node.site) } else { None };
        Self { trust: identity.trust.clone(), site, http: false, names: Arc::default() }
    }

    pub fn for_http(self) -> Self {
        Self { http: true, ..self }
    }

    /// Looks the host up ahead of a dial, which then need not wait for a slow name server.
    pub async fn look_up(&self, address: &str) -> io::Result<()> {
        self.names.resolve(address).await.map(drop)
    }

    /// Connects to `address`, which must prove that it is `node`.
    pub async fn to_node(&self, address: &str, node: NodeId) -> io::Result<Stream> {
        let mut stream = self.dial(address, peer::node_name(node)).await?;
        let (socket, connection) = stream.get_mut();
        socket.link_nodes(NODE_IO);
        socket.choose_congestion_control(self.site.is_some_and(|site| site != node.site));
        connection.set_buffer_limit(Some(NODE_IO));
        Stream::new(stream, &self.trust)
    }

    /// Connects to `address`, which must prove that it is a node of `site`.
    pub async fn to_site(&self, address: &str, site: &str) -> io::Result<Stream> {
        Stream::new(self.dial(address, peer::site_name(site)).await?, &self.trust)
    }

    async fn dial(&self, address: &str, name: String) -> io::Result<tokio_rustls::client::TlsStream<Socket>> {
        let name = ServerName::try_from(name).map_err(|e| io::Error::new(ErrorKind::InvalidInput, e))?;
        let mut config = self.trust.state().keys.client.clone();
        if self.http {
            Arc::make_mut(&mut config).alpn_protocols = vec![HTTP.into()];
        }
        let connector = TlsConnector::from(config);
        let handshake = async {
            let tcp = TcpStream::connect(&self.names.resolve(address).await?[..]).await?;
            connector.connect(name, Socket::new(tcp)?).await
        };
        timeout(HANDSHAKE, handshake).await.map_err(|_| too_slow())?
    }
}

fn too_slow() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "the TLS handshake timed out")
}

/// Why a dialer and the node that it reached did not accept each other, in an operator's terms.
pub fn explain_rejection(error: &io::Error) -> String {
    use CertificateError::{BadSignature, NotValidForName, NotValidForNameContext, Revoked, UnknownIssuer};
    let cause = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)) => {
            "they are from different clusters, or one is from before the authority was replaced"
        }
        Some(rustls::Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. })) => {
            "the wrong node answers at that address; check the name of the site, and which node's folder that machine runs"
        }
        Some(rustls::Error::InvalidCertificate(Revoked)) => {
            "it has the key of a node that was removed, or one that was replaced"
        }
        _ => return error.to_string(),
    };
    cause.into()
}

/// Whether `error` means wrong credentials or the wrong cluster, so that trying again is pointless.
///
/// A dialer finishes its handshake before the other end has checked it, so a refusal may only show
/// in the first read.
pub fn is_rejection(error: &io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|inner| inner.downcast_ref()),
        Some(
            rustls::Error::InvalidCertificate(_)
                | rustls::Error::NoCertificatesPresented
                | rustls::Error::AlertReceived(
                    Alert::AccessDenied
                        | Alert::BadCertificate
                        | Alert::CertificateExpired
                        | Alert::CertificateRequired
                        | Alert::CertificateRevoked
                        | Alert::CertificateUnknown
                        | Alert::DecryptError
                        | Alert::UnknownCA
                        | Alert::UnsupportedCertificate
                )
        )
    )
}
