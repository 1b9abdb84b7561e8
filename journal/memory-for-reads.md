# A node's reads share one budget

## The problem
Each connection could have 128 reads of 4 MiB under way, and nothing bounded their sum. 480 sessions that each asked for 1,024 files of
16 KiB took a node to 1,033 MiB, and another container's call took 2.4 s. A read also ran to its end after its caller had gone.

## Options
Only the last was built.

| Design | Why not |
| --- | --- |
| Refuse reads past a limit | The session moves to another node, which is as full. |
| Stop reading from connections | Pings and cancellations wait too, so sessions leave, and a light user stops with the rest. |
| Charge each get its largest reply at the start | Most gets name no length, so two dozen small ones would fill the budget. |
| **Charge when the index has said how large it is, until the reply is sent** | Chosen. |

Calls about many paths hold their answers while they wait for bytes, so they have a second budget. With one, they could fill it and
all wait. A connection may always have one block and its reply, so small reads never queue. A stopped process would keep its share, so
one that takes nothing for a second while others wait is cut off, and asks again when it wakes.

At the replicas, a question for pages is about one container. Containers take turns on the slow threads, and the last is kept for one that
has none. That contains the queries that are still not cut into steps: the first fold of a long file, the first mtime of a large
directory, and the first flat listing above many deleted names.

## Figures
The largest node of three, in MiB. A development build on a busy 32-core machine, one run each; all but the first are `tests/test_crowds.py`.

| Crowd | Before | After |
| --- | --- | --- |
| 480 sessions, 1,024 files of 16 KiB each, for 15 s | 1,033 | 336 |
| Another container's slowest call beside them | 2.42 s | 0.14 s |
| 300 sessions stream 16 MiB each | 812 | 245 |
| The same, of a hole | 895 | 215 |
| 320 streams whose processes are stopped | 804 | 202 |
| 4,000 listings at once | | 100 |
| 300 sessions put 4 MiB each | | 166 |

## What went wrong
The charge was first released when the reply was made. A read of a hole needs no disk, so the whole queue ran in one step, before the owner
had counted any reply: 875 MiB. It now lasts until the owner takes the outputs.

## What it leaves
Memory still grows with the number of connections: their buffers, the assured share, and a watch's first page at each cut while that is short or still with the index. Writes
are bounded for each lane and connection, not by this budget.
