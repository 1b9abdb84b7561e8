# A restart listed sound data as missing

**Found by** an independent test of the operator's commands.

**How it showed.** For a round trip a site listed its whole backlog, and `declare-lost` gave it up.

**Cause.** The other site's cut arrived before word of who holds it.

**Fix.** The status lists nothing as missing until each node has said what it holds, or has had the time. `declare-lost` asks the holders itself. See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/a_restart_lists_no_sound_data_as_missing.py`.
