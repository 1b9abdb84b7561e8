# Two wiped sites denied flushed files

**Found by.** An independent test of placed containers.

**How it showed.** They said that a flushed file did not exist, while the third site was sending it.

**Cause.** Each went by the first answer to its question, which came from the other.

**Fix.** An empty site waits for every site that it hears. [The design](../../one-gate-for-catching-up.md).

**Cost.** 3 s at an empty site's start beside a dead one.

**Test.** `tests/faults/placement/two_wiped_sites_serve_only_once_they_have_caught_up.py`.
