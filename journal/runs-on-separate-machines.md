# The runs of 0.4.0's candidates on separate machines

docs/results.md has the method and the summary. Each table is one set of machines, with its runs in order. The runs of 8 s only warmed the
machines. No run had an error or a wrong byte. `2775c50` differs from `a88101a` chiefly in giving the node no huge pages.

- The sets at `a88101a` ran at the same time, beside 224 busy cores of simulation, which may have shared their hosts. Those at `2775c50` did too for their last minutes.
- The tunnel costs more when it joins more machines: looking up its sockets took 1 point of a core with 60 machines, and 5 to 11 with 250 or more.
- Hosts matter more than any change. In one hour the same bare run at 1,500 a second had a p99 from 19 to 1,360 ms, on different sets.

## Before the runtime changed

`3502b1e` against 0.3.0, in six alternating pairs of 20 s on 30 two-core machines. CPU of node and writers for a write, µs:

| Each, /s | `3502b1e` | 0.3.0 |
| --- | --- | --- |
| 1,000 | 568 · 542 · 542 · 554 · 548 · 547 | 521 · 521 · 517 · 531 · 519 · 522 |
| 1,500 | 438 · 418 · 402 · 421 · 417 · 412 | 397 · 391 · 381 · 398 · 404 · 399 |

That was 5% more. The runtime's changes took it back, and no further: the writers gained 13%, and the node is level or up to 6% worse.

## The visibility spike

On 30 machines visibility p99 is about 0.5 s in most seconds, and reaches 2 s about every ten. `ss` showed BBR's probe of the round trip,
with a window of four packets, on shipping connections. Runs without BBR and without balancing settled nothing: machines stalled for
seconds in half of them. Waiting longer before a lane takes a second connection did not remove the spike. Without rationing, p99 at
1,500 a second was 668 ms against 995 and 1,090, in one run each.

With faults, at `261453c` and 1,000 a second for 50 s (1% of the writers stopped, a node killed and one paused at each site for 6 s, a window of 10 s),
nothing failed and the slowest acknowledgement took 475 ms. The run was not fresh before the faults either.

## The runs

### 30 of two cores, first set

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `a88101a` | 1,500 | 8 | 14.4, 79.4 | 1,614, 2,130 | 259 + 123 | no |
| `a88101a` | 1,500 | 60 | 12.9, 53.0 | 1,016, 1,843 | 247 + 120 | no |
| 0.3.0 | 1,500 | 60 | 15.0, 49.7 | 950, 1,933 | 236 + 135 | no |
| bare | 1,500 | 30 | 9.0, 19.5 | | 162 | |
| `a88101a` | 1,500 | 60 | 12.2, 41.2 | 799, 1,303 | 239 + 119 | no |
| 0.3.0 | 1,500 | 60 | 14.9, 51.2 | 877, 2,359 | 233 + 136 | no |
| bare | 1,500 | 30 | 9.3, 21.6 | | 144 | |
| `a88101a` | 1,500 | 60 | 13.4, 59.4 | 1,212, 3,342 | 244 + 122 | no |
| 0.3.0 | 1,500 | 60 | 17.0, 89.6 | 1,032, 2,966 | 237 + 140 | no |
| bare | 1,500 | 30 | 9.2, 24.3 | | 135 | |

### The second set

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `a88101a` | 1,000 | 8 | 11.6, 44.3 | 668, 831 | 340 + 159 | no |
| `a88101a` | 1,000 | 60 | 10.9, 27.6 | 561, 2,261 | 317 + 156 | no |
| 0.3.0 | 1,000 | 60 | 12.3, 30.7 | 578, 2,146 | 310 + 173 | no |
| bare | 1,000 | 30 | 8.2, 15.9 | | 172 | |
| `a88101a` | 1,000 | 60 | 10.6, 28.5 | 578, 2,195 | 306 + 152 | no |
| 0.3.0 | 1,000 | 60 | 12.4, 30.6 | 549, 2,015 | 309 + 172 | no |
| bare | 1,000 | 30 | 8.1, 15.9 | | 146 | |
| `a88101a` | 1,000 | 60 | 10.7, 26.5 | 565, 1,638 | 305 + 150 | no |
| 0.3.0 | 1,000 | 60 | 12.4, 33.5 | 532, 860 | 310 + 172 | no |
| bare | 1,000 | 30 | 8.2, 16.3 | | 145 | |

