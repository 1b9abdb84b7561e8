# Nothing may grow with the square of a site

## The problem
On 300 machines, watchers took a fifth of a replica's core, and visibility p99 was 1.6 s. Counting showed that it would be worse at
333 nodes a site, so the hand-off went into the simulation first: `plait-sim scale --nodes 999 --rate 40 --bytes 8 --stalls 12
--watch shares`. Processors there are infinitely fast, so it shows waiting and messages, and not queues. Each figure is one run of
3 s, with 30,000 samples.

## What each change gained
Each row adds to those above. Messages and bytes are sent plus received, each second.

| Build | Visibility p50, p99, ms | Questions at a replica | Cutter's MB | The same at 600 nodes: p50, p99 |
| --- | --- | --- | --- | --- |
| before, with 55 shards | 924, 1,440 | 1,614 | 12.4 | not run |
| shares follow the shards, of which there are 64 | 934, 1,473 | 33 | 13.3 | 557, 875 |
| a round of 120 ms, not 250 | 597, 883 | 72 | 21.6 | 473, 751 |
| a poll does not wait for the last eighth | the run was killed | | | 450, 736 |
| eight replicas report a lane, and seven suffice | 504, 736 | 82 | 11.7 | 368, 591 |
| feeds on the round's beat, by four couriers to a group | 429, 626 | 89 | 13.4 | 346, 574 |
| the directory passes from node to node (with the rest below) | 306, 474 | 89 | 7.0 | 304, 462 |

- The poll's change is within the noise of one run. We kept it because it bounds the wait, not because it was seen to pay.
- The last row surprised us. The directory was still going out, to 18 nodes a second, while the cutter took 2,286 requests for it
  a second. We had taken that for a cost of the start alone.
- Couriers: the busiest node's feeds fell from 981 to 270 kB at 600 nodes, and a replica's messages for them rose from 120 to 155.
- Watchers of folders (`--watch folders`, about four changes each in a round): questions at a replica fell from 1,569 with rounds of 250 ms
  to 304 with rounds of 120, and p99 from 1,487 to 510 ms. The notes that allow it added a quarter to the feeds' bytes at this light load.
- On a real replica with the peak's entries and 166 folder watchers, a question took 468 and 674 µs, and 153 and 176 µs once they share one sorted difference.
- A sweep's questions had two whole cuts each. At 150 nodes, leaving them out took a replica from 208 to 20 kB.
- Not measured alone: updating the directory by its change, and comparing cuts in one walk.

## Shares
Ranges of the hash as shards, as in the prototype, would have rebuilt every stored index. A remainder by a power of two is the hash's
lowest bits, so shares became arcs of the reversed hash, and only the default number of shards changed. Consecutive shares are
scattered, or a sample of the first 1% would all have fallen on one shard.

## Folders
All on paper but the last.

| Option | Why not |
| --- | --- |
| Replicas hold a question until there is news | Any news still costs a question to every shard. |
| A relay asks for its group | Fewer messages, but as many asks, and it waits for the slowest shard. |
| Watched folders go out in polls, and news comes back in reports | The cutter's work would follow the writes. |
| **Keepers tell each folder's owner where its writes went** | Chosen. It needs no list of watchers and no message of its own. A pulled range has no notes, and then all shards are asked. |

## The roofline at the peak
Counted, for 333 nodes, 64 shards, 8.3 rounds a second and entries of 134 bytes.

| Role | Least that this design needs, a second | Simulated, or measured on one replica |
| --- | --- | --- |
| node, for rounds | 42 messages, and 110 kB of cuts | 42, and 200 kB with other sites' cuts and the directory |
| replica, for feeds | 150 messages, 3.1 MB | 192; applying takes 5% of a core |
| replica, for shares | 22 questions | 89, with the readers' look-ups |
| courier | 420 messages, 8 MB; it was 33 MB | at most 574 messages |
| cutter | 750 messages, 2 MB out and 0.25 MB in | 1,130 messages, 5 MB out and 1.5 MB in |

The simulation as a whole took about 6% of a core for each node, with cold caches. A fifth of that was copying and comparing cuts.

## What is left
- A cut has an entry for each lane, and every node handles one in every round. A watcher that is shown something gets it whole and sends it
  back, 100 kB a second each way. A name would do on the way back, but another node must be able to take over at any time.
- A lane that has news feeds every shard, if only to say that it has none for it. That is as many feeds as the cut has entries.
- A watch waits for its session's own writes, which added 20 to 80 ms to the p99.
- While the cutter is silent, each node with a quiet writer asks all others for the time. A roundup always asks all. Both were only read.
- The first sweep reads every record of a replica. We did not measure whether that is what slowed the run of 200 million files.

## With stalls and starved nodes

On 300 machines visibility p99 had been 7 s. The simulation then got nodes that are busy for 0.3 ms after each step (`--step 300`), and
starved ones that run for 20 ms in every 170 (`--starved N`). It carries 8-byte writes, so it tries the rounds, feeds and readers, and not the shipping.

| Nodes | Faults | Visibility p50, p99, worst, ms | A node's messages a second: median, worst, cutter | Connections in use: median, cutter |
| --- | --- | --- | --- | --- |
| 240 | stalls of up to 200 ms, 12 a minute | 297, 488, 690 | 851, 1,411, 1,283 | 118, 201 |
| 510 | those, and one node in 100 starved | 302, 481, 748 | 936, 1,339, 1,882 | 193, 373 |
| 999 | the same | 316, 513, 887 | 1,062, 2,150, 2,594 | 278, 692 |

So size alone does not explain the 7 s, and the suspects that are left are those of [shipping](shipping-without-a-tail.md). That run has not been reproduced.
At 999 nodes the cutter sends and receives 12 MB a second. No pair of nodes at a site goes idle: at a real site of 36 each was connected to all others from its start,
and TCP probes a quiet connection every 10 s.

Two single nodes could still slow a whole site.

- **A courier** fed both replicas of its shards, so its stall stopped their reads. Each replica of a shard now has couriers of its own, which doubles
  the bytes from keepers to couriers. At 240 nodes, with stalls of up to 1 s and one node in 40 starved, p50 went from 443 and 455 ms to 410 and 389. The p99
  did not gain: 1,141 and 1,183 against 1,290 and 1,099. Those runs had the next change too.
- **The cutter** now lays down its job if it stays swamped after it has lost its copies and writers. Its own work might be what swamps it, and would swamp the next.
  So it does that only for long waits, and not soon after another change of cutter.

150 real nodes, 50 to a site, then shared one 32-core machine with 1,800 writers at 30,000 writes a second, which left under one core idle. In three runs of 10 s, visibility p99 was
1,221, 791 and 416 ms, and the worst 1.8 s. Acknowledgement p99 was 496, 348 and 115 ms. Every stage slowed together, and none fell further and further behind.
