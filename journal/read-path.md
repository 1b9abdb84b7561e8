# Reads go through the home node, which takes a shortcut when it can

## The problem
A get needs a shard's answer and a holder's bytes. Through the home node that is up to two more hops, and
each get took the node's lock four times. One task ran all of a node's local look-ups. The aim was 204,000
gets a second from 192 readers and three nodes, and we had 97,000.

All figures are from `plait bench table` on an otherwise idle 32-core AMD EPYC VM with a real disk, and are
single runs unless a range is given. The same commit varies by 30%. CPU is for one get.

## Direct reads against the home node
Commit 4c70372, "Try direct reads beside reads through the home node", has both, and a `routes` row that
measures them on one cluster. The client sends its session's basis to a replica of the shard over a connection
of its own. Then that node fetches the bytes that it lacks, or the client does. Commit 375d6e3 removed them.

| Route | Nodes | Gets a second | Server, client CPU | Lone get | A session's first 20 gets |
| --- | --- | --- | --- | --- | --- |
| home node | 3 | 135,000 | 76, 37 µs | 0.33 ms | 7.1 ms |
| shard | 3 | 147,000 | 70, 41 µs | 0.20 ms | 7.1 ms |
| shard, then holder | 3 | 139,000 | 81, 52 µs | 0.22 ms | 10.2 ms |
| home node | 12 | 103,000 | 199, 42 µs | 0.52 ms | 11.5 ms |
| shard | 12 | 129,000 | 135, 41 µs | 0.34 ms | 9.3 ms |
| shard, then holder | 12 | 61,000 | 282, 100 µs | 0.88 ms | 22.4 ms |

The runs at 12 nodes are 2 s over 200,000 files, so they include opening the direct connections.

**We kept the home node.** Going to the holder gains nothing at three nodes and loses at twelve: a hop between
nodes shares its system calls with other readers' hops, and a client's does not. Going to the shard does win, by
9% and 24%, and saves a hop's latency. We gave that up because each session would need a connection for each
shard: 110,000 at a site of 2,000 sessions and 55 shards, for processes that often read only a few files. It
would also put the directory, hedging and failover into every client. Neither direct route reached the aim.

## What we did instead
| Change | Before | After |
| --- | --- | --- |
| A connection answers a small read itself if the node has the replica and the cached bytes: four in nine at three nodes | 97,000 gets a second | 122,000 to 159,000 |
| The same, and equal asks share an answer: one file read by 2,000 sessions | 105,000 a second; a bystander's p99 78 ms | 198,000; 45 ms |
| Shards encode their pages, the client merges them and asks ahead: 2.5 million files | 736,000 names a second | 1,140,000 |
| Watchers take turns in paced slices: 2,000 of them | a bystander's p99 28 ms; lag 78 ms | 7.7 ms; 92 ms |

The shortcut runs the same steps as any read, so the simulation covers it, with old shortcuts too. That showed
that a read which had asked an index layout just before it closed waited until it timed out. It now starts over.

## What failed
- Yielding before a link writes and before the node advances, to gather more: 113,000 to 127,000 gets a second
  against 122,000 to 159,000. On a loaded machine it had saved a tenth of the CPU.
- A runtime for each thread with connections pinned to it, large pages, and the system allocator saved no CPU
  (on a loaded machine).
- More threads. With 1, 2, 4, 6 and 8 on each node there were 69, 100, 151, 159 and 139 thousand gets a second
  over 125,000 files, at 43, 57, 67, 82 and 95 µs of server CPU.

## Hops and wake-ups
Five gets in nine need another node. Each such hop took both nodes' locks and woke up to four threads, so we expected
hops to be the cost. They were not: the number of threads was. These runs have nine nodes at three sites, 125,000 files
and 3 s of gets (`gets --shrink 8 --seconds 9`). Only rows of one sitting compare.

| Sitting | Build | Threads | Thousand gets a second | Server CPU, µs |
| --- | --- | --- | --- | --- |
| 1 | before (5fa78d4) | 5, the default | 128 · 132 · 138 | 129 · 128 · 125 |
| 1 | | 3 | 157 | 106 |
| 1 | side links | 5 | 131 · 133 · 134 | 133 · 135 · 138 |
| 1 | | 3 | 186 | 96 |
| 1 | | 2 | 183 | 71 |
| 1 | | 1 | 180 | 50 |
| 2 | before | 5 | 127 · 97 · 117 | 134 · 154 · 135 |
| 2 | side links, and only the threads that are needed | up to 5 | 175 · 154 · 164 | 105 · 115 · 106 |
| 2 | **and polling** (kept) | up to 5 | 197 · 174 · 197 | 104 · 113 · 102 |
| 2 | the same, with four readers left on the main thread | up to 5 | 138 | 135 |

