# A late put brings back freed appends

**Found by** an independent test of the core.

**How it shows.** A machine hangs past the retention window with a put of a log on its way. Others append to the log by path, and empty it through a mount. Once the put is acknowledged,
reads of the log fail at every site, and flushes can fail in every container. In two runs the status listed bytes as missing. Declaring one lane's range lost made the log readable, with its
later append, but a flush 8 s later still failed. In a third run flushes worked, and the status listed nothing for 40 s and said "caught up" at first.

**Cause.** Appends under a [clearing](../renames/a_void_truncation_destroys_nothing.md) are freed if no stored record voids it. The put sorts below the appends and voids it, so they count again.
A put borrows nothing, so nothing refuses it or holds it back. The same three records must show the appends after a partition.

**Fix.** The home node stores a clearing as a plain truncation, which frees no append by path. Once the floor has that, it looks at the file. If that is still the same,
it stores a copy under the same key as an emptying, which takes the appends in every view, void or not (`home/clearings.rs`). So bytes go only when records say so.
The index takes an emptying from any copy, and frees nothing by one whose file began with a put that is lacked or lost. No format changes.

**Cost.** Such appends are freed after two windows. They stay until the file's next truncation, put or delete if the node restarts or is drained within the first, or has over
about 60,000 files waiting. A snapshot from that window keeps them too. A put that arrives after the second copy no longer brings back the appends that were truncated.
Clearings that 0.5.0 to 0.7.0 stored keep their meaning and their risk, since their bytes may be gone.

| Turned down | Why |
| --- | --- |
| The mount writes a plain truncation, which frees no append by path | Tried, in `start_emptying`. The case passes, but `test_a_log_that_a_mount_truncates_frees_what_others_appended` fails: such a log grows for good in plain use. |
| Give the put up, [like a rename](../renames/a_hung_machines_rename_brings_back_no_freed_write.md) | On paper. Nothing shows that a put was never acknowledged, short of a second sync for each. And this one is acknowledged. |
| Stamp it anew | On paper. An earlier node may have stored it, so it could apply twice, and a mount has used its key. |
| Mark it as late when a node takes it | On paper. A node that wakes or restarts has stored it before it knows the bar. |

**Test.** `tests/faults/stalls/a_late_put_brings_back_no_freed_append.py`, and `a_truncation_takes_appends_only_by_its_second_copy` in the index.
