//! Asks for the site's status every second, and keeps the last minutes of its lags and rates.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use plait_client::{Error, Session};
use plait_model::status::Status;
use plait_model::{Cut, LaneId, Offset, Topology};
use plait_net::config::ClientConfig;
use tokio::sync::watch;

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
    pub samples: VecDeque<Sample>,
}

pub struct Sampler<'a> {
    config: &'a ClientConfig,
    /// A failure leaves none, so that the next sample opens one.
    session: Option<Session>,
    ends: BTreeMap<LaneId, Offset>,
    observed: watch::Sender<Observed>,
}

impl<'a> Sampler<'a> {
    pub async fn start(config: &'a ClientConfig) -> Result<(Self, watch::Receiver<Observed>)> {
        let (status, topology, samples) = Default::default();
        let (observed, receiver) = watch::channel(Observed { at: Instant::now(), status, topology, samples });
        let mut sampler = Self { config, session: None, ends: BTreeMap::new(), observed };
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
        let session = match self.session.take() {
            Some(session) => session,
            None => Session::connect(self.config, ANY_CONTAINER).await?,
        };
        let (status, topology) = futures::try_join!(session.full_status(), session.topology())?;
        // A site that gives no view still has a status.
        let reader = tokio::time::timeout(EVERY, session.view()).await.ok().transpose()?;
        let cut = reader.as_ref().and_then(|reader| Some(&*reader.view()?.cut));
        let rates = cut.map(|cut| self.rates(cut, &topology)).unwrap_or_default();
        self.ends = cut.iter().flat_map(|cut| &cut.lanes).map(|(&lane, reach)| (lane, reach.upto)).collect();
        let lags = status.links.iter().filter_map(|link| Some((link.site.clone(), link.lag_s?))).collect();
        self.observed.send_modify(|observed| {
            (observed.at, observed.status, observed.topology) = (Instant::now(), status, topology);
            observed.samples.retain(|sample| sample.at.elapsed() < KEPT);
            observed.samples.push_back(Sample { at: observed.at, lags, rates });
        });
        self.session = Some(session);
        Ok(())
    }

    /// A cut leaves out lanes that have long been idle, so one counts from the sample after it appears.
    fn rates(&self, cut: &Cut, topology: &Topology) -> BTreeMap<String, f64> {
        let seconds = self.observed.borrow().at.elapsed().as_secs_f64();
        let rate = |site| {
            let lanes = cut.lanes.iter().filter(|(lane, _)| lane.author().site == site);
            let grown = lanes.filter_map(|(lane, reach)| reach.upto.checked_sub(*self.ends.get(lane)?));
            grown.sum::<u64>() as f64 / seconds
        };
        topology.sites.iter().map(|site| (site.name.clone(), rate(site.id))).collect()
    }
}
