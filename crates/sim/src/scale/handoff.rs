//! The hand-off: writers, readers that watch, and nodes that stall.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use plait_client::{Event, Path, Session, Share, Watch};
use plait_model::{NodeId, SiteId};
use plait_protocol::Now;

use super::Plan;
use crate::{Client, Sim, ms, users};

/// One write in so many goes to a folder that is watched, or falls in a share that is.
const SAMPLE: u32 = 4;
/// One reader in so many is its node's writer too, so its writes depend on what it has read.
const WRITING: u16 = 10;
/// The readers have this long to find the last writes.
const DRAIN: Duration = ms(2000);

/// What each reader watches.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Watching {
    /// A share of all paths
    Shares,
    /// A folder of its own
    Folders,
}

#[derive(Default)]
struct Record {
    window: Range<Now>,
    acknowledged: BTreeMap<Path, (SiteId, Now)>,
    /// When a reader at each site had a file's bytes, and whether that reader writes.
    seen: BTreeMap<Path, Vec<(SiteId, Now, bool)>>,
    rounds: u64,
}

#[derive(Clone)]
pub struct Handoff {
    sim: Sim,
    plan: Plan,
    record: Rc<RefCell<Record>>,
}

fn percentiles(mut lags: Vec<Duration>) -> String {
    lags.sort_unstable();
    let at = |percent: usize| {
        lags.get(lags.len().saturating_sub(1) * percent / 100).map_or(0, Duration::as_millis)
    };
    format!("p50 {} ms, p99 {} ms, worst {} ms, of {}", at(50), at(99), at(100), lags.len())
}

impl Handoff {
    pub fn new(sim: &Sim, plan: Plan) -> Self {
        Self { sim: sim.clone(), plan, record: Rc::default() }
    }

    /// Every site has so many.
    fn readers(&self) -> u32 {
        u32::from(self.plan.nodes / 3)
    }

    fn share(&self, reader: u32) -> Share {
        Share { number: reader, of: self.readers() * SAMPLE, salt: 1 }
    }

    /// Tells the oracle, if it follows the run.
    async fn put(&self, client: &Client, name: &str, data: Bytes) {
        match self.plan.watch {
            Some(_) => client.session.put(name, data).await.map(drop),
            None => client.put(name, data).await,
        }
        .expect("available");
    }

    /// Gives the time at which a write at each site has shown at all others.
    pub async fn await_directory(&self) -> Now {
        let (sim, sites) = (&self.sim, self.sim.world().sites());
        let open = async |site| sim.open(NodeId { site, number: 0 }).await.expect("available");
        let mut tokens = Vec::new();
        for &site in &sites {
            let client = open(site).await;
            self.put(&client, &format!("first/{}", site.0), Bytes::new()).await;
            tokens.push(client.session.token().await.expect("available"));
        }
        let has_all = |world: &crate::World| {
            let cuts = world.nodes().into_iter().map(|node| world.node(node)?.published());
            let positions = || tokens.iter().filter_map(|token| token.position);
            cuts.into_iter().all(|cut| cut.is_some_and(|cut| positions().all(|it| cut.contains(it))))
        };
        assert!(sim.comes_true(ms(120_000), has_all).await, "the sites never met");
        sim.now()
    }

    pub async fn write(self, client: Client) {
        let (sim, me) = (&self.sim, client.beside);
        let (gap, data) = (ms(1000) / self.plan.rate, Bytes::from(crate::noise(7, self.plan.bytes.into())));
        for file in 0.. {
            sim.sleep(gap.mul_f64(sim.random(0.5..1.5))).await;
            let folder = sim.random(0..self.readers() * SAMPLE);
            let name = format!("data/{folder}/{me}-{file}");
            let (this, client, data) = (self.clone(), client.clone(), data.clone());
            sim.spawn(async move {
                this.put(&client, &name, data).await;
                let path = Path::file(name).expect("the path is valid");
                let (now, record) = (this.sim.now(), &mut *this.record.borrow_mut());
                let is_watched = match this.plan.watch {
                    Some(Watching::Folders) => folder < this.readers(),
                    _ => (0..this.readers()).any(|reader| {
                        this.share(reader).includes(users::container().as_str(), path.as_bytes())
                    }),
                };
                if is_watched && record.window.contains(&now) {
                    record.acknowledged.insert(path, (me.site, now));
                }
            });
        }
    }

