# An append just after a published put fails with `ESTALE`

**Found by** a test of real programs, one after the other: fsspec's `pipe`, and then `echo >>` in a mount.

**How it showed.** The append was void, and its `close` failed, in 11 of 40 tries. Once an `open` for writing trusted read leases, it was 31 of 40. A `chmod` could be lost in the same way.

**Cause.** A put recalls no lease and tells no panel. The mount opened the file that it had in its cache, which its watch outdates a few milliseconds later.

**Fix.** Before it opens a file for writing, or changes one that is not open, a mount refreshes its session and looks at the file. Both go out together.

**Test.** `test_a_change_goes_to_the_file_that_was_just_published` in `tests/test_mount_promises.py`.
