//! Whose a data directory is. Two files say so, each with a checksum, so that damage to one is mended.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use plait_model::{NodeId, ShardId, codec};

use crate::directory;
use crate::error::{Error, is_shortage};

const FORMAT: &str = "14";
/// The earlier ones have only what the present one can read too.
const KNOWN_FORMATS: [&str; 14] =
    ["1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12", "13", FORMAT];
const IDENTITY: &str = "identity";
const COPY: &str = "identity.copy";
const DRAFT: &str = "identity.new";
const INDEX: &str = "index";

/// Who opens a store.
#[derive(Clone, Debug)]
pub struct Owner {
    pub node: NodeId,
    /// One word, which a new directory is marked with.
    pub cluster: String,
    /// Other names that the cluster has or has had.
    pub aliases: Vec<String>,
}

/// What an undamaged file says.
struct Identity {
    format: String,
    node: String,
    cluster: Option<String>,
}

impl Identity {
    fn parse(text: &str) -> Option<Self> {
        let (format, node, cluster) = match text.split_whitespace().collect::<Vec<_>>()[..] {
            // These name no cluster, and have no checksum.
            ["plait", "format", format @ ("1" | "2" | "3" | "4"), "node", node] => (format, node, None),
            ["plait", "format", format, "node", node, "cluster", cluster, ..]
                if text.rsplit_once("checksum").is_some_and(|(body, _)| with_checksum(body) == text) =>
            {
                (format, node, Some(cluster.into()))
            }
            _ => return None,
        };
        Some(Self { format: format.into(), node: node.into(), cluster })
    }

    fn check(self, dir: &Path, owner: &Owner) -> Result<(), Error> {
        let dir = dir.to_path_buf();
        match self.cluster {
            _ if !KNOWN_FORMATS.contains(&&*self.format) => Err(Error::Format { dir, found: self.format }),
            Some(found) if found != owner.cluster && !owner.aliases.contains(&found) => {
                Err(Error::OtherCluster { dir, found, cluster: owner.cluster.clone() })
            }
            _ if self.node != owner.node.to_string() => {
                Err(Error::OtherNode { dir, owner: self.node.escape_debug().collect(), node: owner.node })
            }
            _ => Ok(()),
        }
    }
}

fn with_checksum(body: &str) -> String {
    format!("{body}checksum {:08x}\n", codec::checksum(body.as_bytes()))
}

/// The version of a directory that an earlier release has marked as `owner`'s.
pub fn earlier_version(dir: &Path, owner: &Owner) -> Option<u8> {
    let found = [IDENTITY, COPY].iter().find_map(|name| Identity::parse(&read(&dir.join(name)).ok()?))?;
    let version = found.format.parse().ok().filter(|_| found.format != FORMAT);
    found.check(dir, owner).ok().and(version)
}

/// Refuses a directory that is not `owner`'s, or marks it as that.
pub fn establish(dir: &Path, owner: &Owner) -> Result<(), Error> {
    let failed = Error::at(dir);
    let text =
        with_checksum(&format!("plait\nformat {FORMAT}\nnode {}\ncluster {}\n", owner.node, owner.cluster));
    let [first, copy] = [IDENTITY, COPY].map(|name| read(&dir.join(name)));
    let found: Vec<_> = [&first, &copy].into_iter().flatten().filter_map(|it| Identity::parse(it)).collect();
    if found.is_empty() {
        return match first {
            Err(error) if error.kind() == ErrorKind::NotFound => claim(dir, &text, check_index(dir, owner)?),
            Err(error) => Err(Error::at(&dir.join(IDENTITY))(error)),
            Ok(first) => Err(unknown(dir, &first)),
        };
    }
    found.into_iter().try_for_each(|identity| identity.check(dir, owner))?;
    check_index(dir, owner)?;
    for (name, stored) in [(IDENTITY, first), (COPY, copy)] {
        match stored {
            Ok(stored) if stored == text => {}
            // An earlier release must refuse the directory from now on, so this has to work on a full disk.
            Ok(stored)
                if name == IDENTITY && Identity::parse(&stored).is_some_and(|it| it.format != FORMAT) =>
            {
                overwrite(&dir.join(name), &text).map_err(failed)?
            }
            _ => match directory::replace(&dir.join(name), &dir.join(DRAFT), text.as_bytes()) {
                Err(error) if !is_shortage(&error) => return Err(failed(error)),
                _ => {}
            },
        }
    }
    Ok(())
}

/// The index may be a volume of its own, so it has such a file too. Gives whether it does: earlier releases wrote none.
fn check_index(dir: &Path, owner: &Owner) -> Result<bool, Error> {
    let index = dir.join(INDEX);
    match read(&index.join(IDENTITY))
        .ok()
        .and_then(|it| Identity::parse(&it))
        .map(|it| it.check(&index, owner))
    {
        Some(Err(error @ Error::OtherCluster { .. })) => Err(error),
        found => Ok(found.is_some()),
    }
}

/// Marks the index in an open data directory as that directory's.
pub fn mark_index(dir: &Path) -> io::Result<()> {
    let (index, text) = (dir.join(INDEX), read(&dir.join(IDENTITY))?);
    if read(&index.join(IDENTITY)).is_ok_and(|stored| stored == text) {
        return Ok(());
    }
    fs::create_dir_all(&index)?;
    directory::replace(&index.join(IDENTITY), &index.join(DRAFT), text.as_bytes())
}

fn read(path: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).into())
}

/// Why a directory is refused whose `identity` has this text.
fn unknown(dir: &Path, text: &str) -> Error {
    let dir = dir.to_path_buf();
    match text.split_whitespace().collect::<Vec<_>>()[..] {
        ["plait", "format", found, ..] if !KNOWN_FORMATS.contains(&found) => {
            Error::Format { dir, found: found.into() }
        }
        _ if dir.join("lanes").exists() => Error::Nameless { dir },
        _ => Error::Foreign { dir, entry: IDENTITY.into() },
    }
}

/// Writes within the file's first sector, which is atomic and takes no room.
fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

fn claim(dir: &Path, text: &str, is_index_marked: bool) -> Result<(), Error> {
    let failed = Error::at(dir);
    for entry in fs::read_dir(dir).map_err(failed)? {
        let name = entry.map_err(failed)?.file_name();
        if !matches!(name.to_str(), Some("audit" | "index" | "lost+found" | DRAFT)) {
            return Err(Error::Foreign { dir: dir.into(), entry: name.into() });
        }
    }
    let is_shard =
        |entry: &fs::DirEntry| entry.file_name().to_str().is_some_and(|it| it.parse::<ShardId>().is_ok());
    if !is_index_marked
        && fs::read_dir(dir.join(INDEX)).into_iter().flatten().flatten().any(|it| is_shard(&it))
    {
        return Err(Error::Foreign { dir: dir.into(), entry: INDEX.into() });
    }
    // No later start syncs the parent.
    directory::sync(&dir.join("..")).map_err(failed)?;
    let write = |name| directory::replace(&dir.join(name), &dir.join(DRAFT), text.as_bytes());
    [IDENTITY, COPY].into_iter().try_for_each(write).map_err(failed)
}
