# History

The [manual](../docs/history.md) says what it does. This is why it is built so, and what it costs.

## Keeping the past

The index already has every record until [the floor](floor.md) passes it, and a file is the fold of its records. So the state as of a time is the same fold without the records stamped
later, and all that history needs is to keep records and bytes for longer.

| Way | For | Against |
| --- | --- | --- |
| A longer retention window | No new code | The window is a promise. It cannot give way to a full disk, or differ by container, and flushes and repairs would wait for dead versions. |
| A snapshot every hour | Snapshots exist | It loses what lived for under an hour, and says nothing of who changed what. |
| Stored cuts | Each state is one that the site showed | A log of cuts to keep and replicate, and the same time means another state at each site. |
| **A second floor, which is a time for each container** | Any moment; the same answer at each settled site | A second judgement in each sweep. |

Only the last was built. What the first floor would free and the second keeps is *archived*: a node that has it keeps it, and one that lacks it asks only its own site. So history does not change what
a flush needs. The second floor moves by marks of elapsed time, so a clock that jumps frees nothing. A read of the past holds no lease, and the index refuses it if it may have pruned a record that it needs.

A path with a long past is judged again in each sweep until that past has expired.

## Giving way

History takes at most half of the room that would be free without it, beyond a reserve. The first rule gave way only once the store called its room scarce. That is too late, since freeing takes a sweep.

The reach never goes back, so it may move only by facts. Three guesses each ended a day of history for good, and were replaced.

**How much history takes.** Each shard summed the blocks of its dead records. Copies and renames share blocks, so 1,000 deleted copies of 32 MiB counted as 44 GB on disks that held 93 MiB.

| Way | Outcome |
| --- | --- |
| Count a block once in each shard | The live file is usually in another shard, so its deleted copies still count. |
| Scale each region's sums down to its dead bytes | A container of phantom bytes takes the blame for its neighbour's real ones. |
| **The holder weighs the shards' lists** | Built. A byte counts if the disk has it and no list needs it, and for the list that keeps it longest. |

A region is therefore listed again when its needed bytes change by a 64th, or the reach passes some of its history. After a restart a node learns of its history by 16 GiB a sweep, and gives up too little meanwhile.

**What a full disk gives up.** It gave up everything, even 19 bytes. Two demands meet here: no writer may erase another container's past, and a full site must recover by deletes.

| Way | Why not |
| --- | --- |
| Stop at a trifle | A runaway writer still erases every history above 64 MiB, to write a few seconds longer. |
| A fixed share | A delete that fits in the share makes no room. |
| Give way only in the container that grows | No node knows which one fills the disk, since most data may come from other sites. |

So history has a fixed share, a sixteenth, in which what is deleted at a full site has no part. A node stores when its site filled, less a minute, since a delete can reach it before it finds out. The cost is up to a sixteenth of the capacity.
One limit stays: a container's own deletes at a full site end its older history too, since a reach is one time.

**How long it is.** A new cutter knew only the lengths of the nodes that it had heard. Each revision now carries all of them into the pledges.

## Conflicts

Two writes conflict if neither had seen the other, which the index did not know. Now each record says how far its site's view lagged behind each other site,
once for shared lanes and once for bulk lanes. The same figures tell `--side` what to leave out.

| Instead | Why not |
| --- | --- |
| Each chunk's dependencies in the index | They are large, and name only what is new to the session. |
| The order of arrival | It differs by site and by replica, and a rebuilt index has forgotten it. |
| A log of cuts | As above. |
| One watermark for all sites | One slow lane makes writes in turn look like conflicts. |

Until 0.12.0 those figures were guesses, and wrong both ways.

| Guess | Effect | Now |
| --- | --- | --- |
| A lane's latest time, held-back logs included | A put that waited for a large input passed for seen. | Offers carry times by offset and by need, and only what the cut takes counts. |
| The cut's time, after a restart | All of a cut-off site's earlier writes passed for seen. | The times are stored with the cut. |
| The last cutter's times | After a pause, 2,243 of 2,400 files were listed wrongly. | They are only ever joined. |
| Lags of ten bits | The first 1/512 of a partition passed for seen. Rounding up would list every file that was read and then replaced. | They are exact. |
| No lags on appends | A side was an append on a stale version. | Every record has them. |

One time for all of a site's lanes still lets a quick lane speak for a slow one. A time for each node would take about 70 bytes a record at three sites of three nodes, and cannot grow to a thousand. So a record also names
up to eight lanes and logs that have stood still, which costs nothing while all move. By the encoding, a record's prefix at three sites has grown from 10 bytes or none to about 25.

A journal that both sites make and remove, as SQLite's, is left out.

## Wrong clocks

A stamp is an order, and runs ahead of every clock once one site's has. A time by the clock then names an earlier state than its user means. Storing each jump of the cut's time, and failing within it, would also fail the times that
`plait history` prints while a site stays ahead. Ordering by each writer's clock would not be causally closed. So a record says how far it was ahead, and a read by a clock's time fails just where that changes the answer.
A stamp is spelt with nine digits and the zone `-00:00`, which is valid RFC 3339 and which no clock prints. Any other time is a clock's. Until 0.13.0 the two were told apart by whole microseconds, so that `date +%N` passed for a stamp.

## Readers' leases

A view that is opened with read-only credentials holds back the second floor of its own container, and no longer the site's floor. A writer's view still holds the floor, since a rename or copy can
name the bytes that it shows, and those must be sought and copied.

## Restoring

It copies bytes, and does not name the old blocks as a copy does: archived blocks have no promise of copies, and may give way at any moment. It first looked once whether the tree was gone, and so replaced
files that jobs made while it ran. Now it looks again before each batch. It takes no claims, so a moment remains in which it can replace a new file.

## Costs

The hand-off, in server processor seconds, on one idle machine of 32 cores: `da1323f7` against the same with history's work taken out, four runs of each in turn. 192 writers of 4 KiB, and a window of 2 s.

| | Without | With | Medians | WAN bytes |
| --- | --- | --- | ---: | ---: |
| 40,000 files a second | 156.9, 119.3, 123.3, 120.6 | 124.8, 118.2, 125.3, 132.3 | +2.5% | +0.2% |
| `--workflow`, 8,000 a second | 133.6, 133.0, 136.0, 132.9 | 129.8, 128.8, 134.1, 133.4 | -1.3% | +0.4% |

The first row's noise is larger than its difference. The rest are single runs of a development build on a busy machine.

| | Without | With |
| --- | ---: | ---: |
| Listing a folder with 200,000 deleted names | 1.8 ms | 1.4 ms |
| Listing 2,000 files of 200 versions each | 13 ms | **24 ms** |
| `ls -r` over a million deleted files, the first time | 1.23 s | 1.19 s |
| `history` of 2,001,001 changes | | 6.8 s |
| Restoring a million files at another site, with a node down, before the second look was added | | 13.4 s |

Files with many versions list more slowly, since each name takes a seek past its old records. A table of their own for archived records would end that.

## Checks

At the end of a seed each site is read as of earlier times, and compared with the oracle's fold. Of the planted mistakes, freeing the bytes that history keeps fails seed 0, and pruning what was there
at the second floor fails seed 41. A property test compares a pruned index with a whole one. It found that a write was freed too soon if a later rename had not seen it.

A script runs a whole day at the default settings. It takes over three minutes, so it runs only with `--run-ignored all`.

## Not done: finding

`du`, `find` and a listing of containers. The design is a query that each shard answers by walking its own names, with the filter and the sums at the index, in pages as for `conflicts`.
That reads every name. Ten million files a second would probably need sums that are kept by directory.
