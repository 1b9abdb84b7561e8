# Fewer events for each write, and why that did not halve its cost

**The aim was half of 0.3.0's processor time, and it was missed.** On 30 two-core machines, node and writers together take
367 µs for a write against 371 at 1,500 a second, and 473 against 483 at 1,000 (60 s runs, one each). That build still
had huge pages. Before these changes the development build was 5% above 0.3.0. What improved is the wait: acknowledgement p50 fell from 15.0 to 12.9 ms.

## The roofline

One node with six writer processes, at 1,500 writes a second and a batch every 8 ms:

| Each second | Least | 0.3.0 | Now |
| --- | --- | --- | --- |
| writers' wake-ups: one for each write, and one for each batch | about 1,700 | 1,700 | 1,600 |
| the node's reads of writers' sockets | 750 | 1,300 | at most 750 |
| wake-ups of its main thread: the beat, the partner's copy, its own confirmation | 375 | 940, with naps | 700 |
| syncs: its own lane, its partner's, other sites' lanes, cuts | 300 | 294 | about 320 |
| bytes to disk, MB | 37 | 37 | 37 |

Wake-ups and 0.3.0's calls are counted on a busy machine, and the rest is worked out from the beat. So 0.3.0 was already within
a factor of two of the fewest events that this design allows. The bare program, with the same syncs and crossings and no
writer processes, takes 26% of a core, or 173 µs a write. Half of 0.3.0 is 185.

In percent of a core on those machines: disk threads 23 (nine tenths in the kernel), the main thread 26, the index 8, and
writers and a reader 21. A sync is three requests to the device, with a wait for each. The rest is flat and runs on cold
caches: none of Plait's own functions takes 0.5%. At 150 writes a second the node still takes 22%, and the bare program 8%.

## Each change by itself

On 30 two-core machines at 1,500 a second, one switch at a time, in two groups. The default was 268 + 129 and 259 + 120 µs for
node and writers. Differences under 10 µs are noise, and the tails were too noisy to rank.

| Change | µs for a write | Kept |
| --- | --- | --- |
| A Unix socket without TLS for a writer on its node's machine | writers 23 less, the node the same | yes |
| Steady writers are read once for each batch, and cause no naps | node 10 less | yes |
| Up to four batches unsealed, on a fixed beat | node 10 more; the mean wait in the home node 10.7 ms against 15.0, together with the row above | yes |
| A disk's thread sends the confirmation itself, and wakes nobody | none | no |
| A scheduler slice of 0.2 ms | none, and no shorter tail | no |
| A batch every 11 ms | node 20 less; p50 1 to 2.5 ms more | no: the bare path's p99 is already 20 of the 25 ms |

We expected 20 to 25% from the first two. Halving the node's reads and dropping its naps removed warm events, which are cheap.
The first event of each beat pays for the cold caches, whatever follows it.

**Naps** now serve only writers that are not steady, and only while batches are 4 ms or more apart. With reading on the beat
turned off, on one quiet machine, they gave 335 · 336 · 348 µs against 340 · 379 · 355. Polling, side links and moving tasks
do not start under this load, and were not timed again.

**The Unix socket.** TLS over it would have kept the cipher's cost. A fixed name could be taken first by any local user, who
could then relay the handshake and take over the plain stream. So the handshake stays on TCP, and the name and both proofs come
from its keys. A Unix socket reports room each time the other end reads, so it is watched for room only while it is full.
On one quiet machine, gets among 50,000 files rose from 290 · 259 · 276 thousand a second at 0.3.0 to 336 · 320 · 342. A lone
writer's acknowledgement went from 1.9 · 2.0 · 2.0 times a bare sync to 2.1 · 2.3 · 2.3, and the cause was not looked for.

## Huge pages

A batch was sealed in 44 ms at p99, though its own sync took 12. The main thread spent 3.4% of a core in page faults, and a
trace showed 1.3 huge pages a second as the heap grew. On a virtual machine that returns free memory to its host, the first
touch of one took 8 ms, and that of a small page under 1 ms. A node now turns them off.

| At 1,000 a second on 30 machines | Acknowledgement p99, ms | Sealed p99, ms |
| --- | --- | --- |
| huge pages | 45.8 · 35.1 | 28 · 23 |
| the same, and the allocator gives nothing back | 44.5 · 38.9 | 26 · 24 |
| none | 35.3 · 32.4 | 23 · 22 |

