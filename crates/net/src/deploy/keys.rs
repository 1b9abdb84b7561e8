//! Issuing and replacing the keys of a deployment: its clients', its nodes' and its authority's.
//!
//! ```text
//! authority.key        signs all credentials
//! authority.next.key   once added, is trusted too and signs clients' credentials
//! authority.old.key    after the switch, is only trusted for nodes
//! authority.former     names those that were dropped, since backups of data directories still do
//! authority.step       names a step that has begun, until all its files are written
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use plait_model::access::{Credential, FormerKeys, Policy, Terms};
use plait_model::topology::Site;
use plait_model::{NodeId, Topology, limits};

use super::register::{Register, next_time};
use super::{AUTHORITY, Deployment, admin_file, client_file, in_parallel, private_folder};
use crate::config::{self, ClientConfig, ConfigError, NodeFile, Source};
use crate::tls::{Authority, FORMER_KEYS, Identity, Peer};

const NEXT: &str = "authority.next.key";
const OLD: &str = "authority.old.key";
const FORMER: &str = "authority.former";
const STEP: &str = "authority.step";

/// The steps that replace an authority, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthorityStep {
    Add,
    Switch,
    Drop,
}

impl AuthorityStep {
    pub fn name(self) -> &'static str {
        match self {
            Self::Add => "add",
            Self::Switch => "switch",
            Self::Drop => "drop",
        }
    }
}

pub(super) struct Authorities {
    current: Authority,
    next: Option<Authority>,
    old: Option<Authority>,
    former: String,
}

impl Authorities {
    pub fn generate(path: &Path) -> Result<(), ConfigError> {
        config::save(path, &Authority::generate().map_err(|e| ConfigError::new(path, e))?.to_pem())
    }

    pub fn load(dir: &Path) -> Result<Self, ConfigError> {
        let load = |name: &str| {
            let path = dir.join(name);
            Authority::from_pem(&Source::read(&path)?.text).map_err(|error| ConfigError::new(&path, error))
        };
        let optional = |name: &str| dir.join(name).exists().then(|| load(name)).transpose();
        let former = dir.join(FORMER);
        let former = if former.exists() { Source::read(&former)?.text } else { String::new() };
        Ok(Self { current: load(AUTHORITY)?, next: optional(NEXT)?, old: optional(OLD)?, former })
    }

    fn all(&self) -> impl Iterator<Item = &Authority> {
        [Some(&self.current), self.next.as_ref(), self.old.as_ref()].into_iter().flatten()
    }

    /// Follows new credentials with the certificates of the authorities that their holder is to trust.
    fn with_trusted(&self, credentials: String) -> String {
        self.all().fold(credentials, |pem, authority| pem + authority.certificate())
    }

    /// The register's list, signed, unless it is empty.
    fn former_keys(&self, dir: &Path) -> Result<Option<FormerKeys>, ConfigError> {
        let list = Some(Register::load(dir)?.former_keys()?).filter(|list| *list != FormerKeys::default());
        list.map(|list| self.current.sign(list).map_err(|cause| ConfigError::new(dir, cause))).transpose()
    }
}

/// An administrator's client file, as the commands of the deployment directory `dir` use it: it shows the nodes that
/// they have the authority's key, if they do, and refuses the former keys that the directory knows.
pub fn load_as_operator(dir: &Path, file: &Path) -> Result<ClientConfig, ConfigError> {
    let (authorities, mut config) = (Authorities::load(dir)?, ClientConfig::load(file)?);
    for authority in authorities.all() {
        let endorsed = authority.endorse(&config.identity).map_err(|cause| ConfigError::new(file, cause))?;
        config.identity = endorsed.unwrap_or(config.identity);
    }
    authorities.former_keys(dir)?.into_iter().for_each(|list| config.identity.refuse(list));
    Ok(config)
}

