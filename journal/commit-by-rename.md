# A file's rename reads once, from two shards

## The problem
Workflows commit by writing a temporary file and renaming it. That cost 4 to 7 puts, and 15 to 21 for the threads of one session.
A rename stopped all of its session's writes, waited for every one that was under way, fixed a view, and then listed both paths at all
shards. Python first looked both names up.

## Changes
One site of three nodes and a development build, on a busy machine; one run each. Figures are a put and a rename, in puts.

| | one writer | 96 sessions | 16 threads |
| --- | --- | --- | --- |
| Only writes to the two paths wait; one read fixes the view and gives the layout; no listing unless a stat finds a directory | 5.1 | 4.8 | 5.1 |
| Also no look first, if the new name is in the same directory | 3.4 | 5.1 | 4.4 |

The three parts of the first row were not timed apart. The load was three times as high for it as for the second.

Two more changes, by `plait bench table DIR --seconds 9 commit`, which uses the Rust client. A development build with its data in memory, at a
load average of 60 on 32 cores; three runs of each, in turn.

| | one writer | 96 sessions | 16 threads |
| --- | --- | --- | --- |
| Before | 4.4 · 3.8 · 4.1 | 4.3 · 3.9 · 4.1 | 2.3 · 2.0 · 2.3 |
| A short layout is read on the spot, not by a slow thread | 3.1 · 3.6 · 3.6 | 4.4 · 4.3 · 3.6 | 2.6 · 2.3 · 2.7 |
| Also one call with two questions, not two calls with three | 2.9 · 3.2 · 3.2 | 3.7 · 3.6 · 3.5 | 1.8 · 2.3 · 2.4 |

Both together, through Python, with release builds on an otherwise idle 32-core AMD EPYC virtual machine and the data in memory:

| | one writer | 96 sessions | 16 threads |
| --- | --- | --- | --- |
| Before (`0fe2b1b`) | 3.6 · 3.3 · 3.6 | 3.4 · 3.5 · 3.4 | 3.5 · 3.7 · 3.5 |
| After (`7728e58`) | 3.4 · 3.2 · 3.0 | 2.7 · 2.8 · 2.8 | 2.7 · 2.8 · 2.8 |

**The aim of 3 is missed for one writer, and on a busy machine.** A commit is two writes and a read, so it is met only where that read costs no more than a put. The read waits
for two shards to be fed, and unlike puts, different sessions' reads share no message, since each has its own view. The whole cut also goes
to the client and back as the rename's claim. These were not tried:

| Design | Why not |
| --- | --- |
| The home node renames | A rename that is sent again after a failover must name the same bytes. |
| The session remembers where its put went, and reads nothing | It could put a file over a directory, or miss another's append. |
| Ask about the target without the session's unpublished writes, where its lane has none for that path | Under load every shard is fed for each batch anyway. |

## The hand-off with `--workflow`
Nine nodes and 600 writers for 8 s, with the same build and a load average of 60 to 85. No run had an error or a wrong byte.

| Load | Acknowledgement p50; p99, ms | Visibility p99, ms | Writes per server CPU-second |
| --- | --- | --- | --- |
| Plain, 6,000/s | 5.6 · 6.5; 28 · 24 | 144 · 295 | 1,000 · 1,014 |
| Workflow, 3,000/s | 20 · 25; 54 · 69 | 350 · 344 | 459 · 496 |
| Workflow, 6,000/s | 45; 135 | 412 | 918 |

The put and the rename are timed together against the 25 ms of one acknowledgement, and each waits for its own batch, so there it misses.
On the idle machine, with its disk, 9,000 a second is about half of 0.3.0's plain fresh rate:

| | Acknowledgement p99, ms | Visibility p99, ms | Writes per server CPU-second |
| --- | --- | --- | --- |
| Before | 17 · 20 · 18 | 598 · 598 · 524 | 854 · 833 · 849 |
| After | 20 · 19 · 21 | 532 · 504 · 594 | 960 · 1,085 · 959 |

Both latencies are within their limits, but runs of 6 s that verify a tenth of the bytes do not count as fresh. It has not run on many machines.

## What went wrong
A change in several parts may follow nothing that is unacknowledged, which the old wait had ensured by the way. Without it a large
rename beside any other write panicked, and the history checker found that. Such a rename now shuts the gate and waits, after it has read.

The simulation's oracle knew a rename by its first read, so the new call failed it at every rename. It had not been run before that change went in.