### The third set

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| bare | 1,500 | 15 | 9.2, 38.4 | | 137 | |
| `a88101a` | 100 | 60 | 5.8, 15.6 | 397, 557 | 1,833 + 420 | yes |
| 0.3.0 | 100 | 60 | 6.2, 17.3 | 313, 348 | 2,140 + 455 | yes |
| bare | 100 | 20 | 7.7, 14.5 | | 819 | |
| `a88101a` | 100 | 60 | 6.0, 16.3 | 393, 461 | 1,826 + 420 | yes |

### The fourth set

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `a88101a` | 1,000 | 25 | 11.2, 45.8 | 729, 2,343 | 329 + 158 | no |
| `a88101a` | 1,000 | 25 | 10.7, 35.1 | 684, 1,688 | 315 + 153 | no |
| `a88101a` | 300 | 60 | 9.5, 22.7 | 444, 1,204 | 837 + 281 | yes |
| 0.3.0 | 300 | 60 | 9.3, 23.3 | 397, 1,139 | 861 + 302 | yes |
| bare | 300 | 20 | 7.7, 16.1 | | 394 | |
| `a88101a` | 2,000 | 25 | 18.2, 2,900.0 | 8,454, 10,617 | 206 + 96 | no |
| bare | 2,000 | 20 | 10.2, 28.7 | | 150 | |

### 30 of one core, first set

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `a88101a` | 1,000 | 8 | 58.9, 374.8 | 4,096, 4,981 | 270 + 119 | no |
| `a88101a` | 1,000 | 60 | 33.5, 260.1 | 1,786, 3,146 | 253 + 121 | no |
| 0.3.0 | 1,000 | 60 | 36.1, 290.8 | 1,425, 3,277 | 233 + 139 | no |
| bare | 1,000 | 30 | 8.8, 59.9 | | 175 | |
| `a88101a` | 1,000 | 60 | 33.3, 303.1 | 2,425, 5,079 | 243 + 120 | no |
| 0.3.0 | 1,000 | 60 | 35.6, 258.0 | 1,327, 4,358 | 229 + 140 | no |
| bare | 1,000 | 30 | 8.8, 55.3 | | 154 | |
| `a88101a` | 1,000 | 60 | 38.7, 276.5 | 1,606, 4,358 | 242 + 121 | no |
| 0.3.0 | 1,000 | 60 | 35.6, 264.2 | 1,163, 2,998 | 229 + 139 | no |
| bare | 1,000 | 30 | 8.3, 44.3 | | 145 | |

### The second set of one core

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `a88101a` | 600 | 8 | 14.4, 191.5 | 958, 2,589 | 419 + 173 | no |
| `a88101a` | 600 | 60 | 14.7, 162.8 | 864, 2,146 | 413 + 178 | no |
| 0.3.0 | 600 | 60 | 15.6, 151.6 | 717, 2,097 | 394 + 204 | no |
| bare | 600 | 30 | 7.8, 38.7 | | 237 | |
| `a88101a` | 600 | 60 | 12.7, 139.3 | 856, 2,277 | 394 + 174 | no |
| 0.3.0 | 600 | 60 | 15.2, 157.7 | 745, 2,073 | 385 + 200 | no |
| bare | 600 | 30 | 7.3, 29.7 | | 188 | |
| `a88101a` | 600 | 60 | 12.6, 140.3 | 823, 2,359 | 382 + 169 | no |
| 0.3.0 | 600 | 60 | 15.0, 158.7 | 868, 1,982 | 371 + 193 | no |
| bare | 600 | 30 | 7.8, 31.2 | | 188 | |

