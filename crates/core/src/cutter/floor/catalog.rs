//! Reads the snapshots that exist at a cut, as a session of the node's own would.

use std::sync::Arc;

use plait_model::query::{Detail, Stat};
use plait_model::retained::Kept;
use plait_model::snapshot::Snapshot;
use plait_model::{Container, Cut, Path, limits};
use plait_protocol::wire::client::{At, CallId, Read, Value};

use crate::state::caller::Purpose;
use crate::state::context::Context;

pub struct CatalogRead {
    cut: Arc<Cut>,
    records: Vec<Stat>,
    after: Option<Path>,
    call: Option<CallId>,
    /// The last page could not be read.
    pub failed: bool,
}

impl CatalogRead {
    pub fn new(cut: Arc<Cut>) -> Self {
        Self { cut, records: Vec::new(), after: None, call: None, failed: false }
    }

    /// The snapshots' cuts, once the last page has come.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Vec<Kept>> {
        if let Some((_, result)) =
            cx.take_own_answer(Purpose::Snapshots).filter(|(id, _)| Some(*id) == self.call)
        {
            let page = match result.map(|response| response.value) {
                Ok(Value::List(pages)) => pages.merge().ok(),
                _ => None,
            };
            (self.call, self.failed) = (None, page.is_none());
            let page = page?;
            self.records.extend(page.items.into_iter().map(|file| file.stat));
            self.after = page.until;
            if self.after.is_none() {
                return Some(
                    Snapshot::of_records(self.records.drain(..)).into_iter().map(Kept::from).collect(),
                );
            }
        }
        if self.call.is_none() {
            let (after, limit) = (self.after.clone(), limits::PAGE as u32);
            let read =
                Read::List { dir: Path::default(), recursive: true, after, limit, detail: Detail::Stat };
            let (id, at) = (cx.next_id(), At::Pinned(self.cut.clone().into()));
            self.call = Some(id);
            cx.read_own(Purpose::Snapshots, id, Container::snapshots(), at, read);
            cx.wake_now();
        }
        None
    }
}
