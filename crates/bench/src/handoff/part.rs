//! One part of a run: some writers and readers of one site, from connecting to the last check.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use plait_client::{ClientConfig, Options, Session, Token};
use tokio::time::timeout;

use super::exchange::{Exchange, Ledger, summary_path};
use super::outcome::{Outcome, Tally};
use super::plan::Plan;
use super::reader::{Lookout, Reader};
use super::reckon;
use super::run::Run;
use super::stages::Page;
use super::verify::{self, Checker};
use super::workload::Workload;
use super::writer::Writer;
use crate::Pool;
use crate::clock::Clock;

const CONNECTS_AT_ONCE: usize = 64;
const CONNECTING: Duration = Duration::from_secs(60);

pub struct Part {
    plan: Plan,
    number: u32,
    site: usize,
    config: ClientConfig,
    pool: Pool,
    /// The thread of the writers that get frozen, sessions and all.
    freezer: Option<Pool>,
    control: Session,
    writers: Vec<Session>,
    readers: Vec<(u32, Session)>,
    /// The metrics of its share of the site's nodes, before the window.
    pages: Vec<Option<Page>>,
}

impl Part {
    /// Opens every session that the window needs.
    pub async fn connect(plan: Plan, number: u32, config: ClientConfig, pool: Pool) -> Result<Self> {
        let site = plan.site_of(number)?;
        let name = &plan.sites[site].name;
        ensure!(
            *name == config.site,
            "part {number} is at {name}, and the client file is for {}",
            config.site
        );
        let control = open(&plan, &config, &pool, 0).await?;
        let summary = control.latest().stat_many([summary_path(name)]).await?;
        ensure!(summary == [None], "the run id {:?} has been used", plan.run);
        let freezer = (plan.load.stopped > 0).then(|| Pool::new(Some(NonZeroUsize::MIN))).transpose()?;
        let (writers, readers, pages) = Default::default();
        let mut part = Self { plan, number, site, config, pool, freezer, control, writers, readers, pages };
        part.writers = part.open_writers().await?;
        part.readers = part.open_readers().await?;
        part.pages = part.scrape().await;
        Ok(part)
    }

    /// Its share of the site's nodes.
    fn nodes(&self) -> Vec<&String> {
        let parts = self.plan.parts_at(self.site);
        self.config.nodes.iter().skip((self.number - parts.start) as usize).step_by(parts.len()).collect()
    }

    async fn scrape(&self) -> Vec<Option<Page>> {
        Page::scrape(&self.config, &self.nodes()).await
    }

    async fn time_nodes(&self, run: &Run) {
        run.clock.until(self.plan.window()).await;
        let pages = self.scrape().await.into_iter().zip(&self.pages);
        for (node, page) in
            self.nodes().into_iter().zip(pages.map(|(after, before)| after?.since(before.as_ref()?)))
        {
            page.inspect(|page| run.tally.lock().stages.add_node(node, page));
        }
    }

    fn pool_of(&self, writer: u32) -> &Pool {
        self.freezer.as_ref().filter(|_| self.plan.is_stopped(writer)).unwrap_or(&self.pool)
    }

    async fn open_writers(&self) -> Result<Vec<Session>> {
        let writers = stream::iter(self.plan.writers_of(self.number..self.number + 1));
        let opening = writers.map(|writer| open(&self.plan, &self.config, self.pool_of(writer), writer));
        opening.buffered(CONNECTS_AT_ONCE).try_collect().await
    }

    /// A reader that derives outputs uses a writer's session, so that writer's load depends on its reads too.
    async fn open_readers(&self) -> Result<Vec<(u32, Session)>> {
        let writers = self.plan.writers_of(self.number..self.number + 1).zip(&self.writers);
        let mut spare = writers.filter(|(writer, _)| !self.plan.is_stopped(*writer));
        let mut readers = Vec::new();
        for (reader, _) in
            (0..).zip(self.plan.reader_parts(self.site)).filter(|(_, part)| *part == self.number)
        {
            let session = match Reader::derives(reader).then(|| spare.next()).flatten() {
                Some((_, session)) => session.clone(),
                None => open(&self.plan, &self.config, &self.pool, reader).await?,
            };
            readers.push((reader, session));
        }
        Ok(readers)
    }

    /// Failures along the way are counted in the outcome.
    pub async fn run(self, clock: Clock) -> Outcome {
        let (plan, workload) = (self.plan.clone(), Workload::new(&self.plan));
        let run = Arc::new(Run {
            plan,
            workload,
            clock,
            part: self.number,
            site: self.site,
            tally: Mutex::default(),
        });
        let (performed, ()) = tokio::join!(self.perform(&run), self.time_nodes(&run));
        run.tolerate("the run", performed);
        let tally = run.tally.lock().clone();
        Outcome { plan: self.plan, parts: vec![self.number], processes: 1, tally }
    }

