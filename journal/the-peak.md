# Runs towards 1.5 million writes a second

## The questions

One machine cannot answer these, since its nodes share one disk, one kernel and no real network.

1. On 15 four-core machines: which way of sealing, batch gap and shipping gap keeps acknowledgement p99 nearest the bare path's at 3,000 writes a second each?
2. On 102: does that hold at sites of 34 nodes, and through faults?
3. On 510: what is late at sites of 170 nodes, if anything?
4. On 15: is the history checker clean at that rate, when machines really lose power?
5. On 30, so that two or three are starved: does a slow acknowledgement wait for its own disk, its partner, the node's lock or its thread? Which remedy gains what?
6. On 498 again: do spare copies, moves without a pause and the node's inbox hold at sites of 166 nodes, and what is left of the gap to the bare path?
7. On 30: which savings in a commit's packets pay where a packet is dear? Is the mixed size fresh, and how long does a site take to catch up?
8. On 498, a third time: which machines make the slow acknowledgements, what rate is fresh, and what do faults cost at that size?
9. On 102, since 30 do not show it: do the balancer's caps stop the decline of a run of 170 s, and keep the disks even?
10. If so, on 498: does that hold until 200 million files, where does the time go, and why are the last machines last?

`bench/machines.py` ran every step, with default settings, twelve writer processes on each machine, and round trips of 40, 90 and 150 ms. Each table is one set of
machines, in order, so only its own rows compare. Warm-up runs of 8 to 15 s are left out; their acknowledgement p99 was 23 to 913 ms. *Stolen* is the processor time
that hosts took, in cores of a machine's four. [One seal](one-seal.md) and [shipping](shipping-without-a-tail.md) have the first set, which compared the designs.

## What the runs of 0.10.0 showed

- **No run of 60 s was fresh.** Every set that ran so long had a machine that lost two cores or more to its host. One machine in 15 is more than 1% of the writes, so it sets p99.
- On quiet hosts, one seal with a 4 ms gap was within the limits for 25 s, at 1.25 times the bare path.
- The default gap on these machines is about 6 ms. It saves processor time, which is still above 0.8.0's. It has not been timed on quiet hosts.
- On 102 machines, visibility has spikes of 2 to 3 s. We suspect lanes whose keeper is starved or has just moved.

## 15 machines

| Build | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Stolen at the worst machine |
| --- | --: | --- | --- | --- | --- |
| One seal with a 4 ms gap, as in `01bb0898` | 25 | 7.0, 13.2 | 467, 721 | 234 + 96 | |
| `f2f8b9da`, with two seals | 25 | 9.7, 22.8 | 639, 819 | 176 + 87 | |
| bare | 10 | 4.4, 10.6 | | | |
| `4b0be526`, ten minutes later | 170 | 9.0, 221 | 856, 2,818 | 205 + 101 | 2.9 |
| bare | 15 | 4.7, 4,751 | | | 2.4 |

With the 6.1 million files of that long run, a cold get took 6 ms at p99, and connecting with a first get 12 ms.

| Another set | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs |
| --- | --: | --- | --- | --- |
| `4b0be526` | 60 | 9.5, 49 | 465, 2,458 | 184 + 110 |
| bare | 10 | 5.5, 19 | | |
| One seal with a 4 ms gap | 60 | 8.0, 43 | 647, 2,015 | 201 + 113 |
| 0.8.0 | 30 | 9.7, 30 | 766, 1,090 | 144 + 95 |
| bare | 30 | 4.8, 26 | | |
| `4b0be526` | 60 | 8.1, 32 | 528, 2,048 | 168 + 103 |

