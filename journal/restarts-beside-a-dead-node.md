# A restart beside a dead node

[Exclusions](dead-machines.md) have since replaced the notes that this page chose, and their tests.

D is a dead node, and R one that restarts. R was then [no witness](witnesses.md) until D was heard, so `plait flush`, `rmdir` and a directory's `mv` failed until an
operator vouched. The fear is one write: R and D acknowledged it together, it was never published, and R's disk has lost it.

## The argument that an exception is needed

Take two runs. In the first, R goes away and comes back. In the second, R and D are both running meanwhile, cut off from the rest. They acknowledge a write, D dies
again, and R comes back on a copy of its disk from before. The majority gets the same messages in both, and R has the same disk.

The last step is wrong for a backup of files. A copy has the same bytes, but not the same inode number and time of change, which only the kernel sets. So a file that has been
deleted cannot be brought back by `cp`, `tar` or `rsync`. The argument stands for a snapshot of the file system or the device, and for a process that ran on another directory.
The simulator has both runs: `a_backup_from_beside_a_dead_node_excuses_nothing`, and `an_excused_doubt_still_keeps_the_dead_node_from_removal`, in which the site is fooled.

## Options

Only the last was built.

| | Covers | Gives up |
| --- | --- | --- |
| 1. Trust a disk that says that it stopped cleanly | clean stops | Any cold backup says so. |
| 2. Nobody pairs with a dead node again before a majority has agreed | stops and crashes | D and one other machine cannot acknowledge in a split. |
| 3. As 2, for some seconds at a time | quick restarts | The pair waits that long in a split, and no reboot is covered. |
| 4. A node hands over before it stops | clean stops | A crash or a power cut still needs `vouch`. This was the plan at first. |
| 5. Trust any directory that is no copy | all restarts, also a node that is first absent after a power cut | One snapshot that goes back, or `rsync` in place, hides a write beside any dead node. |
| **6. A note on R's disk that no copy has** | stops, crashes and power cuts | See below. |

## Notes

1. When D is listed as down, each witness waits until all that it holds of D's lanes and its own is published. It then stores a note on D. That costs no message.
2. It erases the note, and syncs that, before it takes a copy from D or counts one that D has confirmed. So any two machines still acknowledge, one sync later.
3. A node's card lists its notes. If each node in doubt has one for every node of the silent machine, the cutter's node runs a roundup without that machine, and *excuses* their doubts.

An excused node is a witness for flushes, tokens, names and locks. Inventories still count its doubt, so `remove` and `retire` refuse as before, and no write is destroyed on the word of a note.

A note also says that the node's votes name no unpublished write of D's. So a voter that finds one answers look-ups beside two dead nodes, and does not wait a lease for D's votes.

Every node remembers the notes in each card, and one that a node in doubt seems to gain does not count. The roundup names the notes on which it relies, and needs every live node's
answer, which none gives that has seen one of them erased. That catches a snapshot from an earlier absence of D.

## What is left

A flush or a token can miss one write, which shows when D returns, if all of this happens:

- R's file system or device goes back to a snapshot that was taken while D was down, or R ran on another directory;
- R and D acknowledged that write after the snapshot, and it was not published;
- no node that is still running heard R in between.

These still need an operator, since the site really cannot tell: R gets an empty or older disk beside D; R is down when D dies, or stops within about half a second of it; and a node that does not come back from a power cut.

## No rule catches the rest

Three things are promised:

1. Any two machines acknowledge, from their start and in a split.
2. After R reboots beside D, `plait flush` succeeds with no operator.
3. That flush covers every acknowledged write, whichever disks have gone back.

Take two runs. In both, D is dead, and R's machine loses power with its disk in state S. In run A it stays off for a minute, and boots. In run B, R and D boot during that minute, cut off from all
other nodes and sites. A client writes, and by 1 they acknowledge. The client exits, both lose power, R's device goes back to S, and R boots at the same moment as in A.

From then on, every running process and every disk in reach is the same in both runs, to the bit. Only D's disk differs, and D is silent. By 2 the flush succeeds in A. So it succeeds in B, without the write, against 3.
This holds for any protocol, and no wait helps, since D may stay dead.

| Way out | Cost |
| --- | --- |
| Give up 1: D pairs with nobody until a majority has heard that it is back | Writes stop in a split, which the fifth promise forbids. |
| Give up 2 | The outage above, after each reboot, at any site that has a dead node. |
| Keep the note's erasure outside the disk, as in a TPM's counter | It needs hardware and privileges, and a virtual machine's snapshot has that counter too. |
| Keep it in the kernel's memory | It catches a rollback without a reboot, unless the node runs in a new container. It is lost in run B. Not built. |

So 3 gives way, and only for a snapshot, which takes a person's act. That person can tell the runs apart, by deleting the notes. The write stays on D, `remove` refuses to give D up, and the write shows when D returns.
`an_image_that_no_node_can_tell_from_a_restart_excuses_nothing` is run B.

## What cannot be known fails at once

Such calls waited for their time-out, and moved their session to another node every 3 s. Now a node refuses them once the silent nodes, and those in doubt, have been so for 10 s. With no such wait,
a restart of the whole site would fail calls whenever one node came up a second late. `plait health` makes one such call, so it fails from the same moment.
