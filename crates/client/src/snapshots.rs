//! Snapshots: cuts with names, which every site keeps until they are deleted.

use std::sync::Arc;

use plait_model::snapshot::Snapshot;
use plait_model::{Change, Cut, Deps, Path, View};
use plait_protocol::Error;
use plait_protocol::session::Draft;
use plait_protocol::wire::client::{At, Call, Edit, Read, Value};

use crate::port::{Machine, unexpected};
use crate::{Reader, Result, Session};

impl Session {
    /// Names the site's present cut, with every write that has returned there, and all that the session has seen.
    /// No data is read or copied.
    ///
    /// If another session gives the same name before either sees the other's, both snapshots stay, and each
    /// is called `NAME~ID`.
    pub async fn create_snapshot(&self, name: &str) -> Result<Snapshot> {
        let folder = Snapshot::folder(&self.0.container, Some(name)).map_err(Error::Invalid)?;
        self.check_writable()?;
        if self.is_early() {
            // A token is a write that depends on all that the session has seen, so publishing waits for that.
            self.token().await?;
        }
        self.publish().await?;
        self.await_returned(&[Path::default()]).await?;
        if !self.snapshots_named(Some(name)).await?.is_empty() {
            return Err(Error::SnapshotExists(self.describe(name)));
        }
        let published =
            self.call(Call::Read { at: At::Published(Deps::default()), read: Read::View }).await?;
        let record = self.record_snapshot(folder, published.view.ok_or_else(unexpected)?.cut).await?;
        let mut made = self.snapshots_named(Some(name)).await?.into_iter();
        made.find(|snapshot| snapshot.record == record).ok_or_else(|| Error::NoSnapshot(self.describe(name)))
    }

    /// Names a cut of any site. The snapshot, and the session's later writes, show once a site has all of that cut.
    pub async fn create_snapshot_of(&self, name: &str, cut: Arc<Cut>) -> Result<()> {
        let folder = Snapshot::folder(&self.0.container, Some(name)).map_err(Error::Invalid)?;
        self.check_writable()?;
        self.record_snapshot(folder, cut).await.map(drop)
    }

    async fn record_snapshot(&self, folder: Path, cut: Arc<Cut>) -> Result<Path> {
        let lease = Some(self.lease(Some(cut)));
        let record =
            folder.join(format!("{:016x}", self.port().act(|machine, _| machine.unique_number())))?;
        let edits = vec![Edit { path: record.clone(), change: Change::Delete }];
        self.queue(Draft { edits, lease, snapshot: true, ..Draft::default() }).await?.await?;
        Ok(record)
    }

    /// The container's snapshots, oldest first.
    pub async fn snapshots(&self) -> Result<Vec<Snapshot>> {
        self.refresh().await?;
        self.snapshots_named(None).await
    }

    /// Reads at the snapshot with this name, for as long as it exists.
    pub async fn snapshot(&self, name: &str) -> Result<Reader> {
        Ok(Reader::kept(self, self.snapshot_view(name).await?))
    }

    /// Deletes the snapshot with this name.
    pub async fn delete_snapshot(&self, name: &str) -> Result<()> {
        self.check_writable()?;
        let delete = |snapshot: Snapshot| Edit { path: snapshot.record, change: Change::Delete };
        let edits = self.find_snapshots(name).await?.into_iter().map(delete).collect();
        self.queue(Draft { edits, snapshot: true, ..Draft::default() }).await?.await
    }

    /// Whether the session was opened on a snapshot, and so only reads.
    pub fn is_snapshot(&self) -> bool {
        self.0.snapshot.get().is_some()
    }

    pub(crate) fn check_writable(&self) -> Result<()> {
        self.0.snapshot.get().map_or(Ok(()), |(name, _)| {
            let what = if name.starts_with('@') { "the past" } else { "a snapshot" };
            Err(Error::Denied(format!("{} is {what}, which is read-only", self.describe(name))))
        })
    }

    pub(crate) async fn snapshot_view(&self, name: &str) -> Result<View> {
        Ok(self.find_snapshots(name).await?.swap_remove(0).cut.into())
    }

    /// At least one, oldest first. A name that several have means the session's own, since any other would be a guess.
    async fn find_snapshots(&self, name: &str) -> Result<Vec<Snapshot>> {
        self.refresh().await?;
        let given = name.split_once('~').map_or(name, |(given, _)| given);
        let mut found = self.snapshots_named(Some(given)).await?;
        found.retain(|snapshot| given == name || snapshot.full_name() == name);
        let me = self.port().inspect(Machine::last_key).session;
        if found.iter().any(|snapshot| snapshot.created.session == me) {
            found.retain(|snapshot| snapshot.created.session == me);
        } else if found.len() > 1 {
            let names = found.iter().map(Snapshot::full_name).collect::<Vec<_>>().join(", ");
            let name = self.describe(name);
            return Err(Error::Invalid(format!(
                "several snapshots were made as {name}: give one of {names}"
            )));
        }
        if found.is_empty() { Err(Error::NoSnapshot(self.describe(name))) } else { Ok(found) }
    }

    fn describe(&self, name: &str) -> String {
        format!("{}@{}", self.0.container, name.escape_debug())
    }

    async fn snapshots_named(&self, name: Option<&str>) -> Result<Vec<Snapshot>> {
        // The writes of an early session cannot be added to an ordinary view before their causes arrive.
        let mut at = if self.is_early() { At::Published(Deps::default()) } else { At::Latest };
        let (mut records, mut after) = (Vec::new(), None::<Path>);
        loop {
            let read = Read::Snapshots { name: name.map(Into::into), after };
            let response = self.call(Call::Read { at: at.clone(), read }).await?;
            let Value::List(pages) = response.value else { return Err(unexpected()) };
            let page = pages.merge().map_err(|_| unexpected())?;
            records.extend(page.items.into_iter().map(|file| file.stat));
            (at, after) = (response.view.map_or(at, At::Pinned), page.until);
            if after.is_none() {
                return Ok(Snapshot::of_records(records));
            }
        }
    }
}
