//! The workload's paths, and bytes that name the write that made them.

use std::ops::Range;

use plait_client::{Meta, Stat};
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::history::{File, Round, Scope, Shown, Stamp, Tree};

pub const REGISTERS: u8 = 12;
/// The register that is replaced again and again while the programs in a mount read it.
pub const CONTESTED: File = File::Register(1);
/// The registers that are also deleted.
pub const DELETED: Range<u8> = 4..8;
/// The registers that are also renamed.
pub const MOVED: Range<u8> = 8..12;
pub const LOGS: u8 = 16;
pub const SHEETS: u8 = 3;
pub const CELLS: u8 = 8;
pub const CELL_BYTES: usize = 512;
pub const BUCKETS: u8 = 32;
/// Its trees have so many leaves, with such long names, that a listing or a rename takes several messages.
pub const WIDE_BUCKET: u8 = 0;
/// The shortest payload: a writer, a sequence number and a length.
pub const HEADER: usize = 16;
pub const META_KEY: &str = "write";
/// The directory of the files that several mounts create at once.
pub const DUELS: &str = "duels";
/// The directory of the files that are replaced, removed and renamed while they are open.
pub const JOBS: &str = "jobs";
/// Files that are appended to and renamed, and never replaced or removed.
pub const ROTATED: &str = "rotated";

pub fn round_dir(round: Round) -> String {
    format!("r{round}")
}

pub fn parse_round(dir: &[u8]) -> Option<Round> {
    str::from_utf8(dir).ok()?.strip_prefix('r')?.parse().ok()
}

pub fn tree_dir(round: Round, tree: Tree) -> String {
    format!("r{round}/tree/{}/{:?}/{}", tree.bucket, tree.name, tree.generation)
}

pub fn path(round: Round, file: File) -> String {
    match file {
        File::Register(number) => format!("r{round}/reg/{number}"),
        File::Log(number) => format!("r{round}/log/{number}"),
        File::Sheet(number) => format!("r{round}/sheet/{number}"),
        File::Leaf(tree, number) => {
            let width = if tree.bucket == WIDE_BUCKET { 1000 } else { 1 };
            format!("{}/{number:0width$}", tree_dir(round, tree))
        }
    }
}

/// The directory that holds all of a scope.
pub fn scope_dir(round: Round, scope: &Scope) -> String {
    match scope {
        Scope::Registers => format!("r{round}/reg"),
        Scope::Bucket(bucket) => format!("r{round}/tree/{bucket}"),
        Scope::Files(_) | Scope::Round => round_dir(round),
    }
}

fn parse_stamp(text: &str) -> Option<Stamp> {
    let (writer, seq) = text.split_once('-')?;
    Some(Stamp { writer: u64::from_str_radix(writer, 16).ok()?, seq: seq.parse().ok()? })
}

fn parse_parts(text: &str) -> Option<File> {
    Some(match text.split('/').collect::<Vec<_>>()[..] {
        [_, "reg", number] => File::Register(number.parse().ok()?),
        [_, "log", number] => File::Log(number.parse().ok()?),
        [_, "sheet", number] => File::Sheet(number.parse().ok()?),
        [_, "tree", bucket, name, generation, number] => {
            let (bucket, generation) = (bucket.parse().ok()?, generation.parse().ok()?);
            File::Leaf(Tree { bucket, name: parse_stamp(name)?, generation }, number.parse().ok()?)
        }
        _ => return None,
    })
}

pub fn parse_path(round: Round, bytes: &[u8]) -> Result<File, String> {
    let text = String::from_utf8_lossy(bytes);
    let file = parse_parts(&text).filter(|file| path(round, *file) == text);
    file.ok_or_else(|| format!("nobody wrote the path {text:?}"))
}

/// `len` bytes, at least [`HEADER`], all of which follow from the header.
pub fn payload(stamp: Stamp, len: usize) -> Vec<u8> {
    let mut bytes =
        [&stamp.writer.to_le_bytes()[..], &stamp.seq.to_le_bytes(), &(len as u32).to_le_bytes()].concat();
    let seed = xxh3_64_with_seed(&bytes, 0);
    bytes.resize(len, 0);
    rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut bytes[HEADER..]);
    // A quarter of the payloads are compressible.
    if seed.is_multiple_of(4) {
        bytes[HEADER..].iter_mut().for_each(|byte| *byte %= 16);
    }
    bytes
}

/// Lets a stat or a listing name the put, and its length.
pub fn meta(stamp: Stamp, len: usize) -> Meta {
    Meta::from([(META_KEY.into(), format!("{stamp:?} {len}"))])
}

/// Takes the payload at the front of `bytes`; `None` if it is not all there yet.
fn take_payload(bytes: &mut &[u8]) -> Result<Option<Stamp>, String> {
    let Some(header) = bytes.first_chunk::<HEADER>() else { return Ok(None) };
    let header = u128::from_le_bytes(*header);
    let (stamp, len) = (Stamp { writer: header as u64, seq: (header >> 64) as u32 }, (header >> 96) as usize);
    let Some((whole, rest)) = bytes.split_at_checked(len) else { return Ok(None) };
    if len < HEADER || whole != payload(stamp, len) {
        return Err(format!("the {len} bytes that claim to be write {stamp:?} are not what it wrote"));
    }
    *bytes = rest;
    Ok(Some(stamp))
}

pub fn payloads(mut bytes: &[u8]) -> Result<Vec<Stamp>, String> {
    let mut stamps = Vec::new();
    while !bytes.is_empty() {
        let torn = format!("the last {} bytes are no whole write", bytes.len());
        stamps.push(take_payload(&mut bytes)?.ok_or(torn)?);
    }
    Ok(stamps)
}

fn cell(bytes: &[u8]) -> Result<Option<Stamp>, String> {
    if bytes.len() == CELL_BYTES && bytes.iter().all(|byte| *byte == 0) {
        return Ok(None);
    }
    match payloads(bytes)?[..] {
        [stamp] if bytes.len() == CELL_BYTES => Ok(Some(stamp)),
        _ => Err("a cell is neither a hole nor one write".into()),
    }
}

pub fn cells(data: &[u8]) -> Result<Vec<Option<Stamp>>, String> {
    data.chunks(CELL_BYTES).map(cell).collect()
}

fn put_of(stat: &Stat) -> Result<Stamp, String> {
    let parse = |text: &String| {
        let (stamp, len) = text.split_once(' ')?;
        parse_stamp(stamp).filter(|_| len.parse() == Ok(stat.size))
    };
    let put = stat.meta.get(META_KEY).and_then(parse);
    put.ok_or_else(|| format!("its size {} and metadata {:?} are of no one put", stat.size, stat.meta))
}

/// Says which writes a file shows, or how it is garbled. Only logs and sheets need their `data`.
pub fn decode(file: File, stat: &Stat, data: Option<&[u8]>) -> Result<Shown, String> {
    let attempt = || match (file, data) {
        (_, Some(data)) if data.len() as u64 != stat.size => {
            Err(format!("its size is {}, but it gave {} bytes", stat.size, data.len()))
        }
        (File::Log(_), Some(data)) => payloads(data).map(Shown::Appends),
        (File::Sheet(_), Some(data)) => cells(data).map(Shown::Cells),
        _ => match (put_of(stat)?, data.map(payloads).transpose()?) {
            (put, Some(stamps)) if stamps != [put] => {
                Err(format!("it has the metadata of {put:?} and the bytes of {stamps:?}"))
            }
            (put, _) => Ok(Shown::Value { put, mtime: stat.mtime }),
        },
    };
    attempt().map_err(|reason| format!("{:?}: {reason}", stat.path))
}
