# Other sites keep their second copies eager

## The problem

Each write crosses the network five times and is synced six times. Two of each are the second copies at the other sites, which
no acknowledgement waits for. At 1,500 writes a second a two-core machine was about 65% busy, and half of that was outside
Plait's processes, following the bytes.

## What was tried

Commit `34b84c4` has all three ways, behind digits that are patched in one binary. Each cell is one run on 30
two-core machines, in turn with the others on the same machines. The hosts were noisy: the bare path's own p99 was 32 ms in the
first column, so the medians and the processor time tell more than the p99.

| The second copy | Acknowledgement p50 / p99 at 1,500 a second, ms | At 1,000 | At 1,000, other machines | Node CPU for a write at 1,500, µs | Outside Plait, % of a core |
| --- | --- | --- | --- | --- | --- |
| is part of the seal (kept) | 16.3 / 113 | 13.6 / 75 | 13.2 / 67 | 267 | 60 |
| follows in runs, twice a second | 15.2 / 89 | 13.2 / 64 | 14.0 / 142 | 270 | 59 |
| is not made during the load | 13.6 / 78 | 12.0 / 45 | 12.4 / 47 | 246 | 49 |

The guess was that fewer, larger runs would win most of the gain. They won nothing clear. These copies already went only ten times
a second, so their cost is their bytes. Leaving them out saves about 14 points of a core, and no run was fresh even so.

## Why it is not the default

A copy that waits for room waits for the whole peak, since the peak is when there is none. Until it is made:

- One dead node takes part of the site's cut with it, and that site confirms no flush until repair has fetched it again. In the
  simulation, with one node of four down at both other sites, a flush took 45 ms with two copies and 1.68 s with one. That is the
  wait for repair, which starts after 2.5 s there and after 30 s in a real cluster.
- Flushed data survives the loss of the writer's site, but no longer that of one more disk.

Two ways round the second point were rejected on paper. A flush that forces the copies would wait for minutes of backlog. One that
takes a single copy at each of two sites is as slow as the farther site, and fails more often still when a node is down.

So the operator chooses. `remote_copies = 1` can be set on a running cluster, and going back to 2 makes the missing copies as a
repair, which gives way to requests.
