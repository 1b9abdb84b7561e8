//! A write that depends on a look makes that look under its claim.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use plait_model::Path;
use plait_protocol::Error;
use plait_protocol::wire::locks::Span;

use super::{Claim, Wants};
use crate::{Reader, Result, Session};

/// How a claim holds a name. Each also keeps the directories above it in place, and all but the first keep out every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// Beside any number of others who share the name, also in this session. No write fails if it is lost.
    Shared,
    /// It waits for no early session or absent node, and no write fails if it is lost.
    Loose,
    /// Likewise, but writes fail if it is lost. Closes of the file wait for it.
    Prompt,
    /// It also waits for what early sessions have written there.
    Reserved,
    /// It also waits for an absent node that may know of an earlier holder. For making a name that must be new.
    Exclusive,
}

impl Hold {
    fn span(self) -> Span {
        match self {
            Self::Shared => Span::SHARED_NAME,
            Self::Loose => Span::CREATION,
            Self::Prompt => Span::PROMPT_RESERVATION,
            Self::Reserved => Span::RESERVATION,
            Self::Exclusive => Span::whole(true),
        }
    }
}

fn wants_of(names: &[(Path, Hold)]) -> Wants {
    names.iter().fold(Wants::default(), |wants, (name, hold)| wants.name(name, hold.span()))
}

impl Session {
    /// Claims all of `names`, and gives what `look` finds at one view with all that their earlier holders wrote, and
    /// every write at those names that had returned. It may run several times, and must read only through the reader that it is given.
    ///
    /// [`Error::Exists`] from `look` ends the wait for the claim, so that a crowd of losers need not take turns. Any other
    /// error counts only from such a view.
    pub async fn claim_and_look<T, F: Future<Output = Result<T>>>(
        &self,
        names: &[(Path, Hold)],
        look: impl Fn(Reader) -> F,
    ) -> Result<(Claim, T)> {
        self.claim_for_writes(names, &Vec::from_iter(names.iter().map(|(name, _)| name.clone())), look).await
    }

    /// The same for a caller that writes only at some of the names.
    pub(crate) async fn claim_for_writes<T, F: Future<Output = Result<T>>>(
        &self,
        names: &[(Path, Hold)],
        written: &[Path],
        look: impl Fn(Reader) -> F,
    ) -> Result<(Claim, T)> {
        let (claim, found) = self.acquire_and_look(wants_of(names), look).await?;
        Ok((written.iter().fold(claim, |claim, name| claim.for_writes_to(self, name)), found))
    }

    /// Likewise, for a caller that looks by itself. [`Claim::is_news`] tells whether a look beside this was late enough.
    pub async fn claim_without_look(&self, names: &[(Path, Hold)]) -> Result<Claim> {
        self.check_writable()?;
        let (wants, marks) = (wants_of(names), self.marks());
        let paths = wants.names();
        let (mut claim, cut) =
            futures::try_join!(self.acquire(wants, self.1.timeout), self.await_returned(&paths))?;
        claim.needs(cut, &marks);
        Ok(names.iter().fold(claim, |claim, (name, _)| claim.for_writes_to(self, name)))
    }

    pub(super) async fn acquire_and_look<T, F: Future<Output = Result<T>>>(
        &self,
        wants: Wants,
        look: impl Fn(Reader) -> F,
    ) -> Result<(Claim, T)> {
        self.check_writable()?;
        // The look does not wait for the grant, since its cut is nearly always late enough.
        let (names, has_asked) = (wants.names(), AtomicBool::new(false));
        let beside = || async {
            let looked = match has_asked.swap(true, Relaxed) {
                false => self.look_at_present(&names, &look).await?,
                true => self.latest().noting_views(&look).await,
            };
            match looked {
                (Err(error @ Error::Exists(_)), _) => Err(error),
                looked => Ok(looked),
            }
        };
        let moves = self.0.trees.moves();
        let (claim, (found, views)) = self.acquire_beside(wants, self.1.timeout, beside).await?;
        let is_one_view =
            views.len() == 1 || (!self.is_early() && views.is_sorted_by(|one, next| one == next));
        let is_covered = views.first().is_some_and(|(mark, _)| claim.is_covered_by(mark.as_slice()));
        // A share may have been asked for after the look, and after a directory's rename by this session.
        let found = match is_one_view && is_covered && self.0.trees.moves() == moves {
            true => found,
            false => self.latest().at_one_view(&look).await,
        };
        match found {
            Ok(found) => Ok((claim, found)),
            Err(error) => Err(claim.give_up(error).await),
        }
    }
}

impl Claim {
    /// Does `work` and then ends the claim, if there is one. The outcome stands even if that has been lost.
    pub async fn during<T>(claim: Option<Self>, work: impl Future<Output = Result<T>>) -> Result<T> {
        match (work.await, claim) {
            (outcome, None) => outcome,
            (Err(error), Some(claim)) => Err(claim.give_up(error).await),
            (Ok(done), Some(claim)) => match claim.release_acknowledged().await {
                Ok(()) | Err(Error::LockLost) => Ok(done),
                Err(error) => Err(error),
            },
        }
    }

    /// Ends a claim whose holder fails with `error`. A drop would only queue the release, and the program may end next.
    pub async fn give_up(self, error: Error) -> Error {
        if !matches!(error, Error::Unavailable(_)) {
            _ = self.release_acknowledged().await;
        }
        error
    }
}
