//! Opening and closing a session, and the calls that wait for its writes to spread.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use plait_model::access::SessionKey;
use plait_model::snapshot::ContainerAt;
use plait_model::text::Token;
use plait_model::{Container, Cut, Deps, Position, SessionId, View};
use plait_net::config::ClientConfig;
use plait_protocol::session::{Draft, Horizon, Lease, Past, Series};
use plait_protocol::wire::client::{At, Call, Read};
use plait_protocol::{Error, Now};
use tokio::sync::oneshot;

use crate::port::{self, Calling, Machine, Port, Waiter};
use crate::uptime::uptime;
use crate::{Result, link};

#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call may go without an answer before it fails with [`Error::Unavailable`].
    pub timeout: Duration,
    /// What the session carries on from; see [`Session::bequest`].
    pub past: Past,
    /// Shows other sites' writes before their data has arrived, and fetches that when it is read. What the
    /// session then writes is published, and can be flushed, only once the data has come.
    pub early: bool,
    /// For the wait of [`Session::connect_after`]; see [`Session::wait_while_arriving`].
    pub report_arrival: fn(Duration, u64),
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(30),
            past: Past::default(),
            early: false,
            report_arrival: |_, _| (),
        }
    }
}

/// One writer with its own log, and one reader whose views only go forward. Clones share the session.
///
/// It moves to another node of its site by itself when its home node fails.
#[derive(Clone)]
pub struct Session(pub(crate) Arc<Inner>, pub(crate) Manner);

/// How the calls through one handle are made.
#[derive(Clone)]
pub(crate) struct Manner {
    pub timeout: Duration,
    pub series: Option<Series>,
    pub is_awaited: bool,
    pub is_unfinished: bool,
    pub writer: Option<Arc<crate::closings::Writer>>,
    pub asked: Option<crate::Asked>,
}

pub(crate) struct Inner {
    pub port: Arc<Port>,
    pub gate: crate::gate::Gate,
    pub trees: crate::locks::Trees,
    pub closings: crate::closings::Closings,
    pub catch_ups: crate::catch_up::Turns,
    pub untold: crate::notices::Untold,
    pub container: Container,
    /// Unless the caller supplies its messages.
    pub config: OnceLock<ClientConfig>,
    /// The name and the view of the snapshot that it was opened on.
    pub snapshot: OnceLock<(String, View)>,
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.port.end(Error::Ended("it was dropped".into()));
    }
}

impl Session {
    /// Opens a session at the site that `config` names. It runs on the current Tokio runtime.
    ///
    /// With `CONTAINER@NAME` it reads that snapshot, and cannot write. Likewise for [a time](crate::Moment::of).
    pub async fn connect(config: &ClientConfig, container: &str) -> Result<Self> {
        Self::connect_with(config, container, Options::default()).await
    }

    pub async fn connect_with(config: &ClientConfig, container: &str, options: Options) -> Result<Self> {
        Self::connect_after(config, container, options, None).await
    }

    /// Like [`Self::connect_with`] and then [`Self::wait_while_arriving`], but it looks for a snapshot after the wait.
    pub async fn connect_after(
        config: &ClientConfig,
        container: &str,
        options: Options,
        after: Option<(Token, Duration)>,
    ) -> Result<Self> {
        let (ContainerAt { container, snapshot }, report) = (container.parse()?, options.report_arrival);
        let session = Self::open(config, container.as_str(), options).await?;
        if let Some((token, timeout)) = after {
            session.wait_while_arriving(&token, timeout, report).await?;
        }
        if let Some(moment) = snapshot.as_ref().and_then(|name| name.strip_prefix('@')) {
            session.go_back(&moment.parse().map_err(Error::Invalid)?).await?;
        } else if let Some(name) = snapshot {
            let view = session.snapshot_view(&name).await?;
            session.0.snapshot.get_or_init(|| (name, view));
        }
        Ok(session)
    }