impl Deployment {
    /// Writes a client file for `site` to `path`, with new credentials on these terms.
    pub fn issue(
        &self,
        site: &str,
        principal: &str,
        admin: bool,
        terms: Terms,
        path: &Path,
    ) -> Result<(), ConfigError> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-._@".contains(c);
        if !(1..=48).contains(&principal.len()) || !principal.chars().all(plain) {
            return Err(self.error(format!("{principal:?}: a name is 1 to 48 letters, digits and \"-._@\"")));
        } else if admin && terms.grants.is_some() {
            return Err(self.error("an administrator has every container, and cannot be limited to some"));
        } else if terms.grants.as_ref().is_some_and(|grants| grants.len() > limits::GRANTS) {
            return Err(self.error(format!("credentials may name {} containers", limits::GRANTS)));
        }
        self.write_client(self.live_site(site)?, principal, admin, terms, path)
    }

    pub(super) fn live_site(&self, name: &str) -> Result<&Site, ConfigError> {
        let found = self.topology.site_named(name).filter(|site| !site.retired);
        found.ok_or_else(|| self.error(format!("there is no site {name:?}")))
    }

    pub(super) fn write_client(
        &self,
        site: &Site,
        principal: &str,
        admin: bool,
        terms: Terms,
        path: &Path,
    ) -> Result<(), ConfigError> {
        let mut pem = self.sign_client(principal, admin, terms)?;
        pem.extend(self.authorities.former_keys(&self.dir)?.map(|list| format!("{FORMER_KEYS}{list}\n")));
        config::save_client(path, &site.name, site.members().map(|(_, member)| member.address.clone()), pem)
    }

    /// New credentials, which are entered in the register.
    pub(super) fn sign_client(
        &self,
        principal: &str,
        admin: bool,
        terms: Terms,
    ) -> Result<String, ConfigError> {
        let mut register = self.register()?;
        let terms = Terms { issued: register.time_for(principal), ..terms };
        let signer = self.authorities.next.as_ref().unwrap_or(&self.authorities.current);
        let pem = signer.issue_client(principal, admin, &terms).map_err(|cause| self.error(cause))?;
        let pem = self.authorities.with_trusted(pem);
        register.add(principal, admin, &Identity::from_pem(&pem).map_err(|e| self.error(e))?.credential());
        register.save().map(|()| pem)
    }

    pub fn register(&self) -> Result<Register, ConfigError> {
        Register::load(&self.dir)
    }

    /// The register's revocations, and its former keys.
    pub fn policy(&self) -> Result<Policy, ConfigError> {
        let former_keys = Arc::new(self.authorities.former_keys(&self.dir)?.into_iter().collect());
        Ok(Policy { former_keys, ..self.register()?.policy()? })
    }

    /// Enters the keys of a site that `topology` adds, so that they can be revoked if it is dropped.
    pub(super) fn note_unapplied(&self, site: &Site, topology: &Topology) -> Result<(), ConfigError> {
        let mut register = self.register()?;
        let keys = register.unapplied_sites.entry(site.name.clone()).or_default();
        for node in site.member_ids() {
            let file = self.dir.join(topology.node_name(node)).join(NodeFile::CREDENTIALS);
            keys.insert(Identity::load(&file)?.credential().key.to_string());
        }
        register.save()
    }

    /// The cluster has taken the topology. Gives the keys of the added sites that this lacks.
    pub fn note_applied(&self) -> Result<Vec<String>, ConfigError> {
        let mut register = self.register()?;
        if !register.unapplied_sites.is_empty() {
            register.unapplied_sites.retain(|name, _| self.topology.site_named(name).is_none());
            register.save()?;
        }
        Ok(register.unapplied_sites.into_values().flatten().collect())
    }

    /// Enters the keys of the topology's removed nodes as former ones. The cluster must have taken that topology.
    pub fn withdraw_removed_nodes(&self) -> Result<(), ConfigError> {
        let ids = |site: &Site| {
            site.nodes.iter().map(|it| NodeId { site: site.id, number: it.number }).collect::<Vec<_>>()
        };
        let mut removed =
            self.topology.sites.iter().flat_map(ids).filter(|&it| self.topology.is_removed(it)).peekable();
        if removed.peek().is_none() {
            return Ok(());
        }
        let mut register = self.register()?;
        removed.for_each(|node| register.withdraw(node, None));
        register.save()
    }

    pub fn node_key_file(&self, node: NodeId) -> PathBuf {
        self.dir.join(self.topology.node_name(node)).join(NodeFile::CREDENTIALS)
    }

    /// The node's newest credentials, if its key file is still in this directory.
    pub fn node_credential(&self, node: NodeId) -> Result<Option<Credential>, ConfigError> {
        let path = self.node_key_file(node);
        Ok(path.exists().then(|| Identity::load(&path)).transpose()?.map(|identity| identity.credential()))
    }

    pub(super) fn write_node_key(&self, node: NodeId, site: &str, path: &Path) -> Result<(), ConfigError> {
        let before = Identity::load(path).map_or(0, |identity| identity.credential().terms.issued);
        let terms = Terms { issued: next_time(before), ..Terms::default() };
        let pem =
            self.authorities.current.issue_node(node, site, &terms).map_err(|cause| self.error(cause))?;
        private_folder(path.parent().unwrap_or(&self.dir))?;
        let old: String = self.authorities.old.iter().map(Authority::as_for_nodes_only).collect();
        config::save(path, &(self.authorities.with_trusted(pem) + &old + &self.authorities.former))
    }

    /// Writes a new key file for each of these nodes.
    pub fn renew_nodes(&self, nodes: &[NodeId]) -> Result<(), ConfigError> {
        in_parallel(nodes, |&node| {
            let site = self.topology.site(node.site).ok_or_else(|| self.error(format!("no node {node}")))?;
            self.write_node_key(node, &site.name, &self.node_key_file(node))
        })
    }

    /// The step that was interrupted, if any.
    pub fn unfinished_authority_step(&self) -> Result<Option<AuthorityStep>, ConfigError> {
        let path = self.dir.join(STEP);
        let read = || {
            let text = Source::read(&path)?.text;
            let steps = [AuthorityStep::Add, AuthorityStep::Switch, AuthorityStep::Drop];
            steps
                .into_iter()
                .find(|it| it.name() == text.trim())
                .ok_or_else(|| ConfigError::new(&path, "it names no step"))
        };
        path.exists().then(read).transpose()
    }

    pub fn next_authority_step(&self) -> Result<AuthorityStep, ConfigError> {
        Ok(self.unfinished_authority_step()?.unwrap_or(match &self.authorities {
            Authorities { next: Some(_), .. } => AuthorityStep::Switch,
            Authorities { old: Some(_), .. } => AuthorityStep::Drop,
            _ => AuthorityStep::Add,
        }))
    }

    /// Takes [`Self::next_authority_step`], or what is left of it, and writes new key files for all nodes.
    ///
    /// The sites' client files move to the new authority first, so that they can be handed out. The
    /// administrators' follow once the nodes trust it.
    pub fn step_authority(&mut self) -> Result<(), ConfigError> {
        let [current, next, old, begun] = [AUTHORITY, NEXT, OLD, STEP].map(|name| self.dir.join(name));
        let step = self.next_authority_step()?;
        config::save(&begun, step.name())?;
        let files: &[fn(&Path, &str) -> PathBuf] = match step {
            AuthorityStep::Add => {
                if !next.exists() {
                    Authorities::generate(&next)?;
                }
                &[client_file]
            }
            AuthorityStep::Switch => {
                if next.exists() {
                    config::save(&old, &self.authorities.current.to_pem())?;
                    fs::rename(&next, &current).map_err(|error| ConfigError::new(&next, error))?;
                }
                &[admin_file]
            }
            AuthorityStep::Drop => {
                if old.exists() {
                    let dropped: String = self.authorities.old.iter().map(Authority::as_former).collect();
                    config::save(&self.dir.join(FORMER), &(dropped + &self.authorities.former))?;
                    fs::remove_file(&old).map_err(|error| ConfigError::new(&old, error))?;
                }
                &[client_file, admin_file]
            }
        };
        self.authorities = Authorities::load(&self.dir)?;
        for site in self.topology.live_sites() {
            for file in files {
                self.renew_client(site, &file(&self.dir, &site.name))?;
            }
        }
        self.renew_nodes(&Vec::from_iter(self.topology.member_ids()))?;
        fs::remove_file(&begun).map_err(|error| ConfigError::new(&begun, error))
    }

    /// Issues a client file again on the same terms, unless it is gone or revoked.
    fn renew_client(&self, site: &Site, path: &Path) -> Result<(), ConfigError> {
        let Some(ClientConfig { identity, .. }) =
            path.exists().then(|| ClientConfig::load(path)).transpose()?
        else {
            return Ok(());
        };
        let revoked = self.register()?.policy()?.revokes(&identity.peer().subject(), &identity.credential());
        match identity.peer() {
            Peer::Client { principal, admin } if !revoked => {
                self.write_client(site, principal, *admin, identity.credential().terms, path)
            }
            _ => Ok(()),
        }
    }
}
