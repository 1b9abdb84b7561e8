//! The `plait` command, as a library that both the binary and the Python package run.

mod commands;
mod interrupt;
mod remote;
mod show;

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::Context as _;
use clap::Parser;
pub use plait_dev::Program;
use plait_net::config::ClientConfig;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Shared data containers for workflows that span datacenters.
#[derive(Parser)]
#[command(name = "plait", bin_name = "plait", version)]
struct Cli {
    /// The client file; for `plait node`, the node's file
    #[arg(long, global = true, env = "PLAIT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: commands::Command,
}

/// What every command may need.
pub struct Context {
    /// Starts another `plait` process.
    pub program: Program,
    /// From `--config` or `PLAIT_CONFIG`.
    pub config: Option<PathBuf>,
    /// The limit with which the process was started.
    pub open_files: Rlimit,
}

impl Context {
    pub fn client_config(&self) -> anyhow::Result<ClientConfig> {
        let path = self.config.as_ref().context("name a client file with --config or PLAIT_CONFIG")?;
        Ok(ClientConfig::load(path)?)
    }
}

/// Runs the command line `args`, whose first item is the program's name, and returns its exit code.
pub fn run(args: impl IntoIterator<Item = OsString>) -> u8 {
    report(std::env::current_exe().map_err(Into::into).and_then(|path| execute(Program::new(path), args)))
}

/// Like [`run`], in a process that is not the `plait` binary. `program` is how to start another.
pub fn run_as(program: Program, args: impl IntoIterator<Item = OsString>) -> u8 {
    report(execute(program, args))
}

fn execute(program: Program, args: impl IntoIterator<Item = OsString>) -> anyhow::Result<u8> {
    let args: Vec<_> = args.into_iter().collect();
    let cli = match Cli::try_parse_from(&args) {
        Ok(cli) => cli,
        Err(usage) => {
            usage.print()?;
            if usage.use_stderr() {
                commands::clear_named_token_file(&args);
            }
            return Ok(usage.exit_code() as u8);
        }
    };
    // Every session is a socket, and the usual soft limit is 1,024.
    let open_files @ Rlimit { maximum: most, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    // Once a process has threads, Linux stalls the one that outgrows its table of descriptors for tens of milliseconds.
    drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), most.unwrap_or(u64::MAX).min(1 << 14) as i32 - 1));
    let code = cli.command.run(&Context { program, config: cli.config, open_files })?;
    io::stdout().flush()?;
    // NFS reports a full disk only to a `close`. The output may have been closed from the start.
    if let Ok(output) = io::stdout().as_fd().try_clone_to_owned() {
        plait_transfer::close(output).context("cannot write the output")?;
    }
    Ok(code)
}

fn report(outcome: anyhow::Result<u8>) -> u8 {
    outcome.unwrap_or_else(|error| {
        // As in `plait ls | head`: end quietly, with the code of a process killed by SIGPIPE.
        if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            return 141;
        }
        let _ = writeln!(io::stderr(), "plait: {error:#}");
        1
    })
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    /// A mistake in a subcommand's definition otherwise shows only when that subcommand is run.
    #[test]
    fn every_subcommand_is_well_formed() {
        super::Cli::command().debug_assert();
    }
}
