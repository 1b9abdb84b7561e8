//! `plait health`: whether a job can use the site now, as an exit code.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use plait_client::{Error, Options, Past, Session};
use plait_model::status::{Placed, Status};
use plait_model::topology::MemberState;
use plait_model::{ShardId, Topology};
use plait_net::config::ClientConfig;
use tokio::time::{Instant, sleep, timeout};

use crate::remote::{ANY_CONTAINER, parse_time};
use crate::show;

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A node that knows a call to be hopeless says so within this time.
const REFUSES_IN: Duration = Duration::from_secs(2);
const START: &str =
    "Start each node that is down. If one is gone for good, run `plait admin remove DIR NODE`.";
const DECLARE: &str = "Bring back a node or a disk that has the data. If none is left, run `plait admin declare-lost DIR LANE`.";
/// A power cut can leave such a gap and must need no operator, so this fails no check.
const GAP: &str = "writes that may be acknowledged lie behind a gap in their lane";
const REACH: &str =
    "Check the link and that site's nodes. If it is gone for good, run `plait admin retire DIR SITE`.";
const WAIT: &str = "Wait: the site mends this by itself.";
const CLOSED: &str = "a `plait admin place` or `retire` has closed it to writes; if that was killed, `plait admin apply` opens it";

#[derive(clap::Args)]
pub struct Health {
    /// Fail on warnings too: a node or a link that is down, or data that is short of copies
    #[arg(long)]
    strict: bool,
    /// Do not warn that this node is down; may be repeated
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    /// Fail unless this node is up
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Fail if another site's writes may take longer than this to show here
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    max_lag: Option<Duration>,
    /// Check again until it passes, for at most this long
    #[arg(long, value_name = "TIME", default_value = "0", value_parser = parse_time)]
    wait: Duration,
    /// How long the site has for each answer
    #[arg(long, value_name = "TIME", default_value = "10", value_parser = parse_time)]
    timeout: Duration,
}

#[derive(Debug)]
pub struct Problem {
    pub what: String,
    /// Empty if `what` has it.
    pub remedy: &'static str,
}

impl Problem {
    pub fn new(what: impl Into<String>, remedy: &'static str) -> Self {
        Self { what: what.into(), remedy }
    }
}

/// The worst come first.
pub fn problems(status: &Status, topology: &Topology) -> impl Iterator<Item = Problem> {
    let hidden = hidden_writes(status, topology).map(|what| Problem::new(what, ""));
    failures(status, topology).into_iter().chain(hidden).chain(warnings(status, topology, &[]))
}

/// Says that a problem is that of some placed containers.
pub fn of_placed(Placed { placement, containers, .. }: &Placed, what: &str) -> String {
    let name = if containers.is_empty() { format!("placement {placement}") } else { containers.join(", ") };
    format!("for {name}, {what}")
}

fn texts(problems: Vec<Problem>) -> Vec<String> {
    problems.into_iter().map(|problem| problem.what).collect()
}

#[derive(Debug, Default)]
struct Findings {
    failures: Vec<String>,
    warnings: Vec<String>,
}

impl Findings {
    /// Adds those about placed containers that do not hold for the others too.
    fn add(&mut self, other: Findings, placed: &Placed) {
        for (own, mut theirs) in [(&mut self.failures, other.failures), (&mut self.warnings, other.warnings)]
        {
            theirs.retain(|it| !own.contains(it));
            own.extend(theirs.iter().map(|it| of_placed(placed, it)));
        }
    }
}

impl Health {
    pub async fn run(&self, config: &ClientConfig) -> Result<()> {
        let began = Instant::now();
        let Findings { failures, warnings } = loop {
            let (mut findings, placed) = self.examine(config, Past::default()).await?;
            let zones =
                try_join_all(placed.iter().map(|it| self.examine(config, Past::in_zone(it.placement))))
                    .await?;
            placed.iter().zip(zones).for_each(|(placed, (theirs, _))| findings.add(theirs, placed));
            if findings.failures.is_empty() || began.elapsed() >= self.wait {
                break findings;
            }
            sleep(RETRY_AFTER).await;
        };
        let site = &config.site;
        ensure!(failures.is_empty(), "{site} is unhealthy: {}", [failures, warnings].concat().join("; "));
        match &warnings[..] {
            [] => show::line(format_args!("{site} is healthy")),
            _ => show::line(format_args!("{site} serves, with warnings: {}", warnings.join("; "))),
        }
    }

