//! A third machine stands in for a late partner, and gives its spare copies up once two others have them.

use plait_model::LaneId;
use plait_sim::Conditions;

use super::*;

const AUTHOR: NodeId = node(0, 1);
const PARTNER: NodeId = node(0, 2);
const THIRD: NodeId = node(0, 3);
const FIVE: Shape = Shape::of(5);

/// Starts a put every 10 ms, and gives the longest wait.
async fn stream(sim: &Sim, client: &Client, puts: u32) -> Duration {
    let wait = async |put: u32| {
        sim.sleep(ms(10) * put).await;
        let began = sim.now();
        let put = client.start(&format!("{began:?}"), Effect::Put("bytes".into())).await.unwrap();
        put.acknowledged().await.unwrap();
        sim.now() - began
    };
    futures::future::join_all((0..puts).map(wait)).await.into_iter().max().unwrap()
}

async fn steady_writer(sim: &Sim) -> Client {
    sim.world().report_load(AUTHOR, 0.2);
    let client = open(sim, AUTHOR).await;
    stream(sim, &client, 20).await;
    assert_eq!(batches(sim, THIRD), 0, "a prompt partner needs no help");
    client
}

fn batches(sim: &Sim, node: NodeId) -> usize {
    sim.world().back_up(node).sound().count()
}

#[test]
fn a_partners_stalls_cost_little_time_and_leave_no_trace() {
    case(&[FIVE, THREE], async |sim| {
        let client = steady_writer(sim).await;
        let watching = sim.world().lose(|_, _, message| {
            if let Message::ToVoter(ToVoter::Directory { news, .. }) = message {
                let cards = news.listings.iter().filter(|(node, _)| *node == THIRD);
                let mut lanes = cards.flat_map(|(_, listing)| listing.node_report.holdings.keys());
                assert!(lanes.all(|it: &LaneId| it.author() != AUTHOR), "a spare copy is in the directory");
            }
            false
        });
        let stalls = async {
            for _ in 0..10 {
                sim.world().set_paused(PARTNER, true);
                sim.sleep(ms(80)).await;
                sim.world().set_paused(PARTNER, false);
                sim.sleep(ms(220)).await;
            }
        };
        let (longest, ()) = futures::join!(stream(sim, &client, 300), stalls);
        assert!(longest < ms(25), "a write waits {longest:?}");
        sim.sleep(AGES).await;
        assert_eq!(batches(sim, THIRD), 0);
        assert_eq!(sim.world().short_of_copies(HOME.site), None);
        sim.world().heal([watching]);
    });
}

#[test]
fn a_partners_death_costs_little_time() {
    case(&[FIVE], async |sim| {
        let client = steady_writer(sim).await;
        sim.world().end_process(PARTNER, Crash::PowerLoss);
        let longest = stream(sim, &client, 60).await;
        assert!(longest < ms(25), "a write waits {longest:?}");
    });
}

/// Only the author and the third machine have it.
async fn put_with_a_spare(sim: &Sim) {
    let client = steady_writer(sim).await;
    sim.world().set_paused(PARTNER, true);
    client.put("f", "spare").await.unwrap();
    assert_eq!(batches(sim, THIRD), 1);
}

#[test]
fn a_spare_copy_outlasts_its_authors_disk() {
    case(&[FIVE], async |sim| {
        put_with_a_spare(sim).await;
        sim.world().replace_disk(AUTHOR, None);
        cut_power(sim, &[PARTNER]);
        sees(sim, &open(sim, HOME).await, "f", "spare").await;
    });
}

#[test]
fn a_spare_copy_stays_while_the_other_two_are_damaged() {
    case(&[FIVE], async |sim| {
        put_with_a_spare(sim).await;
        let place = sim.world().back_up(THIRD).sound().next().unwrap();
        sim.world().set_paused(PARTNER, false);
        sim.sleep(ms(20)).await;
        [AUTHOR, PARTNER].into_iter().for_each(|node| sim.world().damage_the_batch(node, place));
        sim.sleep(AGES * 3).await;
        assert_eq!(read(sim, HOME, "f").await.unwrap(), "spare");
    });
}

#[test]
fn torn_spare_copies_raise_no_alarm() {
    for count in [3, 4, 5] {
        case(&[FIVE], async move |sim| {
            let client = steady_writer(sim).await;
            sim.world().end_process(PARTNER, Crash::PowerLoss);
            sim.world().change(THIRD, |it| it.sync = ms(500));
            sim.within(ms(20) * count, stream(sim, &client, count)).await;
            client.kill();
            sim.world().end_process(THIRD, Crash::TornWrites);
            sim.world().replace_disk(AUTHOR, None);
            sim.heal_everything();
            sim.sleep(AGES * 2).await;
            assert_eq!(sim.status_of(HOME.site).await.unwrap().missing, []);
        });
    }
}

#[test]
fn spare_copies_that_do_not_help_are_few() {
    case(&[FIVE], async |sim| {
        let (client, spares) = (steady_writer(sim).await, Rc::new(Cell::new(0)));
        let counted = spares.clone();
        sim.world().lose(move |_, _, message| {
            let is_spare = matches!(message, Message::Copy { is_spare: true, .. });
            counted.set(counted.get() + u32::from(is_spare));
            is_spare
        });
        for _ in 0..30 {
            sim.world().change(PARTNER, |it| it.sync = ms(20));
            stream(sim, &client, 3).await;
            sim.world().change(PARTNER, |it| *it = Conditions::default());
            stream(sim, &client, 7).await;
        }
        assert!((10..30).contains(&spares.get()), "{spares:?}");
    });
}

#[test]
#[should_panic(expected = "a spare copy stays")]
fn a_spare_copy_is_given_up_after_a_restart() {
    unsettled_case(&[FIVE], async |sim| {
        put_with_a_spare(sim).await;
        sim.world().end_process(THIRD, Crash::Kill);
        sim.world().set_paused(PARTNER, false);
        sim.world().start(THIRD);
        sim.sleep(AGES * 2).await;
        assert_eq!(batches(sim, THIRD), 0, "a spare copy stays");
    });
}
