//! One look for the names of an open file.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::query::Stat;

use super::{FileName, OpenFile, Whereabouts};
use crate::{Claim, Result, Session};

pub(super) fn is_named(file: &Stat, (path, born): &FileName) -> bool {
    file.path == *path && file.lineage.continues(*born)
}

pub(super) fn name_of(file: &Stat) -> Option<FileName> {
    Some((file.path.clone(), file.lineage.opening()?))
}

impl OpenFile {
    /// Also gives the names that it has gained or lost or that lacked writes, each with whether it has been written to.
    /// The result is in doubt while one of those has not been `met`.
    pub(super) async fn search(
        &self,
        session: &Session,
        links: Option<&Claim>,
        met: &BTreeSet<FileName>,
    ) -> Result<(Whereabouts, BTreeMap<FileName, bool>)> {
        let mut known = Vec::new();
        for name in
            self.names.iter().chain(self.unconfirmed.iter().rev().flat_map(|run| &run.names)).chain(met)
        {
            if !known.contains(&name) {
                known.push(name);
            }
        }
        let stats = session.latest().stat_many(Vec::from_iter(known.iter().map(|(path, _)| path))).await?;
        let (mut found, mut news) = (Whereabouts::default(), BTreeMap::new());
        let (mut kept, mut arrivals, mut ended) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (&name, stat) in known.iter().zip(stats) {
            if let Some(stat) = stat.filter(|stat| is_named(stat, name)) {
                kept.push(stat);
                continue;
            }
            let ends = session.forward(&name.0, name.1).await?;
            if ends.is_empty() {
                // Whoever has removed it may be about to say where the file lives on.
                news.insert(name.clone(), false);
                ended.insert(name);
            }
            for end in ends {
                found.has_moved = true;
                found.is_rewritten |= end.is_rewritten && self.names.contains(name);
                news.insert((end.path.clone(), end.born), false);
                arrivals.push((end.path, end.born));
            }
        }
        if arrivals.is_empty() && kept.first().is_none_or(|file| file.ties.names().is_empty()) {
            found.names.extend(kept.into_iter().take(1));
        } else {
            let likely = Vec::from_iter(kept.iter().filter_map(name_of).chain(arrivals));
            let (names, changed) = session.level_links(&likely, links).await?;
            for name in &names {
                let is_changed = changed.contains(&name.path);
                let is_old = |old: &&FileName| is_named(name, old);
                if is_changed || !(known.iter().any(is_old) || news.keys().any(|it| is_old(&it))) {
                    let same = met.iter().find(is_old).cloned();
                    news.extend(same.or(name_of(name)).map(|name| (name, is_changed)));
                }
            }
            // They have gone since the first question, and the next search finds out where.
            news.extend(
                likely
                    .into_iter()
                    .filter(|it| !names.iter().any(|name| is_named(name, it)))
                    .map(|it| (it, false)),
            );
            found.names = names;
        }
        // The caller may take a successor for the same file, as when an empty database is put anew.
        let is_lost =
            |name: &FileName| ended.contains(name) && found.names.iter().all(|it| it.path != name.0);
        found.lacks_a_write =
            !found.names.is_empty() && self.unconfirmed.iter().any(|run| run.names.iter().all(is_lost));
        Ok((found, news))
    }
}
