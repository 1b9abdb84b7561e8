//! `plait admin rotate` and `authority`: new keys for running nodes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use plait_model::NodeId;
use plait_model::access::{Policy, Subject};
use plait_net::deploy::AuthorityStep;

use super::Place;
use super::everyone::Everyone;
use crate::remote::parse_time;
use crate::show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write new key files for nodes, which take them up without a restart
    Rotate {
        #[command(flatten)]
        place: Place,
        /// The nodes, such as arden-2 [default: all]
        #[arg(value_name = "NODE")]
        names: Vec<String>,
        /// Instead, wait until the nodes use their new keys, and revoke their earlier ones
        #[arg(long)]
        finish: bool,
        #[command(flatten)]
        uptake: Uptake,
    },
    /// Replace the cluster's authority, in three steps that each write new key files for all nodes
    Authority {
        #[command(flatten)]
        place: Place,
        step: Step,
        #[command(flatten)]
        uptake: Uptake,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Step {
    /// Trust a new authority too, and issue client files from it
    Add,
    /// Issue the nodes' keys from it; client files from before `add` stop working
    Switch,
    /// Stop trusting the old one
    Drop,
}

#[derive(clap::Args)]
pub struct Uptake {
    /// How long to wait for the nodes to use their newest key files
    #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
    timeout: Duration,
    /// Then go on without those that do not; they are shut out until they get their files
    #[arg(long)]
    force: bool,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Rotate { place, names, finish, uptake } => {
                let everyone = Everyone::open(&place.dir)?;
                if let Some(step) = everyone.deployment.unfinished_authority_step()? {
                    bail!("`plait admin authority {}` was interrupted: run it again first", step.name());
                }
                let topology = everyone.deployment.topology();
                let find = |name: &String| {
                    let node = topology.node_named(name).filter(|&node| topology.member(node).is_some());
                    node.with_context(|| format!("there is no node {name:?}"))
                };
                let nodes = if names.is_empty() {
                    everyone.nodes()
                } else {
                    names.iter().map(find).collect::<Result<_>>()?
                };
                if finish {
                    let earlier = earlier_keys(&everyone, &nodes)?;
                    uptake.wait(&everyone, Some(&nodes[..]).filter(|_| !names.is_empty())).await?;
                    withdraw(&everyone, &earlier)?;
                    return match uptake.force {
                        true => everyone.amend(earlier).await.map(drop),
                        false => everyone.revoke(earlier).await,
                    };
                }
                everyone.deployment.renew_nodes(&nodes)?;
                list_files(&everyone, &nodes, "Then run this command again with --finish.")
            }
            Self::Authority { place, step, uptake } => {
                let mut everyone = Everyone::open(&place.dir)?;
                let then = match (step, everyone.deployment.next_authority_step()?) {
                    (Step::Add, AuthorityStep::Add) => {
                        "Then issue and hand out every client file again, and run `switch`."
                    }
                    (Step::Switch, AuthorityStep::Switch) => "Then run `drop`.",
                    (Step::Drop, AuthorityStep::Drop) => {
                        "Then `plait admin rotate --finish` confirms that all have them."
                    }
                    (_, next) => bail!("the next step is `{}`", next.name()),
                };
                let nodes = everyone.nodes();
                if !matches!(step, Step::Add) && everyone.deployment.unfinished_authority_step()?.is_none() {
                    uptake.wait(&everyone, None).await?;
                }
                everyone.deployment.step_authority()?;
                list_files(&everyone, &nodes, then)
            }
        }
    }
}

fn list_files(everyone: &Everyone, nodes: &[NodeId], then: &str) -> Result<()> {
    nodes.iter().try_for_each(|&node| show::line(everyone.deployment.node_key_file(node).display()))?;
    eprintln!("Copy each file over the one on its node's machine. {then}");
    Ok(())
}

const NO_FILE: &str =
    "the directory lacks its node.pem: copy that back, or give it a new one with `plait admin rotate`";

/// The revocation of all keys before those that the directory has.
fn earlier_keys(everyone: &Everyone, nodes: &[NodeId]) -> Result<Policy> {
    let mut amendment = Policy::default();
    for &node in nodes {
        let newest = everyone.deployment.node_credential(node)?;
        let newest =
            newest.with_context(|| format!("nothing was revoked; {}: {NO_FILE}", everyone.name(node)))?;
        amendment.revoked_before.insert(Subject::Node(node), newest.terms.issued);
    }
    Ok(amendment)
}

/// Enters the keys that `earlier` revokes in the list for clients.
fn withdraw(everyone: &Everyone, earlier: &Policy) -> Result<()> {
    let mut register = everyone.deployment.register()?;
    for (subject, &time) in &earlier.revoked_before {
        if let Subject::Node(node) = *subject {
            register.withdraw(node, Some(time));
        }
    }
    Ok(register.save()?)
}

impl Uptake {
    /// Waits until each node, or `only` these, presents the key that the directory has for it.
    async fn wait(&self, everyone: &Everyone, only: Option<&[NodeId]>) -> Result<()> {
        let began = Instant::now();
        loop {
            let (mut troubles, (answers, _)) = (Vec::new(), everyone.reach(async |_| Ok(())).await?);
            for (node, key) in answers.into_iter().filter(|(node, _)| only.is_none_or(|it| it.contains(node)))
            {
                let trouble = match (key, everyone.deployment.node_credential(node)?) {
                    (Err(error), _) => error.to_string(),
                    (Ok(_), None) => NO_FILE.into(),
                    (Ok(key), Some(newest)) if key != newest.key => "it uses an earlier key file".into(),
                    (Ok(_), Some(_)) => continue,
                };
                troubles.push(format!("{}: {trouble}", everyone.name(node)));
            }
            if troubles.is_empty() || began.elapsed() >= self.timeout {
                troubles.iter().for_each(|trouble| eprintln!("plait: {trouble}"));
                ensure!(
                    troubles.is_empty() || self.force,
                    "nothing was changed; --force goes on without these nodes"
                );
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
}
