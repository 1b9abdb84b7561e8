# A write with lost bytes left `plait lost` when its path was replaced

**Found by.** A review of the known issues.

**How it showed.** After a site's loss, the flushed part of a rotated log was only in that list. Running the job again freed it.

**Cause.** The entry was listed only for as long as its record could still apply.

**Fix.** Such a write is judged without the records that are stamped after the declaration, and what survives of it is archived until it is dismissed. Keeping it as needed bytes, like a displaced file, would have failed the flushes of sites that had already freed older entries.
The bytes of a dropped rename went in the same way with its old path, and are now archived too. Revisions say which abandoned logs are only unfinished, since nothing lists those.

**Cost.** Those bytes stay until a dismissal. A rebuilt index lists entries again that had left under an earlier release, and their copies may fail.

**Test.** tests/faults/copies/k133_a_rerun_spares_the_last_copy_of_a_flushed_log.py
