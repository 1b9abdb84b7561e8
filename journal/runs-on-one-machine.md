# The runs on one machine

docs/results.md has the summary. These are the runs behind it, most of them of 0.3.0 or its candidates.

## The table

    cargo build --release --bins --example seaweedfs && python bench/one_machine.py DIR

A cell lists three runs in order. Plait is at `150dd9f` unless a row says otherwise. The baseline is `ef01e15`, from other
sittings. ‡ marks the highest rate that was tried, so the fresh rate may be higher.

| Figure | Plait | Baseline | SeaweedFS or the limit | Ratio | Must; goal | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Fresh rate, 4k, /s | 19,000‡ · 19,000‡ · 18,000 | 18,000‡ · 18,000‡ · 14,000 | SeaweedFS 3,997 · 4,427 · 3,800 | 4.8x · 4.3x · 4.7x | 5x; 10x | **missed** |
| The same, against the disk | | | 56,400 · 53,100 · 48,200 | 34% · 36% · 37% | 50%; 80% | **missed** |
| Fresh rate, mixed, /s | 3,700‡ · 3,700‡ · 3,700‡ | 3,000 · 3,000 · 3,000 | SeaweedFS 2,887 · 3,355 · 3,226 | 1.3x · 1.1x · 1.1x | | no target |
| The same, against the disk | | | 10,400 · 9,800 · 8,900 | 36% · 38% · 42% | 60%; 85% | **missed** |
| 4k writes per server CPU-second | 4,862 · 5,131 · 4,454 | 1,777 · 1,745 · 1,536 | SeaweedFS 168 · 176 · 163 | 29x · 29x · 27x | 25x; 60x | must met |
| Verified 4k gets, /s | 245,200 · 264,500 · 250,300 | 110,100 · 101,200 · 113,500, at one site | SeaweedFS 40,900 · 57,800 · 54,300 | 6.0x · 4.6x · 4.6x | 4x; 10x | must met |
| A lone writer's acknowledgement p50, ms | 0.57 · 0.52 · 0.65 | 1.28 · 1.09 · 1.21 | a bare sync 0.25 · 0.31 · 0.29 | 2.2x · 1.6x · 2.2x | 3x; 2x | must met; goal in one run |
| Visibility p99 at 1,800/s, ms | 101 · 100 · 100 | not run | a one-way delay of 75 | | 175; 115 | goal met |
| Put and flush p50, ms | 46.3 · 45.6 · 48.4 | 45.8 · 46.6 · 47.1 | a round trip of 40 | | 90; 55 | goal met |

The lone writer's session runs on its caller's thread. At the baseline it did not, which cost two more wake-ups.

The other rows compare Plait with itself. Those for look-ups, appends and the folder use one site and tiny files. They are
at `530e1fc`, and those for 100 million files at `929504f`.

| Figure | Plait | Ratio | Must; goal | Verdict |
| --- | --- | --- | --- | --- |
| Look-up p99, 6,000 writers against 6, ms | 0.60 · 0.62 · 0.73 against 0.66 · 0.58 · 0.76 | 0.90x · 1.07x · 0.96x | 1.5x; 1.1x | goal met |
| Look-up p99, 100 million files against 10 million, ms | 1.01 · 1.98 · 0.85 against 0.56 · 0.83 · 0.52 | 1.81x · 2.38x · 1.63x | 2x; 1.3x | **missed** in one run |
| Node memory, the same, MiB | 426 · 428 · 416 against 301 · 313 · 285 | 1.42x · 1.37x · 1.46x | 2x; 1.3x | must met |
| Stat p50, a million appends against ten, ms | 0.20 · 0.20 · 0.37 against 0.20 · 0.20 · 0.35 | 0.98x · 0.98x · 1.06x | 3x; 1.5x | goal met |
| Tail read p50, the same, ms | 0.25 · 0.22 · 0.40 against 0.21 · 0.22 · 0.37 | 1.17x · 1.00x · 1.09x | 3x; 1.5x | goal met |
| A folder of 10 million files: first page, ms | 4.6 · 3.0 · 4.5 | | 100; 20 | goal met |
| Its whole listing, million names/s | 1.10 · 1.09 · 1.16 | | 1 | met |
| Growth of node memory while listing 1, 3 and 10 million | none in any run | | flat | met |
| Visibility p99 with 1% of writers stopped, ms | 161 · 162 · 161 | 1.01x · 0.98x · 0.99x | 1.5x; 1.1x | goal met |
| The same, with one lane at 0.5 Mbit/s | 165 · 163 · 276 | 1.01x · 1.01x · 1.73x | 1.5x; 1.1x | **missed** in one run |
| The same, beside a hog | 109 · 108 · 108 | 1.04x · 1.07x · 1.06x | 1.5x; 1.1x | goal met |
| The same, beside six hogs | 432 · 807 · 963 | 4.1x · 8.0x · 9.4x | | no target |
| Longest gap in acknowledgements when a node dies, ms | 161 · 152 · 160 | | 1,000; 300 | goal met |
| The same, when it pauses | 357 · 362 · 367 | | 1,000; 300 | must met |
| Longest gap in visibility when a node dies, ms | 1,218 · 1,241 · 1,224 | | 2,000; 1,000 | must met |
| The same, when it pauses | 1,261 · 1,220 · 1,214 | | 2,000; 1,000 | must met |

