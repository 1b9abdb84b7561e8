//! The hand-off's acknowledgements with no Plait in them: what a set of machines allows any design.
//!
//! Each machine offers its writers' load, hot ones included, and makes the same syncs and network crossings for it.
//! There is no TLS, index, reader or writer process.

mod author;
mod link;

use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};

use self::author::Author;
use self::link::{Link, Role};
use super::outcome::{Outcome, Tally};
use super::plan::{Load, Plan, SiteParts};
use crate::clock::Clock;
use crate::limit::{meet, outcome};
use crate::usage::{Usage, Whole};

const SITES: usize = 3;

/// One machine's part.
pub struct Bare {
    pub dir: PathBuf,
    /// HOST:PORT of every machine: three equal sites, in order.
    pub hosts: Vec<String>,
    pub part: u32,
    pub start: SystemTime,
    pub load: Load,
    pub batch_gap: Duration,
    pub remote_copies: u8,
}

impl Bare {
    pub async fn perform(self) -> Result<Outcome> {
        let parts = self.hosts.len() / SITES;
        ensure!(parts >= 3 && self.hosts.len() == parts * SITES, "give three equal sites of three or more");
        let sites =
            (0..SITES).map(|site| SiteParts { name: site.to_string(), parts: parts as u32 }).collect();
        let run = self.start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs().to_string();
        let (plan, part) = (Plan { run, load: self.load.clone(), sites }, self.part);
        plan.site_of(part)?;
        let (clock, window) = (Clock::starting_at(self.start)?, plan.window());
        ensure!(clock.now().is_zero(), "the start time has passed");
        let running = tokio::task::spawn_blocking(move || self.run(&plan, clock).map(|tally| (plan, tally)));
        let measuring =
            async { tokio::join!(Usage::measure(clock, window, &[], None), Whole::measure(clock, window)) };
        let ((plan, mut tally), (usage, whole)) =
            tokio::try_join!(async { running.await? }, async { Ok(measuring.await) })?;
        tally.on_machine(part, usage, whole?);
        Ok(Outcome { plan, parts: vec![part], processes: 1, tally })
    }

    /// The machine that is this many sites on, and this many places on within its site.
    fn host(&self, sites: usize, places: usize) -> &str {
        let (me, each) = (self.part as usize, self.hosts.len() / SITES);
        &self.hosts[(me / each + sites) % SITES * each + (me + places) % each]
    }

    fn run(&self, plan: &Plan, clock: Clock) -> Result<Tally> {
        let own = self.host(0, 0);
        let port = own.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let port: u16 = port.with_context(|| format!("{own} is not HOST:PORT"))?;
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot listen on port {port}"))?;
        listener.set_nonblocking(true)?;
        let dial = |sites, places, role| Link::dial(self.host(sites, places), role, plan.patience());
        let partners = [dial(0, 1, Role::Partner)?, dial(0, 2, Role::Partner)?];
        let keepers = [dial(1, 0, Role::Keeper)?, dial(2, 0, Role::Keeper)?];
        let onward = [1, 2].into_iter().filter(|_| self.remote_copies > 1);
        let mut onward = onward.map(|places| dial(0, places, Role::Second)).collect::<Result<Vec<_>>>()?;
        // Every machine is dialled as often as it dials.
        let accept = |_| {
            let (stream, _) = meet(|| listener.accept()).context("a machine did not connect")?;
            Link::accept(stream, plan.window() + plan.patience() + clock.left_until(Duration::ZERO))
        };
        let inbound =
            (0..partners.len() + keepers.len() + onward.len()).map(accept).collect::<Result<Vec<_>>>()?;
        ensure!(clock.now().is_zero(), "the machines met after the start time");
        thread::scope(|scope| {
            let hold = |link: Link| {
                let onward = onward.pop_if(|_| link.role == Role::Keeper);
                scope.spawn(move || link.hold(&self.dir, onward))
            };
            let holders: Vec<_> = inbound.into_iter().map(hold).collect();
            let mut tally =
                Author::new(plan, self.part, clock, self.batch_gap).run(&self.dir, partners, keepers)?;
            holders.into_iter().try_for_each(outcome)?;
            tally.drain = clock.now().saturating_sub(plan.window());
            tally.ends.read_s = clock.now().as_secs_f64();
            Ok(tally)
        })
    }
}
