# A node's audit log lacked an `admit`

**Found by.** An existing case, once in CI.

**How it showed.** The node logged only that the policy was confirmed.

**Cause.** By reading: the command asks all nodes at once, and an entry named only what was new to its node. Another node can pass the admission on first.

**Fix.** An entry names every log that the command admits. [Revocations and quotas](every_node_audits_a_revocation.md) had the same race.

**Cost.** None.

**Test.** `a_write_shows_though_its_user_is_then_revoked_elsewhere`, which meets the race only by chance.
