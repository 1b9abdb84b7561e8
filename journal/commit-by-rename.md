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

**The aim of 3 is missed.** A commit is two writes, a layout and two stats, and the first read after a put waits for the index to be
fed. With 96 sessions the processor is the limit, and a put is the cheapest of those requests. The whole cut also goes to the client and
back as the rename's claim. Doing the rename in the home node would save those trips. It was not tried, since a rename that is sent again
after a failover must name the same bytes.

## What went wrong
A change in several parts may follow nothing that is unacknowledged, which the old wait had ensured by the way. Without it a large
rename beside any other write panicked, and the history checker found that. Such a rename now shuts the gate and waits, after it has read.
