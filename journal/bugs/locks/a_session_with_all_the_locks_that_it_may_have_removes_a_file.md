# A mount with 4,096 locks could not remove a file

**Found by** an independent test of locks.

**How it showed.** At its limit of locks, a mount refused `unlink`.

**Cause.** A removal claims its name, and a session counted claims among its locks.

**Fix.** Names have a limit of their own.

**Test.** `a_session_with_all_the_locks_that_it_may_have_removes_a_file` in `crates/sim/tests/sim/locks.rs`.