In its first run, a machine that lost 2.1 cores still served writers, at a p99 of 116 ms. [The results](../docs/results.md#separate-machines) have a third set, with three turns.

## 102 machines

| Build | s | Acknowledgement p50, p99, ms | Visibility p99, worst, ms | Node + writers, µs | Stolen: median, worst |
| --- | --: | --- | --- | --- | --- |
| `81d6c68e`, which judges by stolen time | 60 | 14.1, 73 | 1,663, 2,998 | 196 + 126 | 0.4, 2.5 |
| bare | 20 | 5.8, 40 | | | |
| 0.8.0 | 20 | 12.8, 109 | 1,901, 4,260 | 188 + 110 | 0.3, 2.1 |
| `475439d9` | 20 | 10.7, 82 | 1,212, 2,146 | 207 + 116 | 0.3, 2.6 |
| `81d6c68e`, with faults | 40 | 12.1, 64 | 1,933, 6,455 | 196 + 124 | |

The faults were 1% of the writers stopped, and at each site a node killed and one paused for 8 s. No write failed, and the slowest took 514 ms. The results have a second set.

### Judging a machine by stolen time lost

`81d6c68e` and `22e8c580` moved all copies and writers off a machine whose host took 40% of the time that it wanted. Acknowledgement p99 gained nothing clear, the median rose
by a third, and other sites' lanes took 1,064 ms to seal at p99, against 391 without it. Our guess is that a tenth of the machines crossed the threshold again and again, and that each
move paused a lane. That is one run of each, of different lengths. `992a554c` took it out.

## 498 machines

510 could not be had, so 498 ran `475439d9` once, at 3,013 writes a second each. [The results](../docs/results.md#separate-machines) have its main figures.
Acknowledgements took 10.2 ms at the median and 745 at worst, against 4.8 and 1,778 for the bare path. Visibility took 346 and 4,162 ms.

| Stage | p99, ms | At the slowest node |
| --- | --: | --: |
| A batch's own sync | 11 | 55 |
| Its seal | 26 | 89 |
| A write's whole time in its node | 54 | 250 |
| From the write until another site has sealed it | 244 | 2,305 |
| From then until it is published there | 363 | 650 |

The hosts took 0.14 of a core from the median machine and 2.3 from the worst, and about as much during the bare path's run. So the gap between the two is probably Plait's own.
A write's time in its node is twice a seal's at p99. One suspect is that a batch cannot close until the node's own disk has synced the last.

## Renames

`--workflow` at 1,500 writes a second each is far from fresh. On the 15 quiet machines acknowledgement p50 and p99 were 83 and 6,685 ms, against 55 and 3,785 for 0.8.0 in a shorter run.
A write cost the node 823 µs, against 579. On the 102 busy ones, at `81d6c68e`, they were 3,932 and 10,551 ms. There 11 writers failed, and the five errors that the report kept all say
that a lock had expired. The final check counted 201 wrong entries, and the five that it kept are temporary files that were never renamed.

## Power cuts

Three more machines ran the load of 45,000 writes a second for 60 s, and the history checker, against 15 nodes with one seal and before read leases. There were 20 power cuts: of one node, of two at a site
together, of one beside a dead one, and of all 15 at once. The checker found no violation in 121,573 events. All 2.7 million writes were acknowledged, the slowest after 3.6 s, and every site listed every file.

## A wrong guess

The store's thread spent a third of its time on new pages, so we thought that part of the stolen time was the host supplying memory. On idle machines, a loop that
kept 100 MB of new memory a second lost no more time than one that reused its pages.

## 0.11.0

It has [spare copies](the-tail-of-acknowledgements.md), lanes that move without a pause, and [the inbox](large-servers.md). [The results](../docs/results.md#separate-machines) have its figures.

| Machines | Acknowledgement p99, ms | Visibility p99, s | Node + writers, µs | Beside it, for 30 s | Its acknowledgement p99 | Its visibility p99 | Its µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 23, 41, 20 | 0.35, 0.44, 0.39 | 314, 308, 297 | 0.8.0 | 42, 38, 38 | 0.78, 0.86, 0.81 | 279, 262, 259 |
| 102 | 58 | 0.62 | 351 | 0.10.0 | 64 | 1.33 | 328 |

Two of those on 15 were the first fresh runs of 60 s at this rate. Visibility has halved at both sizes. Acknowledgements on busy hosts have hardly gained, and a write costs more processor time again.

510 machines could not be had again, so 498 ran once. The hosts took 0.40 of a core from the median machine, against 0.14 in the run of 0.10.0, so the two do not compare. Nor does the bare path's 537 ms say much, since it ran for only 15 s.

- The first four seconds had an acknowledgement p99 of 311 to 852 ms. From the thirteenth to the sixtieth, it was 49 to 78.
- The worst visibility, 6.9 s, was of a write in the second second. The slowest lane was sealed at a machine that lost 2.4 cores, and work did not leave it within the second or two that it should.
  The load starts at full rate, so the cutter may not yet have had the figures to judge by. That is a guess.
- Stage p99s were 12 ms for the own sync, 30 for the seal and 58 for a write's whole time in its node.

## 0.12.0

It has the rules for [starved machines](starved-machines.md), and no other work on speed. 510 machines were refused a third time.

**The long run on 498 is the worst of the three at that size, and we do not know why.** These ran in order, on the same machines:

| Run | s | Acknowledgement p50, p99, ms | Seal p99, ms | Visibility p99, s |
| --- | --: | --- | --: | --: |
| warm-up | 6 | 31, 573 | 117 | 3.3 |
| 3,020 a second each | 170 | 29, 528 | 106 | 20 |
| bare | 20 | 6.8, 163 | | |
| 3,020, with faults | 60 | 14.5, 63 | 29 | 1.8 |
| 4,030 | 20 | 21, 140 | 52 | 2.0 |

- Three things point at the machines. The long run was slow from its first second, with a p99 of 86 to 230 ms from the fifth to the sixtieth. Minutes later the same build had half that, with faults. The bare path also fell 17 s behind in shipping.
- Stolen time does not explain it: the median machine lost 0.22 of a core in the long run, and 0.20 in the next. Some of these machines had older processors than any before.
- On the machines that lost under 0.1 of a core, 45% of its acknowledgements took over 25 ms, against 5% in the next run and 1.4% for the bare path. So the whole site was slow, and not only the starved machines.
- From second 65 it grew worse, to 3 s at p99. That may be Plait's own. The new rules move more work, and had never run at a site of 166. We did not run 0.11.0 beside it, and should have.
- Through the slow disks and the kill, no second's visibility p99 passed 1 s. From the pause on, it was 26 s and fell by a second each second. The slowest notice and the slowest read were both one reader's. Not traced.

`bench/machines.py` now sends a packet to each machine of the site before a window, since this network delays the first. The first three seconds were still slow, so that guess was wrong or not all.

Half the load did not shorten the tail. On 30 machines with 0.11.0, p99 was 38 ms at 3,000 a second each, and about 30 in the calm seconds at 1,500. The bare path had 29.
There the machines that lost under 0.25 of a core had a p99 of 19 to 28 ms, and those that lost over 0.8 had 37 to 88.

## 0.14.0

On 102 machines the decline was the balancer's, and [its caps](balancer-caps.md) have those runs. [Where the time goes](where-the-time-goes.md) has the run on 498.

## To try

- Run 0.11.0 and 0.12.0 in turn on 498 machines, for over two minutes.
- Find why a reader can stay behind after a node is paused.
- While steady writers are read on the beat, by reading a spare copy's timer waits for the next beat too.
- Lower the processor time of a write. The machines that set p99 are those that have too little left.
