//! Writes that cannot show, and that `plait lost` gives instead.

use futures::TryStreamExt;
use plait_client::{Error, LostCopy, LostWrite};
use plait_model::SiteId;
use plait_sim::{Fullness, node, noise, users};

use crate::access::revocation;
use crate::restarts::restart_site;
use crate::*;

const HERE: SiteId = SiteId(0);
const THERE: SiteId = SiteId(1);
const HOME: NodeId = node(0, 0);

/// Requires that the site lists just one write, at `path`, and that its copy is `data`.
pub async fn lists_only(sim: &Sim, home: NodeId, path: &str, data: &[u8]) -> LostWrite {
    let lost = open(sim, home).await.lost().await.unwrap();
    let copies: Vec<_> = lost.iter().map(|(write, copy)| (write.path.as_bytes(), copy.as_deref())).collect();
    assert_eq!(copies, [(path.as_bytes(), Some(data))], "{lost:?}");
    lost[0].0.clone()
}

#[test]
fn a_rotated_log_keeps_what_was_flushed() {
    for had_seen_the_rename in [true, false] {
        unsettled_case(&[BRIEF, BRIEF], async move |sim| {
            let client = open(sim, HOME).await;
            client.put("log.old", "replaced").await.unwrap();
            client.put("log", "flushed").await.unwrap();
            client.flush(SOON).await.unwrap();
            fill(sim, THERE.0, Fullness::Small);
            sim.sleep(SOON).await;
            client.write("log", append(" and lost")).await.unwrap();
            client.rename("log", "log.old").await.unwrap();
            let writer = if had_seen_the_rename { client.clone() } else { open(sim, node(0, 1)).await };
            writer.put("log", "").await.unwrap();
            sim.sleep(AGES * 2).await;
            client.kill();
            writer.kill();
            sim.world().destroy_site(HERE);
            sim.retire(HERE).await;
            sim.sleep(AGES).await;
            sim.declare_lost(&sim.status_of(THERE).await.unwrap()).await;
            sim.sleep(AGES * 3).await;
            assert_eq!(read(sim, node(1, 0), "log.old").await.as_deref(), Some("replaced"));
            lists_only(sim, node(1, 0), "log.old", b"flushed").await;
            assert!(sim.status_of(THERE).await.unwrap().declared_bytes > 0);
        });
    }
}

#[test]
fn an_early_sessions_write_outlasts_a_site_that_it_read_from() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        stop_shipping(sim, |lane| lane.author().site == HERE);
        publish(sim, HOME, "input", "1").await;
        let client = sim.open_early(node(1, 0)).await.unwrap();
        sees(sim, &client, "input", "1").await;
        client.put("output", "2").await.unwrap();
        client.kill();
        sim.world().destroy_site(HERE);
        sim.retire(HERE).await;
        sim.sleep(AGES * 3).await;
        for home in [node(1, 1), node(2, 0)] {
            assert_eq!(read(sim, home, "output").await, None);
            assert!(lists_only(sim, home, "output", b"2").await.why.starts_with("held back"));
        }
    });
}

#[test]
fn a_write_that_is_only_on_its_way_is_not_listed() {
    case(&[THREE, THREE], async |sim| {
        let unshipped = stop_shipping(sim, |lane| lane.author().site == HERE);
        publish(sim, HOME, "input", "1").await;
        let client = sim.open_early(node(1, 0)).await.unwrap();
        sees(sim, &client, "input", "1").await;
        client.put("output", "2").await.unwrap();
        sim.sleep(ms(500)).await;
        assert_eq!(sim.status_of(THERE).await.unwrap().held_back.len(), 1);
        assert_eq!(open(sim, node(1, 1)).await.lost().await.unwrap(), []);
        sim.world().heal([unshipped]);
    });
}

#[test]
fn a_withheld_write_is_listed_with_its_user_and_its_copier_waits_for_nothing() {
    case(&[BRIEF, BRIEF], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        assert!(sim.amend(node(1, 0), &revocation()).await);
        let kim = sim.open_as(HOME, users::limited("kim".into()), None, false).await.unwrap();
        let data = noise(1, 3 * limits::BLOCK);
        kim.put("f", data.clone()).await.unwrap();
        kim.kill();
        sim.world().heal(apart);
        sim.sleep(AGES * 2).await;
        for home in [HOME, node(1, 0)] {
            let write = lists_only(sim, home, "f", &data).await;
            assert!(write.user.as_deref() == Some("kim") && write.why.contains("revoked"), "{write:?}");
        }
        let copier = open(sim, HOME).await;
        let (write, copy) = copier.lost().await.unwrap().remove(0);
        copier.put("g", copy.unwrap()).await.unwrap();
        copier.session.dismiss(&[write]).await.unwrap();
        copier.flush(SOON).await.unwrap();
        sim.sleep(SOON).await;
        assert_eq!(open(sim, node(1, 0)).await.lost().await.unwrap(), []);
        assert_eq!(read(sim, node(1, 0), "f").await, None);
    });
}

