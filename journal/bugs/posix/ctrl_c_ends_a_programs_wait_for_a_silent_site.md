# A program that catches Ctrl-C cannot end its wait for a silent site

**Found by.** Reading the mount's manual against the guarantees.

**How it showed.** Python listed a directory in a mount whose site was paused. Ctrl-C had no effect until the site answered or
`--timeout` passed, though every call is said to be interruptible.

**Cause.** The mount ends a call only for a caller that is dying.

**Fix.** None that is better than the bug. Ending a call at any signal was [tried](../../mount-answers.md#signals): programs repeat
it, and one append became four. Ending only reads, or only at `SIGINT`, would fail the saving that a job starts on that signal
whenever a node's death makes the site pause, since FUSE cannot have a call restarted.

**Test.** The test of this name in `tests/test_known_issues.py`, expected to fail.
