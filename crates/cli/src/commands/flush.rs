//! `plait flush` and `plait token`.

use std::time::Duration;

use anyhow::{Result, ensure};
use plait_client::Session;
use plait_model::Container;
use plait_net::config::ClientConfig;

use crate::remote::{connect, parse_container, parse_time};
use crate::show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Wait until all that this site has acknowledged in a container is on disk at another site too
    Flush {
        #[command(flatten)]
        target: Target,
        /// Then print a token that names it all, for --after and `plait wait`
        #[arg(long)]
        token: bool,
    },
    /// Print a token that names all that this site has acknowledged in a container, without a flush
    Token(Target),
}

#[derive(clap::Args)]
pub struct Target {
    #[arg(value_parser = parse_container)]
    container: Container,
    /// How long to wait: seconds, or a time such as 5m
    #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
    timeout: Duration,
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        let (Self::Flush { target, .. } | Self::Token(target)) = &self;
        let session = connect(config, target.container.as_str(), target.timeout).await?;
        match self {
            Self::Flush { token, .. } => {
                session.flush_site(target.timeout).await?;
                check_written(&session, &target.container).await?;
                if token { show::line(session.token().await?) } else { Ok(()) }
            }
            Self::Token(_) => {
                let token = session.site_token(target.timeout).await?;
                check_written(&session, &target.container).await?;
                show::line(token)
            }
        }
    }
}

/// A mistyped name must not pass for saved work. The session has seen all that the site has acknowledged.
async fn check_written(session: &Session, container: &Container) -> Result<()> {
    ensure!(session.was_written().await?, "this site has seen no write to the container {container}");
    Ok(())
}
