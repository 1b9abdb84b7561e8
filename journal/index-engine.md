# The index engine: packed, filtered runs of lsm-tree tables

## The problem
Every write is indexed six times (two replicas at three sites), so the cost of an insert is in the
system's rate. A look-up wants all the records of one path, which is a prefix of the key, and lsm-tree's
filters are over whole keys. The aims per CPU-second were 400,000 inserts, 150,000 look-ups and a
million listed names, in memory that does not follow the number of files.

## What was measured
`crates/index/examples/speed`, on a RAM disk, on a 32-core VM **shared with compilers and tests** (load 5 to 95).
The same binary varied by up to 1.8x, so only large gaps count. Rates are thousands per CPU-second over a
million files. The first two rows are single runs, and their inserts include making the load.

| Engine | Inserts | Present | Absent |
| --- | --- | --- | --- |
| lsm-tree's `Tree`: its memtable, leveled compaction, a row per item | 159 | 41 | 38 |
| Our runs of its table files: rows in packs, a filter over names, a B-tree as the buffer | 306 | 106 | 419 |
| The same with an append-only buffer sorted in chunks (chosen) | 537 | 103 | 1,071 |

At 10 million files the `Tree` inserted 109 and found 1.8. We drove its compaction from one thread, three steps
after each flush, and it probably fell behind, so that figure is not the library's best. RocksDB was not built:
it needs libclang and 37 CPU-minutes. Packs of 0.5 to 2 KiB, blocks of 2 or 4 KiB and a block cache of 64 or
160 MiB were all within the noise.

## The choice
- lsm-tree supplies the table files, block index and checksums. We use types hidden from its
  docs, so its version is pinned.
- Rows never change, so any runs can be merged in any order, with no sequence numbers or tombstones. Four
  runs of a size become one. Filters make the extra runs cheap for look-ups.
- One checksummed file names the runs and the frontier, so the two cannot disagree. The `Tree` reads its own
  list of tables without checking the checksum that it stores.
- There are no directory markers. They would cost a row per ancestor, 2,000 for one deep path. A flat listing
  instead probes the few prefixes of a page's last name that could be directories stored later.
- A change with many pieces is stored in parts, so a range of it costs the same at any size.
- Summaries of long histories are kept only in memory, because each holds only for some views. A late record
  does not remove one: it is noted, and rules the summary out for the views that have it.

## Caching and sharing a core
lsm-tree's reader caches every block that it meets, so listing 1, 3 and 10 million files grew a node by 32, 93 and 126 MiB. We read
its blocks ourselves, and cache only filters and block indexes, in 32 MiB instead of 160. A listing now adds nothing. A look-up at a
million files went from 5.6 to 6.7 µs in one pair of runs, and at 10 million it stayed within the noise. A site's look-up p99 at 100
million files against 10 million was then 0.94-1.10x, but on a disk it is still 1.6-2.4x, against 1.6-2.8x before.

The lanes of 100 million tiny files outgrow the 1/32 of memory that fresh writes may keep in the page cache, so we tried 1/8. No look-up
then read the disk, and the ratio was 1.41x, 3.52x and 1.44x. Merges were writing 2.5 to 3.9 GB during each 5 s of look-ups; once they had
ended it was 1.13x, 1.27x and 1.28x. The larger share does not end the misses and would only move the size at which reads reach the disk,
so it was not kept.

Feeds of up to 2 KiB are applied without waking the replica's thread. With that, the hand-off at 3,000 writes a second took 1,392 to 1,431 µs of
server CPU for each, against 1,472 to 1,594. Background threads first had a niceness of 10. On a machine with four busy threads
to a core, a flush then held up writes for 8 s, so it is 5.

## What failed
- One merge at a time stalled `apply` for 28 s on the way to 100 million files, as small runs piled up behind
  a large merge. A large merge now does the smaller ones between its files: the longest wait was 0.2 s.
- Comparing a path's stat at two cuts missed a change: a rename takes one append away, a late one of the same
  size arrives, and the size and last operation stay. The model test found it. States now carry a hash of their writes' keys.
- Two aims are missed. A present look-up takes 8 µs at a million files and more as the caches cover less; its
  profile is flat, spread over searches of cold index and data blocks. A listing gives 740,000 names a
  CPU-second, with much of it in copying and in allocating each item's path and metadata. docs/internals/index.md has the figures.