- **Side links** gave nothing at five threads, and 19% at three (one run each). They take reads off the main thread, which
  acknowledgements need. A thread opens one only to a node that it needs 200 times a second, so a large site has few.
  One connection for each pair of nodes would bring back the wake-ups between threads.
- **Fewer threads.** Waking a sleeping thread took 40% of the generator's CPU, in a virtual machine. A thread that is
  always busy needs no waking, and does a get in 50 µs.
- **Polling** adds 12 to 20% at the same CPU for each get, since it replaces sleeping.
- **A Unix socket** for clients on the node's machine gave 126,000 against 131,000 at five threads, and 204,000 against
  192,000 at three (one run each). It would need a fallback to TCP, since any local user can take its name. It was not kept.

## Longer polling, on threads that fit
Wake-ups were still 20% of the generator's CPU. Requests come in bursts, and a thread stopped polling 0.15 ms after each.
Nodes also took a third spare thread, and 27 of those beside the generator's 8 fill 32 cores, which ends all polling.

These runs are `gets --shrink 16 --seconds 9`, one for each cell. In two rounds the virtual machine waited for its host's
processors for a fifth of its CPU time or more, and in the third for under 2%.

| Polling | Spare threads | Generator threads | Thousand gets a second, host short of CPU | Host quiet | Then server, generator CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 0.15 ms (before) | up to 4 | 8 | 103 · 102 | 183 | 104, 40 |
| | up to 4 | 12 | 125 · 119 | 208 | 98, 40 |
| 3 ms | up to 4 | 8 | 146 · 125 | 192 | 112, 37 |
| | up to 4 | 12 | 150 · 135 | 191 | 108, 42 |
| | **2** | 8 | 189 · 169 | 224 | 80, 35 |
| | 1 | 8 | 123 · 118 | 168 | 56, 42 |
| 3 ms, on a full machine too | up to 4 | 8 | 175 · 182 | 211 | 111, 35 |
| | 2 | 8 | 177 · 124 | 223 | 80, 35 |
| | 2 | 12 | 115 · 84 | 251 | 72, 41 |

We kept the row in bold, as two rules. Each read pays for 0.15 ms of polling, and a thread may save up 10 ms: a fixed 3 ms
would charge that to every short burst. A node that polls on a machine over 75% busy keeps to two spare threads. Writes
alone never set that off, and nor does a machine that other work has filled.

Then the two commits ran in turn on a quiet host, over 250,000 files for 5 s, built without link-time optimisation.

| Commit | Generator threads | Thousand gets a second | p99, ms | Server CPU, µs | Generator CPU, µs |
| --- | --- | --- | --- | --- | --- |
| before (5eef24c) | 8, the default | 196 · 209 · 207 | 3.6 · 3.5 · 3.3 | 108 · 103 · 104 | 37 · 35 · 35 |
| | 10 | 216 · 215 · 210 | 4.2 · 4.2 · 4.7 | 98 · 97 · 101 | 39 · 38 · 38 |
| after (524e78d) | 8 | 258 · 252 · 258 | 1.8 · 1.9 · 1.7 | 71 · 74 · 71 | 31 · 31 · 31 |
| | 10 | 252 · 251 · 275 | 2.0 · 2.0 · 1.7 | 72 · 73 · 66 | 37 · 37 · 34 |

The rest was measured on a busy machine, by CPU time and shares of the profile.

| Tried | Result |
| --- | --- |
| Reading a RAM disk without `RWF_NOWAIT`, which tmpfs refuses (kept) | 113 · 126 µs of server CPU became 49 · 50 |
| Cubic instead of the machine's BBR on every connection | 43 to 45 µs, against 42 to 46 |
| One read buffer for each thread, instead of one for each read | the allocator's share stayed at 9% |
| `send` instead of `writev` | saves 1.7% of the generator and 1% of the nodes; not kept |
| 500,000 files against 62,500 | the index is 17% of the nodes' profile against 14%, and filters 2%, so its 32 MiB cache is not the limit |

## What limits it now
The generator's eight threads are full, and with ten they and the nodes' 18 take 28 of the 32 cores. Both profiles are flat.
The kernel is 43 to 45% of each, mostly loopback TCP: sending alone is a third of the generator and a fifth of the nodes.
Ten times SeaweedFS would need about half of today's CPU for each get on both sides.
