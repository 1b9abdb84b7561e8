//! Keeps credentials that are limited to some containers from naming the bytes of others.
//!
//! No read takes an extent from a client, but a rename or a commit writes extents into a record. So the
//! node vouches for each block that it shows such a session, and takes back only blocks with a voucher.

use plait_model::access::{Allowance, Policy, Secret, Shown, Voucher};
use plait_model::ids::SECOND;
use plait_model::query::File;
use plait_model::resend::Vouchers;
use plait_model::{Container, Deps, Piece, Time};
use plait_protocol::wire::client::{Op, Value};

/// A secret this young may not have reached the node to which a session moves.
const SETTLING: Time = 60 * SECOND;

pub struct Signer<'a> {
    secret: &'a Secret,
    container: &'a Container,
}

impl<'a> Signer<'a> {
    pub fn new(policy: &'a Policy, clock: Time, container: &'a Container) -> Option<Self> {
        let settled = policy.secrets.iter().rfind(|secret| secret.made.saturating_add(SETTLING) < clock);
        Some(Self { secret: settled.or(policy.secrets.first())?, container })
    }

    pub fn allow(&self, until: Time) -> Allowance {
        self.secret.allow(until)
    }

    pub fn show(&self, deps: &Deps) -> Voucher {
        self.secret.show(deps)
    }

    pub fn vouch(&self, pieces: &[Piece]) -> Vec<Voucher> {
        pieces
            .iter()
            .filter_map(Piece::block)
            .map(|block| self.secret.vouch(self.container, &block))
            .collect()
    }

    fn vouch_by_block<'p>(&self, pieces: impl Iterator<Item = &'p Piece>) -> Vouchers {
        Vouchers(
            pieces.filter_map(Piece::block).map(|it| (it, self.secret.vouch(self.container, &it))).collect(),
        )
    }

    pub fn vouch_for_layouts(&self, value: &mut Value) {
        let vouch = |file: &mut File| file.vouchers = self.vouch(&file.pieces);
        match value {
            Value::Layout(Some(file)) => vouch(file),
            Value::Writes(Some(file)) => {
                let written = file.writes.iter().flat_map(|write| &write.pieces);
                file.vouchers = self.vouch_by_block(file.base.iter().flatten().chain(written));
            }
            Value::Whereabouts(all) => {
                all.renames.iter_mut().for_each(|it| {
                    it.vouchers = self.vouch_by_block(it.late.iter().flat_map(|late| late.writes.pieces()))
                });
            }
            Value::List(pages) => {
                for packed in &mut pages.0 {
                    let Ok(mut page) = packed.clone().unpack() else { continue };
                    page.items.iter_mut().for_each(vouch);
                    *packed = page.pack();
                }
            }
            _ => {}
        }
    }
}

/// Whether some node has signed it.
pub fn was_shown(policy: &Policy, shown: &Shown) -> bool {
    policy.secrets.iter().rev().any(|secret| secret.show(&shown.deps) == shown.proof)
}

/// Whether each block that the operation names comes with a voucher for `container`, in order.
pub fn are_sound(policy: &Policy, container: &Container, op: &Op) -> bool {
    let mut vouchers = op.vouchers.iter();
    let mut secrets: Vec<&Secret> = Vec::new();
    op.edits.iter().flat_map(|edit| edit.change.pieces()).filter_map(Piece::block).all(|block| {
        let Some(&voucher) = vouchers.next() else { return false };
        if secrets.is_empty() {
            secrets.extend(policy.secrets.iter().rev());
        }
        let found = secrets.iter().position(|secret| secret.vouch(container, &block) == voucher);
        // The next block most likely has the same one.
        found.inspect(|&at| secrets.swap(0, at)).is_some()
    })
}

#[cfg(test)]
mod tests {
    use plait_model::{LaneId, Position};

    use super::*;

    #[test]
    fn a_proof_holds_only_for_what_was_shown() {
        let upto = |end| Deps { positions: vec![Position { lane: LaneId(1), log: 1, end }], whole: None };
        let secret = Secret { made: 0, key: [7; 32] };
        let (policy, proof) =
            (Policy { secrets: [secret].into(), ..Policy::default() }, secret.show(&upto(5)));
        assert!(was_shown(&policy, &Shown { deps: upto(5), proof }));
        assert!(!was_shown(&policy, &Shown { deps: upto(6), proof }));
        assert!(!was_shown(&Policy::default(), &Shown { deps: upto(5), proof }));
    }
}
