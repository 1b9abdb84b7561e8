//! Processes that write, read, watch and follow a few shared files, so that their pasts entangle.

use std::pin::pin;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{join, join_all, pending, select};
use plait_client::{Attrs, Error, Result};
use plait_model::limits;

use super::retention;
use super::stage::Stage;
use crate::client::TIMEOUT;
use crate::oracle::Excuse;
use crate::{Client, Effect, ms};

/// Only ever gets whole words appended, for followers.
const LOG: &str = "log";

/// One process after another, at one site.
pub async fn act(stage: Rc<Stage>) {
    let sim = &stage.sim;
    while stage.is_on() {
        let sites = sim.world().sites();
        let (site, began) = (sim.pick(&sites), sim.now());
        let parent = stage.clients.borrow().last().filter(|last| last.beside.site == site).cloned();
        let parent = parent.filter(|_| sim.one_in(6));
        let user = parent.as_ref().map_or_else(|| stage.user(), |parent| parent.principal.clone());
        let beside = parent.as_ref().map_or_else(|| sim.any_node_of(site), |parent| parent.beside);
        let opened = match parent {
            Some(parent) => parent.fork().await,
            None => {
                let early = stage.early && sim.one_in(2);
                sim.open_as(beside, user.clone(), None, early).await
            }
        };
        match opened {
            Ok(client) => {
                stage.clients.borrow_mut().push(client.clone());
                let actor = Actor { stage: stage.clone(), client };
                let second_thread = if sim.one_in(2) {
                    actor.second_thread().left_future()
                } else {
                    pending().right_future()
                };
                select(pin!(actor.run()), pin!(second_thread)).await;
            }
            Err(Error::Denied(_)) if stage.is_revoked(&user) => sim.sleep(ms(20)).await,
            Err(error) => require!(
                sim.may_fail_to_write(beside, began),
                "available: no session beside {beside}: {error}"
            ),
        }
    }
}

/// Counts whether a call that begins now would be allowed to time out.
async fn count_leeway(client: Client) {
    let began = client.sim.now();
    client.sim.sleep(TIMEOUT).await;
    let what =
        if client.may_fail(began) { "calls that might time out" } else { "calls that had to end in time" };
    client.sim.world().oracle.checks.count(what);
}

struct Actor {
    stage: Rc<Stage>,
    client: Client,
}

impl Actor {
    async fn run(&self) {
        let Self { stage, client } = self;
        let sim = &stage.sim;

        // A rename that has timed out stays queued, and its expiry fails the calls behind it.
        let mut leased = sim.now();
        for _ in 0..sim.pick(&[1, 4, 30, 100]) {
            if !stage.is_on() {
                break;
            }
            let (site, began) = (client.beside.site, sim.now());
            if !sim.world().oracle.is_behind_a_rename(client.number) {
                leased = began;
            }
            sim.spawn(count_leeway(client.clone()));
            let result = self.call().await;
            let (may_fail, has_held) =
                (client.may_fail(began), |excuse| sim.world().oracle.has_held(excuse, began));
            match result {
                Err(error) if error.is_ended() => break,
                Err(Error::Denied(_)) if stage.is_revoked(&client.principal) => break,
                // The oracle has checked that the node lacks the secret behind its vouchers.
                Err(Error::Denied(why)) if why.contains("names bytes") || why.contains("lost the secret") => {
                    break;
                }
                Err(Error::OverQuota(_)) if stage.guarded => {}
                Err(error @ Error::NoSpace(_)) => {
                    require!(has_held(Excuse::Full(site)), "available: a call at {site:?} failed: {error}");
                }
                Err(error @ Error::Unavailable(_)) => {
                    require!(
                        may_fail || client.was_stopped_since(began),
                        "available: a call beside {} failed: {error}",
                        client.beside
                    );
                }
                // The calls that reach for an old view on purpose do not pass this on.
                Err(error @ Error::Expired(_)) => {
                    let is_cut_off =
                        [Excuse::Leases(site), Excuse::Blind(site), Excuse::Severed(client.beside)]
                            .map(|excuse| sim.world().oracle.has_held(excuse, leased));
                    let is_gone = sim.world().oracle.is_destroyed(site);
                    require!(
                        client.was_stopped_since(leased) || is_cut_off.contains(&true) || is_gone,
                        "lease: {error}"
                    );
                }
                Err(
                    error @ (Error::Invalid(_) | Error::Lost(_) | Error::Denied(_) | Error::OverQuota(_)),
                ) => {
                    panic!("available: {error}")
                }
                _ => {}
            }
            sim.sleep(sim.a_while(stage.think)).await;
        }
        if sim.one_in(2) {
            _ = client.session.close().await;
        }
        client.session.abort();
    }

