//! Runs SeaweedFS on the nearest job to the hand-off that it can do, and prints a line of JSON for each
//! figure. docs/benchmarks.md has the method.

mod deployment;
mod http;
mod load;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use plait_bench::handoff::Size;
use plait_dev::interruptible;

use crate::deployment::Deployment;

#[derive(Parser)]
struct Settings {
    /// A folder on the disk to measure
    dir: PathBuf,
    /// SeaweedFS's program
    #[arg(long, default_value = "weed")]
    weed: PathBuf,
    /// The size of each file
    #[arg(long, value_enum, default_value = "4k")]
    size: Size,
    /// How long to write; reading takes a quarter of that
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<ExitCode> {
    let Settings { dir, weed, size, seconds } = Settings::parse();
    let measuring = async {
        let deployment = Deployment::start(&weed, &dir).await?;
        for figure in load::measure(&deployment, size, Duration::from_secs(seconds)).await? {
            println!("{}", serde_json::to_string(&figure)?);
        }
        Ok(())
    };
    Ok(interruptible(measuring).await?.into())
}
