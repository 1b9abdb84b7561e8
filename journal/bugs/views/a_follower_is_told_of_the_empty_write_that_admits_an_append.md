# A follower's answer did not name all that it depended on

**Found by** the index's model test, which failed now and then (seed 11516565374171624874).

**How it showed.** A follower was given an append. A view of just what it had seen and what the answer named lacked that append.

**Cause.** An answer named only the writes whose bytes it carried. A late write of no bytes can begin a file earlier, and a write through an open file
is void unless the file began by then. Such a beginning is usually earlier in the same log, and so implied. Here that copy was in a lost range, and a resent one in another log counted.

**Fix.** The answer also names the new writes that add no bytes. It may name a few more positions.

**Test.** `a_follower_is_told_of_the_empty_write_that_admits_an_append` in the index.
