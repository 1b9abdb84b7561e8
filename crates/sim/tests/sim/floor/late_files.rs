//! What a late file has, and how long its bytes stay.

use plait_client::Stat;
use plait_model::history::times::stamp_after;

use super::*;

const HOME: NodeId = node(0, 0);
const FAR: NodeId = node(1, 0);

/// An append through the open file "f", which both sites show by then.
async fn append_to_open_file(sim: &Sim, writer: &Client) -> Effect {
    publish(sim, FAR, "f", "").await;
    sees(sim, writer, "f", "").await;
    let born = writer.session.latest().stat("f").await.unwrap().lineage.born.unwrap();
    Effect::ToFile(born, append("missed").into())
}

async fn late_file(client: &Client) -> Stat {
    let files = client.list(&client.session.latest(), "", true).await.unwrap();
    files.into_iter().find(|file| file.path.as_bytes().starts_with(b"f.late")).expect("there is a late file")
}

#[test]
fn a_snapshot_keeps_a_late_file_that_is_deleted() {
    case(&[BRIEF, BRIEF], async |sim| {
        let writer = open(sim, HOME).await;
        let missed = append_to_open_file(sim, &writer).await;
        open(sim, FAR).await.rename("f", "g").await.unwrap();
        writer.write("f", missed).await.unwrap();
        writer.put("f", "next").await.unwrap();
        sees(sim, &writer, "g", "").await;
        let late = String::from_utf8(late_file(&writer).await.path.as_bytes().to_vec()).unwrap();
        writer.session.create_snapshot("kept").await.unwrap();
        delete(sim, HOME, &late).await;
        space_is_freed(sim, HOME).await;
        assert_eq!(text_at(&writer.session.snapshot("kept").await.unwrap(), &late).await.unwrap(), "missed");
    });
}

/// Two at different nodes that go on from their cut's time by the same step.
async fn sessions_with_one_stamp(sim: &Sim) -> (Client, Client) {
    let mut opened = std::collections::BTreeMap::new();
    loop {
        for number in [0, 1] {
            let client = open(sim, node(1, number)).await;
            let stamp = stamp_after(client.session.highest_key().time, client.session.id());
            if let Some(other) = opened.remove(&(1 - number, stamp)) {
                return (client, other);
            }
            opened.insert((number, stamp), client);
        }
    }
}

#[test]
fn two_renames_with_one_stamp_leave_a_missed_append_once() {
    case(&[THREE, THREE], async |sim| {
        let writer = open(sim, HOME).await;
        let missed = append_to_open_file(sim, &writer).await;
        let apart = sim.world().isolate(FAR.site);
        writer.write("f", missed).await.unwrap();
        // Behind their cut's time, clocks only count.
        set_clocks(sim, FAR.site.0, -1);
        crate::restarts::restart_site(sim, FAR.site);
        sim.sleep(SOON).await;
        assert!(sim.vouch(FAR.site).await);
        sim.sleep(SOON).await;
        let (one, other) = sessions_with_one_stamp(sim).await;
        assert_eq!(join(one.rename("f", "g"), other.rename("f", "h")).await, (Ok(()), Ok(())));
        let stamp = async |client: &Client, path| {
            client.session.latest().stat(path).await.unwrap().last.unwrap().time
        };
        assert_eq!(stamp(&one, "g").await, stamp(&other, "h").await);
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        assert_eq!(late_file(&writer).await.size, "missed".len() as u64);
    });
}

/// Gives the name of a late file that only early sessions see. The rename that made it went with its site, which is
/// not yet retired, and the old path is deleted.
async fn late_file_of_a_lost_rename(
    sim: &Sim,
    early: &Client,
    its_site: Fullness,
    reads_early_at_home: bool,
) -> String {
    let writer = open(sim, HOME).await;
    let missed = append_to_open_file(sim, &writer).await;
    sim.sleep(SOON).await;
    stop_shipping(sim, |lane| lane.author().site == FAR.site);
    open(sim, FAR).await.rename("f", "g").await.unwrap();
    if reads_early_at_home {
        sees(sim, &sim.open_early(HOME).await.unwrap(), "g", "").await;
    }
    sees(sim, early, "g", "").await;
    early.put("awaits the rename", "").await.unwrap();
    sim.sleep(ms(500)).await;
    sim.world().destroy_site(FAR.site);
    fill(sim, early.beside.site.0, its_site);
    sim.sleep(SOON).await;
    writer.write("f", missed).await.unwrap();
    writer.write("f", Effect::Delete).await.unwrap();
    writer.session.close().await.unwrap();
    sim.sleep(AGES * 2).await;
    String::from_utf8(late_file(early).await.path.as_bytes().to_vec()).unwrap()
}