    pub(crate) async fn open(config: &ClientConfig, container: &str, options: Options) -> Result<Self> {
        let epoch = uptime();
        let (key, clock) = (SessionKey(rand::random()), move || uptime().saturating_sub(epoch));
        let (port, opening) = Self::on_host(link::host_name(), key, container, options, clock)?;
        tokio::spawn(link::run(port, config.clone()));
        let session = opening.await?;
        session.0.config.get_or_init(|| config.clone());
        if let Some(past) = session.port().inspect(Machine::past_to_await) {
            session.await_published(past, "what was read here before it left", session.1.timeout).await?;
        }
        Ok(session)
    }

    /// Opens a session whose messages and time the caller supplies through the [`Port`]. It takes nothing
    /// from the machine that it runs on.
    pub fn over_port<C: Fn() -> Now + Send + Sync + 'static>(
        key: SessionKey,
        container: &str,
        options: Options,
        clock: C,
    ) -> Result<(Arc<Port>, impl Future<Output = Result<Self>> + use<C>)> {
        Self::on_host(String::new(), key, container, options, clock)
    }

    fn on_host<C: Fn() -> Now + Send + Sync + 'static>(
        host: String,
        key: SessionKey,
        container: &str,
        options: Options,
        clock: C,
    ) -> Result<(Arc<Port>, impl Future<Output = Result<Self>> + use<C>)> {
        let container = Container::try_from(container)?;
        let (opened, opening) = oneshot::channel();
        let deadline = clock().saturating_add(options.timeout);
        let past = if options.early { options.past.early() } else { options.past };
        let machine = Machine::new(key, container.clone(), host, past, opened, deadline);
        let port = Port::new(machine, Box::new(clock));
        let session = Self(
            Arc::new(Inner {
                port: port.clone(),
                gate: Default::default(),
                trees: Default::default(),
                closings: Default::default(),
                catch_ups: Default::default(),
                untold: Default::default(),
                container,
                config: OnceLock::new(),
                snapshot: OnceLock::new(),
            }),
            Manner {
                timeout: options.timeout,
                series: None,
                is_awaited: false,
                is_unfinished: false,
                writer: None,
                asked: None,
            },
        );
        Ok((port, async move { port::outcome(opening.await).map(|_| session) }))
    }

    pub(crate) fn port(&self) -> &Arc<Port> {
        &self.0.port
    }

    pub(crate) fn call(&self, call: Call) -> Calling {
        self.port().call(call, self.1.timeout)
    }

    /// Keeps `cut` readable, or else what is staged under the lease, until that is dropped.
    pub(crate) fn lease(&self, cut: Option<Arc<Cut>>) -> Lease {
        self.port().act(|machine, now| machine.lease(now, cut))
    }

    /// The session in the order keys of its writes.
    pub fn container(&self) -> &Container {
        &self.0.container
    }

    pub fn id(&self) -> SessionId {
        self.port().inspect(Machine::last_key).session
    }

    /// The view and dependencies so far, for a new session (a forked process's) to carry on from.
    pub fn bequest(&self) -> Past {
        self.port().inspect(Machine::bequest)
    }

    /// For a cache that must not show an older state after a newer one.
    pub fn horizon(&self) -> Horizon {
        self.port().inspect(Machine::horizon)
    }

    /// Whether its credentials allow no write to the container.
    pub fn is_reader(&self) -> bool {
        self.port().inspect(Machine::is_reader)
    }

    /// For a caller that follows the outcome of every write, as a file system does: a full site no
    /// longer ends the session. A write that fails with [`Error::NoSpace`] may then be partly stored.
    pub fn outlast_refusals(&self) {
        self.port().step(|machine, _| machine.outlast_refusals());
    }

    /// The same session, for writes that are started in order without waiting for each. Once one of them is
    /// refused, so are all later ones through this handle and its clones. What is stored is then a prefix.
    pub fn in_order(&self) -> Self {
        Self(self.0.clone(), Manner { series: Some(Series::default()), ..self.1.clone() })
    }

    /// The same session, for writes that a program waits for. A busy node does not hold them back to gather others.
    /// [`Self::put`] and the other calls that return on one acknowledgement do this by themselves.
    pub fn awaited(&self) -> Self {
        Self(self.0.clone(), Manner { is_awaited: true, ..self.1.clone() })
    }

    /// The same session, with another [time-out](Options::timeout).
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self(self.0.clone(), Manner { timeout, ..self.1.clone() })
    }

    /// Why the first write through a handle from [`Self::in_order`] was refused.
    pub fn refusal(&self) -> Option<Error> {
        self.1.series.as_ref()?.refusal().cloned()
    }

    /// Whether it can do no more. A new one can carry on from its [`Self::bequest`].
    pub fn has_ended(&self) -> bool {
        self.port().has_ended()
    }

    /// Whether data has been declared lost since it opened, so that it can never flush again.
    pub fn has_outlived_a_loss(&self) -> bool {
        self.port().inspect(Machine::has_outlived_a_loss)
    }

    /// Waits until all writes so far are acknowledged or refused. A refusal goes to the write's own caller, and
    /// here only if it is this handle's [`Self::refusal`].
    pub async fn sync(&self) -> Result<()> {
        self.port().drain(self.1.timeout).await?;
        self.refusal().map_or(Ok(()), Err)
    }

    /// Makes later views include the writes that failed for their callers, if those take effect after all.
    pub async fn await_abandoned(&self) -> Result<()> {
        match self.port().inspect(|machine| machine.has_abandoned_writes(Waiter::is_closed)) {
            true => self.port().drain(self.1.timeout).await,
            false => Ok(()),
        }
    }

    /// Waits until all that the session has written and seen is on disk at another site too.
    /// [`Error::Flush`] means that this was not confirmed; shipping goes on.
    pub async fn flush(&self, timeout: Duration) -> Result<()> {
        let deadline = self.port().now().saturating_add(timeout);
        let failed = |error| match error {
            Error::Flush(_) => error,
            error => Error::Flush(error.to_string()),
        };
        self.name_past(timeout).await.map_err(failed)?;
        let Some(flush) = self.port().inspect(Machine::flush_call) else { return Ok(()) };
        self.await_arrival(deadline.saturating_sub(self.port().now())).await.map_err(failed)?;
        match self.port().call(flush, deadline.saturating_sub(self.port().now())).await {
            Err(Error::Unavailable(_)) => Err(Error::Flush(format!(
                "no other site confirmed the writes within {timeout:?}; they are safe at this site and stay queued"
            ))),
            result => result.map(drop).map_err(failed),
        }
    }

    /// Waits until the acknowledged log has all writes so far, and depends on all that the session has seen.
    pub(crate) async fn name_past(&self, timeout: Duration) -> Result<()> {
        self.send_closings();
        if self.port().inspect(Machine::has_unnamed_reads) {
            // An empty operation takes over the dependencies of a write before it that is refused.
            self.0.gate.pass(Draft::default(), |empty| self.queue_now([empty], timeout)).await.await?;
        } else {
            self.port().drain(timeout).await?;
        }
        self.refusal().map_or(Ok(()), Err)
    }

    /// Names all that the session has written and seen.
    pub async fn token(&self) -> Result<Token> {
        self.name_past(self.1.timeout).await?;
        self.shorten_foreign().await?;
        Ok(self.port().inspect(Machine::token))
    }

    /// Makes later views include what `token` names, and later writes depend on it. Of containers with another
    /// placement, it waits for those that the site keeps, and no write depends on them.
    pub async fn wait_for(&self, token: &Token, timeout: Duration) -> Result<()> {
        let deadline = self.port().now().saturating_add(timeout);
        let left = || deadline.saturating_sub(self.port().now());
        for position in token.positions_in(self.zone()) {
            self.await_position(position, timeout).await?;
        }
        self.await_foreign(token, |session, position| async move {
            session.await_position(position, left()).await
        })
        .await
    }

    /// Makes later writes depend on all that another session at the site has written and seen, as far as
    /// [placements](Self::wait_for) allow. A call that reads in one session and writes in another needs it.
    pub async fn carry_on_from(&self, other: &Self) -> Result<()> {
        match Arc::ptr_eq(&self.0, &other.0) {
            true => Ok(()),
            false => self.wait_for(&other.token().await?, self.1.timeout).await,
        }
    }

    /// Likewise, for writes that remove what `other` has copied. Where no cause can say so, that is flushed instead.
    pub async fn rely_on(&self, other: &Self) -> Result<()> {
        if self.zone() != other.zone() && other.has_second_site().await? {
            other.flush(self.1.timeout).await?;
        }
        self.carry_on_from(other).await
    }

    async fn has_second_site(&self) -> Result<bool> {
        let (zone, topology) = (self.zone(), self.topology().await?);
        Ok(topology
            .live_sites()
            .filter(|site| zone.is_placed() || topology.main_zone(site.id) == zone)
            .count()
            > 1)
    }

    pub(crate) async fn await_position(&self, position: Position, timeout: Duration) -> Result<()> {
        let call = self.visibility_call(Deps { positions: vec![position], whole: None });
        self.await_shown(call, "the token's writes", timeout).await
    }

    /// Makes later writes depend on all that the site has published by now, in any container, and sort after it. That is
    /// for writing on behalf of others, who may have read any of it.
    pub async fn depend_on_published(&self) -> Result<()> {
        self.refresh().await?;
        let (waiter, awaited) = oneshot::channel();
        let timeout = self.1.timeout;
        let id =
            self.port().act(|machine, now| machine.depend_on_view(now, now.saturating_add(timeout), waiter));
        Calling::new(self.port(), Some(id), awaited).await.map(drop)
    }

    pub(crate) async fn await_published(&self, deps: Deps, what: &str, timeout: Duration) -> Result<()> {
        self.await_shown(Call::Read { at: At::Published(deps), read: Read::Nothing }, what, timeout).await
    }

    async fn await_shown(&self, call: Call, what: &str, timeout: Duration) -> Result<()> {
        match self.port().call(call, timeout).await {
            Err(Error::Unavailable(_)) => {
                Err(Error::Timeout(format!("this site did not show {what} within {timeout:?}")))
            }
            result => result.map(drop),
        }
    }

    /// Waits until all writes so far are in the view of every session that opens later at this site.
    pub async fn publish(&self) -> Result<()> {
        self.send_closings();
        self.sync().await?;
        let telling = async {
            self.tell_untold().await;
            Ok(())
        };
        futures::try_join!(self.publish_acknowledged(), telling).map(drop)
    }

    /// Likewise for the writes that are acknowledged. It waits for no others.
    pub async fn publish_acknowledged(&self) -> Result<()> {
        self.await_arrival(self.1.timeout).await?;
        if !self.port().inspect(Machine::is_ahead) {
            return Ok(());
        }
        match self.await_published(Deps::default(), "the session's acknowledged writes", self.1.timeout).await
        {
            Err(Error::Timeout(reason)) => Err(Error::Unavailable(reason)),
            result => result,
        }
    }

    /// Waits until the session's writes are published, then ends it for all clones.
    pub async fn close(&self) -> Result<()> {
        let closed = Error::Ended("it was closed".into());
        if self.port().inspect(|machine| machine.ended() == Some(&closed)) {
            return Ok(());
        }
        let result = self.publish().await;
        if result.is_ok() {
            self.unlock_all().await;
        }
        self.port().end(closed);
        result
    }

    /// Ends the session at once. Acknowledged writes still get published; pending ones may or may not.
    pub fn abort(&self) {
        self.port().end(Error::Ended("it was closed".into()));
    }
}
