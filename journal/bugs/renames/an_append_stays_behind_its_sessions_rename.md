# An append passed its session's rename, and was replaced

**Found by** the workflow's hand-off, while [timing](../../cost-of-correctness.md) the fixes before a release.

**How it showed.** A writer began `mv` and appended to the target without waiting. The file ended without the acknowledged append: 687 wrong results among 8,000 writes.

**Cause.** A rename kept its session's writes off its paths only from when it had its claim, which takes a round trip.

**Fix.** It takes its turn among the session's writes first. Holding all of them back from then on would deadlock with another thread that has the name's claim and is about to write,
so a write under a claim passes a rename that still waits. The same load then had no wrong result.

**Test.** The test of this name in `crates/cli/tests/access`, and `only_a_claimed_write_passes_a_rename_that_waits_for_its_claim` in the client.


**Later.** That covered only a file within one directory, and only until its first attempt was queued. Now every `mv` takes its turn on the names as given, adds the paths
that they lead to, and keeps it to its end. A file's move within a directory lets writes follow once it is queued, and then fails if it would have to be made again.
A write to a path that the move reaches only through a symbolic link is held from the look-up on. To hold all
writes until then would stop them at a site that gives no views. The test is `writes_stay_behind_a_move_across_directories_or_of_a_directory`.
