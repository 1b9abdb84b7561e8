# An early session's follow skipped a rotated log's last appends

**Found by** reading the manual, which stated it as a limit.

**Cause.** The follower leases its old cut before it asks for last appends. An early cut cannot be leased, so it did not ask.

**Fix.** It leases the published part of that view, which is no later than the early cut and so holds the same bytes. The node compares its bar with the
early cut too, so a follower that has come too late fails as expired.

**Test.** The case of this name.
