//! One file of a run: an lsm-tree table that holds packs, and then the pages of its filter.
//!
//! lsm-tree's reader would cache every block that it meets, so that one listing fills the cache. Here only
//! what leads to a name is cached. Rows come from the kernel's cache.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::config::BloomConstructionPolicy;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock, Writer};
use lsm_tree::{Checksum, CompressionType, InternalValue, SeqNo, Slice, ValueType};
use plait_model::codec::{Damaged, checksum};
use serde::{Deserialize, Serialize};

use super::filter::{self, Probe};
use super::pack::Packer;
use crate::error::{Error, Result};
use crate::key;
use crate::table::{END, Scan};

const PACK_BYTES: usize = 1024;
pub const BLOCK_BYTES: usize = 4096;
/// A file is synced in steps of this size, since acknowledgements queue behind whatever the disk is given.
const SYNC_BYTES: u64 = 1 << 20;
/// More than a file's table of contents and trailer.
const TAIL_BYTES: u64 = 1024;
/// What a scan reads at once.
const READ_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Page {
    Filter(u32),
    /// The part of the block index at this offset.
    Index(u64),
}

/// Pages of about [`BLOCK_BYTES`], by their files' ids.
pub type Cache = quick_cache::sync::Cache<(u64, Page), Block>;

/// What a checkpoint says of one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileInfo {
    pub id: u64,
    /// The size of its packs.
    pub bytes: u64,
    pub filter_pages: u32,
    pub last_key: Vec<u8>,
    tail_checksum: u32,
}

/// lsm-tree allocates by the count in a table of contents before it checks it, and so can abort on a damaged one.
fn tail_checksum(file: &File) -> Result<u32> {
    let len = file.metadata()?.len();
    let mut tail = vec![0; len.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, len.saturating_sub(TAIL_BYTES))?;
    Ok(checksum(&tail))
}

fn filter_key(page: u32) -> Vec<u8> {
    [END, &page.to_be_bytes()].concat()
}

fn item(key: &[u8], value: &[u8]) -> InternalValue {
    InternalValue::from_components(key, value, 0, ValueType::Value)
}

/// Writes and syncs rows, until they end or the packs have `most_bytes`.
pub fn write(path: &Path, id: u64, rows: &mut impl Scan, most_bytes: u64) -> Result<FileInfo> {
    let mut writer = Writer::new(path.into(), id, 0)?
        .use_bloom_policy(BloomConstructionPolicy::BitsPerKey(0.0))
        .use_data_block_size(BLOCK_BYTES as u32)
        .use_partitioned_index();
    let (mut pack, mut names, mut bytes) = (Packer::default(), Vec::new(), 0);
    let (file, mut synced) = (File::open(path)?, 0);
    while bytes < most_bytes && rows.row().is_some() {
        while let Some((key, value)) = rows.row().filter(|_| pack.bytes.len() < PACK_BYTES) {
            let name = Probe::new(key::name_of(key));
            if names.last() != Some(&name) {
                names.push(name);
            }
            pack.push(key, value);
            rows.advance()?;
        }
        writer.write(item(&pack.last_key, &pack.bytes)).map_err(Error::of_write)?;
        bytes += pack.bytes.len() as u64;
        pack.bytes.clear();
        if bytes >= synced + SYNC_BYTES {
            file.sync_data().map_err(Error::of_write)?;
            synced = bytes;
        }
    }
    let pages = filter::build(&names);
    for (number, page) in (0..).zip(&pages) {
        writer.write(item(&filter_key(number), page)).map_err(Error::of_write)?;
    }
    writer.finish().map_err(Error::of_write)?;
    let tail_checksum = tail_checksum(&file)?;
    Ok(FileInfo { id, bytes, filter_pages: pages.len() as u32, last_key: pack.last_key, tail_checksum })
}

/// It stays open, so it can be read after it has been deleted.
pub struct RunFile {
    pub info: FileInfo,
    file: Arc<File>,
    /// Names the parts of the block index.
    top: IndexBlock,
}

/// The first block in `index` that has `key` or a later one.
fn block_with(index: &IndexBlock, key: &[u8]) -> Result<BlockHandle> {
    let mut blocks = index.iter();
    let block = blocks.seek(key, SeqNo::MAX).then(|| blocks.next()).flatten();
    Ok(block.map(|block| BlockHandle::new(block.offset, block.size)).ok_or(Damaged("run: its index"))?)
}

