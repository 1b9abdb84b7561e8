//! Processes of one site that cache files under read leases, as mounts do, while another appends to them.

use std::cell::{Cell, RefCell};
use std::pin::pin;

use bytes::Bytes;
use futures::future::{join, join_all, select, try_join, try_join4};
use plait_client::{CacheWatch, ReadLeases, Result, Scope};
use plait_model::SiteId;
use plait_protocol::Now;

use crate::client::path;
use crate::{Client, Effect, Sim, ms};

/// Each has one file. There are enough for most to be at rest.
const DIRS: usize = 3;
/// It gets every append after the file has, and is never cached.
const MARKER: &str = "leased/marker";

fn file(dir: usize) -> String {
    format!("leased/{dir}/file")
}

fn scope(dir: usize) -> Scope {
    Scope::entries(format!("leased/{dir}").as_bytes())
}

struct Append {
    dir: usize,
    /// Its operation, and when that began.
    op: (usize, Now),
    word: [u8; 4],
    is_recalled: bool,
}

impl Append {
    fn is_in(&self, data: &Bytes) -> bool {
        data.chunks(4).any(|word| word == self.word)
    }
}

pub struct Leasers {
    sim: Sim,
    site: SiteId,
    words: Cell<u32>,
    appends: RefCell<Vec<Append>>,
    /// How many answers came from a cache under a lease.
    pub hits: Cell<u32>,
}

struct Holder {
    client: Client,
    leases: ReadLeases,
    /// For each file, how often it has been dropped, and its bytes.
    cache: RefCell<[(u32, Option<Bytes>); DIRS]>,
    checked: Cell<u64>,
}

impl Leasers {
    /// Runs while `is_on`. `opened` hears of each holder and writer.
    pub async fn run(sim: &Sim, site: SiteId, is_on: impl Fn() -> bool, opened: impl Fn(&Client)) -> Self {
        let (words, appends, hits) = Default::default();
        let leasers = Self { sim: sim.clone(), site, words, appends, hits };
        let is_on = || is_on() && sim.world().sites().contains(&site);
        let act = async |writes: bool| {
            while is_on() {
                let Ok(client) = sim.open(sim.any_node_of(site)).await else { continue };
                opened(&client);
                _ = if writes {
                    leasers.write(&client, &is_on).await
                } else {
                    leasers.hold(&client, &is_on).await
                };
                client.session.abort();
                sim.sleep(ms(100)).await;
            }
        };
        join_all([true, false, false].map(act)).await;
        leasers
    }

    async fn write(&self, client: &Client, is_on: impl Fn() -> bool) -> Result<()> {
        while is_on() {
            let (dir, began) = (self.sim.random(0..DIRS), self.sim.now());
            let word = (!self.words.replace(self.words.get() + 1)).to_be_bytes();
            let append = Effect::Append(word.to_vec().into());
            client.write(&file(dir), append.clone()).await?;
            let (op, number) =
                ((self.sim.world().oracle.last_write(client.number), began), self.appends.borrow().len());
            self.appends.borrow_mut().push(Append { dir, op, word, is_recalled: false });
            // Not every writer is a mount.
            if !self.sim.one_in(3) {
                let recalling = client.session.recall(&path(&file(dir)), None, Default::default());
                try_join(client.session.announce(&path(&file(dir))), recalling).await?;
                self.appends.borrow_mut()[number].is_recalled = true;
            }
            client.write(MARKER, append).await?;
            self.sim.sleep(ms(self.sim.random(0..2500))).await;
        }
        Ok(())
    }

    async fn hold(&self, client: &Client, is_on: impl Fn() -> bool) -> Result<()> {
        if !is_on() {
            return Ok(());
        }
        let watcher = self.sim.open(self.sim.any_node_of(self.site)).await?;
        let (leases, (cache, checked)) = (ReadLeases::new(client.session.clone()), Default::default());
        let holder = &Holder { client: client.clone(), leases, cache, checked };
        let work = async {
            let watch = CacheWatch::begin(client.session.clone(), watcher.session.clone()).await?;
            try_join4(self.watch(holder, watch), self.listen(holder), self.renew(holder), self.fetch(holder))
                .await
        };
        let answer = async {
            while is_on() {
                self.answer(holder);
                self.sim.sleep(ms(5)).await;
            }
        };
        select(pin!(work), pin!(answer)).await;
        watcher.session.abort();
        Ok(())
    }

