//! What comes before the work of every request, and between that and its answer.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{Errno, INodeNo, Request};
use futures::future::BoxFuture;

use super::Kernel;
use crate::errors::Result;
use crate::replies::Answer;
use crate::volume::Volume;

/// Runs `$work` with the volume as `$volume` and owned copies of the listed names, and answers with it.
macro_rules! serve_now {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {{
        let $volume = $kernel.volume.clone();
        $(let $name = $name.to_owned();)*
        $kernel.serve($request, $reply, async move { $work })
    }};
}

/// Like `serve_now`, once every write that was answered before is queued. A request that holds a file's lock in the
/// kernel calls [`Volume::end_append`] first, or this would wait for that lock.
macro_rules! serve {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {{
        let thread = $request.pid();
        $kernel.volume.note_request(thread);
        serve_now!($kernel, $request, $reply, |$volume $(, $name)*| {
            $volume.await_append(thread).await;
            $work
        })
    }};
}

/// Like `serve`, for a change during which the kernel holds the locks of the listed inodes. Any may be a marker, so it
/// also follows what was written through mappings.
macro_rules! change {
    ($kernel:ident, $request:ident, $reply:ident, $locked:expr, |$volume:ident $(, $name:ident)*| $work:expr) => {{
        let $volume = $kernel.volume.clone();
        let locked = $locked;
        $(let $name = $name.to_owned();)*
        $kernel.change($request, $reply, locked, async move {
            $volume.write_back_mappings(None).await;
            $work
        })
    }};
}

/// Like `serve`, for an answer that shows a program the state of the container.
macro_rules! show {
    ($kernel:ident, $request:ident, $reply:ident, |$volume:ident $(, $name:ident)*| $work:expr) => {
        serve!($kernel, $request, $reply, |$volume $(, $name)*| $volume.showing(async { $work }).await)
    };
}

impl Kernel {
    pub(super) fn serve<T: Send + 'static>(
        &self,
        request: &Request,
        reply: impl Answer<T> + Send + 'static,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        let volume = self.volume.clone();
        self.answer_with(request, reply, async move {
            let result = work.await;
            volume.drop_older().await;
            result
        });
    }

    /// A change that works shows no more than its look-ups did. One that fails may, and is tried again if it must give way.
    pub(super) fn change<T: Send + 'static, const N: usize>(
        &self,
        request: &Request,
        reply: impl Answer<T> + Send + 'static,
        locked: [INodeNo; N],
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        let (volume, thread) = (self.volume.clone(), request.pid());
        volume.note_request(thread);
        self.answer_with(request, reply, async move {
            volume.await_append(thread).await;
            match work.await {
                Err(_) if !volume.drop_older_holding(|dir| locked.contains(&INodeNo(dir))).await => {
                    Err(Errno::ESTALE)
                }
                result => result,
            }
        });
    }

    /// The inode that has this name, or else its directory.
    pub(super) fn child_of(&self, parent: INodeNo, name: &OsStr) -> INodeNo {
        self.volume.known_child(parent.0, name).map_or(parent, INodeNo)
    }

    /// `work` itself drops what is older than its result.
    pub(super) fn answer_with<T: Send + 'static>(
        &self,
        request: &Request,
        reply: impl Answer<T> + Send + 'static,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        let (lease, attrs) = (self.lease.clone(), self.attrs.clone());
        let (retries, thread) = (self.retries.clone(), request.pid());
        self.calls.run(request, work, move |result| {
            if matches!(result, Err(Errno::ESTALE)) {
                retries.expect(thread);
            }
            lease.pass_on(None);
            reply.answer(result, &attrs)
        })
    }

    /// Serves a request that may wait for longer than the time-out, and that a signal ends.
    pub(super) fn wait<T: Send, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: &Request,
        reply: impl Answer<T> + Send + 'static,
        work: impl FnOnce(Arc<Volume>, BoxFuture<'static, ()>) -> F,
    ) {
        let (volume, lease, attrs) = (self.volume.clone(), self.lease.clone(), self.attrs.clone());
        let thread = request.pid();
        let work = work(self.volume.clone(), Box::pin(self.interrupts.listen(request.request_id())));
        self.calls.runtime.spawn(async move {
            volume.await_append(thread).await;
            let result = work.await;
            volume.drop_older().await;
            lease.pass_on(None);
            reply.answer(result, &attrs);
        });
    }
}
