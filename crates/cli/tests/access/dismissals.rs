//! Only its own user or an administrator can give up a lost write.

use plait_client::{LostWrite, Session};
use plait_model::lost::{Dismissal, Group, LostQuery, Unsaved};

use super::*;

async fn lost(session: &Session) -> Vec<LostWrite> {
    session.await_site().await.unwrap();
    session.lost().await.unwrap().rest().await.unwrap()
}

#[tokio::test]
async fn a_writer_can_neither_dismiss_nor_replace_anothers_lost_write() {
    let rig = Rig::start(2);
    let options = plait_client::Options { timeout: PATIENCE, ..Default::default() };
    let owner = Session::connect_with(&rig.issue("kim --write c"), "c", options).await.unwrap();
    owner.put("log", "open").await.unwrap();
    owner.keep("result", "the job failed", &b"the only copy"[..]).await.unwrap();
    let listed = lost(&owner).await;

    let mut other = Wire::open(&rig.issue("lee --write c"), 0, "c", 1).await.unwrap();
    let read = other.read(Read::Lost(LostQuery::Unsaved { after: None })).await.unwrap();
    let Value::Lost(pages) = read.value else { panic!() };
    let record = String::from_utf8(pages.merge().unwrap().items[0].record.as_bytes().into()).unwrap();
    let dismiss = |name, group| edit(name, Change::Dismiss(Dismissal { group, through: u64::MAX }.into()));
    assert!(denied(other.write(dismiss(&record, Group::Unsaved)).await).contains("only kim"));
    // Nor one that has yet to be lost.
    let group = Group::Held { session: owner.id(), appends: true };
    assert!(denied(other.write(dismiss("log", group)).await).contains("only kim"));
    let empty = Unsaved { path: path("result"), why: String::new(), pieces: Vec::new() };
    denied(other.write(edit(&record, Change::Unsaved(empty.into()))).await);
    assert_eq!(lost(&owner).await, listed);

    owner.dismiss(&listed).await.unwrap();
    owner.dismiss(&listed).await.unwrap();
    assert_eq!(lost(&owner).await, []);
}
