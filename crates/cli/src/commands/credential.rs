//! `plait credential`: a client file with credentials of its own.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use plait_model::access::{Right, Terms};
use plait_model::history::times::{self, parse_duration};
use plait_model::{Container, Time};
use plait_net::deploy::{self, Deployment};

use crate::remote::parse_container;
use crate::show;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("scope").required(true).multiple(true).args(["read", "write", "write_all", "admin"]))]
pub struct Credential {
    /// The deployment directory
    dir: PathBuf,
    /// The site that the client uses
    site: String,
    /// Who the client is
    name: String,
    /// Allow reading these containers
    #[arg(long, value_name = "CONTAINER,...", value_delimiter = ',', value_parser = parse_container)]
    read: Vec<Container>,
    /// Allow reading and writing these containers
    #[arg(long, value_name = "CONTAINER,...", value_delimiter = ',', value_parser = parse_container)]
    write: Vec<Container>,
    /// Allow reading and writing every container
    #[arg(long, conflicts_with_all = ["read", "write"])]
    write_all: bool,
    /// Allow administrative commands, and every container
    #[arg(long, conflicts_with_all = ["read", "write"])]
    admin: bool,
    /// When they stop working: a time from now such as 90d, or one such as 2030-06-30T12:00:00, in UTC unless it has a zone
    #[arg(long, value_name = "WHEN", value_parser = parse_expiry)]
    expires: Option<Time>,
    /// Where to write it [default: DIR/SITE.NAME.toml]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

fn parse_expiry(text: &str) -> Result<Time, String> {
    let now = SystemTime::now();
    let from_now = parse_duration(text).ok().and_then(|wait| now.checked_add(wait));
    let date = ["", "Z", "T00:00:00Z"].iter().find_map(|rest| times::parse(&format!("{text}{rest}"), 0).ok());
    let when = from_now.or(date.map(|date| UNIX_EPOCH + Duration::from_nanos(date)));
    let when = when.ok_or(
        "give a time from now such as 90d, or a date such as 2030-06-30T12:00:00, up to the year 2261",
    )?;
    let since_epoch =
        when.duration_since(UNIX_EPOCH).ok().filter(|_| when > now).ok_or("that time has passed")?;
    Ok(i64::try_from(since_epoch.as_nanos()).map_err(|_| "the latest year is 2261")? as Time)
}

impl Credential {
    pub fn issue(self) -> Result<()> {
        let Self { dir, site, name, read, write, write_all, admin, expires, output } = self;
        let path = output.unwrap_or_else(|| deploy::client_file(&dir, &format!("{site}.{name}")));
        ensure!(
            !path.exists(),
            "{} exists already; move it away, or name another file with --output",
            path.display()
        );
        let grants = [(read, Right::Read), (write, Right::Write)]
            .into_iter()
            .flat_map(|(containers, right)| containers.into_iter().map(move |container| (container, right)));
        let grants = (!write_all && !admin).then(|| grants.collect::<BTreeMap<_, _>>());
        Deployment::open(&dir)?.issue(&site, &name, admin, Terms { issued: 0, expires, grants }, &path)?;
        show::line(path.display())
    }
}
