//! `plait snapshot`.

use anyhow::Result;
use plait_client::{Session, Snapshot, View};
use plait_model::Container;
use plait_net::config::ClientConfig;
use serde_json::json;

use crate::remote::{Opening, Writing, parse_container};
use crate::show::{self, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Name the container as it is now; every site can then read it as CONTAINER@NAME
    Create(Change),
    /// List a container's snapshots, oldest first
    List {
        #[arg(value_parser = parse_container)]
        container: Container,
        /// Print one JSON object a line
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        opening: Opening,
    },
    /// Delete a snapshot, so that the space which only it needs can come back
    Delete(Change),
}

#[derive(clap::Args)]
pub struct Change {
    #[arg(value_parser = parse_container)]
    container: Container,
    name: String,
    #[command(flatten)]
    writing: Writing,
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        match self {
            Self::Create(Change { container, name, writing }) => {
                let create = async |session: &Session| {
                    anyhow::ensure!(
                        session.latest().has_container().await?,
                        "this site has seen no write to the container {container}"
                    );
                    Ok(session.create_snapshot(&name).await.map(drop)?)
                };
                writing.run(config, &container, create).await
            }
            Self::Delete(Change { container, name, writing }) => {
                writing
                    .run(config, &container, async |session| Ok(session.delete_snapshot(&name).await?))
                    .await
            }
            Self::List { container, json, opening } => {
                let session = opening.open(config, container.as_str()).await?;
                let snapshots = session.snapshots().await?;
                if json {
                    snapshots.iter().try_for_each(|snapshot| show::line(describe(&session, snapshot)))
                } else if snapshots.is_empty() {
                    Ok(())
                } else {
                    let row = |it: &Snapshot| [it.name.clone(), show::time(it.created.time as i64)];
                    show::line(table(["NAME", "CREATED"], snapshots.iter().map(row)))
                }
            }
        }
    }
}

fn describe(session: &Session, snapshot: &Snapshot) -> serde_json::Value {
    json!({
        "name": snapshot.name,
        "full_name": snapshot.full_name(),
        "created_ns": snapshot.created.time,
        "cut": session.cut_of(&View::from(snapshot.cut.clone())).to_string(),
    })
}
