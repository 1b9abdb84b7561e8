# A repair's window follows the queues that it causes

## The problem

While a wiped node was refilled, the p99 of puts and gets went from 5 ms to between 140 and 250. No one function stood out
in a profile: the time was spent in queues. Four lanes each had a credit of up to 64 MiB. Shared lanes travelled on the
connection that acknowledgements wait on, which the sender serves on its main thread, and all of it went straight to the disk.

## Options

The row `slowest` without its compaction, on a real disk and six cores of a machine with a load average near 85. Each figure is the
p99 of one repair, in ms. Calm puts had 10 to 15.

| Build | Puts | Gets |
| --- | --- | --- |
| unpaced | 166 · 142 · 88 · 23 | 137 · 157 · 96 · 19 |
| on the bulk connection | 440 · 71 · 30 · 27 | 362 · 55 · 9 · 34 |
| and a fixed window of 1 MiB, which took about twice as long | 26 · 31 · 84 · 23 | 17 · 23 · 29 · 18 |
| the bulk connection, and a window that follows its wait (chosen) | 28 · 26 · 30 · 18 | 20 · 11 · 22 · 18 |
| and connections yield their thread after each large message | 46 · 28 · 33 · 18 | 34 · 26 · 27 · 15 |

The window uses the timer and the gain that [pace a backlog](catching-up.md). The backlog's rate itself was rejected on paper: it is
spent once a tick, which is a burst of 10 MB at the speed of a local repair, and it times only the receiver's disks.

## What failed

These are from the simulation.

- **The quickest run ratchets upward.** Each new lane took the others' queue for the least wait, and the least wait is forgotten
  over 30 s. In a repair of 70 s at 20 MB/s, writers waited 0.7 s at first and 2.5 s later. The queues are now emptied every 10 s and for each new lane.
- **A source read a megabyte whatever the credit**, so four lanes still held writers for 0.8 s there. Reading only the credit made that 0.2 s.
- **Bytes that had come ahead of their credit were timed**, and seemed so quick that the window collapsed. A disk with syncs of 30 ms
  took 2.4 s instead of 1.1.

## The cost

| On the same loaded machine | Unpaced | Paced |
| --- | --- | --- |
| The whole row, in turns: put p99, ms | 434 · 224 · 85 | 36 · 47 · 26 |
| get p99, ms | 262 · 171 · 35 | 30 · 24 · 21 |
| the repair's length, s | 2.9 · 2.0 · 2.3 | 3.6 · 3.1 · 3.3 |
| An idle site, 1.3 to 1.8 GiB of 200 KiB files: median of six, s a GiB | 1.6 | 1.8 |

With the same 10 ms at an idle site, the last row was 1.5 against 2.2, so a site without writers now allows four times that.
The first three rows are from before this change.
