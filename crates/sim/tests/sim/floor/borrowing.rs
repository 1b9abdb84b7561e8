//! Writes that race with the freeing of what they name.

use super::*;

/// The second site renames a file that the first deletes. Both come to show the delete, and only the second
/// the rename, while `meanwhile` happens.
async fn rename_outlasts_a_delete(sim: &Sim, meanwhile: impl FnOnce()) {
    publish(sim, node(0, 0), "f", "bytes").await;
    let brisk = open(sim, node(1, 0)).await;
    sees(sim, &brisk, "f", "bytes").await;
    let stuck = stop_pulling(sim, |lane| lane.author().site == SiteId(1));
    join(brisk.rename("f", "g"), delete(sim, node(0, 0), "f")).await.0.unwrap();
    meanwhile();
    floor_is_held(sim, node(0, 0)).await;
    sim.world().heal([stuck]);
    floor_passes(sim, node(1, 1)).await;
    assert_eq!(read(sim, node(0, 1), "g").await.unwrap(), "bytes");
}

#[test]
fn one_site_renames_a_file_while_another_deletes_it() {
    case(&[BRIEF, BRIEF], async |sim| rename_outlasts_a_delete(sim, || ()).await);
}

#[test]
fn a_rename_in_the_lane_of_a_restarted_node_keeps_its_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        rename_outlasts_a_delete(sim, || restart_with(sim, node(1, 0), None)).await;
    });
}

#[test]
fn a_put_that_is_resent_long_after_its_delete_stays_deleted() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let put = client.start("f", Effect::Put("old".into())).await.unwrap();
        sim.sleep(Duration::from_micros(900)).await;
        client.stop_for(ms(5000));
        client.reset();
        sees(sim, &open(sim, node(1, 0)).await, "f", "old").await;
        delete(sim, node(1, 0), "f").await;
        floor_passes(sim, node(1, 0)).await;
        put.acknowledged().await.unwrap();
        client.session.close().await.unwrap();
        floor_passes(sim, node(0, 1)).await;
        assert_eq!(read(sim, node(1, 1), "f").await, None);
    });
}

#[test]
fn a_paused_rename_whose_source_has_been_freed_is_refused() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let client = open(sim, node(0, 0)).await;
        let freeing = async {
            delete(sim, node(0, 1), "f").await;
            floor_passes(sim, node(0, 1)).await;
        };
        assert!(is_expired(paused_rename(sim, &client, ms(5000), freeing).await));
        assert_eq!(read(sim, node(0, 0), "g").await, None);
    });
}

/// Appends to "f" through an open file, and then replaces it.
async fn append_and_replace(sim: &Sim, home: NodeId) {
    let writer = open(sim, home).await;
    let born = writer.session.latest().stat("f").await.unwrap().lineage.born.unwrap();
    writer.write("f", Effect::ToFile(born, Effect::Append(noise(0, 100_000).into()).into())).await.unwrap();
    writer.put("f", "next").await.unwrap();
    writer.session.close().await.unwrap();
}

async fn late_bytes(sim: &Sim, home: NodeId) -> usize {
    let (client, mut total) = (open(sim, home).await, 0);
    for file in client.list(&client.session.latest(), "", true).await.unwrap() {
        let data = client.session.latest().get(&file.path).await.unwrap();
        total += if file.path.as_bytes() == b"f" { 0 } else { data.len() };
    }
    total
}

#[test]
fn a_move_between_containers_keeps_the_writes_that_it_missed() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let mover = open(sim, node(1, 0)).await;
        sees(sim, &mover, "f", "bytes").await;
        let view = mover.session.view().await.unwrap();
        let stuck = stop_pulling(sim, |lane| lane.author().site == SiteId(1));
        append_and_replace(sim, node(0, 0)).await;
        mover.remove_seen(&view, "f").await.unwrap();
        drop(view);
        floor_is_held(sim, node(0, 0)).await;
        sim.world().heal([stuck]);
        space_is_freed(sim, node(1, 1)).await;
        assert_eq!(late_bytes(sim, node(0, 1)).await, 100_000);
    });
}

#[test]
fn a_paused_move_between_containers_brings_back_no_freed_bytes() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let mover = open(sim, node(0, 0)).await;
        let view = mover.session.view().await.unwrap();
        mover.stop_before_writing(ms(5500));
        let freeing = async {
            sim.sleep(ms(100)).await;
            append_and_replace(sim, node(0, 1)).await;
            floor_passes(sim, node(0, 1)).await;
        };
        let moved = join(mover.remove_seen(&view, "f"), freeing).await.0;
        sim.sleep(SOON).await;
        assert_eq!(late_bytes(sim, node(0, 1)).await, 0);
        assert!(is_expired(moved));
    });
}

#[test]
fn a_move_between_containers_outlasts_the_loss_of_its_claim() {
    for is_appended in [false, true] {
        case(&[THREE], async move |sim| {
            publish(sim, node(0, 0), "f", "bytes").await;
            let mover = open(sim, node(0, 0)).await;
            let view = mover.session.view().await.unwrap();
            mover.stop_before_writing(ms(2000));
            let meanwhile = async {
                sim.sleep(ms(100)).await;
                crate::restarts::restart_site(sim, SiteId(0));
                if is_appended {
                    sim.sleep(ms(1000)).await;
                    let writer = open(sim, node(0, 1)).await;
                    writer.write("f", append(" and more")).await.unwrap();
                    writer.session.close().await.unwrap();
                }
            };
            join(mover.remove_seen(&view, "f"), meanwhile).await.0.unwrap();
            assert_eq!(text(&mover, "f").await.as_deref(), is_appended.then_some("bytes and more"));
        });
    }
}

#[test]
fn a_node_with_an_empty_disk_refuses_it_too() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let (client, began) = (open(sim, node(0, 0)).await, sim.now());
        let freeing = async {
            delete(sim, node(0, 1), "f").await;
            floor_passes(sim, node(0, 1)).await;
            sim.sleep(began + ms(5000) - sim.now()).await;
            // The session moves there, before the node has heard from the others.
            let deaf = sim.world().lose(|_, to, message| {
                to == node(0, 1)
                    && matches!(message, Message::ToVoter(ToVoter::Survey(_) | ToVoter::Revise { .. }))
            });
            restart_with(sim, node(0, 1), None);
            client.reset();
            sim.sleep(ms(500)).await;
            sim.world().heal([deaf]);
        };
        assert!(paused_rename(sim, &client, ms(5020), freeing).await.is_err());
        assert_eq!(read(sim, node(0, 2), "g").await, None);
    });
}

#[test]
fn a_write_depends_on_a_delete_whose_file_has_left_the_index() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        delete(sim, node(0, 1), "f").await;
        sim.sleep(AGES).await;
        let client = open(sim, node(0, 2)).await;
        assert_eq!(text(&client, "f").await, None);
        client.put("g", "f is gone").await.unwrap();
        let stuck = stop_pulling(sim, |lane| lane.author() == node(0, 1));
        sim.add_site(BRIEF).await;
        sim.sleep(SOON).await;
        sim.world().heal([stuck]);
    });
}
