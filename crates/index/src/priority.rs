//! Lets the index's background work give way to the node's other threads, where they share a core.

use std::thread;

/// Beside one busy thread, one that gives way still gets a quarter of the core. If that is too little for
/// flushes, writes wait and so leave it more.
const NICENESS: i32 = 5;

/// Lowers the calling thread's priority, for good.
pub fn give_way() {
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "cannot lower a thread's priority");
    }
}

/// Waits for `work`, which runs on a thread that gives way.
pub fn in_background<T: Send>(name: &str, work: impl FnOnce() -> T + Send) -> std::io::Result<T> {
    thread::scope(|scope| {
        let thread = thread::Builder::new().name(name.into()).spawn_scoped(scope, || {
            give_way();
            work()
        })?;
        Ok(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}
