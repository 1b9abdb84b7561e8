//! Makes the kernel's second try at a path succeed.
//!
//! A file can lose its name between its look-up and its use. The answer is then `ESTALE`, on which Linux resolves
//! the path again, but only once. So what that thread looks up next is kept, as if it were open already.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::volume::OpenFile;

/// Nothing tells the mount that a second try has failed on its way.
const LONGEST: Duration = Duration::from_secs(10);

/// The file that a thread has last looked up.
pub type Retry = Mutex<Option<OpenFile>>;

#[derive(Default)]
pub struct Retries(Mutex<FxHashMap<u32, Arc<Retry>>>);

impl Retries {
    pub fn expect(self: &Arc<Self>, thread: u32) {
        let (retries, retry) = (self.clone(), Arc::default());
        let expected = Arc::downgrade(&retry);
        self.0.lock().insert(thread, retry);
        tokio::spawn(async move {
            tokio::time::sleep(LONGEST).await;
            if expected.strong_count() > 0 {
                retries.end(thread);
            }
        });
    }

    pub fn of(&self, thread: u32) -> Option<Arc<Retry>> {
        self.0.lock().get(&thread).cloned()
    }

    pub fn end(&self, thread: u32) -> Option<Arc<Retry>> {
        self.0.lock().remove(&thread)
    }
}
