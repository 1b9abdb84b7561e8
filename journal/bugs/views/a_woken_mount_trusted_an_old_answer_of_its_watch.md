# A mount that woke up trusted an old answer of its watch

**How it showed.** A mount was stopped, another site replaced a file, and `catch_up` returned. The first `stat` after the mount went on gave the old size, in 5 tries of 160. With a token in the place of `catch_up`, 0.13.0 did so in 3 of 160.

**Cause.** The cache counted for 0.6 s from when the mount read its watch's answer. That answer, "nothing has changed", had been in the socket since before the write. A new watch also counted before its node had heard of it.

**Fix.** An answer counts from when it was due at the latest, and a watch only from its first answer. None of 160 tries is old now.

**Test.** `test_a_mount_that_stands_still_is_outwaited`.
