//! One file per group of commands.

mod admin;
mod bench;
mod catch_up;
mod check;
mod copy;
mod credential;
mod deploy;
mod dev;
mod flush;
mod follow;
mod history;
mod lost;
mod mount;
mod node;
mod quota;
mod read;
mod s3;
mod search;
mod snapshot;
mod status;
mod write;

pub use self::mount::clear_named_token_file;
use crate::Context;
use crate::remote::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Write(write::Command),
    /// Copy files to, from or between containers, with their modes, links and mtimes
    Cp(copy::Command),
    #[command(flatten)]
    Flush(flush::Command),
    /// Wait until this site shows all that the other sites have acknowledged in a container
    CatchUp(catch_up::Command),
    #[command(flatten)]
    Read(read::Command),
    #[command(flatten)]
    Search(search::Command),
    #[command(flatten)]
    Follow(follow::Command),
    #[command(flatten)]
    Mount(mount::Command),
    /// Serve the containers of a site to S3 clients
    S3(s3::Command),
    #[command(flatten)]
    Status(status::Command),
    /// Name states of a container, which stay readable until they are deleted
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    #[command(flatten)]
    History(history::Command),
    /// List the writes that are stored and do not show, copy one out, or dismiss them
    Lost(lost::Command),
    /// Show a container's quota, and how much of it is used
    Quota(quota::Command),
    /// Change a running cluster: its nodes, shards, sites, keys and quotas
    #[command(subcommand)]
    Admin(admin::Command),
    #[command(flatten)]
    Deploy(deploy::Command),
    /// Run one node of a deployment, from the node file that --config names
    Node(node::Command),
    /// Run a cluster on this machine, with an emulated WAN
    #[command(subcommand)]
    Dev(dev::Command),
    /// Watch a pipeline run across a temporary three-site cluster, through a partition
    Demo,
    /// Measure a cluster
    #[command(subcommand)]
    Bench(bench::Command),
    /// Check the promises against what real clients see under faults
    #[command(subcommand)]
    Check(check::Command),
}

impl Command {
    /// Returns the exit code.
    pub fn run(self, context: &Context) -> anyhow::Result<u8> {
        match self {
            Self::Write(command) => block_on(command.run(&context.client_config()?))?,
            Self::Cp(command) => block_on(command.run(&context.client_config()?))?,
            Self::Flush(command) => block_on(command.run(&context.client_config()?))?,
            Self::CatchUp(command) => block_on(command.run(&context.client_config()?))?,
            Self::Read(command) => block_on(command.run(&context.client_config()?))?,
            Self::Search(command) => block_on(command.run(&context.client_config()?))?,
            Self::Follow(command) => block_on(command.run(&context.client_config()?))?,
            Self::History(command) => block_on(command.run(&context.client_config()?))?,
            Self::Lost(command) => block_on(command.run(&context.client_config()?))?,
            Self::Quota(command) => block_on(command.run(&context.client_config()?))?,
            Self::Status(command) => block_on(command.run(&context.client_config()?))?,
            Self::Snapshot(command) => block_on(command.run(&context.client_config()?))?,
            Self::Mount(command) => return command.run(context),
            Self::S3(command) => command.run(context)?,
            Self::Admin(command) => block_on(command.run())?,
            Self::Deploy(command) => command.run()?,
            Self::Node(command) => return command.run(context),
            Self::Bench(command) => return command.run(context),
            Self::Demo => return plait_demo::run(context.program.clone()),
            Self::Check(command) => return command.run(context),
            Self::Dev(command) => command.run(context)?,
        }
        Ok(0)
    }
}
