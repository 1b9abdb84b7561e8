//! Finds the changes that other sessions made while a rename was on its way without its claim.
//!
//! A claim ends when its holder is silent for a lease, though the rename may then be on one cut-off disk. It shows once that
//! is back, and sorts before whatever the next holder has done.

use futures::{StreamExt, TryStreamExt, stream};
use plait_model::late::Fate;
use plait_model::{OrderKey, Path, SessionId};

use crate::{Result, Session};

const QUESTIONS_AT_ONCE: usize = 256;

/// One of `sources` whose file another change has moved or removed too, after the rename with this key.
pub(super) async fn taken_again(session: &Session, sources: &[Path], key: OrderKey) -> Result<Option<Path>> {
    let after = OrderKey { session: SessionId::MAX, ..key };
    let ask = |number: usize| async move {
        let path = &sources[number];
        let is_taken = match session.fate(path, after, None).await? {
            // It may have been a later file. With a write, only the renames of an earlier one count.
            Fate::Renamed => session.fate(path, after, Some(after)).await? != Fate::Stays,
            fate => fate == Fate::Deleted,
        };
        Ok(is_taken.then(|| path.clone()))
    };
    let answers = stream::iter(0..sources.len()).map(ask).buffered(QUESTIONS_AT_ONCE);
    answers.try_filter_map(|taken| std::future::ready(Ok(taken))).try_next().await
}

/// `target`, if another session has put something there after the rename with this key.
pub(super) async fn replaced(session: &Session, target: &Path, key: OrderKey) -> Result<Option<Path>> {
    let found = session.latest().stat_many([target]).await?.pop().flatten();
    let is_later = |born: OrderKey| born > key && born.session != key.session;
    Ok(found.filter(|stat| stat.lineage.born.is_some_and(is_later)).map(|stat| stat.path))
}
