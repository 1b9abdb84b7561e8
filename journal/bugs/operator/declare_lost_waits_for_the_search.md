# `declare-lost` said that a node had bytes which none had

**Found by.** the tests of old disks, about once in 60 runs.

**How it showed.** Just after the status had listed freed bytes, the command refused with "some node has a copy of all of that".

**Cause.** A node that holds a batch counts as having its bytes until it has sought them. The command asked once, before that
search had ended.

**Fix.** It asks again for up to 5 s, as `remove` and `retire` do. A refusal for a copy that does exist now takes that long.

**Test.** `test_a_write_behind_such_a_copy_shows_once_the_freed_bytes_are_declared_lost`, which failed 3 of 192 runs without the
fix.
