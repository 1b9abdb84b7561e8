# A write behind a gap never showed, and raised no alarm

**Found by** an independent test of lost disks.

**How it showed.** Two disks took an earlier batch along. A later write had a sound copy and never showed, at a healthy site.

**Cause.** With one copy left, a sealed batch looked like what a crash leaves.

**Fix.** See [witnesses](../../witnesses.md#a-batch-says-how-far-its-lane-was-sealed).

**Test.** `tests/faults/copies/a_write_behind_a_gap_shows_or_raises_an_alarm.py`.
