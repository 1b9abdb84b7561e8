//! [`Session::level`] overwrites a name, and so erases the appends to it that the view lacks. The fullest name keeps those for
//! the next time, unless it is about to be removed. Then the others get only what they lack, and no truncation.

use std::collections::BTreeMap;

use plait_model::query::Stat;
use plait_model::ties::Relisting;
use plait_model::{Block, Change, Path, Piece, limits};
use plait_protocol::session::Draft;

use super::{edit_of, name_of_links};
use crate::{Reader, Result, Session};

impl Session {
    /// Like [`Self::level`], before the name `leaving` is removed. That may keep another order of appends, so the caller keeps
    /// the claim of the links until it has gone. Appends cannot be repeated, so they are refused if that claim is lost.
    pub async fn level_for_removal(
        &self,
        view: &Reader,
        names: &mut Vec<Stat>,
        leaving: &Path,
    ) -> Result<Vec<Path>> {
        let (own, heirs): (Vec<_>, Vec<_>) = names.iter().partition(|name| name.path == *leaving);
        let ([own], [heir, ..]) = (&own[..], &heirs[..]) else { return self.level(view, names).await };
        let (has, had) = (own.history(), heir.history());
        if has.since != had.since || has.writes <= had.writes || heirs.iter().any(|it| it.history() != had) {
            return self.level(view, names).await;
        }
        let (source, target) = futures::try_join!(view.layout_of(own), view.layout_of(heir))?;
        let Some(lacks) = lacking(&target.pieces, &source.pieces) else {
            return self.level(view, names).await;
        };
        let mut vouchers = source.vouchers.iter().copied();
        let vouched = source.pieces.iter().map(|piece| (*piece, piece.block().and_then(|_| vouchers.next())));
        let missing: Vec<_> =
            vouched.zip(lacks).filter_map(|(piece, lacks)| lacks.then_some(piece)).collect();
        let claimed = name_of_links(own)?;
        let draft = |change: Change, vouchers: Vec<_>| Draft {
            edits: heirs.iter().map(|heir| edit_of(heir, change.clone())).collect(),
            vouchers: vouchers.repeat(heirs.len()),
            claimed: claimed.clone(),
            ..Draft::default()
        };
        // An append erases nothing, but would double what another site has caught up unseen. That is likely only if
        // the lag has lasted, as it does when another site's write has missed a link. An appender there has then caught up first.
        let is_end = source.pieces.starts_with(&target.pieces);
        let blocks = missing.iter().filter_map(|(piece, _)| piece.block());
        let mut end = (is_end && !self.are_from_own_site(blocks.collect()).await?).then_some(heir.size);
        let append = |part: &[(Piece, _)]| {
            let (pieces, vouchers): (Vec<_>, Vec<Option<_>>) = part.iter().copied().unzip();
            let change = match &mut end {
                Some(end) => {
                    let offset = std::mem::replace(end, *end + Piece::total_size(&pieces));
                    Change::WriteAt { offset, pieces }
                }
                None => Change::Append { pieces },
            };
            draft(change, vouchers.into_iter().flatten().collect())
        };
        let mut drafts: Vec<_> = missing.chunks((limits::PIECES / heirs.len()).max(1)).map(append).collect();
        let mtime = Change::SetAttrs { mode: None, mtime: Some(own.mtime), meta: BTreeMap::new() };
        let mut relisting = Relisting::default();
        relisting.new.history = Some(has);
        drafts.extend([mtime, relisting.to_change()].map(|change| draft(change, Vec::new())));
        self.copy_pieces(view, leaving, drafts).await?;
        Ok(heirs.iter().map(|heir| heir.path.clone()).collect())
    }

    async fn are_from_own_site(&self, blocks: Vec<Block>) -> Result<bool> {
        let (status, topology) = futures::try_join!(self.status(), self.topology())?;
        let own = topology.live_sites().find(|site| site.name == status.site).map(|site| site.id);
        Ok(blocks.iter().all(|block| Some(block.lane.author().site) == own))
    }
}

/// For each piece of `source`, whether `target` lacks it. Nothing unless appends can explain all that differs.
fn lacking(target: &[Piece], source: &[Piece]) -> Option<Vec<bool>> {
    let same = source.iter().zip(target).take_while(|(a, b)| a == b).count();
    let id = |piece: &Piece| match *piece {
        Piece::Data { block, skip, len } => Some((block, skip, len)),
        Piece::Zeros(_) => None,
    };
    let mut unmatched = BTreeMap::<_, usize>::new();
    for piece in &target[same..] {
        *unmatched.entry(id(piece)?).or_default() += 1;
    }
    let mut lacks = vec![false; same];
    for piece in &source[same..] {
        let count = id(piece).and_then(|id| unmatched.get_mut(&id)).filter(|count| **count > 0);
        lacks.push(count.map(|count| *count -= 1).is_none());
    }
    unmatched.values().all(|&count| count == 0).then_some(lacks)
}

#[cfg(test)]
mod tests {
    use plait_model::LaneId;
    use plait_model::compression::Codec;

    use super::*;

    #[test]
    fn only_missed_appends_are_made_up_for_by_an_append() {
        let piece = |name: u8| match name {
            b'0' => Piece::Zeros(1),
            _ => {
                let (lane, offset, codec) = (LaneId(1), name.into(), Codec::default());
                Piece::Data { block: Block { lane, offset, stored: 1, checksum: 0, codec }, skip: 0, len: 1 }
            }
        };
        for (target, source, expected) in [
            ("", "ab", Some("ab")),
            ("a0", "a0b0c", Some("b0c")),
            ("acd", "abcde", Some("be")),
            ("acb", "abc", Some("")),
            ("ab", "ac", None),
            ("ab", "a", None),
            ("0", "a0", None),
        ] {
            let [had, has] = [target, source].map(|names| Vec::from_iter(names.bytes().map(piece)));
            let missing = |lacks: Vec<bool>| {
                String::from_iter(source.chars().zip(lacks).filter_map(|(name, lacks)| lacks.then_some(name)))
            };
            assert_eq!(lacking(&had, &has).map(missing).as_deref(), expected);
        }
    }
}