    /// It is slow, so that only the leases keep a cache from being behind a recall.
    async fn watch(&self, holder: &Holder, mut watch: CacheWatch) -> Result<()> {
        loop {
            self.sim.sleep(ms(self.sim.random(0..400))).await;
            let unchecked = holder.client.session.horizon().unchecked;
            let mut difference = watch.first_page(Vec::new(), ms(0)).await?;
            loop {
                for (dir, cached) in holder.cache.borrow_mut().iter_mut().enumerate() {
                    if difference.events.iter().any(|event| event.path == path(&file(dir))) {
                        *cached = (cached.0 + 1, None);
                    }
                }
                if !watch.next_page(Vec::new(), &mut difference).await? {
                    break;
                }
            }
            holder.checked.set(watch.advance(difference).unwrap_or(unchecked));
        }
    }

    async fn drop_older(&self, holder: &Holder) {
        let unchecked = holder.client.session.horizon().unchecked;
        while holder.checked.get() < unchecked {
            self.sim.sleep(ms(5)).await;
        }
    }

    async fn listen(&self, Holder { leases, .. }: &Holder) -> Result<()> {
        loop {
            leases.confirm(leases.next_recalls().await?.into_iter().map(|(poll, _)| poll).collect()).await?;
        }
    }

    async fn renew(&self, holder: &Holder) -> Result<()> {
        let catch_up = |cuts: Vec<_>| {
            holder.client.session.expect_cache_at(&cuts);
            self.drop_older(holder)
        };
        loop {
            let due = (0..DIRS).map(scope).filter(|&scope| holder.leases.is_due(scope));
            let taking = join_all(due.map(|scope| holder.leases.take(scope, catch_up)).collect::<Vec<_>>());
            join(taking, self.sim.sleep(ms(100))).await.0.into_iter().collect::<Result<()>>()?;
        }
    }

    async fn fetch(&self, holder: &Holder) -> Result<()> {
        loop {
            let marker = holder.client.get(MARKER).await?.unwrap_or_default();
            self.drop_older(holder).await;
            self.require(holder, "is behind a marker", |append| append.is_in(&marker));
            for dir in (0..DIRS).filter(|&dir| holder.cache.borrow()[dir].1.is_none()) {
                let drops = holder.cache.borrow()[dir].0;
                let data = holder.client.get(&file(dir)).await?.unwrap_or_default();
                let cached = &mut holder.cache.borrow_mut()[dir];
                cached.1 = (cached.0 == drops).then_some(data);
            }
            self.sim.sleep(ms(200)).await;
        }
    }

    /// As a kernel does, it goes on while the holder is stopped.
    fn answer(&self, holder: &Holder) {
        for dir in (0..DIRS).filter(|&dir| !holder.leases.remaining(scope(dir)).is_zero()) {
            self.require(holder, "is behind a recall", |append| append.dir == dir && append.is_recalled);
            if holder.cache.borrow()[dir].1.is_some() {
                self.hits.set(self.hits.get() + 1);
                self.sim.world().oracle.checks.count("answers under a read lease");
            }
        }
    }

    fn require(&self, holder: &Holder, flaw: &str, is_due: impl Fn(&Append) -> bool) {
        for append in self.appends.borrow().iter().filter(|append| is_due(append)) {
            let has_it = holder.cache.borrow()[append.dir].1.as_ref().is_none_or(|data| append.is_in(data));
            let (op, began) = append.op;
            require!(
                has_it || self.sim.world().oracle.may_have_lost(op, began),
                "read leases: a cache {flaw}, of the append of {began:?}"
            );
        }
    }
}
