# Shipping without a tail

## The problem
At 3,000 writes a second a lane carries 11.5 MB/s to each other site, and 21 MB/s if its node has one of the busiest writers. On separate machines
most seconds had a visibility p99 of 0.4 s, and every few seconds one had 1 to 2 s. The roofline is 75 ms of flight, a round to feed the index and one to publish: about 0.33 s.

## Congestion control
One TCP connection over an emulated path of 150 ms with 60,000-byte packets, given 11.5 MB/s in a message every 20 ms. Each cell is one run of 34 s, and gives
the messages' p99 and worst delay in ms, without the first 3 s. The least possible is 75.

| | No loss | 0.1% | 1% |
| --- | --- | --- | --- |
| BBR | 369, 469 | 314, 468 | 582, 704 |
| CUBIC | 82, 85 | 902, 955 | 22,752, 22,993 |
| BBR, restarted every 8 s | 82, 86 | 186, 246 | 247, 407 |
| **BBR, restarted every 2 s** | 81, 85 | 226, 247 | 247, 418 |

Every 10 s BBR sends four packets for each round trip, to time the path. Switching a socket to another algorithm and back restarts that clock and keeps the window. It also returns to start-up,
which paces at three times the rate, so a stall is made up quickly. That is why the shorter period was chosen. A socket with unsent bytes is left alone: its link may be full,
and there the probe and the steady state are right.

Not built: CUBIC until the first loss, which keeps the spike on any lossy path, and rotating over four connections, which must guess when each will probe.

## One connection carries 20 MB/s
At 21 MB/s every row above fell seconds behind. Linux buffers at most 4 MiB for a connection. A lane used to take a second connection only once it queued, and then waited for that one's handshakes.
It now opens the next one early, and uses it from 1.5 MB in flight on each.

The first try chose the connection that would be through *this run* soonest. A new one has no rate, so it never got a run of a megabyte, and a simulated lane stayed at 6 MB/s.

## Who is a hog
A writer above 2 MiB/s moved to the bulk lane. That is 480 writes of 4 KiB, and the busiest 1% of writers make a tenth of all writes, so the lowest class set the p99. An
ordinary writer moved too after any stall of 0.4 s, onto connections that were cold.

| Option | |
| --- | --- |
| Small writes never move | A hog of small files would fill the shared lane of a thin link before anyone knew that it was thin. |
| **Their allowance follows what the links are seen to carry** | A new busy writer starts in the bulk lane, and returns once that has kept up for a second or two. |

## One late node
A late shared lane rationed the bulk lanes of its whole site. If each node is late 3% of the time, some node of 100 is late 95% of the time. A node now rations itself, and the site does so
only if a third of its users or traffic are late. A site of three behaves as before.

A lane that was behind could also stay so for good. Its rate fell below its author's once the index waited 170 ms, or the node's ticks came 66 ms apart, while fresh lanes passed freely. It now gets at least 1.25 times its author's rate whenever they pass.

## All of that together
On 15 four-core machines at 3,000 writes a second each, one run each, on hosts that differed in load. The changes were not run singly there.

| Visibility p99 and worst, ms | No loss | 0.1% on the longest path | 1% |
| --- | --- | --- | --- |
| 0.8.0 | 709, 1,614 | 827, 1,663 | 1,376, 2,015 |
| these changes | 528, 717 | 979, 1,761, on far busier hosts | 983, 1,761 |

Without loss no second after the first two passed 0.5 s. With 1%, none after the first six passed 0.73 s.

The brakes hold. These ran side by side on one 32-core machine, with windows of 10 s, `c09c6f9c` and `5cdda18e` in turn. All are p99 in ms.

| | Before | After |
| --- | --- | --- |
| Acknowledgement, offered 200,000 a second | 2,130 · 1,188 · 2,056 | 1,802 · 1,696 · 1,253 |
| Visibility in that run | 7,766 · 3,113 · 3,080 | 3,146 · 2,916 · 2,540 |
| Visibility beside a hog | 272 · 162 · 303 | 424 · 289 · 197 |
| beside six | 1,655 · 1,589 · 1,466 | 1,360 · 1,376 · 1,581 |
| with a lane throttled | 221 · 168 · 216 | 207 · 189 · 270 |
| with a node paused 95% of the time | 635 · 676 · 647 | 655 · 573 · 627 |
| Light writers beside a burst on a thin link | 489 · 250 · 406 | 426 · 168 · 326 |
| on a capped one | 105 · 204 · 100 | 248 · 243 · 163 |

## The first second
A new load's first writes took 0.7 s, and under loss the backlog lasted for five. The guess was slow start. `ss` showed a connection that had waited 276 ms for the *receiver's* window,
though its buffer was 8 MiB. A connection offers its listener's 64 KiB until large packets come. The listener now has a larger buffer, which took the single connection's
worst early delay from 458 to 239 ms. Twice as much gained nothing.

A second guess was the stream's own window, which follows an average over half a second, and shrinks for ten after one late run. `5f9b9b2a` opened it by the latest round
trip, and told a lost packet from a queue. Two sites of three nodes ran over real TCP with 150 ms, on an idle machine. The figures are the worst second's visibility p99 in ms,
among the first two seconds of a load.

| | Before | **The listener's window** | And `5f9b9b2a` |
| --- | --- | --- | --- |
| 11.5 MB/s a lane, 0.1% loss | 688 · 590 · 786 | 360 · 377 · 344 | 377 · 410 · 295 |
| 1% loss | 983 · 1,311 · 950 | 492 · 426 · 475 | 819 · 754 · 393 |
| 21 MB/s, 1% loss | 1,442 · 1,507 · 1,901 | not run | 1,180 · 1,049 · 1,638 |
| p99 of a whole run beside six hogs, on an emulated thin link | 1,630 · 1,548 · 1,745 | not run | 1,671 · 4,489 · 2,114 |

It gained nothing, so it was removed. The last row may not be its fault: the emulated link had got the wider window too, and no longer has it. A lane that jumps from nothing to 21 MB/s under 1% loss is probably still late for two or three seconds.
