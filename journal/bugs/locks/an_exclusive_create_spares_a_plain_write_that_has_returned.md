# A mount's exclusive creation replaced a plain write that had returned

**Found by.** The test of every pair of writing calls, in one or two of its 1,550 pairs.

**How it showed.** A session's `put` or `append` returned, and a mount's `O_EXCL` then emptied the file. With no pause between the two that happened in 60 of 60 tries.
`symlink`, `link` and `RENAME_NOREPLACE` did the same, and `mkdir` reported success.

**Cause.** A plain write tells no voter, and is published a few milliseconds after it returns. S3 and Python waited for that before a condition, each by itself. The mount did not.
The test of pairs hid this, since it makes other calls between the two. A faster machine showed it. Our first guess, a regression, was wrong.

**Fix.** The claim of a name that must be new first waits for what the site has acknowledged. It does not wait for the mount's own writes, so a large one holds up no other program's creation.

**Cost.** Each such creation asks every node of the site once, and waits until the writes before it are published. A mount's `untar` of 2,000 files [went from about 6.4 s to 10.6 s](../../cost-of-correctness.md#0130), with other fixes of that time.
The longest wait of a `mkdir` beside a node's death or pause rose from about 0.2 s to 0.5 s.

**Test.** `tests/faults/locks/an_exclusive_create_spares_a_plain_write_that_has_returned.py`.
