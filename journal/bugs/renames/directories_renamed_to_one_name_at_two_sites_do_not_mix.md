# Directories that two sites rename to one name are mixed

**Found by** a review of the fix for one site.

**How it showed.** Both renames succeeded during a partition. Afterwards the target had files of both, and only the later of two that shared a
name.

**Cause.** A rename puts each file by itself, and [takes the target's name](two_directories_renamed_to_one_name_do_not_mix.md) only at its
own site's panel.

**Fix.** None keeps the other promises. This is an argument, and nothing was built.

Two sites are cut off from each other. A job at each renames its directory to `out`, puts a marker `done-a` or `done-b` beside it, and takes a token. Neither
site can tell this from a run in which only its own job exists. After the partition, a reader waits for both tokens and lists `out`.

| Outcome | What it breaks |
| --- | --- |
| A rename waits for the other site, or fails | Writes go on in a partition, and none waits for another site. Giving each name a home site has the same cost everywhere else. |
| One rename is void, and its files are back at the source | An acknowledged write lasts. Its marker shows without a write that its writer had seen. |
| The later rename replaces the earlier directory | A directory replaces only an empty one. Files that may be flushed are gone, though nobody wrote to or deleted their paths. |
| The earlier directory is set aside, as a late file is | The same rule of `rename`. Its marker shows, and its reader finds the other job's files in the place of its own. That job's later writes by path land among the winner's. |
| The marker is hidden or set aside too | A plain put to a path that nobody else touched does not show for its token. |
| Both show | Only the expectation of this test. |

Each file either shows under `out` or does not, so there is no further outcome. Setting one directory aside would keep the loser of two files with one name,
which is now replaced as by any concurrent put. It would not end mixing, because of the later writes, and every shard would have to hear of every directory's rename.

The replacing has ended apart from that: the loser [is kept](a_directorys_rename_keeps_the_file_that_it_replaces.md). docs/locks.md states the mixing.

**Test.** `test_directories_renamed_to_one_name_at_two_sites_lose_no_file` in `tests/test_displaced.py`.
