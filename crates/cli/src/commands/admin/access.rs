//! `plait admin credentials`, `revoke`, `admit` and `quota`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use plait_model::access::{Bearer, KeyId, Policy, QuotaSetting, Right};
use plait_model::{Container, Time};
use plait_net::config::{ClientConfig, parse_size};
use plait_net::deploy::{Deployment, Issued, new_revocation, next_time};

use super::Place;
use super::admit::{self, Log};
use super::everyone::Everyone;
use crate::remote::parse_container;
use crate::show;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the client credentials that the directory has issued
    Credentials {
        #[command(flatten)]
        place: Place,
    },
    /// End credentials for good, along with the sessions that use them
    #[command(override_usage = "plait admin revoke <DIR> <NAME|--key <ID>|--file <FILE>>")]
    Revoke {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        which: Which,
        /// Take a name or a key that the directory does not list, as those from 0.1.0 are not
        #[arg(long)]
        unlisted: bool,
    },
    /// Let in writes that do not show because their user was revoked. This cannot be undone
    Admit {
        #[command(flatten)]
        place: Place,
        /// LANE:NUMBER, as `plait status` and `plait lost` show it
        #[arg(value_name = "LOG", required = true)]
        logs: Vec<Log>,
    },
    /// Limit what a container may hold, or without a container, list the quotas
    #[command(group = clap::ArgGroup::new("limit").multiple(true))]
    Quota {
        #[command(flatten)]
        place: Place,
        #[arg(value_parser = parse_container, requires = "limit")]
        container: Option<Container>,
        /// The sum of its files' sizes, such as 10TiB, or none
        #[arg(long, value_name = "SIZE", group = "limit", requires = "container", value_parser = bytes)]
        bytes: Option<Limit>,
        /// Its files, links and directories, or none
        #[arg(long, value_name = "N", group = "limit", requires = "container", value_parser = files)]
        files: Option<Limit>,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Which {
    /// All credentials that have been issued under this name so far
    name: Option<String>,
    /// The credentials with this key id, as `plait admin credentials` and the audit log show it
    #[arg(long, value_name = "ID")]
    key: Vec<KeyId>,
    /// The credentials in this client file
    #[arg(long, value_name = "FILE")]
    file: Vec<PathBuf>,
}

#[derive(Clone, Copy)]
pub struct Limit(Option<u64>);

fn bytes(text: &str) -> Result<Limit, String> {
    (text != "none").then(|| parse_size(text)).transpose().map(Limit)
}

fn files(text: &str) -> Result<Limit, String> {
    (text != "none").then(|| text.parse()).transpose().map(Limit).map_err(|_| "give a number, or none".into())
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Credentials { place } => list(&Deployment::open(&place.dir)?),
            Self::Revoke { place, which, unlisted } => {
                revoke(&Everyone::open(&place.dir)?, which, unlisted).await
            }
            Self::Admit { place, logs } => admit::admit(&place.dir, &logs).await,
            Self::Quota { place, container, bytes, files } => {
                let everyone = Everyone::open(&place.dir)?;
                let (heard, silent) = everyone.policy().await?;
                let (policy, has_both) = (heard.in_force(), bytes.is_some() && files.is_some());
                let Some(container) = container else { return list_quotas(&policy) };
                ensure!(
                    silent.is_empty() || has_both,
                    "{} did not answer, and may have another limit that this would lift: give both --bytes and --files",
                    silent.join(", ")
                );
                ensure!(
                    heard.quotas.get(&container) == policy.quotas.get(&container) || has_both,
                    "the present limits were set at a site that has restarted, and may yet be undone: give both --bytes and --files"
                );
                let QuotaSetting { set, mut quota } =
                    policy.quotas.get(&container).copied().unwrap_or_default();
                quota.bytes = bytes.map_or(quota.bytes, |limit| limit.0);
                quota.files = files.map_or(quota.files, |limit| limit.0);
                let quotas = [(container, QuotaSetting { set: next_time(set), quota })].into();
                everyone.amend(Policy { quotas, ..Policy::default() }).await.map(drop)
            }
        }
    }
}

fn list_quotas(policy: &Policy) -> Result<()> {
    for (container, quota) in policy.quotas.keys().filter_map(|it| Some((it, policy.quota(it)?))) {
        let [bytes, files] = [quota.bytes, quota.files].map(show::limit);
        show::line(format_args!("{container}\tbytes {bytes}\tfiles {files}"))?;
    }
    Ok(())
}

fn bearer(Issued { key, name, issued, .. }: &Issued) -> Result<Bearer> {
    Ok(Bearer { name: name.clone(), key: key.parse().map_err(anyhow::Error::msg)?, issued: *issued })
}

