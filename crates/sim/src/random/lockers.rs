//! Processes of one site that take turns at a lock, and race to create files.

use std::cell::RefCell;

use bytes::Bytes;
use futures::future::join_all;
use plait_client::{Error, LockKey, LockKind, Result, Span};
use plait_model::SiteId;
use plait_protocol::Now;
use plait_protocol::wire::locks::LEASE;

use super::stage::Stage;
use crate::client::path;
use crate::{Client, Effect, Sim, ms};

const JOURNAL: &str = "locked/journal";

/// An operation, and when it began.
type Write = (usize, Now);

/// A hold of the lock whose write was acknowledged, whatever became of its holder then.
struct Turn {
    read: Bytes,
    appended: Bytes,
    op: Write,
    acknowledged: Now,
}

impl Turn {
    fn is_in(&self, journal: &Bytes) -> bool {
        journal.chunks(4).any(|word| word == self.appended)
    }
}

pub struct Lockers {
    sim: Sim,
    site: SiteId,
    turns: RefCell<Vec<Turn>>,
    /// The files that were created exclusively, and by which operation.
    created: RefCell<Vec<(String, Write)>>,
}

fn key() -> LockKey {
    LockKey::new(LockKind::File, &path(JOURNAL))
}

pub async fn run(stage: &Stage) -> Option<Lockers> {
    let sim = stage.sim.clone();
    let (sites, turns, created) = (sim.world().sites(), RefCell::default(), RefCell::default());
    let lockers = Lockers { site: sim.pick(&sites), sim, turns, created };
    if !lockers.sim.one_in(4) {
        return None;
    }
    join_all((0..3).map(|_| lockers.act(stage))).await;
    Some(lockers)
}

impl Lockers {
    async fn act(&self, stage: &Stage) {
        let sim = &self.sim;
        while stage.is_on() && sim.world().sites().contains(&self.site) {
            let Ok(client) = sim.open(sim.any_node_of(self.site)).await else { continue };
            stage.clients.borrow_mut().push(client.clone());
            while stage.is_on() {
                sim.sleep(sim.a_while(ms(600))).await;
                let result = match sim.random(0..6) {
                    0..2 => self.create(stage, &client).await,
                    2 => self.inspect(&client).await.map(drop),
                    _ => self.take_turn(stage, &client).await,
                };
                if result.is_err() {
                    break;
                }
            }
            client.session.abort();
        }
    }

    /// Comes when all has healed. No holder that failed or died may have left the lock or a name stuck.
    pub async fn check_free(&self) {
        let sim = &self.sim;
        if !sim.world().sites().contains(&self.site) {
            return;
        }
        sim.sleep(LEASE).await;
        let take = async || {
            let client = sim.open(sim.any_node_of(self.site)).await?;
            client.session.claim("locked/new").await?.release().await?;
            self.inspect(&client).await
        };
        let is_free = async || match take().await {
            Ok(true) => Ok(()),
            outcome => Err(format!("{outcome:?}")),
        };
        sim.insist("a lock whose holders are gone", is_free).await;
    }

    fn may_have_lost(&self, (op, began): Write) -> bool {
        self.sim.world().oracle.may_have_lost(op, began)
    }

    /// Reads under a shared lock, if it gets that.
    async fn inspect(&self, client: &Client) -> Result<bool> {
        let began = self.sim.now();
        if client.session.try_lock(key(), Span::whole(false)).await?.is_some() {
            return Ok(false);
        }
        let read = match client.get(JOURNAL).await {
            Err(Error::Lost(_)) => None,
            read => Some(read?.unwrap_or_default()),
        };
        client.session.unlock(key(), Vec::new()).await?;
        let Some(read) = read else { return Ok(true) };
        for turn in self.turns.borrow().iter().filter(|it| it.acknowledged < began && !it.is_in(&read)) {
            require!(
                self.may_have_lost(turn.op),
                "locks: a reader missed the turn of {:?}",
                turn.acknowledged
            );
        }
        self.sim.world().oracle.checks.count("reads under a shared lock");
        Ok(true)
    }

    async fn take_turn(&self, stage: &Stage, client: &Client) -> Result<()> {
        let sim = &self.sim;
        if client.session.try_lock(key(), Span::whole(true)).await?.is_some() {
            return Ok(());
        }
        let (read, appended) = (client.get(JOURNAL).await?.unwrap_or_default(), stage.data(1));
        // Now and then for longer than the lease.
        if sim.one_in(100) {
            client.stop_before_writing(ms(12_000));
        }
        sim.sleep(sim.a_while(ms(300))).await;
        stage.begins_write(client);
        let began = sim.now();
        client.write(JOURNAL, Effect::Append(appended.clone())).await?;
        let op = (sim.world().oracle.last_write(client.number), began);
        let turn = Turn { read, appended, op, acknowledged: sim.now() };
        for other in self.turns.borrow().iter().filter(|it| !it.is_in(&turn.read) && !turn.is_in(&it.read)) {
            let is_excused = self.may_have_lost(other.op) || self.may_have_lost(op);
            require!(is_excused, "locks: this turn and that of {:?} missed each other", other.acknowledged);
        }
        self.turns.borrow_mut().push(turn);
        sim.world().oracle.checks.count("turns at a lock");
        client.session.unlock(key(), Vec::new()).await
    }

    async fn create(&self, stage: &Stage, client: &Client) -> Result<()> {
        let sim = &self.sim;
        let name = format!("locked/{}", sim.now().as_secs());
        let claim = match client.session.claim(&name).await {
            Err(Error::Exists(_)) => {
                let is_shown = client.get(&name).await?.is_some();
                require!(is_shown, "locks: {name} existed, and then did not show");
                return Ok(());
            }
            claim => claim?,
        };
        stage.begins_write(client);
        let began = sim.now();
        client.put(&name, stage.data(1)).await?;
        let op = (sim.world().oracle.last_write(client.number), began);
        claim.release().await?;
        for &(_, other) in self.created.borrow().iter().filter(|(other, _)| *other == name) {
            require!(self.may_have_lost(other) || self.may_have_lost(op), "locks: {name} was created twice");
        }
        self.created.borrow_mut().push((name, op));
        sim.world().oracle.checks.count("exclusive creations");
        Ok(())
    }
}
