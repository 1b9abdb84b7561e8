# `plait tail -f LOG | grep -m1 DONE` never ended

**Found by.** An independent test of whole workflows.

**How it showed.** After `grep` had ended, `tail -f` and `watch` waited for a change that never came.

**Cause.** They noticed a closed pipe only by writing to it.

**Fix.** Both also wait for an error on standard output, and then exit with 141.

**Cost.** None.

**Test.** The case of this name.
