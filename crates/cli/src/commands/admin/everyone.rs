//! Every node of a deployment, reached on a connection of its own, or else through another node.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use plait_client::{Direct, Error};
use plait_model::NodeId;
use plait_model::access::{KeyId, Policy};
use plait_net::deploy::{self, Deployment};
use plait_net::tls::Identity;

use crate::show;

/// Longer than a node that has just started may take to catch up.
const PATIENCE: Duration = Duration::from_secs(10);
/// A revocation waits no longer for the nodes to say what they know.
const BRIEF: Duration = Duration::from_secs(3);
const AT_ONCE: usize = 512;
const UNLISTED: &str = "the directory does not list it; run `plait admin pull`";
const UNCHECKED: &str = "its site has restarted, and shuts out no node's key until it has heard another";

/// The key that each node presents, or why it has not answered.
pub type Answers = BTreeMap<NodeId, Result<KeyId, Error>>;

pub struct Everyone {
    pub deployment: Deployment,
    /// The directory's administrative client files. Each works at every site, and the first is used.
    pub admins: Vec<(PathBuf, Identity)>,
}

impl Everyone {
    /// Locks the directory.
    pub fn open(dir: &Path) -> Result<Self> {
        let deployment = Deployment::open(dir)?;
        let sites = deployment.topology().live_sites();
        let files = sites.map(|site| deploy::admin_file(dir, &site.name));
        let load = |path: PathBuf| deploy::load_as_operator(dir, &path).map(|config| (path, config.identity));
        let admins = files.filter(|path| path.exists()).map(load).collect::<Result<_, _>>()?;
        Ok(Self { deployment, admins })
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.deployment.topology().member_ids().collect()
    }

    pub fn name(&self, node: NodeId) -> String {
        self.deployment.topology().node_name(node)
    }

    /// The outcome at each of `nodes`, in order.
    async fn ask<T>(
        &self,
        nodes: &[NodeId],
        patience: Duration,
        act: impl AsyncFn(Direct) -> Result<T, Error>,
    ) -> Result<Vec<(NodeId, Result<T, Error>)>> {
        let (_, identity) = self.admins.first().context("the directory has no SITE.admin.toml")?;
        let ask = async |&node: &NodeId| {
            let address = self.deployment.topology().member(node).map_or("", |member| &member.address);
            let exchange = async { act(Direct::connect(identity, address, node).await?).await };
            let outcome = tokio::time::timeout(patience, exchange).await;
            (node, outcome.unwrap_or_else(|_| Err(Error::Unavailable("it did not answer in time".into()))))
        };
        Ok(futures::stream::iter(nodes).map(ask).buffered(AT_ONCE).collect().await)
    }

    /// Does `act` at every node. One at each site then syncs it with the rest, which may be behind gateways or missing from
    /// a stale directory. Also gives the nodes that canvassed.
    pub async fn reach(
        &self,
        act: impl AsyncFn(Direct) -> Result<(), Error>,
    ) -> Result<(Answers, Vec<NodeId>)> {
        let act = async |node: Direct| {
            let key = node.credential().key;
            act(node).await.map(|()| key)
        };
        let mut answers: Answers = self.ask(&self.nodes(), PATIENCE, act).await?.into_iter().collect();
        let reached: BTreeSet<_> = answers.iter().filter(|(_, it)| it.is_ok()).map(|(&it, _)| it).collect();
        let mut relays = Vec::from_iter(reached.iter().copied());
        relays.dedup_by_key(|node| node.site);
        let policy_syncs =
            self.ask(&relays, PATIENCE, async |node| node.policy_sync(reached.clone()).await).await?;
        for (relay, keys) in policy_syncs {
            // Without its word, the directory may not list every node.
            let keys = keys.map_err(|error| answers.insert(relay, Err(error))).unwrap_or_default();
            for (node, key) in keys {
                let answer = answers.entry(node).or_insert_with(|| Err(Error::Unavailable(UNLISTED.into())));
                if let Some(key) = key {
                    *answer = Ok(key);
                }
            }
        }
        Ok((answers, relays))
    }

    /// All that the nodes which answer know of, and the sites of which none does.
    pub async fn policy(&self) -> Result<(Policy, Vec<&str>)> {
        let policy = RefCell::new(Policy::default());
        let read = async |node: Direct| node.policy().await.map(|theirs| policy.borrow_mut().join(&theirs));
        let (answers, relays) = self.reach(&read).await?;
        if let Some((node, Err(error))) = answers.first_key_value().filter(|_| relays.is_empty()) {
            bail!("no node answered; {}: {error}", self.name(*node));
        }
        self.ask(&relays, PATIENCE, &read).await?.into_iter().try_for_each(|(_, outcome)| outcome)?;
        let heard: BTreeSet<_> = answers.iter().filter(|(_, it)| it.is_ok()).map(|(it, _)| it.site).collect();
        let silent = self.deployment.topology().live_sites().filter(|site| !heard.contains(&site.id));
        Ok((policy.into_inner(), silent.map(|site| site.name.as_str()).collect()))
    }

    /// The policies of the nodes that answer promptly.
    pub async fn prompt_policies(&self) -> Result<Vec<Policy>> {
        let answers = self.ask(&self.nodes(), BRIEF, Direct::policy).await?;
        Ok(answers.into_iter().filter_map(|(_, policy)| policy.ok()).collect())
    }

    /// Sends the amendment to every node, with all of the directory's revocations, and says who confirmed it.
    /// Whether all did. The keys that it revokes may be nodes', which are shut out only once that is for good.
    pub async fn amend(&self, mut amendment: Policy) -> Result<bool> {
        let keys = amendment.revoked.clone();
        amendment.join(&self.deployment.policy()?);
        let (mut answers, _) = self.reach(async |node| node.amend(amendment.clone()).await).await?;
        if !keys.is_empty() {
            let shuts_out = async |node: Direct| match node.policy().await?.revoked.is_superset(&keys) {
                true => Ok(()),
                false => Err(Error::Unavailable(UNCHECKED.into())),
            };
            answers.extend(self.reach(shuts_out).await?.0.into_iter().filter(|(_, it)| it.is_err()));
        }
        let (confirmed, all) = (answers.values().filter(|answer| answer.is_ok()).count(), answers.len());
        for (node, answer) in &answers {
            if let Err(error) = answer {
                eprintln!("plait: {} did not confirm: {error}", self.name(*node));
            }
        }
        ensure!(confirmed > 0, "no node has confirmed the change: run the command again when one is up");
        show::line(match confirmed == all {
            true => format!("in force at all {all} nodes"),
            false => format!("in force at {confirmed} of {all} nodes, which pass it on to the others"),
        })?;
        Ok(confirmed == all)
    }

    /// Like [`Self::amend`], but fails unless the revocations are in force everywhere.
    pub async fn revoke(&self, revocations: Policy) -> Result<()> {
        ensure!(
            self.amend(revocations).await?,
            "the nodes that did not confirm may still accept what was revoked: run the command again once they are \
             back or removed"
        );
        Ok(())
    }
}