#[test]
fn a_void_write_outlasts_freeing_and_its_site() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (writer, data) = (open(sim, HOME).await, noise(1, 3 * limits::BLOCK));
        writer.put("log", "first").await.unwrap();
        let born = writer.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
        writer.session.publish().await.unwrap();
        publish(sim, node(0, 1), "log", "second").await;
        writer.session.refresh().await.unwrap();
        writer.write("log", Effect::ToFile(born, Effect::Append(data.clone().into()).into())).await.unwrap();
        writer.flush(SOON).await.unwrap();
        writer.kill();
        sim.sleep(AGES * 2).await;
        sim.world().destroy_site(HERE);
        sim.retire(HERE).await;
        assert_eq!(read(sim, node(1, 0), "log").await.as_deref(), Some("second"));
        lists_only(sim, node(1, 0), "log", &data).await;
    });
}

#[test]
fn the_copy_of_a_void_write_says_whether_its_bytes_are_out_of_reach_or_gone() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        let writer = open(sim, HOME).await;
        writer.put("log", "first").await.unwrap();
        let born = writer.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
        writer.put("log", "second").await.unwrap();
        writer.write("log", Effect::ToFile(born, append("flushed").into())).await.unwrap();
        writer.flush(SOON).await.unwrap();
        fill(sim, THERE.0, Fullness::Small);
        sim.sleep(SOON).await;
        writer.write("log", Effect::ToFile(born, append("in vain").into())).await.unwrap();
        writer.put("log", "").await.unwrap();
        sim.sleep(AGES * 2).await;
        writer.kill();
        sim.world().destroy_site(HERE);
        let copy = async || {
            let reader = open(sim, node(1, 0)).await;
            let mut lost = reader.session.lost().await.unwrap();
            let [write] = lost.rest().await.unwrap().try_into().unwrap();
            lost.download(&write).await
        };
        let error = copy().await.err();
        assert!(matches!(&error, Some(Error::Unavailable(why)) if why.contains("retire")), "{error:?}");
        sim.retire(HERE).await;
        sim.sleep(SOON).await;
        let LostCopy { file, missing } = copy().await.unwrap();
        assert_eq!(file.chunks.try_collect::<Vec<_>>().await.unwrap().concat(), b"flushed\0\0\0\0\0\0\0");
        let error = missing.check();
        assert!(matches!(&error, Err(Error::Lost(why)) if why.contains("(7 to 13)")), "{error:?}");
        sim.check_lost(THERE).await;
    });
}

#[test]
fn a_dismissal_by_id_spares_the_writes_since_the_listing() {
    case(&[BRIEF], async |sim| {
        let (writer, other) = (open(sim, HOME).await, open(sim, node(0, 1)).await);
        writer.put("log", "first").await.unwrap();
        let born = writer.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
        writer.session.publish().await.unwrap();
        publish(sim, node(0, 1), "log", "second").await;
        writer.session.refresh().await.unwrap();
        let append_in_vain = async |data| {
            writer.write("log", Effect::ToFile(born, append(data).into())).await.unwrap();
            writer.session.publish().await.unwrap();
        };
        append_in_vain("seen").await;
        let id = lists_only(sim, HOME, "log", b"seen").await.id.to_string();
        append_in_vain("unseen").await;
        let found = other.session.lost().await.unwrap().find(&[id]).await.unwrap();
        other.session.dismiss(&found).await.unwrap();
        other.session.publish().await.unwrap();
        lists_only(sim, HOME, "log", b"unseen").await;
    });
}

/// The last checks require the first writer's entry.
#[test]
fn a_dismissal_spares_another_sessions_write_at_its_path() {
    case(&[BRIEF], async |sim| {
        publish(sim, HOME, "log", "first").await;
        let client = open(sim, HOME).await;
        let born = client.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
        publish(sim, HOME, "log", "second").await;
        for data in ["spared", "dismissed"] {
            let writer = open(sim, HOME).await;
            writer.write("log", Effect::ToFile(born, append(data).into())).await.unwrap();
            writer.session.close().await.unwrap();
        }
        client.refresh().await.unwrap();
        let mut lost = client.session.lost().await.unwrap().rest().await.unwrap();
        lost.sort_by_key(|write| write.time);
        client.session.dismiss(&lost[1..2]).await.unwrap();
        sim.sleep(AGES).await;
    });
}

#[test]
fn a_write_that_two_rewrites_made_void_is_kept_if_a_rename_has_seen_only_one() {
    case(&[BRIEF, BRIEF], async |sim| {
        let rewrite = async |client: &Client| {
            let queued = client.start("f", Effect::Rewrite).await.unwrap();
            let key = queued.key();
            queued.acknowledged().await.unwrap();
            sim.sleep(ms(200)).await;
            key
        };
        let apart = sim.world().isolate(HERE);
        let writer = open(sim, HOME).await;
        let born = rewrite(&writer).await;
        rewrite(&open(sim, HOME).await).await;
        rewrite(&open(sim, node(1, 0)).await).await;
        for effect in
            [Effect::WriteAt(0, "void".into()), Effect::TruncateToZero, Effect::WriteAt(8, "shown".into())]
        {
            writer.write("f", Effect::ToFile(born, effect.into())).await.unwrap();
        }
        writer.rename("f", "g").await.unwrap();
        rewrite(&writer).await;
        writer.session.close().await.unwrap();
        sim.world().heal(apart);
        sim.sleep(AGES * 2).await;
    });
}
