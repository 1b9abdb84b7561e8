//! The messages by which a site asks another how far it has come, and then waits until it shows as much.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Container, Cut, Deps, NodeId, Path, SiteId};
use serde::{Deserialize, Serialize};

use super::peer::RequestId;
use crate::ms;

/// A site that has not been heard for this long is silent.
pub const SILENT_AFTER: Duration = ms(3000);
/// The most files in one question.
pub const MOST_PATHS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// All that the site has acknowledged in the container. It is then shown by this site's mounts too.
    Container,
    /// What its nodes that are up have acknowledged of these files, or of all if there are none.
    Files(Vec<Path>),
}

/// A session's call. The answer has a [`Lag`] for each site, unless this site shows all of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    pub subject: Subject,
    pub from: Whom,
    /// The node says how things stand after this long at most.
    pub wait: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Whom {
    All,
    Named(String),
    /// Each with its answer, if it has given one already.
    Listed(BTreeMap<SiteId, Option<Deps>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lag {
    pub site: SiteId,
    pub name: String,
    /// Its answer, if it has given one.
    pub goal: Option<Deps>,
    /// How many bytes of that are known to be missing.
    pub missing: u64,
    /// It changes when something arrives that the goal may need.
    pub progress: u64,
    pub is_silent: bool,
    /// Why it says that it cannot answer.
    pub excuse: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatchUpMessage {
    /// For any node of `site`. One of another site passes it on, and the answer back.
    Ask {
        asker: NodeId,
        id: RequestId,
        site: SiteId,
        container: Container,
        subject: Subject,
    },
    /// With what a cut must have, or why the site cannot tell.
    Answer {
        asker: NodeId,
        id: RequestId,
        goal: Result<Deps, String>,
    },
    /// Within a site: say when all that you and your caching clients show of the container has these lanes so far.
    Show {
        id: RequestId,
        container: Container,
        lanes: Arc<Cut>,
    },
    Shown(RequestId),
}
