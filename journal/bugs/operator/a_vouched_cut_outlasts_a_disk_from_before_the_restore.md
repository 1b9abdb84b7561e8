# A disk from before a restore can undo a vouched site's cut

**Open.** **Found by** the simulator, at seed 5019781.

**How it shows.** Two of three nodes are restored, vouched for, and publish. After a power cut the third returns with its old disk. One acknowledged and published put, apparently a revoked user's, stays hidden.

**Cause.** From the trace: that disk has the higher bar, so the majority's cut is [taken for forsaken](../copies/old_disk_destroys_no_flushed_file.md), and its writes are judged anew. That rule is new in 0.8.0.

**Fix.** None was tried. The rule stays, since one old disk made flushed files unreadable without it.

**Test.** The test of this name in the simulator, expected to fail. It replays the seed.