The hosts grew calmer during the series, so the gain is likely but not established. It is not the whole tail.

## Look-ups give way

Slow look-ups run at nice 5, and another thread hands their answers to the node. With one node held to one core, beside two
recursive listings, acknowledgement p99 of nine nodes was 14.2 · 13.4 · 13.1 ms against 15.4 · 14.1 · 14.0.

## A node with cores to spare

At 60,000 writes a second on a RAM disk, 0.3.0 waited 8, 48 and 76 ms for batches, shipments and rounds, with two thirds of
the machine idle. Above 50 MB a second the gaps now shrink again, to 2, 13 and 21 ms. Runs of 8 s, with a noisy host:

| Gaps | Acknowledgement p50, ms | Visibility p50, ms | Writes per server CPU-second |
| --- | --- | --- | --- |
| as before | 9.0 · 11.1 · 8.6 | 198 · 215 · 214 | 5,600 · 5,200 · 6,800 |
| shrinking (chosen) | 5.6 · 5.4 · 3.9 | 129 · 119 · 115 | 4,100 · 4,200 · 4,200 |

Visibility p99 comes from the first seconds. A stream's window starts at 1 MiB, and a full one counted as a late link. So the
bulk lanes were rationed to nothing, while most writers were moved into them. A window that is only opening no longer counts.
In two quiet runs p99 went from 2,736 · 2,884 ms to 578 · 590, and from the third second on it was 140 to 170.

That was not enough: once one run was overdue, the whole link counted as thin for 10 s, and every full window as late.
Now a stream is late only while its own runs are overdue.

At 60,000 a second on a quiet machine, the WAN's relay was stopped for 0.5 s. Each cell is the worst second's visibility p99
after the stop, and then the next second's, in ms. About 720 is the least possible.

| Variant | Three runs | Kept |
| --- | --- | --- |
| as before | 1,310, 1,114 · 1,015, 344 · 950, 278 | |
| no rationing at all | 753, 180 · 688, 172 · 688, 172 | no: it is what protects light writers on a thin link |
| only a stream's own overdue runs count | 884, 245 · 753, 155 · 884, 196 | **yes** |
| that, and rationing only if half of the busy nodes are late | 688, 155 · 720, 155 · 851, 172 | no: within the noise |
| those, and a window that triples each round trip | 655, 139 · 622, 163 · 655, 172 | no: not tried on thin links. It also takes a step's first second from about 390 to 345 |

In the simulation, a first window of 4 MiB made some runs worse, and a bolder intake changed nothing.

**Two guesses were wrong.**

- We took p99s of 0.6 to 4.4 s in runs of 12 s for a fault of steady shipping. Those runs began 0.2 s after a new cluster first served.
  A second later, the same build gave 261 · 260 · 266 ms at 18,000 a second and 366 · 331 · 339 at 60,000. Why its lanes are slow to
  start is not known; 0.3.0's are not.
- We took rationing for the cause of the long tail on 300 machines. On 150 two-core machines at 1,500 a second each, for 20 s,
  visibility p99 was 3.3 · 3.1 s as before, 3.9 · 2.3 with the kept change, and 3.7 · 1.8 with the rule about half of the nodes.
  Acknowledgement p99 was 125 to 202 ms in all. The busiest machines lost half a core or more to their hosts. The bare path was not run beside them.

## The price of not waiting

CPU of nodes and generator for a write, in µs, on one quiet 32-core machine with a RAM disk: three runs of 12 s each, in turn, at `b056710`.

| Writes a second | 0.3.0 | Now | Acknowledgement p50, ms: 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| 5,000 | 1,011 · 937 · 952 | 1,157 · 1,245 · 1,019 | 2.9 · 2.8 · 2.7 | 1.9 · 2.1 · 1.8 |
| 18,000 | 267 · 266 · 250 | 302 · 248 · 234 | 8.3 · 8.3 · 8.3 | 7.4 · 7.0 · 7.0 |
| 60,000 | 211 · 243 · 202 | 313 · 310 · 309 | 10.0 · 10.4 · 9.8 | 4.3 · 3.9 · 4.3 |

At 18,000 both builds have the same gaps, and cost the same. At the other rates a node with spare cores no longer naps or waits, and
pays 22% and 47% for it.

At `26ee76c`, 18,000 a second cost 426 · 327 · 276 µs against 0.3.0's 416 · 316 · 289, while the host held both back.
