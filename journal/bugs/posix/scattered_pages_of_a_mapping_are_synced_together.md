# Scattered pages of a mapping took a sync each

**Found by.** An independent test of the fix for mappings that outlast their descriptors.

**How it showed.** A program set one column of a `numpy.memmap`. The flush of its 4,000 pages took 1.8 s, against 0.1 s with the
descriptor still open.

**Cause.** [Each write-back was synced](../saving/a_file_written_through_a_mapping_is_whole_once_its_program_has_ended.md) before its reply,
and the kernel has few under way.

**Fix.** One write-back waits for its acknowledgement, and those that the kernel sends meanwhile are answered once they are
queued. It then syncs them all. `munmap` waits for every page that is under way, so for that one too. The flush took 0.09 to 0.10
s in three runs.

**Test.** The case of this name.
