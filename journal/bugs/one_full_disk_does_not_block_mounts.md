# One full disk can stop a site's mounts

**Found by** an independent test of the mount.

**How it showed.** One disk of seven filled under a write, before the site's first mount or lock since its nodes
started. In four runs of six, `plait mount` or the first read then failed with `EIO` after 30 s, while plain writes went
on. Release 0.4.0 waits 10 s and then works without close-to-open.

**Cause.** A voter on locks starts with a roundup, which waits for a batch that a partner holds and its full author
cannot seal (`Roundup::receive` ignores `sealed` for locks). That is also why locks stall there. Every look-up asks
those voters, and [now fails](close_to_open_outlasts_one_paused_node.md) if they are silent.

**Fix.** None yet. A build that honours `sealed` for locks too passed three runs of three. But an unsealed write could
then show after a lock's next holder has looked, so it should do that only in the first roundup of a voter that has
heard of no hold.

**Test.** `tests/faults/locks/one_full_disk_does_not_block_mounts.py`.
