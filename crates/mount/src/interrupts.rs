//! The kernel's requests that a signal may end: those that wait for a lock or a token.

use std::sync::Arc;

use fuser::RequestId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Interrupts(Mutex<FxHashMap<RequestId, oneshot::Sender<()>>>);

struct Listening(Arc<Interrupts>, RequestId);

impl Drop for Listening {
    fn drop(&mut self) {
        self.0.interrupt(self.1);
    }
}

impl Interrupts {
    /// Resolves when the request's caller gets a signal.
    pub fn listen(self: &Arc<Self>, id: RequestId) -> impl Future<Output = ()> + use<> {
        let ((sender, signal), listening) = (oneshot::channel(), Listening(self.clone(), id));
        self.0.lock().insert(id, sender);
        async move {
            let (_listening, _) = (listening, signal.await);
        }
    }

    pub fn interrupt(&self, id: RequestId) {
        self.0.lock().remove(&id);
    }
}
