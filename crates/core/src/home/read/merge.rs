//! Puts a reply together from the blocks that holders sent, or from the answers of all shards.

use bytes::{Bytes, BytesMut};
use plait_model::query::{Entries, Found, Voided};
use plait_model::{Block, OrderKey, Piece, lifespan, limits};
use rustc_hash::FxHashSet;

use super::fetcher::Blocks;

pub fn latest_times(dirs: usize, shards: impl Iterator<Item = Found>) -> Vec<Entries> {
    let mut latest = vec![Entries::default(); dirs];
    for found in shards {
        let Found::EntryTimes(times) = found else { continue };
        latest.iter_mut().zip(times).for_each(|(latest, time)| latest.merge(time));
    }
    latest
}

pub fn lifespan(since: OrderKey, shards: impl Iterator<Item = Found>) -> OrderKey {
    let lifespans = |found| if let Found::Lifespans(lifespans) = found { lifespans } else { Vec::new() };
    lifespan::reach(shards.flat_map(lifespans).collect(), since)
}

/// Each log's is known to one shard.
pub fn authors(logs: usize, shards: impl Iterator<Item = Found>) -> Vec<Option<String>> {
    let mut all = vec![None; logs];
    for found in shards {
        let Found::Authors(users) = found else { continue };
        all.iter_mut().zip(users).for_each(|(known, user)| *known = known.take().or(user));
    }
    all
}

/// The latest first.
pub fn voided(shards: impl Iterator<Item = Found>) -> Vec<Voided> {
    let files = |found| if let Found::Voided(files) = found { files } else { Vec::new() };
    let mut files: Vec<_> = shards.flat_map(files).collect();
    files.sort_by_key(|file| std::cmp::Reverse(file.time));
    files
}

/// Cuts runs of pieces down to what one reply carries, and gives the blocks that they then need.
pub fn fit_reply<'a>(runs: impl Iterator<Item = &'a mut Vec<Piece>>) -> Vec<Block> {
    // Small pieces of large blocks cost more to fetch than they add to the reply.
    let (mut room, mut fetch_room) = (limits::REPLY as u64, 4 * limits::REPLY as u64);
    let (mut blocks, mut seen) = (Vec::new(), FxHashSet::default());
    for pieces in runs {
        pieces.retain_mut(|piece| {
            if room == 0 || fetch_room == 0 {
                return false;
            }
            *piece = piece.slice(0, piece.size().min(room));
            room -= piece.size();
            if let Piece::Data { block, .. } = *piece
                && seen.insert(block)
            {
                fetch_room = fetch_room.saturating_sub(block.weight() as u64);
                blocks.push(block);
            }
            true
        });
    }
    blocks
}

/// The bytes of `pieces`; `None` if one lies outside its block, or that did not decode.
pub fn bytes_of(pieces: &[Piece], blocks: &Blocks) -> Option<Bytes> {
    let slice = |block, skip: u32, len: u32| {
        let (bytes, range) = (blocks.get(block)?, skip as usize..skip as usize + len as usize);
        (range.end <= bytes.len()).then(|| bytes.slice(range))
    };
    if let [Piece::Data { block, skip, len }] = pieces {
        return slice(block, *skip, *len);
    }
    let mut bytes = BytesMut::with_capacity(Piece::total_size(pieces) as usize);
    for piece in pieces {
        match piece {
            Piece::Zeros(len) => bytes.resize(bytes.len() + *len as usize, 0),
            Piece::Data { block, skip, len } => bytes.extend_from_slice(&slice(block, *skip, *len)?),
        }
    }
    Some(bytes.freeze())
}
