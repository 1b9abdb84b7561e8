//! Calls that reach back towards the floor: snapshots, old views, and writes that take long.

use plait_client::{Error, Result};
use plait_model::limits;

use super::stage::Stage;
use crate::{Client, Sim, ms};

pub async fn call(stage: &Stage, client: &Client, file: &str, other: &str) -> Result<()> {
    let (sim, session) = (&stage.sim, &client.session);
    let (name, long) = (format!("s{}", sim.random(0..2)), ms(sim.random(300..3500)));

    match sim.random(0..14) {
        12.. if sim.world().sites().contains(&client.beside.site) => {
            _ = sim.visit_the_past(client.beside).await;
            Ok(())
        }
        0..3 => match session.create_snapshot(&name).await {
            Err(Error::Unavailable(_)) if client.has_read_ahead() => Ok(()),
            result => result.map(drop),
        },
        3..6 => match by_name(&name, async |name| session.snapshot(name).await).await {
            Err(Error::Unavailable(_)) if client.awaits_a_backlog() => Ok(()),
            snapshot => may_expire(client.get_in_reach(&snapshot?, &[file, other]).await),
        },
        6 => match by_name(&name, async |name| session.delete_snapshot(name).await).await {
            Err(Error::Unavailable(_)) if client.awaits_a_backlog() => Ok(()),
            result => result,
        },
        7..9 => {
            let view = session.view().await?;
            sim.sleep(long).await;
            client.get_in_reach(&view, &[file, other]).await
        }
        9 if stage.heavy => client.put_slowly(file, stage.data(limits::BLOCK / 2), sim.sleep(long)).await,
        _ if file != other => {
            client.stop_before_writing(long);
            client.rename(file, other).await
        }
        _ => Ok(()),
    }
}

/// A name that means several snapshots is refused with their full names, of which this takes the first.
async fn by_name<T>(name: &str, call: impl AsyncFn(&str) -> Result<T>) -> Result<T> {
    match call(name).await {
        Err(Error::Invalid(ref text)) if let Some((_, names)) = text.split_once("give one of ") => {
            call(names.split_once(", ").expect("it names several").0).await
        }
        result => result,
    }
}

/// For a read of a view that nothing leases: an old cut, or a snapshot that another session may delete.
pub fn may_expire(result: Result<()>) -> Result<()> {
    result.or_else(|error| if matches!(error, Error::Expired(_)) { Ok(()) } else { Err(error) })
}

/// Requires that, with every fault healed and every session gone, the floor passes all that was written.
pub async fn floor_catches_up(sim: &Sim) {
    let sites = sim.world().sites();
    for site in sites {
        let caught_up = async || match sim.tend(site).await?.floor {
            floor if floor.in_window_bytes + floor.overdue_bytes == 0 && floor.held_by.is_empty() => Ok(()),
            floor => Err(format!("{floor:?}")),
        };
        sim.insist("the floor", caught_up).await;
    }
}
