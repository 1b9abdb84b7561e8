//! Calls that a session begins before its earlier ones have ended.

use crate::rig::Rig;

#[tokio::test(flavor = "multi_thread")]
async fn an_append_stays_behind_its_sessions_rename() {
    let rig = Rig::start(2);
    let session = rig.admin("mine").await;
    session.put("draft", "put").await.unwrap();
    let mut rename = std::pin::pin!(session.mv("draft", "f"));
    assert!(futures::poll!(&mut rename).is_pending());
    tokio::try_join!(biased; session.append("f", ", appended"), rename).unwrap();
    assert_eq!(session.get("f").await.unwrap(), "put, appended");
}
