//! Tries revoked credentials at every site, again and again.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use plait_client::{ClientConfig, Error, Options, Session};
use plait_dev::Cluster;
use rand::prelude::*;
use tokio::task::JoinSet;

use crate::Rule;
use crate::history::Event;
use crate::log::Log;
use crate::record;

const PAUSE: Duration = Duration::from_millis(100);

type Clients = Arc<Mutex<Vec<ClientConfig>>>;

pub struct Revoked {
    clients: Clients,
    tasks: JoinSet<Result<()>>,
}

impl Revoked {
    pub fn start(cluster: &Cluster, records: &Path, seed: u64) -> Result<Self> {
        let log = Arc::new(Log::create(&records.join("revoked"))?);
        let (clients, mut tasks) = (Clients::default(), JoinSet::new());
        for site in cluster.sites()? {
            tasks.spawn(try_at(site, clients.clone(), record::container(seed), log.clone()));
        }
        Ok(Self { clients, tasks })
    }

    pub fn add(&self, clients: Vec<ClientConfig>) {
        self.clients.lock().extend(clients);
    }

    pub async fn stop(&mut self) -> Result<()> {
        self.tasks.try_join_next().transpose()?.transpose()?;
        self.tasks.shutdown().await;
        Ok(())
    }
}

/// Half of the time the last one.
fn pick(clients: &Clients, site: &str) -> Option<ClientConfig> {
    let clients = clients.lock();
    let mut here = clients.iter().filter(|client| client.site == site);
    if rand::random() { here.next_back() } else { here.choose(&mut rand::rng()) }.cloned()
}

async fn try_at(site: String, clients: Clients, container: String, log: Arc<Log>) -> Result<()> {
    loop {
        tokio::time::sleep(PAUSE).await;
        let Some(client) = pick(&clients, &site) else { continue };
        let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
        match Session::connect_with(&client, &container, options).await {
            Ok(session) => {
                session.abort();
                let text = format!("{site} opened a session for revoked credentials");
                log.add(0, [Event::Broke(Rule::Access, text)])?;
            }
            Err(Error::Denied(_)) => log.add(0, [Event::ShutOut])?,
            Err(_) => {}
        }
    }
}
