//! Policies of versions 1 to 3.

use std::collections::BTreeMap;

use plait_model::access::{Act, Bearer, KeyId, Policy, QuotaSetting, RevocationId, Spare, Subject};
use plait_model::{Container, LaneId, Offset, Time, codec};
use serde::Deserialize;

/// Version 2 did not tell a key's revocations apart.
const UNNAMED: RevocationId = 0;

#[derive(Deserialize)]
enum SecondAct {
    Revoke(KeyId),
    RevokeBefore(Subject, Time),
    Limit(Container, QuotaSetting),
    Spare(KeyId, LaneId, Offset),
}

impl From<SecondAct> for Act {
    fn from(act: SecondAct) -> Self {
        match act {
            SecondAct::Revoke(key) => Self::Revoke(key),
            SecondAct::RevokeBefore(subject, time) => Self::RevokeBefore(subject, time),
            SecondAct::Limit(container, setting) => Self::Limit(container, setting),
            SecondAct::Spare(key, lane, upto) => Self::Spare(key, UNNAMED, Spare::Writes(lane, upto)),
        }
    }
}

/// A slot's record: its sequence number and its value.
pub fn read(record: &[u8]) -> Option<(u64, Policy)> {
    read_third(record).or_else(|| read_earlier(record))
}

fn read_third(record: &[u8]) -> Option<(u64, Policy)> {
    let (sequence, (revoked, revoked_before, quotas, secrets), (revocations, new_revocation, admitted), rest) =
        codec::unwrap(3, record, "slot").ok()?;
    let ((former_keys, unchecked, setters), history) = (rest, Default::default());
    Some((
        sequence,
        Policy {
            revoked,
            revoked_before,
            quotas,
            secrets,
            revocations,
            new_revocation,
            admitted,
            former_keys,
            unchecked,
            setters,
            history,
        },
    ))
}

fn read_earlier(record: &[u8]) -> Option<(u64, Policy)> {
    type Added = (BTreeMap<KeyId, BTreeMap<LaneId, Offset>>, BTreeMap<Bearer, Vec<SecondAct>>);
    let first = || Some((codec::unwrap(1, record, "slot").ok()?, Added::default(), Default::default()));
    let ((sequence, revoked, revoked_before, quotas, secrets), (spared, unchecked), setters) =
        codec::unwrap(2, record, "slot").ok().or_else(first)?;
    let unchecked =
        unchecked.into_iter().map(|(author, acts)| (author, acts.into_iter().map(Act::from).collect()));
    let unchecked = unchecked.collect();
    let mut policy =
        Policy { revoked, revoked_before, quotas, secrets, unchecked, setters, ..Policy::default() };
    for (key, lanes) in spared {
        let spared = policy.revocations.entry(key).or_default().entry(UNNAMED).or_default();
        lanes.into_iter().for_each(|(lane, upto)| spared.add(Spare::Writes(lane, upto)));
    }
    Some((sequence, policy))
}
