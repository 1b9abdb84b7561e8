//! Snapshots, and the records that name them.
//!
//! A snapshot is an empty file `CONTAINER/NAME/ID` in [`Container::snapshots`], whose metadata holds its
//! cut. The id is random, so two snapshots that were given one name at once both stay.

use std::{fmt, str::FromStr, sync::Arc};

use crate::path::NameError;
use crate::query::Stat;
use crate::retained::Kept;
use crate::{Attrs, Change, Container, Cut, Meta, OrderKey, Path, View, limits};

const CUT: &str = "cut";
const LONGEST_NAME: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub container: Container,
    /// As it was given, with `~ID` added if another snapshot has that name too.
    pub name: String,
    pub created: OrderKey,
    pub cut: Arc<Cut>,
    /// The path of its record.
    pub record: Path,
}

impl Snapshot {
    /// Where the records of a container's snapshots lie: all of them, or those that were given `name`.
    pub fn folder(container: &Container, name: Option<&str>) -> Result<Path, String> {
        let plain = |c: char| c.is_alphanumeric() || "._-:".contains(c);
        let is_valid = |name: &str| {
            name.len() <= LONGEST_NAME && name.starts_with(char::is_alphanumeric) && name.chars().all(plain)
        };
        let path = match name {
            None => container.to_string(),
            Some(name) if is_valid(name) => format!("{container}/{name}"),
            Some(name) => {
                return Err(format!(
                    "bad snapshot name {:?}: use 1 to {LONGEST_NAME} letters, digits, '.', '_', ':' or '-', \
                     starting with a letter or digit",
                    name.chars().take(200).collect::<String>()
                ));
            }
        };
        Path::file(path).map_err(|error| error.to_string())
    }

    /// The change that makes a record name `cut`.
    pub fn change(cut: &Arc<Cut>) -> Result<Change, String> {
        let text = View::from(cut.clone()).to_string();
        if text.len() > limits::SNAPSHOT {
            return Err(format!("a snapshot's cut may be {} bytes long", limits::SNAPSHOT));
        }
        let meta = [(CUT.into(), text)].into();
        Ok(Change::Put { attrs: Attrs { meta, ..Attrs::default() }, pieces: Vec::new() })
    }

    /// The cut that a record with this metadata names.
    pub fn cut_in(meta: &Meta) -> Option<Arc<Cut>> {
        Some(meta.get(CUT)?.parse::<View>().ok()?.cut)
    }

    /// The snapshots that these records name, oldest first.
    pub fn of_records(records: impl IntoIterator<Item = Stat>) -> Vec<Snapshot> {
        let mut all: Vec<_> = records.into_iter().filter_map(Self::of_record).collect();
        all.sort_by_key(|snapshot| snapshot.created);
        let given = |snapshot: &Snapshot| (snapshot.container.clone(), snapshot.name.clone());
        let mut counts = std::collections::BTreeMap::<_, usize>::new();
        all.iter().for_each(|snapshot| *counts.entry(given(snapshot)).or_default() += 1);
        for snapshot in &mut all {
            if counts[&given(snapshot)] > 1 {
                snapshot.name = snapshot.full_name();
            }
        }
        all
    }

    fn of_record(stat: Stat) -> Option<Snapshot> {
        let (container, rest) = str::from_utf8(stat.path.as_bytes()).ok()?.split_once('/')?;
        Some(Snapshot {
            container: container.try_into().ok()?,
            name: rest.split_once('/')?.0.into(),
            created: stat.last?,
            cut: Self::cut_in(&stat.meta)?,
            record: stat.path,
        })
    }

    /// `NAME~ID`, which never means another snapshot.
    pub fn full_name(&self) -> String {
        let record = String::from_utf8_lossy(self.record.as_bytes());
        record.split('/').skip(1).collect::<Vec<_>>().join("~")
    }
}

/// `CONTAINER`, or `CONTAINER@NAME` for one of its snapshots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContainerAt {
    pub container: Container,
    pub snapshot: Option<String>,
}

impl FromStr for ContainerAt {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let (container, snapshot) = text.split_once('@').map_or((text, None), |(it, name)| (it, Some(name)));
        Ok(Self { container: container.try_into()?, snapshot: snapshot.map(Into::into) })
    }
}

impl fmt::Display for ContainerAt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.container)?;
        self.snapshot.iter().try_for_each(|name| write!(f, "@{}", name.escape_debug()))
    }
}

impl From<Snapshot> for Kept {
    fn from(Snapshot { container, cut, .. }: Snapshot) -> Self {
        Self { container, cut }
    }
}
