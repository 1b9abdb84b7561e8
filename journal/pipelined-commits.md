# A commit by rename in a pipeline

## The problem
With `--workflow` each create is a put and a rename. At 1,500 writes a second on each four-core machine, acknowledgements were
[seconds late](trips.md#the-hand-off-with---workflow), and on 102 machines some writers failed. **That load is still not fresh.** The failures
[have ended](bugs/renames/a_rename_that_loses_its_claim_keeps_its_place_before_the_writes_that_follow_it.md).

## What a commit cost, and what it needs
These are counts from the code, for a file four directories down, at a site so large that no two questions share a message.
*L* is a question to panels, *R* a read of the index, and *W* a seal.

| | Before | Now | Least while a panel votes on each commit |
| --- | --- | --- | --- |
| Steps, one after another | W, R, L, W, W, L | L+R, W, W, L | L+R, W, L |
| Of those, before an append can follow | W, R | L+R | L+R |
| Messages about names and read leases | 70 | 20 | 12, with a bare majority |
| About the directories above | 80 | 60 | 0 |
| Whole cuts between client and node | 2 | 0 | 0 |

The busiest writer makes 225 appends a second to a file that it has just renamed. So the second row must take under 4 ms, or it falls behind for good.

## Changes
- **A rename of the session's own put does not wait for it** (`0ae87820`). It names the put by its time, and the home node fills in the block. Acknowledgements now
  carry each short put's block, so after a failover the session fills it in. Beside its claim it only stats both names. Anything unusual takes the old way.
- **One panel for a directory** (`795a135f`): its names, its tree and its read leases. Every change there already asked the last two, so no panel has become a hot spot that was not one.
  Names at the top keep a panel each.
- **Shares of crowded directories were kept for a second** (`f00bb15c`), once 25 sessions had changed names below one in 5 s. Otherwise the top directory's five nodes hear of every commit at the site.
  **That is taken out again.** A script that ended without closing its session left its share behind, and the next rename of the directory waited 10 s. Whatever keeps a share must outlive
  programs, as their home node would. All figures below were measured with it.
- **No check between a young claim and its rename** (the same commit). That was [tried before](trips.md#not-done), and let two renames succeed. The check only narrowed that window, and the renamer now
  [looks afterwards](bugs/renames/a_rename_that_is_held_up_past_its_claim_succeeds_only_if_nobody_came_between.md).

## What they gained
Release builds without LTO on one 32-core virtual machine: nine nodes with their data in memory, 108 writers, 13,500 writes a second for 8 s, three runs in turn.
The changes were not timed apart. At a site of three all panels are the same nodes, so the second cannot show there. The host took 1.5 and 2.1 cores from the first and last new runs.

| | Before | After | Plain load |
| --- | --- | --- | --- |
| Acknowledgement p50, ms | 38, 36, 36 | 26, 20, 27 | 4.4 to 4.8 |
| p99 | 5,964, 5,800, 6,095 | 2,753, 1,188, 2,163 | 8.8 to 9.3 |
| Servers' CPU, s | 125, 117, 115 | 115, 117, 113 | |

On 30 four-core machines at 1,500 a second each, for 25 s, p50 was 73 ms and p99 12.3 s, with no error. A write took 766 µs of a node and 371 of its writer. The plain load at 3,000 had 9 and 40 ms
there, with 183 and 117 µs. On one node the main thread took 0.6 cores, and the emulated network 0.5 more. A seal took 12 ms in place of 5.

I had expected processor time to halve. The profile is flat: no function has 3% of the machine. The cost is in waking up for small messages, and questions that went to the same node at the
same moment had already shared those.

## What is left
The generator is meant to send each write when it is due, but it stood still while an append waited for its file's rename. Now only that append waits (`a63c379d`). Each write is still timed
from when it was due. `02f4d7bf` then took parts of a commit away, to see what they cost. The same 30 machines, one run of 15 s each; the first row is the run of 25 s above.

| | p50, ms | p99, s | Node, µs a write | Writer |
| --- | ---: | ---: | ---: | ---: |
| Before the generator's change | 73 | 12.3 | 766 | 371 |
| After it | 81 | 4.1 | 718 | 365 |
| Questions to panels leave every 2 ms | 72 | 3.5 | 731 | 371 |
| Panels of three (weaker) | 71 | 4.5 | 691 | 372 |
| No panel but the home node, and one seal (unsafe) | 23 | 3.5 | 645 | 389 |
| Nothing taken away, at 750 a second | 34 | 0.21 | 1,264 | 515 |

A backlog grew in all of them, so p99 grows with a run's length, and the first two rows differ by less than they seem to. Pacing and smaller panels gain too little to tell from noise.

**Locks are not the main cost.** That was my wrong guess. Without any message to a panel the median is right, but a write still takes 3.5 times a plain one's processor time, and at half the rate a node
is nearly as busy. I have not separated the rest. The suspects:

- A connection that makes calls is read at once, and not once for each batch. Each commit wakes the node and its writer three times or more.
- The stat includes the session's unpublished writes. So it feeds both replicas of two shards at once, in many tiny parts. A session that knew none of those writes to touch its two names could do without.
- A tenth of the writers wait for a get before each create, and fall behind once that takes over 10 ms. That may be the whole p99.

[A later attempt](packets-of-a-commit.md) removed the second suspect and most packets, and gained 7%.

## Not built

| Idea | Why not |
| --- | --- |
| Send the bytes again with the rename | It borrows nothing, but doubles what is stored and shipped. |
| Join a put that has not left yet with its rename | Only a caller that starts both in one breath gains. A mount and Python do not. |
| One seal for a rename in its put's batch | It would state no claim. If the session then fails over and only the put is stored again, the first copy can return after the floor has passed, and would not count as late. |
| A directory's mover asks every panel, and sharers only their own | It ends all hot spots, but three adjacent dead nodes would stop every directory's rename, and recovery goes by one panel for each lock. |
| Stamp the rename before its grant, so that nothing waits behind it | A stamp that turns out too low must be raised, with the keys of all later writes, which callers already have. |
| A node leases the right to commit in a directory, and other claims recall that | No message for a commit but the stat. The release also announces the rename to mounts, so look-ups would have to recall it too. By the table above, it is not enough alone. |
