# Hard links are one file only in the mount that made them

**Found by.** A review of the manual, which states it as a limit.

**How it showed.** A write through one name, from anywhere else, leaves the other as it was. A change of mode or mtime from there
gives the file's writers `ESTALE`.

**Cause.** The site stores a link as a copy, since each path belongs to a shard of its own.

**Fix.** None exists while a file is the fold of its path's records. No writer can send its change to all names: an append by path
reads nothing, and a site that is cut off may write before it has heard of the link. So readers would have to join the records of
several shards, at every view, and pruning would have to agree across them. That is another index, and it was not built. A list of
the names in each one's metadata would serve only mounts that have seen the link, and any other writer's rename would make it
wrong. To refuse `link` gives no wrong answer, but breaks programs that publish or lock by it.

**Test.** `test_a_hard_link_is_one_file_in_another_mount` in `tests/test_mount_calls.py`, expected to fail.
