# A plain put or append replaces a link or an empty directory

**Found by** a review of the manual, which states it as a limit.

**How it showed.** Python's `put` and `append` at such a name succeed, and leave a file there. The link's target keeps its old bytes.

**Cause.** They read nothing first, which lets them go on at a site that cannot be read.

**Fix.** None keeps the promises. Take a restarted site that gives no view yet. It must acknowledge a put, and no node can say whether the path is
a link. So the put cannot be refused, and the index must decide later. It has four choices:

| The index | What breaks |
| --- | --- |
| ignores the put | An acknowledged write is lost. [That was built, and taken out](../links-and-kinds.md). |
| keeps it under another name, or behind the link or directory | The writer's next read of the path does not give its write. |
| applies it to the link's target | That is on another shard, which would answer without it at the same cut. A link may lead out of the container, and a directory has no target. |
| lets it replace what was there | This test. |

A session cannot decide from what it knows either: a token names positions, and no paths. A look that is made only when the site can be read
costs every put a round trip, and gives one call two meanings. The manual has said since 0.3.0 that these calls replace a link or an empty
directory, so programs may rely on that. `writer`, `create`, fsspec, the commands and mounts look first.

**Test.** `test_a_plain_write_spares_a_link_or_an_empty_directory` in `tests/test_known_issues.py`, expected to fail.