fn list(deployment: &Deployment) -> Result<()> {
    let (register, now) = (deployment.register()?, next_time(0));
    let policy = register.policy()?;
    let date = |time: Time| show::time(time as i64);
    for entry in register.issued {
        let is_revoked = bearer(&entry)?.is_revoked(&policy);
        let Issued { key, name, admin, issued, made, expires, grants, .. } = entry;
        let state = match expires {
            _ if is_revoked => "revoked".into(),
            Some(expiry) if expiry <= now => "expired".into(),
            Some(expiry) => format!("expires {}", date(expiry)),
            None => "valid".into(),
        };
        let grant = |(container, right)| {
            format!("{} {container}", if right == Right::Read { "read" } else { "write" })
        };
        let rights = match grants {
            Some(grants) => grants.into_iter().map(grant).collect::<Vec<_>>().join(", "),
            None => if admin { "admin" } else { "write all" }.into(),
        };
        show::line(format_args!("{key}\t{name}\t{}\t{state}\t{rights}", date(made.unwrap_or(issued))))?;
    }
    Ok(())
}

/// Lets the directory issue credentials to the names that another has revoked, and revokes the keys of the sites that
/// it has dropped. Their nodes would otherwise join by themselves. A site that is silent may have taken them.
pub async fn after_pull(dir: &Path, has_heard_all: bool) -> Result<()> {
    let everyone = Everyone::open(dir)?;
    let dropped = everyone.deployment.note_applied()?;
    let mut register = everyone.deployment.register()?;
    let before = register.revoked_names.clone();
    everyone.prompt_policies().await?.iter().for_each(|policy| register.learn(policy));
    if register.revoked_names != before {
        register.save()?;
    }
    if !dropped.is_empty() && !has_heard_all {
        eprintln!(
            "plait: a dropped site can still join: run `plait admin pull` again when every site answers"
        );
    } else if !dropped.is_empty() {
        register.revoked_keys.extend(dropped);
        register.save()?;
        for site in std::mem::take(&mut register.unapplied_sites).keys() {
            show::line(format_args!("revoking the keys of the nodes of {site}"))?;
        }
        everyone.amend(Policy::default()).await?;
        register.save()?;
    }
    Ok(())
}

async fn revoke(
    everyone: &Everyone,
    Which { name, key: mut keys, file }: Which,
    unlisted: bool,
) -> Result<()> {
    const HINT: &str =
        "nothing was revoked. `plait admin credentials` lists them; for any others, add --unlisted";
    let mut register = everyone.deployment.register()?;
    let earlier = register.policy()?;
    let is_unknown = |key: &KeyId| register.issued.iter().all(|it| it.key != key.to_string());
    let unknown: BTreeSet<_> = keys.iter().copied().filter(is_unknown).collect();
    for path in file {
        keys.push(ClientConfig::load(&path)?.identity.credential().key);
    }
    for node in everyone.nodes() {
        let in_use = everyone.deployment.node_credential(node)?.is_some_and(|it| keys.contains(&it.key));
        ensure!(!in_use, "that is the key of {}: `plait admin rotate` replaces it", everyone.name(node));
    }
    if let Some(key) = unknown.first().filter(|_| !unlisted) {
        bail!("no credentials have the key {key}, so {HINT}");
    }
    register.revoked_keys.extend(keys.iter().map(KeyId::to_string));
    let known = everyone.prompt_policies().await?;
    if let Some(name) = name {
        if !unlisted && register.issued.iter().all(|issued| issued.name != name) {
            let is_node = everyone.deployment.topology().node_named(&name).is_some();
            ensure!(!is_node, "{name} is a node: `plait admin rotate` replaces its key");
            bail!("no credentials are named {name:?}, so {HINT}");
        }
        known.iter().for_each(|policy| register.learn(policy));
        register.revoke_name(name);
    }
    let policy = register.policy()?;
    for (path, identity) in &everyone.admins {
        if policy.revokes(&identity.peer().subject(), &identity.credential()) {
            bail!(
                "that would revoke {}, which these commands use. Move it away, issue another in its place \
                 with `plait credential --admin`, then revoke the old one with --file",
                path.display()
            );
        }
    }
    // Only of these is it known that nothing was written after their revocation. The directory may be a stale copy.
    let is_news =
        |it: &Bearer| !it.is_revoked(&earlier) && !known.iter().any(|known| it.is_revoked_for_good(known));
    let id = new_revocation();
    for issued in &mut register.issued {
        let bearer = bearer(issued)?;
        if bearer.is_revoked(&policy) && is_news(&bearer) {
            issued.revocation = Some(id);
        }
    }
    register.save()?;
    everyone.revoke(Policy { revoked: unknown, new_revocation: Some(id), ..Policy::default() }).await
}