    async fn second_thread(&self) {
        let Self { stage, client } = self;
        let (role, mut watcher, mut follower) =
            (stage.sim.random(0..3), client.watch(""), client.follow(LOG));
        loop {
            let quiet = stage.sim.a_while(ms(600));
            _ = match role {
                0 => watcher.step(quiet).await.map(drop),
                1 => follower.catch_up(quiet).await,
                _ => client.get(&self.file()).await.map(drop),
            };
            stage.sim.sleep(stage.sim.a_while(stage.think * 2)).await;
        }
    }

    fn dir(&self) -> String {
        format!("d{}", self.stage.sim.pick(&[0, 0, 0, 1, 1, 2]))
    }

    fn file(&self) -> String {
        format!("{}/f{}", self.dir(), self.stage.sim.random(0..3))
    }

    fn attributes(&self) -> Effect {
        let sim = &self.stage.sim;
        let (mode, mtime) =
            (sim.one_in(2).then(|| sim.random(0..0o777)), sim.one_in(2).then(|| sim.random(0..1000)));
        let value = sim.one_in(2).then(|| sim.random(0..1000).to_string());
        Effect::SetAttrs(mode, mtime, (sim.pick(&["a", "b"]).into(), value))
    }

    /// Opens a file, as a mount does, and changes that file a while later.
    async fn amend(&self) -> Result<()> {
        let (Self { stage, client }, name) = (self, self.file());
        let (sim, stats) =
            (&stage.sim, client.stat_many(&client.session.latest(), std::slice::from_ref(&name)).await?);
        let Some(born) = stats[0].as_ref().and_then(|stat| stat.lineage.opening()) else {
            return Ok(());
        };
        sim.sleep(sim.a_while(ms(1000))).await;
        let (data, at) = (stage.data(sim.random(1..6)), sim.random(0..30));
        let effect = sim.pick(&[
            self.attributes(),
            Effect::Truncate(at),
            Effect::Append(data.clone()),
            Effect::WriteAt(at, data),
        ]);
        client.write(&name, Effect::ToFile(born, effect.into())).await
    }

    /// Empties a file with `O_TRUNC` or `ftruncate`, and then writes to it. Others do so to the same file meanwhile.
    async fn save(&self) -> Result<()> {
        let (Self { stage, client }, name) = (self, "d0/f0".to_string());
        let (sim, stats) =
            (&stage.sim, client.stat_many(&client.session.latest(), std::slice::from_ref(&name)).await?);
        let opening = stats[0].as_ref().and_then(|stat| stat.lineage.opening()).filter(|_| sim.one_in(2));
        sim.sleep(sim.a_while(ms(1000))).await;
        let emptying =
            opening.map_or(Effect::Rewrite, |born| Effect::ToFile(born, Effect::TruncateToZero.into()));
        let queued = client.start(&name, emptying).await?;
        let born = opening.unwrap_or(queued.key());
        queued.acknowledged().await?;
        for _ in 0..sim.random(1..4) {
            let (data, at) = (stage.data(sim.random(1..6)), sim.random(0..30));
            let effect = if sim.one_in(4) { Effect::Append(data) } else { Effect::WriteAt(at, data) };
            client.write(&name, Effect::ToFile(born, effect.into())).await?;
            client.get_in_reach(&client.session.latest(), &[&name]).await?;
            sim.sleep(sim.a_while(ms(300))).await;
        }
        Ok(())
    }

    async fn relocate(&self) -> Result<()> {
        let Self { stage, client } = self;
        let sim = &stage.sim;
        let (from, to) = if sim.one_in(3) { (self.dir(), self.dir()) } else { (self.file(), self.file()) };
        match sim.random(0..4) {
            _ if from == to => Ok(()),
            0 => client.copy(&from, &to).await,
            1 => {
                let queued = client.start(&self.file(), Effect::Put(stage.data(1))).await?;
                let (put, renamed) = join(queued.acknowledged(), client.rename(&from, &to)).await;
                put.and(renamed)
            }
            2 if let Some(file) = sim.one_in(2).then(|| self.file()) => {
                match client.commit(&format!("{file}.tmp"), &file, stage.data(2)).await {
                    // A session that has died may have a claim in its way.
                    Err(Error::Unavailable(_)) => Ok(()),
                    result => result,
                }
            }
            _ => client.rename(&from, &to).await,
        }
    }

