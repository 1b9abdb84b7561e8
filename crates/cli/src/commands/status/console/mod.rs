//! `plait console`: a site's state and its files, as a read-only page on loopback. The page has no script, and the
//! server has no call that writes.

mod files;
mod overview;
mod page;
mod sampler;
mod server;

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use plait_net::config::ClientConfig;
use tokio::net::TcpListener;

use self::sampler::Sampler;
use self::server::Server;
use crate::show;

#[derive(clap::Args)]
pub struct Console {
    /// The port on 127.0.0.1; by default, any that is free
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

impl Console {
    pub async fn run(&self, config: &ClientConfig) -> Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, self.port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {}", self.port))?;
        let (sampler, observed) = Sampler::start(config).await?;
        let server = Server::new(config.clone(), observed);
        show::line(format_args!("http://{}{}", listener.local_addr()?, server.root()))?;
        futures::try_join!(sampler.run(), server.run(listener)).map(drop)
    }
}
