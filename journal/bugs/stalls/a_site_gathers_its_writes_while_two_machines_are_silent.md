# `plait flush` and `rmdir` wait while two machines are silent

**Found by** reading.

**How it shows.** One node of five has been dead for long, and a second dies. Calls that need all of the site's acknowledged writes wait, and after 10 s they fail.

**Cause.** Any two machines could acknowledge at any time. So the others got the same messages if those two were alive, cut off together, and had just acknowledged a write.

**Fix.** A machine is [excluded](../../dead-machines.md) while it is the only silent one. Two that fall silent within about half a second of each other still stop those calls.

**Tests.** The script of this name in the simulator, and `tests/faults/stalls/machines_that_die_in_turn_stop_no_flush.py`.
