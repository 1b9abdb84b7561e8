//! About how much memory a read takes at each of its steps.

use plait_model::change::meta_bytes;
use plait_model::history::HistoryQuery;
use plait_model::lost::LostQuery;
use plait_model::query::{Found, Growth};
use plait_model::{Block, Piece};
use plait_protocol::wire::client::{Read, Reply, Response, Value};

use super::Reading;

/// A question about one path, with its answer.
const LOOK_UP: usize = 1 << 10;
/// So few of those are bounded by the number of a connection's calls.
const FEW_LOOK_UPS: usize = 16;
const PAGE: usize = 1 << 20;
/// And so are replies of this size.
pub const SMALL_REPLY: usize = 16 << 10;

/// What a read has been charged.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Cost {
    pub look_ups: usize,
    pub bytes: usize,
}

impl Reading {
    /// Of its questions to the index. At most one part is above zero.
    pub fn cost_of_asking(&self) -> Cost {
        match &self.read {
            Read::Stat(paths) | Read::Get { paths, .. } if paths.len() > FEW_LOOK_UPS => {
                Cost { look_ups: paths.len() * LOOK_UP, bytes: 0 }
            }
            // A watch's first page at each cut is paced, and mostly short.
            Read::Changes { .. } if self.has_long_page => Cost { look_ups: 0, bytes: PAGE },
            Read::List { .. } | Read::Changes { since: None, .. } | Read::Changes { after: Some(_), .. } => {
                Cost { look_ups: 0, bytes: PAGE }
            }
            Read::Lost(LostQuery::Unsaved { .. } | LostQuery::Hidden { .. })
            | Read::History(
                HistoryQuery::Below { .. } | HistoryQuery::Conflicts { .. } | HistoryQuery::Removals { .. },
            )
            | Read::Search(..) => Cost { look_ups: 0, bytes: PAGE },
            _ => Cost::default(),
        }
    }

    /// The size of a watch's page, if that is long and has not been charged for.
    pub fn uncharged_page(&self, value: &Value) -> Option<usize> {
        let Value::Changes(pages) = value else { return None };
        Some(pages.encoded_len()).filter(|&bytes| bytes > SMALL_REPLY && self.charged.bytes == 0)
    }

    /// Forgets that page, to ask again at the cost that this returns.
    pub fn put_off_page(&mut self) -> usize {
        (self.has_long_page, self.frame) = (true, None);
        self.decided_by.clear();
        self.cost_of_asking().bytes
    }

    /// The file bytes in its reply, once the index has answered.
    pub fn reply_bytes(&self) -> usize {
        let size = |found: &Found| match found {
            Found::File { file: Some(file), .. } => Piece::total_size(&file.pieces),
            Found::Growth(Growth::Grew { pieces, .. }) => Piece::total_size(pieces),
            _ => 0,
        };
        self.found.iter().flatten().map(size).sum::<u64>() as usize
    }

    pub fn cost_of_fetching(&self, blocks: &[Block]) -> usize {
        blocks.iter().map(Block::weight).sum::<usize>() + self.reply_bytes()
    }
}

/// What a reply holds until it is sent; zero if that is little.
pub fn cost_of_sending(reply: &Reply) -> usize {
    let Reply::Done { result: Ok(Response { value, .. }), .. } = reply else { return 0 };
    let bytes = match value {
        Value::Contents(all) => {
            all.iter().flatten().map(|it| it.data.len() + meta_bytes(&it.stat.meta)).sum()
        }
        Value::Stats(all) => all.iter().flatten().map(|stat| meta_bytes(&stat.meta)).sum(),
        Value::Grew { data, .. } => data.len(),
        Value::List(pages) => pages.encoded_len(),
        Value::Lost(pages) => pages.encoded_len(),
        Value::History(pages) => pages.encoded_len(),
        Value::Searched(page) => page
            .matches
            .iter()
            .map(|(stat, _)| size_of_val(stat) + stat.path.as_bytes().len() + meta_bytes(&stat.meta))
            .sum(),
        Value::Changes(pages) => pages.encoded_len(),
        Value::Layout(Some(file)) => size_of_val(&file.pieces[..]),
        _ => 0,
    };
    if bytes > SMALL_REPLY { bytes } else { 0 }
}
