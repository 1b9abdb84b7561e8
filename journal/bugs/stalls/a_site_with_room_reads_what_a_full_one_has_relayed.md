# A site with room shows files that it cannot read

**Open.** **Found by** the simulator (seed 1000031030 at `6ba0434`).

**How it shows.** Of three sites, one is full, and the link between the other two is down. The full site relays records without their bytes. The third site shows those files, and reads of them time out
until the link is back or the full site has room. No answer is wrong, and nothing is lost.

**Cause.** A keeper takes a lane from any holder, also a [hollow](../../hollow-copies.md) one, and a cut takes what is sealed.

**Why it is open.** A site with room could refuse hollow batches, or hold their logs back. But the full site shows them, and what its sessions write depends on them. Those writes and deletes would then
not reach the third site, and not at all if the first is lost, until an operator retires it. That trades a failed read for hidden writes, so it was not built.

**Test.** `hollow::a_site_with_room_reads_what_a_full_one_has_relayed` in the simulator.
