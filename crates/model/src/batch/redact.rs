//! A batch without the writes that must not leave its site.
//!
//! A node on an old disk may put a placed container's writes in a lane that goes to every site. The other logs there must
//! still arrive, so the batch keeps its length and every offset. Those writes' bytes become zeros, and their chunks empty.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{Batch, BatchIndex, Header, Outline};
use crate::codec::{Damaged, checksum};
use crate::compacted::Remains;
use crate::{Block, LaneId, Offset, Piece, stored};

/// The container that a record or a hint belongs to. A snapshot's is in the folder that is named after that.
pub fn owner<'a>(container: &'a str, path: &'a [u8]) -> Option<&'a str> {
    match container.starts_with('.') {
        true => str::from_utf8(path.split(|&byte| byte == b'/').next()?).ok(),
        false => Some(container),
    }
}

impl BatchIndex<'_> {
    /// Returns the blocks of what it takes out, or `None` if there is nothing.
    fn remove(&mut self, is_barred: impl Fn(&str) -> bool) -> Result<Option<Vec<Block>>, Damaged> {
        let (mut blocks, mut logs, hints) = (Vec::new(), BTreeSet::new(), self.hints.len());
        self.hints.retain(|hint| !owner(hint.container, hint.dir).is_some_and(&is_barred));
        let mut has_changed = self.hints.len() < hints;
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.owner().is_some_and(&is_barred)) {
            logs.insert(chunk.log);
            for record in chunk.records.drain(..) {
                blocks.extend(stored::decode(record.change)?.pieces().iter().filter_map(Piece::block));
                has_changed = true;
            }
        }
        if let Some(stagers) = self.stagers.as_mut().filter(|it| it.iter().any(|log| logs.contains(log))) {
            let mut owners = stagers.iter();
            blocks
                .extend(self.staged.extract_if(.., |_| owners.next().is_some_and(|log| logs.contains(log))));
            stagers.retain(|log| !logs.contains(log));
            has_changed = true;
        }
        Ok(has_changed.then_some(blocks))
    }
}

impl Outline {
    /// Whether writes were [left out](Batch::without), so that zeros pad its index.
    pub fn is_emptied(&self) -> bool {
        self.decode().is_ok_and(|index| {
            let mut encoded = Vec::new();
            index.chunks.iter().any(|chunk| chunk.records.is_empty()) && {
                index.encode_into(&mut encoded);
                encoded.len() < self.index.len()
            }
        })
    }
}

impl Batch {
    /// Reads a batch of either form that this process has verified before.
    pub fn reopen(bytes: &Bytes, lane: LaneId, start: Offset) -> Result<Batch, Damaged> {
        match Header::parse(bytes, lane, start) {
            Ok(header) if header.size() == bytes.len() => Ok(Batch { header, bytes: bytes.clone() }),
            _ => Batch::parse_shipped(bytes, lane, start),
        }
    }

    /// The batch with no path and no byte of the containers that are barred.
    pub fn without(self, is_barred: impl Fn(&str) -> bool) -> Result<Batch, Damaged> {
        let outline = self.outline();
        let mut index = outline.decode()?;
        let Some(blocks) = index.remove(is_barred)? else { return Ok(self) };
        let mut encoded = Vec::new();
        index.stagers.get_or_insert_default();
        index.encode_into(&mut encoded);
        if encoded.len() > outline.index.len() {
            return Err(Damaged("batch index"));
        }
        encoded.resize(outline.index.len(), 0);

        let Remains { ranges, bytes } = self.remains();
        let mut data = bytes.to_vec();
        let own = blocks.iter().filter(|block| block.lane == self.header.lane);
        for range in own.flat_map(|block| ranges.within(block.range())) {
            let at = ranges.rank(&range).ok_or(Damaged("batch"))? as usize;
            data[at..][..(range.end - range.start) as usize].fill(0);
        }
        let header =
            Header { data_checksum: checksum(&data), index_checksum: checksum(&encoded), ..self.header };
        Ok(match self.is_compacted() {
            true => Batch::compacted(
                &Outline { header, index: encoded.into() },
                &Remains { ranges, bytes: data.into() },
            ),
            false => Batch { header, bytes: [&header.encode()[..], &data, &encoded].concat().into() },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{Chunk, HEADER, Hint, Opener, Record};
    use crate::change::Payload;
    use crate::{Change, Ranges};

    const LANE: LaneId = LaneId(5);

    /// Each container has a put, a hint and a staged block.
    fn mixed() -> Batch {
        let mut buffer = vec![0; HEADER];
        let pieces = ["SECRET put", "plain put", "SECRET staged", "plain staged"].map(|text| {
            let piece = Payload::new(text.into()).stored_at(LANE, buffer.len() as u64);
            buffer.extend(text.as_bytes());
            piece
        });
        let changes = [0, 1].map(|at| {
            let mut change = Vec::new();
            stored::encode_into(
                &Change::Put { attrs: Default::default(), pieces: vec![pieces[at]] },
                &mut change,
            );
            change
        });
        let writes = [("genomes", &b"SECRET/name"[..], 0), ("open", b"plain/name", 1)];
        let chunks = writes.map(|(container, path, at)| Chunk {
            log: at as u64,
            session: 1,
            container,
            principal: Opener::Unnamed,
            time: 0,
            part: Default::default(),
            deps: Default::default(),
            records: vec![Record { path, time: 0, change: &changes[at] }],
        });
        let index = BatchIndex {
            chunks: chunks.into(),
            hints: writes.map(|(container, path, _)| Hint { container, dir: &path[..path.len() - 5] }).into(),
            staged: pieces[2..].iter().filter_map(Piece::block).collect(),
            stagers: Some(vec![0, 1]),
            ..BatchIndex::default()
        };
        Batch::finish(LANE, 0, buffer, &index)
    }

    #[test]
    fn the_barred_writes_go_and_all_else_keeps_its_place() {
        let whole = mixed();
        let freed = Ranges::from_iter(std::iter::once(HEADER as u64 + 7..HEADER as u64 + 9));
        let compacted = Batch::compacted(&whole.outline(), &whole.remains().without(&freed));
        let count =
            |batch: &Batch, word: &[u8]| batch.bytes.windows(word.len()).filter(|it| *it == word).count();
        for batch in [whole, compacted] {
            let shipped = batch.clone().without(|it| it == "genomes").unwrap();
            let shipped = Batch::parse_shipped(&shipped.bytes, LANE, 0).unwrap();
            assert_eq!(
                [count(&batch, b"SECRET"), count(&shipped, b"SECRET"), count(&shipped, b"plain")],
                [4, 0, 4]
            );
            assert_eq!(shipped.header.end(), batch.header.end());
            let outline = shipped.outline();
            assert!(outline.is_emptied() && !batch.outline().is_emptied());
            let index = outline.decode().unwrap();
            assert_eq!((index.chunks.len(), index.follows), (2, None));
            assert_eq!(shipped.remains().read(&index.staged[0].range()).unwrap(), "plain staged");
            assert_eq!(shipped.clone().without(|it| it == "genomes").unwrap().bytes, shipped.bytes);
        }
    }
}
