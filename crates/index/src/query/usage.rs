//! What a quota counts.

use plait_model::access::Usage;
use plait_model::query::{Detail, File, Found, SharedBytes, Stat};
use plait_model::{Path, Piece, codec, limits};
use xxhash_rust::xxh3::Xxh3;

use super::page::Pager;
use super::{list, lost};
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::table::Cursor;

pub fn page(now: Reader, container: &str, after: Option<&Path>, pager: Pager<File>) -> Result<Found> {
    let page = list::recursive(now, pager, Detail::Stat)?;
    let (mut usage, mut linked, mut until, mut pieces) = (Usage::default(), Vec::new(), page.until, 0);
    for File { stat, .. } in &page.items {
        usage.files += 1;
        if stat.ties.names().is_empty() {
            usage.bytes = usage.bytes.saturating_add(stat.size);
            continue;
        }
        linked.push(shared_bytes(now, container, stat, &mut pieces)?);
        if pieces >= limits::PIECES {
            until = Some(stat.path.clone());
            break;
        }
    }
    let unsaved = if after.is_none() { lost::unsaved_usage(now, container)? } else { Usage::default() };
    Ok(Found::Usage { usage, linked, unsaved, until })
}

/// It goes by the stored blocks, since a client may say what it likes of a file's ties. Adds to the count of `pieces`.
fn shared_bytes(now: Reader, container: &str, file: &Stat, pieces: &mut usize) -> Result<SharedBytes> {
    let (name, mut hash, mut offset) = (key::name(container, file.path.as_bytes()), Xxh3::new(), 0);
    while offset < file.size {
        let (cursor, detail) =
            (&mut Cursor::name(now.table, &name)?, Detail::MoreLayout { offset, after: None });
        let Some(more) = now.file(&name, cursor, detail, &mut Vec::new())?.filter(|it| !it.pieces.is_empty())
        else {
            break;
        };
        hash.update(&codec::encode(&more.pieces));
        offset += Piece::total_size(&more.pieces);
        *pieces += more.pieces.len();
    }
    Ok(SharedBytes { layout: hash.digest128(), size: file.size })
}
