//! Creations and removals that a restart of their site interrupts.

use plait_client::Error;
use plait_model::{Attrs, Kind, SiteId};
use plait_sim::node;

use crate::restarts::restart_site;
use crate::*;

#[test]
fn a_creation_outlasts_a_restart_at_any_moment() {
    case(&[THREE, THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        for step in 0..12 {
            let path = format!("f{step}");
            let claim = client.session.claim(&path).await.unwrap();
            let restart = async {
                sim.sleep(ms(1) * step / 2).await;
                restart_site(sim, SiteId(0));
            };
            let create = async { client.put(&path, "x").await.map(drop).and(claim.release().await) };
            futures::join!(create, restart).0.unwrap();
        }
    });
}

#[test]
fn an_interrupted_creation_spares_a_rivals_file() {
    case(&[THREE, THREE], async |sim| {
        let (client, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        let claim = client.session.claim("f").await.unwrap();
        restart_site(sim, SiteId(0));
        let theirs = rival.session.claim("f").await.unwrap();
        rival.put("f", "theirs").await.unwrap();
        theirs.release().await.unwrap();
        assert_eq!(client.put("f", "ours").await.map(drop), Err(Error::LockLost));
        assert_eq!(claim.release().await, Err(Error::LockLost));
        assert_eq!(text(&client, "f").await.as_deref(), Some("theirs"));
    });
}

#[test]
fn of_two_removals_across_a_restart_one_succeeds() {
    case(&[THREE, THREE], async |sim| {
        let (client, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        let path = plait_client::Path::file("f").unwrap();
        for step in 0..8 {
            publish(sim, node(0, 0), "f", "x").await;
            client.session.await_site().await.unwrap();
            let claim = client.session.reserve(&path).await.unwrap();
            let restart = async {
                sim.sleep(ms(1) * step / 2).await;
                restart_site(sim, SiteId(0));
            };
            let remove =
                async { client.write("f", Effect::Delete).await.map(drop).and(claim.release().await) };
            futures::join!(remove, restart).0.unwrap();
        }
        publish(sim, node(0, 0), "f", "x").await;
        let _claim = client.session.reserve(&path).await.unwrap();
        restart_site(sim, SiteId(0));
        let theirs = rival.session.reserve(&path).await.unwrap();
        rival.write("f", Effect::Delete).await.unwrap();
        theirs.release().await.unwrap();
        sim.sleep(AGES * 2).await;
        assert_eq!(client.write("f", Effect::Delete).await.map(drop), Err(Error::LockLost));
    });
}

#[test]
fn an_interrupted_rmdir_spares_a_filled_directory() {
    case(&[THREE, THREE], async |sim| {
        for (name, is_filled) in [("empty", false), ("filled", true)] {
            let (client, rival) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
            let dir = plait_client::Path::file(name).unwrap();
            let attrs = Attrs { kind: Kind::Directory, mode: Some(0o750), ..Attrs::default() };
            let made = client.start_with(name, Effect::Put("".into()), attrs).await;
            made.unwrap().acknowledged().await.unwrap();
            client.session.await_site().await.unwrap();
            let _claim = client.session.reserve_dir(&dir).await.unwrap();
            restart_site(sim, SiteId(0));
            sim.sleep(AGES * 2).await;
            if is_filled {
                let theirs = rival.session.claim("filled/f").await.unwrap();
                rival.put("filled/f", "theirs").await.unwrap();
                theirs.release().await.unwrap();
            }
            let expected = if is_filled { Err(Error::NotEmpty(dir)) } else { Ok(()) };
            assert_eq!(client.write(name, Effect::Delete).await.map(drop), expected);
        }
        // Settling reads every path as a file.
        open(sim, node(0, 0)).await.write("filled", Effect::Delete).await.unwrap();
    });
}
