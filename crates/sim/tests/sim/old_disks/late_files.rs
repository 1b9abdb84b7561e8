//! Acknowledged renames that come back after the floor has passed a write that they missed, and the end of its file.

use super::*;

const OTHER: NodeId = node(1, 0);
const MISSED: usize = 100_000;

/// Only the backup that it returns has a rename of "f", and the bytes that its session appended first. The other site
/// appends to that file, and deletes it.
async fn forget_a_rename(sim: &Sim, own: &'static str) -> Vec<(NodeId, Disk)> {
    publish(sim, HOME, "f", "").await;
    let writer = open(sim, OTHER).await;
    sees(sim, &writer, "f", "").await;
    let born = writer.session.latest().stat("f").await.unwrap().lineage.born.unwrap();
    let (before, apart) = (back_up(sim, 0), sim.world().lose(|from, to, _| from.site != to.site));
    let renamer = open(sim, HOME).await;
    if !own.is_empty() {
        renamer.write("f", append(own)).await.unwrap();
    }
    renamer.rename("f", "g").await.unwrap();
    renamer.kill();
    let after = back_up(sim, 0);
    restore(sim, before);
    sim.sleep(SOON).await;
    sim.world().heal([apart]);
    writer.write("f", Effect::ToFile(born, Effect::Append(noise(0, MISSED).into()).into())).await.unwrap();
    writer.write("f", Effect::Delete).await.unwrap();
    writer.session.close().await.unwrap();
    after
}

/// Requires that both sites show the rename, and the same late file of this size.
async fn all_show(sim: &Sim, size: usize, own: &str) {
    let mut listings = Vec::new();
    for home in [HOME, OTHER] {
        let reader = open(sim, home).await;
        let files = reader.list(&reader.session.latest(), "", true).await.unwrap();
        assert_eq!(files.iter().map(|file| file.size).collect::<Vec<_>>(), [size as u64, own.len() as u64]);
        listings.push(files);
    }
    assert_eq!(listings[0], listings[1]);
}

#[test]
fn an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere() {
    case(&[BRIEF, BRIEF], async |sim| {
        let backup = forget_a_rename(sim, "").await;
        sim.sleep(AGES * 3).await;
        assert_eq!(read(sim, HOME, "g").await, None);
        restore(sim, backup);
        sim.sleep(AGES * 3).await;
        all_show(sim, MISSED, "").await;
        sim.declare_lost(&sim.status_of(OTHER.site).await.unwrap()).await;
        sim.sleep(AGES).await;
        all_show(sim, 0, "").await;
    });
}

/// No floor has passed the renamer's own bytes, since only the backup has them.
#[test]
fn a_rename_from_a_backup_keeps_a_write_that_was_about_to_be_freed() {
    for own in ["", "own"] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let unswept = sim.world().lose(|_, _, message| matches!(message, Message::Sweep(_)));
            let backup = forget_a_rename(sim, own).await;
            sim.sleep(AGES * 3).await;
            // It keeps the floor, and with it the site's revision, where they are.
            let reader = open(sim, OTHER).await;
            let _view = reader.session.view().await.unwrap();
            restore(sim, backup);
            sim.sleep(AGES).await;
            sim.world().heal([unswept]);
            sim.sleep(AGES).await;
            all_show(sim, MISSED, own).await;
            assert_eq!(sim.status_of(OTHER.site).await.unwrap().gone_bytes, 0);
        });
    }
}

/// Its stamp and its own bytes are newer than the floor. Only its view is old.
#[test]
fn so_does_a_new_rename_at_a_restored_site() {
    case(&[BRIEF, BRIEF], async |sim| {
        let unswept = sim.world().lose(|_, _, message| matches!(message, Message::Sweep(_)));
        publish(sim, HOME, "f", "").await;
        let writer = open(sim, OTHER).await;
        sees(sim, &writer, "f", "").await;
        let born = writer.session.latest().stat("f").await.unwrap().lineage.born.unwrap();
        let backup = back_up(sim, 0);
        writer
            .write("f", Effect::ToFile(born, Effect::Append(noise(0, MISSED).into()).into()))
            .await
            .unwrap();
        writer.write("f", Effect::Delete).await.unwrap();
        writer.session.close().await.unwrap();
        sim.sleep(AGES * 3).await;
        let reader = open(sim, OTHER).await;
        let _view = reader.session.view().await.unwrap();
        let apart = sim.world().isolate(HOME.site);
        restore(sim, backup);
        sim.sleep(SOON).await;
        assert!(sim.vouch(HOME.site).await);
        let renamer = open(sim, HOME).await;
        renamer.write("f", append("own")).await.unwrap();
        renamer.rename("f", "g").await.unwrap();
        renamer.kill();
        sim.world().heal(apart);
        sim.sleep(AGES).await;
        sim.world().heal([unswept]);
        sim.sleep(AGES).await;
        all_show(sim, MISSED, "own").await;
        assert_eq!(sim.status_of(OTHER.site).await.unwrap().gone_bytes, 0);
    });
}
