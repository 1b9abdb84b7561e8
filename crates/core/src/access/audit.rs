//! Administrative acts in words, for the audit log.
//!
//! A site's log outlasts its part in a placement, so it gets no name from within a placed container.

use plait_model::access::{Act, Policy, Subject};
use plait_model::topology::ZoneId;
use plait_model::{Path, Topology};
use plait_protocol::wire::client::Call;

/// `CONTAINER/NAME/ID`, or only the id.
pub fn snapshot_record(record: &Path, zone: ZoneId) -> String {
    let record = String::from_utf8_lossy(record.as_bytes());
    record.rsplit_once('/').filter(|_| zone.is_placed()).map_or(&*record, |(_, id)| id).into()
}

/// What the call does, if it is an administrative act. `policy` has what needs no mention.
pub fn act_of(call: &Call, policy: &Policy, topology: &Topology) -> Option<String> {
    let in_words = |amendment| amendment_in_words(amendment, policy, topology);
    match call {
        Call::Reconfigure(topology) => Some(format!("set topology version {}", topology.version)),
        Call::MoveTo(address) => Some(format!("move this node to {address}")),
        Call::Vouch(known) if policy.includes(known) => Some("vouch for the site's disks".into()),
        Call::Vouch(news) => Some(format!("{}; vouch for the site's disks", in_words(news))),
        Call::VouchFor(site, news) => {
            Some(format!("{}; vouch for the disks of site {}", in_words(news), site.0))
        }
        Call::Amend(amendment) => Some(in_words(amendment)),
        _ => None,
    }
}

/// An amendment repeats all that its sender knows of, so a long one is told by what is new in it.
fn amendment_in_words(new: &Policy, old: &Policy, topology: &Topology) -> String {
    const MOST_TOLD: usize = 64;
    let keys = new.revoked.difference(&old.revoked).map(|key| format!("revoke key {key}"));
    let subjects =
        new.revoked_before.iter().filter(|&(subject, time)| old.revoked_before.get(subject) < Some(time));
    let subjects = subjects.map(|(subject, _)| match subject {
        Subject::Node(node) => format!("revoke the earlier keys of node {node}"),
        Subject::Client(name) => format!("revoke the credentials of {name}"),
    });
    let quotas = new.quotas.iter().filter(|&(container, setting)| old.quotas.get(container) < Some(setting));
    let limit = |limit: Option<u64>| limit.map_or("unlimited".into(), |limit| limit.to_string());
    let quotas = quotas.map(|(container, setting)| {
        let (bytes, files) = (limit(setting.quota.bytes), limit(setting.quota.files));
        format!("set the quota of {container} to {bytes} bytes and {files} files")
    });
    let logs = new.admitted.iter().map(|(lane, log)| format!("admit log {lane}:{log}"));
    let former = Policy { former_keys: new.former_keys.clone(), ..Policy::default() };
    let former = (!old.includes(&former)).then(|| "list former keys for clients".into());
    let history = new.acts_since(old).filter_map(|act| match act {
        Act::KeepHistory(container, setting) => {
            let length = setting.length.map_or("the default".into(), |length| format!("{length:?}"));
            Some(format!("set the history of {container} to {length}"))
        }
        Act::ClearHistory(container, ..) if topology.zone_of(container.as_str()).is_placed() => {
            Some(format!("clear history in {container}"))
        }
        Act::ClearHistory(container, path, _) => {
            Some(format!("clear the history of {path:?} in {container}"))
        }
        _ => None,
    });
    let mut changes = keys.chain(subjects).chain(quotas).chain(logs).chain(former).chain(history);
    let mut told: Vec<_> = changes.by_ref().take(MOST_TOLD).collect();
    told.extend(Some(changes.count()).filter(|&rest| rest > 0).map(|rest| format!("{rest} more")));
    if told.is_empty() { "confirm the policy in force".into() } else { told.join("; ") }
}
