//! The one failed read that the rule "available" lets pass, and its neighbours, which it does not.

use futures::future::join;
use plait_client::Error;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::node;

use crate::*;

const HERE: SiteId = SiteId(0);
const SITES: &[Shape] = &[THREE, THREE, THREE];
/// A case's copies are on nodes 0 and 1, so this one has to fetch.
const READER: NodeId = node(0, 2);

/// Stores `f` at all sites, and opens a session to read it.
async fn begin(sim: &Sim) -> Client {
    publish(sim, node(0, 0), "f", "early").await;
    sim.sleep(ms(1000)).await;
    open(sim, READER).await
}

fn rot_all_on(sim: &Sim, numbers: &[u16]) {
    for &number in numbers {
        while sim.world().damage_a_batch(node(0, number)) {}
    }
}

/// Makes reads fail where a sound product would serve them.
fn lose_all_stored_bytes(sim: &Sim) {
    sim.world().lose(|_, _, it| matches!(it, Message::Fetched { .. } | Message::Shipped { .. }));
}

/// Reads from `offset` on, which must fail as unavailable. Whether the rule lets that pass.
async fn is_excused(client: &Client, path: &str, offset: u64) -> bool {
    let reader = client.session.latest();
    match client.unless_stranded(&reader, &[path], offset, None, reader.read(path, offset, None)).await {
        Ok(None) => true,
        Err(Error::Unavailable(_)) => false,
        other => panic!("the read gave {other:?}"),
    }
}

#[test]
fn a_read_of_bytes_that_rotted_at_a_cut_off_site_fails_until_a_link_returns() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        let partition = sim.world().isolate(HERE);
        rot_all_on(sim, &[0, 1]);
        assert!(is_excused(&client, "f", 0).await);
        sim.world().heal(partition);
        assert_eq!(text(&client, "f").await.unwrap(), "early");
    });
}

#[test]
fn other_files_and_other_ranges_of_the_file_have_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        sim.world().isolate(HERE);
        rot_all_on(sim, &[0, 1]);
        let writer = open(sim, node(0, 0)).await;
        writer.put("g", "sound").await.unwrap();
        writer.write("f", append("late")).await.unwrap();
        writer.session.close().await.unwrap();
        sees(sim, &client, "g", "sound").await;
        lose_all_stored_bytes(sim);
        assert!(is_excused(&client, "f", 4).await);
        assert!(!is_excused(&client, "f", 5).await);
        assert!(!is_excused(&client, "g", 0).await);
    });
}

#[test]
fn a_read_of_the_same_file_at_an_older_view_lends_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        let old = client.session.view().await.unwrap();
        sim.world().isolate(HERE);
        rot_all_on(sim, &[0, 1]);
        publish(sim, node(0, 0), "f", "sound").await;
        sim.sleep(ms(1000)).await;
        sees(sim, &client, "f", "sound").await;
        lose_all_stored_bytes(sim);
        let stranded = client.unless_stranded(&old, &["f"], 0, None, old.read("f", 0, None));
        let (stranded, excused) = join(stranded, is_excused(&client, "f", 0)).await;
        assert!(matches!(stranded, Ok(None)) && !excused);
    });
}

#[test]
fn a_read_that_the_index_never_answers_has_no_excuse() {
    case(&[Shape { shards: 1, ..THREE }, THREE], async |sim| {
        let client = begin(sim).await;
        sim.world().isolate(HERE);
        rot_all_on(sim, &[0, 1]);
        sim.world().lose(|_, _, it| matches!(it, Message::Query { .. }));
        assert!(!is_excused(&client, "f", 0).await);
    });
}

#[test]
fn one_sound_copy_leaves_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        sim.world().isolate(HERE);
        rot_all_on(sim, &[0]);
        lose_all_stored_bytes(sim);
        assert!(!is_excused(&client, "f", 0).await);
    });
}

#[test]
fn a_copy_that_went_some_other_way_leaves_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        sim.world().isolate(HERE);
        rot_all_on(sim, &[0]);
        restart_with(sim, node(0, 1), None);
        assert!(!is_excused(&client, "f", 0).await);
    });
}

#[test]
fn a_copy_that_rots_during_the_call_leaves_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        sim.world().isolate(HERE);
        rot_all_on(sim, &[0]);
        lose_all_stored_bytes(sim);
        let rot = async {
            sim.sleep(ms(1000)).await;
            rot_all_on(sim, &[1, 2]);
        };
        assert!(!join(is_excused(&client, "f", 0), rot).await.0);
    });
}

#[test]
fn a_link_to_any_other_site_leaves_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        let [here, there] = [HERE, SiteId(1)].map(|site| sim.world().nodes_of(site));
        sim.world().cut(&here, &there);
        rot_all_on(sim, &[0, 1]);
        lose_all_stored_bytes(sim);
        assert!(!is_excused(&client, "f", 0).await);
    });
}

#[test]
fn a_link_that_returns_for_part_of_the_call_leaves_no_excuse() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        let partition = sim.world().isolate(HERE);
        rot_all_on(sim, &[0, 1]);
        lose_all_stored_bytes(sim);
        let flicker = async {
            sim.sleep(ms(1000)).await;
            sim.world().heal(partition);
            sim.sleep(ms(1000)).await;
            sim.world().isolate(HERE);
        };
        assert!(!join(is_excused(&client, "f", 0), flicker).await.0);
    });
}

#[test]
fn a_rotten_batch_excuses_other_reads_only_while_both_replicas_must_be_rebuilt() {
    case(&[Shape { shards: 1, ..THREE }, THREE], async |sim| {
        let client = begin(sim).await;
        let partition = sim.world().isolate(HERE);
        rot_all_on(sim, &[0, 1]);
        for (number, both) in [(0, false), (1, true)] {
            sim.world().damage_index(node(0, number));
            sim.sleep(SOON).await;
            let began = sim.now();
            assert_eq!(client.get("absent").await.is_err(), both);
            assert_eq!(client.may_fail(began), both);
        }
        sim.world().heal(partition);
        sim.sleep(SOON).await;
        assert!(!client.may_fail(sim.now()));
        assert_eq!(text(&client, "f").await.unwrap(), "early");
    });
}

#[test]
fn a_link_is_no_help_once_the_last_sound_copy_is_gone() {
    case(SITES, async |sim| {
        let client = begin(sim).await;
        lose_all_stored_bytes(sim);
        rot_all_on(sim, &[0, 1]);
        wipe(sim, 1);
        assert!(!is_excused(&client, "f", 0).await);
        wipe(sim, 2);
        assert!(is_excused(&client, "f", 0).await);
    });
}
