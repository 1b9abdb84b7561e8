//! `plait node`.

use std::io::{IsTerminal, stderr};

use anyhow::Context as _;
use plait_net::config::NodeConfig;
use tracing_subscriber::EnvFilter;

use crate::Context;

#[derive(clap::Args)]
pub struct Command {
    /// The form of the log, which goes to standard error
    #[arg(long, value_enum, env = "PLAIT_LOG_FORMAT", default_value_t = Format::Text)]
    log_format: Format,
    /// Only name the files that an upgrade of the stopped node would change, and fail if there are any
    #[arg(long)]
    check_upgrade: bool,
    /// Upgrade the data directory even if that changes files
    #[arg(long, env = "PLAIT_CONFIRM_UPGRADE", value_parser = clap::builder::FalseyValueParser::new())]
    confirm_upgrade: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Text,
    /// One JSON object a line
    Json,
}

impl Command {
    /// Returns the exit code.
    pub fn run(self, context: &Context) -> anyhow::Result<u8> {
        let filter = EnvFilter::try_from_env("PLAIT_LOG").unwrap_or_else(|_| "warn,plait=info".into());
        // Otherwise a line that cannot be written panics the task that logs it.
        let log =
            tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(stderr);
        let is_json = self.log_format == Format::Json;
        if is_json {
            log.json().flatten_event(true).init();
        } else {
            log.with_ansi(stderr().is_terminal()).init();
        }
        // A node that has broken one of its own invariants must not go on answering.
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if is_json {
                tracing::error!("{panic}")
            } else {
                report(panic)
            }
            std::process::abort();
        }));
        match self.serve(context) {
            Err(error) if is_json => {
                tracing::error!("{error:#}");
                Ok(1)
            }
            outcome => outcome.map(|()| 0),
        }
    }

    fn serve(&self, context: &Context) -> anyhow::Result<()> {
        let config =
            NodeConfig::load(context.config.as_ref().context("name the node's file with --config")?)?;
        if self.check_upgrade || !self.confirm_upgrade {
            plait_node::upgrade::check(&config)?;
        }
        if self.check_upgrade { Ok(()) } else { plait_node::run(config) }
    }
}
