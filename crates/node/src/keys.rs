//! Takes up a new key file while the node runs.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use plait_core::Input;
use plait_net::tls::Identity;

use crate::shared::Shared;

const LOOK_EVERY: Duration = Duration::from_millis(500);

fn warn_if_exposed(path: &Path) {
    if std::fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        tracing::warn!(?path, "others can read this node's key file: run chmod 600 on it");
    }
}

/// A file that is half copied, or is another node's, changes nothing.
pub fn follow(path: PathBuf, identity: Identity, shared: Arc<Shared>) -> std::io::Result<()> {
    warn_if_exposed(&path);
    shared.handle([Input::Key(identity.credential().key)]);
    let mut seen = None;
    let mut look = move || {
        let Some(bytes) = std::fs::read(&path).ok().filter(|bytes| seen.as_ref() != Some(bytes)) else {
            return;
        };
        let old = identity.credential().key;
        match Identity::from_pem(&String::from_utf8_lossy(seen.insert(bytes)))
            .and_then(|new| identity.renew(&new))
        {
            Ok(()) if identity.credential().key == old => {}
            Ok(()) => {
                let new = identity.credential().key;
                tracing::info!(key = %new, "took up a new key");
                shared.handle([Input::Key(new)]);
                shared.audit.acted(format!("replace this node's key {old} with {new}"));
                warn_if_exposed(&path);
            }
            Err(cause) => tracing::warn!(?path, cause, "keeping the key in use"),
        }
    };
    let run = move || loop {
        std::thread::sleep(LOOK_EVERY);
        look();
    };
    std::thread::Builder::new().name("keys".into()).spawn(run).map(drop)
}
