# A hand-off needs no token

## The problem

No scheduler carries tokens. Through Slurm, with a standing mount at each site and a link of 50 Mbit/s, Snakemake counted 662,433 of a finished file's 3,300,000 reads and exited 0.
At 100 and 200 Mbit/s the same step was right in four runs, so a trial on a fast link hides it. Each engine needed wrapper scripts to pass tokens, and a killed job had none to pass.

No promise was broken: a prefix is a valid view, and followers need it. But nothing told a prefix from a whole file.

## Telling an unfinished file

These were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Hide a file until it is closed | Followers must see partial output, and a killed writer's bytes would never show. |
| Ask about every file that a mount wrote elsewhere | A round trip for each whole file. |
| Ask only if the last write is recent | A slow writer pauses for longer than any limit, and a backlog makes old writes the newest. |
| Count a file as closed at FUSE's `flush` | A shell closes one descriptor of `> out` before the command has written anything. Only `release` is the last close. |
| One record at the open, and one at the close | A concurrent put or delete can sort between the first and the writes, and hide it. |
| **A mark on each write through an open file, and a record at the last close** | It needs no state at the writer that a crash could lose, and older records read as whole. |

The mark is one byte. The closing is a change of attributes by path, as a relisting is, so it is never void and makes no late file. Watches, history and `plait lost` pass over it.

Nobody waits for a closing. Sent at once, it would take a sync of its own just when the next file's creation needs the disk. So it leaves with the session's next write, or after 20 ms, and a
writer who opens the file again by then cancels it. It names no lock, since it changes nothing that a lock guards.

A rename puts the file anew. If the mount is writing any file that it moves, the rename's records are marked, and the files that are not open get closings.

## The question

A reader asks about its files, not about the site. Otherwise `cat` of a job's progress log would wait behind another job's 100 GB. The writer's site runs a read barrier, looks the files up, and answers with
the positions that decided them. That also covers a rename or a delete since. The barrier is lenient, so two dead machines of a large site do not turn every such read into a prefix.
`catch-up` has the strict barrier of `plait token`, and gets the site's own lanes.

A call may share only a question that leaves after it came. With one question in flight and one waiting, a call would take up to two round trips. So questions leave every 10 ms, or every round of a busy site, however many are in flight.
In the simulation 3,000 calls within 100 ms at three nodes made at most 36 questions. Sharing across nodes, through the cutter, would add a hop and a failure; it may pay at hundreds of nodes.

A repeated question also goes to a random node there, through a node of this site, and through each third site. So it gets through whenever the data can.

A read that finds more has arrived starts its whole call over, since a copy of a tree must come from one cut. If the file has not changed, as after a killed writer, it goes on. After two restarts the call asks about all files at once.

## Standing mounts

A mount may repeat answers for 0.6 s after its watch was last heard, and a node may read at a cut for 0.8 s.

| Option | Cost |
| --- | --- |
| Wait those times out | 1.7 s whenever anything has arrived. |
| A lease on the whole container, which `catch-up` recalls | A recalled lease is refused for about 2 s, so a prolog on each job would end all caching. It also needs the right to write, and misses mounts without leases. |
| **Ask each node whether its watchers have passed the cut** | One exchange in the site. A mount asks for its next difference only after it has dropped the last. |

The first is still the bound, for a node or a mount that is silent.

## A killed job

Its engine heard "failed" before the half output had arrived, removed nothing, and later took that for done. `--failure-token-file` is a file of its own, so that scripts which take the token file for success stay right.
A job whose machine dies leaves no token, so the example then catches up.

## What it costs

Debug builds on a dev cluster, on a machine with a load of 60 to 130, so the counts say more than the times.

| | Before | After |
| --- | ---: | ---: |
| Operations to unpack 600 files of 8 KB in a mount | 2,414 | 3,013 |
| Syncs for that, with a timer that sent all closings every 20 ms | 2,750 to 2,936 | 3,016 to 3,188 |
| The same, once each closing got its full 20 ms | 2,844 and 2,932 | 2,636 and 2,656 |

Over a round trip of 40 ms, the median `catch_up` took 47 ms on an idle link, and 60 ms just after a put and with a standing mount. Waiting for that put's token took 26 ms, since it needs no question.

## Wrong guesses

- fsspec's recursive `get` was taken to be repeatable. Its first attempt made the target directory, so the second copied into that. A call now remembers what its target was.
- A mount was taken to trust its watch for 0.6 s after the node's answer. It counted from when it [read that answer](bugs/views/a_woken_mount_trusted_an_old_answer_of_its_watch.md).
