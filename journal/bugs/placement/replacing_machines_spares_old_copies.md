# `drain` and `remove` destroyed the last old copy

**Found by.** An independent test of placed containers.

**How it showed.** Two of three machines were replaced by the manual. Every command succeeded, and a file that only the old copies had went from two disks to none.

**Cause.** Neither command looked at zones that the site had left, and a new machine ran no node for them.

**Fix.** Old copies are a zone of one site on all its nodes, so they drain and are proved like any other. [The design](../../last-copies.md).

**Cost.** A new machine runs one idle node for each departure.

**Test.** `tests/faults/placement/replacing_machines_spares_old_copies.py`.
