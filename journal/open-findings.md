# Open findings

Faults that reading or the simulation has suggested. No test shows them, unless one is named. The [README](../README.md#known-issues) has the others,
and [those that have ended](findings-that-ended.md) have a file of their own.

## Data

- A restored site's rename of new blocks [still does not count as late](bugs/renames/an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere.md) in two narrow cases: a clock that was ahead, and a backup from the cluster's first retention window.
- At a site of more than three nodes, the check before an upgrade can miss a hard link of 0.6.0, since a node sees only its own shards.
- Of a Python file that is never finalised, what a compressor or a foreign wrapper still buffers is not kept. The process fails.

## Answers

- A write that is confirmed during a rename is in a late file if the renamer stops for over 10 s, or if Python's appender gets no answer from the panel for 2 s.
- A directory's rename raised `ExpiredError` though it took effect, once, when most of its site lost power. It was not reproduced. By reading it was a resent rename, and that path now looks again.
- While an emptied node sought a lost range, the status once left it out of `missing` for about 5 s. It did not say "caught up" meanwhile. The simulation did not show it for a site's own lane, for a retired site's,
  or for lost bytes alone. `a_lost_range_stays_listed_while_an_emptied_node_seeks_it` keeps the second.
- After `--let-in`, a full site that had early views of a lost rename lists the freed bytes of its late file as missing. It is never "caught up", and `declare-lost` cannot give them up. No file is affected.
  `no_early_view_shows_such_a_file_once_its_bytes_can_be_freed` shows it if it is made to settle.

## Progress

- A batch from before 0.10.0 stays listed as missing if each copy has a flipped bit and it has blocks of a large write that was abandoned, or committed at another node. Its sound blocks are served.
- By reading, an older Linux can hang a mount that is killed while it drops pages, or [a name behind `/dev/fd/N`](dropping-names.md), until `umount -f`. Linux 7.3 did not for a name.
- On 498 machines, a long run fell 45 s behind, and in another a reader stayed behind after a node was paused. [Neither is traced](the-peak.md#0120).
- `test_a_void_write_outlasts_the_window_until_it_is_dismissed[rewritten]` failed in 4 of 52 runs under load. In the one that was traced, `freed_bytes` was 1,972 short, though the site held under 10 KiB.
- In overload, visibility takes [nearly twice as long](cost-of-one-seal.md) as in 0.8.0. Nine nodes on one machine [ship no more than about 0.9 GB a second](moving-a-lane.md#overload), for a reason that is not known.
- A mount once took 100 s to end after a lazy unmount. Four more runs did not show it.
- While a site is silent, flushes fail if no holder in reach has bytes that the cut shows, until it returns, or is retired and they are declared lost.
- A wiped site whose nodes each lack freed versions in over 65,536 stretches may never catch up.
- Two processes in one mount can keep a `flock` from another mount for seconds.
- A slow follower falls behind a status file that is emptied and appended to again and again, and can fail as expired.
- A follower that is 3,000 rotations behind waits 6 s for its first item.
- If both copies of a write are on absent nodes, reads can fail though `vouch` has had nothing to add.
- If a node restarts within a window after `truncate -s 0` in a mount, the file's appends stay unfreed until the next truncation.
- Surplus copies are given up only below the floor, so a site that an outage has filled stays full for the retention window.
- A restart waits for the backlog of an early session that began to write in its last half second.
- Deleting many very deep paths can delay other sessions' deep puts in that container past their time-out. One rename of many such paths is not paced at all.
- On a local file system that records no time of birth, a download can refuse a link that `ln -sfn` made.
- A process that exits at once after a failed exclusive creation can leave its locks for 10 s.
- While a site is down, a child that leaves its parent's unsaved files for `exec` to close waits for the site. By reading, the mount would then hang on `/proc` if that save failed, since `exec` holds a lock on it.
- While the index is behind, each of a mount's calls that reads its own write waits for it, which can take a second.
- At a site of three with a dead node, a restart of another costs the holders of `flock` and `fcntl` their locks.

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
| 1000702376 at `1ecec54` | A read times out after flipped bits and faults of links. Not traced. |
| 1000501534 at `89d1606` | With one stream between two sites 8 s slow, one site's flushes take 6 s or time out. Not traced. |
| 2012726, 2013420 at `e1157bb` | [Mistakes of the simulation](simulation.md#seeds-of-070). |

At `9f4043a`, 20 of the 50,000 new seeds from 5,000,000 failed. In 11 the oracle counted a batch that its node had discarded, which is mended. These are left:

| Seed | What fails |
| --- | --- |
| 5012265, 5019032, 5020874, 5025368 | A call times out. In the two that are partly traced, the site waits, with replaced disks. |
| 5015888 | Copies stay short after a site is destroyed, probably since the run calls no operator. |

At `a720105d`, none of 300 seeds from 1,000,000,000 failed, and one of 900 from 6,000,000:

| Seed | What fails |
| --- | --- |
| 6000584 | A read times out on a destroyed site's bytes, of which the reader's site has no copy, while the third site is cut off. Its disks are small. Partly traced. |

At `05307d3e`, 13 of 5,000 seeds from 7,000,000 failed. Four causes were traced, and are mended. These have failed since:

| Seed | What fails |
| --- | --- |
| 76 at `a00f0076` | Full sites hold back a late rename, so the floor cannot pass and the check of room fails. Partly traced. |
| 110 at `a00f0076` | An early session is ended. Not traced. |
| 723, 1186 at `da1323f7`; 389 at `764812ef` | A hand-off times out. Not traced. |
| 187, just before `6d108245` | Reads time out after `declare-lost` while a node is down. Partly traced. |
| 8100368 at `4f951f29` | A read times out. Not traced. |

At `4f8f68ca`, 7 of 3,000 seeds from 11,000,000 failed. Three were wrong answers, and have had fixes. Shortly before `8eaa0ef9`, 3 of 1,000 from 12,000,000 did. These are left, beside one above:

| Seed | What fails |
| --- | --- |
| 11000293 | The only older site is destroyed while an added one fills, which then shows nothing. Partly traced. |
| 11000636 | An index replica asks again and again for a lane whose only holder at the site cannot be heard. Partly traced. |
| 11002136, 11002912 | The check of room fails. Not traced. |
| 12000505 | A hand-off times out while a node is unheard, after a retirement. Not traced. |

These ranges were new when they ran:

| Commit | Seeds | Failures |
| --- | --- | ---: |
| 0.11.0 with the version raised | 3,000 from 13,000,000 | 6 |
| `5501449f` | 10,000 from 14,000,000 | 17 |
| `5501449f` | 5,000 from 1,000,900,000 | 21 |
| `075c9193` | 15,000 from 15,000,000 | 27 |

At `db370d48`, 86 of 50,000 new seeds from 16,000,000 failed too, two of them in a check of flushes after disks were replaced. In 16036665 a flushed write was declared lost, and in 16039943 no other site had a flush.

**None of those 71 is traced to its end.** The first eight rows may be lost data or wrong answers.

| Seeds | What fails |
| --- | --- |
| 13001048, 14005274, 15001055, 1000900371, 1000901387, 1000901902, 1000902182, 1000903264, 1000903460, 1000904179 | A write neither shows nor is in a lost write's copy. All but 15001055 ran before copies gave their surviving bytes, and the four that were looked at had lost a site. In 15001055 the write follows a truncation through a file that another site had rewritten, and nothing is listed. |
| 14008829, 15004734, 15011472, 1000901604 | A write or rename does not show once all has healed. In 15004734 it is a large put, and no disk was replaced. |
| 14009842, 15000915, 15006085, 15007078, 15009520, 15012952, 1000902014 | "Caught up" misses a write. The three that were looked at have restores and an ended lane, and in two the write depends on that lane. So it is probably stranded, which the oracle excuses only in narrower cases. |
| 15001323, 15001863 | A new or refreshed session lacks a published write. The first has 17 topologies and a retirement, the second restores of several sites. |
| 15010911, 15013836 | The oracle finds that a rename has read before its session's own write. |
| 14002159, 14007359, 14009103, 15013895, 1000902815 | A cache under a read lease lacks a recalled write. In 14002159 and 14009103 two nodes of three were restored while the third was dead, and the voters forgot the recall. In 14007359 a lone site was restored whole. |
| 14004954, 15010186, 15014705 | A conflict is listed whose later writer had seen the other side. They ran before one cause was mended, but 16003406 at `db370d48` shows that there is another. |
| 14003060 | A node frees a copy of a put that was sent three times, though its floor leaves that. |
| 13000060, 14007829, 15001092, 1000900691 | `plait lost` lists a write that showed. In 13000060 it is a held-back copy of a rename that was sent seven times, and was overwritten since. |
| 13000670, 14001514, 1000901167 | An early session is ended after a retirement. |
| 15012296, 15013168, 1000900640, 1000902020, 1000903412, 1000903440 | A few bytes are never freed. |
| 26 others, such as 13000115, 14003194, 14004904, 15001151 and 15003122 | A hand-off, a recovery, a repair, a drain or a write times out. |

The oracle does not model that a truncation's second copy takes appends even if it turns out void, so a rare seed could fail on that.

A node goes on listing a hollow batch as in doubt if its disk had no room for it, until it gets that batch or restarts. It then sweeps more often than it needs to.
