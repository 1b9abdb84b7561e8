//! A node's file.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use plait_model::history::times::parse_duration;
use plait_model::{NodeId, Topology};
use serde::{Deserialize, Deserializer, Serialize};
use toml::Spanned;

use super::file::{Kind, save_toml, unplaced};
use super::{Address, ConfigError, Source, load_topology, parse_size};
use crate::tls::{Identity, Peer, parse_node};

/// Just under "1M", which is a month and is often meant as a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(30 * 86_400);

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub id: NodeId,
    pub bind: SocketAddr,
    pub data: PathBuf,
    pub topology: Topology,
    pub identity: Identity,
    /// Where `identity` was read from.
    pub key_file: PathBuf,
    /// The folder of the audit log.
    pub audit: PathBuf,
    /// The most bytes that it may hold.
    pub audit_limit: Option<u64>,
    /// Where to dial particular nodes, in place of their addresses in the topology.
    pub routes: BTreeMap<NodeId, String>,
    pub threads: Option<usize>,
    /// The most bytes that `data` may hold.
    pub space_limit: Option<u64>,
    /// How long a node may be silent before its copies are made again elsewhere.
    pub repair_after: Option<Duration>,
    /// How long a view stays readable, and deleted data stored.
    pub retention: Option<Duration>,
    /// How long replaced and deleted versions stay beyond that.
    pub history: Duration,
}

const HISTORY: Duration = Duration::from_secs(86_400);
const LONGEST_HISTORY: Duration = Duration::from_secs(3653 * 86_400);

/// A node's file as it is written, for programs that edit one.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    name: Spanned<String>,
    #[serde(deserialize_with = "listening_address")]
    pub bind: SocketAddr,
    pub data: PathBuf,
    topology: PathBuf,
    credentials: Spanned<PathBuf>,
    pub threads: Option<NonZeroU16>,
    space_limit: Option<Spanned<String>>,
    repair_after: Option<Spanned<String>>,
    audit: Option<PathBuf>,
    audit_limit: Option<Spanned<String>>,
    retention: Option<Spanned<String>>,
    history: Option<Spanned<toml::Value>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    routes: BTreeMap<String, Spanned<Address>>,
}

fn listening_address<'de, D: Deserializer<'de>>(from: D) -> Result<SocketAddr, D::Error> {
    let cause = "`bind` is a socket address in numbers, such as \"[::]:7400\" for every interface";
    String::deserialize(from)?.parse().map_err(|_| serde::de::Error::custom(cause))
}

/// Parses a retention window. A shorter one would pass before a session could lease its view.
pub fn parse_retention(text: &str) -> Result<Duration, String> {
    let allowed = |window: &Duration| (Duration::from_secs(1)..=LONGEST_WAIT).contains(window);
    let window = parse_duration(text).ok().filter(allowed);
    window.ok_or_else(|| format!("{text:?} is not a duration such as \"10m\", from 1 second to 30 days"))
}

/// Parses a length of history. Zero turns it off.
pub fn parse_history(text: &str) -> Result<Duration, String> {
    let length = if text == "0" { Some(Duration::ZERO) } else { parse_duration(text).ok() };
    length
        .filter(|length| *length <= LONGEST_HISTORY)
        .ok_or_else(|| format!("{text:?} is not 0, or a duration such as \"1day\" of up to 10 years"))
}

/// Parses how long to wait before a repair.
pub fn parse_wait(text: &str) -> Result<Duration, String> {
    let wait = parse_duration(text).ok().filter(|&wait| wait <= LONGEST_WAIT);
    wait.ok_or_else(|| format!("{text:?} is not a duration such as \"10m\", of 30 days at most"))
}

/// Refuses a folder that a node would make under a name that was meant for a shell.
pub fn check_folder(folder: &Path) -> Result<(), String> {
    let text = folder.to_string_lossy();
    match text.starts_with('~') || text.contains('$') {
        true => Err(format!(
            "is {text:?}, and only a shell expands ~ and $: give the whole path, as the node sees it"
        )),
        false => Ok(()),
    }
}

