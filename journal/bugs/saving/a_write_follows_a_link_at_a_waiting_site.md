# At a waiting site, commands and fsspec replaced links and directories

**Found by** a reading of the manual, and an independent test of restarts.

**How it showed.** After a restart, `plait append` and fsspec replaced a link to a log with a file, and `plait put` replaced a
directory. All succeeded.

**Cause.** A site that gives no views cannot be asked what has a path, so these calls took the path as it was. They also returned
before publication.

**Fix.** They wait for a view, and fail as unavailable at their time-out. The cost is availability: while a site waits, only a
session's plain calls write.

Those plain calls still replace a link or an empty directory. They are defined to read nothing, which is what lets them go on
then; [the attempt to protect those in the index](../../links-and-kinds.md) lost confirmed writes.

**Test.** The case of this name, and `test_commands_and_fsspec_change_nothing_at_a_waiting_site`.
