//! Limited credentials, through wrong clocks and old disks.

use plait_client::{Error, Result};
use plait_model::access::{Policy, Subject};
use plait_sim::{node, users};

use crate::*;

async fn open_limited(sim: &Sim, home: NodeId, early: bool) -> Result<Client> {
    sim.open_as(home, users::limited("kim".into()), None, early).await
}

#[test]
fn a_disk_from_before_a_revocation_lets_nobody_back_in() {
    case(&[THREE], async |sim| {
        let older = sim.world().back_up(node(0, 0));
        let revocation =
            Policy { revoked_before: [(Subject::Client("kim".into()), 1)].into(), ..Policy::default() };
        for number in 0..3 {
            assert!(sim.amend(node(0, number), &revocation).await);
        }
        let late = sim.world().lose(|_, to, _| to == node(0, 0));
        restart_with(sim, node(0, 0), Some(older));
        assert!(matches!(open_limited(sim, node(0, 0), false).await, Err(Error::Denied(_))));
        sim.world().heal([late]);
    });
}

#[test]
fn limited_credentials_write_on_after_the_sites_clock_steps_back() {
    case(&[THREE], async |sim| {
        let client = open_limited(sim, node(0, 0), false).await.unwrap();
        set_clocks(sim, 0, -2);
        sim.sleep(SOON).await;
        client.put("f", "data").await.unwrap();
    });
}

#[test]
fn limited_credentials_write_after_an_early_read_from_a_site_whose_clock_is_ahead() {
    case(&[THREE, THREE], async |sim| {
        set_clocks(sim, 0, 2);
        stop_shipping(sim, |_| true);
        sim.sleep(ms(500)).await;
        publish(sim, node(0, 0), "input", "1").await;
        let client = open_limited(sim, node(1, 0), true).await.unwrap();
        sees(sim, &client, "input", "1").await;
        client.put("output", "2").await.unwrap();
    });
}
