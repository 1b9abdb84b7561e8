//! The reader's side of [unfinished files](plait_model::unfinished): a file that was closed at another site is read whole.
//!
//! A read that meets a file which is still open elsewhere waits for what that site has of it. If that changes the file,
//! the read fails, and its whole call is made again at a later view. So a call still sees one cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures::future::BoxFuture;
use plait_model::query::Stat;
use plait_model::unfinished::Sites;
use plait_model::{Kind, Path};
use plait_protocol::Error;
use plait_protocol::wire::catch_up::MOST_PATHS;
use plait_protocol::wire::client::Value;

use crate::port::Machine;
use crate::session::Manner;
use crate::{Reader, Result, Session};

/// A call that has started over this often asks about all files at once, so that many growing ones cannot keep it going.
const MOST_RESTARTS: u32 = 2;

/// What one call has asked other sites. It asks about no file twice.
#[derive(Clone, Default)]
pub struct Asked(Arc<Mutex<Questions>>);

#[derive(Default)]
struct Questions {
    files: BTreeMap<Path, Sites>,
    all_files: Sites,
    is_outdated: bool,
    restarts: u32,
    silent: BTreeSet<String>,
}

impl Asked {
    fn questions(&self) -> MutexGuard<'_, Questions> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the call must be made again at a later view, whatever it has returned.
    pub fn starts_over(&self) -> bool {
        let mut questions = self.questions();
        let is_outdated = std::mem::take(&mut questions.is_outdated);
        questions.restarts += u32::from(is_outdated);
        is_outdated
    }

    /// What to tell the user, if a site has not said how far a file goes.
    pub fn warning(&self) -> Option<String> {
        let names = Vec::from_iter(self.questions().silent.iter().cloned()).join(", ");
        (!names.is_empty()).then(|| {
            format!(
                "a file that was being written at {names} may lack its end, since that site does not answer"
            )
        })
    }
}

impl Session {
    /// The other sites at which the file may have more than `stat` shows.
    pub fn unfinished_at(&self, stat: &Stat) -> Sites {
        match stat.open_at.now.is_empty() || stat.kind != Kind::File || self.is_snapshot() || self.is_early()
        {
            true => Sites::default(),
            false => self.elsewhere(stat.open_at.now),
        }
    }

    /// Those of `sites` that are not the session's.
    pub fn elsewhere(&self, sites: Sites) -> Sites {
        let own = self.port().inspect(Machine::site);
        own.map_or(sites, |own| sites.without(Sites::default().with(own)))
    }

    /// The same session, for one attempt at a call that reads whole files. [`Asked::starts_over`] must follow it.
    /// The call must choose its own views.
    pub fn asking(&self, asked: &Asked) -> Self {
        Self(self.0.clone(), Manner { asked: Some(asked.clone()), ..self.1.clone() })
    }
}

impl Reader {
    /// Makes reads that get all of each file which its writer had closed at another site, unless that site is silent. A
    /// file that is whole here costs nothing more. A reader with a fixed view stays there.
    pub async fn whole<F: Future>(&self, read: impl Fn(Self) -> F) -> F::Output {
        if self.is_fixed() || self.session().1.asked.is_some() {
            return read(self.clone()).await;
        }
        let asked = Asked::default();
        loop {
            let outcome = read(self.through(self.session().asking(&asked))).await;
            if !asked.starts_over() {
                return outcome;
            }
        }
    }

    /// Like [`Self::check_whole`], for the files whose bytes an answer gives or names.
    pub(crate) fn check_answer<'a>(&'a self, value: &'a Value) -> Option<BoxFuture<'a, Result<()>>> {
        self.session().1.asked.as_ref()?;
        let is_open = |stat: &&Stat| !stat.open_at.now.is_empty();
        let open: Vec<_> = match value {
            Value::Contents(contents) => {
                contents.iter().flatten().map(|it| &it.stat).filter(is_open).collect()
            }
            Value::Layout(file) => file.iter().map(|it| &it.stat).filter(is_open).collect(),
            _ => return None,
        };
        (!open.is_empty()).then(|| self.check_whole(open))
    }

    /// During [`Self::whole`], fails if another site has more of one of these files. Reads of their bytes do so by themselves.
    pub fn check_whole<'a>(&'a self, files: Vec<&'a Stat>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let Some(asked) = &self.session().1.asked else { return Ok(()) };
            let session =
                Session(self.session().0.clone(), Manner { asked: None, ..self.session().1.clone() });
            let unasked = |stat: &Stat| {
                let (sites, questions) = (session.unfinished_at(stat), asked.questions());
                sites
                    .without(questions.all_files)
                    .without(questions.files.get(&stat.path).copied().unwrap_or_default())
            };
            let open: Vec<_> = files.into_iter().filter(|stat| !unasked(stat).is_empty()).collect();
            for files in open.chunks(MOST_PATHS) {
                let sites = files.iter().map(|stat| unasked(stat)).fold(Sites::default(), Sites::union);
                let paths: Vec<_> = files.iter().map(|stat| stat.path.clone()).collect();
                let asks_all = asked.questions().restarts >= MOST_RESTARTS;
                let silent =
                    session.await_rest(if asks_all { Vec::new() } else { paths.clone() }, sites).await?;
                let now = session.latest().stat_many(paths.clone()).await?;
                let is_same =
                    |(then, now): (&&Stat, Option<Stat>)| now.is_some_and(|it| it.lineage == then.lineage);
                let mut questions = asked.questions();
                questions.silent.extend(silent);
                questions.is_outdated |= asks_all || !files.iter().zip(now).all(is_same);
                if asks_all {
                    questions.all_files = questions.all_files.union(sites);
                }
                for path in paths {
                    let known = questions.files.entry(path).or_default();
                    *known = known.union(sites);
                }
            }
            match asked.questions().is_outdated {
                true => Err(Error::Unavailable("more of a file has arrived since the read began".into())),
                false => Ok(()),
            }
        })
    }
}
