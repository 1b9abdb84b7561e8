# A follower that had read a whole file held the floor

**Found by.** An independent test of stalls.

**How it showed.** A follower took a file's only chunk and was then busy. Nothing was freed in any container.

**Cause.** The lease for reading the file from its start ended only with the next call.

**Fix.** It ends with the last chunk. A follower that stops partway through a long file still holds it, as any long read does: the
rest can only be given once from that view.

**Test.** `tests/faults/stalls/an_unread_follow_holds_nothing_back.py`.