    /// Starts a reader beside each writer, and the stalls.
    pub fn read(&self, watching: Watching, writers: &[Client], readers: Vec<Client>) {
        for (writer, reader) in writers.iter().zip(readers) {
            let (node, writes) = (writer.beside, writer.beside.number.is_multiple_of(WRITING));
            let session = if writes { writer.session.clone() } else { reader.session };
            let watch = match watching {
                Watching::Shares => session.watch("data").map(|it| it.share(self.share(node.number.into()))),
                Watching::Folders => session.watch(format!("data/{}", node.number)),
            };
            self.sim.world().report_load(node, 0.2);
            self.sim.spawn(self.clone().discover(node.site, session, watch.expect("valid"), writes));
            self.sim.world().change(node, |it| it.step = Duration::from_micros(self.plan.step));
            if self.plan.starved.is_some_and(|one_in| self.sim.one_in(one_in.into())) {
                self.sim.spawn(self.clone().starve(node));
            }
            if self.plan.stalls > 0 {
                self.sim.spawn(self.clone().stall(node));
            }
        }
    }

    async fn discover(self, site: SiteId, session: Session, mut watch: Watch, writes: bool) {
        loop {
            // The site gives no views while it starts.
            let Ok(events) = watch.next_batch(Some(ms(1000))).await else { continue };
            let paths: Vec<_> = events.into_iter().map(|Event { path, .. }| path).collect();
            let (this, session) = (self.clone(), session.clone());
            self.sim.spawn(async move {
                let files = session.latest().get_many(paths.clone()).await.expect("available");
                assert!(files.iter().all(Option::is_some), "a watch gave a file that is not there");
                let (now, record) = (this.sim.now(), &mut *this.record.borrow_mut());
                paths
                    .into_iter()
                    .for_each(|path| record.seen.entry(path).or_default().push((site, now, writes)));
            });
        }
    }

    async fn stall(self, node: NodeId) {
        let sim = &self.sim;
        loop {
            sim.sleep((ms(60_000) / self.plan.stalls).mul_f64(-sim.random(1e-9..1.0f64).ln())).await;
            let time = ms(10).mul_f64((f64::from(self.plan.longest_stall) / 10.0).powf(sim.random(0.0..1.0)));
            sim.world().stall(node, time);
        }
    }

    async fn starve(self, node: NodeId) {
        loop {
            let time = ms(self.sim.random(30..270));
            self.sim.world().stall(node, time);
            self.sim.sleep(time + ms(20)).await;
        }
    }

    /// Lets the window pass.
    pub async fn measure(&self) {
        let (sim, time) = (&self.sim, Duration::from_secs(self.plan.seconds));
        let rounds = || {
            let world = sim.world();
            let first = world
                .sites()
                .into_iter()
                .filter_map(|site| world.node(NodeId { site, number: 0 })?.published());
            first.flat_map(|cut| cut.terms.values()).sum::<u64>()
        };
        let (now, before) = (sim.now(), rounds());
        self.record.borrow_mut().window = now..now + time;
        sim.sleep(time).await;
        self.record.borrow_mut().rounds = rounds() - before;
    }

    /// How long it took from each write's acknowledgement until readers at both other sites had its bytes.
    pub async fn conclude(&self) -> String {
        let round = self.plan.seconds * 3000 / self.record.borrow().rounds.max(1);
        if self.plan.watch.is_none() {
            return format!("A round took {round} ms.\n");
        }
        self.sim.sleep(DRAIN).await;
        let (now, record) = (self.sim.now(), self.record.borrow());
        let (mut all, mut of_writing, mut unseen) = (Vec::new(), Vec::new(), 0);
        for (path, &(home, acknowledged)) in &record.acknowledged {
            let far: Vec<_> = record.seen.get(path).into_iter().flatten().filter(|it| it.0 != home).collect();
            let last = far.iter().map(|it| it.1).max().filter(|_| far.len() == 2);
            unseen += usize::from(last.is_none());
            let lag = last.unwrap_or(now).saturating_sub(acknowledged);
            all.push(lag);
            of_writing.extend(far.iter().any(|it| it.2).then_some(lag));
        }
        let (all, of_writing) = (percentiles(all), percentiles(of_writing));
        format!(
            "A round took {round} ms.\nVisibility: {all}; {unseen} unseen.\nTo readers that write: {of_writing}.\n"
        )
    }
}
