# Open findings

Faults that reading or the simulation has suggested. No test shows them, unless one is named. [The known issues](../docs/known-issues.md) have the others,
and [those that have ended](findings-that-ended.md) have a file of their own.

## Data

- A restored site's rename of new blocks [still does not count as late](bugs/renames/an_acknowledged_rename_from_a_backup_makes_the_same_late_file_everywhere.md) in two narrow cases: a clock that was ahead, and a backup from the cluster's first retention window.
- At a site of more than three nodes, the check before an upgrade can miss a hard link of 0.6.0, since a node sees only its own shards.
- Of a Python file that is never finalised, what a compressor or a foreign wrapper still buffers is not kept. The process fails.
- A disk that was replaced under 0.12.0 gets the note of a departure at its upgrade. By reading, it then does not join old copies that have a write's only copy.
- A displaced file with two users' appends belongs to its first writer, who can dismiss both.
- By reading, `declare-lost` skips salvage if the last range was never shown.
- By reading, a move that is abandoned leaves `topology.moving` in the deployment directory. The same move then passes later without stopping the old machine, if its `moved-to` was deleted.

## Answers

- A mount that had just woken from `SIGSTOP` gave `ENOENT` for an existing file in four runs of one batch. About 800 more tries did not show it.
- [The one present](one-present.md) has gaps without tests. An untraced mount can give `ENOENT` for an open without `O_CREAT`, and `restore` recalls no lease on a new directory's parent. A listed link's target outside its directory can lag. By reading, a mount shows a container whose first write is held back as empty.
- `session.view().get()` can read a part of another site's finished file. By reading, the "MiB to go" of `plait catch-up` count other containers' bytes too.
- Another mount's rename of a hard link once gave `ESTALE` to a writer of the other name. A `chmod` that had crossed a link once lacked at the other name after `touch`.
- A cut-off site once called other sites' new cuts expired, just after a site was added back. A mount's directory rename gave `EINVAL` twice beside other renames and faults. Neither was reproduced.
- By reading, a slow `open` through a cache can put older bytes under a name that `open_local` has just given to another process.
- `plait lost` can list appends to a removed name of a hard link, though the other name shows them.
- With two of five nodes absent after a power cut, `set_attrs` times out and blames another session.
- A write that is confirmed during a rename is in a late file if the renamer stops for over 10 s, or if Python's appender gets no answer from the panel for 2 s.
- A directory's rename raised `ExpiredError` though it took effect, once, when most of its site lost power. It was not reproduced. By reading it was a resent rename, and that path now looks again.
- While an emptied node sought a lost range, the status once left it out of `missing` for about 5 s. It did not say "caught up" meanwhile. The simulation did not show it for a site's own lane, for a retired site's,
  or for lost bytes alone. `a_lost_range_stays_listed_while_an_emptied_node_seeks_it` keeps the second.
- After `--let-in`, a full site that had early views of a lost rename lists the freed bytes of its late file as missing. It is never "caught up", and `declare-lost` cannot give them up. No file is affected.
  `no_early_view_shows_such_a_file_once_its_bytes_can_be_freed` shows it if it is made to settle.

## Progress

