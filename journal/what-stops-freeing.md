# What stopped freeing, and the checks that found it

The simulation had no check that room comes back. A quarter of the seeds now end by filling every site during a partition, deleting all
files and snapshots, and requiring that no disk has any data left. Of its first 825 runs, 38 failed.

| Cause | Remedy |
| --- | --- |
| A sweep that was asked at ease waited for a replica's rest of up to 40 s, though the disk had filled up since. | It is asked again in haste, and of both replicas. |
| A rename in several parts that was never finished stayed held back, and named its files' bytes for good. | See below. |
| One site was full, and another with room had renamed a file. The floor waited for that record, behind data that the full site would not take. I found it by reading. A script covers it; seeds fill only all sites at once. | The full site takes those batches without their data. Freeing without the record was the alternative: it loses an early session's rename whose bytes only the full site has. A backlog whose records alone exceed the last of the reserve still blocks. |
| Records in a range that was declared lost still name their blocks. | Left. A rename that read them just before the declaration may still be on its way, and nothing orders the two. The check leaves out those lanes. |

## Unfinished renames
A record that closes the change as abandoned was the first idea, but a dead node writes none. None is needed: a rename reads before it writes, so
once the floor has passed its first part, no node takes another. The cutter then holds that log back in the horizon, which had no use for held logs,
so no stored format changed. If an old disk brings the last part, the change is [late](late-records.md), and all thinned copies are checked again.

## A silent machine and a restart
The two may have acknowledged a rename that nobody else saw, and the restart may have been a restore. Then only the silent one has it.

| Design | Outcome |
| --- | --- |
| Stop until all have answered | The earlier one. After a power cut from which one machine does not return, nothing is ever freed. |
| Trust the restarted disk | Loses an acknowledged rename while a copy exists. The model finds it. |
| Have a node promise not to pair with a silent one | On paper. It helps only if the machine fell silent first and a third node remembers the promise, so not after a power cut. |
| Acknowledge renames at another site | A WAN round trip for each. |
| **Spare the data from before the restart** | Chosen. The unknown rename can name nothing newer, so disks no longer grow without bound. |

An early session may have read other sites' data that had not arrived, so the cutter asks each for its cut. The model has one block, from before any
restart, so it checks that this stays and not that newer data goes; scripts check that. One gap is known: data that at that time is only on a dead node
of another restored site is not spared.

## Idle watches
One unread pipe held the floor of every container.

| Design | Why not |
| --- | --- |
| Let the lease lapse | A consumer that takes longer than the window for one event would fail. |
| Read on in the background | Memory grows with the paths that change, and a follow's with its data. |
| Keep the cut like a snapshot | Each change of those makes every replica read all its records. |
| **Answer from any old cut** | Chosen. Pruning keeps whatever superseded a record, so a path may have changed exactly if one of its deciding records is not in that cut. |

Sessions' cuts leave out what the floor has, so an idle one first fetches its whole cut. The price is a delete event for a path that came and went. My first
version read the next page ahead at a new cut, which nothing leased while the answer waited. A follow that is still giving a file from its start is a long read, and keeps its lease.

## Excuses for time-outs
The oracle would have let 83% of calls time out. I expected that to come from loose excuses. Removing four (a second ailing machine for writes, nearly full
disks, slight slowness, and one timer for all of a site's faults) left it at 84% in 1,500 seeds: most runs really have several faults at a site. With a fifth of the
runs striking one node of each site it is 76%. The narrower excuses found a full node that called its whole site full, and one with no room at all that kept a delete waiting.
