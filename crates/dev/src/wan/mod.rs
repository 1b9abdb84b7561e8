//! The emulated WAN: one unprivileged process that relays the nodes' connections to each other.
//!
//! Its state is the file `wan/wan.toml`. It takes no commands: a connection to its control port makes
//! it read that file again and reply with its counters.

mod plan;
mod relay;
mod server;

use std::io::Read;
use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use plait_model::codec;
use serde::{Deserialize, Serialize};

pub use plan::{Partition, Plan, Throttle};
pub use server::{delay, serve};

const PATIENCE: Duration = Duration::from_secs(30);

/// Bytes delivered from one site to another since the WAN process started, TLS included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub from: String,
    pub to: String,
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Report {
    /// Tells this cluster's process from a stranger on its port.
    cluster: u32,
    traffic: Result<Vec<Traffic>, String>,
}

/// Returns once the WAN process of the cluster in `dir` follows the stored plan.
pub fn refresh(dir: &Path) -> Result<Vec<Traffic>> {
    let plan = Plan::load(dir)?;
    let control = TcpStream::connect_timeout(&plan.control, PATIENCE)?;
    control.set_read_timeout(Some(PATIENCE))?;
    let mut reply = Vec::new();
    control.take(1 << 20).read_to_end(&mut reply)?;
    let report: Report = codec::decode(&reply, "reply from the WAN process")?;
    ensure!(report.cluster == plan.cluster, "another cluster has taken {}", plan.control);
    report.traffic.map_err(anyhow::Error::msg)
}
