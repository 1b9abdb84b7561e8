//! `plait catch-up`.

use std::time::Duration;

use anyhow::{Context as _, Result};
use plait_model::Container;
use plait_net::config::ClientConfig;

use crate::remote::{connect, parse_container, parse_time};
use crate::show::report_missing;

#[derive(clap::Args)]
pub struct Command {
    #[arg(value_parser = parse_container)]
    container: Container,
    /// Wait only for this site
    #[arg(long, value_name = "SITE")]
    from: Option<String>,
    /// Fail once a site has sent nothing of it for this long: seconds, or a time such as 5m
    #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
    timeout: Duration,
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        catch_up(config, self.container.as_str(), self.from.as_deref(), self.timeout).await
    }
}

pub async fn catch_up(
    config: &ClientConfig,
    container: &str,
    from: Option<&str>,
    timeout: Duration,
) -> Result<()> {
    let session = connect(config, container, timeout).await?;
    let report = |waited, missing| report_missing("other sites' data", waited, missing);
    session.catch_up_reporting(from, timeout, report).await.context("could not catch up")
}
