//! Reads as of a time, held against the oracle.

use std::collections::BTreeMap;

use plait_client::{Error, Moment, Result};
use plait_model::history::Action;
use plait_model::{NodeId, Path, SiteId, Time};

use crate::{Client, Sim};

impl Sim {
    /// Reads all files as of `time`, and requires them to be what they were.
    pub async fn read_as_of(&self, home: NodeId, time: Time) -> Result<BTreeMap<Path, Vec<u8>>> {
        self.read_all(&self.go_back(home, time).await?, time).await
    }

    async fn go_back(&self, home: NodeId, time: Time) -> Result<Client> {
        let client = self.open(home).await?;
        client.session.go_back(&Moment { time, side: None, is_stamp: !time.is_multiple_of(1000) }).await?;
        Ok(client)
    }

    async fn read_all(&self, client: &Client, time: Time) -> Result<BTreeMap<Path, Vec<u8>>> {
        let past = client.session.latest();
        let due = self.world().oracle.files_as_of(past.view().expect("it is fixed"), time);
        let listed = past.list("", true)?.collect().await?;
        let paths: Vec<_> = listed.iter().filter(|it| !it.is_dir()).map(|it| &it.path).collect();
        require_eq!(paths, Vec::from_iter(due.keys()), "history: the files as of {time}");
        for (path, bytes) in &due {
            require!(past.get(path).await? == bytes, "history: {path:?} has other bytes as of {time}");
        }
        Ok(due)
    }

    /// Reads as of some operation's time. That may fail while there are faults, but history must not have ended early.
    pub async fn visit_the_past(&self, home: NodeId) -> Result<()> {
        let stamps = self.world().oracle.stamps();
        let Some(time) = (!stamps.is_empty()).then(|| self.pick(&stamps)) else { return Ok(()) };
        let (outcome, view) = match self.go_back(home, time).await {
            Ok(client) => (self.read_all(&client, time).await, client.session.latest().view().cloned()),
            Err(error) => (Err(error), None),
        };
        let oracle = &mut self.world().oracle;
        let has_no_copy_left =
            outcome.is_err() && view.is_some_and(|view| oracle.has_no_copy_left(&view, time));
        match outcome {
            Err(Error::Expired(why)) => {
                let is_excused = oracle.may_have_expired(time) || (why.contains("bytes") && has_no_copy_left);
                require!(is_excused, "history: as of {time}, {why}");
                Ok(())
            }
            Err(Error::Lost(_) | Error::Unavailable(_)) if has_no_copy_left => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Data that a disk still has, once every file is deleted.
    pub fn leftover(&self) -> Option<String> {
        self.world().oracle.leftover()
    }

    pub fn note_readers_view(&self, reader: &plait_client::Reader) {
        self.world().oracle.space.readers_view = reader.view().cloned();
    }

    /// For a settled site.
    pub async fn check_history(&self, site: SiteId) {
        let attempt = async || {
            self.visit_the_past(self.any_node_of(site)).await?;
            let client = self.open(self.any_node_of(site)).await?;
            let reader = client.session.view().await?;
            let conflicts = reader.conflicts().await?;
            let paths = Vec::from_iter(conflicts.iter().map(|it| &it.path));
            self.world().oracle.check_unlisted(reader.view().expect("it is not early"), &paths);
            for conflict in conflicts.iter().filter(|it| !it.is_possible) {
                let [.., earlier, later] = &conflict.sides[..] else { panic!("history: {conflict:?}") };
                // A side's last appends may have come after the conflict.
                if ![earlier.action, later.action].contains(&Action::Append) {
                    self.world().oracle.check_conflict(&conflict.path, [earlier.time, later.time]);
                }
            }
            Ok(())
        };
        self.insist("history", async || attempt().await.map_err(|error: Error| error.to_string())).await;
    }
}
