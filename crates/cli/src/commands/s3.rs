//! `plait s3`: an endpoint for S3 clients.

use std::io::{IsTerminal, stderr};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use plait_model::history::times::parse_duration;
use plait_s3::{Endpoint, Keys, Options, Tls, UserFiles};
use tracing_subscriber::EnvFilter;

use crate::{Context, show};

/// Each thread has its own sessions, so more of them share fewer calls.
const USUAL_THREADS: NonZeroUsize = NonZeroUsize::new(8).unwrap();

#[derive(clap::Args)]
pub struct Command {
    /// Where to listen
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Serve the users whose client files are in this directory [default: the one of --config]
    #[arg(long, value_name = "DIR")]
    users: Option<PathBuf>,
    /// Only print the S3 keys that go with the client file of --config
    #[arg(long, conflicts_with = "users")]
    print_keys: bool,
    /// Serve HTTPS with this certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Listen beyond loopback without TLS
    #[arg(long, conflicts_with = "tls_cert")]
    allow_http: bool,
    /// Also take a bucket's name from a host name BUCKET.NAME
    #[arg(long, value_name = "NAME[:PORT]")]
    domain: Option<String>,
    /// Abort a multipart upload that has got no part for this long
    #[arg(long, value_name = "TIME", default_value = "1day", value_parser = parse_duration)]
    abandon_after: Duration,
    /// Threads that serve requests [default: one for each core, up to 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        if self.print_keys {
            return show::line(Keys::of(&context.client_config()?));
        }
        let Self { listen: address, domain, abandon_after, .. } = self;
        let tls = self.tls_cert.zip(self.tls_key).map(|(certificates, key)| Tls { certificates, key });
        ensure!(
            tls.is_some() || self.allow_http || address.ip().is_loopback(),
            "{address} is beyond loopback, so give --tls-cert and --tls-key, or else --allow-http"
        );
        let users = self.users.map(UserFiles::Directory).or(context.config.clone().map(UserFiles::One));
        let users =
            users.context("name a client file with --config or PLAIT_CONFIG, or several with --users")?;
        let threads = self.threads.unwrap_or(std::thread::available_parallelism()?.min(USUAL_THREADS));

        // The library logs each refusal as an error.
        let filter = EnvFilter::try_from_env("PLAIT_LOG").unwrap_or_else(|_| "warn,plait=info".into());
        let log = tracing_subscriber::fmt().with_env_filter(filter.add_directive("s3s=off".parse()?));
        log.log_internal_errors(false).with_writer(stderr).with_ansi(stderr().is_terminal()).init();

        let scheme = if tls.is_some() { "https" } else { "http" };
        let endpoint = Endpoint::bind(Options { address, users, tls, domain, threads, abandon_after })?;
        show::line(format_args!("{scheme}://{}", endpoint.address()?))?;
        endpoint.serve()
    }
}
