# A backlog is paced by the queues that it causes

## The problem

After a 60 s partition on 102 one-core machines, local writers waited up to 17.7 s. The first guess was the index, whose
limits stopped remote lanes only 50 ms before local writers. A profile said otherwise. With four nodes and their writers
pinned to one core for each site, disk threads and the network thread had over 90% of the core during the drain, and the
index 2%. On 30 separate machines only those that kept the most lanes were slow.

A puller's credit was 4 MiB plus twice what had *arrived* lately, so it fed itself up to 64 MiB a lane. All of it went
straight to the disk and the partner, ahead of the next local batch. The simulation then showed that the first guess was a
second way to fail: with records and no data, the same credit overshot the index's limit and local writers were held back.

## Options

- **Follow the machine's idle time.** A node beside a workflow that uses every core would never catch up.
- **A small fixed window.** It starves slow disks and long partners, and does nothing for the index, which queues later.
- **A rate that follows the lane's own time to seal, and the site's wait for the index.** The time to seal includes the
  partner, its network and both processors. This was built; the others were rejected on paper.

A machine that is already slow would find nothing spare, so senders also say how far the lane goes. From that the keeper knows
the author's rate, and allows 2.2 times as much under looser limits.

## What each step did

The same pinned cluster, 500 writes of 4 KiB a second for each node, a partition of 30 s, data in memory, on a machine with
a load average near 100. One run a row; the worst second's acknowledgement p99 was 0.03 to 0.1 s in calm times.

| Build | Worst second's acknowledgement p99 | Drained in |
| --- | --- | --- |
| 0.2.0 | 6.3 s | 16 s |
| batches wait in memory, and pass at the rate | 0.88 s | 8 s |
| the credit follows what has passed, too | 0.36 s | 7 s |
| the rate rises slowly once it has met a limit | 0.59 s | 14 s |

On 30 one-core machines at 300 writes a second each, a partition of 40 s had left four machines with a p99 of 5 to 10 s
during a drain of 17 s. With pacing the worst second's p99 was 115 ms, and the drain took 22 s (one run each).

The last step in the table halved the typical second's p99 during the drain, from 0.29 to 0.16 s. The simulation found two more floods:
a backlog's last megabyte counted as fresh and passed at once, and the search for a rate began too high for a slow disk.

## Too slow where readers wait

Seven of 120,000 seeds timed out at a new or restored site. A lane of records alone starts at 12 kB/s and grows by half each second for
its first 5 s, and on a disk whose syncs vary by 25 ms it never leaves that state. The batch that had passed was also paid for at the rate of
the next one, so 256 KiB of data ahead of a delete stood for seconds. A batch now pays at its own rate.

Where the site's own sessions wait for the lane, the rate may triple under the looser limits. It keeps the low start, since the high
one is what flooded a slow disk. Not pacing such lanes at all was rejected on paper: a site that waits still acknowledges writes.
