//! Finds the other sessions that this process has open on a container, through the same client file.

use std::collections::BTreeMap;
use std::process;
use std::sync::{Arc, Mutex, Weak};

use plait_client::{ClientConfig, Session, Siblings};
use plait_model::access::KeyId;
use pyo3::Python;

/// A forked child shares nothing with its parent, whose threads may hold the lock of the siblings.
type Key = (u32, KeyId, Vec<String>, String);

pub fn join(_: Python<'_>, config: &ClientConfig, session: &Session) {
    // Only a holder of the GIL takes this lock, so it is free whenever Python forks.
    static ALL: Mutex<BTreeMap<Key, Weak<Siblings>>> = Mutex::new(BTreeMap::new());
    if session.is_snapshot() {
        return;
    }
    let (credential, container) = (config.identity.credential().key, session.container().to_string());
    let key = (process::id(), credential, config.nodes.clone(), container);
    let mut all = ALL.lock().expect("no holder panics");
    let siblings = all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
        let siblings = Arc::default();
        all.retain(|_, others| others.strong_count() > 0);
        all.insert(key, Arc::downgrade(&siblings));
        siblings
    });
    session.join(siblings);
}
