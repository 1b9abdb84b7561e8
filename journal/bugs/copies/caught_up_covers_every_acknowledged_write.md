# The status said "caught up" without an acknowledged write

**Found by** an independent test of lost disks.

**How it showed.** With one holder emptied and the other silent, the site was "caught up" and the file absent.

**Cause.** The status allowed one silent node, whatever the others had been through.

**Fix.** See [witnesses](../../witnesses.md#a-node-that-has-started-is-no-witness). The status names such nodes under `hiding`.

**Test.** `tests/faults/copies/caught_up_covers_every_acknowledged_write.py`.
