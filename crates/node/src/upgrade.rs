//! Asks before an upgrade that changes files. There is no way back once the store has opened the directory.

use std::fmt::Write;

use anyhow::{Result, bail};
use plait_index::{Affected, Effect, Replica};
use plait_net::config::NodeConfig;
use plait_store::{Earlier, Owner};

use crate::replicas;

pub(crate) fn owner(config: &NodeConfig) -> Owner {
    let (cluster, aliases) = config.identity.cluster();
    Owner { node: config.id, cluster, aliases }
}

/// Fails, and names them, if this release would change files that the node has indexed. It upgrades nothing.
pub fn check(config: &NodeConfig) -> Result<()> {
    let Some(earlier) = Earlier::open(&config.data, &owner(config))? else { return Ok(()) };
    let Earlier { version, stored, .. } = &earlier;
    let topology = stored.topology.as_ref().filter(|it| it.version > config.topology.version);
    let snapshots = stored.pledge.as_ref().map_or(&[][..], |it| &it.pledge.retained.kept);
    let index = config.data.join("index");
    // One that cannot be read is rebuilt later. Its twin's node names its files.
    let open = || {
        let shards = replicas::found_in(&index).into_iter();
        shards.filter_map(|shard| Replica::open(&index.join(shard.to_string())).ok()).collect()
    };
    let files =
        plait_index::affected_files(*version, &topology.unwrap_or(&config.topology).lost, snapshots, open)?;
    if files.is_empty() {
        return Ok(());
    }
    let mut text = format!("the upgrade of {} would change these files:\n", config.data.display());
    for Affected { container, path, effect } in &files {
        let effect = match effect {
            Effect::Contents => "it will read differently, since some of its bytes were declared lost",
            Effect::ContentsInSnapshot => {
                "it will read differently in a snapshot, since some of its bytes were declared lost"
            }
            Effect::Lock => "it will no longer share a lock with its hard links",
        };
        writeln!(text, "  {:?}: {effect}", format!("{container}/{}", String::from_utf8_lossy(path)))?;
    }
    bail!(
        "{text}Nothing is upgraded yet. With the earlier release, copy out each file that will read differently. \
         Then start the node with --confirm-upgrade, put those files back, and make the hard links again."
    )
}
