# A restored folder's private parent came back open to all, after a job had written there

**Found by.** An independent test of the clients, used together.

**How it showed.** A directory of mode 700 was deleted, a job appended to its log there, and one of its folders was restored. The directory then had 755.

**Cause.** A parent that existed through a new file was [left alone](restoring_a_file_leaves_a_live_parent_alone.md).

**Fix.** Such a parent loses the permissions that it had denied to others. It gains none, and keeps its time.

**Cost.** The job's new files are closed to others too.

**Test.** `tests/faults/history/a_restore_keeps_a_private_parent_private_after_a_new_write.py`.
