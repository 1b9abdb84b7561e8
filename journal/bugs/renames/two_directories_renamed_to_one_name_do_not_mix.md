# Two directories that were renamed to one name were mixed

**Found by** an independent test of the mount.

**How it showed.** Two workers at one site each renamed a directory to the same name. Both succeeded, and the target had files of both.

**Cause.** Each rename found the target empty in its own view, and then put its files there.

**Fix.** A directory's rename first takes the target's name at the panel, as an exclusive creation does, so the second finds the first and gets `ENOTEMPTY`. That costs two round trips, and needs most of the panel. Renames at two sites can still both succeed.

**Test.** `tests/faults/renames/two_directories_renamed_to_one_name_do_not_mix.py`, through mounts and through Python.
