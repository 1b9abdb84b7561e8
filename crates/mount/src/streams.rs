//! More connections for long sequential reads, since one connection's TLS runs on one core.
//!
//! They only fetch bytes at views that the mount's session has fixed and already depends on.

use std::sync::{Arc, LazyLock, OnceLock};

use futures::future::join_all;
use parking_lot::Mutex;
use plait_client::{ClientConfig, Options, Session};
use tokio::runtime::{Builder, Handle, Runtime};

const EXTRA: usize = 3;

/// They serve those connections, and start with the first long read.
static THREADS: LazyLock<Option<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(EXTRA).thread_name("plait-streams").enable_all().build().ok()
});

/// The default has no more connections.
#[derive(Default)]
pub struct Streams {
    /// Taken when they are opened.
    unopened: Mutex<Option<(ClientConfig, String, Options)>>,
    sessions: OnceLock<Vec<Session>>,
    /// The mount's.
    pub timeout: std::time::Duration,
}

impl Streams {
    pub fn new(config: ClientConfig, container: String, options: Options) -> Self {
        let timeout = options.timeout;
        Self { unopened: Mutex::new(Some((config, container, options))), sessions: OnceLock::new(), timeout }
    }

    /// The session for chunk `number`; `None` for the mount's own. The first call starts opening them.
    pub fn pick(self: &Arc<Self>, number: u64) -> Option<Session> {
        if let Some((config, container, options)) = self.unopened.lock().take() {
            THREADS
                .as_ref()
                .map_or_else(Handle::current, |threads| threads.handle().clone())
                .spawn(self.clone().open(config, container, options));
        }
        self.sessions.get()?.get(number as usize % (EXTRA + 1)).cloned()
    }

    async fn open(self: Arc<Self>, config: ClientConfig, container: String, options: Options) {
        let connect = |_| Session::connect_with(&config, &container, options.clone());
        let opened = join_all((0..EXTRA).map(connect)).await;
        self.sessions.get_or_init(|| opened.into_iter().flatten().collect());
    }
}
