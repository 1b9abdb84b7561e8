//! A write in a batch that overlaps the one before needs one seal, and a gap before it is still told from a crash.

use plait_model::{LaneId, Offset};

use super::*;

const PARTNER: NodeId = node(0, 1);

/// Sessions at a node that is busy enough to overlap its batches.
async fn writers<const N: usize>(sim: &Sim) -> [Client; N] {
    sim.world().report_load(HOME, 0.2);
    let clients = futures::future::join_all((0..N).map(|_| open(sim, HOME))).await;
    sim.sleep(ms(100)).await;
    clients.try_into().ok().unwrap()
}

fn batches(sim: &Sim, node: NodeId) -> Vec<(LaneId, Offset)> {
    sim.world().back_up(node).sound().collect()
}

fn stop_publishing(sim: &Sim) {
    sim.world().lose(|_, _, it| !matches!(it, Message::Copy { .. } | Message::Copied { .. }));
}

/// The site restarts without the author's disk. Whether it then lists anything as missing.
async fn raises_an_alarm(sim: &Sim) -> bool {
    restore(sim, back_up(sim, 0));
    restart_with(sim, HOME, None);
    sim.heal_everything();
    sim.sleep(AGES * 2).await;
    let status = sim.status_of(HOME.site).await.unwrap();
    assert_eq!(status.caught_up, status.missing.is_empty(), "{status:?}");
    !status.caught_up
}

#[test]
fn an_overlapping_batch_needs_no_later_one_and_still_exposes_a_gap() {
    unsettled_case(&[THREE], async |sim| {
        let clients @ [first, second] = &writers(sim).await;
        stop_publishing(sim);
        sim.world().change(PARTNER, |it| it.sync = ms(30));
        let gap = first.start("gap", Effect::Put("rots".into())).await.unwrap();
        sim.sleep(ms(4)).await;
        second.put("behind", "is sound").await.unwrap();
        gap.acknowledged().await.unwrap();
        clients.iter().for_each(Client::kill);
        let [rotten, _] = batches(sim, PARTNER)[..] else { panic!("a write has waited for a later batch") };
        sim.world().damage_the_batch(PARTNER, rotten);
        assert!(raises_an_alarm(sim).await, "an acknowledged write is hidden without an alarm");
    });
}

/// Each session starts a put in a batch of its own.
async fn start_puts(sim: &Sim, clients: &[Client]) {
    for (file, client) in clients.iter().enumerate() {
        drop(client.start(&format!("f{file}"), Effect::Put("bytes".into())).await.unwrap());
        sim.sleep(ms(12)).await;
    }
}

#[test]
fn torn_writes_at_the_partner_raise_no_alarm() {
    for count in [3, 4, 5] {
        case(&[THREE], async move |sim| {
            let clients = writers::<5>(sim).await;
            stop_publishing(sim);
            sim.world().change(PARTNER, |it| it.sync = ms(500));
            start_puts(sim, &clients[..count]).await;
            assert!(batches(sim, HOME).len() >= 3);
            clients.iter().for_each(Client::kill);
            [HOME, PARTNER].into_iter().for_each(|node| sim.world().end_process(node, Crash::TornWrites));
            assert!(!raises_an_alarm(sim).await, "a torn write passes for lost data");
        });
    }
}

#[test]
fn torn_writes_at_the_author_raise_no_alarm() {
    for count in [3, 4, 5] {
        case(&[THREE], async move |sim| {
            let clients = writers::<5>(sim).await;
            sim.world().lose(|_, _, _| true);
            sim.world().change(HOME, |it| it.sync = ms(500));
            start_puts(sim, &clients[..count]).await;
            clients.iter().for_each(Client::kill);
            (0..3).for_each(|number| sim.world().end_process(node(0, number), Crash::TornWrites));
            sim.heal_everything();
            sim.sleep(AGES * 2).await;
            assert_eq!(sim.status_of(HOME.site).await.unwrap().missing, []);
        });
    }
}

