# Without close-to-open, a rename lost what had just been closed

**Found by** a review of the documented limits.

**How it showed.** With most nodes down, or with `--no-close-to-open`, a rename moved an older view, and another mount's closed append was in no file.

**Cause.** A silent panel counted as one that knew of no writes, and with the option nobody asked.

**Fix.** A mount that has no answer from the panel waits for all that the site has acknowledged before it renames, and fails if it cannot. With the option, each rename so costs a round. The [late files](../../late-files.md) keep anything else.

**Test.** `tests/faults/renames/a_rename_keeps_a_write_that_was_just_closed.py` with its variant.
