# A reader's `stat_many` takes gigabytes of memory

**Found by** an independent test of limits.

**How it showed.** A read-only user made three `stat_many` calls on one file with 1 MiB of metadata. Nodes grew from 35 MiB to between 1.5 and 2 GiB, and another container waited 1 to 2 s. The calls then failed as too large.

**Cause.** `Reading::cost_of_asking` budgets 1 KiB for a path, however much metadata it has. Each answer is cloned under the node's lock, and the reply is encoded in full before its size is checked.

**Fix.** A read of several paths stops at 4 MiB of metadata, and its session asks again in [smaller pages](many_files_with_much_metadata_can_be_read_at_once.md). A shared answer is cloned only for a read that still runs, and metadata in unsent replies counts toward the budget.

**Test.** `tests/faults/access/one_stat_many_keeps_a_node_within_its_memory.py`.
