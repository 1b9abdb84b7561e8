//! Lets concurrent requests share one call to the site.

use std::sync::Arc;

use plait_client::{Error, Result};
use tokio::sync::{Semaphore, mpsc, oneshot};

/// Each caller gets the outcome of a call that began after it asked.
pub struct Batcher<I, O>(mpsc::UnboundedSender<(I, oneshot::Sender<Result<O>>)>);

impl<I: Send + 'static, O: Clone + Send + 'static> Batcher<I, O> {
    /// While `at_once` calls are under way, callers gather for the next.
    pub fn new<F>(at_once: usize, call: impl Fn(Vec<I>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<O>> + Send + 'static,
    {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (batcher, turns) = (Self(sender), Arc::new(Semaphore::new(at_once)));
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while let Ok(turn) = turns.clone().acquire_owned().await
                && receiver.recv_many(&mut batch, usize::MAX).await > 0
            {
                let (inputs, callers): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let calling = call(inputs);
                tokio::spawn(async move {
                    let outcome = calling.await;
                    callers.into_iter().for_each(|caller| _ = caller.send(outcome.clone()));
                    drop(turn);
                });
            }
        });
        batcher
    }

    pub async fn call(&self, input: I) -> Result<O> {
        let (caller, outcome) = oneshot::channel();
        _ = self.0.send((input, caller));
        outcome.await.unwrap_or_else(|_| Err(Error::Ended("the endpoint is stopping".into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn callers_who_come_during_a_call_share_the_next() {
        let (began, mut calls) = mpsc::unbounded_channel();
        let batcher = Batcher::new(1, move |inputs: Vec<u8>| {
            let (finish, finished) = oneshot::channel::<()>();
            began.send(finish).unwrap();
            async move { finished.await.map_or(Ok(inputs), |()| Err(Error::LockLost)) }
        });
        let later = async {
            let first = calls.recv().await;
            let finish = async {
                first.unwrap().send(()).unwrap();
                drop(calls.recv().await);
            };
            tokio::join!(biased; batcher.call(2), batcher.call(3), finish)
        };
        let (first, (second, third, ())) = tokio::join!(batcher.call(1), later);
        assert_eq!((first, second, third), (Err(Error::LockLost), Ok(vec![2, 3]), Ok(vec![2, 3])));
    }
}
