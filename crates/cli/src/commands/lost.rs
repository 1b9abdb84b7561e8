//! `plait lost`.

use std::ffi::OsString;
use std::path::Path;

use anyhow::Result;
use bytesize::ByteSize;
use plait_client::{Error, LostCopy, LostWrite, LostWrites, Session};
use plait_model::Container;
use plait_net::config::ClientConfig;

use super::read::print;
use crate::interrupt::unless_interrupted;
use crate::remote::{connect, parse_container, parse_time};
use crate::show::{self, Escaped, table};

#[derive(clap::Args)]
pub struct Command {
    #[arg(value_parser = parse_container)]
    container: Container,
    #[command(flatten)]
    action: Action,
    /// How long to wait for the site: seconds, or a time such as 5m
    #[arg(long, value_name = "TIME", default_value = "30", value_parser = parse_time)]
    timeout: std::time::Duration,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct Action {
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// Copy one out to a local file, or with - to standard output
    #[arg(long, num_args = 2, value_names = ["ID", "FILE"], action = clap::ArgAction::Set)]
    get: Option<Vec<OsString>>,
    /// Take these off the list at every site, and give up their bytes
    #[arg(long, num_args = 1.., value_name = "ID")]
    dismiss: Option<Vec<String>>,
    /// Do that for all of your own that are listed now, or as an administrator for everyone's
    #[arg(long)]
    dismiss_all: bool,
}

impl Command {
    pub async fn run(self, config: &ClientConfig) -> Result<()> {
        let (mut lost, session) = match connect(config, self.container.as_str(), self.timeout).await {
            Ok(session) => (session.lost().await?, session),
            Err(error) if matches!(error.downcast_ref(), Some(Error::Denied(_))) => {
                // A site that does not keep the container may have taken writes to it by mistake.
                let lost = LostWrites::misplaced(config, self.container.as_str(), self.timeout)
                    .await?
                    .ok_or(error)?;
                let session = lost.session().clone();
                (lost, session)
            }
            Err(error) => return Err(error),
        };
        match self.action {
            Action { get: Some(words), .. } => {
                get(lost, &words[0].to_string_lossy(), words[1].as_ref()).await
            }
            Action { dismiss: Some(ids), .. } => {
                let writes = lost.find(&ids).await?;
                session.dismiss(&writes).await?;
                session.close().await?;
                for write in writes.iter().filter(|write| write.id.through < write.time) {
                    let path = Escaped(write.path.as_bytes());
                    eprintln!("plait: {path} has lost more writes since {}, and those stay listed", write.id);
                }
                Ok(())
            }
            Action { dismiss_all: true, .. } => {
                let mut spared = 0;
                while let page @ [_, ..] = &lost.next_page().await?[..] {
                    let own: Vec<_> = page.iter().filter(|it| session.may_dismiss(it)).cloned().collect();
                    spared += page.len() - own.len();
                    session.dismiss(&own).await?;
                }
                if spared > 0 {
                    eprintln!(
                        "plait: left {spared} of other users, which only they or an administrator may dismiss"
                    );
                }
                Ok(session.close().await?)
            }
            Action { json, .. } => list(&session, lost, json).await,
        }
    }
}

async fn get(mut lost: LostWrites, id: &str, to: &Path) -> Result<()> {
    let write = lost.find(&[id.into()]).await?.swap_remove(0);
    let LostCopy { file, missing } = lost.download(&write).await?;
    if to == "-" {
        print(file).await?
    } else {
        unless_interrupted(plait_transfer::save(file, to)).await??
    }
    Ok(missing.check()?)
}

async fn list(session: &Session, mut lost: LostWrites, json: bool) -> Result<()> {
    let (mut rows, mut is_empty) = (Vec::new(), true);
    while let page @ [_, ..] = &lost.next_page().await?[..] {
        is_empty = false;
        match json {
            true => page.iter().try_for_each(|write| show::line(describe(write)))?,
            false => rows.extend(page.iter().map(row)),
        }
    }
    // A misspelt name must not pass for a container that has lost nothing.
    if is_empty && !session.was_written().await? {
        eprintln!("plait: this site has seen no write to that container");
    }
    for lane in session.status().await?.ended.iter().filter(|lane| lane.unindexed_bytes > 0) {
        eprintln!(
            "plait: {} of lane {} lie behind a lost range, and may have more. Only `plait admin declare-lost --let-in` reads them",
            ByteSize(lane.unindexed_bytes),
            lane.lane
        );
    }
    if rows.is_empty() {
        Ok(())
    } else {
        show::line(table(["ID", "TIME", "USER", "FORM", "SIZE", "PATH", "WHY"], rows))
    }
}

fn row(write: &LostWrite) -> [String; 7] {
    let text = |bytes: &[u8]| Escaped(bytes).to_string();
    [
        write.id.to_string(),
        show::time(write.time as i64),
        text(write.user.as_deref().unwrap_or("-").as_bytes()),
        write.form.name().into(),
        ByteSize(write.size).to_string(),
        text(write.path.as_bytes()),
        text(write.why.as_bytes()),
    ]
}

fn describe(write: &LostWrite) -> serde_json::Value {
    let mut value = show::path_json(write.path.as_bytes());
    value["id"] = write.id.to_string().into();
    value["user"] = write.user.as_deref().into();
    value["time"] = show::time(write.time as i64).into();
    value["time_ns"] = write.time.into();
    value["why"] = write.why.as_str().into();
    value["form"] = write.form.name().into();
    value["size"] = write.size.into();
    value["log"] = format!("{}:{}", write.log.0, write.log.1).into();
    value
}
