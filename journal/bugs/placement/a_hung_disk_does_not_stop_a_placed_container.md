# A hung disk stopped a placed container's shipping

**Found by.** An independent test of placed containers.

**How it showed.** With one disk's reads hanging, a flush failed after 70 s. An ordinary container's returns after 11 s.

**Cause.** The watchdog looked only at the main zone's store, and stopped only that node.

**Fix.** It looks at every store of the process, and all its nodes stand still together.

**Cost.** None.

**Test.** `tests/faults/placement/a_hung_disk_does_not_stop_a_placed_container.py`.