impl RunFile {
    pub fn open(path: &Path, info: FileInfo) -> Result<Self> {
        let file = File::open(path)?;
        if tail_checksum(&file)? != info.tail_checksum {
            return Err(Damaged("run: its table of contents").into());
        }
        // Each block has a checksum of its own, so the one over the whole file is not kept.
        let (sum, unused) = (Checksum::from_raw(0), lsm_tree::Cache::with_capacity_bytes(0).into());
        let table = lsm_tree::Table::recover(path.into(), sum, 0, 0, unused, None, false, false)?;
        if table.id() != info.id {
            return Err(Damaged("run: it is another file").into());
        }
        let top = IndexBlock::new(Block::from_file(&file, table.regions.tli, CompressionType::None)?);
        Ok(Self { info, file: file.into(), top })
    }

    fn read(&self, block: BlockHandle) -> Result<Block> {
        Ok(Block::from_file(&self.file, block, CompressionType::None)?)
    }

    fn page(&self, page: Page, cache: Option<&Cache>, read: impl FnOnce() -> Result<Block>) -> Result<Block> {
        if let Some(block) = cache.and_then(|cache| cache.get(&(self.info.id, page))) {
            return Ok(block);
        }
        read().inspect(|block| _ = cache.map(|cache| cache.insert((self.info.id, page), block.clone())))
    }

    fn find(&self, key: &[u8], cache: Option<&Cache>) -> Result<BlockHandle> {
        let part = block_with(&self.top, key)?;
        block_with(&IndexBlock::new(self.page(Page::Index(*part.offset()), cache, || self.read(part))?), key)
    }

    pub fn filter_page(&self, number: u32, cache: Option<&Cache>) -> Result<Slice> {
        let read = || {
            let key = filter_key(number);
            let block = DataBlock::new(self.read(self.find(&key, cache)?)?);
            let page = block.point_read(&key, SeqNo::MAX).filter(|item| item.value.len() == filter::PAGE);
            Ok(Block { data: page.ok_or(Damaged("filter"))?.value, ..block.inner })
        };
        Ok(self.page(Page::Filter(number), cache, read)?.data)
    }

    pub fn packs(&self) -> Packs {
        Packs { ready: VecDeque::new(), next: Place { file: self.file.clone(), offset: 0 }, reader: None }
    }

    /// The packs from the one that has `key` or the first key above it, which the file must have.
    pub fn packs_from(&self, key: &[u8], cache: Option<&Cache>) -> Result<Packs> {
        let (handle, mut packs) = (self.find(key, cache)?, self.packs());
        packs.next.offset = *handle.offset() + u64::from(handle.size());
        packs.take_in(self.read(handle)?, key);
        Ok(packs)
    }

    /// The cache would otherwise fill with the pages of files that are gone.
    pub fn leave(&self, cache: &Cache) {
        let index = self.top.iter().map(|part| Page::Index(*part.offset));
        for page in (0..self.info.filter_pages).map(Page::Filter).chain(index) {
            cache.remove(&(self.info.id, page));
        }
    }
}

/// Reads a file that others read too.
#[derive(Clone)]
struct Place {
    file: Arc<File>,
    offset: u64,
}

impl Read for Place {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(bytes, self.offset).inspect(|&count| self.offset += count as u64)
    }
}

pub struct Packs {
    /// `None` where the filter begins.
    ready: VecDeque<Option<Slice>>,
    /// The later blocks. Most look-ups need none, and so no reader.
    next: Place,
    reader: Option<BufReader<Place>>,
}

impl Packs {
    fn take_in(&mut self, block: Block, from: &[u8]) {
        let block = DataBlock::new(block);
        for item in block.iter().skip_while(|item| item.compare_key(from, block.as_slice()).is_lt()) {
            let is_pack = item.compare_key(END, block.as_slice()).is_lt();
            self.ready.push_back(is_pack.then(|| item.materialize(block.as_slice()).value));
        }
    }

    /// `None` after the last.
    pub fn next(&mut self) -> Result<Option<Slice>> {
        if self.ready.is_empty() {
            let reader =
                self.reader.get_or_insert_with(|| BufReader::with_capacity(READ_BYTES, self.next.clone()));
            let block = Block::from_reader(reader, CompressionType::None)?;
            self.take_in(block, &[]);
        }
        Ok(self.ready.pop_front().ok_or(Damaged("run: a block is empty"))?)
    }
}
