//! Carries a session to a node of its site, and to another when that one fails.

mod probe;
mod references;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use plait_net::config::ClientConfig;
use plait_net::frame::{Reader, Writer};
use plait_net::tls::{self, Dialer, Duplex, NodeKey};
use plait_protocol::session::TICK;
use plait_protocol::{Error, wire};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use self::probe::{FEW, Found, LONGEST_DIAL, Prober};
use self::references::References;
use crate::port::{Port, Signal};

/// For this long after a session has left a node, its new one may not know of that node's trouble.
const LEFT_FOR: Duration = Duration::from_secs(3);
const MOST_NODES: usize = 64;

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn served_by_former(address: &str) -> Error {
    Error::Denied(format!(
        "{address} has served this session with the key of a node that was removed, or one that was replaced. \
         What the session read may be wrong, and what it wrote may be missing. Issue a new client file"
    ))
}

struct Link {
    port: Arc<Port>,
    dialer: Dialer,
    prober: Prober,
    site: String,
    /// The front one is tried next.
    nodes: VecDeque<String>,
    /// Those that it has lately left. Nodes that are cut off from the rest name each other, so these keep their places.
    left: Vec<String>,
    /// A session moves to a nearer node only once, in case that node is failing.
    settled: bool,
}

/// Serves the session until it ends.
pub async fn run(port: Arc<Port>, config: ClientConfig) {
    let mut nodes = config.nodes;
    nodes.shuffle(&mut rand::rng());
    let host = host_name();
    nodes.sort_by_key(|address| address.rsplit_once(':').is_none_or(|(name, _)| name != host));
    let dialer = Dialer::new(&config.identity);
    let mut link = Link {
        port: port.clone(),
        prober: Prober::new(dialer.clone()),
        dialer,
        site: config.site,
        nodes: nodes.into(),
        left: Vec::new(),
        settled: false,
    };
    link.run().await;
}

impl Link {
    async fn run(&mut self) {
        let (mut failures, mut rejections) = (0, BTreeMap::<String, String>::new());
        while !self.port.has_ended() {
            if !self.port.is_busy() {
                self.port.work().await;
                continue;
            }
            if !self.pass_silent_nodes(|it| rejections.contains_key(it)).await {
                continue;
            }
            let Some(address) = self.nodes.front().cloned() else {
                return self.port.end(Error::Config("the client file names no node".into()));
            };
            self.nodes.rotate_left(1);
            let began = Instant::now();
            let dial = self.prober.in_time(&address, self.dial(&address));
            let mut references = References::ask(&self.dialer, self.others(&address).cloned().collect());
            let checked = async {
                let (mut dial, mut prompt) = (pin!(dial), pin!(references.await_prompt(&address)));
                tokio::select! {
                    biased;
                    () = &mut prompt => dial.await,
                    dialled = &mut dial => {
                        if matches!(dialled, Ok(Ok(_))) {
                            prompt.await;
                        }
                        dialled
                    }
                }
            };
            let result = match self.ticking(checked).await {
                Ok(Ok((input, output, key))) => {
                    self.prober.note_answer(&address, began.elapsed());
                    tokio::select! {
                        biased;
                        () = references.expose(&key) => return self.port.end(served_by_former(&address)),
                        result = self.converse(input, output) => result,
                    }
                }
                Ok(Err(error)) => Err(error),
                Err(elapsed) => {
                    self.prober.silent.insert(address.clone());
                    self.prober.note_silence();
                    Err(elapsed.into())
                }
            };
            if began.elapsed() > LONGEST_DIAL {
                rejections.clear();
            }
            rejections.remove(&address);
            if let Err(error) = result {
                tracing::debug!(%address, %error, "lost the home node");
                let mut trouble = format!("{address}: {error}");
                if tls::is_rejection(&error) {
                    let (site, cause) = (&self.site, tls::explain_rejection(&error));
                    trouble = format!(
                        "{address} does not match these credentials, whose `site` is {site:?}: {cause}"
                    );
                    rejections.insert(address.clone(), trouble.clone());
                } else if let Some(rejection) = rejections.values().next() {
                    trouble = format!("{trouble}; {rejection}");
                }
                // Some of the addresses may have gone to another cluster.
                if self.nodes.iter().all(|node| rejections.contains_key(node)) {
                    return self.port.end(Error::Denied(trouble));
                }
                self.port.disconnected(&trouble);
            }
            if began.elapsed() > 2 * LONGEST_DIAL {
                failures = 0;
            }
            if failures == 0 || self.nodes.iter().all(|node| self.left.contains(node)) {
                self.left.clear();
            }
            self.left.push(address);
            // Try each node at once, then back off.
            failures += 1;
            let laps = (failures / (self.nodes.len() + 1)).min(10) as u32;
            self.ticking(sleep(Duration::from_millis(20) * laps)).await;
        }
    }

