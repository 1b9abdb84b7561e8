//! The machines that an operator lists.

use std::path::Path;

use crate::config::{Address, ConfigError, Source};

pub const DEFAULT_PORT: u16 = 7400;

/// A node to be added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub site: String,
    pub address: Address,
    /// Which nodes share a machine. The address's host if absent.
    pub machine: Option<String>,
}

impl Host {
    /// Reads lines of `SITE HOST[:PORT] [MACHINE]`. A `#` starts a comment.
    pub fn load_list(path: &Path, port: u16) -> Result<Vec<Self>, ConfigError> {
        let mut hosts = Vec::new();
        for (line, text) in (1..).zip(Source::read(path)?.text.lines().flat_map(|line| line.split('\r'))) {
            let error = |cause: &str| ConfigError { line: Some(line), ..ConfigError::new(path, cause) };
            let text = text.split_once('#').map_or(text, |(text, _)| text);
            let (site, address, machine) = match text.split_whitespace().collect::<Vec<_>>()[..] {
                [] => continue,
                [site, address] => (site, address, None),
                [_, host, port] if !host.contains(':') && port.parse::<u16>().is_ok() => {
                    return Err(error("write a port as HOST:PORT, and put a letter in a machine's label"));
                }
                [_, _, word] if !word.chars().all(|c| c.is_alphanumeric() || "-._".contains(c)) => {
                    return Err(error(&format!(
                        "{word:?} is not a machine's label, which has letters, digits and \"-._\"; \
                         a line is SITE HOST[:PORT] [MACHINE]"
                    )));
                }
                [site, address, machine] => (site, address, Some(machine.to_lowercase())),
                _ => return Err(error("expected SITE HOST[:PORT] [MACHINE]")),
            };
            let address = Address::with_default_port(address, port).map_err(|cause| error(&cause))?;
            hosts.push(Self { site: site.into(), address, machine });
        }
        if hosts.is_empty() { Err(ConfigError::new(path, "it lists no hosts")) } else { Ok(hosts) }
    }

    /// Parses `SITE=HOST[:PORT],HOST[:PORT],...`.
    pub fn parse_site(text: &str, port: u16) -> Result<Vec<Self>, String> {
        let (site, hosts) =
            text.split_once('=').ok_or_else(|| format!("{text:?} is not SITE=HOST,HOST,..."))?;
        let host = |host: &str| {
            let address = Address::with_default_port(host.trim(), port)?;
            Ok(Self { site: site.into(), address, machine: None })
        };
        hosts.split(',').map(host).collect()
    }
}
