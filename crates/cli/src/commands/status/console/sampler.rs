//! Asks for the site's status every second, and keeps the last minutes of its lags and rates.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use plait_client::{Error, Session};
use plait_model::status::{Placed, Status};
use plait_model::topology::ZoneId;
use plait_model::{Cut, LaneId, Offset, Topology};
use plait_net::config::ClientConfig;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::remote::ANY_CONTAINER;

pub const KEPT: Duration = Duration::from_secs(300);
const EVERY: Duration = Duration::from_secs(1);

/// Both maps go by a site's name, and lack what is not known.
pub struct Sample {
    pub at: Instant,
    pub lags: BTreeMap<String, f64>,
    /// The bytes a second that became visible here, of each site's writes.
    pub rates: BTreeMap<String, f64>,
}

pub struct Observed {
    pub at: Instant,
    pub status: Status,
    pub topology: Topology,
    /// Of the placements that have answered.
    pub placed_topologies: BTreeMap<ZoneId, Topology>,
    pub samples: VecDeque<Sample>,
}

pub struct Sampler<'a> {
    config: &'a ClientConfig,
    /// A failure leaves none, so that the next sample opens one.
    main: Option<Gauge>,
    placed: BTreeMap<ZoneId, Gauge>,
    observed: watch::Sender<Observed>,
}

impl<'a> Sampler<'a> {
    pub async fn start(config: &'a ClientConfig) -> Result<(Self, watch::Receiver<Observed>)> {
        let (status, topology, placed_topologies, samples) = Default::default();
        let (observed, receiver) =
            watch::channel(Observed { at: Instant::now(), status, topology, placed_topologies, samples });
        let mut sampler = Self { config, main: None, placed: BTreeMap::new(), observed };
        sampler.sample().await?;
        Ok((sampler, receiver))
    }

    /// It outlasts outages, and ends if the credentials do.
    pub async fn run(mut self) -> Result<()> {
        loop {
            tokio::time::sleep(EVERY).await;
            match self.sample().await {
                Ok(()) | Err(Error::Unavailable(_) | Error::Ended(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn sample(&mut self) -> Result<(), Error> {
        let mut main = match self.main.take() {
            Some(main) => main,
            None => Gauge::new(Session::connect(self.config, ANY_CONTAINER).await?),
        };
        let status = main.session.full_status().await?;
        let (config, mut open) = (self.config, std::mem::take(&mut self.placed));
        let placed = status.placed.iter().filter(|it| it.is_here).map(|&Placed { placement, .. }| {
            let gauge = open.remove(&placement);
            timeout(3 * EVERY, async move {
                let mut gauge = match gauge {
                    Some(gauge) => gauge,
                    None => {
                        Gauge::new(Session::connect_in(config, placement, ANY_CONTAINER, 2 * EVERY).await?)
                    }
                };
                Ok::<_, Error>((placement, gauge.read().await?, gauge))
            })
        });
        let (own, placed) = futures::join!(main.read(), join_all(placed));
        let ((topology, mut rates), mut placed_topologies) = (own?, BTreeMap::new());
        for answer in placed {
            let Ok(Ok((placement, (topology, more), gauge))) = answer else {
                rates = None;
                continue;
            };
            rates = rates.zip(more).map(|(mut rates, more)| {
                more.into_iter().for_each(|(site, rate)| *rates.entry(site).or_default() += rate);
                rates
            });
            placed_topologies.insert(placement, topology);
            self.placed.insert(placement, gauge);
        }
        let lags = status.links.iter().filter_map(|link| Some((link.site.clone(), link.lag_s?))).collect();
        self.observed.send_modify(|observed| {
            (observed.at, observed.status, observed.topology) = (Instant::now(), status, topology);
            observed.placed_topologies = placed_topologies;
            observed.samples.retain(|sample| sample.at.elapsed() < KEPT);
            observed.samples.push_back(Sample { at: observed.at, lags, rates: rates.unwrap_or_default() });
        });
        self.main = Some(main);
        Ok(())
    }
}

/// Follows the cuts of one zone.
struct Gauge {
    session: Session,
    at: Instant,
    ends: BTreeMap<LaneId, Offset>,
}

impl Gauge {
    fn new(session: Session) -> Self {
        Self { session, at: Instant::now(), ends: BTreeMap::new() }
    }

    /// The zone's topology and, unless it gives no view, its [rates](Sample::rates) since the last reading.
    async fn read(&mut self) -> Result<(Topology, Option<BTreeMap<String, f64>>), Error> {
        let topology = self.session.topology().await?;
        let reader = timeout(EVERY, self.session.view()).await.ok().transpose()?;
        let cut = reader.as_ref().and_then(|reader| Some(&*reader.view()?.cut));
        let rates = cut.map(|cut| self.rates(cut, &topology));
        self.at = Instant::now();
        self.ends = cut.iter().flat_map(|cut| &cut.lanes).map(|(&lane, reach)| (lane, reach.upto)).collect();
        Ok((topology, rates))
    }

    /// A cut leaves out lanes that have long been idle, so one counts from the sample after it appears.
    fn rates(&self, cut: &Cut, topology: &Topology) -> BTreeMap<String, f64> {
        let seconds = self.at.elapsed().as_secs_f64();
        let mut rates = BTreeMap::new();
        for site in &topology.sites {
            let lanes = cut.lanes.iter().filter(|(lane, _)| lane.author().site == site.id);
            let grown = lanes.filter_map(|(lane, reach)| reach.upto.checked_sub(*self.ends.get(lane)?));
            *rates.entry(site.name.clone()).or_default() += grown.sum::<u64>() as f64 / seconds;
        }
        rates
    }
}
