# A write failed for room that a placed container's history was giving up

**Found by.** An independent test of placement.

**How it showed.** A put of 85 MiB got "no space" on disks of 128 MiB that had no file.

**Cause.** Each zone has its own account of history, though all share one disk.

**Fix.** The zones of a process tell each other what their history takes and whether it is giving way. Its room is for them together, and the largest gives way first.

**Cost.** None measured.

**Test.** tests/faults/placement/a_write_waits_for_a_placed_containers_history.py
