//! Tasks that a disk's thread runs itself when it has made them ready, rather than wake their runtime.
//!
//! A partner's confirmation then leaves from the thread that synced the copy, and a sync that completes nothing
//! wakes nobody.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use tokio::runtime::Handle;

struct Task {
    /// `None` once it has ended.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    runtime: Handle,
    in_runtime: AtomicWaker,
}

thread_local! {
    /// Within [`run_woken`], the tasks that this thread has woken, and how many of them it has begun.
    static WOKEN: RefCell<Option<(Vec<Arc<Task>>, usize)>> = const { RefCell::new(None) };
}

impl Task {
    fn poll(self: &Arc<Self>, future: &mut Option<BoxFuture<'static, ()>>) -> Poll<()> {
        let waker = Waker::from(self.clone());
        future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        if future.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Wake for Task {
    /// A thread runs a task once. One that is woken again may be waiting for its runtime's other tasks.
    fn wake(self: Arc<Self>) {
        let is_taken = WOKEN.with_borrow_mut(|woken| {
            let Some((tasks, begun)) = woken else { return false };
            let place = tasks.iter().position(|task| Arc::ptr_eq(task, &self));
            tasks.extend(place.is_none().then(|| self.clone()));
            place.is_none_or(|place| place >= *begun)
        });
        if !is_taken {
            self.in_runtime.wake();
        }
    }
}

/// `future` must take only short steps, and keep nothing in a thread's own variables.
pub fn spawn(runtime: &Handle, future: impl Future<Output = ()> + Send + 'static) {
    let future = Mutex::new(Some(Box::pin(future) as _));
    let task = Arc::new(Task { future, runtime: runtime.clone(), in_runtime: AtomicWaker::new() });
    runtime.spawn(poll_fn(move |cx| {
        task.in_runtime.register(cx.waker());
        task.poll(&mut task.future.lock().expect("a panic ends the node"))
    }));
}

/// Runs `act`, and then those of these tasks that it has woken, or that they wake.
pub fn run_woken(act: impl FnOnce()) {
    WOKEN.set(Some((Vec::new(), 0)));
    act();
    let next =
        |(tasks, begun): &mut (Vec<Arc<Task>>, usize)| tasks.get(*begun).cloned().inspect(|_| *begun += 1);
    while let Some(task) = WOKEN.with_borrow_mut(|woken| woken.as_mut().and_then(next)) {
        let _entered = task.runtime.enter();
        if !task.future.try_lock().is_ok_and(|mut future| task.poll(&mut future).is_pending()) {
            task.in_runtime.wake();
        }
    }
    WOKEN.set(None);
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::sync::mpsc;

    use super::*;
    use crate::threads::let_others_run;

    #[tokio::test]
    async fn a_woken_task_runs_on_the_waking_thread_until_it_yields() {
        let ((wake, mut woken), (tell, mut told)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        spawn(&Handle::current(), async move {
            let here = || tell.send(thread::current().id()).unwrap();
            here();
            woken.recv().await;
            here();
            let_others_run().await;
            here();
        });
        let home = thread::current().id();
        assert_eq!(told.recv().await, Some(home));
        let disk = thread::spawn(move || run_woken(|| wake.send(()).unwrap()));
        assert_eq!(told.recv().await, Some(disk.thread().id()));
        assert_eq!([told.recv().await, told.recv().await], [Some(home), None]);
    }
}
