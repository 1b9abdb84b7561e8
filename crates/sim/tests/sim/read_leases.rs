//! Read leases, through stopped holders and restarted voters.

use std::cell::RefCell;

use futures::future::{join, join_all};
use plait_client::{Path, ReadLeases, Scope};
use plait_model::SiteId;
use plait_protocol::wire::read_leases::TERM;
use plait_sim::random::leasers::Leasers;
use plait_sim::{Crash, node};

use crate::restarts::restart_site;
use crate::*;

fn scope() -> Scope {
    Scope::entries(b"d")
}

async fn try_to_hold(sim: &Sim) -> (Client, ReadLeases) {
    let client = open(sim, sim.any_node_of(SiteId(0))).await;
    client.get("d/f").await.unwrap();
    let leases = ReadLeases::new(client.session.clone());
    leases.take(scope(), async |_| ()).await.unwrap();
    (client, leases)
}

async fn time_recall(sim: &Sim, writer: &Client) -> Duration {
    writer.put("d/f", "new").await.unwrap();
    let began = sim.now();
    writer.session.recall(&Path::file("d/f").unwrap(), None, Default::default()).await.unwrap();
    sim.now() - began
}

#[test]
fn no_cache_is_behind_a_recall_or_a_marker() {
    case(&[THREE, THREE], async |sim| {
        let (clients, end) = (RefCell::new(Vec::<Client>::new()), sim.now() + ms(40_000));
        let faults = async {
            while sim.now() < end {
                sim.sleep(ms(4000)).await;
                sim.pick(&clients.borrow()).stop_for(ms(sim.random(100..3000)));
            }
        };
        let leasers =
            Leasers::run(sim, SiteId(0), || sim.now() < end, |it| clients.borrow_mut().push(it.clone()));
        assert!(join(leasers, faults).await.0.hits.get() > 5000);
    });
}

#[test]
fn a_silent_holder_delays_one_recall_until_its_lease_has_ended_even_if_the_voters_forget_it() {
    for restarts in [false, true] {
        case(&[THREE, THREE], async move |sim| {
            open(sim, node(0, 0)).await.put("first", "").await.unwrap();
            sim.sleep(TERM).await;
            let (writer, (_holder, leases)) = (open(sim, node(0, 0)).await, try_to_hold(sim).await);
            assert!(leases.remaining(scope()) > TERM / 2);
            if restarts {
                restart_site(sim, SiteId(0));
            }
            assert!(time_recall(sim, &writer).await < TERM + ms(300));
            assert!(leases.remaining(scope()).is_zero(), "read leases: a recall has passed a holder");
            assert!(time_recall(sim, &writer).await < ms(50));
            assert!(try_to_hold(sim).await.1.remaining(scope()).is_zero(), "read leases: a contested grant");
        });
    }
}

#[test]
fn no_recall_waits_beyond_one_term_after_the_first_start() {
    case(&[THREE, THREE], async |sim| {
        let writer = open(sim, node(0, 0)).await;
        assert!(sim.now() < TERM - ms(400), "{:?}", sim.now());
        time_recall(sim, &writer).await;
        assert!((TERM..TERM + ms(200)).contains(&sim.now()), "{:?}", sim.now());
    });
}

#[test]
fn a_site_that_is_restored_to_before_its_first_write_waits_for_the_leases_that_it_has_forgotten() {
    unsettled_case(&[THREE], async |sim| {
        let disks = [0, 1, 2].map(|number| (node(0, number), sim.world().image(node(0, number))));
        publish(sim, node(0, 0), "first", "").await;
        sim.sleep(TERM).await;
        let (_holder, leases) = try_to_hold(sim).await;
        assert!(leases.remaining(scope()) > TERM / 2);
        disks.into_iter().for_each(|(node, disk)| sim.world().replace_disk(node, Some(disk)));
        sim.heal_everything();
        time_recall(sim, &open(sim, node(0, 0)).await).await;
        assert!(leases.remaining(scope()).is_zero(), "read leases: a recall has passed a holder");
    });
}

#[test]
fn no_lease_is_granted_while_a_silent_node_may_have_the_only_copy_of_a_recalled_write() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(0, 0), "first", "").await;
        sim.sleep(2 * TERM).await;
        let disks = [1, 2].map(|number| (node(0, number), sim.world().back_up(node(0, number))));
        let apart = sim.world().lose(|from, to, _| from.site != to.site);
        time_recall(sim, &open(sim, node(0, 0)).await).await;
        sim.world().end_process(node(0, 0), Crash::Kill);
        for (node, disk) in disks {
            sim.world().replace_disk(node, Some(disk));
            sim.world().start(node);
        }
        sim.world().heal([apart]);
        sim.sleep(3 * TERM).await;
        // Such a question has the voters recover.
        _ = open(sim, node(0, 1)).await.session.announce(&Path::file("d/g").unwrap()).await;
        for _ in 0..3 {
            sim.sleep(ms(500)).await;
            assert!(
                try_to_hold(sim).await.1.remaining(scope()).is_zero(),
                "read leases: a grant without the write"
            );
        }
        sim.world().start(node(0, 0));
        let holder = sim.within(AGES, async {
            loop {
                match try_to_hold(sim).await {
                    (_, leases) if leases.remaining(scope()).is_zero() => sim.sleep(ms(5)).await,
                    (holder, _) => return holder,
                }
            }
        });
        assert_eq!(text(&holder.await.unwrap(), "d/f").await.as_deref(), Some("new"));
    });
}

#[test]
fn a_recall_from_hundreds_of_holders_is_prompt() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        open(sim, node(0, 0)).await.put("first", "").await.unwrap();
        sim.sleep(2 * TERM).await;
        let (writer, holders) =
            (open(sim, node(0, 0)).await, join_all((0..300).map(|_| try_to_hold(sim))).await);
        let confirm = async |(_, leases): &(Client, ReadLeases)| {
            assert!(!leases.remaining(scope()).is_zero());
            let polls = leases.next_recalls().await.unwrap().into_iter().map(|(poll, _)| poll);
            leases.confirm(polls.collect()).await.unwrap();
        };
        let (_, time) = join(join_all(holders.iter().map(confirm)), time_recall(sim, &writer)).await;
        assert!(time < ms(50), "{time:?}");
    });
}
