# An append reached one of two names that were being renamed

**Found by.** The seeded test of serial orders, in 2 of 2 runs with seed 2.

**How it showed.** A file had the names `a` and `d/a`. One mount appended under `flock`, through a descriptor from before both names were last made.
At once a second renamed `a` to `c`, and a third `d` to `e`. All calls succeeded. `e/a` had the append, and `c` lacked it.

**Cause.** Not traced.

**Fix.** Open. Not tried.

**Test.** `test_calls_at_once_have_the_result_of_some_order`. Its mark accepts only an append beside two renames, where the state is right once the other names have it too.
