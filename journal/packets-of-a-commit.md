# A commit by rename costs packets

## The problem
With `--workflow` a write took [four times a plain one's processor time](pipelined-commits.md), and a node was nearly as busy at half the rate. No profile had a peak. So I counted.

**None of these changes is in the product.** They cut the packets to a third, but [on separate machines](#on-separate-machines) that saved only 7% of a node's processor time.
`bf1bf59a` has the code, and "now" below means that commit.

## The method
Ten nodes of one site ran on a loaded 32-core machine, in a debug build with data in memory. A temporary patch counted messages, jobs and writes to sockets, and gave each node the pace of a busy four-core machine.
Twelve writers made 1,500 writes a second for 9 s, all through one node. So that node's messages share packets as they would on separate machines, at a tenth of the cost. The others are idler than they would be, and with one site nothing is shipped, and readers fetch no files.

| For each write | Plain | Workflow, before | Now |
| --- | ---: | ---: | ---: |
| Sends between nodes | 0.5 | 18.5 | 5.4 |
| Messages with questions to voters; as many have votes | 0 | 8.0 | 2.2 |
| Messages about read leases, both ways | 0 | 5.4 | 2.9 |
| Queries | under 0.1 | 0.69 | 0.33 |
| Feeds; jobs that apply them | under 0.1 | 0.34; 0.45 | under 0.1 |
| Batches written, on both disks | 0.19 | 0.74 | 0.73 |
| Sends to clients | 0.9 | 4.4 | 4.1 to 4.6 |
| Calls | under 0.1 | 11 | 11 |

That was 28,000 sends a second for one node's writers. A node sends whenever it runs out of work, so messages share a packet only once it falls behind. That is why its cost hardly follows the rate:
with 150 writes a second at each of 16 nodes, a write took 30 sends. On the 30 machines, the kernel and the emulated network had taken more time than Plait's own code.

**Wrong guesses.** With two sites, listings and watches were 0.07 calls for a write, and rounds' messages 0.55 against the plain load's 0.44. Busy polling is not among the costs in any profile that I read.

## What each change gained
Each row adds one change to those above it. Three runs, made in turn. Starred ones had a median of over 15 ms since the machine was swamped, which also merges packets. Only the counts are steady; the times follow the machine's other work.

| | Sends between nodes | Nodes' CPU, s | Acknowledgement p50, ms |
| --- | --- | --- | --- |
| Before | 11.1*, 16.2, 18.5 | 22*, 29, 24 | 17*, 12, 9 |
| a. Reads of other paths leave the session's writes out | 17.4, 16.8, 19.1 | 24, 27, 21 | 9, 10, 7 |
| b. The home node keeps shares | 14.7, 15.4, 17.3 | 25, 23, 16 | 10, 8, 6 |
| c. Only a majority is asked at once | 12.5, 7.4*, 13.1 | 23, 17*, 14 | 9, 25*, 6 |
| v. Votes on a recall go with those on its release | 10.0, 6.1*, 11.0 | 24, 15*, 14 | 9, 30*, 6 |
| s. Busy sessions' claims leave together | 5.4, 4.9*, 5.4 | 22, 16*, 14 | 12, 24*, 14 |

The plain load took 3 s in one run.

**a.** A session that writes always has something unpublished. So each of its stats and gets fed both replicas at once, and waited behind all that they had yet to apply. It now remembers hashes of the paths that it has changed, and tells the node the last
write that can matter. If the cut has that, the index is asked at the cut alone. The answer is the same, which the simulation's oracle checks against the whole view. This saves no packet here. It is meant for the writers that get a file before each create:
they fall behind for good once a get takes 11 ms, and I take them to be the p99 of seconds. This set-up's index is too idle to show that.

**b.** Two thirds of the questions about locks were about the directories above. The client [once kept those shares](pipelined-commits.md#changes), and a script that exited left them behind. Now the client gives them up as before, and its node holds the release back, unanswered, for about 0.5 s from the grant.
Whichever of the two survives passes it on. So do a rest of 0.1 s, a voter's restart, and word from a session that wants to move the directory. Only connections that have asked for 32 shares without a rest get this.
The price: if a program and its node die together, renames wait 10 s for all the directories that it had used in that time, and not only for the last.

**c.** The other voters get the same questions with the node's next batches. The node's own vote does not count towards those asked at once, or its death would leave a hold with two votes of five. So sites of up to four nodes gain nothing, and a slow voter can cost up to 8 ms.

**s.** Once four connections keep changing names at a busy node, their questions and the stats beside them leave three times in each gap between batches. That costs a commit two waits of up to 2 ms, and more where timers are late. A lone mount, look-ups and locks on files never wait.
Here it saves little processor time, since a packet on one machine is cheap.

## Tried, and not chosen
`69338489` switches each change by its letter in the environment variable `WF`, for nodes and clients. The default is `abcvs`. It also has these, each run once or twice:

| Letter | Variant | Gain | Cost in p50 |
| --- | --- | --- | --- |
| d | Naps go on beside callers that ask again at once | A quarter fewer sends to clients | 2 ms, and 1 ms for each call of such a caller |
| f | One early batch in each gap, not three | Half the syncs | 1 to 3 ms |
| e | Only a rename's second batch closes early | A tenth fewer syncs | None seen; a program's lone put would wait for the beat |
| t | Claims leave twice in each gap | 4.6 sends for 5.5 | None seen; 1 ms by reckoning |

`z` forces b, c and s on at any load, for the simulation.

## On separate machines
`69338489` ran on 30 four-core machines at 1,500 writes a second each. Each row is one run of 15 s.

| Changes | Acknowledgement p50, ms | p99 | Node, µs a write | Writer | Mean time in the home node, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| None | 110 | 5,669 | 760 | 372 | 52 |
| `abcv` | 108 | 5,079 | 713 | 379 | 50 |
| `abcvs` | 94 | 4,948 | 710 | 387 | 42 |
| `abcvstfd` | 84 | 4,784 | 707 | 381 | 36 |
| The plain load, at 3,000 a second | 10 | 38 | 203 | 119 | 6.7 |

**So this page's title was a wrong guess too.** The load is as far from fresh as before. That gain does not pay for 800 lines, a change of the protocol and change b's wait of 10 s, so all of it was left out.

Even machines with over a core idle had a median of 50 to 80 ms. A seal took 14 ms in place of 5.5, and the read of a noticed file 45 in place of 13. Every step is slow, which suggests
a full main thread or a full emulated network. That has not been tested. The p99 of seconds comes from the writers that get a file before each create.
Only a design in which the commit of a session's own put costs about one plain write can be expected to meet the target. None has been built.

## One mount gains nothing
Sixteen processes committed 1,006 and 1,066 files a second before, and 973 and 1,060 after, at three nodes in the same build. A mount already keeps its shares, and its one connection already merges packets.
Its commit is three writes and 18 calls: eight about its two names, four looks, two recalls, two stats, a layout, and 0.7 for shares. Only fewer of those will help.

## What is left
- A commit is still 14 calls and about five wake-ups of its writer, whose processor time has not changed. One call for a whole claim and its stat, and one for its end, would make that two and three.
- A rename still takes two seals, so there are four times the plain load's syncs.
- Each name stays in five voters' B-trees for 5 s. `Table::vote` is 6% of the profile.
- L+R, W, W, L in series cannot have a p99 of 25 ms on machines where the plain load's one W has 33 to 49.