impl NodeConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let source = Source::read(path)?;
        let file: NodeFile = source.parse_as(Kind::Node)?;
        let topology = load_topology(&source.beside(&file.topology))?;
        let unknown = |name: &str| format!("{} has no node {name:?}", file.topology.display());
        let name = file.name.as_ref();
        let id = topology.node_named(name).ok_or_else(|| source.error_at(&file.name, unknown(name)))?;
        if topology.member(id).is_none() {
            return Err(source.error_at(&file.name, format!("{name} has been removed from the cluster")));
        }

        let pem = source.beside(file.credentials.as_ref());
        let identity = Identity::load(&pem)?;
        if *identity.peer() != Peer::Node(id) {
            let cause = format!("these are the credentials of {}, not of {name}", identity.peer());
            return Err(source.error_at(&file.credentials, cause));
        }

        let route = |(name, address): (&String, &Spanned<Address>)| {
            let node = topology.node_named(name).or_else(|| parse_node(name));
            Ok((
                node.ok_or_else(|| source.error_at(address, unknown(name)))?,
                address.as_ref().clone().into(),
            ))
        };
        let size = |text: Spanned<String>| match text.as_ref().trim().parse::<f64>() {
            Ok(_) => Err(source.error_at(&text, "a size needs a unit, as in \"2GiB\"")),
            Err(_) => match parse_size(text.as_ref()).map_err(|e| source.error_at(&text, e))? {
                bytes @ NodeFile::LEAST_LIMIT.. => Ok(bytes),
                bytes => Err(source
                    .error_at(&text, format!("that is only {bytes} bytes; give a size such as \"2GiB\""))),
            },
        };
        let duration =
            |text: Spanned<String>| parse_wait(text.as_ref()).map_err(|e| source.error_at(&text, e));
        let retention =
            |text: Spanned<String>| parse_retention(text.as_ref()).map_err(|e| source.error_at(&text, e));
        let history = |value: Spanned<toml::Value>| {
            let text = value.as_ref().as_str().map_or_else(|| value.as_ref().to_string(), Into::into);
            parse_history(&text).map_err(|e| source.error_at(&value, e))
        };
        for (key, folder) in [("data", Some(&file.data)), ("audit", file.audit.as_ref())] {
            // A node that has run keeps its folder, whatever that is called.
            if let Some(folder) = folder.filter(|folder| !source.beside(folder).exists()) {
                check_folder(folder).map_err(|cause| ConfigError::new(path, format!("`{key}` {cause}")))?;
            }
        }
        Ok(Self {
            id,
            bind: file.bind,
            data: source.beside(&file.data),
            identity,
            key_file: pem,
            audit: source.beside(&file.audit.unwrap_or_else(|| file.data.join("audit"))),
            audit_limit: file.audit_limit.map(size).transpose()?,
            routes: file.routes.iter().map(route).collect::<Result<_, _>>()?,
            threads: file.threads.map(|threads| threads.get().into()),
            space_limit: file.space_limit.map(size).transpose()?,
            repair_after: file.repair_after.map(duration).transpose()?,
            retention: file.retention.map(retention).transpose()?,
            history: file.history.map(history).transpose()?.unwrap_or(HISTORY),
            topology,
        })
    }
}

impl NodeFile {
    /// A smaller limit on space or on the audit log is a slip in its unit.
    pub const LEAST_LIMIT: u64 = 64 << 10;
    pub(crate) const TOPOLOGY: &str = "topology.toml";
    pub(crate) const CREDENTIALS: &str = "node.pem";

    /// A node that listens on every interface, unless its address is a loopback one.
    pub(crate) fn new(name: String, address: &Address) -> Self {
        let ip: IpAddr = match address.host().trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if address.host() == "localhost" => Ipv4Addr::LOCALHOST.into(),
            // A name may have addresses of either family.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        Self {
            name: unplaced(name),
            bind: SocketAddr::new(ip, address.port()),
            data: "data".into(),
            topology: Self::TOPOLOGY.into(),
            credentials: unplaced(Self::CREDENTIALS.into()),
            threads: None,
            space_limit: None,
            repair_after: None,
            audit: None,
            audit_limit: None,
            retention: None,
            history: None,
            routes: BTreeMap::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Source::read(path)?.parse()
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        save_toml(path, "A Plait node. Relative paths start at this file's folder.", self)
    }

    pub fn set_space_limit(&mut self, bytes: u64) {
        let exact = |&(shift, _): &(u32, &str)| bytes.trailing_zeros() >= shift;
        let (shift, unit) = [(30, "GiB"), (20, "MiB")].into_iter().find(exact).unwrap_or((0, "B"));
        self.space_limit = Some(unplaced(format!("{}{unit}", bytes >> shift)));
    }

    pub fn set_repair_after(&mut self, wait: Duration) {
        self.repair_after = Some(unplaced(humantime::format_duration(wait).to_string()));
    }

    pub fn set_retention(&mut self, window: Duration) {
        self.retention = Some(unplaced(humantime::format_duration(window).to_string()));
    }

    pub fn set_history(&mut self, length: Duration) {
        self.history = Some(unplaced(humantime::format_duration(length).to_string().into()));
    }

    /// Sets where to dial other nodes. A node that has yet to join is named by its id, such as `2.5`.
    pub fn set_routes(&mut self, routes: impl IntoIterator<Item = (String, Address)>) {
        self.routes = routes.into_iter().map(|(name, address)| (name, unplaced(address))).collect();
    }
}
