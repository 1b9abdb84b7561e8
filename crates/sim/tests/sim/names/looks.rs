//! Looks under a claim, and names that several writers share.

use std::cell::Cell;

use futures::future::{join, join_all};
use plait_client::{Claim, Error, Hold, Reader};
use plait_model::Path;
use plait_sim::node;

use crate::*;

/// Claims `d/f`, and gives its size.
async fn hold(client: &Client, hold: Hold) -> (Claim, Option<u64>) {
    let size = async |view: Reader| Ok(view.stat_many(["d/f"]).await?.pop().flatten().map(|stat| stat.size));
    client.session.claim_and_look(&[(Path::file("d/f").unwrap(), hold)], size).await.unwrap()
}

#[test]
fn a_look_under_a_claim_has_what_every_earlier_holder_wrote() {
    case(&[THREE], async |sim| {
        let clients = [open(sim, node(0, 0)).await, open(sim, node(0, 1)).await];
        let appended = &Cell::new(0);
        let append = async |client: &Client, how| {
            for _ in 0..10 {
                let (claim, size) = hold(client, how).await;
                assert!(how == Hold::Shared || size.unwrap_or(0) == appended.get());
                client.write("d/f", Effect::Append("x".into())).await.unwrap();
                appended.set(appended.get() + 1);
                claim.release_acknowledged().await.unwrap();
            }
        };
        let holds = [Hold::Shared, Hold::Shared, Hold::Loose, Hold::Prompt];
        join_all(clients.iter().flat_map(|client| holds.map(|how| append(client, how)))).await;
    });
}

#[test]
fn a_creator_waits_for_those_who_share_the_name_and_they_do_not_wait_for_each_other() {
    case(&[THREE], async |sim| {
        let (one, other) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        let claims = join_all([&one, &one, &other].map(|client| hold(client, Hold::Shared))).await;
        let putting = async {
            sim.sleep(ms(200)).await;
            one.put("d/f", "object").await.unwrap();
            drop(claims);
        };
        let creator = open(sim, node(0, 2)).await;
        assert!(matches!(join(creator.session.claim("d/f"), putting).await.0, Err(Error::Exists(_))));
    });
}

#[test]
fn a_stream_of_sharers_lets_a_sole_claim_in() {
    case(&[THREE], async |sim| {
        let clients = join_all((0..3).map(|number| open(sim, node(0, number)))).await;
        let is_over = Cell::new(false);
        let share = async |number: usize| {
            while !is_over.get() {
                let (claim, _) = hold(&clients[number % 2], Hold::Shared).await;
                sim.sleep(ms(30 + 7 * number as u64)).await;
                claim.release_acknowledged().await.unwrap();
            }
        };
        let claiming = async {
            // The second is a sharer's own session.
            for client in [&clients[2], &clients[0]] {
                sim.sleep(ms(300)).await;
                let began = sim.now();
                hold(client, Hold::Prompt).await.0.release().await.unwrap();
                assert!(sim.now() < began + ms(500));
            }
            is_over.set(true);
        };
        join(join_all((0..8).map(share)), claiming).await;
    });
}