    async fn perform(&self, run: &Arc<Run>) -> Result<()> {
        let lookout = Arc::new(Lookout::default());
        let reading = self.readers.iter().map(|(number, session)| {
            let reader = Reader::new(run.clone(), lookout.clone(), session.clone(), *number);
            self.pool.spawn(*number as usize, reader.run())
        });
        let reading: Vec<_> = reading.collect();
        let (writers, ledger, tokens) = self.write(run).await?;

        let exchange = Exchange { run, session: &self.control };
        exchange.post_ledger(&ledger, tokens).await?;
        let summary = exchange.summary().await?;
        let everything = self.control.token().await?;
        if !reading.is_empty() {
            lookout.finish.get_or_init(|| everything.clone());
            let deadline = tokio::time::Instant::now() + self.plan.patience();
            for reader in reading {
                let finished = async { tokio::time::timeout_at(deadline, reader).await?? };
                run.tolerate("a reader", finished.await);
            }
            let sightings = std::mem::take(&mut *lookout.sightings.lock());
            let last = sightings.iter().map(|seen| Duration::from(seen.at)).max();
            run.tally.lock().ends.read_s = last.unwrap_or_default().as_secs_f64();
            exchange.post_sightings(sightings).await?;
        }
        // Waiting for every reader first keeps the load of the final check from slowing one.
        let sightings = try_join_all(run.other_sites().map(|site| exchange.sightings_at(site))).await;
        if let Some(sightings) = run.tolerate("the exchange", sightings) {
            reckon::visibility(run, &writers, sightings);
        }
        drop(writers);
        run.tally.lock().ends.check_began_s = run.clock.now().as_secs_f64();
        let verified = self.verify(run, summary, everything).await;
        run.tally.lock().ends.checked_s = run.clock.now().as_secs_f64();
        verified
    }

    async fn write(&self, run: &Arc<Run>) -> Result<(Vec<Writer>, Ledger, Vec<Token>)> {
        if let Some(freezer) = &self.freezer {
            let (clock, window) = (run.clock, self.plan.window());
            freezer.spawn(0, async move {
                clock.until(window / 5).await;
                std::thread::sleep(window.saturating_sub(clock.now()));
            });
        }
        let tallies: Vec<Arc<Mutex<Tally>>> = (0..self.pool.threads()).map(|_| Arc::default()).collect();
        let writing = run.writers().zip(&self.writers).map(|(number, session)| {
            let mut writer =
                Writer::new(run.clone(), number, tallies[number as usize % tallies.len()].clone());
            let (run, session) = (run.clone(), session.clone());
            self.pool_of(number).spawn(number as usize, async move {
                let written = async {
                    writer.write(&session).await?;
                    run.clock.until(run.plan.window()).await;
                    session.token().await
                };
                let token = run.tolerate("a writer", written.await);
                (writer, token)
            })
        });
        let (writers, tokens): (Vec<_>, Vec<_>) = try_join_all(writing).await?.into_iter().unzip();
        run.clock.until(self.plan.window()).await;
        let mut ledger = Ledger::default();
        writers.iter().for_each(|writer| ledger.add(reckon::writes(run, writer)));
        tallies.iter().for_each(|tally| run.tally.lock().add(&tally.lock()));
        Ok((writers, ledger, tokens.into_iter().flatten().collect()))
    }

    async fn verify(&self, run: &Arc<Run>, summary: Ledger, everything: Token) -> Result<()> {
        let (summary, jobs) = (Arc::new(summary), Arc::new(Mutex::new(verify::jobs(run).into_iter())));
        let checkers = (2 * self.pool.threads()).min(jobs.lock().len());
        let checker = |slot| {
            let (run, summary, jobs, everything) =
                (run.clone(), summary.clone(), jobs.clone(), everything.clone());
            let opening = open(&self.plan, &self.config, &self.pool, slot as u32);
            async move {
                let session = opening.await?;
                session.wait_for(&everything, run.plan.patience()).await?;
                let checker = Checker { run: &run, summary: &summary, session: &session };
                while let Some(job) = { jobs.lock().next() } {
                    checker.check(job).await?;
                }
                Ok(())
            }
        };
        self.pool.each(checkers, checker).await.map(drop)
    }
}

/// Opens a session on the thread of `slot`. Its calls outlast any fault within the run.
fn open(
    plan: &Plan,
    config: &ClientConfig,
    pool: &Pool,
    slot: u32,
) -> impl Future<Output = Result<Session>> + use<> {
    let options = Options { timeout: plan.window() + plan.patience(), ..Options::default() };
    let (config, container) = (config.clone(), plan.container());
    let opening = pool.spawn(slot as usize, async move {
        let opened = timeout(CONNECTING, Session::connect_with(&config, &container, options)).await;
        Ok(opened.with_context(|| format!("no node of {} opened a session", config.site))??)
    });
    async { opening.await? }
}
