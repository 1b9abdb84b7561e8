# A revoked administrator's acts stayed in a container with one site

**Found by.** An independent test of placed containers.

**How it showed.** Her quota and her revocation were undone everywhere else.

**Cause.** The zone took itself for a lone cluster, and made unchecked acts final.

**Fix.** Only the main node may conclude that. [The design](../../one-gate-for-catching-up.md).

**Cost.** None.

**Test.** `tests/faults/placement/a_revoked_administrators_acts_are_undone_in_a_placed_container.py`.