    fn effect(&self) -> (String, Effect) {
        let (stage, sim) = (&self.stage, &self.stage.sim);
        let data = stage.data(sim.random(1..6));
        match sim.random(0..22) {
            20.. => (self.file(), self.attributes()),
            0 if stage.heavy => (self.file(), Effect::Put(stage.data(limits::BLOCK / 2 + 8))),
            0..6 => (self.file(), Effect::Put(data)),
            6..10 => (self.file(), Effect::Append(data)),
            10..12 => (self.file(), Effect::WriteAt(sim.random(0..30), data)),
            12 => (self.file(), Effect::Truncate(sim.random(0..30))),
            13..15 => (self.file(), Effect::Delete),
            15 if sim.one_in(4) => (LOG.into(), sim.pick(&[Effect::Put(data), Effect::Delete])),
            _ => (LOG.into(), Effect::Append(data)),
        }
    }

    async fn pipeline(&self, writes: usize) -> Result<()> {
        let (mut queued, began) = (Vec::new(), self.stage.sim.now());
        self.stage.begins_write(&self.client);
        for _ in 0..writes {
            let (path, effect) = self.effect();
            queued.push(self.client.start(&path, effect).await?.acknowledged());
            if writes > 1 && self.stage.sim.one_in(2) {
                self.stage.sim.sleep(self.stage.sim.a_while(ms(4))).await;
            }
        }
        let result = join_all(queued).await.into_iter().collect();
        if let Err(error @ Error::Unavailable(_)) = &result {
            // Not even an early session's writes need another site.
            require!(
                self.client.may_fail_to_write(began) || self.client.was_stopped_since(began),
                "available: a write failed: {error}"
            );
        }
        result
    }

    /// Renames a directory whose files have so much metadata that the change takes several chunks.
    async fn large_rename(&self) -> Result<()> {
        let from = format!("large{}", self.stage.sim.random(0..u32::MAX));
        let attrs =
            Attrs { meta: [("note".into(), "x".repeat(limits::META - 4))].into(), ..Attrs::default() };
        for file in 0..5 {
            let (path, effect) = (format!("{from}/{file}"), Effect::Put(self.stage.data(1)));
            self.client.start_with(&path, effect, attrs.clone()).await?.acknowledged().await?;
        }
        self.stage.begins_write(&self.client);
        self.client.rename(&from, &format!("{from}-moved")).await
    }

    async fn call(&self) -> Result<()> {
        let Self { stage, client } = self;
        let (sim, reader) = (&stage.sim, client.session.latest());
        let patience = sim.a_while(ms(3000));
        if stage.emphasis.large_renames && sim.one_in(8) {
            return self.large_rename().await;
        } else if stage.emphasis.saves && sim.one_in(4) {
            return self.save().await;
        } else if stage.emphasis.eras && sim.one_in(4) {
            return self.relocate().await;
        } else if sim.one_in(10) || (stage.emphasis.retention && sim.one_in(3)) {
            return retention::call(stage, client, &self.file(), &self.file()).await;
        }
        match sim.random(0..100) {
            0..30 => self.pipeline(1).await,
            30..38 => self.pipeline(sim.random(2..6)).await,
            38..44 => self.amend().await,
            44..48 => client.refresh().await,
            48..58 => client.get_in_reach(&reader, &[self.file()]).await,
            58..62 => client.get_in_reach(&reader, &[self.file(), self.file(), LOG.into()]).await,
            62..65 => {
                let (file, offset, len) = (self.file(), sim.random(0..9), Some(sim.random(0..9)));
                client
                    .unless_stranded(&reader, &[&file], offset, len, client.read(&reader, &file, offset, len))
                    .await
                    .map(drop)
            }
            65..69 => client.stat_many(&reader, &[self.file(), self.dir()]).await.map(drop),
            69..72 => {
                client.list(&reader, &sim.pick(&[self.dir(), String::new()]), sim.one_in(2)).await.map(drop)
            }
            72..78 => self.relocate().await,
            78..84 => client.flush(patience).await,
            84 => client.flush_site(patience).await,
            85 => match client.site_token(TIMEOUT).await {
                Err(Error::Unavailable(_))
                    if client.site_awaits_a_backlog() || client.site_lacks_witnesses() =>
                {
                    Ok(())
                }
                token => token.map(|token| stage.tokens.borrow_mut().push(token)),
            },
            86..89 => client.token().await.map(|token| stage.tokens.borrow_mut().push(token)),
            89..93 => {
                let Some(token) = stage.tokens.borrow().last().cloned() else { return Ok(()) };
                client.wait_for(&token, patience).await
            }
            93..95 => {
                client.session.view().await.map(|it| stage.views.borrow_mut().extend(it.view().cloned()))
            }
            95..97 => {
                let Some(view) = stage.views.borrow().last().cloned() else { return Ok(()) };
                let read = async {
                    let pinned = client.session.view_at(view, patience).await?;
                    client.get_in_reach(&pinned, &[self.file(), self.file()]).await
                };
                retention::may_expire(read.await)
            }
            97..99 if stage.heavy => self.large_rename().await,
            _ => client.status().await.map(drop),
        }
    }
}
