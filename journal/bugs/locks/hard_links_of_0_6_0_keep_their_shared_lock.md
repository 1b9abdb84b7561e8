# Hard links that 0.6.0 made have a lock each after the upgrade

**Found by.** A developer, from the design of [identities](a_lock_follows_the_rename_of_a_log_that_two_sites_began.md). It came with them.

**How it showed.** Exclusive locks on both names of such a link were granted at once. The program of 0.6.0 refuses the second on the same data.

**Cause.** Its links store one number, a hash of the source's path and first write. That gives no identity now, so each name counts as a file
that began there. The source stores nothing, and does not know that it has a link.

**Fix.** None, and neither design was built. To take the number for an identity joins only names that both store it, and parts them from the links that 0.7.0 has
made since. To reach the source too, every file would need a third lock under its old hash, and every rename would have to carry that. Linking the names again mends it.

**Outcome.** A node [names such files and asks](../../upgrade-confirmation.md) before it upgrades.

**Test.** `test_an_upgrade_names_the_hard_links_of_0_6_0_and_waits_for_a_confirmation` in `tests/test_samples.py`.
