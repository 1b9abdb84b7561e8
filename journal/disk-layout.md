# Disk layout: a file per lane, buffered, in preallocated space

## The problem
On one machine, nine nodes with six busy lanes each share one disk. They must store about 1 GB/s while
each node's own lane and its partner's sync in well under 20 ms. On one-core machines the CPU per byte
decides the rate. Recent data is read within a second, and a few GB of it should be served from memory.

## What was measured
`crates/store/examples/disk_load` offers that load, open-loop, to the store or to bare file layouts:

    cargo run --release -p plait-store --example disk_load -- --seconds 3 --remote-ms 20 append allocated store

The machine was a 32-core VM with one virtio disk (one queue, ext4 without a journal, 0.9 to 1.7 GB/s by
`dd`). **Compilers and other tests shared its cores and disk**, so only large gaps mean much. Every layout
kept up with 960 MB/s. The figures are medians of three runs. CPU includes about 0.5 s/GB to make the load,
and delays run from when a write's oldest record was due.

| Layout | CPU-s/GB | Urgent p50, ms | Urgent p99, ms (range) |
| --- | --- | --- | --- |
| `append`: write and fdatasync | 2.2 | 7.4 | 20 (18-23) |
| `allocated`: the same after fallocate | 2.2 | 6.2 | 25 (12-27) |
| `recycled`: over bytes already written | 2.2 | 4.6 | 11 (9-11) |
| `dropped`: append, then drop from the cache | 2.3 | 7.7 | 20 (16-29) |
| `direct-allocated`: O_DIRECT and O_DSYNC | 1.4 | 8.6 | 93 (80-97) |
| `direct-recycled` | 1.7 | 3.4 | 11 (9-67) |
| `journal`: one file per node | 2.5 | 5.5 | 15 (13-35) |
| `journal-direct` | 1.3 | 11.8 | 99 (25-200) |
| `store`: `allocated`, on the store's threads | 3.0 | 6.7 | 17 (13-18) |

## The choice
**Buffered appends to a file per lane, after fallocate.** Without fallocate, a 40 MB file had up to 13
extents instead of one, and a sync took 4.6 block requests instead of 3.8. With it the median delay was
lower in 11 of 15 back-to-back pairs.

- **Recycled files** are the fastest, because a sync writes no metadata. But a growing store has none, and
  zeroing files first would write every byte twice on a disk that is the limit.
- **Direct I/O** saves about 0.8 CPU-s/GB. In allocated space its p99 ranged from 16 to 157 ms over all runs,
  usually the worst of any layout, and every first read would go to the disk.
- **One journal per node** was no clear gain. It puts acknowledgements in line behind remote lanes, and
  needs either a second write or a map from each batch to its place.

The store costs more CPU than its bare layout because each commit wakes two threads, one of them the
example's own. A profile shows four futex calls a commit, and about 2% of the time in the store's own code.
The same hand-offs make a lone 4 KiB write take 0.90 ms against 0.78 ms bare.

## The number of syncs matters more than the layout
| Store, varying only the pace | CPU-s/GB | Urgent p50, ms | Urgent p99, ms |
| --- | --- | --- | --- |
| nine nodes, remote lanes every 8 ms | 3.4 | 10.7 | 29 (27-34) |
| nine nodes, remote lanes every 20 ms | 3.1 | 6.7 | 17 (15-34) |
| one node on one core at 100 MB/s, 4,000 syncs a second | 5.5 | 0.9 | 4.4 |
| the same at 680 a second (`--urgent-ms 4 --remote-ms 20`) | 2.3 | 4.8 | 5.6 |

The last two rows are single runs, without fallocate. A sync costs about 0.1 ms of CPU, and all lanes'
syncs share the disk's one queue. The store syncs as soon as it is asked, so the pace is the node's to set.
With 4 MB writes the store reached 1.6 to 1.8 GB/s.

## A sync cannot be one request
On a one-core machine a sync is dear, so the layouts were timed again at 200 syncs a second, one run each on a quiet
machine. Every one took three requests: the data, the inode and a flush. Each write changes the file's time, and ext4
without a journal then stores the inode even for `fdatasync`.

| CPU of the writing thread for a write and its sync, µs | 30 KB | 300 KB |
| --- | --- | --- |
| appended in allocated space (the store) | 167 | 312 |
| the length set ahead | 161 | 280 |
| over bytes already written | 153 | 256 |
| the same three with O_DIRECT, from one aligned buffer | 155 · 153 · 145 | 220 · 203 · 237 |

Direct I/O would save a third of large writes' cost, which is 2% of a node's, and send every first read to the disk.

## Cold memory
This VM returns free memory to its host, and touching it again is slow. A run that grew the page cache
into such memory cost 5.3 to 5.9 CPU-s/GB, and the same run straight afterwards 2.8 to 3.3. Dropping synced
pages avoids that, but then reads go to the disk, so the store leaves the cache to the kernel. Discard the
first run when comparing.

## Other costs
With 3.2 GB in six lanes, one thread got 350,000 random 4 KiB reads a second, all but 0.01% of them
without leaving `submit`. Saving a cut took 0.24 ms (244 bytes) or 0.51 ms (48 KB). A start took 350 ms
with six nearly full unmarked segments, and 4 ms with none.
