//! After a declaration, gives a path to the flushed bytes that it has left in no file.

use anyhow::Context;

use super::zone::Zone;
use crate::show;

/// The loss is declared by now, so a failure only gets a message.
pub async fn run(zone: &Zone) {
    let complain = |error: anyhow::Error| {
        eprintln!("plait: {error:#}; `plait lost CONTAINER` has what is left of files with lost bytes")
    };
    let all = async {
        let reached = zone.topology.live_sites().find(|site| zone.sessions.contains_key(&site.id));
        let site = reached.context("no site answers")?;
        for container in zone.containers(site).await? {
            let one = async {
                let session = zone.session_in(site, &container).await?;
                for path in session.salvage().await? {
                    show::line(format_args!(
                        "{path:?} in {container} has what is left of a file with lost bytes"
                    ))?;
                }
                anyhow::Ok(session.close().await?)
            };
            one.await.with_context(|| format!("{container} was not salvaged")).unwrap_or_else(complain);
        }
        anyhow::Ok(())
    };
    all.await.context("no container was salvaged").unwrap_or_else(complain)
}
