//! A topology that gives nodes other addresses is installed only once their old machines cannot start again.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use plait_client::Direct;
use plait_model::{NodeId, Topology};
use plait_net::{config, deploy};
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, PATIENCE};
use super::proof;
use crate::show;

/// A line for each node that has stored its move. Those no longer answer, so a second run could not ask them.
const STORED: &str = "topology.moving";
/// A site refuses to move a node until it has noticed that the node has stopped.
const USUALLY_NOTICED: Duration = Duration::from_secs(3);
const NOTICED_WITHIN: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Moves {
    /// Stop the running nodes that get other addresses, so that their old machines cannot start again
    #[arg(long = "move")]
    stop: bool,
    /// Move nodes whose old machines do not answer. If two of those start again, they can lose writes
    #[arg(long)]
    force: bool,
}

impl Moves {
    pub async fn install(&self, cluster: &mut Cluster, new: Topology) -> Result<()> {
        let (old, file) = (cluster.running().clone(), cluster.dir().join(STORED));
        let mut stored: BTreeSet<String> = match std::fs::read_to_string(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeSet::new(),
            read => read?.lines().map(Into::into).collect(),
        };
        let line = |node| format!("{} {} {}", new.node_name(node), address(&old, node), address(&new, node));
        let mut unstored = Vec::from_iter(old.moved_in(&new).filter(|&node| !stored.contains(&line(node))));
        let mut last_stop = None;
        if self.stop && !unstored.is_empty() {
            cluster.check_delivery(&new).await?;
            let reached =
                unstored.drain(..).map(|node| connect(cluster.dir(), &old, node)).collect::<Vec<_>>();
            let mut stopping = Vec::new();
            for (node, outcome) in join_all(reached).await {
                match outcome {
                    Ok(direct) => stopping.push((node, direct)),
                    Err(error) => {
                        eprintln!("plait: {} does not answer: {error:#}", new.node_name(node));
                        unstored.push(node);
                    }
                }
            }
            // No node stops for a change that is refused.
            self.check(&new, &unstored)?;
            for (node, direct) in stopping {
                let (name, to) = (new.node_name(node), address(&new, node));
                let moved = timeout(PATIENCE, direct.move_to(to.into())).await;
                moved?.with_context(|| format!("{name} did not confirm its move"))?;
                stored.insert(line(node));
                config::save(&file, &String::from_iter(stored.iter().map(|line| format!("{line}\n"))))?;
                show::line(format_args!("{name} has stopped: start it at {to}"))?;
            }
            last_stop = Some(Instant::now());
            sleep(USUALLY_NOTICED).await;
        }
        self.check(&new, &unstored)?;
        while let Err(error) = cluster.install(new.clone()).await {
            if last_stop.is_none_or(|it| it.elapsed() > NOTICED_WITHIN) {
                return Err(error);
            }
            eprintln!("plait: trying again");
            sleep(USUALLY_NOTICED).await;
        }
        if !stored.is_empty() {
            std::fs::remove_file(file)?;
        }
        Ok(())
    }

    fn check(&self, new: &Topology, unstored: &[NodeId]) -> Result<()> {
        ensure!(
            self.force || unstored.is_empty(),
            "this moves {}, whose old machines could start again and lose writes. Run `plait admin apply --move` while \
             those run, or pass --force if they are gone for good. If the directory is stale, run `plait admin pull`",
            proof::names(new, unstored)
        );
        Ok(())
    }
}

fn address(topology: &Topology, node: NodeId) -> &str {
    &topology.member(node).expect("a moved node is in both topologies").address
}

async fn connect(dir: &Path, topology: &Topology, node: NodeId) -> (NodeId, Result<Direct>) {
    let connect = async {
        let site = topology.site(node.site).expect("it has the node");
        let identity = deploy::load_as_operator(dir, &deploy::admin_file(dir, &site.name))?.identity;
        let connected = timeout(PATIENCE, Direct::connect(&identity, address(topology, node), node)).await;
        Ok(connected.map_err(|_| anyhow!("it took too long"))??)
    };
    (node, connect.await)
}
