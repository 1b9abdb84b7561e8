# One full disk stopped a site's mounts

**Found by** an independent test of the mount.

**How it showed.** One disk of seven filled under a write, before the site's first mount or lock since its nodes
started. In four runs of six, `plait mount` or the first read then failed with `EIO` after 30 s, while plain writes went
on. Release 0.4.0 waits 10 s and then works without close-to-open.

**Cause.** A voter on locks starts with a roundup, which waited for a batch that a partner holds and its full author
cannot seal (`Roundup::receive` ignored `sealed` for locks). That is also why locks stalled there, and beside a hung disk. Every look-up asks
those voters, and [now fails](../renames/close_to_open_outlasts_one_paused_node.md) if they are silent.

**Fix.** The voters' roundups end at each author's seal.

**Test.** In `tests/faults/locks`: `one_full_disk_does_not_block_mounts.py`, `one_full_disk_does_not_block_locks.py` and
`a_hung_disk_does_not_block_locks.py`.
