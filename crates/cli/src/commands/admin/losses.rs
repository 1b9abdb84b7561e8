//! `plait admin declare-lost`.
//!
//! The rest of a retired site's lane, which no other site has published, is only no longer waited for. That changes no
//! view and can be taken back, so it needs no proof. Any other range vanishes from all views, and what waited for it shows.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use plait_model::ranges::LaneRanges;
use plait_model::status::{HeldBack, Missing, Status};
use plait_model::topology::{Lost, ZoneId};
use plait_model::{LaneId, Ranges, Topology};

use super::cluster::Cluster;
use super::zone::Zone;
use super::{Confirm, Place, last_views, proof, salvage};
use crate::commands::status::held_back;
use crate::show;

/// How long a site has to list what it lacks, or to serve once that is given up.
const LISTING: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct DeclareLost {
    #[command(flatten)]
    place: Place,
    /// The lane, as `plait status` shows it
    #[arg(required_unless_present = "unfilled")]
    lane: Option<LaneId>,
    /// Give up all that only retired sites had, where the sites that are left had not filled yet
    #[arg(long, conflicts_with_all = ["lane", "start", "let_in"])]
    unfilled: bool,
    /// Only the missing range that starts here
    #[arg(long, value_name = "OFFSET")]
    start: Option<u64>,
    /// Also show the writes that follow from a retired site's lost ones. They can replace or delete flushed files
    #[arg(long)]
    let_in: bool,
    /// Give them up even if a node that may hold a copy does not answer, or no snapshot can be taken first
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    confirm: Confirm,
}

impl DeclareLost {
    pub async fn run(self) -> Result<()> {
        let mut cluster = Cluster::resume(&self.place.dir).await?;
        // No site may give views until this run has declared another loss.
        if let Err(error) = last_views::resume(&cluster).await {
            eprintln!("plait: {error:#}");
        }
        if !self.unfilled {
            return self.declare_lane(cluster).await;
        }
        cluster.agreed()?;
        let mut is_any_unfilled = false;
        for zone in cluster.zones(None).await {
            if unfilled(&zone).await?.is_some() {
                is_any_unfilled = true;
                let sites = zone.cluster.site_names(zone.id);
                self.confirm
                    .ask(&format!("Declare lost all data of retired sites that has not reached {sites}?"))?;
                release_unfilled(&mut cluster, zone.id, self.force).await?;
            }
        }
        ensure!(
            is_any_unfilled,
            "each container has a site that has filled, or is silent; see `plait status`"
        );
        Ok(())
    }

    fn lane(&self) -> LaneId {
        self.lane.expect("it is required without --unfilled")
    }

    async fn declare_lane(self, mut cluster: Cluster) -> Result<()> {
        let lane = self.lane();
        let (mut topology, mut zone, mut statuses) = (cluster.agreed()?, ZoneId::DEFAULT, Vec::new());
        for candidate in cluster.zones(None).await {
            if self.listed(&statuses, |_| true).is_empty() {
                (zone, statuses) = (candidate.id, candidate.statuses().await?);
            }
        }
        let listed = self.listed(&statuses, |_| true);
        if listed.is_empty() {
            for zone in cluster.zones(None).await {
                if zone.topology.lost.iter().any(|lost| self.has_declared(lost)) {
                    show::line(format_args!("that range of lane {lane} is declared lost already"))?;
                    return salvage::resume(&zone).await;
                }
            }
        }
        ensure!(
            !listed.is_empty(),
            "no site reports such a range of lane {lane} as missing; see `plait status`"
        );
        let author = topology.zone_topology(zone).node_name(lane.author());
        for range in listed.iter() {
            show::line(format_args!(
                "a site finds no copy of {range:?} of lane {lane}, which {author} wrote"
            ))?;
        }
        describe_silence(&statuses)?;
        let vanishing = self.listed(&statuses, |gap| self.let_in || !gap.unpublished);
        let lost = match vanishing.is_empty() {
            true => Vec::new(),
            false => self.prove(&mut cluster, zone, &statuses, &vanishing).await?,
        };
        let was_shown = lost.iter().any(|it| it.time != Lost::NEVER_SHOWN);
        let ends = vanishing != listed;
        let (all_lost, ended) = losses_of(&mut topology, zone);
        all_lost.extend(lost.iter().cloned());
        ended.retain(|&it| it != lane || !self.let_in);
        ended.extend(ends.then_some(lane));
        cluster.change(topology).await?;

        let lost: LaneRanges = lost.into_iter().map(|lost| (lane, lost.range)).collect();
        if lost.of(lane).bytes() < vanishing.bytes() {
            show::line("some node has a copy of a part of that, which stays")?;
        }
        if !lost.is_empty() {
            show::line(format_args!("declared {} of lane {lane} lost", proof::size(&lost)))?;
        }
        last_views::resume(&cluster).await?;
        // A file may lack bytes of several lanes.
        let is_settled = |gap: &Missing| {
            gap.unpublished || (gap.lane == lane.to_string() && listed.covers(&(gap.from..gap.to)))
        };
        if was_shown && statuses.iter().flat_map(|status| &status.missing).all(is_settled) {
            salvage::run(&cluster.zone(zone).await).await;
        }
        if ends { self.describe_end(&statuses) } else { Ok(()) }
    }

    /// Whether an earlier run of this command, which may have been cut short, had files to salvage for `lost`.
    fn has_declared(&self, lost: &Lost) -> bool {
        lost.lane == self.lane()
            && lost.time != Lost::NEVER_SHOWN
            && self.start.is_none_or(|start| lost.range.contains(&start))
    }

