//! Gives a file the writes that have missed its link or its rename, by [sending them again](plait_model::resend).

use plait_model::access::Voucher;
use plait_model::change::Amendment;
use plait_model::query::Stat;
use plait_model::resend::{self, Arrival, Operation, Pursuit, Vouchers, Whereabouts, Writes};
use plait_model::{Change, OrderKey, Path};
use plait_protocol::session::Draft;
use plait_protocol::wire::client::{Edit, Read, Value};

use crate::port::unexpected;
use crate::{Reader, Result, Session};

/// A catch-up compares so many of the latest writes first.
const LATEST: u32 = 256;

#[derive(Debug, Default)]
pub struct CaughtUp {
    /// The names that have got writes.
    pub changed: Vec<Path>,
    /// Those of which nothing tells what they lack.
    pub apart: Vec<Path>,
}

impl Reader {
    /// The `most` latest writes of the regular file at `path` and, `with_base`, what lies under them.
    pub async fn writes(&self, path: &Path, most: u32, with_base: bool) -> Result<Option<Writes>> {
        match self.clone().request(Read::Writes { path: path.clone(), most, with_base }).await? {
            Value::Writes(writes) => Ok(writes.map(|writes| *writes)),
            _ => Err(unexpected()),
        }
    }

    /// What `path` tells of the file that began there at `born`.
    pub async fn whereabouts(&self, path: Path, born: OrderKey) -> Result<Whereabouts> {
        match self.clone().request(Read::Whereabouts { path, born }).await? {
            Value::Whereabouts(found) => Ok(found),
            _ => Err(unexpected()),
        }
    }

    /// An operation that names bytes which this fixed view keeps.
    fn resending(&self, changes: Vec<(Path, Change)>, vouchers: Vec<Voucher>) -> Draft {
        let edits = changes.into_iter().map(|(path, change)| Edit { path, change }).collect();
        Draft { edits, vouchers, lease: self.lease.clone(), ..Draft::default() }
    }
}

impl Session {
    /// Moves the late writes of the file that began at `born` and had `path` to where renames have taken it, and gives
    /// those places. If it has none, the late files stay.
    pub async fn forward(&self, path: &Path, born: OrderKey) -> Result<Vec<Arrival>> {
        loop {
            let (view, mut pursuit, mut is_done) =
                (self.view().await?, Pursuit::new(path.clone(), born), true);
            while let Some((path, born)) = pursuit.question() {
                pursuit.answer(view.whereabouts(path, born).await?);
            }
            for Operation { changes, vouchers, has_more } in Vec::from_iter(pursuit.operations()) {
                is_done &= !has_more;
                self.queue(view.resending(changes, vouchers)).await?.await?;
            }
            if is_done {
                return Ok(pursuit.places());
            }
        }
    }

    /// Gives each of these names of one file the writes that another has in the fixed `view`. It takes no claim.
    pub async fn catch_up_names(&self, view: &Reader, names: &[Stat]) -> Result<CaughtUp> {
        if names.iter().all(|name| name.history() == names[0].history()) {
            return Ok(CaughtUp::default());
        }
        let mut most = LATEST;
        let (lists, missing) = loop {
            let lists =
                futures::future::try_join_all(names.iter().map(|it| view.writes(&it.path, most, false)));
            let lists: Vec<_> = lists.await?.into_iter().collect::<Option<_>>().ok_or_else(unexpected)?;
            let missing = Writes::missing(&lists);
            if missing.iter().all(Option::is_some)
                || most == resend::MOST
                || !lists.iter().any(|it| it.has_more)
            {
                break (lists, missing);
            }
            most = resend::MOST.min(most * 32);
        };
        let vouchers = Vouchers(lists.into_iter().flat_map(|list| list.vouchers.0).collect());
        let mut caught_up = CaughtUp::default();
        let mut changes = Vec::new();
        for (name, writes) in names.iter().zip(missing) {
            match writes.zip(name.lineage.opening()) {
                None => caught_up.apart.push(name.path.clone()),
                Some((writes, _)) if writes.is_empty() => {}
                Some((writes, born)) => {
                    caught_up.changed.push(name.path.clone());
                    changes.push((
                        name.path.clone(),
                        Change::ToFile { born, amendment: Amendment::Resend(writes) },
                    ));
                }
            }
        }
        // Each name needs only its own, so a long list need not fit into one message with the others.
        let mut pending = Vec::new();
        for (path, change) in changes {
            let vouchers = vouchers.of(&change);
            pending.push(self.queue(view.resending(vec![(path, change)], vouchers)).await?);
        }
        futures::future::try_join_all(pending.into_iter().map(IntoFuture::into_future)).await?;
        Ok(caught_up)
    }
}
