# A site has one present

## The problem

Each interface had its own idea of what had already happened. A mount asked a name's voters, which know only what mounts and claims have told them. S3, fsspec and new sessions asked for the
published cut, which lacks what is only acknowledged. Conditions took a read barrier, which waits for all that anyone has written. So a mount's closed append was
[void](bugs/mount/a_mounts_append_outlasts_a_delete_or_put_that_had_returned.md) in 95 to 100 tries of 100 after a `put` that had returned.

## The options

| Option | Result |
| --- | --- |
| Plain writes tell the name's voters | Not built. It adds a round trip to each write of the peak. |
| A read barrier for every open | It was the rule for exclusive creation. It waits until the mount's own previous file is published: 2.0 of the 5.0 ms for a file of `tar`, and up to 120 ms at a large, busy site. Each call asks every node. |
| Ask every node about the name, for each call | A prototype took `untar` from 9.5 to 5.2 s, and a file beside 3,000 writes a second from 8.2 to 2.9 ms. It forgot names by a timer, and knew nothing of restarts. At 170 nodes each open would cost 340 messages. |
| The same through one agent, for all callers at the time | Chosen. |

## The design

A node keeps a hash for each path that it has acknowledged a write to, and for the directories above, until its own published cut has that write. Its answer names that cut, so what it has
forgotten is covered. A home node has one question under way, and an agent joins those of all homes, at the pace of [probes](cuts-on-demand.md). The caller waits for a later cut only if another session's write is found.

A process can speak only for its own lanes. So each answer also lists the copies that the node holds of the site's other lanes beyond its cut. If one of those has no author among the answers,
as just after a death or a restart, the callers share a lenient read barrier. That makes the question exactly as strong as the barrier, and a node that has long been dead costs nothing.

## Readers

S3 and fsspec ask about the names that they read, in place of their probe. A link's target may be anywhere, so a `stat` of the name goes beside the question, and a link leads to one about the whole container.
A session's first view waits for that too, at its node, so a plain writer never asks. Asking about the container for every read was not built: beside any other writer, each read would wait for a cut.

## Mounts

A mount goes on asking voters, or nobody under a lease, so the other writers tell those. A command's or fsspec's session keeps the names that it changes, three at most for each directory, and tells them beside its publication.
With more than two in a directory, one notice drops all its names. One lease for the whole container would have needed no names. But every S3 put would then have waited for every mount, and ended all leases.

## One process

The sessions that one client file has opened on a container share their marks, positions and time, as a forked child inherits them. So a read waits for no cut. A new session takes nothing from before it
opened: its first view has that, and after a loss it must be able to start over. Sessions with other credentials stay apart, since a revoked user's withheld write would stop their reads.

## Costs

Three nodes on one machine with a load of about 100 on 32 cores, development builds with assertions, three runs of each in turn. The noise is larger than most differences. Reads are of 4 KiB, and are medians of 151.

| | Before | After |
| --- | --- | --- |
| `untar` of 400 files, s | 8.0, 10.0, 8.4 | 7.8, 7.0, 9.0 |
| A mount's `O_CREAT`, write and close, ms | 12, 16, 15 | 17, 14, 18 |
| S3's get, ms | 16, 7, 12 | 13, 9, 14 |
| fsspec's `cat_file`, ms | 2.1, 1.1, 0.7 | 3.4, 2.3, 4.0 |
| The same beside a plain writer of another name, ms | 7.6, 1.3, 2.6 | 6.2, 3.8, 5.4 |
| fsspec's `ls`, ms | 9, 7, 7 | 10, 4, 7 |

Those reads made a `stat` of every step of the name, which no fast path serves. They now make one of the name alone, and that was not timed. A read takes as many round trips as before, with the question in place of the probe, and one more request beside it.

## Wrong guesses

- A node would need a barrier at its start, and then say that it knows all. That misses a node which is listed as down and still acknowledges beside a partner. The copies cover both.
- Any copy of such a lane would have to count. But a tail that lies on one disk may never be sealed, and in a simulated restore every new session's read waited for it. Now it counts only while a node is silent or has just started.
- A session's write could depend on its siblings' writes. Then one whose node was cut off from the cutter held back those of 29 others. Only reads follow them now.
- A first view could leave all time-outs to its reads. At a node with two dead links no barrier ends, and even a plain writer's `publish` hung there. That asks nobody now, and a reader moves on after 3 s.
- Each question would need a probe beside it, for other sites' writes that some node has shown. The answers' cuts say the same.
- A write can be forgotten once the cut passes its offset. Its log may still be held back for the session's earlier writes in another lane, so it stays unless that log may wait for another site.

## What it does not cover

- A write that two silent machines hold, as with every lenient barrier.
- An early session's write that waits for another site.
- A mount's lease on a directory that `restore` brings into being. The mount finds that within milliseconds.
- What a link in an S3 or fsspec listing leads to, if that lies outside the listed directory.
- A mount that may not trace its caller answers an open without `O_CREAT` from its lease. It can then give `ENOENT` for a file that a plain write has just made. Nothing is lost.
