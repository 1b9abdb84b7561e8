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

#[tokio::test]
async fn writes_stay_behind_a_move_across_directories_or_of_a_directory() {
    let rig = Rig::start(2);
    let session = rig.admin("mine").await;
    for (from, to, old, new) in
        [("a/f", "b/f", "a/f", "b/f"), ("c", "d", "c/f", "d/f"), ("e/", "g/h", "e/f", "g/h/f")]
    {
        session.put(old, "put").await.unwrap();
        let mut rename = std::pin::pin!(session.mv(from, to));
        assert!(futures::poll!(&mut rename).is_pending());
        tokio::try_join!(biased; session.append(new, ", appended"), session.put(old, "next"), rename)
            .unwrap();
        assert_eq!(session.get(new).await.unwrap(), "put, appended");
        assert_eq!(session.get(old).await.unwrap(), "next");
    }
}
