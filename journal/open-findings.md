# Open findings

Faults that reading or the simulation has suggested, and that no test shows. The README's [known issues](../README.md#known-issues) has the others.

## Data

- With two machines or the majority unheard, a write whose cause a restore took is acknowledged and stays hidden.
- A batch is not mended if each copy has a flipped bit and it has blocks of a large write that was abandoned, or committed at another node. Its sound blocks are served.
- After a declared loss, the status can list writes to a restored file as void, though they count.
- An added node's first disk can go unnoticed. See [witnesses](witnesses.md).
- No snapshot from `declare-lost` has what only a site without views shows.
- `plait mv` and Python's rename of a file do not claim their target, so an exclusive creation at that moment can replace it.
- A restored site's rename does not count as late if all of its own blocks lie above the floor. A sweep that is under way can then free the deleted writes that its late file brings back.
- A limited session has no proof of what an early view showed beyond its node's cut, nor of more than 1,024 waits between two writes. After a move and its site's loss, its write could wait behind a revoked user's log.

## Answers

- A write that is confirmed during a rename is in a late file if the renamer stops for over 10 s, or if Python or `plait mv` get no answer from the panel for 2 s.
- After most of a site restarts with nodes absent, a look-up in a mount can miss a closed, unpublished write whose two disks are both absent.
- A site of two that grows while cut off from the others can [serve a stale view](bugs/views/a_grown_site_does_not_trust_an_emptied_newcomer.md) after three more faults.
- At a vouched site, a lock's next holder can miss a write that an unchecked revocation hides, and that shows once it is undone.
- An appender's `ftruncate(0)` can cut another mount's rewrite that is not yet closed, or that comes from another site.
- `chmod` of a file that its mount has open for writing is only queued, and can beat another mount's later one.
- A synced append just after another mount's synced `O_TRUNC` was missing, once. Their clocks may have put it first.
- A directory's rename can raise `ExpiredError` though it took effect, if most of its site loses power meanwhile. It was seen once.
- Nodes of a new or restarted site log "a record names bytes that no holder has", with no file unreadable.
- A follower of a link that moves twice between two reads skips the log in between. So does one of a log that a put of its heading began and another put ended.
- A dropped rename can get in if the very next batch of its lane is declared lost and the cutter changes, before the floor has passed it.
- While an emptied node seeks a lost range, the status can leave it out of `missing` for about 5 s. It does not say "caught up" meanwhile.

## Progress

- While a site is silent, flushes fail if no holder in reach has bytes that the cut shows, until it returns, or is retired and they are declared lost.
- A wiped site whose nodes each lack freed versions in over 65,536 stretches may never catch up.
- A mount's call that waits for a dead client's claim, for 10 s at most, holds up a rename, and that holds up all other calls.
- Two processes in one mount can keep a `flock` from another mount for seconds.
- A slow follower falls behind a status file that is emptied and appended to again and again, and can fail as expired.
- A follower that is 3,000 rotations behind waits 6 s for its first item.
- If both copies of a write are on absent nodes, reads can fail though `vouch` has had nothing to add.
- If a node restarts within a window after `truncate -s 0` in a mount, the file's appends stay unfreed until the next truncation.
- Surplus copies are given up only below the floor, so a site that an outage has filled stays full for the retention window.
- A restart waits for the backlog of an early session that began to write in its last half second.
- Deleting many very deep paths can delay other sessions' deep puts in that container past their time-out. One rename of many such paths is not paced at all.
- On a local file system that records no time of birth, a download can refuse a link that `ln -sfn` made.

## The simulation

Each row is the same first 100,000 seeds, after the fixes for the row before. The first four had 12,000 to 20,000 others too.

| Commit | Failures | |
| --- | ---: | --- |
| `39c60ec` | 34 | |
| `9536ccd` | 49 | with new checks of space and leases |
| `69e0e43` | 22 | |
| `ed13168` | 15 | |
| `c91b45e` | 4 | |
| `a5d98f9` | 2 | |
| `7b0e71c`, `4cdba0c`, `6364b73` | 0 | |

The last fixes left most traces as they were, so that zero says little about other seeds. Of 50,000 that had no part in them, two failed at
`7b0e71c`. One was the oracle's error. In the other a name was created twice: a lock's new voters were not told what its holders had written.
Both are mended, and **new seeds should be expected to fail about as often**.

Many failures were the oracle's, and docs/testing.md lists what it now lets pass. Faults are so dense that 74% of calls may time out. No rule of the history checker holds close-to-open.

At `6ba0434`, 4 of 4,000 new seeds from 1,000,000,000 failed, and none of 3,000 lower ones. At `d43f68d`, about one in 1,500 did. The bugs that were fixed between have their files
in [bugs](bugs). These are left:

| Seed | What fails |
| --- | --- |
| 1000031030 at `6ba0434` | A read times out at a site with room, of a file that [a full site has relayed](bugs/stalls/a_site_with_room_reads_what_a_full_one_has_relayed.md). |
| 303107 at `d43f68d` | After restores, flushes fail while one node is paused. Not traced. |
| 303392 at `d43f68d` | A read of a session's own writes times out at a full site. Not traced. |
| 900464 at `676e4f1` | After several faults of whole sites, a read times out on a block that its holders lack. Why they lack it is not traced. |
| 1000702376 at `1ecec54` | A read times out after flipped bits and faults of links. Not traced. |
| 1000501534 at `89d1606` | With one stream between two sites 8 s slow, one site's flushes take 6 s or time out. Not traced. |
| 2012726, 2013420 at `e1157bb` | [Mistakes of the simulation](simulation.md#seeds-of-070). |

At `9f4043a`, 20 of the 50,000 new seeds from 5,000,000 failed. In 11 the oracle counted a batch that its node had discarded, which is mended. These are left:

| Seed | What fails |
| --- | --- |
| 5019781 | Two of three nodes are restored, vouched for, and publish. After a power cut the third brings its disk from before the restore, and their cut is [taken for forsaken](bugs/copies/old_disk_destroys_no_flushed_file.md). One published put, apparently a revoked user's, then stays hidden. |
| 5036198 | A restored, vouched site publishes a rename whose bytes are freed everywhere. Partly traced. |
| 5028236 | A put is freed that the oracle wants, perhaps for a late file. Partly traced. |
| 5043914 | A file's state differs from the oracle's. Not traced. |
| 5012265, 5019032, 5020874, 5025368 | A call times out. In the two that are partly traced, the site waits, with replaced disks. |
| 5015888 | Copies stay short after a site is destroyed, probably since the run calls no operator. |

A node goes on listing a hollow batch as in doubt if its disk had no room for it, until it gets that batch or restarts. It then sweeps more often than it needs to.

## Leads from the tests of 0.7.0

- A worker's `close` may not end its hold on an inherited view that it has not read.
- A buffered Arrow stream that is dropped on a return saves what it has.
- Half a Python file is saved by a thread that `atexit` stops after a crash, or by a call that was given to a pool before the failure.
- A whole Python file is refused if an `except` block has it written in one asyncio task and closed in another.
