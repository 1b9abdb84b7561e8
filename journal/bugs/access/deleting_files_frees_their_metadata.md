# Deleted files keep their metadata on disk for good

**Found by** an independent test of quotas.

**How it showed.** After 1,000 files with 45 KB of metadata each were made and deleted, 95 MiB stayed in use, and the status showed nothing overdue. A quota of 1 MiB and 100 files was in force all along, so a limited writer can fill the disks.

**Cause.** Metadata is in the index record, and `Freeing::fill` frees only data blocks, copying each batch's outline whole. `charge_of` does not charge metadata to the quota.

**Fix.** None yet. Left to try: strip metadata from dead records, and charge it to the quota.

**Test.** `tests/faults/access/deleting_files_frees_their_metadata.py`, which is expected to fail.
