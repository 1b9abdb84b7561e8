# Two sites that were added together served an empty container

**Found by.** An independent test of placed containers.

**How it showed.** Both said that a published file did not exist, and passed `health`.

**Cause.** Each went by the first answer to its question, which came from the other.

**Fix.** An empty site waits for every site that it hears, and an empty teller does not count. [The design](../../one-gate-for-catching-up.md).

**Cost.** 3 s at an empty site's start beside a dead one.

**Test.** `tests/faults/placement/two_added_sites_serve_only_once_they_have_caught_up.py`.
