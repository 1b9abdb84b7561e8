# A late put brings back freed appends

**Open.** **Found by** an independent test of the core.

**How it shows.** A machine hangs past the retention window with a put of a log on its way. Others append to the log by path, and empty it through a mount. Once the put is acknowledged,
reads of the log fail at every site, and flushes can fail in every container. In two runs the status listed bytes as missing. Declaring one lane's range lost made the log readable, with its
later append, but a flush 8 s later still failed. In a third run flushes worked, and the status listed nothing for 40 s and said "caught up" at first.

**Cause.** Appends under a [clearing](a_void_truncation_destroys_nothing.md) are freed if no stored record voids it. The put sorts below the appends and voids it, so they count again.
A put borrows nothing, so nothing refuses it or holds it back. The same three records must show the appends after a partition.

| Remedy | Outcome |
| --- | --- |
| The mount writes a plain truncation, which frees no append by path | Tried, in `start_emptying`. The case passes, but `test_a_log_that_a_mount_truncates_frees_what_others_appended` fails: such a log grows for good in plain use. |
| Give the put up, [like a rename](a_hung_machines_rename_brings_back_no_freed_write.md) | On paper. Nothing shows that a put was never acknowledged, short of a second sync for each. And this one is acknowledged. |
| Stamp it anew | On paper. An earlier node may have stored it, so it could apply twice, and a mount has used its key. |
| Mark it as late when a node takes it | On paper. A node that wakes or restarts has stored it before it knows the bar. |
| Free them only after a second record, which a node writes once the floor has the clearing, and which takes those appends even if it is void | Not built, but it seems complete. It needs new kinds of record, and a way for a replica to have its node write one. Freeing would take two windows. A smaller form needs no new record: the home node stores a plain truncation, and later a copy under the same key as an emptying, if the file is still the same. A restart would leak until the next truncation. |

**Test.** `tests/faults/stalls/a_late_put_brings_back_no_freed_append.py`.
