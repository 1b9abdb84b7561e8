//! The Halcyon story on a temporary cluster: a pipeline across three sites, a partition and the heal.

mod genome;
mod pipeline;
mod screen;
mod story;
mod verify;

use anyhow::Result;
use plait_dev::{Cluster, Options, Program, interruptible};

/// Tells the story on standard output and returns the exit code. It leaves no process or file behind.
pub fn run(program: Program) -> Result<u8> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(interruptible(async {
        let dir = tempfile::Builder::new().prefix("plait-demo-").tempdir()?;
        let cluster = Cluster::create(dir.path(), &Options::default(), program)?.down_on_drop();
        story::tell(&cluster).await
    }))
}
