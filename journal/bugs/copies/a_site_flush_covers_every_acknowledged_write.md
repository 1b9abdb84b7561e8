# `plait flush` succeeded without an acknowledged write

**Found by** an independent test of lost disks.

**How it showed.** One holder of a write came back empty and the other was silent. `plait flush` and `plait token` succeeded, and the other site lacked the file.

**Cause.** A roundup took all machines but one, the emptied one among them.

**Fix.** See [witnesses](../../witnesses.md#a-node-that-has-started-is-no-witness). The simulator no longer excuses this after a lost disk.

**Test.** `tests/faults/copies/a_site_flush_covers_every_acknowledged_write.py`.