    /// After a silence, tries several nodes side by side, and puts the first that answers in front. False if the search
    /// must go on.
    async fn pass_silent_nodes(&mut self, has_rejected: impl Fn(&str) -> bool) -> bool {
        let silent = &self.prober.silent;
        if self.nodes.front().is_some_and(|it| silent.contains(it)) {
            self.nodes.rotate_left(1);
        } else if self.prober.width == 1 {
            return true;
        }
        let is_fresh = |it: &String| !self.left.contains(it) && !silent.contains(it);
        let tries_all = self.prober.width > FEW || !self.nodes.iter().any(is_fresh);
        let tried = self.nodes.iter().filter(|it| tries_all || is_fresh(it)).take(self.prober.width.max(FEW));
        let tried = Vec::from_iter(tried.cloned());
        match self.ticking(self.prober.first_of(&self.site, &tried, has_rejected)).await {
            Found::Node(address) => self.put_in_front(address),
            Found::Failures => {}
            Found::Silence => {
                self.nodes.rotate_left(tried.len());
                self.prober.note_silence();
                return false;
            }
        }
        self.prober.width = 1;
        true
    }

    fn put_in_front(&mut self, address: String) {
        self.nodes.retain(|known| *known != address);
        self.nodes.push_front(address);
    }

    /// The nodes to ask about the one at `address`. Those that it has left are likely to be silent.
    fn others(&self, address: &str) -> impl Iterator<Item = &String> {
        let others = self.nodes.iter().filter(move |it| *it != address);
        let has_left_all = others.clone().all(|it| self.left.contains(it));
        others.filter(move |it| has_left_all || !self.left.contains(it))
    }

    /// Connects, and moves to a Unix socket if the node is on this machine. An empty message asks for one, and
    /// another says that it is there.
    async fn dial(&self, address: &str) -> io::Result<(Reader<Duplex>, Writer<Duplex>, NodeKey)> {
        let stream = self.dialer.to_site(address, &self.site).await?;
        let (key, stream) = (stream.node_key()?, Duplex::from(stream));
        let (mut input, mut output) = (Reader::new(stream.clone()), Writer::new(stream.clone()));
        output.push(&wire::VERSION)?;
        if let Some(meeting) = stream.meeting() {
            output.push(&())?;
            output.flush().await?;
            if input.skip_empty().await?
                && let Ok(met) = meeting.attend().await
            {
                stream.move_to(met);
            }
        }
        Ok((input, output, key))
    }

    /// Awaits `future` while callers' deadlines keep running.
    async fn ticking<T>(&self, future: impl Future<Output = T>) -> T {
        tokio::pin!(future);
        loop {
            match timeout(TICK, &mut future).await {
                Ok(output) => return output,
                Err(_) => self.port.tick(),
            }
        }
    }

    /// Runs one connection. `Ok` when the session is done with it.
    async fn converse(&mut self, mut input: Reader<Duplex>, mut output: Writer<Duplex>) -> io::Result<()> {
        let port = self.port.clone();
        port.take_signals();
        port.connected();
        // Both halves run in this task, and each time it wakes the sending half looks for requests.
        let sending = async {
            loop {
                let first = std::future::poll_fn(|_| {
                    port.next_request().map_or(std::task::Poll::Pending, Into::into)
                });
                output.push(&first.await)?;
                while output.has_room()
                    && let Some(request) = port.next_request()
                {
                    output.push(&request)?;
                }
                output.flush().await?;
            }
        };
        let receiving = async {
            let next_tick = sleep(TICK);
            tokio::pin!(next_tick);
            let began = Instant::now();
            while !port.has_ended() && self.obey_signals(began) {
                tokio::select! {
                    biased;
                    reply = input.next() => port.receive(reply?.ok_or(io::ErrorKind::UnexpectedEof)?),
                    () = port.work() => {}
                    () = &mut next_tick, if port.is_busy() => {}
                }
                if next_tick.is_elapsed() {
                    port.tick();
                    next_tick.as_mut().reset(Instant::now() + TICK);
                }
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = receiving => result,
            result = sending => result,
        }
    }

    /// Whether to stay with the node that it has had `since` then.
    fn obey_signals(&mut self, since: Instant) -> bool {
        for signal in self.port.take_signals() {
            let Signal::Nodes { nodes, nearer } = signal else { return false };
            if since.elapsed() > LEFT_FOR {
                self.left.clear();
            }
            for address in nodes.into_iter().rev() {
                if !self.left.contains(&address) {
                    self.put_in_front(address);
                }
            }
            self.nodes.truncate(MOST_NODES);
            if !std::mem::replace(&mut self.settled, true) && nearer {
                self.prober.silent.clear();
                self.port.disconnected("moving to a node on this machine");
                return false;
            }
        }
        true
    }
}
