# A write through a hard link hid another mount's change

**Found by.** An independent test of the mount.

**How it showed.** Another mount appended to the second name of an open log, and the job then wrote once more. Its mount showed
the first name's bytes for both, and `sed -i` there dropped the other's line.

**Cause.** The mount judged a name by whose operation was the last on it.

**Fix.** The index also keeps the last operation of any other session. When one of several names has changed, the mount asks for
that, which costs a round trip.

**Test.** The case of this name, and `test_a_write_through_a_hard_link_covers_no_other_mounts`.
