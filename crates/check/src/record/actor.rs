//! One session of the workload, or one thread of it. It makes one call at a time, apart from pipelined writes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use plait_client::{Error, Options, Session};
use rand::prelude::*;

use super::Process;
use super::exchange::{Note, Subject};
use super::siblings::Siblings;
use crate::history::{Event, Micros, Round, Step, Tree, Writer};
use crate::{Rule, log};

/// The client's limit on each request.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// The limit on calls that wait for another site.
pub const REMOTE_PATIENCE: Duration = Duration::from_millis(1500);
/// A call that lasts this long has hung, even if it is made of several requests.
const HUNG_SECONDS: u32 = 60;

pub struct Actor {
    pub process: Arc<Process>,
    pub session: Session,
    pub writer: Writer,
    pub rng: StdRng,
    /// The round of the present action.
    pub round: Round,
    /// The last write that was sent.
    pub seq: u32,
    /// The last write that was acknowledged, and when it was sent.
    pub acked: Option<(u32, Micros)>,
    /// The tree that this session goes on renaming, with its number of leaves.
    pub tree: Option<(Round, Tree, u16)>,
    pub is_broken: bool,
    siblings: Siblings,
}

/// Whether some fault, or the workload itself, can make the call fail so.
fn is_explained(call: &str, error: &Error) -> bool {
    match error {
        // The client's words for answers that contradict one another.
        Error::Unavailable(text) => !text.contains("wrong kind of answer"),
        Error::Timeout(_) | Error::Flush(_) => true,
        // The verifier holds these against the faults.
        Error::Ended(_) | Error::Expired(_) | Error::Lost(_) => true,
        Error::NotFound(_) => call == "rename",
        Error::NoSnapshot(_) => call.ends_with("_snapshot"),
        error => error.is_no_space(),
    }
}

