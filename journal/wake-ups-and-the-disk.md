# Count wake-ups and disk requests, and measure the disk as it is used

Timings are from a 32-core VM that ran nothing else, three runs each, unless they say otherwise. Its host
changed from one sitting to the next, so only figures in one row or table compare.

## The disk is slower than its first seconds

Hand-offs at 30,000 writes a second held an acknowledgement p99 of 13 ms, and in three runs of six fell
seconds behind from second 17. The five-second limit said that the disk had twice that to spare.

| Nine streams that write and sync | MB/s |
| --- | --- |
| for 3 s, into files that start over | 2,338 · 1,576 · 1,571 |
| for 30 s, into new blocks | 1,104 · 1,212 · 856 |
| the slow spells within those, which lasted from 10 s to over 20 | about 520 |

No way of writing avoids a spell. Each row is one run of plain writes, a MiB at a time, in another sitting:

| Nine streams | MB/s before | The spell began after, GB | MB/s in it | It lasted, s |
| --- | --- | --- | --- | --- |
| direct, each write synced | 2,100 | 13 | 510 | 11 |
| the same, held to 800 MB/s | 800 | 15 | 470 | over 11 |
| direct, never synced | 2,400 | 13 | 500 | over 18 |
| through the page cache, synced | 2,300 | 14 | 440 | over 18 |
| one stream, 4 MiB at a time | 1,800 | 13 | 440 | 15 |
| after 11 GB and a rest of 12 s | 1,900 | 3 more | 490 | 4 |

The first guess was the allocation of new blocks, since overwriting 2.3 GB for 25 s never slowed. But overwriting 20 GB
did, so recycled segments would not help. Data that has been deleted, and so discarded, does not count. That fits a
write-back cache of 13 to 15 GB in the host, which we cannot see, before a store that takes 450 to 500 MB/s. The
device takes 1.1 bytes for each byte of six copies, so that is 17,000 to 18,500 writes a second. A run of 30 s fills the cache at about 19,000.

## Acknowledgements first

In a spell other sites' lanes, two thirds of all bytes, come in ever larger writes, and a sync waits for all that is
queued before it. The store now halves their share of the queue at each slow sync of its own site's. One run a row,
at 24,000 writes a second, each of which met a spell in its last 5 to 9 s:

| The least share | Acknowledgement p99, ms | Visibility p99, s | The disk in the spell, MB/s |
| --- | --- | --- | --- |
| no limit | 3,113 | 2.1 | 430-490 |
| 512 KiB (chosen) | 55 | 2.7 | 400-490 |
| 256 KiB | 72 · 100 | 6.2 · 4.5 | 360-460 |

The hope was a higher fresh rate, and that failed: a spell outlasts the second that visibility allows. It stays because
writers no longer wait seconds for other sites' data.

## The spike every ten seconds

All replicas are fed at the same moments, so they made their checkpoints together, each in one sync. At 30,000
writes a second, p99 in seconds 10 and 20 was 78 to 106 ms. With a random interval and a sync for each MiB it is
13 to 18 ms in those seconds, outside slow spells.

## A lone write

Its path had seven sleeping threads besides the disk's own, at 30 to 60 µs each in a trace, and more that
Tokio's work stealing woke for nothing. On a RAM disk a write still took 0.7 to 1.6 ms.

| Build | p50, ms | A bare sync, ms |
| --- | --- | --- |
| four work-stealing threads | 2.35 · 1.50 · 1.25 | 0.28 · 0.28 · 0.26 |
| a runtime for each thread, and zeros ahead of small writes | 1.22 · 1.22 · 0.97 | 0.32 · 0.36 · 0.29 |
| and polling, the prompt channel and a slower background (another sitting) | 0.68 · 0.60 · 0.58 | 0.22 · 0.39 · 0.35 |

From the second row on, the benchmark's session runs on its caller's thread, which saves two of the client's own wake-ups.

- **Zeros ahead.** With fio, a sync of 4 KiB took 3.9 requests when appending, 3.0 after `fallocate` and 2.1 over
  written blocks. Zeros double the bytes, so only streams of writes up to 16 KiB get them.
- **Polling** can cost a core on two nodes while such a writer is active. It stops on a machine that is half busy.
- **The bulk lane.** A lone writer passes 2 MiB a second, so its copies took the bulk connection and another thread.
- **The background** ships and feeds every 20 ms beside such a writer rather than every 5 and 8, which its visibility pays for.

## One thread until it is busy

At 30,000 writes a second, nodes with one thread did 4,837 · 5,021 · 5,244 writes a CPU-second (6 s runs), and with
five and a fixed assignment 4,633 · 3,885 · 3,916 (30 s). Reads need the five, so connections now move with the load:
3,882 · 5,604 · 5,007 at 24,000 a second in another sitting, and 2,925 · 4,316 · 4,477 at 18,000 in a third. The ranges overlap, so the gain is not established. What
is left is flat: on one thread, copies 14%, task switches and wake-ups 13%, clearing new pages 8% and AES 4%.

## Naps

A node with 2,200 writes a second woke for nearly each, though they then waited up to 6 ms for their batch. Now a thread
that runs out of work sleeps until a period has passed since it last did. At 20,000 writes a second, for 10 s:

| Period, ms | Writes per server CPU-second | Acknowledgement p50, ms | p99, ms |
| --- | --- | --- | --- |
| none | 3,909 · 3,997 | 7.2 · 7.1 | 12 · 12 |
| 0.5 | 3,812 · 3,990 | 8.1 · 7.6 | 14 · 13 |
| 1 (chosen) | 4,284 · 4,633 · 4,432 | 8.4 · 8.1 · 8.3 | 14 · 13 · 16 |
| 2 | 4,632 | 10.1 | 17 |

## A new machine's first run

The same hand-off took 243 CPU-seconds on a new virtual machine, and 146 straight afterwards. In the first, 21% of the
profile was the kernel's copy into the page cache, and in the second 0.8%: the host provides each page at its first use.
Touching half of the memory beforehand took 223 s and did not cure it, so the script runs one hand-off that does not count.

## Pushing back when the index is behind

With replicas slowed artificially and 4.5 million tiny files offered flat out, on a busy machine:

| Signal | The longest backlog | The run, s |
| --- | --- | --- |
| none | 21.6 s | 32 |
| the age of the oldest entry | over 3 s: it rises only after the flood is in | 33 |
| queued bytes times the measured cost of a byte (chosen) | 1.2 s | 33 |

The median node decides, so one slow shard stalls nobody; its backlog is bounded by nothing but its stand-in.

## Shorter time-outs after a fault

The goals are gaps of 300 ms in acknowledgements and 1 s in visibility. We tried a session that waits 100 ms for a pong instead of
200, a node that counts as down after 240 ms instead of 400, and a puller that leaves another site's silent node after 0.5 s instead of 1.

| At 12,600 writes a second | Longest gap in acknowledgements, ms | In visibility, ms |
| --- | --- | --- |
| a node dies | 142 · 144 · 160 | 1,015 · 1,074 · 1,052 |
| a node pauses | 280 · 277 · 276 | 999 · 1,062 · 1,032 |

Against the usual time-outs, in another sitting, that gains 85 ms in acknowledgements after a pause and about 190 ms in visibility. It
meets one goal and not the other, and a busy machine would take more live nodes for dead. It was not kept. A trace with the usual
time-outs showed where the rest goes: the late writes are those of other sites' lanes that the dead node kept. Their new keeper
asked for them after 0.43 s, and had its first bytes 0.47 to 0.6 s later, which is three to four round trips of 150 ms. Keeping connections
to those authors open beforehand might save two of them, and was not tried.