#[test]
fn a_batch_that_is_full_before_the_last_is_synced_still_exposes_a_gap() {
    unsettled_case(&[THREE], async |sim| {
        let clients @ [first, others @ ..] = &writers::<7>(sim).await;
        stop_publishing(sim);
        sim.world().change(HOME, |it| it.sync = ms(100));
        let mut puts = vec![first.start("gap", Effect::Put("rots".into())).await.unwrap()];
        sim.sleep(ms(4)).await;
        for (file, client) in (0..).zip(others) {
            let put = Effect::Put(noise(file, 200_000).into());
            puts.push(client.start(&format!("behind{file}"), put).await.unwrap());
        }
        for put in puts {
            put.acknowledged().await.unwrap();
        }
        clients.iter().for_each(Client::kill);
        let rotten = batches(sim, PARTNER)[0];
        sim.world().damage_the_batch(PARTNER, rotten);
        assert!(raises_an_alarm(sim).await, "an acknowledged write is hidden without an alarm");
    });
}

#[test]
fn a_copy_that_reaches_no_partner_raises_no_alarm() {
    case(&[THREE], async |sim| {
        let clients = writers::<3>(sim).await;
        stop_publishing(sim);
        sim.world().lose(|_, _, it| matches!(it, Message::Copy { run, .. } if run.start == 0));
        start_puts(sim, &clients).await;
        assert_eq!(batches(sim, HOME).len(), 3);
        clients.iter().for_each(Client::kill);
        // It tries both partners.
        sim.sleep(ms(1000)).await;
        assert!(!raises_an_alarm(sim).await, "a lost message passes for lost data");
    });
}

#[test]
fn a_new_partner_takes_over_behind_a_lost_confirmation() {
    case(&[THREE], async |sim| {
        let clients = writers::<3>(sim).await;
        sim.world().lose(|from, _, it| {
            from == PARTNER && matches!(it, Message::Copied { range, .. } if range.start == 0)
        });
        start_puts(sim, &clients[..2]).await;
        sim.world().lose(|_, to, it| to == PARTNER && matches!(it, Message::Copy { .. }));
        assert!(
            sim.within(ms(180), clients[2].put("last", "bytes")).await.is_some(),
            "it takes a third partner"
        );
    });
}

#[test]
fn a_slow_partner_gets_no_standing_queue() {
    case(&[Shape::of(2)], async |sim| {
        let ([client], sync) = (&writers(sim).await, ms(20));
        sim.world().change(PARTNER, |it| it.sync = sync);
        let wait = async |file: u32| {
            sim.sleep(ms(3) * file).await;
            let began = sim.now();
            let put = client.start(&format!("f{file}"), Effect::Put("bytes".into())).await.unwrap();
            put.acknowledged().await.unwrap();
            sim.now() - began
        };
        let mean = futures::future::join_all((0..300).map(wait)).await.iter().sum::<Duration>() / 300;
        assert!(mean < sync * 5, "a write waits {mean:?}");
    });
}

#[test]
fn awaited_writes_pass_the_beat_within_a_budget() {
    case(&[THREE], async |sim| {
        let [mut client] = writers(sim).await;
        sim.world().report_strain(HOME, 0.75);
        sim.sleep(ms(100)).await;
        // The mean wait, and the number of batches.
        let put_every = async |client: &Client, gap: Duration| {
            let before = batches(sim, HOME).len();
            let wait = async |file: u32| {
                sim.sleep(gap * file).await;
                let began = sim.now();
                let put = client.start(&format!("f{file}"), Effect::Put("bytes".into())).await.unwrap();
                put.acknowledged().await.unwrap();
                sim.now() - began
            };
            let waits = futures::future::join_all((0..200).map(wait)).await;
            (waits.iter().sum::<Duration>() / 200, batches(sim, HOME).len() - before)
        };
        let (plain, _) = put_every(&client, ms(5)).await;
        client.session = client.session.awaited();
        let (awaited, _) = put_every(&client, ms(5)).await;
        assert!(awaited + ms(2) < plain, "{awaited:?} against {plain:?}");
        sim.sleep(ms(100)).await;
        let (_, made) = put_every(&client, ms(1)).await;
        assert!(made <= 4 * 200 / 8 + 12, "{made} batches");
    });
}
