# A full site left fsspec with a dead session

**Found by** an independent test of the Python client.

**How it showed.** After one `EndedNoSpaceError`, every read and delete on that container failed in that process.

**Cause.** File systems share one session, and replaced it only if the user had closed it.

**Fix.** They also replace one that has ended.

**Test.** `tests/faults/refusals/fsspec_reads_and_deletes_after_a_full_site.py`.