/// The renamer's site was full, and has only the records.
fn rename_before_the_declaration(reads_early_at_home: bool) {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
        let third = node(2, 0);
        let early = sim.open_early(third).await.unwrap();
        let late = late_file_of_a_lost_rename(sim, &early, Fullness::Small, reads_early_at_home).await;
        let unfilled =
            sim.world().lose(|from, to, it| from.site != to.site && matches!(it, Message::Sweep(_)));
        let unshipped = stop_shipping(sim, |_| true);
        fill(sim, third.site.0, Fullness::Roomy);
        sim.sleep(SOON).await;
        early.rename(&late, "saved").await.unwrap();
        early.kill();
        sim.retire(FAR.site).await;
        sim.sleep(AGES * 2).await;
        sim.declare_lost(&sim.status_of(third.site).await.unwrap()).await;
        assert!(!sim.world().topology.lost.is_empty());
        crate::restarts::restart_site(sim, HOME.site);
        sim.sleep(AGES * 2).await;
        sim.world().heal([unfilled, unshipped]);
        sim.settle().await;
        assert_eq!(read(sim, HOME, "saved").await.unwrap(), "missed");
        plait_sim::random::deletes_free_everything(sim).await;
    });
}

#[test]
fn a_late_file_that_is_renamed_before_its_cause_is_declared_lost_keeps_its_bytes() {
    rename_before_the_declaration(true);
}

#[test]
fn a_late_file_that_only_one_sites_early_view_shows_keeps_its_bytes() {
    rename_before_the_declaration(false);
}

async fn free_a_late_file_that_an_early_view_showed(sim: &Sim) {
    let early = sim.open_early(node(2, 0)).await.unwrap();
    let late = late_file_of_a_lost_rename(sim, &early, Fullness::Small, false).await;
    sim.retire(FAR.site).await;
    sim.sleep(AGES * 2).await;
    fill(sim, 2, Fullness::Roomy);
    assert!(early.rename(&late, "saved").await.unwrap_err().is_ended());
    assert_eq!(text(&sim.open_early(node(2, 0)).await.unwrap(), &late).await, None);
}

#[test]
fn no_early_view_shows_such_a_file_once_its_bytes_can_be_freed() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], free_a_late_file_that_an_early_view_showed);
}

#[test]
#[should_panic(expected = "bytes that no file has are missing")]
fn a_full_site_catches_up_without_a_freed_late_file() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        free_a_late_file_that_an_early_view_showed(sim).await;
        for site in [0, 2, 0, 2] {
            sim.declare_lost(&sim.status_of(SiteId(site)).await.unwrap()).await;
            sim.sleep(AGES).await;
        }
        let missing = sim.status_of(SiteId(2)).await.unwrap().missing;
        assert!(missing.is_empty(), "bytes that no file has are missing: {missing:?}");
    });
}

#[test]
#[should_panic(expected = "bytes that no file has are kept")]
fn bytes_of_a_late_file_whose_rename_is_lost_are_freed() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        let early = sim.open_early(HOME).await.unwrap();
        late_file_of_a_lost_rename(sim, &early, Fullness::Roomy, true).await;
        early.kill();
        sim.retire(FAR.site).await;
        sim.sleep(AGES * 2).await;
        sim.settle().await;
        publish(sim, HOME, "moves the floor", "").await;
        space_is_freed(sim, HOME).await;
        assert!(crate::freeing::freed(sim, HOME.site.0).await > 0, "bytes that no file has are kept");
    });
}
