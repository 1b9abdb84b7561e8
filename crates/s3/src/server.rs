//! Listens, and serves HTTP. Each connection stays on one thread, which has its own sessions.

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use plait_model::Container;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::host::SingleDomain;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{self, Handle};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::calls::Calls;
use crate::error::{Error, error};
use crate::sessions::{self, Sessions};
use crate::support::Support;
use crate::users::{UserFiles, Users};
use crate::{body, guard, spelling, sweep, xml};

/// For a handshake, for the next request's head, and for a client that reads nothing, whose view holds back reclaiming.
const PATIENCE: Duration = Duration::from_secs(120);
/// A list of 10,000 parts with checksums, or of 1,000 long keys.
const LONGEST_XML: usize = 8 << 20;
const RELOAD_EVERY: Duration = Duration::from_secs(1);

pub struct Options {
    pub address: SocketAddr,
    pub users: UserFiles,
    pub tls: Option<Tls>,
    /// Buckets can also be named as `BUCKET.DOMAIN` in the `Host` header.
    pub domain: Option<String>,
    pub threads: NonZeroUsize,
    /// A multipart upload that has got no part for this long is aborted.
    pub abandon_after: Duration,
}

/// PEM files.
pub struct Tls {
    pub certificates: PathBuf,
    pub key: PathBuf,
}

impl Tls {
    fn acceptor(&self) -> Result<TlsAcceptor> {
        let unreadable = |path: &PathBuf| format!("cannot read {}", path.display());
        let chain = CertificateDer::pem_file_iter(&self.certificates).and_then(Iterator::collect);
        let chain = chain.with_context(|| unreadable(&self.certificates))?;
        let key = PrivateKeyDer::from_pem_file(&self.key).with_context(|| unreadable(&self.key))?;
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let config =
            rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = config.with_no_client_auth().with_single_cert(chain, key);
        Ok(Arc::new(config.context("the certificate and the key cannot serve TLS")?).into())
    }
}

struct ContainerNames;

impl NameValidation for ContainerNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        Container::try_from(name).is_ok()
    }
}

/// Each of its connections holds a reference.
struct Worker {
    runtime: Handle,
    service: S3Service,
    tls: Option<TlsAcceptor>,
    spelling: hyper::http::Extensions,
}

/// A thread that runs tasks for as long as the process lasts.
fn spawn_runtime(sessions: Arc<Sessions>) -> io::Result<Handle> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let tidy = async move {
        loop {
            sleep(sessions::IDLE / 4).await;
            sessions.close_idle();
        }
    };
    thread::Builder::new().name("s3".into()).spawn(move || runtime.block_on(tidy)).map(|_| handle)
}

impl Worker {
    fn start(options: &Options, users: &Users, tls: Option<TlsAcceptor>) -> Result<Arc<Self>> {
        let sessions = Arc::<Sessions>::default();
        let mut service = S3ServiceBuilder::new(Calls { users: users.clone(), sessions: sessions.clone() });
        let mut config = S3Config::default();
        config.xml_max_body_size = LONGEST_XML;
        service.set_config(Arc::new(StaticConfigProvider::new(config.into())));
        service.set_auth(users.clone());
        service.set_access(Support);
        service.set_validation(ContainerNames);
        if let Some(domain) = &options.domain {
            service.set_host(SingleDomain::new(domain).with_context(|| format!("bad domain {domain:?}"))?);
        }
        Ok(Self {
            runtime: spawn_runtime(sessions)?,
            service: service.build(),
            tls,
            spelling: spelling::extensions()?,
        }
        .into())
    }

    async fn serve(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(PATIENCE))?;
        let stream = tokio::net::TcpStream::from_std(stream)?;
        match &self.tls {
            Some(tls) => self.converse(timeout(PATIENCE, tls.accept(stream)).await??).await,
            None => self.converse(stream).await,
        }
    }

    async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let answer = service_fn(|request| async { Ok::<_, Infallible>(self.answer(request).await) });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE);
        http.serve_connection(TokioIo::new(stream), answer).await.map_err(io::Error::other)
    }

    async fn answer(&self, request: Request<Incoming>) -> Response<s3s::Body> {
        let awaits_consent = request.headers().contains_key(header::EXPECT);
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let (request, receipt) = body::watch(request);
        let outcome = match guard::check(&request) {
            Ok(()) => self.service.call(request).await.map_err(|cause| error!(InternalError, "{cause:?}")),
            Err(error) => Err(error),
        };
        let mut response = receipt.take_fault().map_or(outcome, Err).unwrap_or_else(refusal);
        xml::escape(response.body_mut());
        if method == Method::PUT {
            response.extensions_mut().clone_from(&self.spelling);
        }
        // The client may or may not go on to send its body.
        if awaits_consent && !response.status().is_success() {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        // The query is left out, since that of a presigned URL is a secret.
        tracing::debug!(%method, path = uri.path(), status = response.status().as_u16(), "answered");
        response
    }
}

fn refusal(Error(error): Error) -> Response<s3s::Body> {
    error.to_http_response().unwrap_or_else(|_| {
        let mut response = Response::default();
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    })
}

pub struct Endpoint {
    listener: TcpListener,
    workers: Vec<Arc<Worker>>,
}

impl Endpoint {
    /// Starts threads that last as long as the process.
    pub fn bind(options: Options) -> Result<Self> {
        let users = Users::load(options.users.clone())?;
        let tls = options.tls.as_ref().map(Tls::acceptor).transpose()?;
        let Options { address, abandon_after, .. } = options;
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        // The kernel lowers this to its own limit.
        socket2::SockRef::from(&listener).listen(i32::MAX)?;
        let workers = (0..options.threads.get()).map(|_| Worker::start(&options, &users, tls.clone()));
        let workers = workers.collect::<Result<_>>()?;

        let sessions = Arc::<Sessions>::default();
        let chores = spawn_runtime(sessions.clone())?;
        chores.spawn(sweep::run(sessions, users.clone(), abandon_after));
        chores.spawn(async move {
            loop {
                sleep(RELOAD_EVERY).await;
                for flaw in users.reload().unwrap_or_else(|flaw| vec![flaw]) {
                    tracing::warn!("{flaw:#}");
                }
            }
        });
        Ok(Self { listener, workers })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Hands each connection to the thread that has the fewest.
    pub fn serve(self) -> ! {
        loop {
            match self.listener.accept() {
                Ok((stream, _)) => {
                    let idlest = self.workers.iter().min_by_key(|worker| Arc::strong_count(worker));
                    let worker = idlest.expect("there is at least one");
                    worker.runtime.spawn(worker.clone().serve(stream));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    thread::sleep(Duration::from_millis(100));
                }
            }
        }
    }
}
