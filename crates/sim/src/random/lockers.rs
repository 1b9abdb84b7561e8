//! Processes of one site that take turns at a lock, and race to create files.

use std::cell::RefCell;

use bytes::Bytes;
use futures::future::join_all;
use plait_client::{LockKey, LockKind, Result, Span};
use plait_model::SiteId;
use plait_protocol::Now;

use super::stage::Stage;
use crate::client::path;
use crate::{Client, Effect, ms};

const JOURNAL: &str = "locked/journal";

/// A hold of the lock in which every call succeeded.
struct Turn {
    began: Now,
    read: Bytes,
    appended: Bytes,
}

impl Turn {
    fn has_seen(&self, other: &Turn) -> bool {
        self.read.chunks(4).any(|word| word == other.appended)
    }
}

struct Lockers<'a> {
    stage: &'a Stage,
    site: SiteId,
    turns: RefCell<Vec<Turn>>,
    /// The files that were created exclusively, and when each attempt began.
    created: RefCell<Vec<(String, Now)>>,
}

pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    let sites = sim.world().sites();
    let lockers =
        Lockers { stage, site: sim.pick(&sites), turns: RefCell::default(), created: RefCell::default() };
    if sim.one_in(4) {
        join_all((0..3).map(|_| lockers.act())).await;
    }
}

impl Lockers<'_> {
    async fn act(&self) {
        let (stage, sim) = (self.stage, &self.stage.sim);
        while stage.is_on() && sim.world().sites().contains(&self.site) {
            let Ok(client) = sim.open(sim.any_node_of(self.site)).await else { continue };
            stage.clients.borrow_mut().push(client.clone());
            while stage.is_on() {
                sim.sleep(sim.a_while(ms(600))).await;
                let result =
                    if sim.one_in(3) { self.create(&client).await } else { self.take_turn(&client).await };
                if result.is_err() {
                    break;
                }
            }
            client.session.abort();
        }
    }

    async fn take_turn(&self, client: &Client) -> Result<()> {
        let (sim, key) = (&self.stage.sim, LockKey::new(LockKind::File, &path(JOURNAL)));
        let began = sim.now();
        if client.session.try_lock(key, Span::whole(true)).await?.is_some() {
            return Ok(());
        }
        let turn = Turn {
            began,
            read: client.get(JOURNAL).await?.unwrap_or_default(),
            appended: self.stage.data(1),
        };
        // Now and then for longer than the lease.
        if sim.one_in(100) {
            client.stop_before_writing(ms(12_000));
        }
        sim.sleep(sim.a_while(ms(300))).await;
        self.stage.begins_write(client);
        client.write(JOURNAL, Effect::Append(turn.appended.clone())).await?;
        client.session.unlock(key, Vec::new()).await?;
        for other in
            self.turns.borrow().iter().filter(|other| !turn.has_seen(other) && !other.has_seen(&turn))
        {
            let may_forget = sim.world().oracle.may_have_forgotten(self.site, began.min(other.began));
            assert!(may_forget, "locks: the holders from {began:?} and {:?} missed each other", other.began);
        }
        self.turns.borrow_mut().push(turn);
        sim.world().oracle.checks.count("turns at a lock");
        Ok(())
    }

    async fn create(&self, client: &Client) -> Result<()> {
        let (sim, began) = (&self.stage.sim, self.stage.sim.now());
        let name = format!("locked/{}", began.as_secs());
        let claim = match client.session.claim(&name).await {
            Err(plait_client::Error::Exists(_)) => return Ok(()),
            claim => claim?,
        };
        self.stage.begins_write(client);
        client.put(&name, self.stage.data(1)).await?;
        claim.release().await?;
        for &(_, other) in self.created.borrow().iter().filter(|(other, _)| *other == name) {
            let may_forget = sim.world().oracle.may_have_forgotten(self.site, began.min(other));
            assert!(may_forget, "locks: {name} was created twice");
        }
        self.created.borrow_mut().push((name, began));
        sim.world().oracle.checks.count("exclusive creations");
        Ok(())
    }
}