- In `test_open_files_names_and_locks_hold_while_nodes_die_and_holders_stall`, one write to a mount took 7.9 s at a load average of 110. All three mounts had slow calls from before the first fault. About 20 more runs passed. `test_the_history_checker_passes_with_mounts_under_faults` had the same at a load of 100: 7.7 s, beside 83 calls of over 1 s. Neither was traced, and the new waits of [the one present](one-present.md) are not ruled out.
- Seed 9401038 failed while exclusions were being built: a new cluster waits for a site that is cut off. By its trace the oracle lacks an excuse.
- `added_site_outlives_the_others` failed in 1 of 39 runs, at a load average of 110 on 32 cores: a read timed out 15 s after `declare-lost --unfilled` had succeeded. That was not traced.
- With two of five nodes absent after a power cut, no index replica became ready for four minutes, in 2 of 7 runs.
- Two nodes were moved onto empty disks while an old machine kept running, and the site did not recover. That was seen once.
- By reading, two renames that cross can each hold one claim of links and wait for the other.
- `get` through two stacked fsspec caches refuses a URL from `unstrip_protocol`, and `plait lost --get` refuses a directory in old copies.
- A batch from before 0.10.0 stays listed as missing if each copy has a flipped bit and it has blocks of a large write that was abandoned, or committed at another node. Its sound blocks are served.
- By reading, an older Linux can hang a mount that is killed while it drops pages, or [a name behind `/dev/fd/N`](dropping-names.md), until `umount -f`. Linux 7.3 did not for a name.
- On 498 machines, a long run fell 45 s behind, and in another a reader stayed behind after a node was paused. [Neither is traced](the-peak.md#0120).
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

Each range was new when it ran. [Earlier runs](simulation.md#runs-up-to-0120) have other untraced time-outs, and [the causes found since](simulation.md#seeds-of-0120) have a table.

| Commit | Seeds | Failures |
| --- | --- | ---: |
| `79f33035` | 20,000 from 9,200,000 | 44 |
| Shortly before `7c119fa5` | 4,000 from 20,000,000 | 1, the oracle's |
| Shortly before `cdeb8964` | 800 from 22,000,000 | 2, since fixed |
| `ff6077c6` | 1,200 from 31,000,000 | 1, [since fixed](bugs/copies/a_write_that_only_a_lost_sites_unshipped_put_would_void_is_freed.md) |
| `ff6077c6` | 1,200 from 2,031,000,000, which harm no disk | 0 |
| `149a178b` | 8,600 from 40,000,000, and 8,200 from 2,040,000,000 | 16 and 4 |
| Shortly before `a5b74467` | The next 4,500 and 4,900 | 3 and 0 |
| `dad12fe1` | 3,200 from 40,020,000, and 3,200 from 2,040,020,000 | 1 and 0 |
| `eed5958d` | 3,500 from 41,000,000, and 3,000 from 2,041,000,000 | 1 and 0 |
| Shortly before `6a999555` | 1,500 ordinary ones, and 1,500 that harm no disk | 0 and 0 |
| `868c449d` | 1,000 from 42,000,000, and 1,000 from 2,042,000,000 | 0 and 0 |

Of the 20 at `149a178b`, one was [the oracle's](bugs/copies/a_discarded_first_attempt_counted_as_a_copy.md). In 18 a site gave no views. Twelve of those pass on that commit once [an empty site is asked again](bugs/stalls/an_empty_site_waited_beside_one_that_served.md),
and the operator retires a site that a new cluster never met. The other six, such as 2040007019 and 40005797, were not replayed with the final fix. Of the later ones, 40009383 is [fixed](bugs/copies/a_session_whose_held_back_write_is_gone_has_no_later_one_acknowledged.md). These are open:

| Seed | What fails |
| --- | --- |
| 2040002519 at `eed5958d` | After a vouch, [a rename is repeated](bugs/stale_writes/a_rename_is_not_repeated_while_a_dead_node_has_its_first_attempt.md) while a dead node has its first attempt. Fixed. |
| 40012543, 40022649 at `eed5958d` | A retirement [ends an early session needlessly](bugs/stalls/an_early_session_outlasts_a_retired_sites_write_that_it_never_saw.md). It has a marked test. |
| 41002010 at `eed5958d` | Two of a site's disks are emptied, the third node is down, and the operator vouches falsely before any site has answered. The site shows an old view as it fills, and publishes a rename of bytes that were freed. That is K19's open part, and has no scripted test. One script, which held back the delete's lane as the site filled, did not show it: the rename waited. |
| 40009677 at `0bf41153` | A site stays 8 bytes short of copies. Every node had freed those two writes, which a later truncation had taken. After a restart, holders seek them as archived, and cannot give up while a destroyed site is unretired. No file needs them. They probably turned void after they were freed, but seven scripts of that did not show it. |

Of 10,000 more seeds, four fail at `b06cb423`.

| Seed | What fails |
| --- | --- |
| 9305023 | A cache is behind a recall. Two of three disks were rolled back and vouched for while the third node was down. That took both copies of the writer's earlier appends, so the recalled one is held back, and no read could show it. The oracle's `may_have_lost` looks only at the write itself, and not at its causes. It is not changed yet. |
| 9307975 | A retirement ends an early session. It is probably the needless end above, but was not traced. |
| 9302351 | A site that never restarted gives no views beside one paused node of three. Not traced. |
| 9308491 | An early session's write is not acknowledged at a site that was restored and vouched for. Not traced. |

Three older failures have fixes with tests of their own, but were not replayed with them, since the traces have moved.

| Seed | What fails |
| --- | --- |
| 21000397 at `67f0338b` | A false conflict. The earlier write was resent, and the later writer had probably seen only one copy. No disk was replaced. |
| 21000194 at `67f0338b` | A false conflict. A put is resent after its site was restored and vouched for, where the cut lacks its causes. |
| 15011472 at `79f33035` | A lost site's acknowledged rename [is dropped](bugs/operator/a_lost_sites_acknowledged_rename_shows_without_the_batch_that_cleared_it.md). The oracle does not excuse that. |

The oracle does not model that a truncation's second copy takes appends even if it turns out void, so a rare seed could fail on that.

A node goes on listing a hollow batch as in doubt if its disk had no room for it, until it gets that batch or restarts. It then sweeps more often than it needs to.
