//! A file that is too much for one record moves in several, whose [keys](plait_protocol::wire::client::Op::part)
//! leave no room for another writer's between them.

use plait_model::access::Voucher;
use plait_model::change::{MovedData, meta_bytes, meta_shares};
use plait_model::late::Departure;
use plait_model::query::Stat;
use plait_model::{Attrs, Change, Kind, Meta, Moved, Piece, limits};

/// Sessions that one record carries away from the old path.
pub const MOST_SEEN: usize = limits::PIECES / 4;

/// The changes that make the file at a new path, in order, each with the vouchers for its pieces.
pub fn arrivals(attrs: Attrs, pieces: Vec<Piece>, vouchers: Vec<Voucher>) -> Vec<(Change, Vec<Voucher>)> {
    if pieces.len() <= limits::PIECES && meta_bytes(&attrs.meta) <= limits::META {
        return vec![(Change::Put { attrs, pieces }, vouchers)];
    }
    let mut vouchers = vouchers.into_iter();
    let mut vouch =
        |pieces: &[Piece]| vouchers.by_ref().take(pieces.iter().filter_map(Piece::block).count()).collect();
    let (first, rest) = pieces.split_at(pieces.len().min(limits::PIECES - 1));
    // A quota counts the put, so that has the whole size.
    let blank = (!rest.is_empty()).then(|| Piece::Zeros(Piece::total_size(rest)));
    let (mut metas, mtime) =
        (meta_shares(attrs.meta, String::len).into_iter(), attrs.mtime.filter(|_| !rest.is_empty()));
    let attrs = Attrs { meta: metas.next().unwrap_or_default(), ..attrs };
    let mut changes =
        vec![(Change::Put { attrs, pieces: first.iter().copied().chain(blank).collect() }, vouch(first))];
    let mut offset = Piece::total_size(first);
    for pieces in rest.chunks(limits::PIECES) {
        changes.push((Change::WriteAt { offset, pieces: pieces.into() }, vouch(pieces)));
        offset += Piece::total_size(pieces);
    }
    let set = |mtime, meta: Meta| {
        let meta = meta.into_iter().map(|(name, value)| (name, Some(value))).collect();
        (Change::SetAttrs { mode: None, mtime, meta }, Vec::new())
    };
    changes.extend(metas.map(|meta| set(None, meta)));
    changes.extend(mtime.map(|mtime| set(Some(mtime), Meta::new())));
    changes
}

/// Makes a file's rename or copy count only with all its parts up to `last`. So each gets a record at both paths.
pub fn tie(arrivals: &mut Vec<(Change, Vec<Voucher>)>, departures: &mut Vec<Change>, last: u8) {
    let count = usize::from(last) + 1;
    arrivals
        .resize(count, (Change::SetAttrs { mode: None, mtime: None, meta: Default::default() }, Vec::new()));
    if !departures.is_empty() {
        departures.resize(count, Change::MovedAway(Moved::default()));
    }
    let changes =
        (0..=last).zip(arrivals.iter_mut().map(|(change, _)| change)).chain((0..=last).zip(departures));
    for (part, change) in changes {
        *change = std::mem::replace(change, Change::Delete).in_parts(part, last);
    }
}

/// The changes that take the file from its old path, if it arrives with this `moved_data`.
pub fn departures(stat: &Stat, Moved { through, mut seen }: Moved, moved_data: &MovedData) -> Vec<Change> {
    let rest = seen.split_off(seen.len().min(MOST_SEEN));
    let rest = rest.chunks(MOST_SEEN).map(|seen| Moved { through: None, seen: seen.into() });
    let (began, opening, last) = (stat.lineage.born, stat.lineage.opening(), rest.len());
    let is_plain = moved_data.ranges.is_empty() || stat.kind != Kind::File;
    let change = |(part, moved)| match began.zip(opening) {
        Some((began, opening)) => {
            let departure = Box::new(Departure { moved, began, opening, is_last: part == last });
            match is_plain {
                true => Change::Departed(departure),
                false => Change::DepartedWith { departure, moved_data: moved_data.clone().into() },
            }
        }
        None => Change::MovedAway(moved),
    };
    [Moved { through, seen }].into_iter().chain(rest).enumerate().map(change).collect()
}
