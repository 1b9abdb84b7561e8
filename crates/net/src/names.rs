//! Looks up host names for dials. A look-up outlasts the dial that began it, so a slow name server costs time
//! once, and one that fails leaves the addresses that were last known.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::timeout;

/// How long a dial waits for new addresses when it has old ones.
const PATIENCE: Duration = Duration::from_millis(100);

type Lookup = BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>;

#[derive(Default)]
struct Name {
    known: Option<Vec<SocketAddr>>,
    lookup: Option<Shared<Lookup>>,
}

#[derive(Default)]
pub(crate) struct Names(Mutex<HashMap<String, Name>>);

impl Names {
    /// `address` is a host and a port.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let ask = || {
            let lookup = tokio::net::lookup_host(address.to_owned());
            lookup.map(|found| found.map(Iterator::collect).map_err(Arc::new)).boxed()
        };
        self.resolve_by(address, ask).await
    }

    async fn resolve_by(&self, address: &str, ask: impl FnOnce() -> Lookup) -> io::Result<Vec<SocketAddr>> {
        let (known, lookup) = {
            let mut names = self.0.lock();
            let name = names.entry(address.into()).or_default();
            (name.known.clone(), name.lookup.get_or_insert_with(|| ask().shared()).clone())
        };
        let found = match &known {
            None => lookup.await,
            Some(known) => match timeout(PATIENCE, lookup).await {
                Ok(found) => found,
                Err(_) => return Ok(known.clone()),
            },
        };
        let found = found.or_else(|error| known.ok_or_else(|| io::Error::new(error.kind(), error)));
        self.0.lock().insert(address.into(), Name { known: found.as_ref().ok().cloned(), lookup: None });
        found
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;
    use futures::future::{pending, ready};

    use super::*;

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn a_look_up_outlasts_its_dial_and_its_answer_outlasts_the_name_server() {
        let (names, (answer, slow)) = (Names::default(), oneshot::channel());
        let failing = || ready(Err(Arc::new(io::Error::other("no server")))).boxed();
        assert!(names.resolve_by("a:1", failing).await.is_err());

        assert!(names.resolve_by("a:1", || slow.map(Result::unwrap).boxed()).now_or_never().is_none());
        answer.send(Ok(at(1))).unwrap();
        assert_eq!(names.resolve_by("a:1", || unreachable!()).await.unwrap(), at(1));

        assert_eq!(names.resolve_by("a:1", failing).await.unwrap(), at(1));
        assert_eq!(names.resolve_by("a:1", || ready(Ok(at(2))).boxed()).await.unwrap(), at(2));
        assert_eq!(names.resolve_by("a:1", || pending().boxed()).await.unwrap(), at(2));
    }
}