    /// Judges the zone that a session with this past opens in, and gives the site's other zones.
    async fn examine(&self, config: &ClientConfig, past: Past) -> Result<(Findings, Vec<Placed>)> {
        match self.ask(config, past).await {
            Ok((status, topology, is_stuck)) => Ok((
                self.judge(&status, &topology, is_stuck)?,
                status.placed.into_iter().filter(|it| it.is_here).collect(),
            )),
            Err(Error::Unavailable(why)) => {
                Ok((Findings { failures: vec![why], ..Findings::default() }, Vec::new()))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Also says whether the site has stopped waiting for nodes that may hide a write.
    async fn ask(&self, config: &ClientConfig, past: Past) -> Result<(Status, Topology, bool), Error> {
        let options = Options { timeout: self.timeout, past, ..Options::default() };
        let session = Session::connect_with(config, ANY_CONTAINER, options).await?;
        let (mut status, topology) = futures::try_join!(session.status(), session.topology())?;
        session.find_old_copies(&mut status).await;
        let is_stuck = status.publishing
            && !status.hiding.is_empty()
            && matches!(timeout(REFUSES_IN, session.await_site()).await, Ok(Err(Error::Unavailable(_))));
        Ok((status, topology, is_stuck))
    }

    fn judge(&self, status: &Status, topology: &Topology, is_stuck: bool) -> Result<Findings> {
        let mut findings = Findings {
            failures: texts(failures(status, topology)),
            warnings: texts(warnings(status, topology, &self.without)),
        };
        let kind = if is_stuck { &mut findings.failures } else { &mut findings.warnings };
        kind.extend(hidden_writes(status, topology));
        let old = status.placed.iter().filter(|it| it.has_old_copies).flat_map(|it| &it.containers);
        findings.warnings.extend(listed("keeps old copies of", old.collect()));
        for name in &self.without {
            ensure!(
                status.nodes.iter().any(|node| node.name == *name),
                "{} has no node {name:?}",
                status.site
            );
        }
        if let Some(name) = &self.node {
            match status.nodes.iter().find(|node| node.name == *name) {
                Some(node) if node.up => {}
                Some(_) => findings.failures.push(format!("{name} is down")),
                None => anyhow::bail!("{} has no node {name:?}", status.site),
            }
        }
        for (link, most) in status.links.iter().filter_map(|link| Some((link, self.max_lag?))) {
            if link.lag_s.is_none_or(|lag| lag > most.as_secs_f64()) {
                let lag = link.lag_s.map_or("unknown".into(), |lag| format!("{lag:.1} s"));
                findings.failures.push(format!("the lag behind {} is {lag}", link.site));
            }
        }
        if self.strict {
            findings.failures.extend(findings.warnings.extract_if(.., |it| it != GAP));
        }
        Ok(findings)
    }
}

fn writable_machines(status: &Status, topology: &Topology) -> usize {
    let writable =
        status.nodes.iter().filter(|node| node.up && node.has_room && node.state == MemberState::Active);
    let machines =
        writable.filter_map(|node| Some(&topology.member(topology.node_named(&node.name)?)?.machine));
    machines.collect::<BTreeSet<_>>().len()
}

/// What keeps a job at this site from writing or from reading.
fn failures(status: &Status, topology: &Topology) -> Vec<Problem> {
    if let Some(waiting) = status.waiting {
        return vec![Problem::new(format!("it gives no views: {waiting}"), "")];
    } else if topology.site_named(&status.site).is_some_and(|site| topology.closed.contains(&site.id)) {
        return vec![Problem::new(CLOSED, "")];
    } else if !status.publishing {
        return vec![Problem::new("it publishes no cuts, which takes a majority of its nodes", START)];
    }
    let up = || status.nodes.iter().filter(|node| node.up);
    // While the index is split anew, either layout will do.
    let ready: BTreeSet<ShardId> =
        up().flat_map(|node| &node.ready_shards).flat_map(|it| it.parse()).collect();
    let is_whole = |shard: &ShardId| ShardId::all(shard.of).all(|other| ready.contains(&other));
    let checks = [
        (
            writable_machines(status, topology) < 2,
            "fewer than two machines can take writes",
            "Start more nodes, or make room on their disks.",
        ),
        (!ready.iter().any(is_whole), "part of its index has no ready replica", START),
        (
            status.floor.unreached,
            "it serves no reads until it has the cluster's older data, or that is declared lost",
            "Wait for a site that has it. If all those are retired, run `plait admin declare-lost DIR --unfilled`.",
        ),
    ];
    checks.into_iter().filter(|check| check.0).map(|check| Problem::new(check.1, check.2)).collect()
}

/// What fails while silent nodes may hide a write, and how to end that.
fn hidden_writes(status: &Status, topology: &Topology) -> Option<String> {
    let nodes = listed("may hold the only copy of a write", status.hiding.iter().collect())?;
    let hiding: Vec<_> = status.hiding.iter().filter_map(|name| topology.node_named(name)).collect();
    let cure = topology.site_named(&status.site)?.cure(&hiding);
    Some(format!("locks, new names and `plait flush` fail while a silent node {nodes} ({cure})"))
}

fn warnings(status: &Status, topology: &Topology, without: &[String]) -> Vec<Problem> {
    let draining = status.nodes.iter().filter(|node| node.state == MemberState::Draining);
    let has_none_to_spare = writable_machines(status, topology) < 3;
    let down =
        status.nodes.iter().filter(|node| !node.up && !without.contains(&node.name)).map(|node| &node.name);
    let full = status.nodes.iter().filter(|node| node.up && !node.has_room).map(|node| &node.name);
    let silent = status.links.iter().filter(|link| !link.reachable).map(|link| &link.site);
    let (short, gone) =
        (status.short_of_copies_bytes, status.gone_bytes.saturating_sub(status.declared_bytes));
    let started = status.nodes.iter().filter(|node| node.up && node.in_doubt).map(|node| &node.name);
    let is_cut_off =
        !status.links.is_empty() && status.links.iter().all(|link| !link.reachable || link.lacks_majority);
    let deaf = status.links.iter().filter(|link| link.is_one_way).map(|link| &link.site);
    let is_unheard = deaf.clone().next().is_some()
        && status.links.iter().all(|link| !link.reachable || link.lacks_majority || link.is_one_way);
    let weak = Vec::from_iter(status.links.iter().filter(|link| link.lacks_majority).map(|link| &link.site));
    let which = if weak.is_empty() { "" } else { " with a majority" };
    let warnings = [
        (listed("down", down.collect()), START),
        (
            listed("silent since another site restarted or was retired", status.unheard.iter().collect()),
            START,
        ),
        (listed("just started", started.collect()), WAIT),
        (
            listed("full", full.collect()),
            "Find what to delete with `plait du`, or add a node with `plait grow`.",
        ),
        (
            listed("draining", draining.map(|node| &node.name).collect()).filter(|_| has_none_to_spare),
            "Add a node, or run `plait admin undrain DIR NODE`.",
        ),
        (listed("not heard", silent.collect()), REACH),
        (listed("does not hear this site", deaf.collect()), REACH),
        (listed("without a majority", weak), START),
        (is_unheard.then(|| format!("flushes fail until another site{which} hears it")), REACH),
        (is_cut_off.then(|| format!("flushes fail until it hears another site{which}")), REACH),
        ((short > 0).then(|| format!("{} short of copies", ByteSize(short))), WAIT),
        ((!status.index_complete).then(|| "the index is short of replicas".into()), WAIT),
        ((!status.missing.is_empty()).then(|| "no node in reach holds some of the data".into()), DECLARE),
        ((!status.gaps.is_empty()).then(|| GAP.into()), DECLARE),
        ((gone > 0).then(|| format!("{} of files are on no disk", ByteSize(gone))), DECLARE),
    ];
    warnings.into_iter().filter_map(|(what, remedy)| Some(Problem::new(what?, remedy))).collect()
}

fn listed(what: &str, names: Vec<&String>) -> Option<String> {
    let first = names.iter().take(4).map(|name| name.as_str()).collect::<Vec<_>>().join(", ");
    match names.len() {
        0 => None,
        1..=4 => Some(format!("{what}: {first}")),
        all => Some(format!("{what}: {first} and {} more", all - 4)),
    }
}

#[cfg(test)]
mod tests {
    use plait_model::topology::{Member, Site};

    use super::super::tests::healthy;
    use super::*;

    fn on_machines(machines: [&str; 3]) -> Topology {
        let member = |(number, machine): (u16, &str)| Member {
            number,
            address: String::new(),
            machine: machine.into(),
            state: MemberState::Active,
        };
        let (id, name, nodes) =
            (plait_model::SiteId(0), "arden".into(), (0..).zip(machines).map(member).collect());
        let site = Site { id, name, nodes, shards: 2, remote_copies: 2, retired: false };
        Topology { sites: vec![site], ..Topology::default() }
    }

    #[test]
    fn two_nodes_with_room_on_one_machine_cannot_take_writes() {
        let mut status = healthy(3);
        status.nodes[2].has_room = false;
        assert!(failures(&status, &on_machines(["a", "b", "c"])).is_empty());
        assert_eq!(
            texts(failures(&status, &on_machines(["a", "a", "c"]))),
            ["fewer than two machines can take writes"]
        );
    }

    #[test]
    fn one_silent_machine_takes_a_vouch_and_two_a_removal() {
        let hiding = vec!["arden-1".into(), "arden-2".into()];
        let status = Status { site: "arden".into(), hiding, ..healthy(3) };
        let said = |machines| hidden_writes(&status, &on_machines(machines)).unwrap();
        assert!(said(["a", "b", "b"]).contains("`plait admin vouch DIR arden`"));
        assert!(said(["a", "b", "c"]).contains("`plait admin remove DIR arden-1 --force`"));
        assert_eq!(hidden_writes(&healthy(3), &on_machines(["a", "b", "c"])), None);
    }

    #[test]
    fn bytes_that_are_declared_lost_raise_no_warning() {
        let warns = |declared_bytes| {
            let status = Status { gone_bytes: 9, declared_bytes, ..healthy(3) };
            warnings(&status, &on_machines(["a", "b", "c"]), &[])
                .iter()
                .any(|it| it.what.contains("on no disk"))
        };
        assert!(warns(8) && !warns(9));
    }

    #[test]
    fn a_last_copy_behind_a_gap_raises_a_warning() {
        let gap = plait_model::status::Missing { lane: "lane".into(), from: 0, to: 9, unpublished: false };
        let status = Status { gaps: vec![gap], ..healthy(3) };
        let said = texts(warnings(&status, &on_machines(["a", "b", "c"]), &[]));
        assert!(said.iter().any(|it| it.contains("behind a gap")), "{said:?}");
    }

    #[test]
    fn every_shard_of_some_layout_needs_a_replica_that_is_up() {
        let (mut status, topology) = (healthy(3), on_machines(["a", "b", "c"]));
        status.nodes.iter_mut().for_each(|node| node.ready_shards = vec!["0-of-2".into(), "1-of-3".into()]);
        status.nodes[2].ready_shards.push("1-of-2".into());
        assert!(failures(&status, &topology).is_empty());
        status.nodes[2].up = false;
        assert_eq!(texts(failures(&status, &topology)), ["part of its index has no ready replica"]);
    }
}