### 30 of two cores, fifth set

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `2775c50` | 750 | 8 | 11.6, 31.9 | 475, 729 | 553 + 187 | no |
| `2775c50` | 500 | 60 | 10.0, 21.6 | 455, 659 | 619 + 223 | yes |
| `2775c50` | 750 | 60 | 10.6, 25.1 | 455, 795 | 434 + 186 | no |
| bare | 500 | 15 | 7.9, 15.4 | | 277 | |
| 0.3.0 | 500 | 60 | 10.3, 24.4 | 426, 1,098 | 580 + 259 | yes |
| `2775c50` | 250 | 60 | 9.3, 17.5 | 416, 483 | 1,059 + 304 | yes |
| `2775c50` | 500 | 60 | 10.5, 23.8 | 453, 1,933 | 613 + 235 | yes |
| `2775c50` | 1,500 | 60 | 12.7, 46.3 | 1,106, 2,376 | 268 + 131 | no |
| bare | 1,500 | 15 | 9.0, 19.8 | | 134 | |
| `2775c50` | 500 | 60 | 10.2, 20.7 | 449, 623 | 572 + 224 | yes |

### 300 of two cores

| Build | Each, /s | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Fresh |
| --- | --- | --- | --- | --- | --- | --- |
| `2775c50` | 1,500 | 8 | 22.3, 1,654.8 | 7,963, 9,437 | 407 + 116 | no |
| `2775c50` | 1,500 | 60 | 13.2, 88.6 | 7,176, 37,487 | 293 + 122 | no |
| bare | 1,500 | 20 | 9.5, 62.0 | | 147 | |
| `2775c50` | 2,000 | 25 | 19.2, 1,130.5 | 11,010, 14,615 | 239 + 101 | no |
| bare | 2,000 | 15 | 10.4, 5,931.0 | | 120 | |
| `2775c50` | 500 | 60 | 10.6, 28.9 | 565, 1,991 | 623 + 226 | no |
| bare | 500 | 15 | 8.1, 19.2 | | 277 | |
| 0.3.0 | 1,500 | 25 | 19.3, 241.7 | 4,522, 8,782 | 332 + 136 | no |
| `2775c50` | 1,000 | 25 | 11.4, 47.6 | 1,360, 4,882 | 367 + 159 | no |

## Against the targets

**The targets for rate are missed.** 300 two-core machines took **450,000 writes a second** for 60 s, but not fresh.
The highest fresh rate was **15,000 a second**, on 30. No run had an error or a wrong byte, and none had more than 300 machines.

| Figure | Must; goal | Measured |
| --- | --- | --- |
| Fresh rate, 4k, two cores | 1,500; 2,000 a second for each of 1,000 | **missed**: 500 on 30. On 300 it was not fresh at 500, the least tried |
| The same on one core | 600; 1,500 | **missed**: 600 is not fresh on 30 |
| Acknowledgement p99 at 1,500, against the bare path | 1.5x; 1.2x | **missed**: 2.5x on 30. It is 1.4x on 300, where both miss 25 ms |
| CPU for a write at 1,000 on one core, against 0.3.0 | a half; a third | **missed**: the same |
| Fresh rate, mixed | 300 for each | **missed**: acknowledgement p99 57 ms on 30, and 24 ms bare, in one run of 20 s |
| Faults, 200 million files, catching up | | measured only before 0.3.0 |

## Summary

4 KiB writes. CPU is the median run's. Plait's last 60 s unless marked, and the bare path's 15 to 30 s.