    /// What the sites list of the lane, of the kind that `is_meant`.
    fn listed(&self, statuses: &[Status], is_meant: impl Fn(&Missing) -> bool) -> Ranges {
        let lane = self.lane().to_string();
        let gaps = statuses.iter().flat_map(Status::absent).filter(|gap| gap.lane == lane && is_meant(gap));
        gaps.filter(|gap| self.start.is_none_or(|start| start == gap.from))
            .map(|gap| gap.from..gap.to)
            .collect()
    }

    fn waiting<'a>(&self, status: &'a Status) -> Vec<&'a HeldBack> {
        let lane = self.lane().to_string();
        status.held_back.iter().chain(&status.stranded).filter(|log| log.awaits(&lane)).collect()
    }

    /// Asks the operator, and then every node. Gives the parts of `ranges` that none has.
    async fn prove(
        &self,
        cluster: &mut Cluster,
        zone: ZoneId,
        statuses: &[Status],
        ranges: &Ranges,
    ) -> Result<Vec<Lost>> {
        for status in statuses {
            match self.waiting(status) {
                logs if logs.is_empty() => {
                    show::line(format_args!("no log at {} waits for this lane", status.site))?
                }
                logs => show::line(format_args!(
                    "{} logs at {} wait for this lane, and would appear without what they read from it:\n{}",
                    logs.len(),
                    status.site,
                    held_back(logs.into_iter())
                ))?,
            }
        }
        self.confirm.ask(&format!(
            "Declare {} lost? Reads, flushes and sessions that need it will fail.",
            ByteSize(ranges.bytes())
        ))?;
        if !self.confirm.yes {
            cluster.reach().await?;
            cluster.agreed()?;
        }
        let zone = &cluster.zone(zone).await;
        let lost = proof::loss(
            &cluster.main(),
            zone,
            ranges.iter().map(|range| (self.lane(), range)).collect(),
            self.force,
        )
        .await?;
        last_views::keep(zone, &lost, self.force).await?;
        Ok(lost)
    }

    fn describe_end(&self, statuses: &[Status]) -> Result<()> {
        let (lane, dir) = (self.lane(), self.place.dir.display());
        show::line(format_args!(
            "lane {lane} has ended: no site waits for its rest, which none has published, and no file has changed"
        ))?;
        for status in statuses {
            let logs = self.waiting(status);
            if !logs.is_empty() {
                show::line(format_args!(
                    "{} logs at {} stay hidden, with all that follows from them:\n{}",
                    logs.len(),
                    status.site,
                    held_back(logs.into_iter())
                ))?;
            }
        }
        let logs = statuses.iter().flat_map(|status| status.held_back.iter().chain(&status.stranded));
        let containers: BTreeSet<_> = logs.filter_map(|log| log.container.as_deref()).collect();
        let containers = match Vec::from_iter(containers).join(", ") {
            none if none.is_empty() => none,
            names => format!(" (here: {names})"),
        };
        show::line(format_args!(
            "What follows from that rest is kept. There are two ways on:\n  \
             copy out what you need: `plait lost CONTAINER` lists it{containers}\n  \
             or show it all, though it can replace or delete flushed files: `plait admin declare-lost {dir} {lane} --let-in`"
        ))
    }
}

fn losses_of(topology: &mut Topology, zone: ZoneId) -> (&mut Vec<Lost>, &mut BTreeSet<LaneId>) {
    if !zone.is_placed() {
        return (&mut topology.lost, &mut topology.ended);
    }
    let placed = topology.zone_mut(zone).expect("a site has answered for it");
    (&mut placed.lost, &mut placed.ended)
}

/// The sites' statuses, if each of them answers and is still filling.
pub async fn unfilled(zone: &Zone) -> Result<Option<Vec<Status>>> {
    let statuses = zone.statuses().await?;
    let have_all_answered = statuses.len() >= zone.topology.live_sites().count().max(1);
    Ok((have_all_answered && statuses.iter().all(|status| status.floor.unreached)).then_some(statuses))
}

/// Gives up what only retired sites had, until a site serves.
async fn release_unfilled(cluster: &mut Cluster, id: ZoneId, force: bool) -> Result<()> {
    let mut deadline = Instant::now() + LISTING;
    loop {
        let zone = cluster.zone(id).await;
        let Some(statuses) = unfilled(&zone).await? else { return Ok(()) };
        ensure!(Instant::now() < deadline, "`plait status` lists what it waits for");
        let listed = statuses.iter().flat_map(|status| &status.missing);
        let listed: LaneRanges = listed
            .filter_map(|gap| Some((gap.lane.parse::<LaneId>().ok()?, gap.from..gap.to)))
            .filter(|(lane, _)| zone.topology.is_retired(lane.author().site))
            .filter(|(lane, range)| zone.topology.lost_at(*lane, range.start).is_none())
            .collect();
        if !listed.is_empty() {
            let (lost, mut topology) =
                (proof::loss(&cluster.main(), &zone, listed, force).await?, cluster.written().clone());
            let size = proof::size(&lost.iter().map(|it| (it.lane, it.range.clone())).collect());
            last_views::keep(&zone, &lost, force).await?;
            losses_of(&mut topology, id).0.extend(lost);
            cluster.change(topology).await?;
            show::line(format_args!(
                "declared {size} lost, which never reached {}",
                zone.cluster.site_names(id)
            ))?;
            last_views::resume(cluster).await?;
            deadline = Instant::now() + LISTING;
        }
        tokio::time::sleep(POLL).await;
    }
}

fn describe_silence(statuses: &[Status]) -> Result<()> {
    for status in statuses {
        let down = status.nodes.iter().filter(|node| !node.up).map(|node| &node.name);
        for absent in down.chain(status.links.iter().filter(|link| !link.reachable).map(|link| &link.site)) {
            show::line(format_args!("{} does not hear {absent}, which may still hold a copy", status.site))?;
        }
    }
    Ok(())
}