/// Counts seconds one by one, so that time during which this process was stopped is left out.
async fn hung() {
    for _ in 0..HUNG_SECONDS {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Runs a call, and logs a failure or a hang.
async fn attempt<T>(
    process: &Process,
    writer: Writer,
    name: &str,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<Result<T, Error>> {
    let since = log::now();
    let result = tokio::select! {
        result = call => result,
        () = hung() => {
            let text = format!("{name} gave neither an answer nor an error in {HUNG_SECONDS} s");
            process.log.add(writer, [Event::Broke(Rule::Ends, text.clone())])?;
            Err(Error::Unavailable(text))
        }
    };
    if result.is_ok() {
        process.note_if_slow(writer, name, since)?;
    }
    if let Err(error) = &result {
        let failed = Event::Failed { call: name.into(), error: format!("{error:?}") };
        let rule = if matches!(error, Error::Denied(_)) { Rule::Access } else { Rule::Errors };
        let broke =
            (!is_explained(name, error)).then(|| Event::Broke(rule, format!("{name} failed: {error}")));
        process.log.add(writer, [failed].into_iter().chain(broke))?;
    }
    Ok(result)
}

pub async fn connect(
    process: &Process,
    client: usize,
    container: &str,
    early: bool,
) -> Result<Session, Error> {
    let options = Options { timeout: PATIENCE, early, ..Options::default() };
    Session::connect_with(&process.clients[client], container, options).await
}

impl Actor {
    pub async fn open(
        process: &Arc<Process>,
        client: usize,
        early: bool,
        rng: StdRng,
    ) -> Result<Option<Self>> {
        let writer = process.enrol(client, early)?;
        let session =
            attempt(process, writer, "connect", connect(process, client, &process.container, early)).await?;
        Ok(session.ok().map(|session| Self {
            process: process.clone(),
            session,
            writer,
            rng,
            round: process.exchange.round(),
            seq: 0,
            acked: None,
            tree: None,
            is_broken: false,
            siblings: Siblings::default(),
        }))
    }

    /// Another thread on the same session. Its `writer` was enrolled before the session connected.
    pub fn sibling(&mut self, writer: Writer) -> Self {
        Self {
            process: self.process.clone(),
            session: self.session.clone(),
            writer,
            rng: StdRng::from_rng(&mut self.rng),
            seq: 0,
            acked: None,
            tree: None,
            siblings: self.siblings.clone(),
            ..*self
        }
    }

    pub async fn call<T>(
        &mut self,
        name: &str,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<Result<T, Error>> {
        let result = attempt(&self.process, self.writer, name, call).await?;
        self.is_broken |= result.as_ref().is_err_and(Error::is_ended);
        Ok(result)
    }

    pub fn goes_on(&self, until: Instant) -> bool {
        !self.is_broken && self.process.goes_on(until)
    }

    pub fn log(&self, event: Event) -> Result<()> {
        self.process.log.add(self.writer, [event])
    }

    pub fn step(&self, step: Step) -> Result<()> {
        self.log(Event::Step(self.round, step))
    }

    /// Returns how many operations that was.
    pub async fn act_often(&mut self, times: usize) -> Result<u32> {
        let mut operations = 0;
        for _ in 0..times {
            if self.process.is_stopping() {
                break;
            }
            operations += self.act().await?;
        }
        Ok(operations)
    }

    /// Does something at random, and returns how many operations that was.
    async fn act(&mut self) -> Result<u32> {
        // Earlier rounds stay in use, since that is where late data from other sites arrives.
        let newest = self.process.exchange.round();
        self.round = match self.rng.random_range(0..20) {
            0 => self.rng.random_range(0..=newest),
            1..4 => newest.saturating_sub(1),
            _ => newest,
        };
        let before = self.seq;
        self.siblings.begin(&self.process.log, self.writer, self.round)?;
        match self.rng.random_range(0..100) {
            0..25 => self.burst().await?,
            25..31 => self.tend_tree().await?,
            31..34 => self.move_register().await?,
            35 => self.copy_register().await?,
            34 if self.rng.random_ratio(2, 3) => self.use_snapshot().await?,
            34..80 => self.read_latest().await?,
            80..84 => self.pin().await?,
            84..87 => self.give_token().await?,
            87..95 => self.take_note().await?,
            95..97 => self.publish().await?,
            _ if self.rng.random_ratio(1, 4) => self.flush_site().await?,
            _ => self.flush().await?,
        }
        self.siblings.end(&self.process.log, self.writer, self.round)?;
        Ok((self.seq - before).max(1))
    }

    async fn flush(&mut self) -> Result<()> {
        let session = self.session.clone();
        let result = self.call("flush", session.flush(REMOTE_PATIENCE)).await?;
        match (&result, self.acked) {
            (Ok(()), Some((seq, sent))) => self.log(Event::Flushed { seq, sent })?,
            (Ok(()) | Err(Error::Flush(_)), _) => {}
            (Err(error), _) => self.log(Event::Broke(
                Rule::FlushFails,
                format!("a flush failed with {error:?}, not a flush error"),
            ))?,
        }
        Ok(())
    }

    async fn flush_site(&mut self) -> Result<()> {
        let (session, since) = (self.session.clone(), log::now());
        match self.call("flush", session.flush_site(REMOTE_PATIENCE)).await? {
            Ok(()) => self.log(Event::SiteFlushed { since }),
            Err(Error::Flush(_)) => Ok(()),
            Err(error) => {
                self.log(Event::Broke(Rule::FlushFails, format!("a site's flush failed with {error:?}")))
            }
        }
    }

    async fn publish(&mut self) -> Result<()> {
        let session = self.session.clone();
        let result = self.call("publish", session.publish()).await?;
        self.note_published(result)
    }

    fn note_published(&self, result: Result<(), Error>) -> Result<()> {
        match (result, self.acked) {
            (Ok(()), Some((seq, _))) => self.log(Event::Published { seq }),
            _ => Ok(()),
        }
    }

    /// Closes the session, or abandons it as a dying process would.
    pub async fn leave(mut self) -> Result<()> {
        let session = self.session.clone();
        if self.is_broken || self.rng.random_ratio(1, 5) {
            session.abort();
            return Ok(());
        }
        let result = self.call("close", session.close()).await?;
        self.note_published(result)
    }

    async fn give_token(&mut self) -> Result<()> {
        let (session, since, is_wide) = (self.session.clone(), log::now(), self.rng.random_ratio(1, 4));
        let token =
            async { if is_wide { session.site_token(REMOTE_PATIENCE).await } else { session.token().await } };
        if let Ok(token) = self.call(if is_wide { "site_token" } else { "token" }, token).await? {
            if is_wide {
                self.step(Step::Gathered { since })?;
            }
            let name = rand::random();
            self.step(Step::Token(name))?;
            self.process
                .exchange
                .post(Note { round: self.round, subject: Subject::Token(name, token.to_string()) });
        }
        Ok(())
    }

    /// Uses a token or a cut string of some other session.
    async fn take_note(&mut self) -> Result<()> {
        let Some(note) = self.process.exchange.pick(&mut self.rng) else { return Ok(()) };
        self.round = note.round;
        match note.subject {
            Subject::Cut(cut, scope) => self.revisit(cut.parse()?, scope).await,
            Subject::Token(name, token) => {
                let (session, token) = (self.session.clone(), token.parse()?);
                if self.call("wait_for", session.wait_for(&token, REMOTE_PATIENCE)).await?.is_ok() {
                    self.step(Step::Waited(name))?;
                    self.read_latest().await?;
                }
                Ok(())
            }
        }
    }
}