Freeing space has the slowest requests during compaction and repair.

### On a RAM disk, at 60,000 writes a second

The three builds took turns, for 15 s each. [Visibility p99](cost-of-a-write.md#a-node-with-cores-to-spare)
comes from the first seconds.

| Figure | `9fd6fc3` | 0.3.0 | Baseline | Against the baseline; must be 1.2x |
| --- | --- | --- | --- | --- |
| Acknowledgement p99, ms | 10.8 · 8.5 · 8.6 | 32 · 17 · 16 | 8.8 · 8.1 · 8.4 | 1.23x · 1.05x · 1.02x: **missed** in one run |
| Visibility p99, ms | 598 · 999 · 2,310 | 655 · 692 · 602 | 119 · 181 · 169 | **missed** |
| Visibility p50, ms | 116 · 120 · 116 | 218 · 184 · 191 | 96 · 94 · 94 | |
| Writes per server CPU-second | 4,153 · 4,146 · 4,243 | 4,672 · 6,565 · 8,225 | 3,341 · 3,319 · 3,436 | |

### Every try at a fresh rate

| Commit | Size, offered /s | Fresh | Acknowledgement p99, ms | Visibility p99, ms | Server CPU-s | Generator CPU-s |
| --- | --- | --- | --- | --- | --- | --- |
| `150dd9f` | 4k, 18,000 | yes · yes · yes | 15 · 17 · 16 | 279 · 279 · 274 | 105 · 119 · 121 | 38 · 42 · 43 |
| | 4k, 19,000 | yes · yes · no | 16 · 16 · 49 | 279 · 261 · 1,147 | 117 · 111 · 117 | 43 · 40 · 42 |
| | mixed, 3,400 | yes · yes · yes | 13 · 13 · 15 | 259 · 251 · 261 | 87 · 89 · 105 | 17 · 17 · 20 |
| | mixed, 3,700 | yes · yes · yes | 14 · 14 · 15 | 266 · 262 · 272 | 96 · 93 · 109 | 19 · 18 · 21 |
| | 4k, 50,000, **RAM disk**, one run | yes | 18 | 406 | 233 | 80 |
| `f65779a` | 4k, 22,000 | no · yes · no | 60 · 16 · 60 | 7,242 · 274 · 5,341 | 119 · 117 · 112 | not kept |
| `530e1fc` | 4k, 18,000 | yes · yes · no | 15 · 15 · 46 | 281 · 274 · 578 | 109 · 107 · 103 | 39 · 39 · 37 |
| baseline | 4k, 14,000 | yes · yes · yes | 16 · 15 · 12 | 108 · 109 · 108 | 283 · 296 · 274 | 39 · 41 · 38 |
| | 4k, 18,000 | yes · yes · no | 15 · 15 · 95 | 109 · 108 · 245 | 304 · 310 · 299 | 47 · 47 · 47 |
| | mixed, 3,000 | yes · yes · yes | 11 · 12 · 11 | 105 · 105 · 105 | 238 · 246 · 235 | 17 · 18 · 17 |
| | mixed, 3,700 | no · no · no | 610 · 230 · 680 | 795 · 322 · 729 | 240 · 232 · 238 | 20 · 19 · 21 |

`530e1fc` and the baseline took turns in one sitting. There **both held 18,000 a second equally often**. What has changed is
the CPU for each write, which is 2.8 times less, and larger batches cost visibility 170 ms.

The WAN carried 2.07 bytes for each byte written at 4k and 2.02 at mixed sizes. At `150dd9f` no node passed 190 MiB, or
316 MiB on the RAM disk.

## Why targets are missed

**The fresh rates.** This disk slows abruptly after about 13 GB of new blocks, [whatever the pattern](wake-ups-and-the-disk.md).
The limit is its average over 30 s, but a fresh run has to get through its slowest seconds too.

| Plain writes and syncs, without Plait | MB/s | As 4k writes a second, in six copies |
| --- | --- | --- |
| a burst of 3 s | 2,494 · 1,590 · 1,540 | 101,500 · 64,700 · 62,700 |
| 30 s into new blocks: the limit | 1,385 · 1,306 · 1,184 | 56,400 · 53,100 · 48,200 |
| the slowest second of those | 460 · 385 · 378 | 18,700 · 15,700 · 15,400 |

Every try that failed and whose seconds were kept, the baseline's too, was slow in its last two to five seconds, after 12 GB or more. The same program
holds 50,000 a second on a RAM disk. A run longer than 30 s may not stay fresh on this disk at these rates.

The disk is not shown to be the whole cause. Plain writes at a steady half of the limit fell a second behind in one run,
after 15.6 of 19.6 GB, but not in the other two. Their p99, which a fresh run keeps under 25 ms, was not recorded. Plait was not
tried at that rate in this sitting.

**CPU for each write.** The nine nodes together make 5 system calls and 0.9 task switches for each write. The profile is
flat, on a RAM disk and a busy machine. The kernel takes 45%, which includes 12% to write files and 8% to switch tasks.
Copies outside it take 6% and AES 3%, and none of Plait's own functions takes 0.5%.

**Gets.** A get cost the nodes 75 · 69 · 73 µs of CPU and the generator 31 · 29 · 31 µs, which is 26 of the 32 cores. The
generator's eight threads are full. Its p99 was 2.1 · 1.8 · 1.9 ms. Over 40% of either side's profile is the kernel, mostly
loopback TCP; see the [journal](read-path.md).

**A lone write** passes two disks and several sleeping threads, and [each wake-up](wake-ups-and-the-disk.md#a-lone-write)
takes 30 to 60 µs.

**Look-ups at 100 million files** are timed straight after the last write, while the index still merges. In one more run, at
`150dd9f`, merges wrote 2.3 GB during the 5 s of look-ups, and the ratio was 1.62x. Once they had ended it was 1.17x, and that of
memory fell from 1.46x to 1.28x. A [larger page cache](index-engine.md#caching-and-sharing-a-core) does not end the misses.

**Gaps after a fault** are mostly time-outs. A session leaves a paused node after 260 ms of silence. The lanes that a dead
node kept get a new keeper after 0.43 s, and their first bytes 0.5 to 0.6 s later, over a round trip of 150 ms.
[Shorter time-outs](wake-ups-and-the-disk.md#shorter-time-outs-after-a-fault) meet the goal for acknowledgements only.

**The throttled lane.** The cause of the one slow run was not found. One run with 10% of the writers stopped was as slow.

## Growth, stragglers and batching

Each dot is a run, and the lines join the medians.

## Uneven traffic

Light sessions put and get their own files throughout: a bystander that connected before the crowd, a newcomer, and one at
another site, which shares only the machine. The bystander's p99 was 3.4 to 6.3 ms before each crowd and 3.0 to 5.0 ms after.
**Every crowd slows it while it lasts**, by 1.6 to 3.3 times. The last row is at `530e1fc`.

| Crowd | Result | The bystander's p99 during it, ms | The newcomer's | At another site | Growth of node memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 2,000 sessions get one file | 209,000 · 233,000 · 200,000 /s | 8.5 · 7.8 · 8.6 | 9.2 · 7.9 · 9.0 | 5.7 · 4.6 · 7.0 | 55 · 60 · 54 |
| 6,000 append to one file | 163,000 · 175,000 · 126,000 /s | 13 · 14 · 17 | 15 · 15 · 20 | 8.4 · 8.1 · 9.0 | 182 · 184 · 182 |
| 2,000 watch 100 new files a second | lag p99 91 · 93 · 92 ms | 6.1 · 6.3 · 8.5 | 6.9 · 7.9 · 8.7 | 4.8 · 5.0 · 5.6 | 121 · 125 · 121 |
| 100,000 sessions put one file each | 7,100 · 6,860 · 6,930 /s | 11 · 11 · 12 | 13 · 13 · 14 | 5.2 · 5.0 · 5.4 | 55 · 43 · 44 |
| A step lists a million one-shot writers' files, then puts | 948 · 984 · 851 ms, then 1.1 · 1.5 · 1.0 ms | 11 · 11 · 11 | 13 · 13 · 13 | 5.6 · 5.2 · 5.0 | 115 · 115 · 113 |

Afterwards a cut's string was at most 115 bytes.

## Rust, Python and the command line

    cargo build --release && maturin develop --release && python bench/interfaces.py DIR

These are at `929504f`, on the disk. Files are 4 KiB, bulk rows cover 100,000, and single calls are medians. A command's
time includes starting, connecting and waiting until its write is published.

| Operation | Rust | Python | Command |
| --- | --- | --- | --- |
| put, ms | 0.72 · 0.76 · 0.63 | 0.73 · 1.01 · 1.64 | 16.0 · 16.4 · 16.4 |
| append, ms | 0.66 · 0.77 · 0.62 | 0.70 · 0.77 · 0.66 | 16.1 · 16.6 · 16.6 |
| get, ms | 0.25 · 0.24 · 0.26 | 0.29 · 0.33 · 0.32 | 8.7 · 10.6 · 10.7 |
| stat, ms | 0.23 · 0.23 · 0.22 | 0.25 · 0.29 · 0.31 | 9.3 · 10.6 · 10.2 |
| stat, missing, ms | 0.23 · 0.22 · 0.18 | 0.22 · 0.27 · 0.29 | 10.0 · 11.0 · 10.8 |
| connect and close, ms | 8.0 · 8.0 · 8.1 | 8.0 · 8.0 · 8.0 | 8.7 · 10.0 · 10.3 |
| put_many, thousand files/s | 84 · 65 · 65 | 78 · 62 · 60 | – |
| get_many, thousand files/s | 93 · 98 · 94 | 56 · 57 · 59 | – |
| list, thousand files/s | 1,051 · 1,102 · 1,030 | 697 · 510 · 585 | 1,158 · 737 · 898 |
| watch, thousand files/s | 711 · 930 · 682 | 566 · 415 · 532 | 879 · 677 · 743 |
| rename of the folder, ms | 375 · 328 · 314 | 298 · 353 · 307 | 392 · 448 · 401 |
| cp -r in, thousand files/s | – | 58 · 59 · 59 | 69 · 61 · 53 |
| cp -r out, thousand files/s | – | 93 · 84 · 100 | 73 · 80 · 74 |
| 5 GB file in, MB/s | 664 · 671 · 687 | 750 · 689 · 708 | 765 · 638 · 662 |
| 5 GB file out, MB/s | 731 · 737 · 851 | 693 · 706 · 810 | 799 · 473 · 722 |

Python's `put_many` is within 1.1x of Rust's and its `get_many` within 1.8x; the target is 2x.

### Between sites

The first three rows take 100,000 files from a directory at one site to one at another, over 90 ms and 1,000 Mbit/s. The
last is `plait put --flush` over 40 ms with no cap, as the median of three. The two versions took turns.

| Seconds | `929504f` | 0.2.0 |
| --- | --- | --- |
| `plait cp -r` in, then out | 5.3 · 4.9 · 5.0 | 5.0 · 5.1 · 5.3 |
| tar, copy and untar | 8.5 · 8.2 · 7.9 | 8.1 · 8.0 · 8.2 |
| tar piped to tar | 5.0 · 4.7 · 4.2 | 4.5 · 4.5 · 5.0 |
| put and flush of one 500 MB file | 1.56 · 1.53 · 1.41 | 1.34 · 1.39 · 1.53 |

Plait beats tar, copy and untar, but not the pipe. Tar has no TLS and syncs nothing.

## Method

- Each sitting had a new virtual machine that ran nothing else, with 32 AMD EPYC cores, 125 GiB and one disk. Its host had
  other tenants. The cores waited a total of 194 · 130 · 118 s for it during the 435 to 475 s with the limit, the fresh
  rates and SeaweedFS, and at most 27 s in any other run.
- All figures at `150dd9f` are from one sitting, with the limit and SeaweedFS. `f65779a` was tried only at 22,000 a second, in a sitting
  without either.
- The hand-off had default settings: TLS, real syncs, two copies at each site and round
  trips of 40, 90 and 150 ms. 600 writers in one process wrote for 30 s, and every site checked every byte.
- These runs searched fewer rates than the script's default: `--only 4k --ladder 16000 18000 19000` and
  `--only mixed --ladder 3000 3400 3700`. For the RAM disk, use a folder in tmpfs and `--only 4k --ladder 50000`.
- The other rows are short. Hand-offs last 4 to 10 s, or 30 s beside hogs, and timed loops 0.5 to 5 s. Stragglers run
  at 9,000 writes a second and faults at 12,600.
- SeaweedFS 4.18 has a rate that it sustains, not a fresh one. At 4k its acknowledgement p99 was
  116 · 112 · 122 ms, and its visibility p99 1.4 · 1.6 · 2.0 s.

## Not measured

- Fresh rates between 19,000 and 22,000 at 4k or above 3,700 at mixed sizes, for longer than 30 s, on a disk without slow spells, or with 6,000 writers.
- Peers other than SeaweedFS.

## How each row is measured

    plait bench table DIR [ROW...] [--json]
    plait bench table DIR --shrink 100 --seconds 6 --rate 5000     # a quick look

Each row makes temporary clusters in `DIR` and deletes them, also on Ctrl-C. `--shrink` divides the counts below.
Rows at a share of the fresh rate search for it first, unless `--rate` gives it. `--nodes` and `--node-threads`
change the clusters. Run `gets` on a real disk: tmpfs cannot say that a block is cached, so each read there takes a
second thread.

| row | method |
| --- | --- |
| `limit` | `plait bench limit` |
| `fresh`, `fresh-mixed` | bisects below the unpaced rate to within 5% of it, with a new cluster for each try, then measures the disk |
| `visibility` | the hand-off at a tenth of the fresh rate |
| `stopped` | at half the fresh rate, freezes the thread of 1%, 10% and 50% of the writers with their connections open, and times the rest |
| `crawl` | at half the fresh rate, on all nodes but one. One more writer puts 3.3 Mbit/s through that node, whose connections to other sites are capped at 0.5 Mbit/s each |
| `flapping` | at half the fresh rate, pauses one node for 1.9 s of every 2; all writers are timed, that node's too |
| `hog` | caps the links at 40 Mbit/s; the hand-off offers half of that, and one more writer, then six together, four times it |
| `thin-link`, `capped-link` | a burst of four times a 40 Mbit/s link or cap, from a hog and from 200 writers alike, beside light writers; see between sites |
| `burst-hog`, `burst-all` | one writer, or 100, offer four times a 40 Mbit/s link; a remote reader watches every name and verifies 1%, 10% or all of the files, with early views and without |
| `failover` | at 70% of the fresh rate, kills a node, or pauses it for a third of the window |
| `gets` | 192 sessions get and verify random 4 KiB files among a million: 64 at each site, reading the other sites' files |
| `lone` | one session, on the same thread as its caller, puts 4 KiB at a time, then puts and flushes |
| `writers` | 8 sessions get random 8-byte files among a million that 6 to 6,000 writers wrote, at one site |
| `files` | the same as one site grows to 1, 10 and 100 million files, each straight after the last write, and again once the index has merged |
| `appends` | stat, and a read of the last ten appends, of one file at ten appends and at a million |
| `folder` | the first page and the whole listing of one folder of 1, 3 and 10 million files, and what the listing adds to node memory |
| `operations` | each call of the Rust client; bulk calls and rename on 100,000 files; a 5 GB file each way at one site |
| `compression` | one session puts, flushes and reads 400 MB each of generated VCF, FASTQ and random data, as 4 KiB files, mixed sizes and one file; two sites, 400 Mbit/s |
| `batching` | at 1% to 100% of the fresh rate, counts all nodes' `fsync` and `fdatasync` calls with `perf`, which takes root, and the TCP segments with data between sites with `ss`. On loopback a segment is one send, of up to 64 KiB |
| `reclaim` | with a window of 5 s, deletes 10%, 50% and then all of a million 4 KiB files at random, and times `du` of the nine nodes' lanes |
| `reclaim-cost` | the servers' CPU time for the hand-off at half the fresh rate, with windows of 5 s and of a day |
| `reclaim-churn` | the same for writers that delete a file at random for each that they put |
| `reclaim-fresh` | the fresh rate, between half of `--rate` and all of it, with windows of 2 s and of a day, while the oldest file is deleted for every second write |
| `slowest` | p99 and the worst of 600 paced puts and gets a second at one site: when it is calm, from the end of the window until half of 500,000 4 KiB files and half of 5 million tiny ones are freed, and while a wiped node is refilled |
| `hot-read`, `hot-append` | 2,000 sessions get one file; 6,000 append to one |
| `watchers` | 2,000 sessions watch one folder that gains 100 files a second |
| `short-sessions` | 100,000 sessions each connect, put and close |
| `gather` | a session lists the files of a million one-shot writers, then writes |

The last five also time a put and a get before, during and after: for a *bystander* that connected first, for a
*newcomer* that opens a session for every 16 files, and for a bystander at Brisk, which shares the machine with the crowd
but not its nodes. They report the growth of node memory and the size of a cut. `gather` takes over two minutes to open
its sessions.

## Between sites, on thin links

All figures are from one 32-core AMD EPYC virtual machine that was busy with other work (load average 60 to 110), with
data in memory, three nodes a site and a release build without link-time optimization. Ranges cover three runs unless noted.

### A 30 s burst of four times the link

`plait bench table DIR thin-link capped-link`. Two sites, 150 ms, no loss, through the
emulated WAN. The link carries 40 Mbit/s, or is wide and has an operator's cap of 40. The burst
is 600 MB, from one writer in 256 KiB files or from 200 in 16 KiB files. Beside it, 30 light writers each put 4 KiB
twice a second, and one more flushes as often.

| Burst | Limit | Use of the link | WAN bytes for each written | Light writers visible, p50 | p99 | Longest light flush |
| --- | --- | --- | --- | --- | --- | --- |
| a hog | link | 98 to 99% | 1.00 | 94 to 95 ms | 0.16 to 0.17 s | 0.4 to 0.5 s |
| a hog | cap | 99% | 1.00 | 85 to 86 ms | 0.11 to 0.15 s | 0.2 to 0.4 s |
| all alike | link | 97 to 98% | 1.01 | 99 to 124 ms | 1.1 to 2.9 s | 1.0 to 1.5 s |
| all alike | cap | 96 to 97% | 1.01 | 88 to 94 ms | 0.6 to 3.9 s | 1.1 to 3.9 s |

The burst's own writers wait for the backlog, whoever they are: the last of their files shows after 122 to 126 s, when
the link alone needs 120.

### The hand-off beside hogs

`plait bench table DIR hog`. Three sites, 40, 90 and 150 ms, no loss, 40 Mbit/s links. 600 writers take half of each
link for 30 s, and hogs at one site offer four times it.

| The others' visibility p99 | No hog | One hog | Six hogs |
| --- | --- | --- | --- |
| three runs at raised priority | 120 to 122 ms | 115 to 117 ms | 0.26 to 0.79 s |
| three runs beside many other measurements | 184 to 224 ms | 0.75 to 1.4 s | 0.44 to 0.99 s |

Most of the cost of six hogs comes when they start: each puts about 0.5 MB in a shared lane before it is moved, and that takes
the link's spare half a second to clear. In one run timed by the second, p99 was 0.19 s before, 0.6 to 0.9 s for three
seconds, and 0.31 s from then on.

### A cap shared by ten nodes

Two sites of ten nodes, 150 ms, an operator's cap of 100 Mbit/s. The hand-off writes 4 KiB files at 3.5 times the cap for
8 s. Until all was visible, 23 s later, the link was 94% full in both of two runs, and the files' own bytes filled 91% of it.
The rest is lost for about a second whenever a node's demand ends, until the cutter has seen that.

### A 30 s partition

Three sites of four nodes, each site and its writers pinned to one core at raised priority, with 500 writes of 4 KiB a
second for each node. One site is cut off. A typical second's acknowledgement p99 was 55 to 80 ms before; two runs each.

| Build | Acknowledgement p99 while the backlog drains: typical second | Worst second | Drained in |
| --- | --- | --- | --- |
| 0.2.0 | 3.3 and 7.1 s | 5.5 and 11.5 s | 12 and 17 s |
| 0.3.0 | 0.25 and 0.28 s | 0.46 s in both | 15 and 23 s |

### One lane over real TCP

`bench/wan.py DIR`. Two sites in network namespaces, joined by `bench/wire.py`: 150 ms, 1,500-byte packets, random
loss each way, and on a capped wire one queue of 150 ms. The kernel is Linux 7.3 with BBR and default buffers. One
session puts and flushes a large file, timed from a cold start, while another process repeatedly connects, puts 4 KiB
and flushes. Headers make the least on the wire 1.046 bytes for each.

| Wire | Loss | MB/s | Bytes on the wire for each | Light put and flush, p50 | Worst |
| --- | --- | --- | --- | --- | --- |
| 100 Mbit/s, 600 MB, four runs | 0 | 7.9 to 10.4 | 1.050 | 0.30 to 0.60 s | 1.8 s |
| | 0.1% | 9.8 to 10.7 | 1.050 | 0.34 to 0.36 s | 1.7 s |
| | 1% | 9.6 to 10.4 | 1.051 | 0.25 to 0.29 s | 1.4 s |
| no cap, 1,500 MB | 0 | 16 to 69 | 1.049 | 0.27 to 0.56 s | 1.7 s |
| | 0.1% | 24 to 46 | 1.049 | 0.29 to 0.38 s | 1.2 s |
| | 1% | 28 to 44 | 1.049 | 0.24 to 0.30 s | 1.0 s |
| the same through one gateway a site, one run | 0, 0.1%, 1% | 49, 24, 32 | 1.049 | 0.28 to 0.39 s | 1.6 s |

A full 100 Mbit/s wire would give 11.9 MB/s, so these runs used 66 to 90% of it, their first 2.5 s of slow start included.
The wire is one Python process each way, and the machine's other load explains much of the spread.

### Losing a gateway

`bench/wan.py DIR --gateways 2 --mbit 100 --mb 200 --loss 0.1 --fault FAULT`. One of Arden's two gateways fails after 5 s.

| Fault | Longest light put and flush | Bytes on the wire for each |
| --- | --- | --- |
| `kill` | 0.9 to 1.1 s | 1.10 to 1.15 |
| `pause` | 0.9 to 2.6 s | 1.08 to 1.11 |
| `unplug` from the WAN | 3.2 to 4.2 s | 1.11 to 1.15 |

### A long backlog

In this table each session read and wrote 20 of a few shared files, at one of two dev sites 40 ms apart. The other site was then
started on empty disks. Each figure is one run on a shared 32-core AMD EPYC virtual machine, with the data in memory.

| Sessions | Until the last write is read | CPU-seconds of the three nodes | Most memory at a node |
| ---: | ---: | ---: | ---: |
| 2,000 | 5.5 s | 2 | 72 MB |
| 8,000 | 5.7 s | 5 | 172 MB |
| 32,000 | 8.6 s | 9 | 307 MB |
| 128,000 | 9.3 s | 13 | 493 MB |

## Early views

    plait bench table DIR burst-hog burst-all

Arden writes files of 4 to 64 KiB at four times the link for 30 s, 600 MB in all, beside one light writer. A reader at
Brisk watches every name, and gets and verifies a share of the files. Each figure is a lag in seconds from when the
write was due, and a range covers three runs. Ordinary views have fair shipping alone.

| Burst from | Views | Read | Names, most | Bytes, p50 | Bytes, p99 | Ordinary reader of the burst, most | Of the light writer, p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a hog | ordinary | 1%, 10% or all | 92-96 | 46-47 | 91-95 | 92-96 | 0.2-0.4 |
| | early | 1% | 0.8 | 0.7 | 0.9-1.0 | 95-98 | 0.4-0.6 |
| | early | 10% | 0.8 | 1.3-1.4 | 2.4-3.0 | 108-109 | 0.1-0.3 |
| | early | all | 0.8 | 58 | 112-113 | 214-217 | 0.2-0.5 |
| 100 writers | ordinary | 1%, 10% or all | 92-93 | 46-50 | 92 | 92-93 | 61-92 |
| | early | 1% | 0.9 | 0.8 | 1.1-1.2 | 93 | 79-93 |
| | early | 10% | 0.8-0.9 | 1.1-1.4 | 1.4-2.2 | 102 | 74-85 |
| | early | all | 0.8-0.9 | 61-63 | 117-122 | 211-212 | 193-208 |

The link is the dev cluster's emulated WAN: 40 Mbit/s each way, a round trip of 150 ms, no loss, and no operator's cap.
It relays TCP streams, so it has no packet size. Each site has three nodes with their data in memory. Six runs at a time
shared 8 cores of a busy 32-core AMD EPYC virtual machine, at commit `8b19cf5`.

Early views win when the share that is read fits the link: here, by calculation, up to a quarter.

## Freeing space

All are from 32-core AMD EPYC VMs, on a RAM disk unless marked. A cell lists runs in order.

### How soon

    plait bench table /dev/shm --shrink 4 reclaim

| 4 KiB files deleted at random, with a window of 5 s; one run on a busy machine | From the window's end until 90% of their bytes are free |
| --- | --- |
| 10% of 250,000 | 16 s |
| 50% of the rest | 15 s |
| all of the rest | 10 s |

By calculation, a longer window adds up to about a minute, because sweeps are 10 s apart and a file may wait 30 s.

### What it costs

    plait bench table /dev/shm --rate 36000 --writers 120 --seconds 14 reclaim-fresh
    plait bench table /dev/shm --rate 6000 --writers 120 --seconds 25 reclaim-cost
    plait bench table /dev/shm --rate 16000 --writers 120 reclaim-churn

Nine nodes and their load had 14 cores to themselves for the first row, and seven for the others.

| Load | With a window of a day | With one of seconds | Ratio |
| --- | --- | --- | --- |
| The hand-off beside a delete for every second write: fresh rate, /s | 32,625 · 34,875 · 34,875 | at least 31,500 · 33,750 · 31,500 | 0.97 · 0.97 · 0.90 |
| The hand-off at 3,000 a second, which deletes nothing: server CPU for each, µs | 1,401 · 1,392 · 1,431 | 1,457 · 1,444 · 1,438 | 1.04 · 1.04 · 1.00 |
| A put and a delete, 8,000 a second: server CPU for each, µs | 240 · 220 · 238 | 320 · 310 · 331 | 1.33 · 1.41 · 1.39 |

The first row's rates are lower bounds. The searches with reclaiming were stopped before any try had failed, and 34,875 is the
highest rate that a search tries. In those tries 36 to 56% of the deleted bytes were free at the end.

The last row **misses the target of a tenth**. Each of six replicas looks up every deleted path, which was 10 to 14% of a profile.

### The slowest requests

    plait bench table DIR --shrink 2 --seconds 21 slowest

One site of three nodes ran on six cores and a **real disk**, both shared with other work (load average 31 to 46 on 32 cores).
The compaction frees half of 250,000 4 KiB files and of 2.5 million tiny ones, and prunes the index. The repair refills a
wiped node, and is watched for 2 s at least.

| Time | Its length, s | Put p99, ms | The slowest | Get p99, ms | The slowest |
| --- | --- | --- | --- | --- | --- |
| calm | 7 | 10 · 5.6 · 7.6 | 19 · 14 · 10 | 4.3 · 3.2 · 4.4 | 10 · 7 · 9 |
| compaction | 37 · 34 · 36 | 11 · 12 · 12 | 22 · 20 · 29 | 4.3 · 6.0 · 4.6 | 10 · 16 · 14 |
| repair | 2.1 · 2.0 · 2.1 | 22 · 36 · 26 | 26 · 56 · 36 | 14 · 22 · 14 | 22 · 39 · 25 |

A repair gives way, but **still makes the p99 two to seven times as long**. Only its copies are paced,
and not the rebuilding of index replicas.

### The soak

    plait bench soak /dev/shm --disk-mib 768 --rate 6000 --times 16

It wrote 18 GiB, sixteen times the capacity of its nine disks, in 4,608 sessions and with 15 restarts, on an overloaded
machine. The files that exist take 864 MiB. Of its 295,000 steps, 5,582 tries found a site full and waited.

| Written | 1x | 3x | 5x | 7x | 9x | 11x | 13x | 15x | 16x, read back and settled |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All disks, MiB | 3,787 | 5,602 | 5,278 | 6,225 | 5,607 | 6,206 | 6,218 | 6,307 | 3,055 |
| The largest node's memory, MiB | 164 | 201 | 207 | 252 | 254 | 241 | 248 | 258 | 246 |
| The same with `MIMALLOC_ALLOW_THP=0` | 115 | 172 | 153 | 181 | 201 | 202 | 187 | 203 | 121 |

A session's cut ends with one entry. Each capacity's deleted files leave 140 MiB on the disks.

Resident memory levels off after about two million files. In another run the heap in use was 20 to 55 MiB throughout, with
peaks of about 100. The rest is the allocator's free space, of which huge pages hold about 55 MiB. A node without them took 4% more CPU.

## The index

    cargo run --release -p plait-index --example speed -- --dir /dev/shm files 1000000

The other jobs are `folder`, `appends`, `pieces` and `sweeps`. These figures are from a 32-core AMD EPYC VM with the files
on a RAM disk and **other work on the same cores**, so gaps under 1.5x mean little. Each is the median of three runs.
Inserts include flushing and merging, and look-ups are uniformly random. performance.md has a site with
100 million files.

| Files | Inserts per CPU-second | Present: per CPU-second; p99 | Absent: per CPU-second; p99 | Disk | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 1 million | 847,000 | 138,000; 12 µs | 834,000; 1.5 µs | 108 MiB | 162 MiB |
| 10 million | 633,000 | 71,000; 37 µs | 317,000; 14 µs | 983 MiB | 176 MiB |

| Files (one run each) | CPU for the first sweep | For a later one, after 10,000 puts and 1,000 deletes at random |
| --- | --- | --- |
| 1 million | 0.8 s | 45 ms |
| 10 million | 11 s | 78 ms |

| Other reads | p50 |
| --- | --- |
| Folder of 10 million files: first page of 4,096; then names per CPU-second | 5.4 ms; 868,000 |
| Folder of a million files: its mtime the first time (CPU); after 20 more files | 0.15 s; 5 µs |
| Stat, tail read: 10 appends | 4 µs, 4 µs |
| Stat, tail read: a million appends from 10 writers | 12 µs, 12 µs |
| First stat of that file | 0.6 s |
| 1 MiB of that file; of a put of 20,000 pieces; of a million pieces | 155 µs; 6 µs; 6 µs |
| Watch, follow after 20 more appends from 10 writers: to a file of 10; of a million | 86 µs, 108 µs; 110 µs, 153 µs |

## Access

On dev clusters, on a shared 32-core machine with data in memory.

| What | Result | How |
| --- | --- | --- |
| From starting `plait admin revoke` to the end of a watch | 9 to 12 ms at the site that it reached; 31 to 35 and 56 to 61 ms at sites 40 and 90 ms away, which heard only from that one | 5 runs |
| Slowest put and get during `rotate` and `--finish` of nine nodes | 0.13 to 0.27 s, against 0.01 s before; no errors | 6 runs, a writer at each site |
| `plait quota` on 500,000 files | 0.3 s | 1 run |
| Nodes' processor time for a put; a get | 17.0; 11.5 µs with all containers, 18.2; 11.0 µs with limited credentials, 18.2; 11.8 µs with a quota too | `plait cp -r` of 40,000 files of 4 KiB, two nodes; medians of 5, which vary by 2 µs |

## Long files and pasts beside 0.3.0

As recorded in `c91b45e`.

| Figure | Plait | 0.3.0 | Target |
| --- | --- | --- | --- |
| Reading 1.9 GB that 64 writers filled | 3.8 s | 90 s | met: 3x a put's 1.5 s |
| Reading 300,000 patches; a log of 100,000 sessions | 0.76 s; 0.34 s | time-out; 0.82 s | **missed**: 3x 14 and 17 ms |
| Renaming a log of 1.1 million appends | 2.6 s | refused | met |
| `ls` after 10 million deletes: first, later | 5.0 s, 1.3 ms | 3.0 s, 3.3 s | **missed** by the first: 3x 0.7 ms |
| An unrelated write behind 20,000 held-back steps | 66 ms | over 20 s | met |
| Traffic between sites after 120 restarts | 40 kB/s | 137 | met: 3x 29 |
| Stored by `cp -r` again | 0.02 MB | 657 | met |

## The mount before 0.10.0

The table is of 0.3.0, and the figures below it were recorded in `26ee76c`. `bench/mount.py`, with one site on a RAM disk; medians of three, in seconds:

| Job | Plait | SeaweedFS | Pass-through |
| --- | ---: | ---: | ---: |
| untar of 100,000 files | 119 | 543 | 38 |
| `find` over them | 0.62 | 2.67 | 0.57 |
| 64 processes create 100,000 files | 12.2 | 25.4 | 3.0 |
| Write and sync 5 GB | 6.2 | 6.7 | 5.4 |

With site-wide `O_EXCL` and close-to-open for files alone, a file took 2.5 ms in untar, 2.8 in `cp -a` and 8.0 in `rsync -a`, against
1.3, 1.8 and 6.3. Run again on a busy machine, 10,000 look-ups take 18 s in `samtools faidx` and 7.5 s in a read-only SQLite transaction, against 0.06 and 0.04 locally.
Only [a mount of a snapshot](../docs/mount.md#how-it-caches) caches such reads.
