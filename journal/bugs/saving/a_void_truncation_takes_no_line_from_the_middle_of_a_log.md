# A void truncation cut a synced line out of a log

**Found by** an independent test of the mount.

**How it showed.** In a partition one site rewrote a log and appended three lines, and the other ran `truncate -s 0`. The first line was then missing. No release had it.

**Cause.** Starting over let the appends that named the same beginning be freed, so it took them even when void, also those that it had never seen.

**Fix.** It frees and takes only what its second copy has seen.

**Cost.** Appends through a mount are freed two windows after such a truncation, or by the next one if its node restarts in the first.

**Test.** The case of this name, and `starting_over_spares_a_late_rewrite_and_brings_no_freed_append_back`.
