# A worker could not read the past that its parent had open

**Found by.** an independent test of whole workflows.

**How it showed.** A forked child and an unpickled file failed with errors about snapshots.

**Cause.** The child read `1s ago` anew, and a session on the past accepted only its own cut.

**Fix.** A session keeps the time that its name first meant. It opens any cut that carries that time.

**Cost.** None.

**Test.** The case of this name, and `test_a_relative_time_moves_on_for_calls_and_not_for_views_or_files`.