| Machines | Writes a second for each | Acknowledgement p99, ms | 0.3.0's | Bare | Visibility p99, s | CPU for a write, µs: node + writers | 0.3.0's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 of two cores | 500 | **22 · 24 · 21** | 24 | 15 | 0.45 | 613 + 224 | 580 + 259 |
| | 750 | 25.1 | | | 0.45 | 434 + 186 | |
| | 1,000 | 28 · 29 · 26 | 31 · 31 · 34 | 16 · 16 · 16 | 0.56 to 0.58 | 306 + 152 | 310 + 172 |
| | 1,500 | 53 · 41 · 59 | 50 · 51 · 90 | 19 · 22 · 24 | 0.80 to 1.2 | 244 + 120 | 236 + 136 |
| | 2,000, for 25 s | 2,900 | | 29 | 8.5 | 206 + 96 | |
| 30 of one core | 600 | 163 · 139 · 140 | 152 · 158 · 159 | 39 · 30 · 31 | 0.82 to 0.86 | 394 + 174 | 385 + 200 |
| | 1,000 | 260 · 303 · 276 | 291 · 258 · 264 | 60 · 55 · 44 | 1.6 to 2.4 | 243 + 121 | 229 + 139 |
| 300 of two cores | 500 | 29 | | 19 | 0.57 | 623 + 226 | |
| | 1,000, for 25 s | 48 | | | 1.4 | 367 + 159 | |
| | 1,500 | 89 | 242, for 25 s | 62 | 7.2 | 293 + 122 | 332 + 136 |
| | 2,000, for 25 s | 1,131 | | 5,931 | 11 | 239 + 101 | |

**Why they are missed.**

- **On 30 two-core machines, and on 300 at 500 a second, the cause is Plait's**, since the bare path stays within 25 ms. At 1,500 on 30, a batch's own sync
  takes 10 ms at p99, but sealing it on the one partner takes 32 ms, with the machine 60% busy. The profile is flat.
- **On one core, and on 300 machines at 1,500 a second, the bare path misses too.** One of the 300 lost half its processor time to its host.
- **Visibility's tail grows.** On the 300, a few writes fell further behind throughout, the last by 37 s. 0.3.0's p99 was 4.5 s
  in its shorter run. The cause was not found.

After the run at 1,500 on 300 machines, with 21.6 million files, a get took 42 ms at p99, and connecting with a first get 129 ms.

### Method

`bench/machines.py` ran the builds in turn on three equal sites of virtual machines, with
round trips of 40, 90 and 150 ms, 60,000-byte packets and no loss. Each machine's traffic passed through a tunnel on its own cores. Their
speed varies with their hosts' other work, and rows may come from different machines, so compare within a row. Each site checked
every name and size, and 1% of the bytes. `bench/scale_plots.py` draws the plots, and [the journal](runs-on-separate-machines.md)
has the runs and their builds.

## Earlier releases

These ran on one-core machines before 0.3.0, and have not been repeated. On quieter hosts than those above, 30 were fresh at
1,000 writes a second each, and 102 at 600.

### 200 million files

On 300 machines, 6,000 writer processes wrote 270,000 times a second for 930 s, with one copy of other sites' data.

| | |
| --- | --- |
| Acknowledgement p99; visibility p99 | 223 ms; 7.4 s |
| Checked | every name and size at each site, and the bytes of 2.5 million writes |
| The largest node's memory; an index replica | 526 MiB; 1.6 GB for 12.6 million files |
| Cold get p99; connect and first get p99 | 9 to 19 ms; 105 to 120 ms |

### Faults on 102 machines

The hand-off ran for 230 s at 300 writes a second for each machine, with 0.1% loss, a retention window of 10 s, and from second 46 with 1% of
the writers stopped. No write failed, and the slowest took 0.50 s. The history checker recorded beside it.

| Fault | Worst second's acknowledgement p99 | Worst second's visibility p99 |
| --- | --- | --- |
| none | 69 and 122 ms | 1.1 and 0.85 s |
| a node at each site, or a cutter, is killed; a node is paused for 8 s | 139 ms | 1.6 s |
| a site is cut off for 60 s | 294 ms | until it has caught up, 54 s later |

