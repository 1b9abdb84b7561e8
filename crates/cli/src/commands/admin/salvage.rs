//! After a declaration, gives a path to the flushed bytes that it has left in no file.

use anyhow::{Context, Result, bail, ensure};

use super::zone::Zone;
use crate::show;

/// Makes the files that an earlier run has left out.
pub async fn resume(zone: &Zone) -> Result<()> {
    // A file may lack bytes of several lanes.
    if let Some(gap) = zone.statuses().await?.iter().flat_map(|it| &it.missing).find(|gap| !gap.unpublished) {
        bail!(
            "nothing was salvaged, since a range of lane {} is still missing; see `plait status`",
            gap.lane
        );
    }
    ensure!(run(zone).await, "some files were not salvaged");
    Ok(())
}

/// Whether all went well. The loss is declared by now, so a failure only gets a message.
pub async fn run(zone: &Zone) -> bool {
    let mut is_whole = true;
    let mut complain = |error: anyhow::Error| {
        is_whole = false;
        eprintln!("plait: {error:#}; run this command again to salvage what is left of files with lost bytes")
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
            one.await.with_context(|| format!("{container} was not salvaged")).unwrap_or_else(&mut complain);
        }
        anyhow::Ok(())
    };
    all.await.context("no container was salvaged").unwrap_or_else(complain);
    is_whole
}