## Calculated: the real Halcyon

Nothing here was run. At 4 to 64 KiB a write has 22 kB on average, so 1.5 million a second are 33 GB/s, a third of it
from each site.

| Need | At each site | Why |
| --- | --- | --- |
| Disk writes | 66 GB/s | two copies of every site's writes |
| Network inside the site | 33 GB/s | the second copies |
| WAN | 89 Gbit/s each way to each other site | its own writes, once to each |
| Processors | 350 cores | about 0.7 ms for a mixed write over all sites, as measured on one machine |
| Space | 11 TB | 200 million files and their appends, twice |

At half load that is about **70 nodes a site**, each with 10 cores, 25 Gbit/s and a disk that sustains 2 GB/s, and two
WAN links of 200 Gbit/s. With `--remote-copies 1` the disks need a third less. A thinner link costs only lag: 10 s of
the peak take 89 s to cross 10 Gbit/s, and fair shipping and early views serve light
writers and selective readers meanwhile.

A thousand of the machines above could not hold this container (26 TB in six copies, before appends), nor move it at that rate.

## A thousand nodes

`scale --nodes 999 --rate 40 --bytes 8 --watch shares --stalls 12` runs three sites with 64 shards each, and a writer and a reader on
every node. Each node stands still for 10 to 200 ms about every 5 s, and is otherwise infinitely fast. It takes ten minutes and 8 GB.
With `--watch`, the oracle does not follow the run.

A round took 121 ms, and both other sites had read a write after 306 ms (p50) and 474 ms (p99). Each figure below counts what one node
sends and receives. Rounds and the number of feeds do not follow the load; their bytes, copies and shipping do.

| | messages/s: median | worst | cutter | kB/s: median | worst | cutter |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| feeds to replicas | 190 | 398 | 0 | 254 | 516 | 0 |
| questions to replicas | 25 | 145 | 25 | 3 | 163 | 22 |
| clients | 112 | 122 | 114 | 206 | 229 | 214 |
| all | 995 | 1510 | 2093 | 829 | 4193 | 7027 |
| connections in use | 268 | 383 | 691 | | | |

## 0.10.0 and earlier, as the manual had them

The table is of `475439d9`. Plait ran for 60 s and the bare path for 20, or on 498 machines for 170 and 15.

| Machines | Writes a second | Acknowledgement p99, ms | 0.8.0's | Bare path | Visibility p99, s | 0.8.0's | CPU for a write, µs | 0.8.0's |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 45,000 | 69 · 67 · 66 | 119 · 87 · 77 | 81 · 60 · 58 | 1.36 · 0.43 · 0.59 | 1.09 · 0.95 · 1.32 | 339 · 342 · 333 | 303 · 301 · 289 |
| 102 | 306,000 | 46 | | 61 | 0.78 | | 339 | |
| 498 | 1,499,000 | 57 | | 26 | 0.99 | | 326 | |

None of these runs is fresh. In each, a host took over half of one machine's processors, and the bare path missed 25 ms too. On other busy machines Plait took up to 2.6 times as long as the bare path.
The run on 498 had 5,976 writer processes and left 204 million files. No node passed 398 MiB. From one machine, a cold get then took 17 ms at p99, and connecting with a first get 45 ms.
The hand-off with `--workflow` falls seconds behind at half that rate. [The journal](the-peak.md) has those runs, and a short one on quiet hosts.

The plot is of 0.4.0 on two-core machines, of which 30 were fresh at 15,000 writes a second, and 300 took 450,000.

![The best rates against machines, and acknowledgement and visibility against load](machines.svg)

Before 0.3.0, 300 one-core machines filled a container with **200 million files** at 270,000 writes a second, not fresh. No node passed 526 MiB, and a cold get took 9 to 19 ms (p99).
On 102, a site that was cut off for 60 s under load caught up in 54 s.
